//! Choosing how to read one table.

use daybook_store::Reader;
use daybook_value::Result;
use itertools::Either::{Left, Right};
use itertools::Itertools;

use super::join_order::is_key_of;
use super::path::{MOST_ARMS, bound_on, paths};
use super::step::selectivity;
use super::{Op, Path, Planner, Span, Step, Tail, Wanted, cost};
use crate::exec::{Rescan, ScanPlan};
use crate::expr::slots_of;
use crate::tree::{Scan, Versions};
use crate::{Comparison, Env, Expr, Rewrite, Slots};

/// The versions that a table is taken to have when there is no store to ask.
const BLIND_VERSIONS: f64 = 1e6;

/// A list's size is estimated from this many of its items.
const ESTIMATED_RANGES: usize = 8;

/// Finding a time's position costs about as much as this.
const LEAST_SPANNED_COST: f64 = 2.0 * cost::SEEK;

/// Runs are read whole, so even a short span costs about this share of the table.
const RUN_SHARE: f64 = 0.05;

/// An index's live entries are counted up to this many, if the plan seems to cost more than that.
const FEW_LIVE: u32 = 1000;
const LEAST_COUNTED_COST: f64 = 2.0 * FEW_LIVE as f64 * cost::GET;

/// What reading a path is likely to take.
#[derive(Clone, Copy)]
pub(super) struct Reach {
    pub versions: f64,
    pub ranges: f64,
}

/// What it costs to read `versions` through a path that has `ranges` ranges.
pub(super) fn path_cost(scan: &Scan, path: &Path, versions: f64, ranges: f64) -> f64 {
    let opening =
        if path.is_unique && scan.versions == Versions::Live { cost::GET } else { cost::SEEK };
    let each = match scan.versions {
        _ if !path.is_indirect() && scan.added_key().is_none() => cost::SCAN,
        Versions::Live => cost::GET,
        _ => 2.0 * cost::GET,
    };
    ranges * opening + versions * each
}

impl<'a> Planner<'a> {
    pub(super) fn scan(self, mut scan: Scan, mut wanted: Wanted) -> Result<Step> {
        self.session.filter(|_| scan.guard.is_some()).inspect(|env| env.note_hidden_rows());
        self.narrow_by_policies(&mut scan, &mut wanted.filter);
        if let Versions::Diff(ends) = &mut scan.versions {
            self.fold(ends.iter_mut());
        }
        let (mut best, mut indexes): (Option<(f64, f64, Path)>, _) = (None, Vec::new());
        for mut path in
            paths(&scan, &wanted.filter).chain(self.either_paths(&scan, &wanted.filter)?)
        {
            if yields_to_hashing(&scan, &path, &wanted.filter) {
                match path.index {
                    Some(_) => continue,
                    None => path.tail = Tail::Any,
                }
            }
            let Reach { mut versions, ranges } = self.reach(&scan, &path)?;
            let mut cost = path_cost(&scan, &path, versions, ranges);
            if let Some(env) = self.env.filter(|_| !path.is_indirect() && cost > LEAST_SPANNED_COST)
                && !matches!(scan.versions, Versions::Diff(_))
                && let Some(span) = Span::of(&scan, &wanted.filter, env)?
            {
                // A live row may be hidden by any later version.
                let read = if scan.versions == Versions::Live {
                    Span { through: scan.reader(env).position(), ..span }
                } else {
                    span
                };
                cost *= (read.share(env) + RUN_SHARE).min(1.0);
                (versions, path.span) = (versions * span.share(env), Some(span));
            }
            if let (Some(first), false, true) =
                (wanted.first, path.is_indirect(), path.ensured.len() == wanted.filter.len())
            {
                cost = cost.min(path_cost(&scan, &path, first as f64, 1.0));
            }
            let is_point = path.is_unique && path.index.is_none();
            if self.env.is_some() && path.index.is_some() && versions > FEW_LIVE as f64 {
                indexes.push((versions, path.clone()));
            }
            if best.as_ref().is_none_or(|(least, ..)| cost < *least) {
                best = Some((cost, versions, path));
            }
            if is_point {
                break;
            }
        }
        let (mut cost, mut versions, mut path) =
            best.expect("the table's own key is always a path");
        for (passed, index) in indexes {
            // The count must cost no more than the scan that it may spare, even the first time.
            if cost > LEAST_COUNTED_COST.max(passed * cost::SCAN / 2.0)
                && let Some(live) = self.few_live(&scan, &index)
            {
                (cost, versions) = (path_cost(&scan, &index, live, 1.0), live);
                path = index;
            }
        }
        let top = wanted.top.map(|top| (top, wanted.filter.clone()));
        let mut step = scan_step(scan, path, wanted.filter, &wanted.slots, versions, cost);
        if let Some((top, filter)) = top.filter(|_| Rewrite::TopWalk.is_on()) {
            self.add_shortcut(&mut step, top, &filter)?;
            Rewrite::TopWalk.note_if(step.as_scan().is_some_and(|it| it.shortcut.is_some()));
        }
        if let (Some(env), Op::Scan(scan)) = (self.env, &mut step.op) {
            scan.check_question(env)?;
            scan.rescan = Rescan::of(scan, step.cost);
        }
        Ok(step)
    }

    /// How many live entries an index's path has, if they are few. An estimate counts versions, so
    /// it takes an index of waiting rows to be as large as all that ever passed through it.
    fn few_live(self, scan: &Scan, path: &Path) -> Option<f64> {
        let is_known = scan.versions == Versions::Live && slots_of(path.exprs()).is_empty();
        let env = self.env.filter(|_| is_known)?;
        let [range] = path.ranges(&[], env).ok()?.try_into().ok()?;
        // A snapshot's reads are not noted, so this one cannot cause a transaction a conflict.
        let reader = scan.reader(env);
        let mut entries = reader.snapshot_at(reader.position()).ok()?.scan(&range).ok()?;
        for live in 0..FEW_LIVE {
            if entries.next().ok()?.is_none() {
                return Some(f64::from(live.max(1)));
            }
        }
        None
    }

    /// Adds conditions that the scan's policies imply, for a path to use. The scan still tests those.
    fn narrow_by_policies(self, scan: &mut Scan, filter: &mut Vec<Expr>) {
        let Some(guard) = scan.guard.clone() else { return };
        if let Some(env) = self.env {
            let folded = scan.guard.insert(guard.folded(env).into());
            filter.extend(folded.plain_parts(scan.slots));
            return;
        }
        // With no estimates, all of a role's rows would look as few as those that it asks for.
        let own = filter.len();
        filter.extend(guard.equalities(scan.slots));
        let is_joint = |path: Path| {
            path.is_unique
                || path.ensured.iter().any(|&it| it < own)
                    && path.ensured.iter().any(|&it| it >= own)
        };
        if paths(scan, &filter[..own]).any(|it| it.is_unique) || !paths(scan, filter).any(is_joint)
        {
            filter.truncate(own);
        }
    }

    /// A path for each OR whose every arm narrows some key or index.
    fn either_paths(self, scan: &Scan, conditions: &[Expr]) -> Result<Vec<Path>> {
        let mut found = Vec::new();
        'conditions: for condition in conditions {
            let Expr::Or(parts) = condition else { continue };
            if parts.len() > MOST_ARMS || condition.is_volatile() {
                continue;
            }
            let mut arms = Vec::new();
            for part in parts {
                let mut best: Option<(f64, Path)> = None;
                for path in paths(scan, &part.clone().conjuncts()).filter(Path::narrows) {
                    let versions = self.reach(scan, &path)?.versions;
                    best = best.filter(|(least, _)| *least <= versions).or(Some((versions, path)));
                }
                let Some((_, path)) = best else { continue 'conditions };
                arms.push(path);
            }
            found.push(Path::either(scan, arms));
        }
        Ok(found)
    }

    /// The space that a truncated table is in now says nothing of its past.
    fn estimator(self, scan: &Scan) -> Option<&'a Env<'a>> {
        self.env.filter(|_| scan.versions == Versions::Live || scan.table.moved_to.is_none())
    }

    /// Roughly how many versions the whole table has.
    pub(super) fn table_versions(self, scan: &Scan) -> Result<f64> {
        let Some(env) = self.estimator(scan) else { return Ok(BLIND_VERSIONS) };
        Ok((scan.reader(env).estimate_whole(scan.table.space())? as f64).max(1.0))
    }

    pub(super) fn reach(self, scan: &Scan, path: &Path) -> Result<Reach> {
        if let Tail::Either(arms) = &path.tail {
            return arms.iter().try_fold(Reach { versions: 0.0, ranges: 0.0 }, |all, arm| {
                let Reach { versions, ranges } = self.reach(scan, arm)?;
                Ok(Reach { versions: all.versions + versions, ranges: all.ranges + ranges })
            });
        }
        if path.is_unique {
            return Ok(Reach { versions: 1.0, ranges: 1.0 });
        }
        let is_known = path.exprs().into_iter().all(|expr| expr.slots().is_empty());
        let known = self
            .estimator(scan)
            .filter(|_| is_known)
            .and_then(|env| Some((env, path.ranges(&[], env).ok()?)));
        let mut reach = match known {
            Some((env, ranges)) => {
                let sample = &ranges[..ranges.len().min(ESTIMATED_RANGES)];
                let versions: u64 = sample
                    .iter()
                    .map(|range| scan.reader(env).estimate(range))
                    .sum::<Result<_, _>>()?;
                let each = (versions as f64 / sample.len().max(1) as f64).max(1.0);
                let is_key_list = matches!(path.tail, Tail::OneOf(_))
                    && path.index.is_none()
                    && path.equal.len() + 1 == scan.table.key.len();
                Reach {
                    versions: ranges.len() as f64 * if is_key_list { 1.0 } else { each },
                    ranges: ranges.len() as f64,
                }
            }
            None => {
                let all = self.table_versions(scan)?;
                let matching = (0..path.equal.len()).fold(all, |rows, _| rows.powf(0.25));
                match path.tail {
                    Tail::Any | Tail::Either(_) => Reach { versions: matching, ranges: 1.0 },
                    Tail::StoredRow(_) => Reach { versions: 1.0, ranges: 1.0 },
                    Tail::OneOf(_) => Reach { versions: 5.0 * matching.powf(0.25), ranges: 5.0 },
                    Tail::Within(..) | Tail::Like(_) => {
                        Reach { versions: matching * 0.03, ranges: 1.0 }
                    }
                }
            }
        };
        if let (Versions::Diff(ends), Some(env)) = (&scan.versions, self.env)
            && let [Some(from), Some(to)] = ends.each_ref().map(|end| end.as_const()?.as_int())
        {
            let retained = scan.reader(env).position().since(scan.reader(env).horizon()).max(1);
            reach.versions *= ((to as f64 - from as f64) / retained as f64).clamp(0.0, 1.0);
        }
        Ok(reach)
    }
}

/// Whether a path has only loose limits from an outer row, beside an equality that [`Rescan`] can use.
fn yields_to_hashing(scan: &Scan, path: &Path, filter: &[Expr]) -> bool {
    let is_loose =
        path.equal.is_empty() && matches!(&path.tail, Tail::Within(exact, _) if exact.is_empty());
    is_loose && !slots_of(path.exprs()).is_empty() && {
        let own: Slots = scan.slots.all().collect();
        filter.iter().any(|it| is_key_of(it, &own) && !it.slots().is_subset(&own))
    }
}

/// Reads through `path`, and tests the `conditions` that the path does not ensure.
pub(super) fn scan_step(
    scan: Scan,
    path: Path,
    conditions: Vec<Expr>,
    wanted: &Slots,
    versions: f64,
    cost: f64,
) -> Step {
    Rewrite::NarrowedPath.note_if(path.narrows());
    // Whether a sort is needed must not depend on the path: it decides which rows are tested.
    let own = scan.slots.all().collect();
    let is_fixed = |&&place: &&usize| {
        let mut bounds =
            conditions.iter().filter_map(|it| bound_on(scan.slots.column(place), it, &own));
        bounds.any(|(op, _)| op == Comparison::Eq)
    };
    let fixed = scan.table.key.iter().take_while(is_fixed).count();
    let (ensured, mut filter): (Vec<_>, Vec<_>) =
        conditions.into_iter().enumerate().partition_map(|(place, condition)| {
            if path.ensured.contains(&place) { Left(condition) } else { Right(condition) }
        });
    let is_counted = |it: &&Expr| !matches!((it, &path.tail), (Expr::Or(_), Tail::Either(_)));
    let rows = versions * filter.iter().filter(is_counted).map(selectivity).product::<f64>();
    filter.splice(0..0, path.rechecks.iter().cloned());
    let cost = cost + versions * filter.iter().map(cost::of).sum::<f64>();
    let mut order: Vec<_> =
        scan.table.key[fixed..].iter().map(|&place| scan.slots.column(place)).collect();
    if scan.versions.is_history() && !scan.table.key.is_empty() {
        order.push(scan.slots.position());
    }
    let mut plan = ScanPlan::new(scan, path, filter, wanted);
    plan.ensured = ensured;
    Step { order, ..Step::new(Op::Scan(Box::new(plan)), rows, cost) }
}
