//! How long batches wait, and how records share chunks, with a witness that answers at once.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use daybook_catalog::{CatalogCache, ClusterKey, genesis};
use daybook_evidence::read_log::{Kind, Record, Scratch, Stored, keys_before};
use daybook_format::witness::{FromWitness, Life, ToWitness};
use daybook_format::{LogId, Timestamp};
use daybook_projection::Projection;
use daybook_projection::standalone::Standalone;
use daybook_read_log::{Allowance, Outlive, ReadLog, Witnesses};
use daybook_store::Reader;
use daybook_witness::{Keeper, Promises};
use tokio::task::JoinSet;
use tokio::time::sleep;

struct Witness {
    keeper: Mutex<Keeper>,
    log: OnceLock<Arc<ReadLog>>,
}

impl std::fmt::Debug for Witness {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Witness")
    }
}

impl Witnesses for Witness {
    fn count(&self) -> u8 {
        1
    }

    fn send(&self, to: LogId, message: ToWitness) {
        let mut keeper = self.keeper.lock().unwrap();
        let mut replies = Vec::from_iter(match message {
            ToWitness::Append { life, run } => keeper.append(life, run),
            ToWitness::Collect { ask, epoch, fence } => Some(keeper.collect(ask, epoch, fence)),
            ToWitness::Census { at, open } => {
                keeper.count(at, open);
                Some(FromWitness::Present { life: keeper.life(), silent: Vec::new() })
            }
        });
        keeper.begin_write();
        replies.extend(keeper.end_write().into_iter().map(|(_, reply)| reply));
        replies.into_iter().for_each(|reply| self.log.get().unwrap().hear(to, reply));
    }
}

struct Node {
    log: Arc<ReadLog>,
    projection: Projection,
    _running: Standalone,
}

impl Node {
    /// Returns once it has a stream, and nothing waits.
    async fn start() -> Self {
        let running = Standalone::with_delay(
            &genesis("admin", "secret", &ClusterKey::new([7; 32])),
            1,
            Duration::ZERO,
        );
        let keeper =
            Keeper::new(Life { ring: 1, run: 1 }, Promises::default(), Vec::new(), 2 << 20);
        let witness = Arc::new(Witness { keeper: Mutex::new(keeper), log: OnceLock::new() });
        let log = Arc::new(ReadLog::new("proj1".into(), None, Some(witness.clone()), 64 << 20));
        assert!(witness.log.set(log.clone()).is_ok());
        let node = Self { log: log.clone(), projection: running.projection(0), _running: running };
        let projection = node.projection.clone();
        tokio::spawn(async move { log.deliver(&projection, &CatalogCache::default()).await });
        while node.log.witness_figures().witnesses == 0 {
            node.add(Outlive::Disk).await;
            sleep(Duration::from_millis(20)).await;
        }
        node.log.flush().await;
        node
    }

    async fn add(&self, outlive: Outlive) {
        let (actor, address, parameters, sqlstate, time_zone, types) = Default::default();
        let (kind, statement, session, position) = (Kind::CommittedRead, "SELECT 1", 1, None);
        let record = Record {
            kind,
            actor,
            address,
            session,
            statement,
            parameters,
            position,
            sqlstate,
            time_zone,
            types,
        };
        let ticket = self.log.add(&record, outlive, Allowance::Usual);
        self.log.wait_until_safe(ticket, outlive).await;
    }

    /// The batches and pieces in the log, and their records.
    fn committed(&self) -> (usize, usize) {
        let latest = self.projection.view().latest();
        let mut batches = latest.scan(&keys_before(Timestamp(i64::MAX))).unwrap();
        let (mut counts, mut scratch) = ((0, 0), Scratch::default());
        while let Some(batch) = batches.next().unwrap() {
            let mut records =
                Stored::new(batch.key, batch.value).unwrap().unpack(&mut scratch).unwrap();
            counts.0 += 1;
            while records.next().unwrap().is_some() {
                counts.1 += 1;
            }
        }
        counts
    }

    /// How long it takes until the log has so many records.
    async fn time_until(&self, records: usize) -> Duration {
        let began = Instant::now();
        while self.committed().1 < records {
            assert!(began.elapsed() < Duration::from_secs(60), "{:?}", self.committed());
            sleep(Duration::from_millis(10)).await;
        }
        began.elapsed()
    }
}

/// Far above 200 ms, and below the longest wait.
const SOON: Duration = Duration::from_secs(5);

#[tokio::test]
async fn slow_reads_share_a_batch_that_commits_by_itself() {
    let node = Node::start().await;
    let (batches, records) = node.committed();
    for _ in 0..8 {
        node.add(Outlive::Disk).await;
        sleep(Duration::from_millis(300)).await;
    }
    node.time_until(records + 8).await;
    assert_eq!(node.committed(), (batches + 1, records + 8));
}

#[tokio::test]
async fn a_record_that_no_witness_has_takes_its_batch_to_the_log() {
    let node = Node::start().await;
    let records = node.committed().1;
    node.add(Outlive::Disk).await;
    sleep(Duration::from_millis(500)).await;
    node.add(Outlive::PowerCut).await;
    assert!(node.time_until(records + 2).await < SOON);
}

#[tokio::test]
async fn questions_commit_what_waits_and_cut_a_batch_into_few_pieces() {
    let node = Node::start().await;
    let records = node.committed().1;
    for count in 1..=6 {
        node.add(Outlive::Disk).await;
        let latest = node.projection.view().latest();
        node.log.commit_witnessed(&node.projection, &latest).await.unwrap();
        assert!(node.time_until(records + count).await < SOON);
    }
    let began = Instant::now();
    while node.log.waiting_bytes() > 0 {
        assert!(began.elapsed() < SOON);
        sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(node.committed().1, records + 6);
}

/// On such a runtime, as on a projection's, the task that a reader wakes is the next to run.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn readers_that_are_ready_together_share_their_chunks() {
    let node = Arc::new(Node::start().await);
    let (log, before) = (node.log.clone(), node.log.witness_figures().chunks);
    let readers = async move {
        let read = |node: Arc<Node>| async move { node.add(Outlive::Disk).await };
        JoinSet::from_iter((0..40).map(|_| read(node.clone()))).join_all().await;
    };
    tokio::spawn(readers).await.unwrap();
    let chunks = log.witness_figures().chunks - before;
    assert!(chunks <= 10, "40 records went in {chunks} chunks");
}
