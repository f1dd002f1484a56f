//! `daybook audit follow`: polls `daybook.events` on any projection, and writes each as a line.

mod cursor;
mod sink;
mod source;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, anyhow};
use daybook_client::{ClientError, Target};
use daybook_node::process::stop_signal;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::cursor::{Cursor, CursorFile};
use self::sink::{Piece, Pieces};
use self::source::Reach;
use crate::common::{UrlArg, block_on};
use crate::output::remark;

/// Each poll is a read, and so an event. The gap is the same whatever a poll found, so that a
/// follower's own events never make it poll more.
const POLL_GAP: Duration = Duration::from_secs(1);
/// Before the next projection is tried. Once all have failed, it waits for [`POLL_GAP`].
const MOVE_GAP: Duration = Duration::from_millis(100);
/// After a signal, for an output that takes no more.
const STOP_LIMIT: Duration = Duration::from_secs(3);

/// Send the audit events to a log system
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write each login, read, refusal and change of roles, grants or schema as a line of JSON
    ///
    /// It goes on from its cursor, and moves to another projection if one fails. After a failure
    /// some lines may come again, with the same `position` and `n`.
    #[command(after_help = "Example:\n  daybook audit follow --cursor siem.cursor >> audit.jsonl")]
    Follow(Follow),
}

#[derive(clap::Args)]
struct Follow {
    #[command(flatten)]
    target: UrlArg,
    /// The file that says how far the lines have been written. It is made if it is missing
    #[arg(long, value_name = "FILE")]
    cursor: PathBuf,
    /// Where a new cursor starts [default: the retention horizon]
    #[arg(long, value_name = "POSITION", value_parser = clap::value_parser!(i64).range(0..))]
    after: Option<i64>,
    /// Stop at the present, or when no projection answers
    #[arg(long)]
    once: bool,
}

pub fn run(Args { command: Command::Follow(args) }: Args) -> anyhow::Result<()> {
    let hosts = args.target.target()?.each_host()?;
    let file = CursorFile::lock(&args.cursor)?;
    let cursor = file.load()?;
    block_on(async {
        let mut signalled = pin!(stop_signal(false)?);
        let (pieces, written) = sink::start(file)?;
        let mut written = pin!(written);
        let follower = Follower { args, hosts, cursor, pieces, told: BTreeSet::new() };
        let ending = tokio::select! {
            followed = follower.run() => Some(followed),
            stopped = &mut written => return stopped,
            () = &mut signalled => None,
        };
        // The follower has gone, so the sink writes what it has, saves the cursor, and ends.
        if let Some(followed) = ending {
            tokio::select! {
                stopped = &mut written => return stopped.and(followed),
                () = &mut signalled => followed?,
            }
        }
        timeout(STOP_LIMIT, written).await.unwrap_or(Ok(()))
    })
}

struct Follower {
    args: Follow,
    hosts: Vec<Target>,
    /// The sink has been given every event up to here.
    cursor: Option<Cursor>,
    pieces: Pieces,
    /// The failures that have been reported since the last good poll.
    told: BTreeSet<String>,
}

impl Follower {
    async fn run(mut self) -> anyhow::Result<()> {
        let (mut next, mut failures) = (0, 0);
        loop {
            let (host, start) = (self.hosts[next % self.hosts.len()].clone(), self.position());
            let Err(error) = self.follow_on(&host).await else { return Ok(()) };
            let error = self.unless_lasting(error)?;
            failures = if self.position() == start { failures + 1 } else { 0 };
            let is_round = failures > 0 && failures % self.hosts.len() == 0;
            if is_round && self.args.once {
                return Err(error).context("no projection gave the events");
            }
            if self.told.insert(error.to_string()) {
                remark!("{error}\nTrying the next projection.");
            }
            sleep(if is_round { POLL_GAP } else { MOVE_GAP }).await;
            if is_round {
                // The members or their certificates may have changed.
                let hosts = self.args.target.target().and_then(|it| Ok(it.each_host()?));
                self.hosts = hosts.unwrap_or(self.hosts);
            }
            next += 1;
        }
    }

    fn position(&self) -> Option<i64> {
        self.cursor.as_ref().map(|it| it.position)
    }

    /// Ends well only if there is nothing more to do.
    async fn follow_on(&mut self, host: &Target) -> Result<(), ClientError> {
        let client = host.connect().await?;
        let cursor = match &mut self.cursor {
            Some(cursor) => cursor,
            unset => {
                let cursor = source::start(&client, self.args.after).await?;
                self.pieces.send(Piece { lines: Vec::new(), cursor: cursor.clone() }).await;
                unset.insert(cursor)
            }
        };
        loop {
            let started = Instant::now();
            let reach = source::poll(&client, cursor, &self.pieces).await?;
            if !std::mem::take(&mut self.told).is_empty() {
                remark!("Following again, at position {}.", cursor.position);
            }
            match reach {
                Reach::Backlog => {}
                Reach::Present if self.args.once => return Ok(()),
                Reach::Present => sleep_until(started + POLL_GAP).await,
            }
        }
    }

    /// Gives the error back if another projection, or a later try, may do better.
    fn unless_lasting(&self, error: ClientError) -> anyhow::Result<ClientError> {
        let file = self.args.cursor.display();
        match (error.code(), self.position()) {
            (Some("55000" | "YD001"), Some(position)) => Err(anyhow!(
                "this log does not have the position {position} that {file} was following: the \
                 cluster has been restored to an earlier one, or is another cluster\n\
                 Positions after a restore are used again, for other events. To go on, remove \
                 {file}, and give --after the position that was restored."
            )),
            (Some("YD002"), Some(position)) => Err(anyhow!(
                "the events after position {position}, where {file} stands, have passed the \
                 retention horizon\n\
                 To go on from the oldest event that is left, remove {file}."
            )),
            (Some(code), _) if LASTING.iter().any(|it| code.starts_with(it)) => Err(error.into()),
            _ => Ok(error),
        }
    }
}

/// The starts of the codes for a refused login, a missing privilege, a position that cannot be
/// read, and a wrong setting or database.
const LASTING: [&str; 7] = ["28", "42501", "YD001", "YD002", "0A", "22", "3D"];
