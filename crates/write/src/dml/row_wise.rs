//! Statements that work row by row.
//!
//! Such a statement has a *driver*: a table that it scans once, and for each of whose rows it does
//! something that no other row of that table bears on. So it can be run on any portion of those rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::{Action, Catalog, Table};
use daybook_format::Space;
use daybook_query::{Bound, HostCall};
use daybook_value::{Result, SqlError};

use super::insert::Source;
use super::{Dml, Verb};

impl Dml {
    /// The table that it goes through, whatever else reads that.
    fn leading_table(&self) -> Option<&Arc<Table>> {
        match &self.verb {
            Verb::Update(_) | Verb::Delete(_) => Some(&self.rules.table),
            Verb::Insert(insert) => match &insert.source {
                Source::Query(query) => query.driver(),
                Source::Values(_) => None,
            },
        }
    }

    fn driver(&self, bound: &Bound) -> Option<&Arc<Table>> {
        let table = self.leading_table()?;
        // An insert has its target in scope too, which no query of the past can reach.
        let in_scope = usize::from(self.reads_past() && table.id == self.rules.table.id);
        (bound.scans_of(table.id) == 1 + in_scope).then_some(table)
    }

    /// Its driver, if a second run on some of those rows would write just what the first did for them.
    pub fn driver_for_mending(&self, bound: &Bound) -> Option<&Arc<Table>> {
        let is_repeatable = match &self.verb {
            Verb::Update(update) => !update.target.is_point() && update.assignments.draws_nothing(),
            Verb::Delete(delete) => !delete.target.is_point(),
            Verb::Insert(insert) => {
                insert.on_conflict.is_none()
                    && insert.layout.is_order_free()
                    && self.rules.table.primary_key().is_some()
            }
        };
        let is_plain = self.returning.columns.is_empty()
            && !bound.is_volatile
            && bound.virtual_tables.is_empty();
        self.driver(bound).filter(|_| is_repeatable && is_plain)
    }

    /// Its driver, unless one part could change what a later one does.
    pub fn driver_for_parts(&self, bound: &Bound, catalog: &Catalog) -> Result<&Arc<Table>> {
        const STAGE: &str = "Save what it reads there in another table first, and join to that.";
        let refuse = |what: &str, hint: &str| {
            Err(SqlError::unsupported(format_args!("{what}, in parts,")).with_hint(hint))
        };
        let target = &self.rules.table;
        let key = target.primary_key().map_or(&[][..], |(_, _, places)| places);
        let may_cascade = match &self.verb {
            Verb::Update(it) if it.assignments.places.iter().any(|it| key.contains(it)) => {
                let hint = "A row could move ahead and be changed again. Copy the rows to a new \
                            table in parts, with INSERT ... SELECT.";
                return refuse("an UPDATE of the primary key", hint);
            }
            Verb::Insert(it) if it.on_conflict.as_ref().is_some_and(|on| on.updates()) => {
                let hint = "Two parts could update one row. Run UPDATE ... FROM in parts, and then \
                            the INSERT with ON CONFLICT DO NOTHING.";
                return refuse("ON CONFLICT DO UPDATE", hint);
            }
            Verb::Update(update) => self.rules.is_referred_to(&update.assignments.places),
            Verb::Delete(_) => true,
            Verb::Insert(_) => false,
        };
        if !self.returning.columns.is_empty() {
            return refuse("RETURNING", "Leave it out, and read the changes with diff().");
        }
        if !bound.virtual_tables.is_empty() {
            return refuse("reading a system table", STAGE);
        }
        if let Some(call) = bound.host_calls.iter().find(|call| may_see_earlier_parts(call)) {
            let hint =
                "Later parts could get other results. Call it first, and write in its value.";
            return refuse(&format!("this call of {}()", call.name), hint);
        }
        // Nothing that it reads may be in a table that it changes, but for the row in hand.
        let mut changed =
            if may_cascade { reached_from(catalog, target.id) } else { BTreeSet::new() };
        let cascades_to_itself = !changed.insert(target.id);
        // A policy would be shown only a part's portion of the leading table.
        let is_in_play = |table| {
            changed.contains(&table) || self.leading_table().is_some_and(|it| it.id == table)
        };
        if let Some(used) = bound.guards.lookups.iter().find(|used| is_in_play(used.id)) {
            let hint = "The statement changes that table, or goes through it. Call it as a role \
                        that is exempt from the policy, with a WHERE for the rows that are meant.";
            return refuse(&format!("a policy that reads \"{}\"", used.name), hint);
        }
        let mut read = bound.relations.iter().filter(|_| !self.reads_past());
        if cascades_to_itself || read.any(|used| changed.contains(&used.id)) {
            let hint = format!("Later parts would see what earlier ones did. {STAGE}");
            return refuse("reading a table that the statement or its cascades change", &hint);
        }
        self.driver(bound).map_or_else(
            || {
                let hint = "Its FROM must start with a table that it reads only there. It can have \
                            no aggregate, DISTINCT, window, ORDER BY, LIMIT, set operation or FULL \
                            JOIN over that table. Or send several INSERTs, each for a range of values.";
                refuse("an INSERT that does not go through one table row by row", hint)
            },
            Ok,
        )
    }

    fn reads_past(&self) -> bool {
        matches!(&self.verb, Verb::Insert(insert) if insert.is_from_past)
    }
}

fn may_see_earlier_parts(HostCall { schema, name, about }: &HostCall) -> bool {
    match (schema.as_deref(), name.as_str()) {
        (Some("daybook"), name) => !["cluster_version", "table_id", "table_name"].contains(&name),
        (_, "current_setting") => {
            about.as_ref().is_none_or(|it| it.eq_ignore_ascii_case("daybook.position"))
        }
        (_, name) => ["pg_export_snapshot", "pg_sequence_last_value"].contains(&name),
    }
}

/// The tables that foreign keys' actions can write, once rows of `table` change or go.
fn reached_from(catalog: &Catalog, table: Space) -> BTreeSet<Space> {
    let acts = |action| matches!(action, Action::Cascade | Action::SetNull);
    let (mut reached, mut parents) = (BTreeSet::new(), vec![table]);
    while let Some(parent) = parents.pop() {
        for child in catalog.tables() {
            let mut keys = child.foreign_keys.iter().filter(|key| key.parent == parent);
            if keys.any(|key| acts(key.on_delete) || acts(key.on_update))
                && reached.insert(child.id)
            {
                parents.push(child.id);
            }
        }
    }
    reached
}
