//! Creating and altering views, and finding those that a change to their sources breaks.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use daybook_catalog::{Catalog, Relation, Source, View, ViewColumn};
use daybook_format::Space;
use daybook_query::{Binder, identifier, is_catalog_name, parse_query};
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast;

use super::{Editor, already_exists, stored_text};
use crate::errors::refuse_if;
use crate::names;

impl Editor<'_, '_> {
    pub(super) fn create_view(&mut self, create: &ast::CreateView) -> Result<()> {
        let ast::CreateView {
            or_alter: false,
            or_replace,
            materialized: false,
            secure: false,
            name,
            name_before_not_exists: _,
            columns: renames,
            query,
            options: ast::CreateTableOptions::None,
            cluster_by,
            comment: None,
            with_no_schema_binding: false,
            if_not_exists,
            temporary: false,
            copy_grants: false,
            to: None,
            params: None,
        } = create
        else {
            return Err(SqlError::unsupported(
                "a materialized or temporary view, or a view option",
            ));
        };
        let is_plain = renames.iter().all(|c| c.data_type.is_none() && c.options.is_none());
        refuse_if(!is_plain || !cluster_by.is_empty(), "a view option")?;
        let name = names::in_public(name)?;
        self.require_create()?;
        let replaced = self.catalog.relation(&name).filter(|_| *or_replace).cloned();
        if replaced.is_none() && self.is_taken(&name) {
            return self.skip_if(*if_not_exists, already_exists(&name));
        }
        let sql = stored_text(query, parse_query)?;
        let (mut columns, read) = self.bind_view(&self.catalog, query)?;
        rename_columns(&mut columns, renames)?;
        let was_replaced = replaced.is_some();
        let id = match replaced {
            Some(old) => self.check_replacement(&old, &columns, &read)?,
            None => self.new_relation(&name)?,
        };
        let sources = read.iter().filter_map(|&id| self.catalog.relation_by_id(id)).map(Source::of);
        let sources: Vec<_> = sources.collect();
        // Within the view, the bare name would mean the source.
        if let Some(source) =
            sources.iter().find(|it| is_catalog_name(self.run.extensions, &it.name))
        {
            return Err(SqlError::unsupported(format_args!("a view of public.{}", source.name))
                .with_hint("A system catalog has that name. Rename the relation."));
        }
        self.catalog.put_relation(View {
            id,
            name: name.clone(),
            sql,
            zone: self.zone(),
            columns,
            sources,
            was_replaced,
        });
        self.mend_views(id, &format!("replace view {name}"), false, |_| false)
    }

    /// A query's columns, and the relations that it names itself.
    fn bind_view(
        &self,
        catalog: &Catalog,
        query: &ast::Query,
    ) -> Result<(Vec<ViewColumn>, BTreeSet<Space>)> {
        let mut binder = Binder::new(catalog, self.run.extensions, Vec::new());
        let plan = binder.query(query)?;
        let bound = binder.finish()?;
        refuse_if(!bound.parameters.is_empty(), "a parameter in a view")?;
        let columns = plan.columns().iter().map(|c| ViewColumn { name: c.name.clone(), ty: c.ty });
        let named = bound.relations.iter().filter(|used| used.through.is_none());
        Ok((columns.collect(), named.map(|used| used.id).collect()))
    }

    fn check_replacement(
        &self,
        old: &Relation,
        columns: &[ViewColumn],
        read: &BTreeSet<Space>,
    ) -> Result<Space> {
        let view = old.as_view().ok_or_else(|| names::wrong_kind(old.name(), "a view"))?;
        self.require_owner(view.id, &view.name)?;
        if self.catalog.is_superuser(self.catalog.owner(view.id)) {
            self.require_superuser("replace a view that reads as a superuser")?;
        }
        if !columns.starts_with(&view.columns) {
            let message = "a replacement must keep the view's columns, and may only add to them";
            return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        let (mut seen, mut waiting) = (read.clone(), Vec::from_iter(read.iter().copied()));
        while let Some(id) = waiting.pop() {
            let inner = self.catalog.relation_by_id(id).and_then(Relation::as_view);
            let sources = inner.into_iter().flat_map(|inner| &inner.sources);
            waiting.extend(sources.map(|source| source.id).filter(|&id| seen.insert(id)));
        }
        if seen.contains(&view.id) {
            let message = format!("view \"{}\" would be defined in terms of itself", view.name);
            return Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
        Ok(view.id)
    }

    pub(super) fn alter_view(&mut self, alter: &ast::AlterView) -> Result<()> {
        let ast::AlterView { materialized, name, if_exists, operation } = alter;
        refuse_if(*materialized, "a materialized view")?;
        let name = names::in_public(name)?;
        let Some(view) = self.catalog.relation(&name).cloned() else {
            return self.skip_if(*if_exists, names::no_relation(&name));
        };
        view.as_view().ok_or_else(|| names::wrong_kind(&name, "a view"))?;
        self.require_owner(view.id(), &name)?;
        match operation {
            ast::AlterViewOperation::RenameTo { new_name } => self.rename_relation(&view, new_name),
            ast::AlterViewOperation::OwnerTo(owner) => self.change_owner(&view, owner),
            _ => Err(SqlError::unsupported("this form of ALTER VIEW")),
        }
    }

    /// After `change` to a relation, drops the views over it that no longer give the same
    /// columns or that `is_doubtful` picks, and the views over those. Without `cascade`, refuses.
    pub(super) fn mend_views(
        &mut self,
        changed: Space,
        change: &str,
        cascade: bool,
        is_doubtful: impl Fn(&View) -> bool,
    ) -> Result<()> {
        let over = |catalog: &Catalog, id| {
            let views = catalog.views().filter(|view| view.sources.iter().any(|s| s.id == id));
            views.cloned().collect::<Vec<_>>()
        };
        let mut broken = over(&self.catalog, changed);
        broken.retain(|view| is_doubtful(view) || !self.still_binds(view));
        while let Some(view) = broken.pop() {
            if self.catalog.relation_by_id(view.id).is_some() {
                self.cascade_to(&format!("view {}", view.name), change, cascade)?;
                self.catalog.remove_relation(view.id);
                broken.extend(over(&self.catalog, view.id));
            }
        }
        Ok(())
    }

    fn still_binds(&self, view: &View) -> bool {
        let bound = parse_query(&view.sql)
            .and_then(|query| self.bind_view(&self.catalog.seen_by(view), &query));
        let types = |columns: &[ViewColumn]| columns.iter().map(|c| c.ty).collect::<Vec<_>>();
        bound.is_ok_and(|(columns, _)| types(&columns) == types(&view.columns))
    }
}

/// Whether a view might use a column in a way that would still bind without it, to something
/// else: by its bare name, which an outer query may also have, or in a natural join.
pub(super) fn may_name(view: &View, table: Space, cell: u16) -> bool {
    let sources = view.sources.iter().filter(|source| source.id == table);
    let mut columns = sources.flat_map(|source| &source.columns);
    let (Some((_, name)), Ok(query)) = (columns.find(|(c, _)| *c == cell), parse_query(&view.sql))
    else {
        return false;
    };
    let found = ast::visit_expressions(&query, |part| match part {
        ast::Expr::Identifier(bare) if identifier(bare) == *name => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    // `*` may feed a DISTINCT or a set operation whose other columns alone reach the output.
    found.is_break()
        || ["NATURAL ", "DISTINCT *", ".*"].iter().any(|text| view.sql.contains(text))
        || view.sql.contains("SELECT * ") && !view.sql.contains("EXISTS (SELECT * ")
}

fn rename_columns(columns: &mut [ViewColumn], renames: &[ast::ViewColumnDef]) -> Result<()> {
    if renames.len() > columns.len() {
        return Err(SqlError::syntax("CREATE VIEW specifies more column names than columns"));
    }
    for (column, rename) in columns.iter_mut().zip(renames) {
        column.name = identifier(&rename.name);
    }
    let mut seen = BTreeSet::new();
    match columns.iter().find(|column| !seen.insert(&column.name)) {
        Some(repeated) => Err(names::repeated_column(&repeated.name)),
        None => Ok(()),
    }
}
