//! Reading one table through a path.

use daybook_catalog::Index;
use daybook_format::{KeyRange, Position};
use daybook_store::{Cursor, Version, VersionRef};
use daybook_value::{Result, Value};

use super::decode::{Decoder, Held};
use super::past::Ends;
use super::regroup::Regrouping;
use super::watch::ScanWatch;
use super::{Flow, Out, Row, Stream};
use crate::env::Mode;
use crate::expr::{all_true, slots_of};
use crate::plan::{AskedSpan, Path, Tail};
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
    /// Whether the path names one live row by the table's own key.
    pub is_point: bool,
    /// Each stage reads more columns, then tests these conditions. Most rows are thus
    /// dropped before their other columns, or their entry's time and actor, are read.
    stages: Vec<(Decoder, Vec<Expr>)>,
    /// Whether later steps decode more of each version.
    holds: bool,
    /// The slots that later steps read, whoever decodes them.
    used: Slots,
    wants_until: bool,
    asked: AskedSpan,
}

impl ScanPlan {
    pub fn new(scan: Scan, path: Path, filter: Vec<Expr>, wanted: &Slots) -> Self {
        let stamp = [scan.slots.time(), scan.slots.actor(), scan.slots.reason()].into();
        let cheap = filter.iter().take_while(|condition| !condition.reads_any(&stamp)).count();
        let (mut stages, mut read, mut tested) = (Vec::new(), Slots::new(), 0);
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
        let wants_until = wanted.union(&read).any(|slot| *slot == scan.slots.until());
        let asked = AskedSpan::of(&scan, &filter);
        let used = wanted.clone();
        Self { scan, path, filter, is_point, stages, holds: false, used, wants_until, asked }
    }

    /// Refuses a question about the past that has no true answer. Every plan asks this before it
    /// reads anything, so that the refusal does not depend on which scans come to be run.
    pub fn check_question(&self, env: &Env) -> Result<()> {
        match &self.scan.versions {
            Versions::Diff(ends) if ends.iter().all(|end| end.as_const().is_some()) => {
                Ends::of(&self.scan, ends, &[], env).map(drop)
            }
            _ => self.asked.check(&self.scan, env),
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
            used: wanted | later,
            wants_until: now.wants_until || later.contains(&self.scan.slots.until()),
            ..now
        };
    }

    pub fn is_lookup(&self) -> bool {
        !matches!(self.scan.versions, Versions::Diff(_))
            && (!self.path.equal.is_empty() || matches!(self.path.tail, Tail::OneOf(_)))
    }

    pub fn put_prefix(&self, key: &mut Vec<u8>, row: &[Value], env: &Env) -> Result<bool> {
        self.path.put_prefix(key, row, env)
    }

    /// Fills the wanted slots from a version, unless the filter drops it.
    #[inline]
    pub(super) fn load(
        &self,
        version: &VersionRef,
        until: Option<Position>,
        row: &mut Row,
        env: &Env,
    ) -> Result<bool> {
        for (decoder, tests) in &self.stages {
            decoder.read(&self.scan, version, until, row, env)?;
            if !all_true(tests, row, env)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    #[inline]
    fn offer(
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
        self.offer_found(key, env.reader.get(key)?, row, env, out)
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
        self.offer(
            &VersionRef { key, position: found.position, op: found.op, value: &found.value },
            None,
            row,
            env,
            out,
        )
    }

    /// Runs the whole scan on this thread.
    pub fn run(&self, row: &mut Row, env: &Env, out: &mut Out) -> Flow {
        if self.is_point {
            let mut key = Vec::with_capacity(64);
            return if self.put_prefix(&mut key, row, env)? {
                self.fetch(&key, row, env, out)
            } else {
                Ok(())
            };
        }
        let ranges = self.path.ranges(row, env)?;
        if let (Some(places), Versions::Diff(ends)) =
            (self.scan.regrouped_by(), &self.scan.versions)
        {
            let ends = Ends::of(&self.scan, ends, row, env)?;
            let mut regrouping = Regrouping::new(&self.scan.table, places, &ends);
            for range in &ranges {
                regrouping.add(self.cursor(range, row, env)?, env)?;
            }
            return regrouping
                .changes()
                .try_for_each(|it| self.offer(&it.get(), None, row, env, out));
        }
        match &self.path.index {
            Some(index) => self
                .row_keys(index, &ranges, row, env)?
                .iter()
                .try_for_each(|key| self.fetch(key, row, env, out)),
            None => ranges.iter().try_for_each(|range| self.read(range, row, env, out)),
        }
    }

    /// Cuts the scan into about `parts` parts.
    pub(super) fn open<'a>(
        &'a self,
        parts: usize,
        row: &mut Row,
        env: &'a Env,
    ) -> Result<Stream<'a>> {
        if parts == 1 || self.path.is_unique || self.scan.regrouped_by().is_some() {
            return Ok(Stream::new(1, move |_, row, out| self.run(row, env, out)));
        }
        let mut ranges = self.path.ranges(row, env)?;
        if let Some(index) = &self.path.index {
            let keys = self.row_keys(index, &ranges, row, env)?;
            let (count, each) = (keys.ends.len(), keys.ends.len().div_ceil(parts).max(1));
            return Ok(Stream::new(count.div_ceil(each), move |part, row, out| {
                let mut get = env.reader.getter();
                let mut keys = keys.ends[part * each..count.min((part + 1) * each)]
                    .iter()
                    .map(|&span| keys.key(span));
                keys.try_for_each(|key| self.offer_found(key, get(key)?, row, env, out))
            }));
        }
        let cuts = parts / ranges.len().max(1);
        if cuts > 1 {
            ranges = ranges
                .iter()
                .map(|range| env.reader.split(range, cuts))
                .collect::<Result<Vec<_>, _>>()?
                .concat();
        }
        let each = ranges.len().div_ceil(parts).max(1);
        Ok(Stream::new(ranges.len().div_ceil(each), move |part, row, out| {
            ranges[part * each..]
                .iter()
                .take(each)
                .try_for_each(|range| self.read(range, row, env, out))
        }))
    }

    /// The keys of the rows that an index points to, in order.
    fn row_keys(
        &self,
        index: &Index,
        ranges: &[KeyRange],
        row: &mut Row,
        env: &Env,
    ) -> Result<Keys> {
        let mut keys = Keys::default();
        let mut add = |entry_key: &[u8], entry_value: &[u8]| {
            let start = keys.bytes.len();
            self.scan.table.row_key(index, entry_key, entry_value, &mut keys.bytes)?;
            keys.ends.push((start, keys.bytes.len()));
            row.tick(env)
        };
        for range in ranges {
            if self.path.is_unique {
                env.reader
                    .get(&range.start)?
                    .iter()
                    .try_for_each(|entry| add(&range.start, &entry.value))?;
                continue;
            }
            let mut entries = env.reader.scan(range)?;
            while let Some(entry) = entries.next()? {
                add(entry.key, entry.value)?;
            }
        }
        let Keys { bytes, ends } = &mut keys;
        ends.sort_unstable_by(|a, b| bytes[a.0..a.1].cmp(&bytes[b.0..b.1]));
        Ok(keys)
    }

    pub(super) fn cursor(
        &self,
        range: &KeyRange,
        row: &[Value],
        env: &Env,
    ) -> Result<Box<dyn Cursor>> {
        Ok(match &self.scan.versions {
            Versions::Live if let Some(span) = self.path.span => {
                env.reader.scan_after(range, span.after)?
            }
            Versions::Live if self.is_lookup() || env.mode == Mode::Brief => {
                env.reader.scan(range)?
            }
            Versions::Live => {
                let watch = || ScanWatch::of(&self.scan, &self.filter, &self.used, env);
                env.reader.scan_watched(range, &watch)?
            }
            Versions::History if let Some(span) = self.path.span => {
                let through = if self.wants_until { env.reader.position() } else { span.through };
                env.reader.history_within(range, span.after, through)?
            }
            Versions::History => env.reader.history(range)?,
            Versions::Diff(ends) => {
                let Ends { from, to, table } = Ends::of(&self.scan, ends, row, env)?;
                let mut diff = env.reader.diff_of_rows(range, from, to)?;
                diff.compare_rows_by(Box::new(move |key, old, new| {
                    table.is_same_row(key, old, new)
                }));
                diff
            }
        })
    }

    fn read(&self, range: &KeyRange, row: &mut Row, env: &Env, out: &mut Out) -> Flow {
        row.tick(env)?;
        let is_whole_key = matches!(self.path.tail, Tail::OneOf(_))
            && self.path.equal.len() + 1 == self.scan.table.key.len();
        if is_whole_key && self.scan.versions == Versions::Live {
            return self.fetch(&range.start, row, env, out);
        }
        let mut cursor = self.cursor(range, row, env)?;
        if !self.wants_until {
            while let Some(version) = cursor.next()? {
                self.offer(&version, None, row, env, out)?;
            }
            return Ok(());
        }
        // A version's end is known only from the one after it.
        let (mut held, Some(first)) = (Held::EMPTY, cursor.next()?) else { return Ok(()) };
        held.set(&first);
        while let Some(next) = cursor.next()? {
            let version = held.get();
            self.offer(
                &version,
                (next.key == version.key).then_some(next.position),
                row,
                env,
                out,
            )?;
            held.set(&next);
        }
        self.offer(&held.get(), None, row, env, out)
    }

    /// Estimates the scan's rows by trying its filter on some. `None` if that cannot be done.
    pub fn sampled_rows(&self, env: &Env) -> Option<f64> {
        let own: Slots = self.scan.slots.all().collect();
        let is_closed =
            slots_of(&self.filter).is_subset(&own) && slots_of(self.path.exprs()).is_empty();
        let is_plain = self.path.index.is_none()
            && self.path.span.is_none()
            && !matches!(self.scan.versions, Versions::Diff(_))
            && !self.filter.iter().any(Expr::has_subquery);
        if self.filter.is_empty() || !is_closed || !is_plain {
            return None;
        }
        let [range] = self.path.ranges(&[], env).ok()?.try_into().ok()?;
        let places = env.reader.split(&range, SAMPLE_PLACES).ok()?;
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
        Some(env.reader.estimate(&range).ok()? as f64 * (passed + 0.5) / (tried + 1.0))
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

#[derive(Default)]
struct Keys {
    bytes: Vec<u8>,
    /// Where each key starts and ends in `bytes`.
    ends: Vec<(usize, usize)>,
}

impl Keys {
    fn key(&self, (start, end): (usize, usize)) -> &[u8] {
        &self.bytes[start..end]
    }

    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.ends.iter().map(|&span| self.key(span))
    }
}
