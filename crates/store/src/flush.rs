//! Turns the tail into a run, and the run into a manifest.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use daybook_format::{KeyHash, Op, Position, Time, probe};
use daybook_lock::Mutex;

use crate::keys::SortItem;
use crate::layout::Layout;
use crate::run::{Run, RunMeta, Span};
use crate::store::Shared;
use crate::table::{
    DictionaryFile, Encoder, FULL_SAMPLE_ROWS, Lexicon, RunWriter, Trained, Trainer,
};
use crate::tail::{Sealed, Segment};
use crate::tally::Tally;
use crate::{Options, Progress, Result, VersionRef, keys, stamps};

/// A dictionary is questioned once this many times the rows that last tested it have been flushed.
const DICTIONARY_LIFE: u64 = 64;

/// A new dictionary must shrink values to this share, since the next merge has to code some again.
const WORTHWHILE_PERCENT: usize = 96;

/// With the usual sizes: 16 GiB of tables, and a manifest of about 40 kB.
const TABLES_PER_INTERVAL: f64 = 256.0;

#[derive(Default)]
pub struct Flusher {
    /// Taken from the tail and not yet in a manifest. It outlives a failed attempt.
    sealed: Option<Sealed>,
    job: Option<Job>,
    /// When the next flush starts, unless the tail fills first.
    due: Time,
    /// Not even a burst puts it off past this.
    latest: Time,
    /// How many versions were waiting for it when it was last put off.
    waiting_versions: u64,
    /// Whether the last attempt failed, so that even a full tail waits until `due`.
    failed: bool,
    /// The last flush's dictionary, for as long as some run keeps its file.
    dictionary: Option<(Arc<Lexicon>, Weak<DictionaryFile>)>,
    /// Versions to flush before trying a new one.
    dictionary_life: u64,
    /// Kept, so that the system need not clear new memory for each sorting.
    heads: Vec<SortItem>,
}

impl Flusher {
    pub fn step(&mut self, store: &Shared, now: Time) -> Result<Progress> {
        store.folder.check_writable()?;
        if self.job.is_none() {
            let pressed = !self.failed && store.tail_bytes() >= store.tail_bound() / 2;
            if !(pressed || self.is_due(store, now)) || !self.seal(store) {
                return Ok(Progress::Idle);
            }
            self.due = now + interval(&store.layout(), &store.options);
            self.latest = now + store.options.flush_interval * store.options.burst_intervals;
        }
        self.work(store).map(|()| Progress::Worked)
    }

    /// A burst lasts while each interval brings enough for a run that is not small.
    fn is_due(&mut self, store: &Shared, now: Time) -> bool {
        if (self.due..self.latest).contains(&now) && self.sealed.is_none() {
            let versions = store.applier.lock().unsealed_versions();
            let before = std::mem::replace(&mut self.waiting_versions, versions);
            if versions >= before + store.options.small_run_versions {
                self.due = self.latest.min(now + store.options.flush_interval);
            }
        }
        now >= self.due
    }

    /// Flushes everything applied before this call.
    pub fn finish(&mut self, store: &Shared) -> Result<()> {
        store.folder.check_writable()?;
        // First what was sealed earlier, if anything, and then the rest.
        for _ in 0..2 {
            self.seal(store);
            while self.sealed.is_some() {
                self.work(store)?;
            }
        }
        Ok(())
    }

    fn seal(&mut self, store: &Shared) -> bool {
        self.sealed = self.sealed.take().or_else(|| store.applier.lock().seal());
        self.waiting_versions = 0;
        self.sealed.is_some()
    }

    fn work(&mut self, store: &Shared) -> Result<()> {
        let result = self.try_work(store);
        self.failed = result.is_err();
        result
    }

    fn try_work(&mut self, store: &Shared) -> Result<()> {
        let sealed = self.sealed.clone().expect("there is something to flush");
        let Some(mut job) = self.job.take() else {
            store.ensure_manifest()?;
            let versions = Versions::new(sealed.segments);
            let dictionary = self.dictionary(store, &versions)?;
            self.job = Some(Job::new(store, versions, dictionary, &mut self.heads));
            return Ok(());
        };
        if job.write_some(store.options.written_versions)? {
            self.job = Some(job);
            return Ok(());
        }
        let run = job.finish(sealed.tally)?;
        let bytes = run.tables.iter().map(|table| table.meta.file.bytes).sum();
        store.commit(|layout| {
            assert_eq!(
                layout.head.tip.position.next(),
                run.meta.span.first,
                "runs must be adjacent"
            );
            layout.head = sealed.head;
            layout.runs.push(Arc::new(run));
        })?;
        let known = store.layout().gaps.widest(Position::UNCOMMITTED).into_iter();
        let wide = known.filter(|gap| gap.versions >= store.options.step_versions as u64 / 16);
        store.survey(wide.map(|gap| gap.keys.start).chain(job.output.writer.dead_keys));
        store.counters.flushed_bytes.fetch_add(bytes, Ordering::Relaxed);
        self.sealed = None;
        Ok(())
    }

    /// Writes a run that is no part of the tail. It holds `shared` only to choose the dictionary.
    pub fn run_apart(shared: &Mutex<Self>, store: &Shared, sealed: Sealed) -> Result<Run> {
        let versions = Versions::new(sealed.segments);
        let dictionary = shared.lock().dictionary(store, &versions)?;
        let mut job = Job::new(store, versions, dictionary, &mut Vec::new());
        while job.write_some(store.options.written_versions)? {}
        job.finish(sealed.tally)
    }

    /// Flushes keep to one dictionary, so that merges can copy their values.
    fn dictionary(&mut self, store: &Shared, versions: &Versions) -> Result<Trained> {
        let mut dictionary = if let Some((lexicon, file)) = self.dictionary.take()
            && let Some(file) = file.upgrade()
        {
            Trained { lexicon, file: Some(file) }
        } else {
            self.dictionary_life = 0;
            let layout = store.layout();
            // A base's dictionary is deleted with its snapshot, which these runs will outlive.
            let is_careless = probe::planted("cache-borrows-dictionary");
            let runs = if is_careless { &layout.runs } else { layout.own_runs() };
            let newest = runs.iter().rev().find_map(|run| run.tables.last());
            // A damaged dictionary has been reported, and need not stop the flushes too.
            Trained::load(newest.and_then(|table| table.dictionary.clone()))
                .or_else(|_| Trained::load(None))?
        };
        let count = u64::from(versions.count);
        if let Some(left) = self.dictionary_life.checked_sub(count) {
            self.dictionary_life = left;
        } else {
            dictionary = versions.sample().finish(dictionary, WORTHWHILE_PERCENT, &store.folder)?;
            self.dictionary_life = DICTIONARY_LIFE * count.min(FULL_SAMPLE_ROWS);
        }
        self.dictionary =
            dictionary.file.as_ref().map(|file| (dictionary.lexicon.clone(), Arc::downgrade(file)));
        Ok(dictionary)
    }
}

/// A manifest names every table, so a large store writes it less often.
fn interval(layout: &Layout, options: &Options) -> Duration {
    let tables: usize = layout.runs.iter().map(|run| run.tables.len()).sum();
    options.flush_interval.mul_f64((tables as f64 / TABLES_PER_INTERVAL).max(1.0))
}

/// Several segments' versions under one numbering.
struct Versions {
    /// Each with the number of its first version.
    segments: Vec<(u32, Arc<Segment>)>,
    count: u32,
}

impl Versions {
    fn new(segments: Vec<Arc<Segment>>) -> Self {
        let mut count = 0;
        let number = |segment: Arc<Segment>| {
            count += segment.versions();
            (count - segment.versions(), segment)
        };
        Self { segments: segments.into_iter().map(number).collect(), count }
    }

    #[inline]
    fn find(&self, number: u32) -> (&Segment, u32) {
        let index = self.segments.partition_point(|(first, _)| *first <= number) - 1;
        let (first, segment) = &self.segments[index];
        (segment, number - first)
    }

    fn sample(&self) -> Trainer {
        let mut trainer = Trainer::default();
        for number in (0..self.count).step_by((self.count as usize / FULL_SAMPLE_ROWS as usize) | 1)
        {
            let (segment, id) = self.find(number);
            // Later versions are stored as changes, and would make one row's words look common.
            if segment.is_first_of_key(id) {
                trainer.add(segment.version(id).value);
            }
        }
        trainer
    }

    fn segment_at(&self, position: Position) -> &Segment {
        &self.segments[self.segments.partition_point(|(_, segment)| segment.first <= position) - 1]
            .1
    }
}

struct Job {
    versions: Versions,
    span: Span,
    /// Numbers of versions in key order, and how many of them have been written.
    order: Vec<u32>,
    written: usize,
    /// Of those, as the entries had them.
    tally: Tally,
    /// The first entry whose stamp has not been written.
    unstamped: Position,
    output: Output,
}

pub struct Output {
    pub encoder: Encoder,
    pub writer: RunWriter,
}

impl Output {
    #[inline]
    pub fn add(&mut self, group: &[(KeyHash, VersionRef<'_>)]) -> Result<()> {
        let write = |&(hash, version): &(KeyHash, VersionRef<'_>), value: &[u8]| {
            let coded = VersionRef { value, ..version };
            self.writer.add(hash, coded, Tally::of(hash, coded))
        };
        self.encoder.encode_all(group, |(_, version)| version.value, write)
    }

    /// Adds a pack whose first entry is at `position`.
    pub fn add_stamps(&mut self, position: Position, value: &[u8]) -> Result<()> {
        let key = &stamps::key(position);
        self.add(&[(KeyHash::of(key), VersionRef { key, position, op: Op::Insert, value })])
    }
}

impl Job {
    fn new(
        store: &Shared,
        versions: Versions,
        dictionary: Trained,
        heads: &mut Vec<SortItem>,
    ) -> Self {
        let first = versions.segments[0].1.first;
        let span = Span { first, last: versions.segment_at(Position::UNCOMMITTED).last() };
        heads.clear();
        for (first, segment) in &versions.segments {
            heads.extend(segment.heads().iter().map(|head| head.renumbered(*first)));
        }
        let order = keys::sort_ids(heads, |number| {
            let (segment, id) = versions.find(number);
            segment.key(id)
        });
        let writer = RunWriter::new(
            store.folder.clone(),
            &store.options,
            dictionary.file,
            first,
            (order.len() as u64, &store.layout().head),
        );
        Self {
            versions,
            span,
            order,
            written: 0,
            unstamped: first,
            tally: Tally::default(),
            output: Output { encoder: Encoder::new(dictionary.lexicon), writer },
        }
    }

    /// Returns whether anything is left.
    fn write_some(&mut self, budget: usize) -> Result<bool> {
        // Sorted order is random order in memory, so fetch slots early and then their data.
        const SLOTS_AHEAD: usize = 2 * Encoder::GROUP;
        const DATA_AHEAD: usize = Encoder::GROUP;

        let mut group = Vec::with_capacity(Encoder::GROUP);
        let end = self.order.len().min(self.written + budget);
        for index in self.written..end {
            let ahead =
                |distance| self.order.get(index + distance).map(|&n: &u32| self.versions.find(n));
            ahead(SLOTS_AHEAD).inspect(|(segment, id)| segment.prefetch_slot(*id));
            ahead(DATA_AHEAD).inspect(|(segment, id)| segment.prefetch_data(*id));
            let (segment, id) = self.versions.find(self.order[index]);
            let version = segment.version(id);
            let hash = KeyHash::of(version.key);
            self.tally += Tally::of(hash, version);
            group.push((hash, version));
            if group.len() == Encoder::GROUP || index + 1 == end {
                self.output.add(&group)?;
                group.clear();
            }
        }
        self.written = end;
        let stop = self.unstamped.plus(16 * budget as u64).min(self.span.last);
        while end == self.order.len() && self.unstamped <= stop {
            self.write_stamps()?;
        }
        Ok(self.unstamped <= self.span.last)
    }

    /// `due` is the tally that its entries gave.
    fn finish(&mut self, due: Tally) -> Result<Run> {
        assert_eq!(self.tally, due, "{:?} differs from its entries", self.span);
        Ok(Run::new(RunMeta::whole(self.span), self.output.writer.cut()?))
    }

    fn write_stamps(&mut self) -> Result<()> {
        let (first, last) = (self.unstamped, stamps::pack_end(self.unstamped).min(self.span.last));
        let positions = (first.get()..=last.get()).map(Position::new);
        let value = stamps::encode(positions.map(|at| self.versions.segment_at(at).stamp(at)));
        self.unstamped = last.next();
        self.output.add_stamps(first, &value)
    }
}
