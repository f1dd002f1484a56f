//! Taking a scan's shortcut: see `plan::top`.

use daybook_format::{KeyRange, Space};
use daybook_store::VersionRef;
use daybook_value::{Result, Value, key};

use super::decode::Held;
use super::merge::Copies;
use super::{Flow, Halt, Row, simple};
use crate::Env;
use crate::plan::{MOST_TOP_ROWS, Shortcut, Ties, Walk};

/// A backward walk reads ever more versions at once, up to about this many from each run.
const LARGEST_CHUNK: u64 = 4096;
/// It also aims for no more than this, by the width of the versions that it last read.
const CHUNK_BYTES: usize = 1 << 20;

impl Shortcut {
    /// Passing rows in key order, with all that are wanted among them. `None` if it gave up.
    pub(super) fn rows(&self, row: &mut Row, env: &Env) -> Result<Option<Vec<Held>>> {
        let (offset, count) = simple::limits(&self.top.numbers[0], &self.top.numbers[1], row, env)?;
        let (wanted, mut rows) = (offset.saturating_add(count), Vec::new());
        // A walk keeps no doubts, and `min` and `max` fail even for a row that it would not reach.
        let may_miss_doubt = |walk: &Walk| walk.plan.has_failed_part(row, env);
        if wanted > MOST_TOP_ROWS || self.walks.iter().any(may_miss_doubt) {
            return Ok(None);
        }
        for walk in &self.walks {
            let steps = (self.full_cost / env.cores() as f64 / walk.step_cost()) as u64;
            let mut walker = Walker {
                walk,
                wanted: wanted as usize,
                kept: Vec::new(),
                group: Vec::new(),
                group_start: 0,
                steps_left: steps.max(4 * wanted + 16),
                row: &mut *row,
                env,
            };
            Halt::finish(walker.run())?;
            if walker.steps_left == 0 {
                return Ok(None);
            }
            rows.append(&mut walker.kept);
        }
        rows.sort_unstable_by(|a, b| a.get().key.cmp(b.get().key));
        rows.dedup_by(|a, b| a.get().key == b.get().key);
        Ok(Some(rows))
    }
}

struct Walker<'a> {
    walk: &'a Walk,
    wanted: usize,
    kept: Vec<Held>,
    /// What the keys of the group that it is in start with, and where its rows start in `kept`.
    group: Vec<u8>,
    group_start: usize,
    /// Zero once it has given up.
    steps_left: u64,
    row: &'a mut Row,
    env: &'a Env<'a>,
}

impl Walker<'_> {
    fn run(&mut self) -> Flow {
        let Walk { plan, descending, moves_nulls, .. } = self.walk;
        let mut ranges = plan.path.ranges(self.row, self.env)?;
        if let (true, [whole]) = (moves_nulls, &mut ranges[..]) {
            let mut nulls = whole.clone();
            key::put(&mut nulls.start, &Value::Null);
            whole.end.clone_from(&nulls.start);
            ranges.insert(0, nulls);
        }
        match descending {
            true => ranges.into_iter().rev().try_for_each(|range| self.backward(range)),
            false => ranges.iter().try_for_each(|range| self.forward(range)),
        }
    }

    fn forward(&mut self, range: &KeyRange) -> Flow {
        self.row.tick(self.env)?;
        let mut entries = self.walk.plan.scan.reader(self.env).scan(range)?;
        while let Some(entry) = entries.next()? {
            self.visit(&entry)?;
            if self.kept.len() >= self.wanted && self.walk.ties != Ties::All {
                return Err(Halt::Enough);
            }
        }
        Ok(())
    }

    /// The store reads only forward, so this takes a chunk from the end at a time.
    fn backward(&mut self, mut left: KeyRange) -> Flow {
        let (mut size, mut chunk) = (self.wanted as u64, Copies::default());
        while !left.is_empty() {
            let start = self.walk.plan.scan.reader(self.env).start_of_last(&left, size)?;
            let range = KeyRange { end: std::mem::replace(&mut left.end, start.clone()), start };
            let mut entries = self.walk.plan.scan.reader(self.env).scan(&range)?;
            chunk.clear();
            self.row.tick(self.env)?;
            let mut bytes = 0;
            while let Some(entry) = entries.next()? {
                bytes += entry.key.len() + entry.value.len();
                self.require_room(bytes)?;
                chunk.push(&entry);
            }
            for entry in (0..chunk.len()).rev().filter_map(|index| chunk.get(index)) {
                self.visit(&entry)?;
                match self.walk.ties {
                    _ if self.kept.len() < self.wanted => {}
                    _ if self.group == entry.key => return Err(Halt::Enough),
                    Ties::Any => return Err(Halt::Enough),
                    Ties::All => {}
                    Ties::First => {
                        self.kept.truncate(self.group_start);
                        self.forward(&KeyRange::prefixed(&self.group))?;
                        return Err(Halt::Enough);
                    }
                }
            }
            let fitting = size.saturating_mul(CHUNK_BYTES as u64) / bytes.max(1) as u64;
            size = (4 * size).min(fitting).clamp(1, LARGEST_CHUNK);
        }
        Ok(())
    }

    /// A walk keeps whole rows and cannot spill, so it gives up where the plain scan would not fail.
    fn require_room(&mut self, bytes: usize) -> Flow {
        if daybook_memory::is_short_of(bytes) {
            self.steps_left = 0;
            return Err(Halt::Enough);
        }
        Ok(())
    }

    /// Keeps an entry's row if it passes. Stops at a group that is not needed.
    fn visit(&mut self, entry: &VersionRef) -> Flow {
        if self.group.is_empty() || !entry.key.starts_with(&self.group) {
            if self.kept.len() >= self.wanted {
                return Err(Halt::Enough);
            }
            let mut rest = &entry.key[Space::PREFIX_BYTES..];
            self.walk.parts.iter().try_for_each(|&ty| key::skip(&mut rest, ty))?;
            entry.key[..entry.key.len() - rest.len()].clone_into(&mut self.group);
            self.group_start = self.kept.len();
        }
        self.row.tick(self.env)?;
        self.steps_left -= 1;
        if self.steps_left == 0 {
            return Err(Halt::Enough);
        }
        let (plan, mut key) = (&self.walk.plan, Vec::new());
        let Some(index) = &plan.path.index else { return self.keep_if_passing(entry) };
        plan.scan.table.row_key(index, entry.key, entry.value, &mut key)?;
        match self.walk.plan.scan.reader(self.env).get(&key)? {
            Some(found) if plan.scan.table.has_entry((&key, &found.value), index, entry.key)? => {
                self.keep_if_passing(&found.with_key(&key))
            }
            _ => Ok(()),
        }
    }

    fn keep_if_passing(&mut self, version: &VersionRef) -> Flow {
        if self.walk.plan.load(version, None, self.row, self.env)? {
            self.require_room(version.value.len())?;
            self.kept.push(Held::of(version));
        }
        Ok(())
    }
}
