//! Commits what witnesses hold: to seal a stream, or so that a reader of the records misses none.

use daybook_format::Timestamp;
use daybook_projection::{Projection, Transaction};
use daybook_runtime::sleep;
use daybook_store::Reader;
use daybook_value::Result;
use daybook_witness::{BarrierId, Census, CensusError, Findings, Stream, Task};
use daybook_write::write_error;
use tokio::sync::oneshot;

use crate::entries::{RETRY_PAUSE, Start, insert, transact};
use crate::witnessed::Witnessed;
use crate::{ReadLog, gap, wall_clock};

pub(crate) fn census(reader: &dyn Reader) -> Result<Census> {
    Census::read(reader).map_err(|error| match error {
        CensusError::Store(error) => error.into(),
        CensusError::Decode(error) => error.into(),
    })
}

/// Dropping it ends the barrier.
struct Barrier<'a>(&'a Witnessed, BarrierId);

impl Drop for Barrier<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.agent.end_barrier(self.1);
        state.barriers.remove(&self.1);
    }
}

impl ReadLog {
    /// Returns once the log has the record of every strict read that was answered, on any
    /// projection, before `fresh` was asked for. False means that `fresh` itself has them all.
    /// It waits for as long as the log is away, and may be dropped at any time.
    pub async fn commit_witnessed(
        &self,
        projection: &Projection,
        fresh: &dyn Reader,
    ) -> Result<bool> {
        let census = census(fresh)?;
        let Some(witnessed) = self.witnessed.as_ref().filter(|_| !census.open.is_empty()) else {
            return Ok(false);
        };
        let (gather, gathered) = oneshot::channel();
        let _barrier = {
            let mut state = witnessed.state.lock();
            let id = state.agent.begin_barrier(&census);
            state.barriers.insert(id, gather);
            Barrier(witnessed, id)
        };
        witnessed.has_work.notify_one();
        let batches = gathered.await.expect("only its barrier drops the sender unanswered");
        transact(projection, Start::Applied, |txn| insert_all(txn, &batches)).await;
        Ok(true)
    }

    /// Seals this process's streams, which would otherwise be left to a recovery.
    pub async fn close_streams(&self) {
        let Some(witnessed) = &self.witnessed else { return };
        let close = || {
            let agent = &mut witnessed.state.lock().agent;
            agent.close();
            witnessed.has_work.notify_one();
            agent.has_open_stream()
        };
        if close() {
            while close() {
                sleep(RETRY_PAUSE).await;
            }
            // Each call sends a census. By the last, witnesses learn that they owe nothing.
            sleep(RETRY_PAUSE).await;
        }
    }

    pub(crate) async fn run(&self, witnessed: &Witnessed, projection: &Projection, task: Task) {
        match task {
            Task::Open(opening, drawn) => {
                let write = |txn: &mut Transaction| opening.write(txn, drawn).map_err(write_error);
                transact(projection, Start::Fresh, write).await;
                // With none, the stream is taken for abandoned.
                let census = Census::read(&projection.view().latest()).unwrap_or_default();
                witnessed.state.lock().agent.opened(census);
            }
            Task::Seal(stream, mut findings) => {
                let is_anothers = stream.opening.process != self.process;
                // Its own writer still has every record, whatever the witnesses have lost.
                if !is_anothers && std::mem::take(&mut findings.has_gap) {
                    self.flush().await;
                }
                let now = wall_clock();
                transact(projection, Start::Fresh, |txn| seal(txn, &stream, &findings, now)).await;
                witnessed.observe(projection);
                witnessed.state.lock().figures.recoveries += u64::from(is_anothers);
            }
        }
    }
}

fn seal(txn: &mut Transaction, stream: &Stream, findings: &Findings, now: Timestamp) -> Result<()> {
    if !stream.seal(txn).map_err(write_error)? {
        return Ok(());
    }
    if findings.has_gap {
        gap::add_for_stream(txn, stream, "most of the log replicas lost their disks", now)?;
    }
    insert_all(txn, &findings.batches)
}

fn insert_all(txn: &mut Transaction, batches: &[Vec<u8>]) -> Result<()> {
    batches.iter().try_for_each(|batch| insert(txn, batch).map(drop))
}
