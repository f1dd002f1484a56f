//! The store's public face, and the one place where its state changes.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use daybook_disk::Disk;
use daybook_format::{Batch, Position, Time, Tip, probe};
use daybook_lock::Mutex;

use crate::caching::{Adopter, Borrowed};
use crate::flush::Flusher;
use crate::folder::Folder;
use crate::layout::{Layout, MANIFEST};
use crate::merge::Merger;
use crate::scrub::Scrubber;
use crate::survey::Survey;
use crate::tail::Applier;
use crate::transfer::{self, Export, Importer};
use crate::view::Parts;
use crate::{Caching, Options, Result, StoreError, View};

/// An empty file that is there from before damage takes the durable position away until it is back.
pub(crate) const REPAIR: &str = "repair";
/// An empty file that stands for the manifest of the origin, while a full disk has no room for that.
pub(crate) const EMPTIED: &str = "emptied";

/// What a step did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// There was nothing to do. Call again in a few milliseconds.
    Idle,
    /// It did some work. Call again at once.
    Worked,
}

/// Figures for `status` and metrics. The last four count from when the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub tail_bytes: u64,
    /// The parts of files that are in its cache.
    pub cached_bytes: u64,
    pub runs: u64,
    pub files: u64,
    pub disk_bytes: u64,
    /// Includes one pack of stamps for about every hundred entries.
    pub disk_versions: u64,
    /// Merges that have put part of their output in the manifest.
    pub merges: u64,
    /// Cleanup has removed everything that this horizon allows.
    pub cleaned: Position,
    pub flushed_bytes: u64,
    pub merged_bytes: u64,
    pub dropped_versions: u64,
    pub reads: u64,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub flushed_bytes: AtomicU64,
    pub merged_bytes: AtomicU64,
    pub dropped_versions: AtomicU64,
}

/// Locks are taken in the order of these fields, and a follower's before its store's. Only `current` is
/// on a reader's path, and nobody holds it during I/O.
pub(crate) struct Shared {
    flusher: Mutex<Flusher>,
    pub adopter: Mutex<Adopter>,
    pub merger: Mutex<Merger>,
    scrubber: Mutex<Scrubber>,
    survey: Mutex<Survey>,
    pub applier: Mutex<Applier>,
    /// Held from reading the layout until its successor is current.
    committing: Mutex<()>,
    current: Mutex<View>,
    /// An unfinished import's layout, which holds the files received so far.
    pub importing: Mutex<Option<Layout>>,
    importer: Mutex<Weak<Importer>>,
    /// Whether this is an [`Importer::follower`], which has no manifest.
    is_follower: bool,
    pub folder: Arc<Folder>,
    pub options: Options,
    pub counters: Counters,
}

impl Shared {
    pub fn new(folder: Arc<Folder>, options: Options, layout: Layout) -> Self {
        let layout = layout.ready_for_reads(&options);
        Self {
            flusher: Mutex::default(),
            adopter: Mutex::default(),
            merger: Mutex::default(),
            scrubber: Mutex::default(),
            survey: Mutex::default(),
            applier: Mutex::new(Applier::new(layout.head, &options)),
            committing: Mutex::default(),
            current: Mutex::new(view_of(layout)),
            importing: Mutex::default(),
            importer: Mutex::default(),
            is_follower: false,
            folder,
            options,
            counters: Counters::default(),
        }
    }

    fn parts(&self) -> Arc<Parts> {
        self.current.lock().parts.clone()
    }

    /// The layout of the manifest on disk.
    pub fn layout(&self) -> Arc<Layout> {
        self.parts().layout.clone()
    }

    /// What that manifest amounts to, without the tail.
    pub fn durable_view(&self) -> View {
        view_of(self.layout())
    }

    /// Has the [`Survey`] look for gaps at these keys. A follower lacks the rows to tell, and a
    /// caching store's flushes would wait for fetches.
    pub fn survey(&self, starts: impl IntoIterator<Item = Vec<u8>>) {
        if !self.is_follower && self.folder.borrowed.get().is_none() {
            self.survey.lock().add(starts);
        }
    }

    pub fn tail_bytes(&self) -> usize {
        self.parts().segments.iter().map(|segment| segment.memory_bytes()).sum()
    }

    /// Applying pauses once the tail is this large.
    pub fn tail_bound(&self) -> usize {
        let Options { tail_bytes, borrowed_tail_bytes, .. } = self.options;
        tail_bytes + borrowed_tail_bytes.min(self.layout().spare_filter_bytes)
    }

    /// Makes a changed layout durable, and only then current. Its files must be synced.
    pub fn commit(&self, change: impl FnOnce(&mut Layout)) -> Result<()> {
        let _committing = self.committing.lock();
        let before = self.layout();
        let mut layout = Layout::clone(&before);
        change(&mut layout);
        let layout = self.write_manifest(layout)?;
        if probe::planted("file-removed-under-reader") {
            let kept = layout.files();
            let mut unlisted = before.files().into_keys().filter(|id| !kept.contains_key(id));
            unlisted.try_for_each(|id| self.folder.remove_now(id))?;
        }
        let mut current = self.current.lock();
        let mut segments = current.parts.segments.clone();
        segments.retain(|segment| segment.first > layout.head.tip.position);
        let parts = Parts::new(layout, segments);
        let old = std::mem::replace(&mut current.parts, Arc::new(parts));
        // Freeing segments takes time, so readers should not wait for it.
        drop(current);
        drop(old);
        Ok(())
    }

    /// Call it before writing tables. Tables without a manifest then mean that one was lost.
    pub fn ensure_manifest(&self) -> Result<()> {
        let is_new = !self.is_follower
            && self.layout().head.tip.position == Position::ORIGIN
            && self.folder.read_small(MANIFEST)?.is_none();
        if is_new {
            self.commit(|_| {})?;
            self.folder.remove_small(EMPTIED)?;
        }
        Ok(())
    }

    fn write_manifest(&self, layout: Layout) -> Result<Arc<Layout>> {
        if !self.is_follower {
            self.folder.sync()?;
            self.folder.replace_small(MANIFEST, &layout.encode())?;
        }
        Ok(layout.ready_for_reads(&self.options))
    }

    /// Durably swaps the whole state for `layout`, dropping the tail and all work in hand. The runs
    /// and the tail of a `follower` go on from there, and it is left with nothing to flush.
    pub fn replace(&self, mut layout: Layout, follower: Option<&Self>) -> Result<()> {
        let mut later =
            follower.map(|it| (it.flusher.lock(), it.applier.lock(), it.current.lock().clone()));
        if let Some((.., view)) = &later {
            layout.head = view.parts.layout.head;
            if !probe::planted("follower-runs-lost") {
                layout.runs.extend(view.parts.layout.runs.iter().cloned());
            }
        }
        let (mut flusher, mut adopter) = (self.flusher.lock(), self.adopter.lock());
        let mut merger = self.merger.lock();
        let (mut applier, _committing) = (self.applier.lock(), self.committing.lock());
        let layout = self.write_manifest(layout)?;
        (*flusher, *adopter, *merger) = Default::default();
        *applier = Applier::new(layout.head, &self.options);
        let mut view = view_of(layout.clone());
        if let Some((its_flusher, its_applier, View { head, parts })) = &mut later {
            std::mem::swap(&mut *flusher, its_flusher);
            std::mem::swap(&mut *applier, its_applier);
            let parts = Arc::new(Parts::new(layout, parts.segments.clone()));
            view = View { head: *head, parts };
        }
        let _old = std::mem::replace(&mut *self.current.lock(), view);
        Ok(())
    }
}

fn view_of(layout: Arc<Layout>) -> View {
    View { head: layout.head, parts: Arc::new(Parts::new(layout, Vec::new())) }
}

/// Cloning shares the store.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Shared>);

impl fmt::Debug for Store {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Store").field(&self.view().head).finish()
    }
}

impl Store {
    /// Opens the store at its last manifest, or empty if it never had one.
    ///
    /// It reads only the manifest and the folder's list. A missing file does not stop it, and is
    /// reported by [`Store::damage`]. It uses only the names `manifest`, `import`, `repair`,
    /// `cache`, `*.run` and `*.part`, so the folder may hold other files.
    pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        Self::open_as(disk, options, None)
    }

    /// The same, and with `caching` a store that takes its older runs from another.
    pub fn open_as(
        disk: Arc<dyn Disk>,
        options: Options,
        caching: Option<Caching>,
    ) -> Result<Self> {
        options.check()?;
        let folder = Folder::open(disk.clone(), &options)?;
        if let Some(caching) = caching {
            _ = folder.borrowed.set(Borrowed::new(&*disk, caching)?);
        }
        let manifest = folder.read_small(MANIFEST)?;
        if manifest.is_none() && Self::has_lost_manifest(&*disk)? {
            return Err(StoreError::damaged(MANIFEST, "it is missing"));
        }
        if manifest.is_some() && !matches!(folder.read_small(EMPTIED), Ok(None)) {
            // A reader's folder cannot be changed.
            _ = folder.remove_small(EMPTIED);
        }
        let layout = manifest.as_ref().map(|bytes| Layout::decode(bytes, &folder)).transpose()?;
        let layout = layout.unwrap_or_default();
        let present = folder.present()?;
        for (_, missing) in layout.files().iter().filter(|(id, _)| !present.contains(id)) {
            missing.decayed("it is missing");
        }
        let importing = Mutex::new(transfer::unfinished(&folder, manifest.as_deref())?);
        let shared = Arc::new(Shared { importing, ..Shared::new(folder, options, layout) });
        shared.folder.store.get_or_init(|| Arc::downgrade(&shared));
        Ok(Self(shared))
    }

    pub(crate) fn follower(main: &Shared, layout: Layout) -> Self {
        let shared = Shared::new(main.folder.clone(), main.options.clone(), layout);
        Self(Arc::new(Shared { is_follower: true, ..shared }))
    }

    /// Takes a step for the import under way, unless this store's own step had work.
    fn or_import(
        &self,
        own: Progress,
        step: impl FnOnce(&Importer) -> Result<Progress>,
    ) -> Result<Progress> {
        let importer = self.0.importer.lock().upgrade().filter(|_| own == Progress::Idle);
        importer.map_or(Ok(own), |importer| step(&importer))
    }

    /// Applies committed entries, whose chain the caller has found to end at `after`.
    ///
    /// They become visible together, or on an error not at all. It does no I/O.
    pub fn apply(&self, batch: &Batch, after: Tip) -> Result<()> {
        let mut applier = self.0.applier.lock();
        let (head, opened) = applier.apply(batch, after)?;
        let mut current = self.0.current.lock();
        if let Some(segment) = opened {
            let segments = current.parts.segments.iter().cloned().chain([segment]).collect();
            current.parts = Arc::new(Parts::new(current.parts.layout.clone(), segments));
        }
        current.head = head;
        Ok(())
    }

    pub fn view(&self) -> View {
        self.0.current.lock().clone()
    }

    /// Where the store would reopen after a crash.
    pub fn durable(&self) -> Tip {
        self.0.layout().head.tip
    }

    /// How many runs a lookup may have to ask. Unlike [`Store::stats`], it costs nothing.
    pub fn runs(&self) -> usize {
        self.0.layout().runs.len()
    }

    /// Whether to pause applying until flushes and merges catch up, or a caching store has a base.
    pub fn is_full(&self) -> bool {
        let (options, layout) = (&self.0.options, self.0.layout());
        self.0.tail_bytes() >= self.0.tail_bound()
            || layout.own_runs().len() >= options.max_runs
            || self.is_caching() && layout.base.is_none()
    }

    /// The share of the tail's bound that is in use.
    pub fn tail_share(&self) -> f64 {
        self.0.tail_bytes() as f64 / self.0.tail_bound() as f64
    }

    /// Whether to drop even the entries that were on their way when it became full.
    pub fn is_overfull(&self) -> bool {
        self.0.tail_bytes() >= self.0.tail_bound() / 2 * 3
    }

    /// Does a bounded piece of turning the tail into a run and a manifest, or else of
    /// finding where deleted keys end.
    ///
    /// After an error that is not [`StoreError::Fatal`], keep calling: it tries again after a pause.
    pub fn flush_step(&self, now: Time) -> Result<Progress> {
        let mut own = self.0.flusher.lock().step(&self.0, now)?;
        if own == Progress::Idle {
            own = self.0.survey.lock().step(&self.0)?;
        }
        self.or_import(own, |importer| {
            let flushed = importer.started_follower().map(|it| it.flush_step(now)).transpose()?;
            let checked = importer.step()?;
            Ok(flushed.filter(|_| checked == Progress::Idle).unwrap_or(checked))
        })
    }

    /// Makes everything applied so far durable: for a clean stop.
    pub fn flush(&self) -> Result<()> {
        self.0.flusher.lock().finish(&self.0)
    }

    /// Does a bounded piece of merging, of cleanup, of adopting, or of removing files that nothing needs.
    /// Errors are as for [`Store::flush_step`].
    pub fn merge_step(&self, now: Time) -> Result<Progress> {
        // Each goes on if the other fails, since either may free the room that both need.
        let adopted = self.0.adopter.lock().step(&self.0);
        let merged = self.0.merger.lock().step(&self.0, now);
        let own =
            if adopted? == Progress::Worked { merged.map(|_| Progress::Worked) } else { merged }?;
        self.or_import(own, |it| it.started_follower().map_or(Ok(own), |it| it.merge_step(now)))
    }

    /// Checks one more chunk, or some more hints. `Idle` ends a pass over every file; the next call starts another.
    pub fn scrub_step(&self) -> Result<Progress> {
        self.0.scrubber.lock().step(&self.0)
    }

    /// Damage that a read or a step has found in a file that the store still uses.
    pub fn damage(&self) -> Option<StoreError> {
        let layout = self.0.layout();
        let first = self.0.folder.damaged_files(&layout).into_iter().next();
        first.map(|(_, error)| error).or_else(|| layout.gaps.damage())
    }

    /// Durably returns to the origin. Open views stay valid.
    pub fn reset(&self) -> Result<()> {
        self.0.folder.replace_small(REPAIR, &[])?;
        match self.0.replace(Layout::default(), None) {
            // The old manifest's space will hold the new.
            Err(StoreError::DiskFull { .. }) => self.0.folder.replace_small(EMPTIED, &[])?,
            outcome => return outcome,
        }
        self.0.folder.remove_small(MANIFEST)?;
        self.0.replace(Layout::default(), None)?;
        self.0.folder.remove_small(EMPTIED)
    }

    /// How much more its disk takes, if that is known.
    pub fn free_bytes(&self) -> Option<u64> {
        self.0.folder.free_bytes()
    }

    /// What its disk has for a copy that takes this store's place, if that is known. It blocks.
    pub fn room_bytes(&self) -> Option<u64> {
        self.0.folder.room_bytes()
    }

    /// Whether it has been reset or erased since the last [`Store::end_repair`], so that its durable
    /// position may be lower than an earlier one. It counts as so if the disk cannot say.
    pub fn is_under_repair(&self) -> bool {
        !matches!(self.0.folder.read_small(REPAIR), Ok(None))
    }

    pub fn end_repair(&self) -> Result<()> {
        self.0.folder.remove_small(REPAIR)
    }

    /// Pins the durable state until the result is dropped.
    pub fn export(&self) -> Export {
        Export::new(&self.0.layout())
    }

    /// Starts or resumes copying a peer's [`Export::manifest`]. Use one importer at a time.
    pub fn import(&self, manifest: &[u8]) -> Result<Arc<Importer>> {
        let importer = Arc::new(Importer::new(self.0.clone(), manifest)?);
        *self.0.importer.lock() = Arc::downgrade(&importer);
        Ok(importer)
    }

    /// Lets go of what unfinished imports have received.
    pub fn abandon_import(&self) -> Result<()> {
        transfer::end_import(&self.0)
    }

    pub fn stats(&self) -> Stats {
        let (layout, counters) = (self.0.layout(), &self.0.counters);
        let files = layout.files();
        Stats {
            tail_bytes: self.0.tail_bytes() as u64,
            cached_bytes: self.0.folder.cache.bytes(),
            runs: layout.runs.len() as u64,
            files: files.len() as u64,
            disk_bytes: files.values().map(|stored| stored.file.bytes).sum(),
            disk_versions: layout.runs.iter().map(|run| run.tally.versions).sum(),
            merges: layout.runs.iter().filter(|run| run.meta.merging.is_some()).count() as u64,
            cleaned: layout.cleaned,
            flushed_bytes: counters.flushed_bytes.load(Ordering::Relaxed),
            merged_bytes: counters.merged_bytes.load(Ordering::Relaxed),
            dropped_versions: counters.dropped_versions.load(Ordering::Relaxed),
            reads: self.0.folder.reads.load(Ordering::Relaxed),
        }
    }
}
