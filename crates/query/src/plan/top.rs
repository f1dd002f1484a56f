//! Reading only the rows that can be among the first few in some order.
//!
//! `ORDER BY ... LIMIT`, `min` and `max` tell the scan below them which rows they can use. It may
//! then find those by walking a key or an index from one end, and leave out the rest. It still gives
//! them in key order, and the sort or the group above it still runs, so ties fall as in any plan.

use daybook_value::{Result, Type, key};

use super::path::{Tail, all_paths};
use super::scan::{Reach, scan_step};
use super::{Op, Path, Planner, Step, cost};
use crate::exec::ScanPlan;
use crate::tree::{Grouping, Scan, SortKey, Versions};
use crate::{Expr, Slot, Slots};

/// More rows than this are not worth holding, or finding on one thread.
pub(crate) const MOST_TOP_ROWS: u64 = 10_000;

/// The rows that a LIMIT of unknown size is taken to want.
const BLIND_TOP_ROWS: f64 = 10.0;

#[derive(Clone, Debug)]
pub(crate) struct Top {
    /// The first rows in each of these are wanted. An empty one is the rows' own order.
    orders: Vec<Vec<SortKey>>,
    /// Constants or parameters: the rows skipped, and those then taken.
    pub numbers: [Expr; 2],
    /// Whether one of several rows that tie is as good as another, unless its value is spelt otherwise.
    pub takes_any: bool,
}

impl Top {
    pub fn of_limit(offset: &Expr, count: &Expr) -> Option<Self> {
        let is_plain = |number: &Expr| {
            number.slots().is_empty() && !(number.has_subquery() || number.is_volatile())
        };
        (*count != Expr::NULL && is_plain(offset) && is_plain(count)).then(|| Self {
            orders: vec![Vec::new()],
            numbers: [offset.clone(), count.clone()],
            takes_any: false,
        })
    }

    /// What a sort wants of its input, if this is wanted of the sort.
    pub fn sorted(self, keys: &[SortKey], varying: &Slots) -> Option<Self> {
        let is_safe = |key: &SortKey| !(key.expr.can_fail(varying) || key.expr.is_volatile());
        (self.orders == [[]] && keys.iter().all(is_safe))
            .then(|| Self { orders: vec![keys.to_vec()], ..self })
    }

    pub fn of_extremes(grouping: &Grouping) -> Option<Self> {
        let orders = grouping.calls.iter().map(|(_, call)| {
            let descending = call.function.name == "max";
            let is_extreme = descending || call.function.name == "min";
            match &call.args[..] {
                [expr @ Expr::Slot(_)]
                    if is_extreme && call.filter.is_none() && call.order.is_empty() =>
                {
                    Some(vec![SortKey { expr: expr.clone(), descending, nulls_first: false }])
                }
                _ => None,
            }
        });
        let orders: Vec<_> = orders.collect::<Option<_>>()?;
        let numbers = [Expr::NULL, Expr::constant(1)];
        (grouping.keys.is_empty() && !orders.is_empty()).then_some(Self {
            orders,
            numbers,
            takes_any: true,
        })
    }

    /// If the rows with the greatest values of one slot are all that is wanted: it, and how many.
    pub(super) fn greatest_of(&self) -> Option<(Slot, i64)> {
        let [order] = &self.orders[..] else { return None };
        let slot = order.first().filter(|key| key.descending)?.expr.as_slot()?;
        let [offset, count] = self.numbers.each_ref().map(Expr::as_const);
        let offset = offset.map(|it| it.as_int().unwrap_or(0)).filter(|&it| it >= 0)?;
        Some((slot, count?.as_int().filter(|&it| it > 0)?.checked_add(offset)?))
    }

    fn rows(&self) -> f64 {
        let [offset, count] = self.numbers.each_ref().map(|number| number.as_const()?.as_int());
        offset.unwrap_or(0) as f64 + count.map_or(BLIND_TOP_ROWS, |count| count as f64)
    }
}

/// What a scan tries before its own path.
#[derive(Debug)]
pub(crate) struct Shortcut {
    pub top: Top,
    /// One for each order.
    pub walks: Vec<Walk>,
    /// The cost of the scan's own path. The walks give way to it once they have cost as much.
    pub full_cost: f64,
}

/// A path whose keys are in the wanted order, as far as their first parts go.
#[derive(Debug)]
pub(crate) struct Walk {
    pub plan: ScanPlan,
    pub descending: bool,
    /// Whether NULLs in the first part that varies are wanted at the other end than they are stored.
    pub moves_nulls: bool,
    /// The types of those first parts. Rows that agree in them are a *group*.
    pub parts: Vec<Type>,
    pub ties: Ties,
}

/// Which rows of the last group reached are needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ties {
    Any,
    /// Those that come first on the path.
    First,
    All,
}

impl Walk {
    /// What looking at one entry costs.
    pub fn step_cost(&self) -> f64 {
        if self.plan.path.index.is_some() { cost::GET } else { cost::SCAN }
    }

    fn along(
        scan: &Scan,
        path: Path,
        order: &[SortKey],
        top: &Top,
        filter: &[Expr],
    ) -> Option<Self> {
        let table = &scan.table;
        let mut places = match &path.index {
            None => table.key.clone(),
            Some(index) => match scan.computed.iter().find(|it| it.index.space == index.space) {
                None => index.columns.clone(),
                Some(bound) => {
                    let place = |part: &Expr| scan.slots.place(part.as_slot()?);
                    bound.parts.iter().map(place).collect::<Option<_>>()?
                }
            },
        };
        let indexed = if path.index.is_some() { places.len() } else { 0 };
        if path.index.as_ref().is_some_and(|index| !index.unique) {
            places.extend(&table.key);
        }
        let (fixed, mut length) = (path.equal.len(), path.equal.len());
        let is_in =
            |key: &SortKey, place: &usize| key.expr.as_slot() == Some(scan.slots.column(*place));
        let mut keys =
            order.iter().filter(|key| !places[..fixed].iter().any(|it| is_in(key, it))).peekable();
        let (descending, mut moves_nulls) = (keys.peek().is_some_and(|key| key.descending), false);
        while let (Some(key), Some(place)) = (keys.peek(), places.get(length)) {
            let has_nulls = !(table.columns[*place].not_null || table.key.contains(place));
            let moves = has_nulls && key.nulls_first != descending;
            if !is_in(key, place) || key.descending != descending || moves && length > fixed {
                break;
            }
            (length, moves_nulls) = (length + 1, moves_nulls || moves);
            keys.next();
        }
        let parts: Vec<_> = places[..length].iter().map(|&place| table.columns[place].ty).collect();
        let has_one_spelling = |key: &SortKey| {
            let place = key.expr.as_slot().and_then(|slot| scan.slots.place(slot));
            place.is_some_and(|place| key::round_trips(table.columns[place].ty))
        };
        let ties = match keys.next() {
            None if top.takes_any && order.iter().all(has_one_spelling) => Ties::Any,
            None if !top.takes_any && length >= indexed => Ties::First,
            _ if length == fixed => return None,
            _ => Ties::All,
        };
        let moves_nulls = moves_nulls && matches!(path.tail, Tail::Any);
        let step = scan_step(scan.clone(), path, filter.to_vec(), &Slots::new(), 0.0, 0.0);
        let Op::Scan(plan) = step.op else { unreachable!("it was made as a scan") };
        Some(Self { plan: *plan, descending, moves_nulls, parts, ties })
    }
}

impl Planner<'_> {
    /// Gives a scan's step a shortcut, if that seems cheaper. `filter` is all of its conditions.
    pub(super) fn add_shortcut(self, step: &mut Step, top: Top, filter: &[Expr]) -> Result<()> {
        let Op::Scan(plan) = &mut step.op else { unreachable!("it was made as a scan") };
        let (scan, own) = (&plan.scan, plan.scan.slots.all().collect());
        // A row that is left out must have no error to give.
        let is_safe = |condition: &Expr| !(condition.can_fail(&own) || condition.is_volatile());
        if scan.versions != Versions::Live
            || plan.path.is_unique
            || top.rows() > MOST_TOP_ROWS as f64
            || !filter.iter().all(is_safe)
        {
            return Ok(());
        }
        let (mut walks, mut total) = (Vec::new(), 0.0);
        for order in &top.orders {
            let mut best: Option<(f64, Walk)> = None;
            for path in all_paths(scan, filter) {
                let Some(walk) = Walk::along(scan, path, order, &top, filter) else { continue };
                let Reach { versions, ranges } = self.reach(scan, &walk.plan.path)?;
                let share = if walk.plan.filter.is_empty() { 1.0 } else { step.rows / versions };
                let visited = (top.rows() / share.clamp(1e-9, 1.0)).min(versions);
                let cost = ranges.min(visited).max(1.0) * cost::SEEK + visited * walk.step_cost();
                if best.as_ref().is_none_or(|(least, _)| cost < *least) {
                    best = Some((cost, walk));
                }
            }
            let Some((cost, walk)) = best else { return Ok(()) };
            total += cost;
            walks.push(walk);
        }
        // The table's own order needs no shortcut, except to be known for short.
        let is_plain = |walk: &Walk| {
            walk.plan.path.index.is_none() && !walk.descending && walk.ties == Ties::First
        };
        if total < step.cost
            && !(self.env.is_some() && plan.path.index.is_none() && walks.iter().all(is_plain))
        {
            (step.rows, step.cost, plan.shortcut) = (
                step.rows.min(top.rows() * walks.len() as f64),
                total,
                Some(Box::new(Shortcut { top, walks, full_cost: step.cost })),
            );
        }
        Ok(())
    }
}
