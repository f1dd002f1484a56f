//! Whether a view's hidden rows may be in doubt, by its reader's bad setting or a bad row in an `IN`.
//!
//! Her conditions must not reject such a row, or the queries that fail would spell it out.

use daybook_value::{Type, Value};

use super::Planner;
use crate::exec::try_generator;
use crate::expr::{SubqueryKind, Test};
use crate::tree::{
    AggregateCall, Edge, Generator, Node, Source, WindowCall, WindowFunction, never_fails,
};
use crate::{Env, Expr, Slots, with_stack};

/// Whether [`Planner::is_steered`] may hold in some execution.
pub(crate) fn may_be_steered(node: &Node) -> bool {
    let is_open = |term: &Expr| match term {
        Expr::Host { .. } | Expr::Subquery { .. } => true,
        // Only its execution shows whether such a constant fails.
        Expr::Call { args, .. } => !args.is_empty() && term.slots().is_empty(),
        _ => false,
    };
    node.nodes().flat_map(Node::exprs).any(|expr| expr.any(is_open))
}

/// Whether it reads a table that its reader may not.
fn keeps_secrets(node: &Node, outputs: &[Expr], env: &Env) -> bool {
    let is_secret = |node: &Node| match node {
        Node::Scan(scan) => !env.context.host.shows_whole(scan.table.id),
        _ => false,
    };
    let mut terms = node.nodes().flat_map(Node::exprs).chain(outputs).flat_map(Expr::terms);
    node.nodes().any(is_secret)
        || terms.any(|term| match term {
            Expr::Subquery { query, .. } => {
                with_stack(|| keeps_secrets(&query.node, &query.outputs, env))
            }
            _ => false,
        })
}

/// Whether it asks the session for anything but its role.
fn asks_session(node: &Node, outputs: &[Expr]) -> bool {
    const OF_ROLE: [&str; 5] =
        ["current_user", "current_role", "session_user", "user", "pg_has_role"];
    node.nodes().flat_map(Node::exprs).chain(outputs).flat_map(Expr::terms).any(|term| match term {
        Expr::Host { name, .. } => !OF_ROLE.contains(&&**name),
        Expr::Subquery { query, .. } => with_stack(|| asks_session(&query.node, &query.outputs)),
        _ => false,
    })
}

fn stands_alone(term: &Expr) -> bool {
    term.slots().is_empty() && !term.is_volatile() && !term.any(|it| matches!(it, Expr::Held(_)))
}

/// Whether a cast or a call has a result for any values of its arguments.
fn is_total(term: &Expr) -> bool {
    const TOTAL: [&str; 17] = [
        "->",
        "->>",
        "#>",
        "#>>",
        "@>",
        "<@",
        "&&",
        "?",
        "?|",
        "?&",
        "btrim",
        "ltrim",
        "rtrim",
        "lower",
        "upper",
        "length",
        "cardinality",
    ];
    match term {
        Expr::Cast { cast, .. } => match (cast.from, cast.to) {
            (Type::Bytea | Type::Json | Type::Jsonb | Type::Array(_), _) => false,
            (_, Type::Text | Type::Varchar(None) | Type::Bpchar(None)) => true,
            (Type::Int2, Type::Int4) => true,
            (from, to) => from.is_integer() && [Type::Int8, Type::NUMERIC].contains(&to),
        },
        Expr::Quantified { test, .. } => matches!(test, Test::Compare(_)),
        // `JSON` is text, and is parsed for each call.
        Expr::Call { function, .. } => {
            TOTAL.contains(&function.name) && !function.args.contains(&Type::Json)
        }
        _ => false,
    }
}

fn takes_any_value(call: &AggregateCall) -> bool {
    never_fails(&call.function) || ["bool_and", "bool_or", "every"].contains(&call.function.name)
}

impl Planner<'_> {
    /// Whether a part that is the same for every row fails. If it asks the session, whether any can.
    /// Never in a policy: its conditions are not hers, and its failure would hide good rows in silence.
    pub(super) fn is_steered(self, node: &Node) -> bool {
        !self.is_of_policy && may_be_steered(node) && {
            let keeps_secrets = self.session.is_some_and(|env| keeps_secrets(node, &[], env));
            Self { keeps_secrets, ..self }.may_fail(
                node,
                &[],
                Slots::new(),
                asks_session(node, &[]),
            )
        }
    }

    fn may_fail(self, node: &Node, outputs: &[Expr], mut varying: Slots, by_row: bool) -> bool {
        varying.extend(node.filled());
        let mut exprs = node.nodes().flat_map(Node::exprs).chain(outputs);
        exprs.any(|expr| self.term_may_fail(expr, &varying, by_row))
            || node.nodes().any(|it| self.step_may_fail(it, by_row))
    }

    /// Whether it may refuse what its expressions give. Each kind must be shown not to.
    fn step_may_fail(self, node: &Node, by_row: bool) -> bool {
        let fails = |test: &dyn Fn(&Env) -> bool| self.session.is_none_or(test);
        let is_negative = |count: &Expr| match count.as_const() {
            Some(count) => count.as_int() < Some(0) && !count.is_null(),
            None if stands_alone(count) => fails(&|env| {
                !count.eval(&[], env).is_ok_and(|it| it.as_int().is_none_or(|it| it >= 0))
            }),
            None => by_row,
        };
        let call_may_fail = |WindowCall { function, frame, args, filter: _ }: &WindowCall| {
            use WindowFunction::*;
            let is_positive = |it: &Expr| it.as_const().and_then(Value::as_int) > Some(0);
            let is_total = match function {
                RowNumber | Rank | DenseRank | PercentRank | CumeDist => true,
                Lag | Lead | FirstValue | LastValue => true,
                Ntile | NthValue => args.last().is_some_and(is_positive),
                Aggregate(function) => never_fails(function),
            };
            by_row && !is_total
                || [&frame.start, &frame.end].into_iter().any(|edge| match edge {
                    Edge::Unbounded => false,
                    Edge::Rows { distance, .. } | Edge::Groups { distance, .. } => {
                        is_negative(distance) || by_row && distance.as_const().is_none()
                    }
                    Edge::Range { .. } => by_row,
                })
        };
        match node {
            Node::Generate(generator @ Generator { source, args, .. }) => match source {
                Source::Values | Source::Work => false,
                Source::Functions(all) if all.iter().all(|it| it.name == "unnest") => false,
                Source::Functions(_) if args.iter().all(stands_alone) => fails(&|env| {
                    try_generator(generator, env).map_or(true, |has_ended| by_row && !has_ended)
                }),
                Source::Functions(_) | Source::Virtual { .. } => by_row,
            },
            Node::Limit { offset, count, .. } => is_negative(offset) || is_negative(count),
            Node::Group { grouping, .. } => {
                by_row && !grouping.calls.iter().all(|(_, call)| takes_any_value(call))
            }
            Node::Window { window, .. } => window.calls.iter().any(|(_, call)| call_may_fail(call)),
            // Those are the positions of a history or a diff.
            Node::Scan(_) => by_row && !node.exprs().is_empty(),
            Node::Join(_) | Node::Compute { .. } | Node::Sort { .. } | Node::Number { .. } => false,
            Node::Fence(_) | Node::Append { .. } | Node::Recursive { .. } => false,
        }
    }

    fn term_may_fail(self, term: &Expr, varying: &Slots, by_row: bool) -> bool {
        let in_parts = || term.children().any(|it| self.term_may_fail(it, varying, by_row));
        let fails = || self.session.is_none_or(|env| term.eval(&[], env).is_err());
        with_stack(|| match term {
            // As a join, one of its rows that failed would put every row of the other side in doubt.
            Expr::Subquery { query, .. }
                if query.free.is_empty() && matches!(query.kind, SubqueryKind::Any(_)) =>
            {
                let may_fail =
                    |by_row| self.may_fail(&query.node, &query.outputs, varying.clone(), by_row);
                in_parts()
                    || match self.session {
                        Some(env) if (by_row || self.keeps_secrets) && !query.draws => {
                            may_fail(true) && query.fails_alone(env)
                        }
                        _ => may_fail(by_row),
                    }
            }
            Expr::Subquery { query, .. } if !query.free.is_empty() => {
                by_row && query.kind == SubqueryKind::Scalar
                    || in_parts()
                    || self.may_fail(&query.node, &query.outputs, varying.clone(), by_row)
            }
            Expr::Subquery { query, .. } => query.draws || fails(),
            _ if is_total(term) => in_parts(),
            Expr::Cast { .. } | Expr::Call { .. } | Expr::Host { .. } | Expr::Quantified { .. } => {
                let mut folded = term.clone();
                self.session.into_iter().for_each(|env| folded.fold(env));
                folded.has_failing_constant()
                    || by_row && folded.can_fail(varying)
                    || term.has_subquery() && (in_parts() || stands_alone(term) && fails())
            }
            _ => in_parts(),
        })
    }
}
