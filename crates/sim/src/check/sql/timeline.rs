//! The tables at every position, and the answers to queries.

use std::collections::{BTreeMap, BTreeSet};

use daybook_format::Position;

use super::tables::{Row, Table, TableId, Tables};
use super::views::{BASE, hour};
use crate::sql::step::{Name, PADDED_KEYS, Query, Role, other};
use crate::sql::views::{Policy, UTC};
use crate::sql::{LONG, Lines, NULL};

pub struct Timeline {
    /// The tables after each client's entry, from the origin.
    states: Vec<(Position, Tables)>,
    /// The horizon that each entry has set.
    pub horizons: BTreeMap<Position, Position>,
}

impl Timeline {
    pub fn new(charts: i64) -> Self {
        Self { states: vec![(Position::ORIGIN, Tables::new(charts))], horizons: BTreeMap::new() }
    }

    pub fn push(&mut self, position: Position, mut tables: Tables) {
        tables.commit_at(position);
        self.states.push((position, tables));
    }

    fn place(&self, position: Position) -> usize {
        self.states.partition_point(|(since, _)| *since <= position) - 1
    }

    pub fn at(&self, position: Position) -> &Tables {
        &self.states[self.place(position)].1
    }

    /// Every state from one position to another, each with the position that made it.
    pub fn span(&self, from: Position, to: Position) -> &[(Position, Tables)] {
        &self.states[self.place(from.min(to))..=self.place(to)]
    }

    /// `tables` are those of position `at`, with the reader's own changes.
    pub fn answer(&self, name: Name, query: Query, tables: &Tables, at: Position) -> Lines {
        let table = tables.named(name);
        let rows = table.rows.iter();
        match query {
            Query::All => rows
                .map(|(id, Row { n, cells: [third, fourth], .. })| {
                    format!("{id}\t{n}\t{third}\t{fourth}")
                })
                .collect(),
            Query::Padded => {
                let few = table.rows.range(..PADDED_KEYS);
                few.map(|(id, row)| format!("{id}\t{}\t{LONG}", row.n)).collect()
            }
            Query::Row(id) => Vec::from_iter(table.rows.get(&id).map(|row| {
                let (x, y) = (table.cell(row, "x"), table.cell(row, "y"));
                format!("{}\t{x}\t{y}\t{}", row.n, or_null(row.position))
            })),
            Query::Matching(n) => {
                rows.filter(|(_, row)| row.n == n).map(|(id, _)| id.to_string()).collect()
            }
            Query::Sum => vec![format!("{}\t{}", rows.len(), table.sum())],
            Query::Join => {
                let right = tables.named(other(name));
                let x = |id| Some(right.cell(right.rows.get(id)?, "x"));
                rows.filter_map(|(id, row)| Some(format!("{id}\t{}\t{}", row.n, x(id)?))).collect()
            }
            Query::History { start, n } => self.history(table.id, start, at, n),
            Query::Diff(from, to) => self.diff(table.id, from, to),
            Query::Feed(from) => self.feed(name, from, at),
            Query::Hours(zone) => {
                let midnight = hour(-zone.offset_hours, UTC);
                rows.map(|(id, row)| format!("{id}\t{}\t{midnight}", hour(row.n, zone))).collect()
            }
            Query::Through(_) => unreachable!("{name} is a plain table"),
        }
    }

    fn history(&self, table: TableId, start: Position, at: Position, n: Option<i64>) -> Lines {
        let initial = self.at(start).with_id(table).rows.iter();
        let mut versions =
            Vec::from_iter(initial.map(|(&id, row)| (id, row.position, row.n, "initial")));
        for [(_, old), (position, new)] in self.span(start, at).array_windows() {
            for (id, old, new) in pairs(old.with_id(table), new.with_id(table)) {
                if old.map(|row| row.position) != new.map(|row| row.position) {
                    let (n, op) = outcome(old, new);
                    versions.push((id, Some(*position), n, op));
                }
            }
        }
        versions.retain(|version| n.is_none_or(|n| version.2 == n));
        versions.sort_unstable();
        versions
            .iter()
            .map(|(id, at, n, op)| format!("{id}\t{n}\t{}\t{op}", or_null(*at)))
            .collect()
    }

    fn diff(&self, table: TableId, from: Position, to: Position) -> Lines {
        let values = |row: Option<&Row>| row.map(|row| (row.n, row.cells));
        pairs(self.at(from).with_id(table), self.at(to).with_id(table))
            .filter(|(_, old, new)| values(*old) != values(*new))
            .map(|(id, old, new)| (id, outcome(old, new)))
            .map(|(id, (n, op))| format!("{id}\t{n}\t{op}"))
            .collect()
    }

    fn feed(&self, name: Name, from: Position, at: Position) -> Lines {
        let mut lines = Lines::new();
        for [(_, before), (position, after)] in self.span(from, at).array_windows() {
            let (before, after) = (before.named(name), after.named(name));
            let version =
                |table: &Table, row: &Row| (row.position, ["x", "y"].map(|it| table.cell(row, it)));
            for (id, old, new) in pairs(before, after) {
                let mut give = |old: Option<&Row>, new: Option<&Row>| {
                    let versions =
                        [old.map(|it| version(before, it)), new.map(|it| version(after, it))];
                    if versions[0] != versions[1] {
                        let [was, is] = versions.map(|it| or_null(it.map(|(_, [x, _])| x)));
                        lines.push(format!(
                            "{position}\t{id}\t{}\t{was}\t{is}",
                            outcome(old, new).1
                        ));
                    }
                };
                if (before.id, before.moves) == (after.id, after.moves) {
                    give(old, new);
                } else {
                    give(old, None);
                    give(None, new);
                }
            }
        }
        lines
    }

    pub fn has_altered_policy(&self, from: Position, to: Position) -> bool {
        let mut states = self.span(from, to).array_windows();
        states.any(|[(_, old), (_, new)]| {
            (old.policy, old.policy_zone) != (new.policy, new.policy_zone)
        })
    }

    /// Whether the policy, or the table that it may look up, has changed between these.
    pub fn has_moved_policy(&self, from: Position, to: Position) -> bool {
        let mut states = self.span(from, to).array_windows();
        self.has_altered_policy(from, to)
            || states.any(|[(_, old), (_, new)]| old.with_id(BASE) != new.with_id(BASE))
    }

    /// Whether the policy looked up rows at `from`, and the horizon had passed that by `to`.
    pub fn has_expired_lookups(&self, from: Position, to: Position) -> bool {
        matches!(self.at(from).policy, Policy::InLow | Policy::InSound)
            && self.horizons.range(..=to).next_back().is_some_and(|(_, &horizon)| from < horizon)
    }

    /// Whether the clerk has lost `SELECT` on one of these tables, between these positions.
    pub fn has_revoked(&self, from: Position, to: Position, tables: &[TableId]) -> bool {
        self.span(from, to).array_windows().any(|[(_, old), (_, new)]| {
            tables
                .iter()
                .any(|&id| old.with_id(id).clerk_may_read && !new.with_id(id).clerk_may_read)
        })
    }

    /// Whether the role could not read some table, at any time between these.
    pub fn has_lacked_select(&self, role: Role, from: Position, to: Position) -> bool {
        let mut states = self.span(from, to).iter();
        role == Role::Clerk
            && states.any(|(_, tables)| (0..2).any(|id| !tables.with_id(id).clerk_may_read))
    }
}

/// Each key that either has, with its row in both. None if they are one table.
fn pairs<'a>(
    old: &'a Table,
    new: &'a Table,
) -> impl Iterator<Item = (i64, Option<&'a Row>, Option<&'a Row>)> {
    let all = old.rows.keys().chain(new.rows.keys()).copied();
    let keys = if std::ptr::eq(old, new) { BTreeSet::new() } else { all.collect() };
    keys.into_iter().map(|id| (id, old.rows.get(&id), new.rows.get(&id)))
}

/// The `n` that a change shows, and its `_op`.
fn outcome(old: Option<&Row>, new: Option<&Row>) -> (i64, &'static str) {
    match (old, new) {
        (None, Some(new)) => (new.n, "insert"),
        (Some(_), Some(new)) => (new.n, "update"),
        (Some(old), None) => (old.n, "delete"),
        (None, None) => unreachable!("a change has a row"),
    }
}

fn or_null(value: Option<impl ToString>) -> String {
    value.map_or(NULL.into(), |value| value.to_string())
}
