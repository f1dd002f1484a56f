//! Where one partition's rows and results are kept while it is worked out.

use daybook_value::{Result, Value};

use crate::exec::Row;
use crate::exec::packing::put_whole;
use crate::exec::pile::Pile;
use crate::exec::records::Entry;
use crate::exec::sorted::Rows;
use crate::exec::spill::{Spill, Tape, share_bytes};
use crate::{Env, Slot};

pub(super) trait Store {
    fn rows(&self) -> usize;

    /// The number of groups of peers.
    fn groups(&self) -> usize;

    /// The first row of a group of peers. Past the last, the number of rows.
    fn start_of(&mut self, group: usize) -> Result<usize>;

    /// Unpacks the first of a row's values.
    fn load(&mut self, index: usize, slots: &[Slot], row: &mut Row) -> Result<()>;

    /// Each call's results come in the rows' order, after all of the last call's.
    fn push_result(&mut self, call: usize, result: Value) -> Result<()>;

    fn take_result(&mut self, call: usize, index: usize) -> Result<Value>;
}

/// A partition that is in memory already.
pub(super) struct Held<'p> {
    pile: &'p Pile,
    entries: &'p [Entry],
    starts: &'p [usize],
    results: &'p mut Vec<Value>,
}

impl<'p> Held<'p> {
    /// What its lists take, which double as they grow.
    pub fn bytes_for(rows: usize, calls: usize) -> usize {
        2 * rows * (size_of::<usize>() + calls * size_of::<Value>())
    }

    /// The lists only lend their room.
    pub fn new(
        pile: &'p Pile,
        entries: &'p [Entry],
        (starts, results): &'p mut (Vec<usize>, Vec<Value>),
    ) -> Self {
        let key = |index: usize| pile.record(&entries[index]).key;
        starts.clear();
        starts.extend((0..entries.len()).filter(|&i| i == 0 || key(i - 1) != key(i)));
        results.clear();
        Self { pile, entries, starts, results }
    }
}

impl Store for Held<'_> {
    fn rows(&self) -> usize {
        self.entries.len()
    }

    fn groups(&self) -> usize {
        self.starts.len()
    }

    #[inline]
    fn start_of(&mut self, group: usize) -> Result<usize> {
        Ok(self.starts.get(group).copied().unwrap_or(self.rows()))
    }

    #[inline]
    fn load(&mut self, index: usize, slots: &[Slot], row: &mut Row) -> Result<()> {
        self.pile.record(&self.entries[index]).values.unpack(slots, row);
        Ok(())
    }

    #[inline]
    fn push_result(&mut self, _: usize, result: Value) -> Result<()> {
        self.results.push(result);
        Ok(())
    }

    #[inline]
    fn take_result(&mut self, call: usize, index: usize) -> Result<Value> {
        Ok(std::mem::take(&mut self.results[call * self.entries.len() + index]))
    }
}

/// A partition that may be too large for memory.
pub(super) struct Taped<'a> {
    env: &'a Env<'a>,
    spill: Spill<'a>,
    rows: Tape,
    starts: Tape,
    results: Vec<Tape>,
    last_key: Vec<u8>,
}

impl<'a> Taped<'a> {
    pub fn new(calls: usize, env: &'a Env) -> Self {
        let (share, spill) = (share_bytes(env), Spill::new(env));
        let list = || Tape::new(share / 8 / (calls + 1), env);
        let results = std::iter::repeat_with(list).take(calls).collect();
        let (rows, starts) = (Tape::new(share / 4, env), list());
        Self { env, spill, rows, starts, results, last_key: Vec::new() }
    }

    /// Takes the rest of the group that `rows` is in. Each has `width` values.
    pub fn fill(&mut self, rows: &mut Rows, width: usize, row: &mut Row) -> Result<()> {
        while let Some(mut record) = rows.next_in_group()? {
            row.tick(self.env)?;
            let index = self.rows.len();
            if index == 0 || record.key != self.last_key {
                record.key.clone_into(&mut self.last_key);
                self.starts.push(&self.spill, |out| put_whole(out, &Value::Int(index as i64)))?;
            }
            self.rows.push(&self.spill, |out| record.values.copy_whole(width, out))?;
        }
        Ok(())
    }

    pub fn clear(&mut self) {
        self.results.iter_mut().chain([&mut self.rows, &mut self.starts]).for_each(Tape::clear);
        if self.spill.has_begun() {
            self.spill = Spill::new(self.env);
        }
    }
}

impl Store for Taped<'_> {
    fn rows(&self) -> usize {
        self.rows.len()
    }

    fn groups(&self) -> usize {
        self.starts.len()
    }

    fn start_of(&mut self, group: usize) -> Result<usize> {
        if group >= self.groups() {
            return Ok(self.rows());
        }
        Ok(self.starts.get(group, &self.spill)?.next_number())
    }

    fn load(&mut self, index: usize, slots: &[Slot], row: &mut Row) -> Result<()> {
        self.rows.get(index, &self.spill)?.unpack(slots, row);
        Ok(())
    }

    fn push_result(&mut self, call: usize, result: Value) -> Result<()> {
        self.results[call].push(&self.spill, |out| put_whole(out, &result))
    }

    fn take_result(&mut self, call: usize, index: usize) -> Result<Value> {
        Ok(self.results[call].get(index, &self.spill)?.next_value())
    }
}
