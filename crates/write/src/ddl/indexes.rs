//! Creating and renaming indexes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use daybook_catalog::{Computed, Constraint, Index, IndexNotes, IndexPart, QualifiedName, Table};
use daybook_format::Space;
use daybook_query::{Yield, identifier, implied_name};
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState, Type};
use sqlparser::ast;

use super::backfill::{self, Build};
use super::formulas::unnested;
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
    pub computed: Option<Arc<Computed>>,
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
        let (mut wanted, mut columns) = (Self::including(table, written, include)?, Vec::new());
        for column in written {
            let (ast::Expr::Identifier(name), is_descending) = taken_apart(column)? else {
                return Err(SqlError::unsupported(format_args!("a key over {column}"))
                    .with_hint("Use CREATE UNIQUE INDEX."));
            };
            let place = names::place(table, &identifier(name))?;
            wanted.take_type(columns.len(), column, table.columns[place].ty)?;
            wanted.descending.extend(is_descending.then_some(place));
            columns.push(identifier(name));
        }
        Ok(Self { columns: names::places(table, columns)?, ..wanted })
    }

    fn including(
        table: &Table,
        written: &[ast::IndexColumn],
        include: &[ast::Ident],
    ) -> Result<Self> {
        let count = written.len() + include.len();
        limits::check(count, MAX_KEY_COLUMNS, "a key or an index", "columns")?;
        let place = |name| names::place(table, &identifier(name));
        Ok(Self { included: include.iter().map(place).collect::<Result<_>>()?, ..Self::default() })
    }

    fn take_type(&mut self, position: usize, column: &ast::IndexColumn, ty: Type) -> Result<()> {
        if !ty.is_keyable() {
            return Err(SqlError::unsupported(format_args!("a key or an index on type {ty}"))
                .with_hint("Store the value as numeric, text or jsonb."));
        }
        if let Some(class) = &column.operator_class {
            self.classes.extend(class_name(class, ty)?.map(|name| (position, name)));
        }
        Ok(())
    }

    /// What an index without a name is called after.
    fn stem(&self, table: &Table) -> String {
        let parts = match &self.computed {
            Some(computed) => computed.parts.iter().map(|part| &*part.name).collect(),
            None => names::column_names(table, &self.columns),
        };
        [vec![&*table.name], parts, names::column_names(table, &self.included)].concat().join("_")
    }

    pub fn all_places(&self) -> Vec<usize> {
        [&self.columns[..], &self.included].concat()
    }

    pub fn notes(&self, table: &Table) -> IndexNotes {
        let included = self.included.iter().map(|&place| table.columns[place].cell).collect();
        IndexNotes { included, ..IndexNotes::default() }
    }

    pub fn is_unfinished(&self, index: &Index) -> bool {
        !index.valid
            && index.columns == self.columns
            && index.unique == self.unique
            && index.computed == self.computed
    }
}

/// Its expression, and whether it is `DESC`.
fn taken_apart(column: &ast::IndexColumn) -> Result<(&ast::Expr, bool)> {
    use ast::OrderBySort::{Asc, Desc};
    let ast::OrderByExpr {
        expr,
        options: ast::OrderByOptions { sort: sort @ (None | Some(Asc | Desc)), nulls_first: None },
        with_fill: None,
    } = &column.column
    else {
        return Err(SqlError::unsupported(format_args!("indexing {column}")));
    };
    Ok((unnested(expr), *sort == Some(Desc)))
}

/// Text is always ordered by its bytes, which is what the classes for patterns ask for.
/// `None` for the one that `pg_opclass` shows, and that drizzle-kit therefore sends back.
fn class_name(class: &ast::ObjectName, ty: Type) -> Result<Option<String>> {
    let (_, name) = names::split(class)?;
    match (name.as_str(), ty) {
        ("text_pattern_ops" | "varchar_pattern_ops", Type::Text | Type::Varchar(_)) => {
            Ok(Some(name))
        }
        ("default_ops", _) => Ok(None),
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
            predicate,
            index_options,
            alter_options,
        } = create
        else {
            return Err(SqlError::unsupported("NULLS NOT DISTINCT, or a method other than btree,"));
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
        let is_name = |it| matches!(taken_apart(it), Ok((ast::Expr::Identifier(_), _)));
        let wanted = match predicate {
            None if columns.iter().all(is_name) => Wanted::over(&table, columns, include)?,
            _ => self.computed_index(&table, create)?,
        };
        let wanted = Wanted { unique, concurrently, ..wanted };
        let name = name.as_ref().map(names::bare).transpose()?;

        // The same statement again finishes a build that was interrupted.
        let is_named = |index: &Index| name.as_ref().is_none_or(|name| *name == index.name);
        if let Some(index) = table.indexes.iter().find(|i| is_named(i) && wanted.is_unfinished(i)) {
            let space = index.space;
            return self.resume_build(table, space, &wanted);
        }
        let name = name.unwrap_or_else(|| {
            names::numbered(&wanted.stem(&table), "idx", |name| {
                self.catalog.is_taken(&table.schema, name)
            })
        });
        if self.catalog.is_taken(&table.schema, &name) {
            self.check_no_type(&QualifiedName::new(&table.schema, &name))?;
            return self.skip_if(*if_not_exists, already_exists(&name));
        }
        names::check_new(&name)?;
        self.add_index(table, name, wanted)
    }

    fn computed_index(&self, table: &Table, create: &ast::CreateIndex) -> Result<Wanted> {
        let mut wanted = Wanted::including(table, &create.columns, &create.include)?;
        let (mut parts, mut read) = (Vec::<IndexPart>::new(), BTreeSet::new());
        let mut formula_of = |written, kind| {
            let (formula, bound) = self.formula(table, written, kind)?;
            read.extend(bound.places);
            Ok::<_, SqlError>((formula, bound.ty))
        };
        for column in &create.columns {
            let (written, descending) = taken_apart(column)?;
            let (formula, ty) = formula_of(written, Yield::IndexPart)?;
            wanted.take_type(parts.len(), column, ty)?;
            let stem = implied_name(written).unwrap_or_else(|| "expr".to_owned());
            let mut names = [stem.clone()].into_iter().chain((1..).map(|n| format!("{stem}{n}")));
            let name = names.find(|name| parts.iter().all(|part| part.name != *name));
            let name = name.expect("there are more numbers than parts");
            parts.push(IndexPart { formula, ty, name, descending });
        }
        let predicate = create.predicate.as_ref().map(|it| formula_of(it, Yield::Condition));
        let predicate = predicate.transpose()?.map(|(formula, _)| formula);
        let computed = Some(Arc::new(Computed { parts, predicate }));
        Ok(Wanted { columns: read.into_iter().collect(), computed, ..wanted })
    }

    pub(super) fn add_index(
        &mut self,
        mut table: Table,
        name: String,
        wanted: Wanted,
    ) -> Result<()> {
        limits::check(table.indexes.len() + 1, MAX_INDEXES, "a table", "indexes")?;
        let space = self.new_space()?;
        table.indexes.push(Index {
            space,
            name,
            columns: wanted.columns.clone(),
            computed: wanted.computed.clone(),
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
            let covers_past =
                self.is_new(table.id) || backfill::at_once(self.run, &self.catalog, &table, space)?;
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
