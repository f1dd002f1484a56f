//! Steps as text.

use std::sync::atomic::Ordering;

use daybook_catalog::Table;
use daybook_store::Reader;
use daybook_value::Text;
use itertools::Itertools;

use super::{JoinStep, Method, Op, Path, Step, Tail};
use crate::Expr;
use crate::exec::ScanPlan;
use crate::tree::{JoinKind, SortKey, Source, Versions};

/// `names` has each slot's name. With `counted`, the rows that each step gave are shown too.
pub(crate) fn explain(step: &Step, names: &[Text], counted: bool) -> Vec<String> {
    let printer = Printer { names };
    let (mut lines, mut pending) = (Vec::new(), vec![(step, 0_usize, counted)]);
    while let Some((step, depth, counted)) = pending.pop() {
        let (title, details, inputs) = printer.describe(&step.op);
        let arrow =
            if depth == 0 { String::new() } else { format!("{}->  ", " ".repeat(6 * depth - 4)) };
        let actual = if counted {
            format!(" (actual rows={})", step.seen.load(Ordering::Relaxed))
        } else {
            String::new()
        };
        lines.push(format!("{arrow}{title}  (rows={:.0}){actual}", step.rows.ceil()));
        let details = details.into_iter().filter(|(_, text)| !text.is_empty());
        lines.extend(
            details.map(|(label, text)| format!("{}{label}: {text}", " ".repeat(6 * depth + 2))),
        );
        // A merge reads its inner side itself, without counting.
        let merged = |input| matches!(&step.op, Op::Join(join) if matches!(join.method, Method::Merge) && std::ptr::eq(input, &join.inner));
        pending.extend(
            inputs.into_iter().rev().map(|input| (input, depth + 1, counted && !merged(input))),
        );
    }
    lines
}

struct Printer<'a> {
    names: &'a [Text],
}

/// A title, labelled details, and the steps below.
type Description<'s> = (String, Vec<(&'static str, String)>, Vec<&'s Step>);

impl Printer<'_> {
    fn list<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>, between: &str) -> String {
        exprs.into_iter().map(|expr| expr.show(self.names)).join(between)
    }

    fn keys(&self, keys: &[SortKey]) -> String {
        keys.iter()
            .map(|key| key.expr.show(self.names) + if key.descending { " DESC" } else { "" })
            .join(", ")
    }

    fn describe<'s>(&self, op: &'s Op) -> Description<'s> {
        let (title, details, inputs): (&str, _, Vec<&Step>) = match op {
            Op::Scan(scan) => return self.scan(scan),
            Op::Join(join) => return self.join(join),
            Op::Decode { input, scan, .. } => {
                return (format!("Decode {}", scan.table.name), vec![], vec![input]);
            }
            Op::OneRow => ("One Row", vec![], vec![]),
            Op::Generate { generator, .. } => match &generator.source {
                Source::Values => ("Values", vec![], vec![]),
                Source::Work if generator.args[0].has_subquery() => ("Shared Rows", vec![], vec![]),
                Source::Work => ("Last Round", vec![], vec![]),
                Source::Functions(all) => (
                    "Function Scan",
                    vec![("Function", all.iter().map(|f| f.name).join(", "))],
                    vec![],
                ),
                Source::Virtual { name, .. } => {
                    ("System Table Scan", vec![("Table", name.to_string())], vec![])
                }
            },
            Op::Filter { input, conditions } => {
                ("Filter", vec![("Condition", self.list(conditions, " AND "))], vec![input])
            }
            Op::Compute { input, assignments } => (
                "Compute",
                vec![("Values", self.list(assignments.iter().map(|(_, expr)| expr), ", "))],
                vec![input],
            ),
            Op::Group { input, grouping, .. } => {
                let keys = grouping.keys.iter().map(|slot| &self.names[slot.0]).join(", ");
                let merges = grouping.calls.iter().all(|(_, call)| call.merges());
                (
                    if merges { "Hash Aggregate" } else { "Sorted Aggregate" },
                    vec![("Group Key", keys)],
                    vec![input],
                )
            }
            Op::Window { input, window, .. } => (
                "Window",
                vec![
                    ("Partition", self.list(&window.partition, ", ")),
                    ("Order", self.keys(&window.order)),
                ],
                vec![input],
            ),
            Op::Sort { input, keys, distinct_on, first, .. } => {
                let first = first.map_or(String::new(), |first| first.to_string());
                let title = if distinct_on.is_some() { "Sort Distinct" } else { "Sort" };
                (title, vec![("Sort Key", self.keys(keys)), ("Keeps First", first)], vec![input])
            }
            // The other steps have a value from a row, which the reader may have no right to.
            Op::FirstPage { whole, .. } => ("Try First Rows", vec![], vec![whole]),
            Op::Limit { input, .. } => ("Limit", vec![], vec![input]),
            Op::Number { input, .. } | Op::Mark { input, .. } => {
                ("Number Rows", vec![], vec![input])
            }
            Op::Append { branches, .. } => {
                ("Append", vec![], branches.iter().map(|branch| &branch.step).collect())
            }
            Op::Recursive { seed, round, .. } => {
                ("Recursive Union", vec![], vec![&seed.step, &round.step])
            }
        };
        (title.to_owned(), details, inputs)
    }

    fn scan<'s>(&self, plan: &ScanPlan) -> Description<'s> {
        let (table, path) = (&plan.scan.table, &plan.path);
        let source = match &plan.scan.versions {
            Versions::Live if let Some(earlier) = &plan.scan.earlier => {
                format!("{} as of position {}", table.name, earlier.position())
            }
            Versions::Live => table.name.clone(),
            Versions::History(None) => format!("history({})", table.name),
            Versions::History(Some(start)) => {
                format!("history({}, {})", table.name, self.list([&**start].into_iter(), ""))
            }
            Versions::Diff(ends) => {
                format!("diff({}, {})", table.name, self.list(ends.iter(), ", "))
            }
        };
        let title = match &path.index {
            Some(index) => format!("Index Scan using {} on {source}", index.name),
            None if path.is_indirect() => format!("Union Scan on {source}"),
            None if path.is_unique => format!("Key Lookup on {source}"),
            None if path.narrows() => format!("Key Range on {source}"),
            None => format!("Full Scan on {source}"),
        };
        if let Some(shortcut) = &plan.shortcut {
            let walks = shortcut.walks.iter().map(|walk| {
                let index = walk.plan.path.index.as_ref().map_or("the key", |index| &index.name);
                let direction = if walk.descending { "backward" } else { "forward" };
                let key = self.key(table, &walk.plan.path);
                format!(
                    "{direction} along {index}{}{key}",
                    if key.is_empty() { "" } else { " where " }
                )
            });
            let details = vec![
                ("Walk", { walks }.join(", ")),
                ("Filter", self.list(&shortcut.walks[0].plan.filter, " AND ")),
            ];
            return (format!("First Rows of {source}"), details, vec![]);
        }
        let span = path.span.map(|span| format!("after {}, through {}", span.after, span.through));
        (
            title,
            vec![
                ("Key", self.key(table, path)),
                ("Positions", span.unwrap_or_default()),
                ("Filter", self.list(&plan.filter, " AND ")),
            ],
            vec![],
        )
    }

    fn key(&self, table: &Table, path: &Path) -> String {
        let names: Vec<_> = match &path.index {
            Some(index) => table.parts_of(index).collect(),
            None => table.parts_at(&table.key).collect(),
        };
        let part = |place: usize, op: &str, value: &Expr| {
            let op = if path.asks_for_null(place) { "IS" } else { op };
            format!("{} {op} {}", names[place].0, value.show(self.names))
        };
        let mut parts: Vec<_> =
            path.equal.iter().enumerate().map(|(place, value)| part(place, "=", value)).collect();
        match &path.tail {
            Tail::Any => {}
            Tail::Within(..) => parts.extend(
                path.bounds().map(|(op, value)| part(path.equal.len(), op.symbol(), value)),
            ),
            Tail::OneOf(array) => parts.push(part(path.equal.len(), "= ANY", array)),
            Tail::Like(pattern) => parts.push(part(path.equal.len(), "LIKE", pattern)),
            Tail::StoredRow(key) => parts.push(format!("_stored_row = {}", key.show(self.names))),
            Tail::Either(arms) => return arms.iter().map(|arm| self.key(table, arm)).join(" OR "),
        }
        parts.join(" AND ")
    }

    fn join<'s>(&self, join: &'s JoinStep) -> Description<'s> {
        let kind = match join.kind {
            JoinKind::Inner => "",
            JoinKind::Left => " Left",
            JoinKind::Semi => " Semi",
            JoinKind::Anti => " Anti",
        };
        let (method, keys) = match &join.method {
            Method::Loop => ("Nested Loop", String::new()),
            Method::Merge => ("Merge", String::new()),
            Method::Hash { outer_keys, inner_keys } => (
                "Hash",
                outer_keys
                    .iter()
                    .zip(inner_keys)
                    .map(|(outer, inner)| self.list([outer, inner], " = "))
                    .join(" AND "),
            ),
        };
        let details = vec![("Key", keys), ("Condition", self.list(&join.conditions, " AND "))];
        (format!("{method}{kind} Join"), details, vec![&join.outer, &join.inner])
    }
}
