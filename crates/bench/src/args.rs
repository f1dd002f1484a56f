//! The command line of `daybook bench`.

use std::path::PathBuf;

use clap::value_parser;

use crate::error::{Error, Result};
use crate::load::Style;
use crate::pg::Url;

/// Keeps a round's times within 32 bits of microseconds.
const MOST_SECONDS: i64 = 1200;
pub(crate) const MOST_RATE: u64 = 5_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// Record and audit, at --rate, or else find the highest rate within the limits
    Main,
    /// Every pharmacy increments one row, alone and inside BEGIN and COMMIT
    BusyRow,
    /// Idle, then --rate (25,000) at once
    Jump,
    /// AS OF lookups as fast as they are answered
    Lookups,
    /// --rate, then twice that, then half
    Overload,
    /// Unprepared statements, round trips, big transactions and rows, long histories, deleted keys
    Width,
}

/// Puts a load on Daybook or PostgreSQL, and checks every answer.
#[derive(Clone, clap::Args)]
pub struct Args {
    #[arg(value_enum, default_value_t = Mode::Main)]
    pub mode: Mode,

    /// A libpq URL that lists every projection, or a primary and its standbys
    #[arg(long, required_unless_present = "url_file", conflicts_with = "url_file")]
    pub url: Option<String>,

    /// A file that holds the URL, such as D/admin.url
    #[arg(long, value_name = "FILE")]
    pub url_file: Option<PathBuf>,

    /// Write transactions a second
    #[arg(long, value_parser = value_parser!(u64).range(1..=MOST_RATE))]
    pub rate: Option<u64>,

    /// Seconds measured [default: 60 for main, otherwise 10]
    #[arg(long, value_parser = value_parser!(u32).range(1..=MOST_SECONDS))]
    pub seconds: Option<u32>,

    /// Seconds of load before measuring starts
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(0..=300))]
    pub warmup: u32,

    /// Connections that write. Fewer than 3,000 makes the tool a connection pooler
    #[arg(long, default_value_t = 3000, value_parser = value_parser!(u32).range(1..=100_000))]
    pub connections: u32,

    /// Connections that read, 50 queries a second each. For lookups: on each projection
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(0..=10_000))]
    pub auditors: u32,

    /// The exponent of the Zipf law by which writers choose prescriptions
    #[arg(long, default_value_t = 0.8)]
    pub zipf: f64,

    /// How write transactions are sent
    #[arg(long, value_enum, default_value_t = Style::Pipelined)]
    pub style: Style,

    /// Send a request id and a reason with every write, and give dispensings a foreign key
    #[arg(long)]
    pub careful: bool,

    /// Have each dispense first read its patient's present prescriptions
    #[arg(long)]
    pub read_first: bool,

    /// Give each pharmacy a login of its own
    #[arg(long)]
    pub logins: bool,

    /// With --logins: put the pharmacies under a policy that looks up each login's rows
    #[arg(long, requires = "logins")]
    pub policies: bool,

    /// With --logins: how many passwords change each second [default: 1]
    #[arg(long, value_name = "RATE", requires = "logins", value_parser = value_parser!(u32).range(0..=100))]
    pub password_changes: Option<u32>,

    /// Leave the retention horizon where it is
    #[arg(long)]
    pub fixed_horizon: bool,

    /// Make every client hang up and connect again, this many seconds into the measuring
    #[arg(long, value_name = "SECOND", value_parser = value_parser!(u32).range(0..=MOST_SECONDS))]
    #[arg(help_heading = "Faults")]
    pub reconnect_at: Option<u32>,

    /// How many hosts may be down in a round that meets the limits
    #[arg(long, default_value_t = 0, value_name = "N", help_heading = "Faults")]
    pub tolerate_down: usize,

    /// Count these hosts' clients and lag apart from the rest. The URL's first host is 1
    #[arg(long, value_delimiter = ',', value_name = "N,...", help_heading = "Faults")]
    #[arg(value_parser = value_parser!(u8).range(1..))]
    pub apart: Vec<u8>,

    /// Report the longest write due within 2 s of these moments: seconds into the round, or Unix times
    #[arg(long, value_delimiter = ',', value_name = "SECOND,...", help_heading = "Faults")]
    pub at: Vec<f64>,

    /// Prescriptions to load into new tables [default: 10000000]
    #[arg(long, value_parser = value_parser!(u32).range(1..=2_000_000_000), help_heading = "Data")]
    pub preload: Option<u32>,

    /// Determines every row and request [default: 1]
    #[arg(long, help_heading = "Data")]
    pub seed: Option<u64>,

    /// Drop the tables that an earlier run made, and load them again
    #[arg(long, help_heading = "Data")]
    pub reload: bool,

    /// Where the model is kept between runs [default: daybook-bench in the temporary folder]
    #[arg(long, value_name = "DIR", help_heading = "Data")]
    pub state_dir: Option<PathBuf>,

    /// The first rate that the search tries [default: 8000]
    #[arg(long, value_name = "RATE", conflicts_with = "rate", help_heading = "Modes")]
    #[arg(value_parser = value_parser!(u64).range(1..=MOST_RATE))]
    pub from: Option<u64>,

    /// The length of the search's probes [default: 5]
    #[arg(long, conflicts_with = "rate", help_heading = "Modes")]
    #[arg(value_parser = value_parser!(u32).range(1..=MOST_SECONDS))]
    pub probe_seconds: Option<u32>,

    /// busy-row: the fraction of writes that go to the busy row; the rest are the main mix [default: 1]
    #[arg(long, help_heading = "Modes")]
    pub busy_share: Option<f64>,

    /// lookups: how many projections to use, such as 1,3,6,12 [default: all]
    #[arg(long, value_delimiter = ',', value_name = "N,...", help_heading = "Modes")]
    pub projections: Vec<usize>,

    /// width: how many versions to give one key [default: 1000000]
    #[arg(long, help_heading = "Modes")]
    pub versions: Option<u64>,

    /// Write every figure, and each second's, to this file
    #[arg(long, value_name = "FILE", help_heading = "Output")]
    pub json: Option<PathBuf>,

    /// Draw wait-over-time.svg, and after a search wait-against-load.svg, in this folder
    #[arg(long, value_name = "DIR", help_heading = "Output")]
    pub plots: Option<PathBuf>,

    /// Print each second's figures
    #[arg(long, help_heading = "Output")]
    pub timeline: bool,

    /// Event loops on each load machine [default: by cores and connections]
    #[arg(long, value_parser = value_parser!(u32).range(1..=256), help_heading = "Load machines")]
    pub threads: Option<u32>,

    /// Wait at this address for other load machines. The link is plain TCP: use a private network
    #[arg(long, value_name = "HOST:PORT", requires = "helpers", help_heading = "Load machines")]
    pub lead: Option<String>,

    /// How many other load machines will join
    #[arg(long, value_name = "N", requires = "lead", help_heading = "Load machines")]
    pub helpers: Option<u32>,

    /// Run a share of the load for the machine that leads at this address, with its settings
    #[arg(long, value_name = "HOST:PORT", help_heading = "Load machines")]
    #[arg(conflicts_with_all = [
        "mode", "rate", "seconds", "warmup", "auditors", "connections", "zipf", "style",
        "fixed_horizon", "reconnect_at", "tolerate_down", "preload", "seed", "reload", "state_dir",
        "from", "probe_seconds", "busy_share", "projections", "versions", "json", "plots",
        "timeline", "threads", "lead", "careful", "read_first", "logins", "apart", "at",
    ])]
    pub join: Option<String>,
}

impl Args {
    pub(crate) fn validate(&self) -> Result<()> {
        let only = |mode| self.mode == mode;
        let rules = [
            ((0.0..=4.0).contains(&self.zipf), "--zipf must be from 0 to 4"),
            (
                self.busy_share.is_none_or(|share| share > 0.0 && share <= 1.0),
                "--busy-share must be above 0 and at most 1",
            ),
            (self.busy_share.is_none() || only(Mode::BusyRow), "--busy-share is for busy-row"),
            (self.projections.is_empty() || only(Mode::Lookups), "--projections is for lookups"),
            (self.versions.is_none() || only(Mode::Width), "--versions is for width"),
            (
                self.from.is_none() && self.probe_seconds.is_none() || only(Mode::Main),
                "--from and --probe-seconds are for main",
            ),
            (
                self.rate.is_some() || !only(Mode::Overload),
                "overload needs --rate: the highest that meets the limits",
            ),
            (
                self.rate.is_none() || !only(Mode::Lookups),
                "lookups has no --rate: it is a closed loop",
            ),
            (self.at.iter().all(|at| (0.0..1e11).contains(at)), "--at takes seconds"),
            (self.auditors > 0 || !only(Mode::Lookups), "lookups needs --auditors"),
            (
                self.reconnect_at.is_none_or(|at| at < self.seconds()),
                "--reconnect-at must be less than --seconds",
            ),
        ];
        match rules.into_iter().find(|(holds, _)| !holds) {
            Some((_, rule)) => Err(Error::Usage(rule.into())),
            None => Ok(()),
        }
    }

    pub(crate) fn seconds(&self) -> u32 {
        self.seconds.unwrap_or(if self.mode == Mode::Main { 60 } else { 10 })
    }

    /// The hosts of `--apart`, counted from 0.
    pub(crate) fn apart(&self) -> Vec<usize> {
        self.apart.iter().map(|place| usize::from(*place) - 1).collect()
    }

    pub(crate) fn state_dir(&self) -> PathBuf {
        self.state_dir.clone().unwrap_or_else(|| std::env::temp_dir().join("daybook-bench"))
    }

    pub(crate) fn url(&self) -> Result<Url> {
        match (&self.url, &self.url_file) {
            (Some(url), _) => url.parse(),
            (None, Some(path)) => {
                std::fs::read_to_string(path).map_err(|e| Error::file(path, e))?.parse()
            }
            (None, None) => Err(Error::Usage("give --url or --url-file".into())),
        }
    }
}
