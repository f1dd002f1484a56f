//! Sessions on a cluster in one process.

mod budgets;
mod catalogs;
mod concurrency;
mod copy;
mod cursors;
mod cut_short;
mod definitions;
mod duties;
mod early_reads;
mod events;
mod gaps;
mod groups;
mod holdings;
mod host_reads;
mod in_parts;
mod index_builds;
mod lifting;
mod limits;
mod lock_promises;
mod locks;
mod long_work;
mod mending;
mod monitored;
mod old_reads;
mod parts_as_whole;
mod past;
mod pins;
mod pipelining;
mod policies;
mod privacy_officer;
mod proofs;
mod reach;
mod read_log;
mod readers;
mod repeats;
mod reruns;
mod retries;
mod revocations;
mod role_limits;
mod schema_errors;
mod seeded;
mod several_positions;
mod shared_threads;
mod shown;
mod snapshots;
mod spilling;
mod stalled_disk;
mod stories;
mod tokens;
mod tries;
mod views;

use std::time::Duration;

use daybook_catalog::{ClusterKey, genesis};
use daybook_projection::standalone::Standalone;
use daybook_session::{Engine, Options, Outcome, Session};

const KEY: [u8; 32] = [7; 32];

/// Two projections.
struct Cluster {
    engines: [Engine; 2],
    running: Standalone,
}

impl Cluster {
    fn start() -> Self {
        Self::with(Options::default())
    }

    fn with(options: Options) -> Self {
        Self::with_delay(options, Duration::ZERO)
    }

    fn with_delay(options: Options, delay: Duration) -> Self {
        Self::with_each([options.clone(), options], delay)
    }

    fn with_each(options: [Options; 2], delay: Duration) -> Self {
        let genesis = genesis("admin", "secret", &ClusterKey::new(KEY));
        let running = Standalone::with_delay(&genesis, 2, delay);
        let engines = [0, 1].map(|n| Engine::new(running.projection(n), KEY, options[n].clone()));
        Self { engines, running }
    }

    /// A session that a busy machine cannot make time out. Others soon outwait its idle locks.
    async fn session(&self, projection: usize, role: &str) -> Session {
        let login = self.engines[projection % 2].begin_login(role, None).await.unwrap();
        let settings = [("daybook.wait_limit", "1min"), ("daybook.lock_lease", "2s")];
        login.accept(&settings.map(|(name, value)| (name.into(), value.into()))).unwrap()
    }
}

/// Its rows, or else its tag.
fn lines(outcome: &Outcome) -> Vec<String> {
    let line = |row: Vec<Option<String>>| {
        row.iter().map(|value| value.as_deref().unwrap_or("NULL")).collect::<Vec<_>>().join(" | ")
    };
    match &outcome.table {
        Some(table) => {
            table.text_rows().map(|row| format!("| {}", line(row)).trim_end().into()).collect()
        }
        None => outcome.tag.iter().map(ToString::to_string).collect(),
    }
}

async fn does(session: &mut Session, script: &[&str]) {
    for sql in script {
        session.query(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
}

async fn is_denied(session: &mut Session, script: &[&str]) {
    for sql in script {
        assert_eq!(say(session, sql).await, ["error 42501"], "{sql}");
    }
}

async fn say(session: &mut Session, script: &str) -> Vec<String> {
    match session.query(script).await {
        Ok(outcomes) => outcomes.iter().flat_map(lines).collect(),
        Err(error) => vec![format!("error {}", error.code)],
    }
}
