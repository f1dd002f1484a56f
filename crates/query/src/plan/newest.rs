//! The newest few rows of a history, of the log or of a feed, without reading the older ones.
//!
//! Such rows cannot be read backward, but a bound on their position spares the earlier ones. So the
//! planner counts the rows in one stretch of positions after another, going back from the end.
//! Once it has seen enough, it adds the start of that stretch to the query's conditions.

use daybook_format::Position;
use daybook_value::Result;

use super::path::bound_on;
use super::settled::rejects_all;
use super::{Planner, Step, Wanted, cost};
use crate::exec::{self, Halt, Row};
use crate::expr::defer;
use crate::tree::{Generator, Node, Scan, Source};
use crate::{Comparison, Env, Expr, Rewrite, Slot, Slots};

/// A history with fewer versions than this is read whole.
const LEAST_VERSIONS: f64 = 10.0 * cost::SEEK / cost::SCAN;

/// Each stretch of the log is this many times as long as the one after it.
const GROWTH: i64 = 4;

impl Planner<'_> {
    /// Adds a condition that leaves out only rows that `wanted.top` has no use for.
    pub(super) fn keep_newest(self, node: &Node, wanted: &mut Wanted) -> Result<()> {
        let (Some(env), Some((slot, rows))) =
            (self.env, wanted.top.as_ref().and_then(|top| top.greatest_of()))
        else {
            return Ok(());
        };
        let own = node.filled();
        // A row that is left out must have no error to give.
        let is_safe = |it: &Expr| {
            !(it.can_fail(&own) || it.is_volatile() || it.has_subquery())
                && it.slots().is_subset(&own)
        };
        if !wanted.filter.iter().all(is_safe)
            || rejects_all(&wanted.filter)
            || !Rewrite::NewestRows.is_on()
        {
            return Ok(());
        }
        let last = last_allowed(slot, &wanted.filter, &own).min(number(env.reader.position()));
        let starts = match node {
            Node::Scan(scan) if slot == scan.slots.position() => self.starts_of_runs(scan, env)?,
            Node::Generate(generator) if is_by_position(generator, slot) => {
                let lengths = std::iter::successors(Some(rows), |it| it.checked_mul(GROWTH));
                lengths.map(|length| last - length).take_while(|&after| after > 0).collect()
            }
            _ => Vec::new(),
        };
        let bound = |op, position| Expr::compare(op, Expr::Slot(slot), Expr::constant(position));
        let (mut missing, mut through) = (rows, None);
        for after in starts.into_iter().filter(|&after| after < last) {
            let mut filter = wanted.filter.clone();
            filter.push(bound(Comparison::GtEq, after + 1));
            filter.extend(through.replace(after).map(|it| bound(Comparison::LtEq, it)));
            let step =
                self.plan(node.clone(), Wanted { filter, ..Wanted::in_order(Slots::new()) })?;
            // Any other path is narrow already, and would be read again for each stretch.
            if step.as_scan().is_some_and(|scan| scan.path.span.is_none()) {
                break;
            }
            match count(&step, &own, missing, env) {
                Ok(found) => missing -= found,
                // The query itself will meet that error, if it needs those rows.
                Err(error) => return defer(error).map(drop),
            }
            if missing == 0 {
                Rewrite::NewestRows.note_if(true);
                wanted.filter.push(bound(Comparison::GtEq, after + 1));
                break;
            }
        }
        Ok(())
    }

    /// The store passes over whole runs, so a stretch is one run. The newest comes first.
    fn starts_of_runs(self, scan: &Scan, env: &Env) -> Result<Vec<i64>> {
        let has_spans = scan.versions.is_history()
            && scan.added_key().is_none()
            && scan.table.moved_to.is_none();
        if !has_spans || self.table_versions(scan)? < LEAST_VERSIONS {
            return Ok(Vec::new());
        }
        let Ok(start) = scan.start(env) else { return Ok(Vec::new()) };
        let snapshot = env.reader.snapshot_at(env.reader.position())?;
        let start = start.max(env.reader.horizon());
        Ok(snapshot.ends_of_runs().take_while(|&end| end > start).map(number).collect())
    }
}

fn number(position: Position) -> i64 {
    position.get() as i64
}

fn is_by_position(generator: &Generator, slot: Slot) -> bool {
    let Source::Virtual { table, .. } = &generator.source else { return false };
    table.ordered_by.first().is_some_and(|&column| generator.slots[column] == slot)
        && generator
            .args
            .iter()
            .all(|it| it.slots().is_empty() && !(it.is_volatile() || it.has_subquery()))
}

/// No row that passes has a greater value in `slot`.
fn last_allowed(slot: Slot, conditions: &[Expr], own: &Slots) -> i64 {
    let bounds = conditions.iter().filter_map(|it| bound_on(slot, it, own));
    let upper = bounds.filter(|(op, _)| !op.holds(std::cmp::Ordering::Greater));
    upper.filter_map(|(_, value)| value.as_const()?.as_int()).fold(i64::MAX, i64::min).max(0)
}

/// How many rows the step gives, up to `most`.
fn count(step: &Step, own: &Slots, most: i64, env: &Env) -> Result<i64> {
    let (row, mut found) = (&mut Row::new(own.last().map_or(0, |slot| slot.0 + 1)), 0);
    Halt::finish(exec::project(step, &[], row, env, &mut |_| {
        found += 1;
        if found == most { Err(Halt::Enough) } else { Ok(()) }
    }))?;
    Ok(found)
}
