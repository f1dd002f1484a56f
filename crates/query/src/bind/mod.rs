//! Syntax to tree: names become slots, and every operand gets its type.
//!
//! `sqlparser` accepts many dialects. Its nodes are taken apart without `..` wherever they carry
//! a clause, so that a clause is either handled or refused, and a new one fails to compile.

mod bound;
mod call;
mod coerce;
mod compare;
mod cte;
mod drawn;
mod earlier;
mod early;
mod expand_array;
mod expr;
mod fence;
mod from;
mod full_join;
mod group;
mod history;
mod locks;
mod mentions;
mod operators;
mod policy;
mod query;
mod scope;
mod select;
mod sequence;
mod shown;
mod subquery;
mod table;
mod target;
mod types;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use daybook_catalog::{Catalog, Condition, SearchPath, Table, View, split_name};
use daybook_format::Space;
use daybook_value::{Cast, Coercion, Reading, Result, SqlError, SqlState, Text, TimeZone, Type};
use sqlparser::ast;

pub use self::bound::{Bound, ColumnUse, HostCall, RelationUse};
pub use self::call::is_value_word;
use self::cte::Cte;
use self::locks::Locked;
pub(crate) use self::mentions::{Mention, Mentions, Part, Read};
pub(crate) use self::policy::lacks_column;
pub use self::policy::{Aim, bind_policy};
use self::scope::{Clause, Column, Level, Scope};
pub use self::select::implied_name;
use self::shown::Meanings;
pub use self::shown::{Portable, Reach, shown_definition, take_zone_note, take_zone_query};
pub use self::table::is_catalog_name;
pub use self::types::NamedType;
use crate::limits::{MAX_SLOTS, MAX_STAGES, MAX_TERMS};
use crate::tree::{Branch, JoinKind, Member, Node, STAGE_DEPTH, Scan};
use crate::{
    Earlier, Expr, Extensions, Guards, HistoryUses, OutputColumn, Plan, Slot, Slots, TableSlots,
    Viewer, identifier,
};

/// Binds the parts of one statement, which share their parameters and one row of slots.
/// After an error it must not be used again.
pub struct Binder<'a> {
    catalog: &'a Catalog,
    extensions: &'a dyn Extensions,
    /// The views being expanded, outermost first.
    views: Vec<OpenView>,
    parameters: Vec<Option<Type>>,
    /// One for each slot given out.
    names: Vec<Text>,
    /// The scopes that a name is looked up in, outermost first. Never empty.
    levels: Vec<Level>,
    ctes: Vec<Cte>,
    /// How often a WITH query has been used that had been used before.
    repeated_uses: usize,
    /// The tables given to [`Binder::add_table`].
    tables: Vec<Scan>,
    relations: Vec<RelationUse>,
    /// Every table put in scope, in order of slots, with the view that names it.
    scanned: Vec<(TableSlots, Arc<Table>, Option<Space>)>,
    columns: BTreeSet<ColumnUse>,
    classes: BTreeSet<(Space, String)>,
    /// Whether the next query to be bound may have `FOR UPDATE`.
    may_lock: bool,
    locked: Vec<Locked>,
    expanded: Vec<Arc<View>>,
    hides_rows: bool,
    reads_view_whole: bool,
    virtual_tables: Vec<(u32, Option<Space>)>,
    terms: usize,
    is_volatile: bool,
    has_steps_that_draw: bool,
    host_calls: BTreeSet<HostCall>,
    /// See [`Binder::hold`].
    held: Vec<(Expr, Expr)>,
    uses_clock: bool,
    uses_names: bool,
    uses_type_names: bool,
    /// A cast of a constant that has a type is left for the caller to see.
    pub(crate) keeps_casts: bool,
    enum_parameters: BTreeMap<usize, Cast>,
    named_tables: BTreeSet<Space>,
    unrecorded_sources: BTreeSet<(Space, Space)>,
    mentions: Mentions,
    /// Kept only while a view's definition is being worked out.
    meanings: Option<Box<Meanings>>,
    history: HistoryUses,
    new_form: Option<&'static str>,
    reads_versions: bool,
    live_tables: BTreeSet<Space>,
    stamped_tables: BTreeSet<Space>,
    zoned_views: BTreeSet<Space>,
    named_types: Vec<Space>,
    /// Whether a collation has been named under which only ASCII letters have case.
    has_ascii_collation: bool,
    purpose: Purpose,
    /// It binds a new definition, which 0.6.0 must be able to bind too.
    is_before_eighth: bool,
    reading: Reading,
    viewer: Option<Viewer<'a>>,
    /// See [`crate::Edition::EarlierPolicies`].
    has_earlier_policies: bool,
    guards: Guards,
    /// In the binder of a policy's condition: that, after those whose lookups led to it.
    open_policies: Vec<Condition>,
    /// There, the policy's table.
    policy_of: Option<Space>,
    /// There, the view that names the policy's table.
    outer_view: Option<Space>,
    /// There, the slots that names have stood for.
    named_slots: Slots,
    /// There, the catalog of the position read, which may have types that have since been dropped.
    governed: Option<&'a Catalog>,
    earlier: &'a [Earlier],
    /// The one of those whose table or view is being bound.
    open_earlier: Option<&'a Earlier>,
}

/// What the text being bound is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Statement,
    /// A view, check or default that is about to be stored.
    NewDefinition,
    /// One that has been, and must still bind, whatever has been refused since.
    StoredDefinition,
}

struct OpenView {
    /// `None` for one of the host's.
    id: Option<Space>,
    catalog: Option<Catalog>,
    path: SearchPath,
    /// What its query works in. A reader's own zone must not move the rows that it shows.
    zone: Option<TimeZone>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Typed {
    pub expr: Expr,
    pub ty: Type,
}

/// A query's rows and its columns.
#[derive(Clone)]
struct Query {
    node: Node,
    columns: Vec<Column>,
}

impl Query {
    fn into_branch(self) -> Branch {
        Branch {
            node: self.node,
            outputs: self.columns.into_iter().map(|c| c.value.expr).collect(),
        }
    }
}

impl<'a> Binder<'a> {
    /// `declared` has the types that the client gave its parameters; the others are inferred.
    pub fn new(
        catalog: &'a Catalog,
        extensions: &'a dyn Extensions,
        mut declared: Vec<Option<Type>>,
    ) -> Self {
        declared.iter_mut().for_each(|ty| *ty = ty.filter(|&ty| ty != Type::Unknown));
        Self {
            catalog,
            extensions,
            views: Vec::new(),
            parameters: declared,
            names: Vec::new(),
            levels: vec![Level::new(Scope::default(), Clause::plain("this clause"))],
            ctes: Vec::new(),
            repeated_uses: 0,
            tables: Vec::new(),
            relations: Vec::new(),
            scanned: Vec::new(),
            columns: BTreeSet::new(),
            classes: BTreeSet::new(),
            may_lock: false,
            locked: Vec::new(),
            expanded: Vec::new(),
            hides_rows: false,
            reads_view_whole: false,
            virtual_tables: Vec::new(),
            terms: 0,
            is_volatile: false,
            has_steps_that_draw: false,
            host_calls: BTreeSet::new(),
            held: Vec::new(),
            uses_clock: false,
            uses_names: false,
            uses_type_names: false,
            keeps_casts: false,
            enum_parameters: BTreeMap::new(),
            named_tables: BTreeSet::new(),
            unrecorded_sources: BTreeSet::new(),
            mentions: Mentions::default(),
            meanings: None,
            history: HistoryUses::default(),
            new_form: None,
            reads_versions: false,
            live_tables: BTreeSet::new(),
            stamped_tables: BTreeSet::new(),
            zoned_views: BTreeSet::new(),
            named_types: Vec::new(),
            has_ascii_collation: false,
            purpose: Purpose::Statement,
            is_before_eighth: false,
            reading: Reading::LATEST,
            viewer: None,
            has_earlier_policies: false,
            guards: Guards::default(),
            open_policies: Vec::new(),
            policy_of: None,
            outer_view: None,
            named_slots: Slots::new(),
            governed: None,
            earlier: &[],
            open_earlier: None,
        }
    }

    #[must_use]
    pub fn with_purpose(self, purpose: Purpose) -> Self {
        Self { purpose, ..self }
    }

    /// Says whether the cluster's version is still below 8, for a new definition.
    #[must_use]
    pub fn before_eighth(self, is_before_eighth: bool) -> Self {
        Self { is_before_eighth, ..self }
    }

    /// Refuses to store a form that 0.6.0 lacks, while that may be running.
    fn check_seventh_has(&self, is_found: bool, form: &str) -> Result<()> {
        if !(is_found && self.is_before_eighth) {
            return Ok(());
        }
        Err(SqlError::unsupported(format_args!(
            "{form} in a definition, before cluster version 8,"
        ))
        .with_hint("Finish the upgrade of every member. A query can have it already."))
    }

    #[must_use]
    pub fn with_reading(self, reading: Reading) -> Self {
        Self { reading, ..self }
    }

    /// That of the text being bound. A view has its own, whoever reads it.
    fn reading(&self) -> Reading {
        let is_own = self.views.is_empty() || !self.open_policies.is_empty();
        let outside = if is_own { self.reading } else { Reading::LATEST };
        self.stored_view().map_or(outside, |view| view.reading)
    }

    fn purpose(&self) -> Purpose {
        if self.views.is_empty() { self.purpose } else { Purpose::StoredDefinition }
    }

    /// Refuses a form that PostgreSQL reads in another way, unless it is stored already.
    fn refuse_new(&self, is_found: bool, form: &str, hint: &str) -> Result<()> {
        if is_found && self.purpose() != Purpose::StoredDefinition {
            return Err(SqlError::unsupported(form).with_hint(hint));
        }
        Ok(())
    }

    /// Binds a query that stands alone: it does not see the tables in scope.
    pub fn query(&mut self, query: &ast::Query) -> Result<Plan> {
        self.query_as(query, &[])
    }

    /// The same, with its first columns converted to `types` as an assignment does.
    pub fn query_as(&mut self, query: &ast::Query, types: &[Type]) -> Result<Plan> {
        let mut query = self.apart(0, |binder| binder.bind_query(query, types))?;
        for (column, &ty) in query.columns.iter_mut().zip(types) {
            column.value = Typed { expr: self.assign(column.value.clone(), ty)?, ty };
        }
        let query = self.settle_query(query)?;
        self.note_listing(&query);
        let columns = query.columns.iter().map(Column::output).collect();
        Plan::new(
            columns,
            query.into_branch(),
            self.names.clone(),
            [self.is_volatile, !self.guards.is_empty()],
        )
    }

    /// Makes a statement's WITH queries visible to all that is bound later.
    pub fn add_with(&mut self, with: &ast::With) -> Result<()> {
        self.bind_with(with)
    }

    /// Binds an expression over the tables in scope. An untyped literal becomes text.
    pub fn expr(&mut self, expr: &ast::Expr) -> Result<Typed> {
        let value = self.bind_expr(expr)?;
        check_depth(value.expr.depth())?;
        self.settle(value)
    }

    /// Binds an expression whose value is to be stored in a column of type `ty`.
    pub fn expr_as(&mut self, expr: &ast::Expr, ty: Type) -> Result<Expr> {
        let value = self.bind_expr(expr)?;
        check_depth(value.expr.depth())?;
        self.assign(value, ty)
    }

    pub fn condition(&mut self, expr: &ast::Expr) -> Result<Expr> {
        let condition = self.boolean(expr, "WHERE")?;
        check_depth(condition.depth()).map(|()| condition)
    }

    /// Binds a list such as RETURNING's.
    pub fn select_list(&mut self, items: &[ast::SelectItem]) -> Result<Vec<(OutputColumn, Expr)>> {
        let mut columns = self.bind_items(items)?;
        self.settle_columns(&mut columns)?;
        columns.iter().try_for_each(|column| check_depth(column.value.expr.depth()))?;
        Ok(columns.into_iter().map(|column| (column.output(), column.value.expr)).collect())
    }

    /// How many slots have been given out.
    pub fn width(&self) -> usize {
        self.names.len()
    }

    /// Each parameter's type, if it has been given one so far.
    pub fn parameter_types(&self) -> &[Option<Type>] {
        &self.parameters
    }

    fn assign(&mut self, value: Typed, ty: Type) -> Result<Expr> {
        let from = value.ty;
        self.coerce(value, ty, Coercion::Assignment).map_err(|error| match error.code {
            SqlState::CANNOT_COERCE => {
                let message = format!("column is of type {ty} but expression is of type {from}");
                SqlError::new(SqlState::DATATYPE_MISMATCH, message)
                    .with_hint("Cast the expression.")
            }
            _ => error,
        })
    }

    fn new_slot(&mut self, name: impl Into<Text>) -> Result<Slot> {
        if self.names.len() == MAX_SLOTS {
            let message =
                format!("the statement's tables and subqueries have more than {MAX_SLOTS} columns");
            return Err(SqlError::limit(message));
        }
        self.names.push(name.into());
        Ok(Slot(self.names.len() - 1))
    }

    fn count_terms(&mut self, terms: usize) -> Result<()> {
        self.terms += terms;
        if self.terms > MAX_TERMS {
            return Err(SqlError::limit(format!(
                "the statement expands to more than {MAX_TERMS} terms"
            )));
        }
        daybook_value::interrupt::check()?;
        Ok(daybook_memory::check()?)
    }

    /// A copy that counts against the limit, since copies of copies grow exponentially.
    fn copy(&mut self, value: &Typed) -> Result<Typed> {
        assert!(!self.draws(&value.expr), "a copy would draw another value");
        self.count_terms(value.expr.terms().count()).map(|()| value.clone())
    }

    fn member(&mut self, node: Node, kind: JoinKind, on: Vec<Expr>) -> Result<Member> {
        Ok(Member { node, kind, on, ordinal: self.new_slot("row")? })
    }
}

pub fn type_from(data_type: &ast::DataType) -> Result<Type> {
    Type::parse(&data_type.to_string())
}

fn check_depth(depth: usize) -> Result<()> {
    if depth > MAX_STAGES * STAGE_DEPTH {
        let message = format!(
            "the statement stacks more than {MAX_STAGES} joins, subqueries and other stages"
        );
        return Err(SqlError::limit(message));
    }
    Ok(())
}

/// Refuses the first of these clauses that is present.
fn refuse<const N: usize>(clauses: [(bool, &str); N]) -> Result<()> {
    clauses
        .iter()
        .find(|(present, _)| *present)
        .map_or(Ok(()), |(_, what)| Err(SqlError::unsupported(what)))
}

/// Refuses a piece of syntax, quoting its start.
fn unsupported(syntax: &impl std::fmt::Display) -> SqlError {
    let text: String = syntax.to_string().chars().take(80).collect();
    SqlError::unsupported(format_args!("\"{}\"", text.trim()))
}

/// A name's schema, if it has one, and its last part.
pub fn qualified_name(name: &ast::ObjectName) -> Result<(Option<String>, String)> {
    let parts: Option<Vec<_>> = name.0.iter().map(|part| part.as_ident().map(identifier)).collect();
    let parts = parts.ok_or_else(|| unsupported(name))?;
    split_name(&parts).map(|(schema, name)| (schema.map(str::to_owned), name.to_owned()))
}
