//! Choosing the order of a join's members, and how each is reached.
//!
//! Each likely member is tried as the first, and the others are added greedily. An order whose
//! rows would not come as written pays for the sort that puts them back.

use itertools::Either::{Left, Right};
use itertools::Itertools;

use super::path::{lookups_by_arm, paths};
use super::scan::path_cost;
use super::sound::is_sound;
use super::step::selectivity;
use super::{Path, Step, Tail, cost};
use crate::expr::slots_of;
use crate::tree::{JoinKind, Node, Scan, Versions};
use crate::{Comparison, Expr, Rewrite, Slot, Slots};

/// How many members are weighed against each other at each turn.
const CONTENDERS: usize = 8;

/// A merge holds the versions that share a prefix in memory, so they must be few.
const LARGEST_MERGED_GROUP: f64 = 1_000.0;

/// A merge's cursor runs to the table's end, and a transaction conflicts with any write in it.
const FEWEST_MERGED_ROWS: f64 = 500.0;

pub(super) struct Graph {
    /// In the order written.
    pub relations: Vec<Relation>,
    /// The conditions that are not one inner member's own.
    pub edges: Vec<Edge>,
    /// The slots that never hold a failed value.
    pub sound: Slots,
}

pub(super) struct Edge {
    pub condition: Expr,
    /// Those whose slots it reads, in rising order.
    pub members: Vec<usize>,
}

pub(super) struct Relation {
    pub node: Node,
    pub kind: JoinKind,
    pub ordinal: Slot,
    pub filled: Slots,
    /// The members that must come before it.
    pub after: Vec<usize>,
    pub is_lateral: bool,
    /// A second run would give other values.
    pub draws: bool,
    /// It, or its condition, draws anew for each row so far.
    pub draws_by_row: bool,
    /// The conditions on its slots alone.
    pub local: Vec<Expr>,
    /// The rest of an outer, semi or anti join's own conditions: early ones, and last ones.
    pub on: Vec<Edge>,
    pub last: Vec<Expr>,
    /// Its steps under `local` alone.
    pub alone: Step,
    /// Its steps for one row of these other members.
    pub driven: Option<(Step, Vec<usize>)>,
    /// Its size before any condition.
    pub versions: f64,
}

pub(super) enum Access {
    /// Runs `alone` for each outer row.
    Repeated,
    Driven,
    /// A scan through a path that takes values from the outer row. Its `ensured` counts `local`.
    Keyed {
        path: Box<Path>,
        merges: bool,
        versions: f64,
        cost: f64,
    },
    Hash {
        outer_keys: Vec<Expr>,
        inner_keys: Vec<Expr>,
    },
}

/// One member's turn.
pub(super) struct Choice {
    pub member: usize,
    pub access: Access,
    /// What a match must pass, beyond what `access` ensures.
    pub conditions: Vec<Expr>,
    /// Those that it ensures.
    pub ensured: Vec<Expr>,
    /// See [`super::JoinStep::fallible_keys`]. They do not depend on `access`.
    pub fallible_keys: Vec<Expr>,
    /// What the joined rows must pass.
    pub afterwards: Vec<Expr>,
    /// The rows after this turn, and what the turn costs.
    pub rows: f64,
    pub cost: f64,
    /// It gives at most one row, decided by members written before it, so it cannot change the order.
    pub follows_from_earlier: bool,
}

/// The members joined so far.
struct Progress {
    joined: Vec<bool>,
    choices: Vec<Choice>,
    rows: f64,
    /// Slots that are all equal, and that the rows rise in.
    leading: Vec<Slot>,
    /// They cannot give more than one row.
    is_single: bool,
    /// They start from a system table that is found by a key.
    is_sought: bool,
}

/// An equality between the outer rows and the member being added.
struct Key<'a> {
    /// Its place among the turn's conditions.
    place: usize,
    outer: &'a Expr,
    inner: &'a Expr,
}

impl Graph {
    /// The turns, and whether they need no sort afterwards.
    pub fn choose(&self, ordered: bool) -> (Vec<Choice>, bool) {
        let can_lead = |&member: &usize| {
            self.relations[member].kind == JoinKind::Inner
                && self.relations[member].after.is_empty()
        };
        let mut firsts: Vec<_> = (1..self.relations.len()).filter(can_lead).collect();
        firsts.sort_by(|&a, &b| {
            self.relations[a].alone.rows.total_cmp(&self.relations[b].alone.rows)
        });
        firsts.truncate(CONTENDERS);
        let most = if Rewrite::ReorderedJoin.is_on() { usize::MAX } else { 1 };
        let tries = [(0, 1), (0, CONTENDERS)]
            .into_iter()
            .chain(firsts.into_iter().map(|first| (first, CONTENDERS)));
        let weighed = tries.take(most).map(|(first, contenders)| {
            let Progress { choices, rows, .. } = self.grow(first, contenders);
            let in_order = !ordered || self.keeps_order(&choices);
            // A sort also holds back the first row, and holds all of them in memory.
            let sorting = if in_order { 0.0 } else { 3.0 * rows * cost::SORT + cost::GET };
            (choices.iter().map(|choice| choice.cost).sum::<f64>() + sorting, choices, in_order)
        });
        let (_, choices, in_order) =
            weighed.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there is always a try");
        Rewrite::ReorderedJoin.note_if(!choices.is_sorted_by_key(|choice| choice.member));
        for Choice { access, .. } in &choices {
            Rewrite::HashJoin.note_if(
                matches!(access, Access::Hash { outer_keys, .. } if !outer_keys.is_empty()),
            );
            Rewrite::MergeJoin.note_if(matches!(access, Access::Keyed { merges: true, .. }));
            Rewrite::DrivenMember.note_if(matches!(access, Access::Driven));
        }
        (choices, in_order)
    }

    /// Whether these turns give the rows in the order written.
    fn keeps_order(&self, choices: &[Choice]) -> bool {
        let deciding: Vec<_> = choices
            .iter()
            .filter(|choice| !choice.follows_from_earlier)
            .map(|choice| choice.member)
            .collect();
        match deciding.as_slice() {
            &[parent, child, ..] if child < parent && self.is_parent(parent, child) => {
                deciding[1..].is_sorted()
            }
            all => all.is_sorted(),
        }
    }

    /// Whether the child's key starts with the parent's whole key. Each parent's children in turn
    /// are then the child's rows in its own order.
    fn is_parent(&self, parent: usize, child: usize) -> bool {
        let (parent, child) = (&self.relations[parent], &self.relations[child]);
        let (Node::Scan(above), Node::Scan(below)) = (&parent.node, &child.node) else {
            return false;
        };
        let are_equal = |(&upper, &lower): (&usize, &usize)| {
            let pair = Slots::from([above.slots.column(upper), below.slots.column(lower)]);
            self.edges.iter().any(|edge| {
                matches!(&edge.condition, Expr::Compare { op: Comparison::Eq, left, right }
                    if left.as_slot().zip(right.as_slot()).is_some_and(|sides| Slots::from(<[_; 2]>::from(sides)) == pair))
            })
        };
        [parent.kind, child.kind] == [JoinKind::Inner; 2]
            && !above.versions.is_history()
            && (1..=below.table.key.len()).contains(&above.table.key.len())
            && above.table.key.iter().zip(&below.table.key).all(are_equal)
    }

    fn grow(&self, first: usize, contenders: usize) -> Progress {
        let count = self.relations.len();
        let leading = self.relations[first].alone.order.first().copied().into_iter().collect();
        let mut progress = Progress {
            joined: vec![false; count],
            choices: Vec::new(),
            rows: 1.0,
            leading,
            is_single: true,
            is_sought: self.relations[first].alone.is_sought(),
        };
        let mut next = Some(self.turn(&progress, first));
        while let Some(choice) = next {
            progress.joined[choice.member] = true;
            progress.rows = choice.rows;
            progress.is_single &= self.relations[choice.member].is_single();
            for edge in &self.edges {
                if progress.has(&edge.members)
                    && let Expr::Compare { op: Comparison::Eq, left, right } = &edge.condition
                    && let (Some(left), Some(right)) = (left.as_slot(), right.as_slot())
                    && progress.leading.contains(&left) != progress.leading.contains(&right)
                {
                    progress.leading.extend([left, right]);
                }
            }
            progress.choices.push(choice);
            let ready = (0..count).filter(|&member| {
                !progress.joined[member] && progress.has(&self.relations[member].after)
            });
            let burden = |choice: &Choice| choice.cost + choice.rows * cost::GET;
            next = ready
                .take(contenders)
                .map(|member| self.turn(&progress, member))
                .min_by(|a, b| burden(a).total_cmp(&burden(b)));
        }
        progress
    }

    /// The cheapest way to add `member` next.
    fn turn(&self, progress: &Progress, member: usize) -> Choice {
        let relation = &self.relations[member];
        let becomes_ready = |edge: &&Edge| {
            (edge.members.contains(&member) || progress.choices.is_empty())
                && edge.members.iter().all(|&other| other == member || progress.joined[other])
        };
        let ready: Vec<_> = self.edges.iter().filter(becomes_ready).collect();
        let (edges, afterwards) = if relation.kind == JoinKind::Inner {
            (ready, Vec::new())
        } else {
            (relation.on.iter().collect(), ready)
        };
        let conditions: Vec<_> = edges.iter().map(|edge| edge.condition.clone()).collect();
        let keys = keys_of(&conditions, &relation.filled);

        let others =
            (0..conditions.len()).filter(|place| keys.iter().all(|key| key.place != *place));
        let sought = relation.driven_after(progress).filter(|step| step.is_sought());
        let fan_out = sought.map_or_else(|| self.fan_out(relation, &keys), |step| step.rows);
        let matches =
            fan_out * others.map(|place| selectivity(&conditions[place])).product::<f64>();
        let kept = match relation.kind {
            JoinKind::Inner => matches,
            JoinKind::Left => matches.max(1.0),
            JoinKind::Semi => matches.min(0.7),
            JoinKind::Anti => 0.5,
        };
        let from_earlier =
            keys.iter().filter(|key| edges[key.place].members.last() == Some(&member));
        let follows_from_earlier = matches!(relation.kind, JoinKind::Semi | JoinKind::Anti)
            || relation.alone.is_point()
                && !relation.is_lateral
                && relation.alone.as_scan().is_some()
            || matches!(&relation.node, Node::Scan(scan) if !scan.versions.is_history() && covers_key(scan, from_earlier.map(|key| key.inner)));

        let (access, ensured, cost) = access(progress, relation, &conditions, &keys, fan_out);
        let may_fail = keys
            .iter()
            .flat_map(|it| [it.outer, it.inner])
            .any(|side| !is_sound(side, &self.sound));
        let equality =
            |key: &Key| Expr::compare(Comparison::Eq, key.outer.clone(), key.inner.clone());
        let fallible_keys = keys.iter().filter(|_| may_fail).map(equality).collect();
        let (ensured, conditions) =
            conditions.into_iter().enumerate().partition_map(|(place, it)| {
                if ensured.contains(&place) { Left(it) } else { Right(it) }
            });
        let afterwards = afterwards.into_iter().map(|edge| edge.condition.clone()).collect();
        let rows = (progress.rows * kept).clamp(0.1, 1e30);
        Choice {
            member,
            access,
            conditions,
            ensured,
            fallible_keys,
            afterwards,
            rows,
            cost,
            follows_from_earlier,
        }
    }

    /// How many of a member's rows one outer row's keys are likely to match.
    fn fan_out(&self, relation: &Relation, keys: &[Key]) -> f64 {
        let is_keyed_by = |relation: &Relation, side: for<'k> fn(&Key<'k>) -> &'k Expr| matches!(&relation.node, Node::Scan(scan) if covers_key(scan, keys.iter().map(side)));
        let sources = self
            .relations
            .iter()
            .filter(|other| keys.iter().any(|key| key.outer.reads_any(&other.filled)));
        let distinct_keys = if keys.is_empty() {
            1.0
        } else if is_keyed_by(relation, |key| key.inner) {
            relation.versions
        } else if let Some(parent) =
            sources.clone().find(|other| is_keyed_by(other, |key| key.outer))
        {
            parent.versions
        } else {
            sources.map(|other| other.versions).fold(relation.versions, f64::min).powf(0.8)
        };
        relation.alone.rows / distinct_keys.max(1.0)
    }
}

impl Relation {
    /// Its steps for each row so far, if they may be used and save much.
    fn driven_after(&self, progress: &Progress) -> Option<&Step> {
        let (step, after) = self.driven.as_ref()?;
        // The sizes of system tables are guesses, and finding all their rows costs thrice a listing.
        let has_few = progress.is_sought || !step.is_sought();
        (step.cost < self.alone.cost / 2.0 && progress.has(after) && has_few).then_some(step)
    }

    fn is_single(&self) -> bool {
        self.node.nodes().all(|node| matches!(node, Node::Join(_) | Node::Compute { .. }))
    }
}

impl Progress {
    fn has(&self, members: &[usize]) -> bool {
        members.iter().all(|&member| self.joined[member])
    }
}

/// The cheapest access, the conditions that it ensures, and its cost for all the outer rows.
fn access(
    progress: &Progress,
    relation: &Relation,
    conditions: &[Expr],
    keys: &[Key],
    fan_out: f64,
) -> (Access, Vec<usize>, f64) {
    let (outer_rows, alone) = (progress.rows.max(1.0), &relation.alone);
    let mut options = vec![(Access::Repeated, Vec::new(), outer_rows * (alone.cost + cost::SCAN))];
    if !(relation.is_lateral || progress.choices.is_empty()) {
        // If the outer rows are more than they seem, repeating a whole member has no bound.
        options.retain(|_| keys.is_empty());
        let keys = if Rewrite::HashJoin.is_on() { keys } else { &[] };
        let (outer_keys, inner_keys) =
            keys.iter().map(|key| (key.outer.clone(), key.inner.clone())).unzip();
        // Large tables miss the caches, and may not fit the memory limit.
        let mut strain = 1.0 + alone.rows / 1e6;
        if matches!(keys, [only] if only.outer.as_slot().is_some_and(|it| progress.leading.first() == Some(&it)))
        {
            // At worst the inner side is sorted on disk, and read beside the outer rows.
            strain = strain.min(2.0 * cost::SORT / cost::HASH_BUILD);
        }
        let cost = alone.cost
            + strain * alone.rows * cost::HASH_BUILD
            + outer_rows * (cost::HASH_PROBE + fan_out * cost::ROW);
        let ensured = keys.iter().map(|key| key.place).collect();
        let hash = (Access::Hash { outer_keys, inner_keys }, ensured, cost);
        if relation.draws && !progress.is_single {
            // Every other way would run it again for each outer row.
            return hash;
        }
        options.push(hash);
    }
    if let Some(step) = relation.driven_after(progress)
        && Rewrite::DrivenMember.is_on()
    {
        options.push((Access::Driven, Vec::new(), outer_rows * (step.cost + cost::SEEK)));
    }
    if let (Node::Scan(scan), false) = (&relation.node, conditions.is_empty())
        && !matches!(scan.versions, Versions::Diff(_))
    {
        let local = relation.local.len();
        let all = [relation.local.as_slice(), conditions].concat();
        for path in paths(scan, &all).chain(lookups_by_arm(scan, conditions)) {
            let ensured: Vec<_> =
                path.ensured.iter().filter_map(|place| place.checked_sub(local)).collect();
            let is_outer = |expr: &&Expr| expr.reads_any(&slots_of(conditions));
            if ensured.is_empty() && !path.exprs().iter().any(is_outer) {
                continue;
            }
            let versions = match keys.iter().filter(|key| ensured.contains(&key.place)).count() {
                _ if path.is_unique => 1.0,
                0 if matches!(path.tail, Tail::OneOf(_)) => 10.0,
                0 if let Tail::Either(arms) = &path.tail => 10.0 * arms.len() as f64,
                0 if path.is_between() => relation.versions * 0.003,
                0 => relation.versions * 0.03,
                used if used == keys.len() => {
                    (fan_out * relation.versions / alone.rows.max(1e-3)).max(1.0)
                }
                _ => relation.versions.sqrt(),
            };
            let each = path_cost(scan, &path, versions, 1.0);
            let first_varying =
                path.equal.iter().find(|part| part.as_const().is_none()).and_then(Expr::as_slot);
            let can_merge = Rewrite::MergeJoin.is_on()
                && path.index.is_none()
                && matches!(path.tail, Tail::Any)
                && versions < LARGEST_MERGED_GROUP
                && first_varying.is_some_and(|slot| progress.leading.contains(&slot));
            // The versions between matches are stepped over, and not decoded.
            let merging = relation.versions * cost::SCAN * 0.3
                + outer_rows * (0.7 + versions * 0.5) * cost::SCAN;
            // Over long gaps a merge seeks, which is never worse than opening a cursor.
            let merging = merging.min(outer_rows * 0.7 * cost::SEEK);
            let merges =
                can_merge && outer_rows >= FEWEST_MERGED_ROWS && merging < outer_rows * each;
            let total = if merges { merging } else { outer_rows * each };
            options.push((
                Access::Keyed { path: Box::new(path), merges, versions, cost: each },
                ensured,
                total,
            ));
        }
    }
    options.into_iter().min_by(|a, b| a.2.total_cmp(&b.2)).expect("a member can always be repeated")
}

pub(super) fn is_key_of(condition: &Expr, own: &Slots) -> bool {
    !keys_of(std::slice::from_ref(condition), own).is_empty()
}

fn keys_of<'a>(conditions: &'a [Expr], own: &Slots) -> Vec<Key<'a>> {
    let key = |(place, condition): (usize, &'a Expr)| {
        let Expr::Compare { op: Comparison::Eq, left, right } = condition else { return None };
        let is_inner = |side: &Expr| side.reads_any(own) && side.slots().is_subset(own);
        let (outer, inner) = [(left, right), (right, left)]
            .into_iter()
            .find(|(outer, inner)| is_inner(inner) && !outer.reads_any(own))?;
        Some(Key { place, outer, inner })
    };
    conditions.iter().enumerate().filter_map(key).collect()
}

/// Whether `exprs` include every column of the table's key.
fn covers_key<'a>(scan: &Scan, exprs: impl Iterator<Item = &'a Expr>) -> bool {
    let slots: Slots = exprs.filter_map(Expr::as_slot).collect();
    !scan.table.key.is_empty()
        && scan.table.key.iter().all(|&place| slots.contains(&scan.slots.column(place)))
}
