//! Keeping a view's hidden rows away from its reader's expressions.
//!
//! A reader may hold a grant on the view alone. If one of its expressions ran on a row that the
//! view leaves out, an error could quote that row, or just by happening tell that it exists.

use crate::tree::{Join, JoinKind, Member, Node};

/// Fences each join in a view's query that may leave rows out, and says whether there was one.
/// A join within a join needs no fence of its own.
pub(super) fn put_up(node: &mut Node, is_in_join: bool) -> bool {
    let (is_join, hides_rows) = match node {
        Node::Fence(_) => return true,
        Node::Join(join) => (true, hides_rows(join)),
        _ => (false, false),
    };
    let is_covered = is_join && (is_in_join || hides_rows);
    let mut found = hides_rows;
    for input in node.inputs_mut() {
        found |= crate::with_stack(|| put_up(input, is_covered));
    }
    if hides_rows && !is_in_join {
        *node = Node::Fence(Box::new(std::mem::replace(node, Node::Join(Join::default()))));
    }
    found
}

fn hides_rows(join: &Join) -> bool {
    let is_bare = |member: &Member| member.kind == JoinKind::Inner && member.on.is_empty();
    !join.filter.is_empty() || join.members.len() > 1 || !join.members.iter().all(is_bare)
}
