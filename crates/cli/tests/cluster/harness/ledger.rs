//! A write load that records what each client was told, to be checked against the cluster.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use daybook_client::{ClientError, Target};
use tokio::task::JoinSet;

use super::{Cluster, until};

const WRITERS_PER_PROJECTION: usize = 3;

/// What the writers were told about each id.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// With its position.
    pub acknowledged: BTreeMap<u64, u64>,
    /// With the SQLSTATE, which says that nothing was written.
    pub refused: BTreeMap<u64, String>,
    /// With `40003`, or `None` for a connection that dropped.
    pub unknown: BTreeMap<u64, Option<String>>,
    last_id: u64,
}

pub struct Ledger {
    record: Arc<Mutex<Record>>,
    stopping: Arc<AtomicBool>,
    writers: JoinSet<()>,
}

impl Ledger {
    /// Creates the table, and starts writers that each prefer one of these projections.
    pub async fn start(cluster: &Cluster, projections: &[&str]) -> Self {
        cluster.sql(projections[0], "CREATE TABLE ledger (id BIGINT PRIMARY KEY)").await;
        let mut ledger =
            Self { record: Arc::default(), stopping: Arc::default(), writers: JoinSet::new() };
        let mut hosts = projections.to_vec();
        for _ in 0..projections.len() * WRITERS_PER_PROJECTION {
            hosts.rotate_left(1);
            let (record, stopping) = (ledger.record.clone(), ledger.stopping.clone());
            ledger.writers.spawn(write(cluster.target(&hosts), record, stopping));
        }
        ledger.await_progress().await;
        ledger
    }

    pub fn record(&self) -> Record {
        self.record.lock().unwrap().clone()
    }

    /// Waits until 100 writes that have not yet been sent are acknowledged.
    pub async fn await_progress(&self) {
        let first = self.record.lock().unwrap().last_id + 1;
        let enough = || self.record.lock().unwrap().acknowledged.range(first..).count() >= 100;
        until("writes to be acknowledged", async || enough().then_some(())).await;
    }

    pub async fn stop(self) -> Record {
        self.stopping.store(true, Relaxed);
        self.writers.join_all().await;
        self.record.lock().unwrap().clone()
    }
}

async fn write(target: Target, record: Arc<Mutex<Record>>, stopping: Arc<AtomicBool>) {
    while !stopping.load(Relaxed) {
        let Ok(client) = target.connect().await else {
            tokio::time::sleep(Duration::from_millis(20)).await;
            continue;
        };
        while !stopping.load(Relaxed) && !client.is_closed() {
            let id = record.lock().unwrap().next_id();
            let sql = format!("INSERT INTO ledger VALUES ({id}) RETURNING _position");
            let outcome = daybook_client::run(&client, &sql).await;
            record
                .lock()
                .unwrap()
                .note(id, outcome.map(|mut all| number(&all.remove(0).rows[0][0])));
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }
}

fn number(cell: &Option<String>) -> u64 {
    cell.as_ref().unwrap().parse().unwrap()
}

impl Record {
    /// The id of the last write that has been sent.
    pub fn last_id(&self) -> u64 {
        self.last_id
    }

    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn note(&mut self, id: u64, outcome: Result<u64, ClientError>) {
        match outcome.map_err(|error| error.code().map(String::from)) {
            Ok(position) => _ = self.acknowledged.insert(id, position),
            Err(Some(code)) if code != "40003" => _ = self.refused.insert(id, code),
            Err(code) => _ = self.unknown.insert(id, code),
        }
    }

    /// Every projection has every acknowledged write at its position, no refused one, and the
    /// same rows as the others.
    pub async fn check(&self, cluster: &Cluster) {
        let mut first = None;
        for projection in cluster.config().roster.projections() {
            let rows =
                cluster.sql(&projection.to_string(), "SELECT id, _position FROM ledger").await;
            let rows = rows.rows.iter().map(|row| (number(&row[0]), number(&row[1])));
            let found: BTreeMap<u64, u64> = rows.collect();
            for (id, position) in &self.acknowledged {
                assert_eq!(
                    found.get(id),
                    Some(position),
                    "acknowledged write {id} on {projection}"
                );
            }
            for id in found.keys().filter(|id| !self.acknowledged.contains_key(id)) {
                let refusal = self.refused.get(id);
                assert!(self.unknown.contains_key(id), "write {id} is there after {refusal:?}");
            }
            assert!(*first.get_or_insert(found.clone()) == found, "{projection} differs");
        }
    }

    /// No client saw an error other than its connection ending.
    pub fn assert_only_dropped_connections(&self) {
        let errors = self.refused.values().chain(self.unknown.values().flatten());
        let errors: Vec<_> = errors.filter(|code| *code != "57P01").collect();
        assert!(errors.is_empty(), "clients saw {errors:?}");
    }

    pub fn assert_no_errors(&self) {
        assert!(self.refused.is_empty(), "clients saw {:?}", self.refused);
        assert!(self.unknown.is_empty(), "clients saw {:?}", self.unknown);
    }
}
