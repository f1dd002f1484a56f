//! One moment of the store: its files, its tail, its tip and its horizon, taken together.

use std::fmt;
use std::sync::Arc;

use daybook_format::{KeyRange, Op, Position, Timestamp, Tip, key, probe, reads};

use crate::caching::Needs;
use crate::cursors::{Deletes, Latest};
use crate::directory::Sought;
use crate::layout::{Head, Layout};
use crate::run::Run;
use crate::run_cursor::RunCursor;
use crate::source::{Source, Window};
use crate::stamps::{self, StampRef};
use crate::table::Trail;
use crate::tail::Segment;
use crate::{Reader, Result, Snapshot, Stamp, StateDigest, StoreError, Version, keys};

/// Where the versions are. Invariant: the first segment starts just after the layout's head.
pub struct Parts {
    /// Always that of the manifest on disk when these parts were made.
    pub layout: Arc<Layout>,
    pub segments: Vec<Arc<Segment>>,
    /// Set if they stand for parts that were let go when the horizon had come to here.
    pub expired_at: Option<Position>,
}

impl Parts {
    pub fn new(layout: Arc<Layout>, segments: Vec<Arc<Segment>>) -> Self {
        Self { layout, segments, expired_at: None }
    }

    /// Every read passes here.
    #[inline]
    fn check(&self, requested: Position) -> Result<()> {
        self.expired_at
            .map_or(Ok(()), |horizon| Err(StoreError::BeforeHorizon { requested, horizon }))
    }
}

/// Nothing that a view can read is changed or removed while it, or a cursor from it, lives.
#[derive(Clone)]
pub struct View {
    pub(crate) parts: Arc<Parts>,
    pub(crate) head: Head,
}

impl fmt::Debug for View {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("View").field(&self.head).finish()
    }
}

impl View {
    pub fn tip(&self) -> Tip {
        self.head.tip
    }

    pub fn horizon(&self) -> Position {
        self.head.horizon
    }

    /// The horizon that had passed it, if it is the view of a [`Snapshot::expired`].
    pub fn expired_at(&self) -> Option<Position> {
        self.parts.expired_at
    }

    /// Whether the two hold the same tail and files.
    pub fn shares_parts(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.parts, &other.parts)
    }

    /// The time of the last entry.
    pub fn time(&self) -> Timestamp {
        self.head.time
    }

    /// The position of the last write to [`daybook_format::key::SCHEMA`].
    pub fn schema_changed(&self) -> Position {
        self.head.schema_changed
    }

    /// The state after `position`. Refused outside `horizon..=tip`.
    pub fn at(&self, position: Position) -> Result<Snapshot> {
        // The planted bug trusts a check that the caller made on an earlier view.
        if position > self.head.horizon || !probe::planted("horizon-checked-before-pin") {
            self.check(position, self.head.tip.position)?;
        }
        Ok(Snapshot::new(self.clone(), position))
    }

    /// The state at the tip.
    pub fn latest(&self) -> Snapshot {
        Snapshot::new(self.clone(), self.head.tip.position)
    }

    /// The same view, as if the horizon had been raised. Refused outside `horizon..=tip`.
    pub fn with_horizon(&self, horizon: Position) -> Result<Self> {
        self.check(horizon, self.head.tip.position)?;
        Ok(Self { parts: self.parts.clone(), head: Head { horizon, ..self.head } })
    }

    /// The stamps of the entries after `after`, in order. It ends after an error.
    pub fn stamps(&self, after: Position) -> impl Iterator<Item = Result<(Position, Stamp)>> {
        let mut pack = Vec::new().into_iter();
        let positions =
            (after.get()..self.head.tip.position.get()).map(|it| Position::new(it).next());
        positions.scan(false, move |has_failed, position| {
            if pack.len() == 0 && !*has_failed {
                let copy =
                    |stamps: &[StampRef<'_>]| stamps.iter().map(|it| it.to_stamp()).collect();
                match self.with_stamps::<Vec<_>>(position, copy) {
                    Ok(stamps) => pack = stamps.into_iter(),
                    Err(error) => {
                        *has_failed = true;
                        return Some(Err(error));
                    }
                }
            }
            pack.next().map(|stamp| Ok((position, stamp)))
        })
    }

    /// The last position whose time is at most `time`, or the origin. It may be below the horizon.
    pub fn position_at(&self, time: Timestamp) -> Result<Position> {
        let tip = self.head.tip.position.get();
        // Every search asks about the same few positions first, so their times stay in the cache.
        let (mut found, mut stride) = (0, tip.checked_ilog2().map_or(0, |bits| 1 << bits));
        while stride >= stamps::PACK_ENTRIES {
            let next = Position::new(found + stride);
            if next <= Position::ORIGIN || (next.get() <= tip && self.landmark(next)? <= time) {
                found += stride;
            }
            stride /= 2;
        }
        let mut last = tip.min(stamps::pack_end(Position::new(found)).get());
        while found < last {
            self.with_stamps(Position::new(found + 1), |stamps| {
                let stamps = &stamps[..stamps.len().min((last - found) as usize)];
                let count = stamps.partition_point(|stamp| stamp.time <= time);
                found += count as u64;
                last = if count < stamps.len() { found } else { last };
            })?;
        }
        Ok(Position::new(found))
    }

    /// The same, but a restore's genesis that only repeats the time before it does not count, since
    /// it was written at some later time that nobody vouched for.
    pub fn present_at(&self, time: Timestamp) -> Result<Position> {
        let (log, mut position) = (self.latest(), self.position_at(time)?);
        while position > self.horizon().max(Position::ORIGIN.next())
            && self.at(position)?.get(&key::restore_after(position.previous()))?.is_some()
            && log.stamp(position)?.time <= log.stamp(position.previous())?.time.whole_millisecond()
        {
            position = position.previous();
        }
        Ok(position)
    }

    /// The time of an entry that searches often ask about.
    fn landmark(&self, position: Position) -> Result<Timestamp> {
        let (layout, read) =
            (&self.parts.layout, || self.with_stamps(position, |stamps| stamps[0].time));
        let table = layout.runs.iter().find_map(|run| run.tables.first());
        let Some(table) = table.filter(|_| position <= layout.head.tip.position) else {
            return read();
        };
        let times = &table.stored.folder.times;
        times
            .get(&position)
            .map_or_else(|| read().inspect(|&time| times.insert(position, time)), Ok)
    }

    /// The last write to `key`, if it is later than `after`.
    /// Refused if `after` is below the horizon, because the evidence may be gone. A batch of
    /// records that may have come and left since counts as written.
    pub fn written_since(&self, after: Position, key: &[u8]) -> Result<Option<Position>> {
        self.check(after, Position::UNCOMMITTED)?;
        if after < self.reads_floor() && reads::may_leave(key) {
            return Ok(Some(self.reads_floor()));
        }
        let window = Window { after, through: self.head.tip.position };
        let found = if is_ordinary(key) { self.find(key, (window, after), None)? } else { None };
        Ok(found.map(|version| version.position))
    }

    /// Some write in `range` that is later than `after`. Refused like [`Self::written_since`].
    pub fn range_written_since(
        &self,
        after: Position,
        range: &KeyRange,
    ) -> Result<Option<Position>> {
        match range.as_single() {
            Some(key) => self.written_since(after, key),
            None => self.find_write_since(after, range, |_| Ok(true)),
        }
    }

    /// The same, among the keys that `matters` accepts. It may be asked about a key twice. In the
    /// tail, the time taken follows the writes since `after`, and not the size of the range.
    pub fn find_write_since(
        &self,
        after: Position,
        range: &KeyRange,
        mut matters: impl FnMut(&[u8]) -> Result<bool>,
    ) -> Result<Option<Position>> {
        self.check(after, Position::UNCOMMITTED)?;
        if after < self.reads_floor() && reads::meets_batches(&range.start, &range.end) {
            return Ok(Some(self.reads_floor()));
        }
        let window = Window { after, through: self.head.tip.position };
        for segment in self.parts.segments.iter().rev() {
            for id in segment.ids(window).rev() {
                if range.contains(segment.key(id)) && matters(segment.key(id))? {
                    return Ok(Some(segment.position(id)));
                }
            }
        }
        self.on_any_base(Needs::range(range, after), |view| {
            let mut changes = Latest::new(view.run_sources(range, window)?, end_of(range), window);
            while let Some(source) = changes.next(Deletes::Keep)? {
                if matters(source.key())? {
                    return Ok(Some(source.position()));
                }
            }
            Ok(None)
        })
    }

    /// Starts a digest of what `horizon` retains up to `position`.
    /// Refused unless `self.horizon() <= horizon <= position <= tip`.
    pub fn digest(&self, position: Position, horizon: Position) -> Result<StateDigest> {
        self.check(position, self.head.tip.position)?;
        self.check(horizon, position)?;
        StateDigest::new(self.clone(), Window { after: horizon, through: position })
    }

    pub(crate) fn check(&self, requested: Position, tip: Position) -> Result<()> {
        if requested < self.head.horizon {
            Err(StoreError::BeforeHorizon { requested, horizon: self.head.horizon })
        } else if requested > tip {
            Err(StoreError::BeyondTip { requested, tip })
        } else {
            Ok(())
        }
    }

    /// Oldest first.
    pub(crate) fn runs(&self, window: Window) -> impl DoubleEndedIterator<Item = &Arc<Run>> {
        let runs = self.parts.layout.runs.iter();
        runs.filter(move |run| window.meets(run.meta.span.first, run.meta.span.last))
    }

    /// Oldest first.
    pub(crate) fn segments(
        &self,
        window: Window,
    ) -> impl DoubleEndedIterator<Item = &Arc<Segment>> {
        let segments = self.parts.segments.iter();
        segments.filter(move |segment| window.meets(segment.first, segment.last()))
    }

    pub(crate) fn live(
        &self,
        key: &[u8],
        at: Position,
        trail: Option<&mut Trail>,
    ) -> Result<Option<Version>> {
        let found =
            if is_ordinary(key) { self.find(key, (Window::through(at), at), trail)? } else { None };
        Ok(found.filter(|version| version.op != Op::Delete))
    }

    /// The key's last version in a window. `state` is the earliest that the caller depends on.
    fn find(
        &self,
        key: &[u8],
        (window, state): (Window, Position),
        mut trail: Option<&mut Trail>,
    ) -> Result<Option<Version>> {
        let (sought @ Sought { leads: [lead, _], hash, .. }, at) =
            (Sought::key(key), window.through);
        self.parts.check(at)?;
        let in_window = |version: Version| (version.position > window.after).then_some(version);
        self.segments(window).for_each(|segment| segment.prefetch_bucket(hash));
        for segment in self.segments(window).rev() {
            if let Some(id) = segment.find(key, hash, at) {
                return Ok(in_window(segment.version(id).to_version()));
            }
        }
        let found = self.on_any_base(Needs::key(key, state), |view| {
            // Its handles are those of the first base.
            let mut trail = trail.take();
            let Layout { runs, directory, .. } = &*view.parts.layout;
            directory.search(runs, window, sought, |run| {
                let Some(table) = run.table_for(key, lead, at) else { return Ok(None) };
                match &mut trail {
                    _ if !table.may_have(key, hash)? => Ok(None),
                    Some(trail) => trail.get(table, key, at),
                    None => table.get(key, at),
                }
            })
        })?;
        Ok(found.and_then(in_window))
    }

    fn run_sources(&self, range: &KeyRange, window: Window) -> Result<Vec<Box<dyn Source>>> {
        self.parts.check(window.through)?;
        let mut sources: Vec<Box<dyn Source>> = Vec::new();
        let mut open = |run: &Arc<Run>| {
            let start = range.start.as_slice().max(&run.meta.from);
            if start < end_of(range)
                && let Some(cursor) = RunCursor::open(run, start, end_of(range), window)?
            {
                sources.push(Box::new(cursor));
            }
            Ok(())
        };
        if let Some(sought @ Sought { leads: [lead, _], hash, is_stem }) = Sought::range(range) {
            let Layout { runs, directory, .. } = &*self.parts.layout;
            directory.search(runs, window, sought, |run| {
                let may_have = if is_stem {
                    run.may_have_stem(range, hash)?
                } else {
                    let table = run.table_for(&range.start, lead, window.through);
                    table.map_or(Ok(false), |table| table.may_have(&range.start, hash))?
                };
                if may_have { open(run) } else { Ok(()) }.map(|()| None::<()>)
            })?;
        } else {
            self.runs(window).rev().try_for_each(open)?;
        }
        sources.reverse();
        Ok(sources)
    }

    /// Sources, oldest first, that start in `range` and hold at least its versions in `window`.
    pub(crate) fn sources(&self, range: &KeyRange, window: Window) -> Result<Vec<Box<dyn Source>>> {
        let mut sources = self.run_sources(range, window)?;
        for segment in self.segments(window) {
            segment.add_sources(range, window, &mut sources);
        }
        Ok(sources)
    }

    /// Lends the stamp of entry `position`, and perhaps those of some entries after it.
    pub(crate) fn with_stamps<T>(
        &self,
        position: Position,
        mut read: impl FnMut(&[StampRef<'_>]) -> T,
    ) -> Result<T> {
        let found =
            self.on_any_base(Needs::NO_VERSION, |view| view.find_stamps(position, &mut read))?;
        Ok(found
            .unwrap_or_else(|| panic!("no run holds the stamp of entry {position}, in {self:?}")))
    }

    /// The same, for files that may lack it.
    pub(crate) fn find_stamps<T>(
        &self,
        position: Position,
        read: impl FnOnce(&[StampRef<'_>]) -> T,
    ) -> Result<Option<T>> {
        if !self.head.hides_labels || position > self.head.cut {
            return self.find_stored_stamps(position, read);
        }
        let count = self.head.cut.since(position.previous()) as usize;
        self.find_stored_stamps(position, |stamps| {
            let bare = |it: &StampRef<'_>| StampRef { time: it.time, actor: &[], reason: &[] };
            read(&Vec::from_iter(stamps.iter().take(count).map(bare)))
        })
    }

    fn find_stored_stamps<T>(
        &self,
        position: Position,
        read: impl FnOnce(&[StampRef<'_>]) -> T,
    ) -> Result<Option<T>> {
        self.parts.check(position)?;
        if let Some(segment) = self.parts.segments.iter().rfind(|segment| segment.first <= position)
        {
            return Ok(Some(read(&[segment.stamp(position)])));
        }
        let key = stamps::key(position);
        let window = Window { after: position.previous(), through: position };
        for run in self.runs(window) {
            let Some(table) = run.table_for(&key, keys::lead(&key), position) else { continue };
            let Some(pack) = table.get(&key, position)? else { continue };
            let pack_stamps =
                stamps::decode(&pack.value).map_err(|cause| table.undecodable(cause))?;
            if let Some(found @ [_, ..]) = pack_stamps.get(position.since(pack.position) as usize..)
            {
                return Ok(Some(read(found)));
            }
        }
        Ok(None)
    }
}

const STAMPS_START: &[u8] = &stamps::SPACE.prefix();

fn is_ordinary(key: &[u8]) -> bool {
    !key.starts_with(STAMPS_START)
}

/// The end of a range, short of the stamps.
pub(crate) fn end_of(range: &KeyRange) -> &[u8] {
    range.end.as_slice().min(STAMPS_START)
}
