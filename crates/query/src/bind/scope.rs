//! Which names mean which values.

use daybook_catalog::{PUBLIC, SYSTEM_SCHEMAS, split_name};
use daybook_format::Space;
use daybook_value::{Result, SetFunction, SqlError, SqlState, Type};
use sqlparser::ast;

use super::{Binder, ColumnUse, Typed};
use crate::expr::slots_of;
use crate::tree::{AggregateCall, Window};
use crate::{Expr, OutputColumn, Slot, Slots, TableSlots, identifier};

/// Those of PostgreSQL that name a row's place or transaction.
const SYSTEM_COLUMNS: [&str; 5] = ["ctid", "xmin", "xmax", "cmin", "cmax"];

#[derive(Clone, Debug)]
pub(super) struct Column {
    pub name: String,
    pub value: Typed,
    /// Left out of `*`.
    pub hidden: bool,
}

impl Column {
    pub fn new(name: impl Into<String>, value: Typed) -> Self {
        Self { name: name.into(), value, hidden: false }
    }

    pub fn in_slot(name: impl Into<String>, slot: Slot, ty: Type) -> Self {
        Self::new(name, Typed { expr: Expr::Slot(slot), ty })
    }

    pub fn output(&self) -> OutputColumn {
        OutputColumn { name: self.name.clone(), ty: self.value.ty }
    }
}

/// An item of a FROM clause.
#[derive(Clone, Debug)]
pub(super) struct NamedTable {
    pub name: String,
    /// Set if it is a stored relation with no alias.
    pub schema: Option<String>,
    pub columns: Vec<Column>,
    /// Set if its rows are a table's, or its versions.
    pub table: Option<Space>,
    /// Set if its rows are a table's live ones.
    pub slots: Option<TableSlots>,
    /// A table's slots, and those of its primary key, which decide all the others.
    pub key: Option<(TableSlots, Vec<Slot>)>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Scope {
    /// What `table.column` finds.
    pub tables: Vec<NamedTable>,
    /// What a bare name finds, in the order of `*`. A column of `USING` is here once.
    pub columns: Vec<Column>,
}

impl Scope {
    /// One item, renamed by its alias if it has one.
    pub fn of(
        name: &str,
        mut columns: Vec<Column>,
        alias: Option<&ast::TableAlias>,
    ) -> Result<Self> {
        let name = alias.map_or_else(|| name.to_owned(), |alias| identifier(&alias.name));
        if let Some(alias) = alias {
            rename(&mut columns, alias)?;
        }
        let table = (!name.is_empty()).then(|| NamedTable {
            name,
            schema: None,
            columns: columns.clone(),
            table: None,
            slots: None,
            key: None,
        });
        Ok(Self { tables: table.into_iter().collect(), columns })
    }

    pub fn in_schema(mut self, schema: Option<&str>) -> Self {
        self.tables.iter_mut().for_each(|table| table.schema = schema.map(str::to_owned));
        self
    }

    pub fn extend(&mut self, other: Self) -> Result<()> {
        if let Some(twice) =
            other.tables.iter().find(|new| self.tables.iter().any(|it| it.clashes_with(new)))
        {
            let message = format!("table name \"{}\" specified more than once", twice.name);
            return Err(SqlError::new(SqlState::DUPLICATE_ALIAS, message));
        }
        self.tables.extend(other.tables);
        self.columns.extend(other.columns);
        Ok(())
    }

    pub fn visible(&self) -> impl Iterator<Item = &Column> {
        self.columns.iter().filter(|column| !column.hidden)
    }
}

impl NamedTable {
    fn clashes_with(&self, other: &Self) -> bool {
        let schemas = self.schema.as_ref().zip(other.schema.as_ref());
        self.name == other.name && schemas.is_none_or(|(own, theirs)| own == theirs)
    }

    fn is_called(&self, schema: Option<&str>, name: &str) -> bool {
        // Stored views and receipts may have any of the first four schemas before any item.
        let own = self.schema.as_deref().unwrap_or(PUBLIC);
        self.name == name
            && schema.is_none_or(|it| it == own || own == PUBLIC && SYSTEM_SCHEMAS.contains(&it))
    }
}

/// Gives the first visible columns the names that an alias lists.
pub(super) fn rename(columns: &mut [Column], alias: &ast::TableAlias) -> Result<()> {
    let ast::TableAlias { explicit: _, name, columns: names, at } = alias;
    let typed = names.iter().any(|name| name.data_type.is_some());
    super::refuse([(at.is_some(), "AT in an alias"), (typed, "a column definition list")])?;
    let mut visible = columns.iter_mut().filter(|column| !column.hidden);
    for new in names {
        let message =
            || format!("table \"{}\" has fewer columns than its alias names", identifier(name));
        let column = visible
            .next()
            .ok_or_else(|| SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message()))?;
        column.name = identifier(&new.name);
    }
    Ok(())
}

/// The place of the only column with this name. A visible one wins over hidden ones.
pub(super) fn find(columns: &[Column], name: &str) -> Result<Option<usize>> {
    for hidden in [false, true] {
        let mut found =
            (0..columns.len()).filter(|&i| columns[i].hidden == hidden && columns[i].name == name);
        match (found.next(), found.next()) {
            (Some(_), Some(_)) => {
                let message = format!("column reference \"{name}\" is ambiguous");
                return Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, message));
            }
            (Some(place), None) => return Ok(Some(place)),
            (None, _) => {}
        }
    }
    Ok(None)
}

/// The clause being bound, and the kinds of call that it allows.
#[derive(Clone, Copy)]
pub(super) struct Clause {
    pub name: &'static str,
    pub aggregates: bool,
    pub windows: bool,
    pub sets: bool,
}

impl Clause {
    pub const SELECT: Self = Self { name: "SELECT", aggregates: true, windows: true, sets: true };

    pub const fn plain(name: &'static str) -> Self {
        Self { name, aggregates: false, windows: false, sets: false }
    }

    pub const fn with_aggregates(name: &'static str) -> Self {
        Self { aggregates: true, ..Self::plain(name) }
    }
}

/// One scope, and the calls found in the expressions bound in it.
pub(super) struct Level {
    pub scope: Scope,
    pub clause: Clause,
    pub reach: Reach,
    pub aggregates: Vec<(Slot, AggregateCall)>,
    pub named_windows: Vec<(String, ast::WindowSpec)>,
    pub windows: Vec<Window>,
    /// What the windows read. An expression that is already a slot is paired with that slot.
    pub window_inputs: Vec<(Slot, Expr)>,
    pub sets: Vec<(Slot, SetFunction, Vec<Expr>)>,
    /// The keys that draw values, to be worked out before the rows are grouped or sorted by them.
    pub drawn: Vec<(Slot, Expr)>,
    /// The same for the keys of aggregates' own `ORDER BY`.
    pub aggregate_inputs: Vec<(Slot, Expr)>,
    pub is_in_sort_key: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    Visible,
    /// Earlier items of the FROM clause being bound, which only a LATERAL item sees.
    Sibling,
}

impl Level {
    pub fn new(scope: Scope, clause: Clause) -> Self {
        Self {
            scope,
            clause,
            reach: Reach::Visible,
            aggregates: Vec::new(),
            named_windows: Vec::new(),
            windows: Vec::new(),
            window_inputs: Vec::new(),
            sets: Vec::new(),
            drawn: Vec::new(),
            aggregate_inputs: Vec::new(),
            is_in_sort_key: false,
        }
    }
}

impl Binder<'_> {
    pub(super) fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("a binder always has a level")
    }

    /// Those of the columns of the queries around the one being bound.
    pub(super) fn outer_slots(&self) -> Slots {
        let slots = |level: &Level| {
            let tables = level.scope.tables.iter().flat_map(|table| &table.columns);
            slots_of(tables.chain(&level.scope.columns).map(|column| &column.value.expr))
        };
        let (own, outer) = self.levels.split_last().expect("a binder always has a level");
        &outer.iter().flat_map(slots).collect::<Slots>() - &slots(own)
    }

    /// Binds with one more level, and hands the level back.
    pub(super) fn within<T>(
        &mut self,
        level: Level,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Level)> {
        self.levels.push(level);
        let bound = bind(self);
        let level = self.levels.pop().expect("it was just pushed");
        Ok((bound?, level))
    }

    /// Binds an expression of `clause` that sees only the outer queries' columns.
    pub(super) fn without_tables<T>(
        &mut self,
        clause: &'static str,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        Ok(self.within(Level::new(Scope::default(), Clause::plain(clause)), bind)?.0)
    }

    /// Binds with only the first `levels` levels in sight.
    pub(super) fn apart<T>(
        &mut self,
        levels: usize,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let hidden = self.levels.split_off(levels);
        let bound = self.without_tables("this clause", bind);
        self.levels.extend(hidden);
        bound
    }

    pub(super) fn in_clause<T>(
        &mut self,
        clause: Clause,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let before = std::mem::replace(&mut self.level().clause, clause);
        let bound = bind(self);
        self.level().clause = before;
        bound
    }

    /// Binds with the earlier items of this FROM clause in sight.
    pub(super) fn laterally<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let first = self
            .levels
            .iter()
            .rposition(|level| level.reach == Reach::Visible)
            .map_or(0, |last| last + 1);
        self.levels[first..].iter_mut().for_each(|level| level.reach = Reach::Visible);
        let bound = self.without_tables("functions in FROM", bind);
        self.levels[first..].iter_mut().for_each(|level| level.reach = Reach::Sibling);
        bound
    }

    pub(super) fn scopes(&self) -> impl Iterator<Item = &Scope> {
        self.levels
            .iter()
            .rev()
            .filter(|level| level.reach == Reach::Visible)
            .map(|level| &level.scope)
    }

    /// The table that `table` or `schema.table` names.
    pub(super) fn named_table(&self, qualifier: &[ast::Ident]) -> Result<&NamedTable> {
        let parts = Vec::from_iter(qualifier.iter().map(identifier));
        let (schema, name) = split_name(&parts)?;
        for scope in self.scopes() {
            let mut found = scope.tables.iter().filter(|table| table.is_called(schema, name));
            match (found.next(), found.next()) {
                (Some(only), None) => return Ok(only),
                (Some(_), Some(_)) => {
                    let message = format!("table reference \"{name}\" is ambiguous");
                    return Err(SqlError::new(SqlState::AMBIGUOUS_ALIAS, message));
                }
                (None, _) => {}
            }
        }
        let message = format!("missing FROM-clause entry for table \"{}\"", parts.join("."));
        Err(SqlError::new(SqlState::UNDEFINED_TABLE, message))
    }

    /// Notes that the statement uses a value in scope, if that is a table's column.
    pub(super) fn note_use(&mut self, value: &Typed) {
        let Some(slot) = value.expr.as_slot() else { return };
        self.named_slots.extend((!self.open_policies.is_empty()).then_some(slot));
        let earlier = self.scanned.partition_point(|(slots, ..)| slots.first <= slot.0);
        let Some((slots, table, through)) = self.scanned[..earlier].last() else { return };
        if let Some(place) = slots.place(slot) {
            let cell = table.columns[place].cell;
            self.columns.insert(ColumnUse { table: table.id, cell, through: *through });
        } else if [slots.position(), slots.time()].contains(&slot) || slots.label().contains(&slot)
        {
            self.stamped_tables.insert(table.id);
            let reason = ColumnUse { table: table.id, cell: ColumnUse::REASON, through: *through };
            self.columns.extend((slot == slots.reason()).then_some(reason));
        }
    }

    pub(super) fn column(&mut self, parts: &[ast::Ident]) -> Result<Typed> {
        let value = self.find_column(parts)?;
        self.note_use(&value);
        self.note_column_meant(parts, &value);
        Ok(value)
    }

    fn find_column(&self, parts: &[ast::Ident]) -> Result<Typed> {
        let (name, qualifier) = parts.split_last().ok_or_else(|| SqlError::syntax("empty name"))?;
        let name = identifier(name);
        let missing = |shown| {
            if SYSTEM_COLUMNS.contains(&name.as_str()) {
                return SqlError::unsupported(format_args!("the system column {name}"))
                    .with_hint("Name a row by its primary key, and its version by _position.");
            }
            SqlError::new(SqlState::UNDEFINED_COLUMN, format!("column {shown} does not exist"))
        };
        if !qualifier.is_empty() {
            let table = self.named_table(qualifier)?;
            let place = find(&table.columns, &name)?;
            return Ok(table.columns
                [place.ok_or_else(|| missing(format!("{}.{name}", table.name)))?]
            .value
            .clone());
        }
        for scope in self.scopes() {
            if let Some(place) = find(&scope.columns, &name)? {
                return Ok(scope.columns[place].value.clone());
            }
        }
        if self.named_table(parts).is_ok() {
            return Err(SqlError::unsupported(format_args!("a whole row as a value (\"{name}\")")));
        }
        Err(missing(format!("\"{name}\"")))
    }
}
