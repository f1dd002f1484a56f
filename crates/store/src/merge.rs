//! Merges adjacent runs into one, leaving out what the horizon no longer retains.
//!
//! After each output file, a manifest hands the keys merged so far to the output and lets go of
//! the inputs' files for them. So a merge of any size needs little spare disk, and a restart loses
//! little of it. Several merges may be under way. The smallest goes first.
//!
//! Values that are coded with the output's dictionary, as nearly all are, are copied undecoded.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use daybook_format::{KeyHash, Op, Position, Space, Time, probe, reads};

use crate::cleanup::Cleaner;
use crate::heap::Heap;
use crate::layout::Layout;
use crate::old_reads::Finder;
use crate::run::{Merging, Run, RunMeta, Span};
use crate::run_cursor::RunCursor;
use crate::source::{Held, Keyed, Source};
use crate::store::Shared;
use crate::table::{
    BlockReader, DictionaryFile, Encoder, FULL_SAMPLE_ROWS, RunWriter, Table, Trained, Trainer,
    Visit,
};
use crate::tally::Tally;
use crate::{FileId, Progress, Result, StoreError, VersionRef, policy, stamps};

/// A new dictionary means coding every value again, which doubles the cost of a merge. So it must
/// shrink them to this share.
const WORTHWHILE_PERCENT: usize = 90;

/// A merge that met the limit on a file's size waits this many flush intervals.
const TOO_LARGE_INTERVALS: u32 = 600;

#[derive(Default)]
pub struct Merger {
    jobs: Vec<Job>,
    /// In a caching store, the runs up to here are about to be replaced, and are left alone.
    aside: Position,
    /// No job starts before this, because one failed.
    resume_at: Time,
    /// No file is removed before this, because one could not be. Merges go on.
    sweep_at: Time,
    /// Runs that could not be merged, and until when they are left alone. Others go on merging.
    too_large: Vec<(Span, Time)>,
    /// Runs that a repair is working on.
    spared: Weak<Span>,
    cleaner: Cleaner,
    /// [`policy::end_of_burst`], and since when it has been there.
    burst: Option<(Position, Time)>,
    old_reads: Finder,
}

impl Merger {
    /// Stops merging the runs that start at or before `position`, in place of any that were set aside
    /// before. Returns where they end.
    pub fn set_aside(&mut self, store: &Shared, position: Position) -> Position {
        let layout = store.layout();
        let spans = layout.runs.iter().map(|run| run.meta.span).filter(|it| it.first <= position);
        let end = spans.map(|span| span.last).max().unwrap_or(position);
        if !probe::planted("cache-merges-under-adoption") {
            self.jobs.retain(|job| job.plan.span.first > end);
            self.aside = end;
        }
        end
    }

    /// Leaves the runs in `span` alone for as long as the result lives. It must not end inside an
    /// unfinished merge.
    pub fn spare(&mut self, span: Span) -> Arc<Span> {
        self.jobs.retain(|job| job.plan.span.first > span.last || job.plan.span.last < span.first);
        let span = Arc::new(span);
        self.spared = Arc::downgrade(&span);
        span
    }

    pub fn step(&mut self, store: &Shared, now: Time) -> Result<Progress> {
        store.folder.check_writable()?;
        if now >= self.sweep_at {
            let rest = |_: &StoreError| self.sweep_at = now + store.options.flush_interval;
            if store.folder.sweep().inspect_err(rest)? {
                return Ok(Progress::Worked);
            }
        }
        self.too_large.retain(|&(_, until)| now < until);
        if now >= self.resume_at {
            let plan = self.plan(store, now);
            let plan = plan.inspect_err(|_| self.resume_at = now + store.options.flush_interval)?;
            self.jobs
                .extend(plan.map(|plan| Job { plan, phase: Phase::Sampling(Sampler::default()) }));
        }
        let rest = |_: &StoreError| self.resume_at = now + store.options.flush_interval;
        if self.cleaner.measure(now).inspect_err(rest)? {
            return Ok(Progress::Worked);
        }
        let size = |&index: &usize| self.jobs[index].plan.merging.inputs.versions;
        let Some(index) = (0..self.jobs.len()).min_by_key(size) else {
            let limit = store.options.max_file_bytes;
            let is_well = self.too_large.is_empty();
            return is_well.then_some(Progress::Idle).ok_or(StoreError::TooLarge { limit });
        };
        let unfinished = self.jobs[index].step(store);
        if let Err(StoreError::TooLarge { .. }) = unfinished {
            let until = now + store.options.flush_interval * TOO_LARGE_INTERVALS;
            self.too_large.push((self.jobs[index].plan.span, until));
        }
        if !matches!(unfinished, Ok(true)) {
            self.jobs.remove(index);
        }
        if unfinished.is_err() {
            self.resume_at = now + store.options.flush_interval;
        }
        unfinished.map(|_| Progress::Worked)
    }

    fn plan(&mut self, store: &Shared, now: Time) -> Result<Option<Plan>> {
        let (layout, jobs) = (store.layout(), self.jobs.iter().map(|job| job.plan.span));
        let layout = layout.own_after(self.aside);
        let taken = jobs.chain(self.too_large.iter().map(|&(span, _)| span));
        let taken = taken.chain(self.spared.upgrade().map(|span| *span));
        let busy = |run: &Run| taken.clone().any(|span| span.contains(run.meta.span));
        if let Some(plan) =
            layout.runs.iter().filter(|run| !busy(run)).find_map(|run| Plan::resume(run))
        {
            probe::reached("store-merge-resumed");
            return Ok(Some(plan));
        }
        let cleanup = self.cleaner.due(store, &layout, busy, now);
        self.burst = policy::end_of_burst(&layout, &store.options)
            .map(|end| self.burst.filter(|(known, _)| *known == end).unwrap_or((end, now)));
        let in_lull = self.burst.is_some_and(|(_, since)| now.since(since) >= store.options.lull);
        Ok(match cleanup.or_else(|| policy::tiers(&layout, busy, in_lull, &store.options)) {
            Some(inputs) => Some(Plan::new(&layout, inputs)),
            None => self.old_reads.next(&layout, busy)?.map(|part| Plan::of_part(&layout, part)),
        })
    }
}

/// What a merge is to do. It holds no files, so those that it has finished with can go.
struct Plan {
    span: Span,
    merging: Merging,
    /// If set, it only writes these tables of one run again, and hands them over together.
    part: Option<Range<usize>>,
}

impl Plan {
    /// The horizon is the manifest's, so no view, even after a crash, has an earlier one.
    fn new(layout: &Layout, inputs: &[Arc<Run>]) -> Self {
        let span = Span {
            first: inputs[0].meta.span.first,
            last: inputs[inputs.len() - 1].meta.span.last,
        };
        let inputs = inputs.iter().map(|run| run.tally).sum();
        Self {
            span,
            merging: Merging { horizon: layout.head.horizon, inputs, dropped: Tally::default() },
            part: None,
        }
    }

    fn of_part(layout: &Layout, (span, tables): (Span, Range<usize>)) -> Self {
        probe::reached("reads-dropped-from-table");
        let (inputs, dropped) = Default::default();
        let merging = Merging { horizon: layout.cleaned, inputs, dropped };
        let mut plan = Self { span, merging, part: Some(tables) };
        plan.merging.inputs = plan.inputs(layout).map(|run| run.tally).sum();
        plan
    }

    fn resume(output: &Run) -> Option<Self> {
        output.meta.merging.map(|merging| Self { span: output.meta.span, merging, part: None })
    }

    /// Whether nothing older than the inputs exists.
    fn reaches_origin(&self) -> bool {
        self.span.first == Position::ORIGIN.next()
    }

    fn inputs(&self, layout: &Layout) -> impl Iterator<Item = Arc<Run>> {
        let runs = layout.runs.iter();
        runs.filter(|run| self.span.contains(run.meta.span) && run.meta.merging.is_none())
            .map(|run| self.part.clone().map_or_else(|| run.clone(), |it| Arc::new(run.part(it))))
    }

    fn check_count(&self, output: Tally) {
        let Merging { inputs, dropped, .. } = self.merging;
        assert_eq!(output + dropped, inputs, "the merge of {:?} lost count", self.span);
    }

    fn replace_part(&self, layout: &mut Layout, part: Range<usize>, output: Vec<Table>) {
        self.check_count(output.iter().map(|table| table.meta.tally).sum());
        let run = layout.runs.iter_mut().find(|run| run.meta.span == self.span);
        let run = run.expect("no other job takes a busy run");
        let mut tables = run.tables.clone();
        tables.splice(part, output);
        *run = Arc::new(Run::new(run.meta.clone(), tables));
    }

    /// Gives the output `tables`, and with them every key below `next_key`: all, if that is `None`.
    fn hand_over(&self, layout: &mut Layout, tables: Vec<Table>, next_key: Option<&[u8]>) {
        if let Some(part) = self.part.clone() {
            return self.replace_part(layout, part, tables);
        }
        let start = layout.runs.partition_point(|run| run.meta.span.first < self.span.first);
        let end = layout.runs.partition_point(|run| run.meta.span.first <= self.span.last);
        let earlier = Some(&layout.runs[start]).filter(|run| run.meta.merging.is_some());
        let tables = earlier.into_iter().flat_map(|run| run.tables.clone()).chain(tables).collect();
        let meta = RunMeta { merging: next_key.map(|_| self.merging), ..RunMeta::whole(self.span) };
        let mut runs = vec![Arc::new(Run::new(meta, tables))];
        if let Some(from) = next_key {
            runs.extend(self.inputs(layout).map(|input| {
                let needed = input.tables.iter().filter(|table| *table.meta.last_key >= *from);
                let meta = RunMeta { from: from.to_vec(), ..input.meta.clone() };
                Arc::new(Run::new(meta, needed.cloned().collect()))
            }));
        } else {
            self.check_count(runs[0].tally);
            if self.reaches_origin() {
                layout.cleaned = layout.cleaned.max(self.merging.horizon.min(self.span.last));
            }
        }
        layout.runs.splice(start..end, runs);
    }
}

struct Job {
    plan: Plan,
    phase: Phase,
}

enum Phase {
    Sampling(Sampler),
    Writing(Box<Writing>),
}

impl Job {
    /// Returns whether anything is left.
    fn step(&mut self, store: &Shared) -> Result<bool> {
        match &mut self.phase {
            Phase::Writing(writing) => writing.step(store, &mut self.plan),
            Phase::Sampling(sampler) => {
                let inputs = Vec::from_iter(self.plan.inputs(&store.layout()));
                let tables = Vec::from_iter(inputs.iter().flat_map(|run| &run.tables));
                if !sampler.step(&tables, store.options.step_versions)? {
                    let usual = Trained::load(usual_dictionary(&tables))?;
                    let dictionary =
                        sampler.trainer.finish(usual, WORTHWHILE_PERCENT, &store.folder)?;
                    let writing = Writing::new(store, &mut self.plan, dictionary)?;
                    self.phase = Phase::Writing(Box::new(writing));
                }
                Ok(true)
            }
        }
    }
}

/// The dictionary that most of the tables' bytes are coded with.
fn usual_dictionary(tables: &[&Table]) -> Option<Arc<DictionaryFile>> {
    let mut uses = BTreeMap::new();
    for table in tables {
        let id = table.meta.dictionary.map(|file| file.id);
        uses.entry(id).or_insert((0, &table.dictionary)).0 += table.meta.file.bytes;
    }
    uses.into_values().max_by_key(|(bytes, _)| *bytes)?.1.clone()
}

/// Trains a dictionary on evenly spaced blocks of the inputs.
#[derive(Default)]
struct Sampler {
    trainer: Trainer,
    table: usize,
    block: u64,
}

impl Sampler {
    /// Returns whether anything is left.
    fn step(&mut self, tables: &[&Table], budget: usize) -> Result<bool> {
        let versions: u64 = tables.iter().map(|table| table.meta.tally.versions).sum();
        let stride = (versions / (2 * FULL_SAMPLE_ROWS)).max(4);
        let (mut reader, mut seen) = (BlockReader::default(), 0);
        while let Some(table) = tables.get(self.table).filter(|_| seen < budget) {
            if let Some(later) = self.block.checked_sub(table.meta.blocks.into()) {
                (self.table, self.block) = (self.table + 1, later);
                continue;
            }
            table.read_block(
                table.block(self.block as u32)?.extent(),
                Visit::Passing,
                &mut reader,
            )?;
            while reader.step().map_err(|cause| table.undecodable(cause))? {
                let version = table.version(&mut reader)?;
                seen += 1;
                // One pack of stamps among the test rows would outweigh hundreds of others.
                if Space::of(version.key) != Some(stamps::SPACE) {
                    self.trainer.add(version.value);
                }
                // Later versions are stored as changes.
                reader.settle(Position::UNCOMMITTED).map_err(|cause| table.undecodable(cause))?;
            }
            self.block += stride;
        }
        Ok(self.table < tables.len())
    }
}

/// One input of a merge. It checks each table against its tally before the table can be let go.
struct Input {
    /// Over the current table alone.
    cursor: RunCursor,
    seen: Tally,
    /// The tables still to come, last first.
    later: Vec<Table>,
    /// Of the current version.
    hash: KeyHash,
    tally: Tally,
}

impl Input {
    fn open(run: &Run) -> Result<Option<Self>> {
        let mut later: Vec<_> = run.tables.iter().rev().map(Table::bare).collect();
        let Some(table) = later.pop() else { return Ok(None) };
        let (cursor, none) = (RunCursor::over(table)?, Tally::default());
        let mut input = Self { cursor, seen: none, later, hash: KeyHash([0; 8]), tally: none };
        input.count()?;
        // These were merged before a restart, and count only toward their table's tally.
        while *input.key() < *run.meta.from {
            if !input.advance()? {
                return Ok(None);
            }
        }
        Ok(Some(input))
    }

    /// The tally of the current version and all after it.
    fn unread(&self) -> Tally {
        let tables = self.later.iter().chain([self.cursor.table()]);
        tables.map(|table| table.meta.tally).sum::<Tally>() + self.tally - self.seen
    }

    #[inline]
    fn count(&mut self) -> Result<()> {
        let version = self.cursor.tallied()?;
        self.hash = KeyHash::of(version.key);
        self.tally = Tally::of(self.hash, version);
        self.seen += self.tally;
        Ok(())
    }

    #[inline]
    fn advance(&mut self) -> Result<bool> {
        if !self.cursor.advance()? {
            let table = self.cursor.table();
            if std::mem::take(&mut self.seen) != table.meta.tally {
                return Err(table.stored.damaged("its versions do not match their digest"));
            }
            let Some(table) = self.later.pop() else { return Ok(false) };
            self.cursor = RunCursor::over(table)?;
        }
        self.count().map(|()| true)
    }
}

impl Keyed for Input {
    #[inline]
    fn key(&self) -> &[u8] {
        self.cursor.key()
    }
}

struct Writing {
    /// Oldest first, so that a key's versions come in position order.
    inputs: Heap<Input>,
    writer: RunWriter,
    dictionary: Option<FileId>,
    encoder: Encoder,
    /// The hash of the last key read. Another hash means another key.
    hash: KeyHash,
    /// The current key's latest version so far at or below the horizon, if `held_tally` is set.
    held: Held,
    held_tally: Option<Tally>,
    /// A manifest's, as the horizon is.
    reads_floor: Position,
}

impl Writing {
    fn new(store: &Shared, plan: &mut Plan, dictionary: Trained) -> Result<Self> {
        let layout = store.layout();
        let inputs = plan.inputs(&layout).filter_map(|run| Input::open(&run).transpose());
        let inputs: Vec<_> = inputs.map(|input| input.map(Box::new)).collect::<Result<_>>()?;
        let whole = layout.runs.iter().find(|run| run.meta.span == plan.span);
        if let Some(output) = whole.filter(|_| plan.merging.inputs == Tally::default()) {
            let unread = inputs.iter().map(|input| input.unread()).sum();
            plan.merging.inputs = output.tally + plan.merging.dropped + unread;
        }
        let inputs = Heap::new(inputs);
        // A part is packed as its run is.
        let versions = plan.merging.inputs.versions.max(whole.map_or(0, |run| run.tally.versions));
        let writer = RunWriter::new(
            store.folder.clone(),
            &store.options,
            dictionary.file.clone(),
            plan.span.first,
            (versions, &layout.head),
        )
        .cleaned_to(if plan.reaches_origin() {
            plan.merging.horizon
        } else {
            layout.cleaned
        });
        Ok(Self {
            inputs,
            writer,
            dictionary: dictionary.id(),
            encoder: Encoder::new(dictionary.lexicon),
            hash: KeyHash([0; 8]),
            held: Held::default(),
            held_tally: None,
            reads_floor: match probe::planted("reads-leave-above-floor") {
                true => layout.head.reads_floor.next(),
                false => layout.head.reads_floor,
            },
        })
    }

    /// Returns whether anything is left.
    fn step(&mut self, store: &Shared, plan: &mut Plan) -> Result<bool> {
        let dropped = plan.merging.dropped.versions;
        let at_cut = self.merge_some(plan, store.options.written_versions)?;
        store
            .counters
            .dropped_versions
            .fetch_add(plan.merging.dropped.versions - dropped, Ordering::Relaxed);
        if !at_cut {
            return Ok(true);
        }
        let tables = self.writer.cut()?;
        let bytes = tables.iter().map(|table| table.meta.file.bytes).sum();
        let next_key = self.inputs.top().map(|input| input.key());
        store.commit(|layout| plan.hand_over(layout, tables, next_key))?;
        store.survey(self.writer.dead_keys.drain(..));
        store.counters.merged_bytes.fetch_add(bytes, Ordering::Relaxed);
        probe::reached(if next_key.is_some() {
            "store-merge-handed-over"
        } else {
            "store-merge-ended"
        });
        Ok(next_key.is_some())
    }

    /// Returns whether it stopped between keys with a table to hand over, or at the end.
    fn merge_some(&mut self, plan: &mut Plan, budget: usize) -> Result<bool> {
        let horizon = plan.merging.horizon;
        for _ in 0..budget {
            if self.held_tally.is_some() {
                let shadows = |top: &mut Input| {
                    top.cursor.position() <= horizon && top.key() == self.held.key
                };
                let shadowed = self.inputs.top().is_some_and(shadows);
                self.release_held(plan, shadowed)?;
            }
            let Some(top) = self.inputs.top() else { return Ok(true) };
            if top.hash != self.hash && self.writer.is_due_for_cut() && plan.part.is_none() {
                return Ok(true);
            }
            self.hash = top.hash;
            let (version, tally) = if top.cursor.is_coded_with(self.dictionary) {
                (top.cursor.tallied()?, top.tally)
            } else {
                let version = top.cursor.version()?;
                let coded = VersionRef { value: self.encoder.encode(version.value), ..version };
                let tally = Tally::of(top.hash, coded);
                plan.merging.inputs.replace(top.tally, tally);
                (coded, tally)
            };
            if reads::has_left(version.key, version.position, self.reads_floor) {
                plan.merging.dropped += tally;
            } else if version.position <= horizon && Space::of(version.key) != Some(stamps::SPACE) {
                self.held.set(version);
                self.held_tally = Some(tally);
            } else {
                self.writer.add(top.hash, version, tally)?;
            }
            self.inputs.move_top(Input::advance)?;
        }
        Ok(false)
    }

    /// Keeps the row that is live at the horizon. A delete goes only with everything under it.
    fn release_held(&mut self, plan: &mut Plan, shadowed: bool) -> Result<()> {
        let Some(tally) = self.held_tally.take() else { return Ok(()) };
        let nothing_under = plan.reaches_origin() || probe::planted("dropped-delete");
        if shadowed || (self.held.op == Op::Delete && nothing_under) {
            plan.merging.dropped += tally;
            return Ok(());
        }
        self.writer.add(self.hash, self.held.get(), tally)
    }
}
