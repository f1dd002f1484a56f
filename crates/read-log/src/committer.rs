//! Takes batches from the queue and commits them, several at a time.
//!
//! With one batch out, a reader would wait for the commit before its own as well. Batches share no
//! key, so they may commit in any order. Each is released only after all before it.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::task::{Poll, ready};

use daybook_evidence::read_log::{COMPRESSED_FROM_BYTES, Name, Packer};
use daybook_format::{Position, Timestamp};
use daybook_lock::Mutex;
use daybook_projection::Projection;
use daybook_runtime::{Instant, JobFailed, spawn_blocking, timeout_at};
use daybook_store::Reader;
use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use zstd::bulk::Compressor;

use crate::entries::{Start, has_sixth_version, insert, transact};
use crate::linger::{LOOK_GAP, Linger, Look};
use crate::{Batch, ReadLog, wall_clock};

/// Each batch is an entry that every node applies, so more would cost writers more than readers gain.
pub const MOST_OUT: usize = 8;

struct Committer<'a> {
    log: &'a ReadLog,
    projection: &'a Projection,
    compressor: Arc<Mutex<Compressor<'static>>>,
    /// When each turn that has not been released began, oldest first.
    out: Mutex<VecDeque<Timestamp>>,
    /// Where the claim was last renewed. One turn at a time takes it, since two would conflict.
    claimed_at: tokio::sync::Mutex<Position>,
}

impl ReadLog {
    /// Returns only when the process is ending.
    pub(crate) async fn commit_batches(&self, projection: &Projection) {
        let committer = &Committer {
            log: self,
            projection,
            compressor: Arc::new(Mutex::new(Compressor::new(1).expect("1 is a level of zstd"))),
            out: Mutex::default(),
            claimed_at: tokio::sync::Mutex::new(Position::ORIGIN),
        };
        let (mut out, mut turn) = (FuturesOrdered::new(), pin!(committer.next_turn()));
        poll_fn(|context| {
            loop {
                while let Poll::Ready(Some(ended)) = out.poll_next_unpin(context) {
                    let Ok::<Option<Batch>, _>(batch) = ended else { return Poll::Ready(()) };
                    committer.out.lock().pop_front();
                    batch.into_iter().for_each(|batch| self.release(&batch));
                }
                if out.len() == MOST_OUT {
                    return Poll::Pending;
                }
                out.push_back(committer.commit(ready!(turn.as_mut().poll(context))));
                turn.set(committer.next_turn());
            }
        })
        .await;
    }

    fn release(&self, batch: &Batch) {
        self.waiting_bytes.fetch_sub(batch.packer.bytes(), Relaxed);
        self.committed.raise(batch.last);
        self.kept.raise(batch.last);
        self.release_witnesses(batch);
        self.spool.iter().for_each(|spool| spool.release(batch.number, batch.last));
        self.commits.send_replace(());
    }
}

impl Committer<'_> {
    /// The next batch, and whether a claim is due. A claim may have no batch to carry it.
    async fn next_turn(&self) -> (Option<Batch>, bool) {
        let log = self.log;
        loop {
            let now = wall_clock();
            if !log.queue.lock().batches.is_empty() {
                let batch = self.next_batch().await;
                self.out.lock().push_back(batch.began);
                return (Some(batch), log.is_claim_due.swap(false, SeqCst));
            }
            if log.is_claim_due.swap(false, SeqCst) {
                self.out.lock().push_back(now);
                return (None, true);
            }
            log.has_work.notified().await;
        }
    }

    /// Returns once the oldest batch must leave.
    async fn linger(&self) {
        let log = self.log;
        let is_hurried = || {
            let batches = &log.queue.lock().batches;
            batches.len() > 1 || log.awaited.load(SeqCst) >= batches[0].first.0
        };
        let (began, mut linger) = (Instant::now(), Linger::default());
        let mut next_look = began + LOOK_GAP;
        while !is_hurried() {
            if timeout_at(next_look, log.is_urgent.notified()).await.is_ok() {
                continue;
            }
            next_look = Instant::now() + LOOK_GAP;
            let witnessed = log.at_witnesses(self.projection);
            // The log must hear of the folder's age as soon as it would with no witnesses.
            let witnessed = witnessed.filter(|_| !log.is_claim_due.load(SeqCst));
            let newest = log.queue.lock().newest;
            if linger.must_leave(Look { waited: began.elapsed(), newest, witnessed }) {
                return;
            }
        }
    }

    async fn next_batch(&self) -> Batch {
        let log = self.log;
        self.linger().await;
        let mut queue = log.queue.lock();
        let mut batch = queue.batches.pop_front().expect("only this task takes batches");
        // It waits for no reader, and its own entry would have spoilt their guess.
        log.void_provisional(&mut batch);
        log.finish_sending(&mut batch);
        batch
    }

    /// Fails only when the process is ending, and the next one has the copy.
    async fn commit(
        &self,
        (batch, is_claim_due): (Option<Batch>, bool),
    ) -> Result<Option<Batch>, JobFailed> {
        let Some(batch) = batch else {
            self.commit_with_claim(None, is_claim_due).await;
            return Ok(None);
        };
        let is_brief = batch.packer.bytes() < COMPRESSED_FROM_BYTES;
        let (name, process) = (self.log.name.clone(), self.log.process);
        let compressor = Arc::clone(&self.compressor);
        let latest = (!is_brief).then(|| self.projection.view().latest());
        let finish = move || {
            let has_columns = latest.is_some_and(|it| has_sixth_version(&it).unwrap_or(false));
            let finish = if has_columns { Packer::finish_in_columns } else { Packer::finish };
            let name = Name { projection: &name, process, sequence: batch.number };
            let stored = finish(&batch.packer, name, &mut compressor.lock());
            (stored, batch)
        };
        let (stored, batch) = if is_brief { finish() } else { spawn_blocking(finish).await? };
        self.commit_with_claim(Some(&stored), is_claim_due).await;
        Ok(Some(batch))
    }

    /// Commits a batch, and the folder's age if that has risen. A claim is not renewed before the
    /// last has been applied here, since that conflict would wait for the apply.
    async fn commit_with_claim(&self, batch: Option<&[u8]>, is_claim_due: bool) {
        let since = *self.out.lock().front().expect("this turn is out");
        // It will be compared with the log's times, and may be long before this commits.
        let now = wall_clock();
        let since = Timestamp(since.min(now).0 - (now.0 - self.projection.present(now).0).max(0));
        let claimed_at = match batch {
            Some(_) => self.claimed_at.try_lock().ok(),
            None => Some(self.claimed_at.lock().await),
        };
        let (last, has_claimed) = (claimed_at.as_deref().copied(), AtomicBool::new(false));
        let committed = transact(self.projection, Start::Applied, |txn| {
            let is_new = batch.map_or(Ok(true), |batch| insert(txn, batch))?;
            let may_claim =
                (is_new || is_claim_due) && last.is_some_and(|last| txn.position() >= last);
            has_claimed.store(may_claim && self.log.renew_claim(txn, since)?, Relaxed);
            Ok(())
        });
        let renewed = committed.await.filter(|_| has_claimed.load(Relaxed));
        if let Some((mut claimed_at, renewed)) = claimed_at.zip(renewed) {
            *claimed_at = renewed;
        }
    }
}
