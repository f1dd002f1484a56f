//! Building a projection's state from a copy of the log.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use daybook_disk::Disk;
use daybook_format::protocol::Stretch;
use daybook_format::{Hash, Position, Time, Tip};
use daybook_proof::{EntriesError, Frontier, Walk};
use daybook_store::{Options, Progress, Store, StoreError, View};

use crate::LogCopy;

/// Flushing is the slowest stage, so it starts early and never waits long.
const FLUSH_GAP: Duration = Duration::from_millis(100);
const IDLE_GAP: Duration = Duration::from_millis(2);

#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    #[error("the log ends at position {last}, before position {wanted}; use a later copy")]
    Short { last: Position, wanted: Position },

    #[error(transparent)]
    Log(#[from] EntriesError),

    #[error("the replay's scratch store failed: {0}")]
    Scratch(#[from] StoreError),
}

/// The state after entries `1..=position`.
pub struct Replay {
    pub view: View,
    /// Of the Merkle tree over those entries.
    pub root: Hash,
}

impl Replay {
    /// `scratch` must be empty, and needs about as much room as a projection.
    pub fn run(
        log: &dyn LogCopy,
        position: Position,
        scratch: Arc<dyn Disk>,
    ) -> Result<Self, ReplayError> {
        if log.last() < position {
            return Err(ReplayError::Short { last: log.last(), wanted: position });
        }
        let (mut walk, mut tree) = (Walk::new(log, Tip::ORIGIN), Frontier::default());
        let store = replay_into(scratch, || {
            let stretch = walk.next(position)?;
            let leaves = stretch.iter().flat_map(|_| walk.leaves());
            leaves.for_each(|&leaf| tree.push(leaf, |_, _| {}));
            Ok::<_, ReplayError>(stretch)
        })?;
        Ok(Self { view: store.view(), root: tree.root() })
    }
}

/// Makes a store in an empty folder from each stretch that `next` gives, whose chain it must have
/// checked. Flushes and merges run beside that. The last entries are left in the tail.
pub fn replay_into<E: From<StoreError>>(
    disk: Arc<dyn Disk>,
    mut next: impl FnMut() -> Result<Option<Stretch>, E>,
) -> Result<Store, E> {
    let store = Store::open(disk, Options { flush_interval: FLUSH_GAP, ..Options::default() })?;
    let (started, is_over) = (Instant::now(), AtomicBool::new(false));
    let chore = |step: fn(&Store, Time) -> Result<Progress, StoreError>| {
        while !is_over.load(Relaxed) {
            if step(&store, Time::default() + started.elapsed())? == Progress::Idle {
                sleep(IDLE_GAP);
            }
        }
        Ok::<_, StoreError>(())
    };
    std::thread::scope(|scope| {
        let steps = [Store::flush_step, Store::merge_step];
        let chores = steps.map(|step| scope.spawn(move || chore(step)));
        // A chore ends early only with an error, which is given below.
        let has_failed = || chores.iter().any(|chore| chore.is_finished());
        let mut apply = || {
            while !has_failed() {
                if store.is_full() {
                    sleep(IDLE_GAP);
                } else if let Some(stretch) = next()? {
                    store.apply(&stretch.entries, stretch.after)?;
                } else {
                    break;
                }
            }
            Ok::<_, E>(())
        };
        let applied = catch_unwind(AssertUnwindSafe(&mut apply));
        is_over.store(true, Relaxed);
        chores
            .into_iter()
            .try_for_each(|chore| chore.join().unwrap_or_else(|it| resume_unwind(it)))?;
        applied.unwrap_or_else(|panic| resume_unwind(panic))
    })?;
    Ok(store)
}
