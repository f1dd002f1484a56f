//! Creating and renaming indexes.

use std::collections::BTreeMap;

use daybook_catalog::{Constraint, Index, IndexNotes, QualifiedName, Table};
use daybook_format::Space;
use daybook_query::identifier;
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState, Type};
use sqlparser::ast;

use super::backfill::{self, Build};
use super::{Editor, already_exists};
use crate::errors::refuse_if;
use crate::limits::{self, MAX_INDEXES, MAX_KEY_COLUMNS};
use crate::names;

/// A table of about this many versions, or fewer, is indexed by the statement itself.
const SMALL_TABLE: u64 = 1000;

/// An index that a statement asks for.
#[derive(Default)]
pub(super) struct Wanted {
    pub columns: Vec<usize>,
    pub descending: Vec<usize>,
    pub classes: BTreeMap<usize, String>,
    pub included: Vec<usize>,
    pub unique: bool,
    pub constraint: Option<Constraint>,
    /// Build it in the statement's transaction, however large the table.
    pub at_once: bool,
    /// Build it after the commit, however small the table.
    pub concurrently: bool,
}

impl Wanted {
    pub fn over(
        table: &Table,
        written: &[ast::IndexColumn],
        include: &[ast::Ident],
    ) -> Result<Self> {
        limits::check(
            written.len() + include.len(),
            MAX_KEY_COLUMNS,
            "a key or an index",
            "columns",
        )?;
        let (mut columns, mut descending, mut classes) = (Vec::new(), Vec::new(), BTreeMap::new());
        for column in written {
            let ast::IndexColumn {
                column:
                    ast::OrderByExpr {
                        expr: ast::Expr::Identifier(name),
                        options:
                            ast::OrderByOptions {
                                sort:
                                    sort @ (None | Some(ast::OrderBySort::Asc | ast::OrderBySort::Desc)),
                                nulls_first: None,
                            },
                        with_fill: None,
                    },
                operator_class,
            } = column
            else {
                return Err(SqlError::unsupported(format_args!("indexing {column}"))
                    .with_hint("Keep the value in a column of its own, and index that."));
            };
            let ty = table.columns[names::place(table, &identifier(name))?].ty;
            if !ty.is_keyable() {
                return Err(SqlError::unsupported(format_args!("a key or an index on type {ty}"))
                    .with_hint("Store the value as numeric, text or jsonb."));
            }
            if let Some(class) = operator_class {
                classes.insert(columns.len(), class_name(class, ty)?);
            }
            if *sort == Some(ast::OrderBySort::Desc) {
                descending.push(names::place(table, &identifier(name))?);
            }
            columns.push(identifier(name));
        }
        let place = |name| names::place(table, &identifier(name));
        let included = include.iter().map(place).collect::<Result<_>>()?;
        let columns = names::places(table, columns)?;
        Ok(Self { columns, descending, classes, included, ..Self::default() })
    }

    pub fn all_places(&self) -> Vec<usize> {
        [&self.columns[..], &self.included].concat()
    }

    pub fn notes(&self, table: &Table) -> IndexNotes {
        let included = self.included.iter().map(|&place| table.columns[place].cell).collect();
        IndexNotes { included, ..IndexNotes::default() }
    }

    pub fn is_unfinished(&self, index: &Index) -> bool {
        !index.valid && index.columns == self.columns && index.unique == self.unique
    }
}

/// Text is always ordered by its bytes, which is what the classes for patterns ask for.
fn class_name(class: &ast::ObjectName, ty: Type) -> Result<String> {
    let (_, name) = names::split(class)?;
    match (name.as_str(), ty) {
        ("text_pattern_ops" | "varchar_pattern_ops", Type::Text | Type::Varchar(_)) => Ok(name),
        _ => Err(SqlError::unsupported(format_args!("the operator class {class} for {ty}"))),
    }
}

impl Editor<'_, '_> {
    pub(super) fn create_index(&mut self, create: &ast::CreateIndex) -> Result<()> {
        let ast::CreateIndex {
            name,
            table_name,
            using: None | Some(ast::IndexType::BTree),
            columns,
            unique,
            concurrently,
            r#async: false,
            if_not_exists,
            include,
            nulls_distinct: None | Some(true),
            with,
            predicate: None,
            index_options,
            alter_options,
        } = create
        else {
            let kinds = "a partial index, NULLS NOT DISTINCT, or a method other than btree";
            return Err(SqlError::unsupported(kinds).with_hint(
                "Index all the rows. For uniqueness among some, index a column that is NULL in the rest.",
            ));
        };
        let is_plain = with.is_empty() && index_options.is_empty() && alter_options.is_empty();
        refuse_if(!is_plain, "this index option")?;
        if *concurrently && !self.run.alone {
            let message = "CREATE INDEX CONCURRENTLY cannot run inside a transaction block";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        let table = Table::clone(self.table_named(table_name)?);
        self.require_owner(table.id, &table.name)?;
        let (unique, concurrently) = (*unique, *concurrently);
        let wanted = Wanted { unique, concurrently, ..Wanted::over(&table, columns, include)? };
        let name = name.as_ref().map(names::bare).transpose()?;

        // The same statement again finishes a build that was interrupted.
        let is_named = |index: &Index| name.as_ref().is_none_or(|name| *name == index.name);
        if let Some(index) = table.indexes.iter().find(|i| is_named(i) && wanted.is_unfinished(i)) {
            let space = index.space;
            return self.resume_build(table, space, &wanted);
        }
        let name = name.unwrap_or_else(|| {
            names::invent(&table, &wanted.all_places(), "idx", |name| {
                self.catalog.is_taken(&table.schema, name)
            })
        });
        if self.catalog.is_taken(&table.schema, &name) {
            return self.skip_if(*if_not_exists, already_exists(&name));
        }
        names::check_new(&name)?;
        self.add_index(table, name, wanted)
    }

    pub(super) fn add_index(
        &mut self,
        mut table: Table,
        name: String,
        wanted: Wanted,
    ) -> Result<()> {
        limits::check(table.indexes.len() + 1, MAX_INDEXES, "a table", "indexes")?;
        if !wanted.included.is_empty() {
            self.require_schemas()?;
        }
        let space = self.new_space()?;
        table.indexes.push(Index {
            space,
            name,
            columns: wanted.columns.clone(),
            descending: wanted.descending.clone(),
            classes: wanted.classes.clone(),
            unique: wanted.unique,
            constraint: wanted.constraint,
            valid: false,
            unfinished_at: None,
            covers_past: false,
            resumed: 0,
            notes: wanted.notes(&table),
        });
        self.build(table, space, &wanted)
    }

    pub(super) fn resume_build(
        &mut self,
        mut table: Table,
        space: Space,
        wanted: &Wanted,
    ) -> Result<()> {
        for index in table.indexes.iter_mut().filter(|index| index.space == space) {
            index.resumed = index.resumed.wrapping_add(1);
        }
        self.build(table, space, wanted)
    }

    /// Fills an index now, or leaves it for after the commit, and puts its table in the catalog.
    fn build(&mut self, mut table: Table, space: Space, wanted: &Wanted) -> Result<()> {
        // Other statements of the transaction may rely on uniqueness, or must fail with it.
        let at_once = self.is_new(table.id) || wanted.at_once || (wanted.unique && !self.run.alone);
        let is_small = self.run.txn.estimate(&table.space().range())? <= SMALL_TABLE;
        if at_once || (is_small && !wanted.concurrently) {
            let covers_past = self.is_new(table.id) || backfill::at_once(self.run, &table, space)?;
            for index in table.indexes.iter_mut().filter(|index| index.space == space) {
                (index.valid, index.covers_past) = (true, covers_past);
                index.unfinished_at = (index.resumed > 0).then(|| self.run.txn.position());
            }
        } else {
            let resumed = table.index(space).map_or(0, |index| index.resumed);
            let build =
                Build { table: table.id, index: space, resumed, is_required: wanted.unique };
            self.follow_up().builds.push(build);
        }
        self.catalog.put_relation(table);
        Ok(())
    }

    pub(super) fn alter_index(
        &mut self,
        name: &ast::ObjectName,
        operation: &ast::AlterIndexOperation,
    ) -> Result<()> {
        let ast::AlterIndexOperation::RenameIndex { index_name } = operation;
        let (old, new) = (self.existing(name, false)?, names::bare(index_name)?);
        let mut table = self.table_with_index(&old).ok_or_else(|| names::no_relation(&old))?;
        self.require_owner(table.id, &old.name)?;
        self.check_free(&old.schema, &new)?;
        let indexes = table.indexes.iter_mut().map(|index| &mut index.name);
        for name in indexes.chain([&mut table.key_name]).filter(|name| **name == old.name) {
            name.clone_from(&new);
        }
        self.catalog.put_relation(table);
        Ok(())
    }

    /// A copy of the table whose index or key has this name.
    pub(super) fn table_with_index(
        &self,
        QualifiedName { schema, name }: &QualifiedName,
    ) -> Option<Table> {
        let table = self.catalog.table_with_part(schema, name)?;
        let has_it =
            table.key_name == *name || table.indexes.iter().any(|index| index.name == *name);
        has_it.then(|| Table::clone(table))
    }
}
