//! Running a stream's parts on several threads.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, sync_channel};

use daybook_queue::Pass;
use daybook_value::{Result, Value, interrupt};
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::pool::{Permits, foresee, is_helper};
use super::spill::share_bytes;
use super::{Flow, Halt, Out, Row, Stream};
use crate::limits::RowBytes;
use crate::{Env, Expr, Pack, Slot};

/// Takes the values of one row, and may move them out.
pub(crate) type Consume<'a> = dyn FnMut(&mut [Value]) -> Flow + 'a;

/// Rows pass between threads in batches of about this size.
const BATCH_BYTES: usize = 64 << 10;

/// How far one part may run ahead of the consumer, in batches. Parts that come from disk are long,
/// and would otherwise run one at a time.
fn batches_ahead(env: &Env) -> usize {
    let has_spilled = interrupt::ticket().is_some_and(|it| it.progress().disk_bytes > 0);
    (if has_spilled { share_bytes(env) / 8 / BATCH_BYTES } else { 0 }).clamp(16, 128)
}

/// A subquery's work is shared out, from one of several threads, only if it has this many jobs.
const LEAST_NESTED_JOBS: usize = 32;

/// Does `jobs` numbered jobs, each thread with a state of its own, and returns the states. A
/// thread's jobs come in rising order. Of several errors, the earliest job's is returned.
pub(super) fn share<S: Send>(
    jobs: usize,
    env: &Env,
    start: impl Fn() -> S + Sync,
    work: impl Fn(&mut S, usize) -> Result<()> + Sync,
) -> Result<Vec<S>> {
    let next = AtomicUsize::new(0);
    let worker = |after_job: &mut dyn FnMut()| {
        let mut state = start();
        while let Ok(job) =
            next.fetch_update(Relaxed, Relaxed, |job| (job < jobs).then_some(job + 1))
        {
            if let Err(error) = work(&mut state, job) {
                next.store(jobs, Relaxed);
                return Err((job, error));
            }
            after_job();
        }
        Ok(state)
    };
    let helpers = env.cores().min(jobs).saturating_sub(1);
    if helpers == 0 || is_helper() && jobs < LEAST_NESTED_JOBS {
        return worker(&mut || {}).map(|state| vec![state]).map_err(|(_, error)| error);
    }
    let outcomes = Mutex::new(Vec::new());
    let report = |after_job: &mut dyn FnMut()| {
        let outcome = worker(after_job);
        outcomes.lock().push(outcome);
    };
    foresee(jobs, env);
    Permits::take_anywhere(helpers).run_with_more(
        || report(&mut || {}),
        |recruit| report(&mut || recruit(helpers.min(jobs - next.load(Relaxed)))),
    );
    let mut outcomes = outcomes.into_inner();
    outcomes.sort_by_key(|outcome| outcome.as_ref().err().map(|(job, _)| *job));
    outcomes.into_iter().map(|outcome| outcome.map_err(|(_, error)| error)).collect()
}

/// Applies `work` to each item, on several threads if `worth_threads`, and keeps their order.
pub fn map<T: Send, U: Send>(
    items: Vec<T>,
    worth_threads: bool,
    env: &Env,
    work: impl Fn(T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    if !worth_threads {
        return items.into_iter().map(work).collect();
    }
    let items: Vec<_> = items.into_iter().map(|item| Mutex::new(Some(item))).collect();
    let done = share(items.len(), env, Vec::new, |done, job| {
        // Not memory: other jobs may be halfway, with both their input and their output.
        env.check_time(1)?;
        let item = items[job].lock().take().expect("each job is done once");
        work(item).map(|result| done.push((job, result)))
    })?;
    let mut done: Vec<_> = done.into_iter().flatten().collect();
    done.sort_unstable_by_key(|(job, _)| *job);
    Ok(done.into_iter().map(|(_, result)| result).collect())
}

/// Turns a consumer of values into a consumer of rows.
pub(super) fn evaluating<'a>(
    outputs: &'a [Expr],
    env: &'a Env,
    consume: &'a mut Consume,
) -> impl FnMut(&mut Row) -> Flow + 'a {
    let mut values = SmallVec::<[Value; 4]>::with_capacity(outputs.len());
    move |row| {
        row.require_sure()?;
        values.clear();
        let mut bytes = RowBytes::default();
        for output in outputs {
            values.push(bytes.add(output.eval(row, env)?)?);
        }
        consume(&mut values)
    }
}

/// Some of one part's rows, on their way to the consumer.
#[derive(Default)]
struct Batch<T> {
    items: Vec<T>,
    rows: usize,
    bytes: usize,
}

impl<T> Batch<T> {
    #[inline]
    fn size(&self) -> usize {
        size_of_val(self.items.as_slice()) + self.bytes + self.rows
    }
}

/// Appends a row's values to `values`, and returns the memory that they hold besides.
#[inline]
fn put_values(values: &mut Vec<Value>, outputs: &[Expr], row: &Row, env: &Env) -> Result<usize> {
    row.require_sure()?;
    let mut bytes = RowBytes::default();
    for output in outputs {
        values.push(bytes.add(output.eval(row, env)?)?);
    }
    Ok(bytes.total())
}

impl Stream<'_> {
    /// Shows other sessions how many of the parts are done. Call the result after each.
    fn count_parts(&self) -> impl Fn() + Sync {
        let pass =
            (self.parts > 1).then(|| Pass::begin(interrupt::ticket()?, self.parts)).flatten();
        move || pass.iter().for_each(Pass::end_part)
    }

    /// Adds every row to one of several states, in no order but that of the parts in each state.
    pub(super) fn fold<S: Send>(
        &self,
        row: &Row,
        env: &Env,
        start: impl Fn() -> S + Sync,
        add: impl Fn(&mut S, usize, &Row) -> Result<()> + Sync,
    ) -> Result<Vec<S>> {
        let end_part = self.count_parts();
        let states = share(
            self.parts,
            env,
            || (start(), row.clone()),
            |(state, row), part| {
                Halt::finish((self.run)(part, row, &mut |row| Ok(add(state, part, row)?)))
                    .map(|()| end_part())
            },
        )?;
        Ok(states.into_iter().map(|(state, _)| state).collect())
    }

    /// Gives `out` the rows in order, on this thread, with at least the `carried` slots filled.
    pub fn in_order(&self, carried: &[Slot], row: &mut Row, env: &Env, out: &mut Out) -> Flow {
        if self.parts <= 1 || env.cores() == 1 {
            return self.drain(row, out);
        }
        // A consumer that wants few rows is often done before threads are worth starting.
        (self.run)(0, row, out)?;
        let put = |values: &mut Vec<Value>, row: &Row| {
            let mut bytes = RowBytes::default();
            for slot in carried {
                values.push(bytes.add(row[slot.0].clone())?);
            }
            values.push(row.doubt_as_value());
            Ok(bytes.total())
        };
        self.spread_values(1, (carried.len() + 1, &put), &row.clone(), env, &mut |values| {
            row.doubt = values[carried.len()].as_failure().cloned();
            carried
                .iter()
                .zip(values)
                .for_each(|(slot, value)| std::mem::swap(&mut row[slot.0], value));
            out(row)
        })
    }

    /// Gives `consume` the values of `outputs` for each row, in order, on this thread.
    pub(super) fn values(
        &self,
        outputs: &[Expr],
        row: &mut Row,
        env: &Env,
        consume: &mut Consume,
    ) -> Flow {
        if self.parts <= 1 || env.cores() == 1 {
            return self.drain(row, &mut evaluating(outputs, env, consume));
        }
        super::run_ahead(outputs, env);
        let put = |values: &mut _, row: &_| put_values(values, outputs, row, env);
        self.spread_values(0, (outputs.len(), &put), row, env, consume)
    }

    /// Gives `sink` the rows in order, several at a time, as `pack` wrote them on any thread.
    pub fn packed(
        &self,
        outputs: &[Expr],
        row: &mut Row,
        env: &Env,
        pack: &Pack,
        sink: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Flow {
        let put = |bytes: &mut Vec<u8>, row: &Row| {
            row.require_sure()?;
            let (mut size, mut values) = (RowBytes::default(), SmallVec::<[_; 16]>::new());
            for output in outputs {
                let value = output.value(row, env)?;
                size.count(&value)?;
                values.push(value);
            }
            pack(&values, bytes);
            Ok(0)
        };
        let mut take = |batch: Batch<u8>| Ok(sink(&batch.items)?);
        let is_shared = self.parts > 1 && env.cores() > 1;
        foresee(self.parts, env);
        let permits = Permits::take(if is_shared { env.cores().min(self.parts) } else { 0 });
        if permits.count() == 0 {
            let end_part = self.count_parts();
            return (0..self.parts).try_for_each(|part| {
                self.produce(part, row, &put, &mut take).map(|()| end_part())
            });
        }
        super::run_ahead(outputs, env);
        self.spread(0, permits, row, env, &put, &mut take)
    }

    /// `put` appends `width` values for a row.
    fn spread_values(
        &self,
        first: usize,
        (width, put): (usize, &(impl Fn(&mut Vec<Value>, &Row) -> Result<usize> + Sync)),
        row: &Row,
        env: &Env,
        consume: &mut Consume,
    ) -> Flow {
        foresee(self.parts - first, env);
        let permits = Permits::take(env.cores().min(self.parts - first));
        if permits.count() == 0 {
            let (mut row, mut values) = (row.clone(), Vec::new());
            let mut out = |row: &mut Row| {
                values.clear();
                put(&mut values, row)?;
                consume(&mut values)
            };
            let end_part = self.count_parts();
            return (first..self.parts)
                .try_for_each(|part| (self.run)(part, &mut row, &mut out).map(|()| end_part()));
        }
        self.spread(first, permits, row, env, put, &mut |mut batch| {
            (0..batch.rows)
                .try_for_each(|index| consume(&mut batch.items[index * width..][..width]))
        })
    }

    /// Each part from `first` on has a channel, and the channels queue up in order of part.
    #[expect(clippy::disallowed_methods, reason = "only a parallel runtime gets permits")]
    fn spread<T: Default + Send>(
        &self,
        first: usize,
        permits: Permits,
        row: &Row,
        env: &Env,
        put: &(impl Fn(&mut Vec<T>, &Row) -> Result<usize> + Sync),
        take: &mut dyn FnMut(Batch<T>) -> Flow,
    ) -> Flow {
        let (queue, channels) = sync_channel::<Receiver<Result<Batch<T>>>>(permits.count() + 2);
        let ahead = batches_ahead(env);
        let dispenser = Mutex::new((first..self.parts, queue));
        let worker = || {
            let mut row = row.clone();
            loop {
                let (sender, receiver) = sync_channel(ahead);
                let mut guard = dispenser.lock();
                let Some(part) = guard.0.next().filter(|_| guard.1.send(receiver).is_ok()) else {
                    return;
                };
                drop(guard);
                // A send fails only when the consumer has gone, and then nobody wants the rest.
                let send = &mut |batch: Batch<T>| {
                    // A wide row takes the places of as many batches as it is worth.
                    let places = (batch.size() / BATCH_BYTES).min(ahead + 1);
                    let mut all = [batch].into_iter().chain((1..places).map(|_| Batch::default()));
                    all.try_for_each(|batch| sender.send(Ok(batch))).map_err(|_| Halt::Enough)
                };
                if let Err(Halt::Failed(error)) = self.produce(part, &mut row, put, send) {
                    drop(sender.send(Err(error)));
                }
            }
        };
        let end_part = self.count_parts();
        // Dropping the receivers, however this ends, is what stops the threads.
        permits.run(worker, move || {
            for part in channels.iter().take(self.parts - first) {
                for batch in part {
                    let batch = batch?;
                    env.check()?;
                    if batch.rows > 0 {
                        take(batch)?;
                    }
                }
                end_part();
            }
            Ok(())
        })
    }

    /// Sends a part's rows, those before an error too. `put` returns a row's memory outside the batch.
    fn produce<T: Default>(
        &self,
        part: usize,
        row: &mut Row,
        put: &impl Fn(&mut Vec<T>, &Row) -> Result<usize>,
        send: &mut dyn FnMut(Batch<T>) -> Flow,
    ) -> Flow {
        let mut batch = Batch::default();
        let flow = (self.run)(part, row, &mut |row| {
            batch.bytes += put(&mut batch.items, row)?;
            batch.rows += 1;
            if batch.size() < BATCH_BYTES {
                return Ok(());
            }
            let items = Vec::with_capacity(BATCH_BYTES * 9 / 8 / size_of::<T>());
            send(std::mem::replace(&mut batch, Batch { items, ..Batch::default() }))
        });
        if batch.rows > 0 {
            send(batch)?;
        }
        flow
    }
}
