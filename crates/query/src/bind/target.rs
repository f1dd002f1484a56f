//! The tables that a write or a definition puts in scope itself, and the rows of one that it picks.

use std::sync::Arc;

use daybook_catalog::Table;
use daybook_value::{Result, SqlError};
use sqlparser::ast;

use super::scope::Scope;
use super::{Binder, ColumnUse, check_depth};
use crate::expr::slots_of;
use crate::tree::{Join, JoinKind, Member, Node, Versions};
use crate::{TableSlots, Target};

impl Binder<'_> {
    /// Puts a table's columns in scope, in the next free slots.
    pub fn add_table(&mut self, table: &Arc<Table>, alias: &str) -> Result<TableSlots> {
        let (scan, scope) = self.scan(table, alias, Versions::Live)?;
        self.level()
            .scope
            .extend(scope.in_schema((alias == table.name).then_some(&table.schema)))?;
        self.tables.push(scan.clone());
        Ok(scan.slots)
    }

    /// The same, for a second row of a table, as in `excluded.drug`. A bare name could mean either,
    /// except that of a hidden column.
    pub fn add_qualified_table(&mut self, table: &Arc<Table>, alias: &str) -> Result<TableSlots> {
        let (scan, mut scope) = self.scan(table, alias, Versions::Live)?;
        scope.columns.retain(|column| !column.hidden);
        self.level().scope.extend(scope)?;
        Ok(scan.slots)
    }

    /// Takes the table of [`Binder::add_qualified_table`] out of scope again.
    pub fn remove_qualified_table(&mut self, alias: &str) {
        let Scope { tables, columns } = &mut self.level().scope;
        for table in tables.extract_if(.., |table| table.name == alias) {
            let own = slots_of(table.columns.iter().map(|column| &column.value.expr));
            columns.retain(|column| !column.value.expr.reads_any(&own));
        }
    }

    /// Notes that the statement compares these columns of an added table.
    pub fn use_columns(&mut self, table: &Table, places: &[usize]) {
        let cells = places.iter().map(|&place| table.columns[place].cell);
        self.columns.extend(cells.map(|cell| ColumnUse { table: table.id, cell, through: None }));
    }

    /// Binds the rows of an added table that a statement picks. The tables of `from` stay in scope.
    pub fn target(
        &mut self,
        table: TableSlots,
        from: &[ast::TableWithJoins],
        selection: Option<&ast::Expr>,
    ) -> Result<Target> {
        let scan = self.tables.iter().find(|scan| scan.slots == table).cloned();
        let mut scan = scan.ok_or_else(|| SqlError::internal("the target was never added"))?;
        scan.bind_indexes(self.catalog)?;
        let mark = self.history_mark();
        let (others, scope) = self.apart(0, |binder| binder.bind_from(from))?;
        let needed = slots_of(scope.visible().map(|column| &column.value.expr));
        self.level().scope.extend(scope)?;
        // Spare slots are taken only for a real join, so that a lookup's row stays short.
        let ordinal = if from.is_empty() { table.key() } else { self.new_slot("row")? };
        let first =
            Member { node: Node::Scan(scan), kind: JoinKind::Inner, on: Vec::new(), ordinal };
        let mut join = Join { members: vec![first], filter: others.filter };
        join.members.extend(others.members);
        if let Some(selection) = selection {
            join.filter.extend(self.condition(selection)?.conjuncts());
            self.note_floors(mark, &join.filter);
        }
        let node = Node::Join(join);
        check_depth(node.depth())?;
        self.has_steps_that_draw |= node.draws();
        Target::new(node, table, needed, self.width())
    }
}
