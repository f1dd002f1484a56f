//! The steps that hold no rows, or few.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use daybook_value::{Result, SetFunction, SqlError, SqlState, Value};

use super::records::values_in;
use super::{Flow, Halt, Out, Row, Stream, open, project};
use crate::limits::RowBytes;
use crate::plan::{Planned, Step};
use crate::tree::{Generator, Source};
use crate::{Bounds, Comparison, Env, Expr, Slot};

#[inline]
fn fill(slots: &[Slot], values: &[Value], row: &mut Row) {
    slots.iter().zip(values).for_each(|(slot, value)| row[slot.0] = value.clone());
    row.doubt = None;
}

pub(super) fn filter<'a>(input: Stream<'a>, conditions: &'a [Expr], env: &'a Env) -> Stream<'a> {
    input.each(move |row, out| if row.may_pass(conditions, env)? { out(row) } else { Ok(()) })
}

pub(super) fn compute<'a>(
    input: Stream<'a>,
    assignments: &'a [(Slot, Expr)],
    env: &'a Env,
) -> Stream<'a> {
    input.each(move |row, out| {
        let mut bytes = RowBytes::default();
        for (slot, expr) in assignments {
            row[slot.0] = bytes.add(row.work_out(expr, env)?)?;
        }
        out(row)
    })
}

/// Numbers the rows that `run` gives, from one after `last`.
fn counting(mut last: i64, slot: Slot, out: &mut Out, run: impl FnOnce(&mut Out) -> Flow) -> Flow {
    run(&mut |row| {
        last += 1;
        row[slot.0] = Value::Int(last);
        out(row)
    })
}

pub(super) fn mark(input: Stream, slot: Slot) -> Stream {
    Stream::new(input.parts, move |part, row, out| {
        counting((part as i64) << 40, slot, out, |out| (input.run)(part, row, out))
    })
}

pub(super) fn number<'a>(
    input: Stream<'a>,
    slot: Slot,
    carried: &'a [Slot],
    env: &'a Env,
) -> Stream<'a> {
    Stream::new(1, move |_, row, out| {
        counting(0, slot, out, |out| input.in_order(carried, row, env, out))
    })
}

/// The rows to skip and to give.
pub(super) fn limits(offset: &Expr, count: &Expr, row: &Row, env: &Env) -> Result<(u64, u64)> {
    let number = |expr: &Expr, default, clause, code| match expr.eval(row, env)?.as_int() {
        None => Ok(default),
        Some(number) => u64::try_from(number)
            .map_err(|_| SqlError::new(code, format!("{clause} must not be negative"))),
    };
    let offset = number(offset, 0, "OFFSET", SqlState::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE)?;
    Ok((offset, number(count, u64::MAX, "LIMIT", SqlState::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE)?))
}

/// `count` is above zero.
pub(super) fn limit<'a>(
    input: Stream<'a>,
    offset: u64,
    count: u64,
    ties: &'a [Expr],
    carried: &'a [Slot],
    env: &'a Env,
) -> Stream<'a> {
    Stream::new(1, move |_, row, out| {
        let (mut seen, mut last, mut is_done) = (0_u64, Vec::new(), false);
        let end = offset.saturating_add(count);
        let flow = input.in_order(carried, row, env, &mut |row| {
            row.require_sure()?;
            seen += 1;
            if seen == end {
                last = Expr::eval_all(ties, row, env)?;
            }
            let is_past = seen > end && Expr::eval_all(ties, row, env)? != last;
            if seen > offset && !is_past {
                out(row)?;
            }
            is_done = is_past || seen == end && ties.is_empty();
            if is_done { Err(Halt::Enough) } else { Ok(()) }
        });
        if is_done { Ok(()) } else { flow }
    })
}

/// `None` if the step has fewer rows than `count`, or they are too large to hold.
pub(super) fn first_rows<'a>(
    step: &Step,
    count: usize,
    carried: &'a [Slot],
    row: &mut Row,
    env: &'a Env,
) -> Result<Option<Stream<'a>>> {
    let (mut rows, mut room) = (Vec::<Vec<_>>::new(), env.context.limits.memory_bytes / 16);
    Halt::finish(open(step, row, env)?.in_order(carried, row, env, &mut |row| {
        row.require_sure()?;
        let bytes = values_in(carried, row).map(|it| size_of_val(it) + it.heap_bytes()).sum();
        room = room.checked_sub(bytes).ok_or(Halt::Enough)?;
        rows.push(values_in(carried, row).cloned().collect());
        if rows.len() < count { Ok(()) } else { Err(Halt::Enough) }
    }))?;
    Ok((rows.len() == count).then(|| {
        Stream::new(1, move |_, row, out| {
            rows.iter().try_for_each(|values| {
                row.tick(env)?;
                fill(carried, values, row);
                out(row)
            })
        })
    }))
}

pub(super) fn append<'a>(
    slots: &'a [Slot],
    branches: &'a [Planned],
    row: &mut Row,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let streams =
        branches.iter().map(|branch| open(&branch.step, row, env)).collect::<Result<Vec<_>>>()?;
    let parts: Vec<_> = streams
        .iter()
        .enumerate()
        .flat_map(|(branch, stream)| (0..stream.parts).map(move |part| (branch, part)))
        .collect();
    Ok(Stream::new(parts.len(), move |part, row, out| {
        let (branch, part) = parts[part];
        (streams[branch].run)(part, row, &mut |row| {
            let mut bytes = RowBytes::default();
            for (slot, output) in slots.iter().zip(&branches[branch].outputs) {
                row[slot.0] = bytes.add(row.work_out(output, env)?)?;
            }
            out(row)
        })
    }))
}

pub(super) fn recurse(
    slots: &[Slot],
    [seed, round]: [&Planned; 2],
    work: Slot,
    distinct: bool,
    row: &mut Row,
    env: &Env,
    out: &mut Out,
) -> Flow {
    let (mut seen, mut branch) = (HashSet::new(), seed);
    loop {
        let mut found = Vec::new();
        project(&branch.step, &branch.outputs, row, env, &mut |values| {
            if !distinct || seen.insert(values.to_vec()) {
                found.extend_from_slice(values);
            }
            Ok(())
        })?;
        if found.is_empty() {
            return Ok(());
        }
        for values in found.chunks(slots.len()) {
            row.tick(env)?;
            fill(slots, values, row);
            out(row)?;
        }
        (branch, row[work.0]) = (round, found.into());
    }
}

pub(super) fn generate(
    generator: &Generator,
    (bounds, unused): (&[(usize, Comparison, Expr)], &[usize]),
    row: &mut Row,
    env: &Env,
    out: &mut Out,
) -> Flow {
    let Generator { source, args, slots } = generator;
    let mut give = |values: &[Value], row: &mut Row| {
        row.tick(env)?;
        fill(slots, values, row);
        out(row)
    };
    match source {
        Source::Values => args
            .chunks(slots.len())
            .try_for_each(|exprs| give(&Expr::eval_all(exprs, row, env)?, row)),
        Source::Work => {
            let rows = args[0].eval(row, env)?;
            rows.as_array()
                .unwrap_or_default()
                .chunks(slots.len())
                .try_for_each(|values| give(values, row))
        }
        Source::Functions(functions) => {
            side_by_side(functions, &Expr::eval_all(args, row, env)?, env, |values| {
                give(values, row)
            })
        }
        Source::Virtual { table, written, zone, .. } => {
            let mut args = Expr::eval_all(args, row, env)?;
            let bounds = Bounds { unused: unused.to_vec(), ..bounds_now(bounds, row, env)? };
            args.extend(written.iter().cloned());
            let mut flow = Ok(());
            let emit = &mut |values: &[Value]| {
                flow = give(values, row);
                Ok(flow.is_ok())
            };
            match zone {
                None => env.context.host.rows(table.id, &args, &bounds, emit)?,
                Some(zone) => env.context.host.rows_in(zone, table.id, &args, &bounds, emit)?,
            }
            flow
        }
    }
}

/// Gives the functions' first rows together, then their second, with NULL for one that has ended.
fn side_by_side(
    functions: &[SetFunction],
    mut args: &[Value],
    env: &Env,
    mut give: impl FnMut(&[Value]) -> Flow,
) -> Flow {
    let mut sources = Vec::new();
    for function in functions {
        let own;
        (own, args) = args.split_at(function.args.len());
        daybook_memory::check()?;
        sources.push(function.rows(own, env.context.settings)?.fuse());
    }
    let mut values = vec![Value::Null; sources.len()];
    loop {
        let mut any = false;
        for (source, value) in sources.iter_mut().zip(&mut values) {
            let next = source.next().transpose()?;
            any |= next.is_some();
            *value = next.unwrap_or_default();
        }
        if !any {
            return Ok(());
        }
        give(&values)?;
    }
}

fn bounds_now(bounds: &[(usize, Comparison, Expr)], row: &Row, env: &Env) -> Result<Bounds> {
    let range = |op: Comparison, value: Value| {
        let value = match value {
            Value::Int(value) => value,
            Value::TimestampTz(time) => daybook_format::Timestamp::from(time).0,
            Value::Null => return RangeInclusive::new(1, 0),
            _ => return Bounds::ALL,
        };
        let (mut low, mut high) = (i64::MIN, i64::MAX);
        if !op.holds(std::cmp::Ordering::Less) {
            low = value.saturating_add(i64::from(op == Comparison::Gt));
        }
        if !op.holds(std::cmp::Ordering::Greater) {
            high = value.saturating_sub(i64::from(op == Comparison::Lt));
        }
        low..=high
    };
    let mut all = Bounds::default();
    for &(column, op, ref value) in bounds {
        match value.eval_or_failed(row, env)? {
            name @ Value::Text(_) if op == Comparison::Eq => all.names.push((column, name)),
            value => all.ranges.push((column, range(op, value))),
        }
    }
    Ok(all)
}
