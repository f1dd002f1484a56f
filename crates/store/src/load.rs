//! Making a store from a long stretch of the log, on many threads.
//!
//! A run depends only on the entries of its span, so any number can be made at once.

use std::sync::Arc;

use daybook_disk::Disk;
use daybook_format::Time;
use daybook_format::protocol::Stretch;
use daybook_lock::Mutex;

use crate::flush::Flusher;
use crate::layout::Head;
use crate::run::Run;
use crate::tail::Applier;
use crate::{Options, Progress, Result, Store};

/// It cannot be read. Drop it, and open the folder as a [`Store`].
pub struct Loader {
    store: Store,
    /// Chooses the dictionary that the runs share.
    flusher: Mutex<Flusher>,
}

/// A run that is not in the manifest yet.
pub struct Loaded {
    run: Run,
    /// As if nothing had come before its span.
    head: Head,
}

impl Loader {
    /// It goes on from the store that `disk` holds, if any.
    pub fn new(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        Ok(Self { store: Store::open(disk, options)?, flusher: Mutex::default() })
    }

    /// Takes consecutive stretches, whose chain the caller has checked, with at least one entry.
    pub fn make_run(&self, stretches: &[Stretch]) -> Result<Loaded> {
        let (store, before) = (&*self.store.0, stretches[0].before);
        let mut applier = Applier::new(Head { tip: before, ..Head::default() }, &store.options);
        for stretch in stretches {
            applier.apply(&stretch.entries, stretch.after)?;
        }
        let sealed = applier.seal().expect("there is an entry");
        Ok(Loaded { head: sealed.head, run: Flusher::run_apart(&self.flusher, store, sealed)? })
    }

    /// Durably adds the run that follows the last.
    pub fn append(&self, Loaded { run, head }: Loaded) -> Result<()> {
        self.store.0.commit(|layout| {
            let earlier = layout.head;
            assert_eq!(earlier.tip.position.next(), run.meta.span.first, "runs must be adjacent");
            let horizon = head.horizon.max(earlier.horizon);
            let schema_changed = head.schema_changed.max(earlier.schema_changed);
            let reads_floor = head.reads_floor.max(earlier.reads_floor);
            let allows_timelines = head.allows_timelines || earlier.allows_timelines;
            let head = Head { horizon, schema_changed, reads_floor, allows_timelines, ..head };
            layout.head = head.with_cut(earlier.cut);
            layout.runs.push(Arc::new(run));
        })
    }

    /// Merges, and cleans up, for as long as there are more runs than reads should meet.
    pub fn merge(&self, now: Time) -> Result<()> {
        let most = 2 * self.store.0.options.fan_in;
        while self.store.runs() > most && self.store.merge_step(now)? == Progress::Worked {}
        Ok(())
    }
}
