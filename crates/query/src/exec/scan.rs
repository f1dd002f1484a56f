//! Reading one table through a path.

use daybook_format::{KeyRange, Position};
use daybook_store::{Cursor, Version, VersionRef};
use daybook_value::{Result, Value};

use super::by_key::ByKey;
use super::decode::{Decoder, Held};
use super::eras::Spliced;
use super::past::{Ends, Past};
use super::rescan::{Candidates, Rescan};
use super::row_keys::RowKeys;
use super::start::FromStart;
use super::watch::ScanWatch;
use super::{Flow, Out, Row, Stream, parts_for};
use crate::env::Mode;
use crate::expr::slots_of;
use crate::plan::{Path, Shortcut, Tail};
use crate::tree::{Scan, Versions};
use crate::{Env, Expr, Slot, Slots};

/// A sample takes runs of this many versions, from this many places.
const SAMPLE_RUN: usize = 48;
const SAMPLE_PLACES: usize = 16;

#[derive(Debug)]
pub(crate) struct ScanPlan {
    pub scan: Scan,
    pub path: Path,
    pub filter: Vec<Expr>,
    /// The conditions that the path stands in for.
    pub ensured: Vec<Expr>,
    /// Whether the path names one live row by the table's own key.
    pub is_point: bool,
    pub shortcut: Option<Box<Shortcut>>,
    pub rescan: Option<Box<Rescan>>,
    /// Where to put each version's [`Scan::rank`].
    pub rank: Option<Slot>,
    /// Reads the columns that the scan's policies test.
    guard: Decoder,
    /// Each stage reads more columns, then tests these conditions. Most rows are thus
    /// dropped before their other columns, or their entry's time and actor, are read.
    stages: Vec<(Decoder, Vec<Expr>)>,
    /// Whether later steps decode more of each version.
    holds: bool,
    /// The slots that later steps read, whoever decodes them.
    used: Slots,
    wants_until: bool,
    pub(super) wants_op: bool,
}

impl ScanPlan {
    pub fn new(scan: Scan, path: Path, filter: Vec<Expr>, wanted: &Slots) -> Self {
        let stamp = scan.slots.label().into_iter().chain([scan.slots.time()]).collect();
        let cheap = filter.iter().take_while(|condition| !condition.reads_any(&stamp)).count();
        let (mut stages, mut read, mut tested) = (Vec::new(), scan.guarded_slots(), 0);
        let guard = Decoder::new(&scan, &read);
        for end in [cheap, filter.len()] {
            if end > tested {
                let mut tests = filter[tested..end].to_vec();
                let mut slots = &slots_of(&tests) - &read;
                let mut decoder = Decoder::new(&scan, &slots);
                if let Some(by_day) = by_day(&tests, scan.slots.time()) {
                    (tests, decoder) = (by_day, decoder.with_day_for_time());
                    slots.remove(&scan.slots.time());
                }
                stages.push((decoder, tests));
                read.extend(slots);
                tested = end;
            }
        }
        stages.push((Decoder::new(&scan, &(wanted - &read)), Vec::new()));
        let is_point = path.is_unique && path.index.is_none() && scan.versions == Versions::Live;
        let [wants_until, wants_op] = [scan.slots.until(), scan.slots.op()]
            .map(|slot| wanted.contains(&slot) || read.contains(&slot));
        let used = wanted.clone();
        Self {
            scan,
            path,
            filter,
            ensured: Vec::new(),
            is_point,
            shortcut: None,
            rescan: None,
            rank: None,
            guard,
            stages,
            holds: false,
            used,
            wants_until,
            wants_op,
        }
    }

    pub(super) fn ends(&self, ends: &[Expr; 2], row: &[Value], env: &Env) -> Result<Ends> {
        let read = &self.used | &slots_of(self.filter.iter().chain(&self.ensured));
        Ends::of((&self.scan, &read), ends, row, env)
    }

    /// Refuses a diff that has no true answer, or a span that a policy cannot judge. Every plan asks
    /// this before it reads anything, so that the refusal does not depend on which scans come to be run.
    pub fn check_question(&self, env: &Env) -> Result<()> {
        match &self.scan.versions {
            Versions::Diff(ends) if ends.iter().all(|end| end.as_const().is_some()) => {
                self.ends(ends, &[], env).map(drop)
            }
            Versions::History(_) if self.scan.guard.is_some() => self.scan.start(env).map(drop),
            _ => Ok(()),
        }
    }

    /// Leaves `later` out of what is `wanted`, and keeps each version for later steps to decode.
    pub fn defer(&mut self, wanted: &Slots, later: &Slots) {
        let now = Self::new(
            self.scan.clone(),
            self.path.clone(),
            std::mem::take(&mut self.filter),
            &(wanted - later),
        );
        *self = Self {
            holds: true,
            ensured: std::mem::take(&mut self.ensured),
            rank: self.rank,
            used: wanted | later,
            wants_until: now.wants_until || later.contains(&self.scan.slots.until()),
            wants_op: now.wants_op || later.contains(&self.scan.slots.op()),
            ..now
        };
    }

    /// The same path under another filter. It decodes only `wanted`, and holds each version for this
    /// plan to be offered later.
    pub(super) fn holding(&self, filter: Vec<Expr>, wanted: &Slots) -> Self {
        let mut plan = Self::new(self.scan.clone(), self.path.clone(), filter, wanted);
        let own: Slots = self.scan.slots.all().collect();
        plan.defer(wanted, &(&(&(&self.used | &slots_of(&self.filter)) & &own) - wanted));
        plan
    }

    /// The same rows by another path.
    pub(super) fn along(&self, path: Path, filter: Vec<Expr>) -> Self {
        let plan = Self::new(self.scan.clone(), path, filter, &self.used);
        Self { holds: self.holds, rank: self.rank, ..plan }
    }

    /// Whether it is likely to read few rows, however large the table is.
    pub fn is_short(&self) -> bool {
        match self.scan.versions {
            // It may pass many keys for each row that it gives.
            Versions::Diff(_) => {
                self.path.is_lookup() && (self.path.is_unique || self.path.is_indirect())
            }
            _ => self.path.is_lookup() || self.path.is_between() || self.shortcut.is_some(),
        }
    }

    /// Whether the path names one live row, by the table's own key or by a unique index.
    pub fn names_one_row(&self) -> bool {
        self.path.is_unique && self.scan.versions == Versions::Live
    }

    /// Appends the key of that row. False if it is known that there is none.
    pub fn put_row_key(&self, key: &mut Vec<u8>, row: &[Value], env: &Env) -> Result<bool> {
        let Some(index) = &self.path.index else { return self.put_prefix(key, row, env) };
        let mut entry_key = Vec::with_capacity(64);
        if !self.put_prefix(&mut entry_key, row, env)? {
            return Ok(false);
        }
        let Some(entry) = self.scan.reader(env).get(&entry_key)? else { return Ok(false) };
        self.scan.table.row_key(index, &entry_key, &entry.value, key).map(|()| true)
    }

    pub fn put_prefix(&self, key: &mut Vec<u8>, row: &[Value], env: &Env) -> Result<bool> {
        self.path.put_prefix(key, row, env)
    }

    /// Whether the scan's policies let the statement come to a version.
    #[inline]
    pub(super) fn admits(&self, version: &VersionRef, row: &mut Row, env: &Env) -> Result<bool> {
        let Some(guard) = &self.scan.guard else { return Ok(true) };
        self.guard.read(&self.scan, version, None, row, env)?;
        guard.admits(&row[self.scan.slots.first..], env)
    }

    /// Fills the wanted slots from a version, unless a policy or the filter drops it. Every version
    /// passes here before any function or cast of the statement is tried on it.
    #[inline]
    pub(super) fn load(
        &self,
        version: &VersionRef,
        until: Option<Position>,
        row: &mut Row,
        env: &Env,
    ) -> Result<bool> {
        if !self.admits(version, row, env)? {
            return Ok(false);
        }
        row.doubt = None;
        for (decoder, tests) in &self.stages {
            decoder.read(&self.scan, version, until, row, env)?;
            if !row.may_pass(tests, env)? {
                return Ok(false);
            }
        }
        if let Some(slot) = self.rank {
            row[slot.0] = self.scan.rank(version)?;
        }
        Ok(true)
    }

    #[inline]
    pub(super) fn offer(
        &self,
        version: &VersionRef,
        until: Option<Position>,
        row: &mut Row,
        env: &Env,
        out: &mut Out,
    ) -> Flow {
        row.tick(env)?;
        if !self.load(version, until, row, env)? {
            return Ok(());
        }
        if self.holds {
            row.hold(&self.scan, version, until);
        }
        out(row)
    }

    /// Gives `out` the live row with this key, if there is one and it passes.
    #[inline]
    pub fn fetch(&self, key: &[u8], row: &mut Row, env: &Env, out: &mut Out) -> Flow {
        self.offer_found(key, self.scan.reader(env).get(key)?, row, env, out)
    }

    #[inline]
    pub(super) fn offer_found(
        &self,
        key: &[u8],
        found: Option<Version>,
        row: &mut Row,
        env: &Env,
        out: &mut Out,
    ) -> Flow {
        let Some(found) = found else { return Ok(row.tick(env)?) };
        self.offer(&found.with_key(key), None, row, env, out)
    }

    fn offer_held(&self, versions: &[Held], row: &mut Row, env: &Env, out: &mut Out) -> Flow {
        versions.iter().try_for_each(|held| self.offer(&held.get(), held.until, row, env, out))
    }

    fn hashed(&self, row: &mut Row, env: &Env) -> Result<Option<Candidates<'_>>> {
        self.rescan.as_ref().map_or(Ok(None), |rescan| rescan.candidates(self, row, env))
    }

    /// Runs the whole scan on this thread.
    #[inline]
    pub fn run(&self, row: &mut Row, env: &Env, out: &mut Out) -> Flow {
        match self.hashed(row, env)? {
            Some(versions) => versions.offer(self, row, env, out),
            None => self.run_path(row, env, out),
        }
    }

    fn run_path(&self, row: &mut Row, env: &Env, out: &mut Out) -> Flow {
        self.try_path(row, env, out).unwrap_or_else(|error| self.run_after(error, row, env, out))
    }

    /// The outer error is one that came before any row.
    #[inline]
    fn try_path(&self, row: &mut Row, env: &Env, out: &mut Out) -> Result<Flow> {
        if self.names_one_row() {
            let mut key = Vec::with_capacity(64);
            let may_exist = self.put_row_key(&mut key, row, env)?;
            return Ok(if may_exist { self.fetch(&key, row, env, out) } else { Ok(()) });
        }
        if let Some(by_key) = ByKey::of(self, 1, row, env)? {
            return Ok(by_key
                .run(row, &mut |version, until, row| self.offer(version, until, row, env, out)));
        }
        if self.path.is_indirect() {
            let keys = RowKeys::of(&self.scan, &self.path, row, env)?;
            return Ok(
                (0..keys.len()).try_for_each(|at| self.read_key(keys.get(at), row, env, out))
            );
        }
        Ok(self.path.ranges(row, env)?.iter().try_for_each(|range| self.read(range, row, env, out)))
    }

    /// Cuts the scan into parts. `work` is the cost of all that its rows will pass through.
    pub(super) fn open<'a>(&'a self, work: f64, row: &mut Row, env: &'a Env) -> Result<Stream<'a>> {
        self.open_path(work, row, env).or_else(|error| match self.path.narrows() {
            true => {
                Ok(Stream::new(1, move |_, row, out| self.run_after(error.clone(), row, env, out)))
            }
            false => Err(error),
        })
    }

    fn open_path<'a>(&'a self, mut work: f64, row: &mut Row, env: &'a Env) -> Result<Stream<'a>> {
        if let Some(versions) = self.hashed(row, env)? {
            return Ok(Stream::new(1, move |_, row, out| versions.offer(self, row, env, out)));
        }
        if let Some(shortcut) = &self.shortcut {
            if let Some(rows) = shortcut.rows(row, env)? {
                return Ok(Stream::new(1, move |_, row, out| {
                    self.offer_held(&rows, row, env, out)
                }));
            }
            work += shortcut.full_cost;
        }
        let parts = parts_for(work, env);
        if parts == 1 || self.path.is_unique {
            return Ok(Stream::new(1, move |_, row, out| self.run_path(row, env, out)));
        }
        if let Some(by_key) = ByKey::of(self, parts, row, env)? {
            return Ok(by_key.into_stream(parts));
        }
        if self.path.is_indirect() {
            let keys = RowKeys::of(&self.scan, &self.path, row, env)?;
            let (count, each) = (keys.len(), keys.len().div_ceil(parts).max(1));
            return Ok(Stream::new(count.div_ceil(each), move |part, row, out| {
                let mut get = self.scan.reader(env).getter();
                let mut keys = (part * each..count.min((part + 1) * each)).map(|at| keys.get(at));
                keys.try_for_each(|key| match self.scan.versions {
                    Versions::Live => self.offer_found(key, get(key)?, row, env, out),
                    _ => self.read_key(key, row, env, out),
                })
            }));
        }
        let mut ranges = self.path.ranges(row, env)?;
        let cuts = parts / ranges.len().max(1);
        if cuts > 1 {
            ranges = ranges
                .iter()
                .map(|range| self.scan.reader(env).split(range, cuts))
                .collect::<Result<Vec<_>, _>>()?
                .concat();
        }
        let each = ranges.len().div_ceil(parts).max(1);
        Ok(Stream::new(ranges.len().div_ceil(each), move |part, row, out| {
            // A part of a diff, or of a span, may give no row at all.
            env.check()?;
            ranges[part * each..]
                .iter()
                .take(each)
                .try_for_each(|range| self.read(range, row, env, out))
        }))
    }

    fn read_key(&self, key: &[u8], row: &mut Row, env: &Env, out: &mut Out) -> Flow {
        match self.scan.versions {
            Versions::Live => self.fetch(key, row, env, out),
            _ => self.read(&KeyRange::single(key), row, env, out),
        }
    }

    pub(super) fn cursor(
        &self,
        range: &KeyRange,
        row: &[Value],
        env: &Env,
    ) -> Result<Box<dyn Cursor>> {
        self.cursor_for(None, range, row, env)
    }

    /// `only` is the row, if the cursor serves no other outer values than its present ones.
    fn cursor_for(
        &self,
        only: Option<&Row>,
        range: &KeyRange,
        row: &[Value],
        env: &Env,
    ) -> Result<Box<dyn Cursor>> {
        Ok(match &self.scan.versions {
            Versions::Live if let Some(span) = self.path.span => {
                self.scan.reader(env).scan_after(range, span.after)?
            }
            Versions::Live if self.path.is_lookup() || env.mode == Mode::Brief => {
                self.scan.reader(env).scan(range)?
            }
            Versions::Live => {
                let watch = || ScanWatch::of(self, &self.used, only, env);
                self.scan.reader(env).scan_watched(range, &watch)?
            }
            Versions::History(_) => self.history(range, env)?,
            Versions::Diff(ends) => self.ends(ends, row, env)?.changes(&self.scan, range, env)?,
        })
    }

    fn history(&self, range: &KeyRange, env: &Env) -> Result<Box<dyn Cursor>> {
        let (reader, start) = (self.scan.reader(env), self.scan.start(env)?);
        let retained = if self.scan.table.moved_to.is_some() {
            let eras = Past::of(&self.scan.table, env)?.eras(reader.position());
            Box::new(Spliced::new(&eras, range, reader)?)
        } else if let Some(span) = self.path.span {
            // Only the versions up to the start can tell which of them was live at it.
            let through =
                if self.wants_until { reader.position() } else { span.through.max(start) };
            reader.history_within(range, span.after, through)?
        } else {
            reader.history(range)?
        };
        Ok(if start > reader.horizon() {
            Box::new(FromStart::new(retained, start)?)
        } else {
            retained
        })
    }

    fn read(&self, range: &KeyRange, row: &mut Row, env: &Env, out: &mut Out) -> Flow {
        row.tick(env)?;
        let is_whole_key = matches!(self.path.tail, Tail::OneOf(_))
            && self.path.equal.len() + 1 == self.scan.table.key.len();
        if is_whole_key && self.scan.versions == Versions::Live {
            return self.fetch(&range.start, row, env, out);
        }
        let cursor = self.cursor_for(Some(row), range, row, env)?;
        self.each_version(cursor, row, env, |version, until, row| {
            self.offer(version, until, row, env, out)
        })
    }

    /// Visits each version of a cursor, with the position of its key's next one if that is wanted.
    #[inline]
    fn each_version(
        &self,
        mut cursor: Box<dyn Cursor>,
        row: &mut Row,
        env: &Env,
        mut visit: impl FnMut(&VersionRef, Option<Position>, &mut Row) -> Flow,
    ) -> Flow {
        if let (Versions::Diff(ends), Some(_)) = (&self.scan.versions, &self.scan.guard) {
            let (ends, mut old) = (self.ends(ends, row, env)?, Vec::new());
            while let Some(change) = cursor.next()? {
                visit(&self.visible_change(&change, (&ends, &mut old), row, env)?, None, row)?;
            }
            return Ok(());
        }
        if !self.wants_until {
            while let Some(version) = cursor.next()? {
                visit(&version, None, row)?;
            }
            return Ok(());
        }
        // A version's end is known only from the one after it.
        let (mut held, Some(first)) = (Held::EMPTY, cursor.next()?) else { return Ok(()) };
        held.set(&first);
        while let Some(next) = cursor.next()? {
            let version = held.get();
            visit(&version, (next.key == version.key).then_some(next.position), row)?;
            held.set(&next);
        }
        visit(&held.get(), None, row)
    }

    /// Estimates the scan's rows by trying its filter on some. `None` if that cannot be done.
    pub fn sampled_rows(&self, env: &Env) -> Option<f64> {
        let own: Slots = self.scan.slots.all().collect();
        let is_closed =
            slots_of(&self.filter).is_subset(&own) && slots_of(self.path.exprs()).is_empty();
        let is_plain = !self.path.is_indirect()
            && self.path.span.is_none()
            && !matches!(self.scan.versions, Versions::Diff(_))
            && !self.filter.iter().any(Expr::has_subquery);
        if self.filter.is_empty() || !is_closed || !is_plain {
            return None;
        }
        let [range] = self.path.ranges(&[], env).ok()?.try_into().ok()?;
        let places = self.scan.reader(env).split(&range, SAMPLE_PLACES).ok()?;
        let mut row = Row::new(self.scan.slots.first + self.scan.slots.width());
        let (mut tried, mut passed) = (0.0, 0.0);
        for place in &places {
            let mut cursor = self.cursor(place, &row, env).ok()?;
            for _ in 0..SAMPLE_RUN * SAMPLE_PLACES / places.len() {
                let Some(version) = cursor.next().ok()? else { break };
                tried += 1.0;
                passed += f64::from(self.load(&version, None, &mut row, env).ok()?);
            }
        }
        Some(self.scan.reader(env).estimate(&range).ok()? as f64 * (passed + 0.5) / (tried + 1.0))
    }
}

/// If conditions read `time` only for its date, the same conditions for a row that has the date in
/// that slot. An entry's date is far cheaper to find than its time.
fn by_day(conditions: &[Expr], time: Slot) -> Option<Vec<Expr>> {
    let with = |day: Expr| {
        let mut conditions = conditions.to_vec();
        let mut swap = |term: &Expr| term.is_day_of(time).then(|| day.clone());
        conditions.iter_mut().for_each(|condition| condition.replace(&mut swap));
        conditions
    };
    let reads_time = |conditions: &[Expr]| slots_of(conditions).contains(&time);
    (reads_time(conditions) && !reads_time(&with(Expr::NULL))).then(|| with(Expr::Slot(time)))
}
