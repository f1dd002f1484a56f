//! What a name in FROM stands for: a table, a view, `history()`, `diff()` or another function.

use std::ops::Range;
use std::sync::Arc;

use daybook_catalog::{Catalog, Relation, SearchPath, Table, View, name_in_text, spaces};
use daybook_format::Space;
use daybook_value::{Coercion, Result, SetFunction, SqlError, SqlState, TimeZone, Type, Value};
use sqlparser::ast;

use super::call::is_builtin_schema;
use super::expr::string_literal;
use super::mentions::Read;
use super::query::slots_in;
use super::scope::{Column, Scope};
use super::{Aim, Binder, OpenView, Query, RelationUse, qualified_name, refuse};
use crate::limits::MAX_NESTING;
use crate::parse::too_deep;
use crate::tree::{Generator, Node, Scan, Source, Versions};
use crate::{Expr, Extensions, TableSlots, VirtualTable, identifier, parse_expr, parse_query};

fn no_relation(schema: Option<&str>, name: &str) -> SqlError {
    let schema = schema.map_or(String::new(), |schema| format!("{schema}."));
    SqlError::new(SqlState::UNDEFINED_TABLE, format!("relation \"{schema}{name}\" does not exist"))
}

/// Which arguments of a system function are tables' names.
fn table_arguments(schema: Option<&str>, function: &str) -> Range<usize> {
    match (schema, function) {
        (Some("daybook"), "changes") => 1..usize::MAX,
        (Some("daybook"), "readers" | "schema_changes") => 0..1,
        _ => 0..0,
    }
}

/// Reads the first argument of `history()` or `diff()`.
pub(super) fn name_with_history(text: &str) -> Result<(Option<String>, String)> {
    match parse_expr(text) {
        Ok(ast::Expr::Identifier(name)) => Ok((None, identifier(&name))),
        Ok(ast::Expr::CompoundIdentifier(parts)) => qualified_name(&parts.into()),
        _ => Ok(name_in_text(text)
            .filter(|it| it.0.is_some())
            .unwrap_or_else(|| (None, text.to_ascii_lowercase()))),
    }
}

/// A table as a view knows it, with no name for each later column. A policy may need those.
fn widened(known: &Arc<Table>, whole: &Table) -> Arc<Table> {
    if known.columns.len() == whole.columns.len() {
        return Arc::clone(known);
    }
    let mut table =
        Table { schema: known.schema.clone(), name: known.name.clone(), ..whole.clone() };
    for column in &mut table.columns {
        let place = known.place_of_cell(column.cell);
        column.name = place.map_or_else(String::new, |place| known.columns[place].name.clone());
    }
    Arc::new(table)
}

/// Whether `pg_catalog` has a table or a view of this name.
pub fn is_catalog_name(extensions: &dyn Extensions, name: &str) -> bool {
    let schema = Some("pg_catalog");
    name.starts_with("pg_")
        && (extensions.view(schema, name).is_some()
            || extensions.table(schema, name, None).is_some())
}

impl Binder<'_> {
    pub(super) fn catalog(&self) -> &Catalog {
        self.views.iter().rev().find_map(|view| view.catalog.as_ref()).unwrap_or(self.catalog)
    }

    pub(super) fn path(&self) -> &SearchPath {
        self.views.last().map_or(self.extensions.search_path(), |view| &view.path)
    }

    /// The system schema that a bare name is found in, unless a user's comes first.
    fn system_schema_of(&mut self, name: &str) -> Option<&'static str> {
        const STANDARD: &str = "information_schema";
        // A stored view keeps what its names meant.
        if self.views.is_empty() && is_catalog_name(self.extensions, name) {
            return Some("pg_catalog");
        }
        let has_it = |schema: &&str| match *schema {
            STANDARD => self.extensions.view(Some(STANDARD), name).is_some(),
            _ => self.catalog().relation_in(schema, name).is_some(),
        };
        self.path().iter().find(has_it).filter(|&schema| schema == STANDARD)?;
        self.new_form = Some("a bare name from information_schema");
        Some(STANDARD)
    }

    pub(super) fn open_view(&self) -> Option<Space> {
        self.views.iter().rev().find_map(|view| view.id).or(self.outer_view)
    }

    /// The stored view whose own query is being bound.
    pub(super) fn stored_view(&self) -> Option<&Arc<View>> {
        self.catalog.relation_by_id(self.views.last()?.id?)?.as_view()
    }

    /// Whether the query that is being bound is that of a system view.
    pub(super) fn is_in_host_view(&self) -> bool {
        self.views.last().is_some_and(|view| view.id.is_none() && view.catalog.is_none())
    }

    /// Finds a table or view, and notes that it is read.
    fn relation(&mut self, schema: Option<&str>, name: &str) -> Option<Relation> {
        let relation = match (schema, name) {
            (Some("daybook"), "holds") => spaces::holds().clone().into(),
            (None, _) if self.is_in_host_view() => return None,
            _ => self.catalog().resolve(self.path(), schema, name)?.clone(),
        };
        let used =
            RelationUse { id: relation.id(), name: name.to_owned(), through: self.open_view() };
        self.note_mention(Read::Relation(used.id), name);
        if !self.relations.contains(&used) {
            self.relations.push(used);
        } else if self.earlier.is_empty() {
            return Some(relation);
        }
        // At another position, the same view may have another query.
        self.expanded.extend(relation.as_view().cloned());
        Some(relation)
    }

    pub(super) fn table(
        &mut self,
        name: &ast::ObjectName,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Node, Scope)> {
        let (written, (schema, name)) = (name, qualified_name(name)?);
        let schema = schema.as_deref();
        self.check_seventh_has(
            matches!(&*name, "pg_locks" | "pg_sequences" | "pg_stat_user_indexes"),
            &name,
        )?;
        let with_query = if schema.is_none() { self.use_cte(&name)? } else { None };
        self.start_mention(Some(written));
        if let Some(query) = with_query {
            if let Some(at) = self.cte_at(&name) {
                self.note_mention(Read::WithQuery(at), &name);
            }
            return self.derived(query, &name, alias);
        }
        self.note_relation_meant(written);
        self.at_position_of(written, |binder| binder.stored(schema, name, alias))
    }

    /// What a name stands for that is no `WITH` query's.
    fn stored(
        &mut self,
        schema: Option<&str>,
        name: String,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Node, Scope)> {
        let schema = schema.or_else(|| self.system_schema_of(&name));
        let relation = self.relation(schema, &name);
        let home = relation.as_ref().filter(|_| alias.is_none()).map(|it| it.schema().to_owned());
        let at_home = |(node, scope): (Node, Scope)| (node, scope.in_schema(home.as_deref()));
        let query = match relation {
            Some(Relation::Table(table)) => {
                return self.aliased_scan(&table, &name, Versions::Live, alias).map(at_home);
            }
            Some(Relation::View(view)) => {
                let zone = TimeZone::parse(view.zone_name())?;
                let catalog = Some(self.catalog().seen_by(&view));
                let open = OpenView {
                    id: Some(view.id),
                    catalog,
                    path: view.path.clone(),
                    zone: Some(zone),
                };
                let mark = self.history_mark();
                let query = self.view(open, &view.sql)?;
                self.expand_view(mark, &query.node);
                let mut query = self.fence_view(query)?;
                // Its query may have gained columns since the view that reads it was written.
                query.columns.truncate(view.columns.len());
                for (column, declared) in query.columns.iter_mut().zip(&view.columns) {
                    column.name.clone_from(&declared.name);
                }
                self.mark_if_fallible(query)?
            }
            Some(found @ Relation::Sequence(_)) => self.sequence(&found.qualified_name())?,
            None | Some(Relation::Type(_)) => match (
                self.extensions.view(schema, &name),
                self.extensions.table(schema, &name, None),
            ) {
                (Some(sql), _) => {
                    self.note_mention(Read::System, &name);
                    let path = SearchPath::default();
                    let mut query =
                        self.view(OpenView { id: None, catalog: None, path, zone: None }, sql)?;
                    let is_statement = self.purpose() == super::Purpose::Statement;
                    super::early::hide_later_columns(&name, &mut query.columns, is_statement);
                    query
                }
                (None, Some(table)) => {
                    self.note_mention(Read::System, &name);
                    let mut query = self.virtual_table(&name, table, &[], 0..0)?;
                    if self.stored_view().is_some_and(|view| view.is_early()) {
                        super::early::restore_columns(&name, &mut query.columns);
                    }
                    query
                }
                (None, None) if let Some(name) = self.counter(schema, &name) => {
                    self.sequence(&name)?
                }
                (None, None) => return Err(no_relation(schema, &name)),
            },
        };
        self.derived(query, &name, alias).map(at_home)
    }

    fn view(&mut self, view: OpenView, sql: &str) -> Result<Query> {
        if self.views.len() == MAX_NESTING {
            return Err(too_deep());
        }
        let syntax = parse_query(sql)?;
        self.views.push(view);
        let ctes = std::mem::take(&mut self.ctes);
        let query = self.apart(0, |binder| binder.settled_query(&syntax));
        self.ctes = ctes;
        self.views.pop();
        query
    }

    /// A query as an item of FROM.
    pub(super) fn derived(
        &mut self,
        query: Query,
        name: &str,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Node, Scope)> {
        let Query { node, columns } = self.materialize(query)?;
        Ok((node, Scope::of(name, columns, alias)?))
    }

    fn aliased_scan(
        &mut self,
        table: &Arc<Table>,
        name: &str,
        versions: Versions,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Node, Scope)> {
        let name = alias.map_or_else(|| name.to_owned(), |alias| identifier(&alias.name));
        let whole = self.guard(table).and_then(|_| self.catalog.table_by_id(table.id));
        let table = &whole.map_or_else(|| Arc::clone(table), |whole| widened(table, whole));
        let (mut scan, mut scope) = self.scan(table, &name, versions)?;
        scan.guard = self.row_test(table, &[Aim::READ])?;
        scan.bind_indexes(self.catalog)?;
        if let Some(alias) = alias {
            self.note_renamed(&scope, alias);
            super::scope::rename(&mut scope.columns, alias)?;
            scope
                .tables
                .iter_mut()
                .try_for_each(|table| super::scope::rename(&mut table.columns, alias))?;
        }
        Ok((Node::Scan(scan), scope))
    }

    /// An alias's list goes by place, so a definition depends on every column that it covers.
    pub(super) fn note_renamed(&mut self, scope: &Scope, alias: &ast::TableAlias) {
        if self.purpose == super::Purpose::Statement
            && self.views.is_empty()
            && self.open_policies.is_empty()
        {
            return;
        }
        scope.visible().take(alias.columns.len()).for_each(|column| self.note_use(&column.value));
    }

    pub(super) fn scan(
        &mut self,
        table: &Arc<Table>,
        name: &str,
        versions: Versions,
    ) -> Result<(Scan, Scope)> {
        let slots = TableSlots { first: self.width(), columns: table.columns.len() };
        for column in
            table.columns.iter().map(|column| column.name.as_str()).chain(TableSlots::HIDDEN)
        {
            self.new_slot([name, ".", column].into_iter().collect::<daybook_value::Text>())?;
        }
        self.scanned.push((slots, Arc::clone(table), self.open_view()));
        let own = table.columns.iter().enumerate().filter(|(_, column)| !column.name.is_empty());
        let type_shown = |ty| match ty {
            // An earlier version may be longer than the column now allows.
            Type::Varchar(_) if versions != Versions::Live => Type::VARCHAR,
            ty => ty,
        };
        let mut columns: Vec<_> = own
            .map(|(place, it)| Column::in_slot(&it.name, slots.column(place), type_shown(it.ty)))
            .collect();
        // For each extra column: whether it exists, and whether `*` shows it.
        let (history, changes) = (versions.is_history(), versions != Versions::Live);
        let extras = [
            ("_position", slots.position(), Type::Int8, true, history),
            ("_until", slots.until(), Type::Int8, history, true),
            ("_time", slots.time(), Type::TIMESTAMPTZ, true, history),
            ("_actor", slots.actor(), Type::Text, true, history),
            ("_reason", slots.reason(), Type::Text, true, history),
            // It came later, so a table may have a column of its own by that name.
            ("_person", slots.person(), Type::Text, table.place("_person").is_none(), false),
            ("_op", slots.op(), Type::Text, changes, true),
            ("_stored_row", slots.key(), Type::Bytea, history && table.key.is_empty(), false),
        ];
        for (name, slot, ty, exists, shown) in extras {
            columns.extend(
                exists.then(|| Column { hidden: !shown, ..Column::in_slot(name, slot, ty) }),
            );
        }
        let mut scope = Scope::of(name, columns, None)?;
        scope.tables.iter_mut().for_each(|named| named.table = Some(table.id));
        scope.tables.iter_mut().for_each(|named| named.slots = (!changes).then_some(slots));
        if let (Some((_, _, places)), Some(named), false) =
            (table.primary_key(), scope.tables.first_mut(), changes)
        {
            named.key = Some((slots, places.iter().map(|&place| slots.column(place)).collect()));
        }
        self.refuse_earlier(changes, "a view of history() or diff()")?;
        self.reads_versions |= changes;
        self.live_tables.extend((!changes).then_some(table.id));
        let undisguised = Arc::clone(self.catalog.table_by_id(table.id).unwrap_or(table));
        let scan = Scan {
            table: Arc::clone(table),
            undisguised,
            found_on: None,
            slots,
            versions,
            guard: None,
            computed: Default::default(),
            earlier: self.open_earlier.map(|it| Arc::clone(&it.snapshot)),
        };
        self.note_history(&scan);
        Ok((scan, scope))
    }

    pub(super) fn function_in_from(
        &mut self,
        name: &ast::ObjectName,
        args: &[&ast::Expr],
        ordinality: bool,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Node, Scope)> {
        let (written, (schema, name)) = (name, qualified_name(name)?);
        let schema = schema.as_deref();
        self.start_mention(Some(written));
        self.refuse_earlier_rows(written)?;
        if matches!((schema, name.as_str()), (None | Some("daybook"), "history" | "diff")) {
            refuse([(ordinality, "WITH ORDINALITY on history() or diff()")])?;
            let (table, versions, is_bare) =
                self.laterally(|binder| binder.changes(written, &name, args))?;
            let (mut node, scope) = self.aliased_scan(&table, &name, versions, alias)?;
            if let Node::Scan(scan) = &mut node {
                scan.found_on = (is_bare && self.views.is_empty()).then(|| self.path().clone());
            }
            return Ok((node, scope));
        }
        let mut query = self.laterally(|binder| binder.function_rows(schema, &name, args))?;
        if let ([only], Some(alias)) = (query.columns.as_mut_slice(), alias)
            && only.name == name
        {
            only.name = identifier(&alias.name);
        }
        if ordinality {
            let slot = self.new_slot("ordinality")?;
            query.columns.push(Column::in_slot("ordinality", slot, Type::Int8));
            query.node = Node::Number { input: Box::new(query.node), slot };
        }
        self.derived(query, &name, alias)
    }

    /// The arguments of `history(table [, start])` or `diff(table, from, to)`, and whether the
    /// table's name is bare.
    fn changes(
        &mut self,
        written: &ast::ObjectName,
        function: &str,
        args: &[&ast::Expr],
    ) -> Result<(Arc<Table>, Versions, bool)> {
        let (table, versions) = match (function, args) {
            ("history", [table]) => (table, Versions::History(None)),
            ("history", [table, start]) => {
                (table, Versions::History(Some(Box::new(self.history_start(start)?))))
            }
            ("diff", [table, from, to]) => {
                let [from, to] = [from, to]
                    .map(|end| self.argument_of("diff", end, Type::Int8, Coercion::Implicit));
                (table, Versions::Diff(Box::new([from?, to?])))
            }
            _ => {
                let message = format!("function {function} does not take {} arguments", args.len());
                return Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, message).with_hint(
                    "Write history('table'), history('table', start) or diff('table', from, to).",
                ));
            }
        };
        let text = string_literal(table).ok_or_else(|| {
            SqlError::unsupported(format_args!(
                "{function}() of anything but a table's name in single quotes"
            ))
        })?;
        let (schema, name) = name_with_history(text)?;
        // A diff names its own positions.
        self.start_mention(versions.is_history().then_some(written));
        match self.relation(schema.as_deref(), &name) {
            Some(Relation::Table(table)) => Ok((table, versions, schema.is_none())),
            Some(_) => Err(SqlError::new(
                SqlState::WRONG_OBJECT_TYPE,
                format!("\"{name}\" is not a table, and has no history of its own"),
            )),
            None => Err(no_relation(schema.as_deref(), &name)),
        }
    }

    pub(super) fn function_rows(
        &mut self,
        schema: Option<&str>,
        name: &str,
        args: &[&ast::Expr],
    ) -> Result<Query> {
        if let Some(table) = self.extensions.table(schema, name, Some(args.len())) {
            let is_feed = (schema, name) == (Some("daybook"), "changes");
            self.note_mention(if is_feed { Read::Feed } else { Read::System }, name);
            if is_feed && args.len() > 2 {
                self.new_form = Some("a feed of several named tables");
            }
            return self.virtual_table(name, table, args, table_arguments(schema, name));
        }
        if !(is_builtin_schema(schema) && SetFunction::exists(name)) {
            let args = self.bind_exprs(args.iter().copied())?;
            let columns = vec![Column::new(name, self.scalar(schema, name, args)?)];
            return Ok(Query { node: Node::Join(crate::tree::Join::default()), columns });
        }
        let (mut functions, mut all_args, mut columns) = (Vec::new(), Vec::new(), Vec::new());
        let calls: Vec<_> =
            if name == "unnest" && args.len() > 1 { args.chunks(1).collect() } else { vec![args] };
        for args in calls {
            let (function, args) = self.resolve_set(name, args)?;
            let column = if name.contains("_array_elements") { "value" } else { name };
            columns.push(Column::in_slot(column, self.new_slot(name)?, function.result));
            functions.push(function);
            all_args.extend(args);
        }
        let generator = Generator {
            source: Source::Functions(functions),
            args: all_args,
            slots: slots_in(&columns),
        };
        Ok(Query { node: Node::Generate(generator), columns })
    }

    /// In a stored view, a table's name that is a constant follows that table through renames and
    /// moves. Gives the table's whole name as the view knows it.
    fn follow_table(&mut self, name: &mut Expr) -> Result<Option<String>> {
        let Some(written) = name.as_const().and_then(Value::as_str) else { return Ok(None) };
        let source = self.catalog().table_called(self.path(), written)?.cloned();
        let table = match source {
            Some(source) => source,
            None => {
                let Some(today) = self.catalog.table_called(self.path(), written)? else {
                    return Ok(None);
                };
                self.unrecorded_sources.extend(self.open_view().zip(Some(today.id)));
                Arc::clone(today)
            }
        };
        if self.views.is_empty() {
            self.named_tables.insert(table.id);
        } else {
            *name = Expr::constant(i64::from(table.id.0));
        }
        Ok(Some(table.qualified_name().quoted()))
    }

    fn virtual_table(
        &mut self,
        name: &str,
        table: VirtualTable,
        args: &[&ast::Expr],
        table_arguments: Range<usize>,
    ) -> Result<Query> {
        self.refuse_earlier(true, "a system table or a sequence")?;
        let args = self.bind_exprs(args.iter().copied())?;
        let mut args = self.coerce_all(args, table.parameters.iter().copied())?;
        let mut written = Vec::new();
        for argument in args.iter_mut().take(table_arguments.end).skip(table_arguments.start) {
            written.push(self.follow_table(argument)?.into());
        }
        match name {
            "changes" => written.push(self.open_view().map(|view| i64::from(view.0)).into()),
            _ => written.clear(),
        }
        let mut columns = Vec::new();
        for (column, ty) in &table.columns {
            let found = Column::in_slot(column, self.new_slot(format!("{name}.{column}"))?, *ty);
            let is_hidden = self.extensions.hides_column(table.id, columns.len());
            columns.push(Column { hidden: is_hidden || column.starts_with('_'), ..found });
        }
        self.virtual_tables.push((table.id, self.open_view()));
        let (slots, mut places) = (slots_in(&columns), 0..);
        if self.purpose() != super::Purpose::Statement {
            columns.retain(|_| {
                places.next().is_some_and(|at| !self.extensions.hides_column(table.id, at))
            });
        }
        let mut zone = None;
        // These write rows or values into text, in their columns `old` and `new`.
        if matches!(name, "changes" | "schema_changes") {
            let texts = columns.iter().filter(|it| matches!(&*it.name, "old" | "new"));
            self.note_zone_of_documents(texts.filter_map(|it| it.value.expr.as_slot()));
            zone = self.own_zone(daybook_value::Dependence::Settings);
        }
        let source = Source::Virtual { name: name.into(), table, written, zone };
        Ok(Query { node: Node::Generate(Generator { source, args, slots }), columns })
    }
}
