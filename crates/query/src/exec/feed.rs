//! One aggregate call's view of a group's rows, which it takes in order.

use daybook_value::{Accumulator, Result, Value, key};
use smallvec::SmallVec;

use super::group::accumulate;
use super::records::{Records, head_of, put_sort_keys};
use super::spill::{Pace, Spill};
use crate::Env;
use crate::expr::{defer, or_failed, raised};
use crate::tree::AggregateCall;

const FIRST_TIDYING: usize = 4_096;

/// A row's sort key and arguments.
type Held = (Vec<u8>, SmallVec<[Value; 1]>);

pub(super) struct Feed<'a> {
    call: &'a AggregateCall,
    env: &'a Env<'a>,
    accumulator: Accumulator,
    /// For DISTINCT or ORDER BY, the rows until the group ends.
    held: Vec<Held>,
    held_bytes: usize,
    /// How many rows may be held before duplicates are next thrown out.
    tidy_at: usize,
    spill: Spill<'a>,
    pace: Pace,
}

fn bytes_of((key, args): &Held) -> usize {
    size_of::<Held>() + key.capacity() + args.iter().map(Value::heap_bytes).sum::<usize>()
}

impl<'a> Feed<'a> {
    pub fn new(call: &'a AggregateCall, env: &'a Env) -> Self {
        let (accumulator, spill) = (call.function.start(), Spill::new(env));
        let (held, held_bytes, pace) = Default::default();
        Self { call, env, accumulator, held, held_bytes, tidy_at: FIRST_TIDYING, spill, pace }
    }

    pub fn add(&mut self, row: &[Value]) -> Result<()> {
        let (AggregateCall { args, distinct, filter, order, function: _ }, env) =
            (self.call, self.env);
        if !distinct && order.is_empty() {
            return accumulate(&mut self.accumulator, args, filter.as_ref(), row, env);
        }
        if let Some(filter) = filter
            && !filter.is_true(row, env)?
        {
            return Ok(());
        }
        let mut held = (Vec::new(), SmallVec::new());
        if let Some(failure) = put_sort_keys(&mut held.0, order, row, env)? {
            return Err(raised(&failure));
        }
        for arg in args {
            held.1.push(arg.eval(row, env)?);
        }
        self.held_bytes += bytes_of(&held);
        self.held.push(held);
        let (is_due, before) = (self.is_due(), self.held_bytes);
        if *distinct && (is_due || self.held.len() >= self.tidy_at) {
            self.tidy();
            self.held_bytes = self.held.iter().map(bytes_of).sum();
            (self.tidy_at, self.pace) = (FIRST_TIDYING.max(4 * self.held.len()), Pace::default());
        }
        // If throwing out duplicates has made room, the disk is not needed.
        if is_due && self.held_bytes > before / 4 * 3 {
            self.write()?;
        }
        Ok(daybook_memory::check()?)
    }

    /// The same, where an error is to be the group's result.
    pub fn add_or_fail(&mut self, row: &[Value]) -> Result<()> {
        self.add(row).or_else(|error| defer(error).map(|it| self.accumulator.fail(it)))
    }

    /// The list doubles, and sorting it or writing it takes as much again.
    fn is_due(&mut self) -> bool {
        self.spill.is_due_with(self.held_bytes, 2 * self.held_bytes, &mut self.pace)
    }

    fn tidy(&mut self) {
        if self.call.distinct {
            self.held.sort_by(|a, b| if a.0.is_empty() { a.1.cmp(&b.1) } else { a.cmp(b) });
            self.held.dedup_by(|a, b| a.1 == b.1);
        } else {
            self.held.sort_by(|a, b| a.0.cmp(&b.0));
        }
    }

    fn write(&mut self) -> Result<()> {
        let mut records = Records::default();
        for (mut key, args) in std::mem::take(&mut self.held) {
            if self.call.distinct {
                args.iter().for_each(|arg| key::put(&mut key, arg));
            }
            records.push(head_of(&key), 0, &key, key.len(), &args)?;
        }
        self.held_bytes = 0;
        self.spill.write(records, self.call.args.len())
    }

    /// The group's result. The feed is then ready for the next group.
    pub fn finish(&mut self) -> Result<Value> {
        let fed = self.feed_the_rest();
        (self.held_bytes, self.pace) = Default::default();
        let total = std::mem::replace(&mut self.accumulator, self.call.function.start());
        or_failed(fed.and_then(|()| total.finish()))
    }

    fn feed_the_rest(&mut self) -> Result<()> {
        if self.spill.has_begun() {
            self.write()?;
            self.feed_from_disk()?;
        }
        self.tidy();
        let settings = self.env.context.settings;
        self.held.drain(..).try_for_each(|(_, args)| self.accumulator.update(&args, settings))
    }

    fn feed_from_disk(&mut self) -> Result<()> {
        let runs = std::mem::replace(&mut self.spill, Spill::new(self.env)).finish()?;
        let mut last: Option<SmallVec<[Value; 1]>> = None;
        for part in 0..runs.parts() {
            let mut merger = runs.part(part, self.env)?;
            while let Some(mut record) = merger.next_if(|_| true)? {
                let args = self.call.args.iter().map(|_| record.values.next_value()).collect();
                if !(self.call.distinct && last.as_ref() == Some(&args)) {
                    self.accumulator.update(last.insert(args), self.env.context.settings)?;
                    daybook_memory::check()?;
                }
            }
        }
        Ok(())
    }
}
