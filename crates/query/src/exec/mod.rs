//! Running steps.
//!
//! Opening a step does its blocking work, such as a sort, and gives a [`Stream`]: rows in
//! numbered parts. The parts one after another are the rows in order, and any thread may run any
//! part, pushing one row through all the steps above it. How the rows are cut into parts varies,
//! and no answer may depend on it.

mod added;
mod by_key;
mod decode;
mod doubt;
mod eras;
mod failed_bounds;
mod feed;
mod fence;
mod group;
mod guard;
mod hash_group;
mod join;
mod merge;
mod packing;
mod parallel;
mod past;
mod pile;
mod pool;
mod records;
mod rescan;
mod row_keys;
mod running_totals;
mod scan;
mod simple;
mod sort;
mod sorted;
mod spill;
mod stamps;
mod start;
mod subquery;
mod top;
mod watch;
mod window;

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daybook_runtime::Instant;
use daybook_value::{Result, SqlError, Value};

pub(crate) use decode::Decoder;
pub(crate) use hash_group::GroupCache;
pub use parallel::map as map_in_parallel;
pub(crate) use past::PastCache;
pub(crate) use rescan::Rescan;
pub(crate) use scan::ScanPlan;
pub(crate) use stamps::StampCache;
pub use stamps::label_values;
pub(crate) use start::StartCache;
pub(crate) use subquery::SubqueryCache;

use self::decode::Held;
use self::doubt::contained;
use self::subquery::run_ahead;
use crate::env::{Mode, ROWS_PER_CHECK};
use crate::expr::Doubt;
use crate::plan::{Op, Step, cost};
use crate::{Env, Expr, with_stack};

/// One thread's slots.
#[derive(Clone)]
pub(crate) struct Row {
    values: Vec<Value>,
    doubt: Doubt,
    /// Versions that are not yet fully decoded, by their table's first slot.
    held: Vec<(usize, Held)>,
    ticks: u32,
    /// The next check comes when `ticks` has none of these bits.
    tick_mask: u32,
    checked: Option<Instant>,
    /// What a join will keep of the scan that it is running.
    sieve: Option<Arc<watch::Sieve>>,
}

/// Rows that take longer than this from one check to the next are each checked.
const SLOW_ROWS: Duration = Duration::from_millis(4);

impl Row {
    #[inline]
    pub fn new(width: usize) -> Self {
        Self {
            values: std::iter::repeat_with(|| Value::Null).take(width).collect(),
            doubt: None,
            held: Vec::new(),
            ticks: 0,
            tick_mask: 7,
            checked: None,
            sieve: None,
        }
    }

    /// Every loop that makes rows calls this, so that a statement can be stopped.
    #[inline]
    pub fn tick(&mut self, env: &Env) -> Result<()> {
        self.ticks = self.ticks.wrapping_add(1);
        if self.ticks & self.tick_mask == 0 {
            self.check(env)
        } else {
            Ok(daybook_memory::check()?)
        }
    }

    #[cold]
    fn check(&mut self, env: &Env) -> Result<()> {
        if env.mode == Mode::Brief {
            self.tick_mask = ROWS_PER_CHECK - 1;
            return if self.ticks < ROWS_PER_CHECK { Ok(()) } else { env.check() };
        }
        let now = Instant::now();
        let is_slow = self.checked.replace(now).is_some_and(|last| now - last > SLOW_ROWS);
        let rows = self.tick_mask + 1;
        self.tick_mask = if is_slow { 0 } else { (2 * self.tick_mask + 1) % ROWS_PER_CHECK };
        env.check_after(rows)
    }
}

impl Deref for Row {
    type Target = [Value];

    #[inline]
    fn deref(&self) -> &[Value] {
        &self.values
    }
}

impl DerefMut for Row {
    #[inline]
    fn deref_mut(&mut self) -> &mut [Value] {
        &mut self.values
    }
}

/// Why rows stopped coming before their end.
pub(crate) enum Halt {
    /// The consumer has all that it wants.
    Enough,
    Failed(SqlError),
}

pub(crate) type Flow = Result<(), Halt>;

impl<E: Into<SqlError>> From<E> for Halt {
    #[inline]
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

impl Halt {
    /// For the consumer that may have said [`Halt::Enough`].
    #[inline]
    pub fn finish(flow: Flow) -> Result<()> {
        match flow {
            Ok(()) | Err(Self::Enough) => Ok(()),
            Err(Self::Failed(error)) => Err(error),
        }
    }
}

/// Takes a row. It may fill other slots, but must leave the producer's as they are.
pub(crate) type Out<'a> = dyn FnMut(&mut Row) -> Flow + 'a;

type RunPart<'a> = dyn Fn(usize, &mut Row, &mut Out) -> Flow + Send + Sync + 'a;

pub(crate) struct Stream<'a> {
    parts: usize,
    run: Box<RunPart<'a>>,
}

impl<'a> Stream<'a> {
    fn new(
        parts: usize,
        run: impl Fn(usize, &mut Row, &mut Out) -> Flow + Send + Sync + 'a,
    ) -> Self {
        Self { parts, run: Box::new(run) }
    }

    /// Passes each row through `stage`, which gives `out` any number of rows for it.
    fn each(self, stage: impl Fn(&mut Row, &mut Out) -> Flow + Send + Sync + 'a) -> Self {
        Self::new(self.parts, move |part, row, out| {
            (self.run)(part, row, &mut |row| stage(row, out))
        })
    }

    /// Lets `handle` end a part that fails, unless the error is its consumer's.
    fn on_own_error(
        self,
        handle: impl Fn(SqlError, &mut Row, &mut Out) -> Flow + Send + Sync + 'a,
    ) -> Self {
        Self::new(self.parts, move |part, row, out| {
            let mut is_from_above = false;
            let flow = (self.run)(part, row, &mut |row| {
                out(row).inspect_err(|halt| is_from_above = matches!(halt, Halt::Failed(_)))
            });
            match flow {
                Err(Halt::Failed(error)) if !is_from_above => handle(error, row, out),
                flow => flow,
            }
        })
    }

    /// Runs all the parts on this thread.
    fn drain(&self, row: &mut Row, out: &mut Out) -> Flow {
        (0..self.parts).try_for_each(|part| (self.run)(part, row, out))
    }
}

/// `row` has the values of the outer queries.
pub(crate) fn open<'a>(step: &'a Step, row: &mut Row, env: &'a Env) -> Result<Stream<'a>> {
    open_for(step, step.cost, row, env)
}

/// `work` is the cost of all that the rows will pass through, which decides the number of parts.
fn open_for<'a>(step: &'a Step, work: f64, row: &mut Row, env: &'a Env) -> Result<Stream<'a>> {
    let stream = with_stack(|| match &step.op {
        Op::OneRow => Ok(Stream::new(1, |_, row, out| {
            row.doubt = None;
            out(row)
        })),
        Op::Scan(plan) if plan.scan.is_lateral() => {
            contained(plan.open(work, row, env), plan.scan.slots.all())
        }
        Op::Scan(scan) => scan.open(work, row, env),
        Op::Generate { generator, bounds, unused } => {
            let rows = Stream::new(1, move |_, row, out| {
                simple::generate(generator, (bounds, unused), row, env, out)
            });
            contained(Ok(rows), generator.slots.iter().copied())
        }
        Op::Filter { input, conditions } => {
            Ok(simple::filter(open_for(input, work, row, env)?, conditions, env))
        }
        Op::Compute { input, assignments } => {
            Ok(simple::compute(open_for(input, work, row, env)?, assignments, env))
        }
        Op::Decode { input, scan, decoder } => {
            Ok(open_for(input, work, row, env)?.each(move |row, out| {
                decoder.read_held(scan, row, env)?;
                out(row)
            }))
        }
        Op::Mark { input, slot } => Ok(simple::mark(open_for(input, work, row, env)?, *slot)),
        Op::Number { input, slot, carried, is_shown: false } => {
            Ok(simple::number(open(input, row, env)?, *slot, carried, env))
        }
        Op::Number { input, slot, carried, is_shown: true } => {
            let rows = simple::number(open(input, row, env)?.sure(), *slot, carried, env);
            contained(Ok(rows), carried.iter().copied().chain([*slot]))
        }
        Op::Limit { input, offset, count, ties, carried } => {
            let rows = simple::limits(offset, count, row, env).and_then(|(offset, count)| {
                if count == 0 {
                    return Ok(Stream::new(0, |_, _, _| Ok(())));
                }
                Ok(simple::limit(open(input, row, env)?, offset, count, ties, carried, env))
            });
            contained(rows, carried.iter().copied())
        }
        Op::FirstPage { quick, whole, rows, carried } => {
            match simple::first_rows(quick, *rows, carried, row, env)? {
                Some(page) => Ok(page),
                None => open(whole, row, env),
            }
        }
        Op::Append { slots, branches } => simple::append(slots, branches, row, env),
        Op::Recursive { slots, seed, round, work, distinct } => {
            let rows = Stream::new(1, move |_, row, out| {
                simple::recurse(slots, [seed, round], *work, *distinct, row, env, out)
            });
            contained(Ok(rows), slots.iter().copied())
        }
        Op::Join(join) => join::open(join, work, row, env),
        Op::Group { grouping, .. } if let Some(known) = hash_group::of_twin(grouping, env) => known,
        Op::Group { input, grouping, carried } => {
            group::open(open_for(input, step.cost, row, env)?, grouping, carried, row, env)
        }
        Op::Window { input, window, carried } => {
            window::open(open_for(input, step.cost, row, env)?, window, carried, row, env)
        }
        Op::Sort { input, keys, distinct_on, carried, first } => sort::open(
            open_for(input, step.cost, row, env)?,
            keys,
            *distinct_on,
            carried,
            *first,
            row,
            env,
        ),
    });
    let stream = if step.ends_join && !step.may_be_hidden {
        stream.map(|it| it.with_bounded_doubts(env))
    } else {
        stream
    };
    let stream = step.fenced.iter().fold(stream, |it, fence| fence::around(it, fence, row, env))?;
    if stream.parts > 1 {
        match &step.op {
            Op::Scan(scan) => run_ahead(&scan.filter, env),
            Op::Filter { conditions, .. } => run_ahead(conditions, env),
            Op::Join(join) => run_ahead(&join.conditions, env),
            Op::Compute { assignments, .. } => {
                run_ahead(assignments.iter().map(|(_, expr)| expr), env)
            }
            _ => {}
        }
    }
    if env.mode != Mode::Analyze {
        return Ok(stream);
    }
    Ok(Stream::new(stream.parts, move |part, row, out| {
        let mut seen = 0;
        let flow = (stream.run)(part, row, &mut |row| {
            seen += 1;
            out(row)
        });
        step.seen.fetch_add(seen, Relaxed);
        flow
    }))
}

/// Only work that keeps every core busy for tens of milliseconds has more.
const PARTS_PER_CORE: usize = 4;

/// Enough parts to keep the threads evenly busy, and each short enough to hold its rows.
fn parts_for(work: f64, env: &Env) -> usize {
    const LONGEST_PART: f64 = 10e6;
    const MOST_PARTS: f64 = 4096.0;
    match env.cores() {
        1 => 1,
        cores => (work / cost::PART)
            .min((PARTS_PER_CORE * cores) as f64)
            .max(work / LONGEST_PART)
            .clamp(1.0, MOST_PARTS) as usize,
    }
}

/// Gives `consume` the values of `outputs` for each row, in order, on this thread.
pub(crate) fn project(
    step: &Step,
    outputs: &[Expr],
    row: &mut Row,
    env: &Env,
    consume: &mut parallel::Consume,
) -> Flow {
    match step.as_small_scan(env) {
        Some(scan) => scan.run(row, env, &mut parallel::evaluating(outputs, env, consume)),
        None => open(step, row, env)?.values(outputs, row, env, consume),
    }
}
