//! Narrowing a large subquery in FROM by the keys of a small member that is written after it.
//!
//! It cannot be run for each of that member's rows, since its own rows must come first in the order.

use std::sync::Arc;

use daybook_value::{Result, Value};

use super::join_order::{Edge, Relation};
use super::unnest::LISTED_ROWS;
use super::{Planner, Wanted};
use crate::exec::{self, Halt, Row};
use crate::expr::sorted_set;
use crate::tree::{JoinKind, Node};
use crate::{Comparison, Expr, Rewrite};

const LEAST_COST: f64 = 10e6;
/// The small member must seem this many times cheaper, since it is run once more.
const LEAST_GAIN: f64 = 30.0;

impl Planner<'_> {
    /// Plans such members again, as `wanted`, with a list of the keys that they can match.
    pub(super) fn narrow_by_later_members(
        self,
        relations: &mut [Relation],
        edges: &[Edge],
        wanted: &Wanted,
    ) -> Result<()> {
        for Edge { condition, members } in edges.iter().filter(|_| !self.is_second_try) {
            let (Expr::Compare { op: Comparison::Eq, left, right }, &[early, late]) =
                (condition, &members[..])
            else {
                continue;
            };
            let (large, small) = (&relations[early], &relations[late]);
            let (own, theirs) =
                if left.reads_any(&large.filled) { (left, right) } else { (right, left) };
            let pays = large.alone.cost > LEAST_COST.max(LEAST_GAIN * small.alone.cost)
                && !matches!(large.node, Node::Scan(_))
                && [large, small].iter().all(|it| it.kind == JoinKind::Inner && !it.draws)
                && !own.reads_any(&small.filled)
                && Rewrite::NarrowedMember.is_on();
            let Some(list) = pays.then(|| self.list_of(small, theirs)).transpose()?.flatten()
            else {
                continue;
            };
            Rewrite::NarrowedMember.note_if(true);
            let large = &mut relations[early];
            large.local.insert(0, Expr::In { input: own.clone(), set: list });
            let wanted = Wanted { filter: large.local.clone(), ..wanted.clone() };
            let narrowed = Self { is_second_try: true, ..self }.plan(large.node.clone(), wanted)?;
            if narrowed.cost < large.alone.cost {
                large.alone = narrowed;
            }
        }
        Ok(())
    }

    /// `None` if the values depend on an outer row, or are many, or give an error.
    fn list_of(self, member: &Relation, key: &Expr) -> Result<Option<Arc<[Value]>>> {
        let read = [member.local.as_slice(), std::slice::from_ref(key)].concat();
        // One that became a join would need a wider row.
        let has_subquery =
            member.node.nodes().flat_map(Node::exprs).chain(&read).any(Expr::has_subquery);
        let is_fit =
            member.alone.rows <= LISTED_ROWS && !has_subquery && member.node.free(&read).is_empty();
        let Some((env, last)) = self.env.zip(member.filled.last()).filter(|_| is_fit) else {
            return Ok(None);
        };
        let wanted = Wanted { filter: member.local.clone(), ..Wanted::in_order(key.slots()) };
        let step = Self { is_second_try: true, ..self }.plan(member.node.clone(), wanted)?;
        let (row, mut values) = (&mut Row::new(last.0 + 1), Vec::new());
        let flow = exec::project(&step, std::slice::from_ref(key), row, env, &mut |found| {
            values.push(std::mem::take(&mut found[0]));
            if values.len() as f64 > LISTED_ROWS { Err(Halt::Enough) } else { Ok(()) }
        });
        Ok(flow.is_ok().then(|| sorted_set(values)))
    }
}
