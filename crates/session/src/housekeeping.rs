//! What a projection does unasked: committing its read log and its blocks, moving the retention
//! horizon, and deleting old request ids and the keys of dropped tables.
//!
//! Every full projection does each. The work is in ordinary transactions, so two at once is harmless.

use std::time::Duration;

use daybook_catalog::spaces;
use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::{KeyRange, Label, Position};
use daybook_projection::{Finish, State, Transaction};
use daybook_read_log::{keep_making_blocks, wall_clock};
use daybook_runtime::{Random, block_on, only_when_woken, sleep, spawn_blocking};
use daybook_store::Reader;
use daybook_value::{Result, SqlError};
use daybook_write::{commit_error, read_error, write_error};
use rand::Rng;

use crate::{Engine, request};

const RETENTION_INTERVAL: Duration = Duration::from_secs(1);
/// The store cannot use up the disk's reserve in this time.
const DISK_INTERVAL: Duration = Duration::from_millis(250);
/// Between two steps of work on spill files, so that a log's syncs on that disk seldom meet one.
const DISK_REST: Duration = Duration::from_millis(8);
/// An expired id is ignored whether or not it has been deleted, so sweeps can be rare.
const MEAN_SWEEP_INTERVAL: Duration = Duration::from_secs(86_400);
const IDS_PER_SWEEP_STEP: usize = 2000;

impl Engine {
    /// Never returns.
    pub async fn housekeep(self) {
        self.upgrade().await;
        let retention = async {
            loop {
                sleep(RETENTION_INTERVAL).await;
                if self.0.projection.status().state == State::Serving
                    && let Err(error) = self.0.writer.step_retention(wall_clock()).await
                {
                    tracing::debug!(%error, "the retention horizon was not moved");
                }
            }
        };
        let leftovers = async {
            loop {
                sleep(RETENTION_INTERVAL).await;
                if self.0.projection.status().state == State::Serving
                    && let Err(error) = self.delete_leftovers().await
                {
                    tracing::debug!(%error, "the keys of dropped tables were not deleted");
                }
            }
        };
        let sweeps = async {
            loop {
                sleep(MEAN_SWEEP_INTERVAL.mul_f64(Random.random_range(0.0..2.0))).await;
                if let Err(error) = self.delete_expired_requests().await {
                    tracing::warn!(%error, "expired request ids were not deleted");
                }
            }
        };
        let read_log = self.0.read_log.deliver(&self.0.projection, &self.0.catalogs);
        let (lockouts, pins) = (self.end_locked_out_sessions(), self.limit_pins());
        let blocks = keep_making_blocks(&self.0.projection, self.0.options.read_window_bytes);
        // These share a task with the read log. A cache's fetch for one would hold up every strict read.
        let for_cluster = async {
            if !self.0.projection.store().is_caching() {
                tokio::join!(blocks, retention, leftovers, sweeps);
            }
        };
        let (locks, disk, spill_files) =
            (self.keep_advisory_locks(), self.guard_disk(), self.tend_spill_files());
        let chores = async { tokio::join!(for_cluster, lockouts, pins, locks, disk, spill_files) };
        tokio::join!(read_log, only_when_woken(chores));
    }

    /// Takes back the room that statements have spilled to, if the disk comes to need it.
    async fn guard_disk(&self) {
        loop {
            sleep(DISK_INTERVAL).await;
            if self.0.scratch.as_ref().is_some_and(|scratch| scratch.used_bytes() > 0) {
                let engine = self.clone();
                _ = spawn_blocking(move || {
                    let scratch = engine.0.scratch.as_ref().expect("it is in use");
                    scratch.give_way();
                    engine.0.queue.set_disk_bytes(scratch.room_bytes());
                })
                .await;
            } else {
                self.0.queue.set_disk_bytes(self.0.options.scratch.bytes);
            }
        }
    }

    async fn tend_spill_files(&self) {
        let Some(scratch) = &self.0.scratch else { return };
        loop {
            let own = scratch.clone();
            let had_work =
                scratch.used_bytes() > 0 && spawn_blocking(move || own.tend()).await == Ok(true);
            sleep(if had_work { DISK_REST } else { DISK_INTERVAL }).await;
        }
    }

    async fn delete_leftovers(&self) -> Result<()> {
        let engine = self.clone();
        let finding = spawn_blocking(move || engine.0.writer.find_leftovers());
        match finding.await.map_err(|error| SqlError::internal(error.to_string()))?? {
            Some(leftovers) => self.0.writer.delete_leftovers(leftovers).await,
            None => Ok(()),
        }
    }

    /// Deletes the records of request ids that have expired, and counts them.
    pub async fn delete_expired_requests(&self) -> Result<u64> {
        let engine = self.clone();
        let sweep = spawn_blocking(move || block_on(engine.sweep()));
        sweep.await.map_err(|error| SqlError::internal(error.to_string()))?
    }

    /// Reads only the ids written since those that the last sweep deleted, on any projection.
    async fn sweep(&self) -> Result<u64> {
        let view = self.0.projection.view();
        let lifetime = self.0.options.request_id_lifetime;
        let expired = Expired {
            after: swept_through(&view.latest())?,
            through: view.position_at(request::expired_before(view.time(), lifetime))?,
        };
        drop(view);
        let (mut range, mut deleted) = (spaces::REQUESTS.range(), 0);
        while !range.is_empty() {
            let mut attempts = self.0.projection.attempts(OWN_WAIT_LIMIT);
            let mut txn = attempts.begin(expired.through).await.map_err(read_error)?;
            let (count, rest) = delete_some(&mut txn, &range, expired)?;
            let is_last = rest == range.end && deleted + count > 0;
            if is_last && swept_through(&txn)? < expired.through {
                let mark = expired.through.get().to_be_bytes().to_vec();
                txn.put(mark_key(), mark).map_err(write_error)?;
            }
            if txn.written_bytes() == 0
                || attempts.finish(&txn, Label::default()).await.map_err(commit_error)?
                    != Finish::RunAgain
            {
                (range.start, deleted) = (rest, deleted + count);
            }
        }
        Ok(deleted)
    }
}

/// The positions whose ids one sweep deletes.
#[derive(Clone, Copy)]
struct Expired {
    after: Position,
    through: Position,
}

fn mark_key() -> Vec<u8> {
    [spaces::SWEEPS.prefix(), spaces::REQUESTS.prefix()].concat()
}

/// No id that was written up to here is left, unless it is permanent.
fn swept_through(reader: &dyn Reader) -> Result<Position> {
    let mark = reader.get(&mark_key())?.and_then(|mark| mark.value.first_chunk().copied());
    Ok(Position::new(mark.map_or(0, u64::from_be_bytes)))
}

/// Returns how many it deleted, and the key to go on from.
fn delete_some(
    txn: &mut Transaction,
    range: &KeyRange,
    expired: Expired,
) -> Result<(u64, Vec<u8>)> {
    // The scan is not recorded: new ids arrive all the time, and do not matter here.
    let (mut records, mut deleted) = (txn.snapshot().scan_after(range, expired.after)?, 0);
    for step in 0.. {
        let Some(record) = records.next()? else { break };
        // A deletion carries the old value, so a large record needs an entry to itself.
        let is_full = deleted > 0 && txn.written_bytes() + record.value.len() > 1 << 20;
        if step == IDS_PER_SWEEP_STEP || is_full {
            return Ok((deleted, record.key.to_vec()));
        }
        if record.position > expired.through || request::is_permanent(record.key) {
            continue;
        }
        for key in request::Marks::expired_with(txn, record.key)? {
            if let Some(old) = txn.get(&key)? {
                txn.delete(key, old.value).map_err(write_error)?;
                deleted += 1;
            }
        }
    }
    Ok((deleted, range.end.clone()))
}
