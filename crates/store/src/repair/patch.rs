//! Which tables of a run a repair replaces, and which of their versions come from the donor.

use std::ops::Range;
use std::sync::Arc;

use daybook_format::{KeyRange, Position};

use super::{Terms, WantedVersions};
use crate::layout::Layout;
use crate::run::{Run, Span};
use crate::stamps;
use crate::view::end_of;

pub struct Patch {
    run: Arc<Run>,
    /// The numbers there of the tables to replace, which share no key with the others.
    pub tables: Range<usize>,
    /// Those tables alone.
    pub old: Arc<Run>,
    /// Whether they are sound, and keep the versions that are not wanted from the donor.
    pub is_sound: bool,
    pub wanted: WantedVersions,
}

impl Patch {
    /// Takes everything in a damaged table from the donor.
    pub fn whole(layout: &Layout, terms: &Terms, run: &Arc<Run>, table: usize) -> Self {
        let tables = run.with_whole_keys(table..table + 1);
        let (first, last) = (&run.tables[tables.start].meta, &run.tables[tables.end - 1].meta);
        let keys =
            KeyRange { start: first.first_key.clone(), end: KeyRange::single(&last.last_key).end };
        let mut patch = Self { is_sound: false, ..Self::new(layout, terms, (run, tables), &keys) };
        let (stamps, span) = (stamps::positions(&patch.wanted.start, &last.last_key), patch.span());
        patch.wanted.stamped = stamps.after.max(span.first.previous());
        patch.wanted.last_stamp = stamps.through.min(span.last);
        patch
    }

    /// Takes only the versions of `keys`, if the run may hold any.
    pub fn part(layout: &Layout, terms: &Terms, run: &Arc<Run>, keys: &KeyRange) -> Option<Self> {
        // A run that has dropped all of these keys must still take the donor's versions of them. They
        // join its next table, or its last.
        let (count, start) = (run.tables.len(), (&keys.start).max(&run.meta.from));
        let first = run.tables.partition_point(|it| it.meta.last_key < *start);
        let first = first.min(count.saturating_sub(1));
        let end = run.tables.partition_point(|it| it.meta.first_key < keys.end).max(first + 1);
        let tables = if count > 0 { run.with_whole_keys(first..end) } else { 0..0 };
        let patch = Self::new(layout, terms, (run, tables), keys);
        patch.wanted.has_rows().then_some(patch)
    }

    fn new(
        layout: &Layout,
        terms: &Terms,
        (run, tables): (&Arc<Run>, Range<usize>),
        keys: &KeyRange,
    ) -> Self {
        let span = run.meta.span;
        // An unfinished merge's output has only the keys that its inputs have given up.
        let is_input = |it: &&Arc<Run>| it.meta.merging.is_none() && span.contains(it.meta.span);
        let input = run.meta.merging.and_then(|_| layout.runs.iter().find(is_input));
        let end = input.map_or(end_of(keys), |input| end_of(keys).min(&input.meta.from));
        // What the oldest run has been cleaned of does not come back.
        let has_start = span.first == Position::ORIGIN.next();
        let wanted = WantedVersions {
            donation: terms.number,
            start: (&keys.start).max(&run.meta.from).clone(),
            end: end.to_vec(),
            given: None,
            after: if has_start { layout.cleaned_in(run) } else { span.first.previous() },
            // Neither store has dropped anything that is later than the donor's tip.
            through: span.last.min(terms.tip.position),
            has_start,
            stamped: Position::ORIGIN,
            last_stamp: Position::ORIGIN,
        };
        let old = Arc::new(run.part(tables.clone()));
        Self { run: run.clone(), tables, old, is_sound: true, wanted }
    }

    /// How many versions its run has or will have, which decides how that is packed.
    pub fn run_versions(&self) -> u64 {
        self.run.meta.merging.map_or(0, |it| it.inputs.versions).max(self.run.tally.versions)
    }

    pub fn span(&self) -> Span {
        self.old.meta.span
    }

    /// Those that come from the donor, short of the stamps.
    pub fn keys(&self) -> KeyRange {
        KeyRange { start: self.wanted.start.clone(), end: self.wanted.end.clone() }
    }

    /// Whether the donor's versions take the place of this one.
    pub fn covers(&self, key: &[u8], position: Position) -> bool {
        let WantedVersions { start, end, through, .. } = &self.wanted;
        **start <= *key && *key < **end && position <= *through
    }

    /// The number of its run, if `layout` still has that.
    pub fn run_in(&self, layout: &Layout) -> Option<usize> {
        let identity = |run: &Run| {
            let tables = Vec::from_iter(run.tables.iter().map(|table| Arc::as_ptr(&table.meta)));
            (run.meta.span, run.meta.from.clone(), tables)
        };
        layout.runs.iter().position(|run| identity(run) == identity(&self.run))
    }
}
