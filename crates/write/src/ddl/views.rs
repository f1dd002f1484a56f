//! Creating and altering views.

use std::collections::BTreeSet;

use daybook_catalog::{
    PUBLIC, Privileges, QualifiedName, Relation, SearchPath, Source, View, ViewColumn,
};
use daybook_format::Space;
use daybook_query::{
    Binder, Portable, identifier, is_catalog_name, is_read_whole, parse_query, shown_definition,
    take_zone_query,
};
use daybook_value::{Reading, Result, SqlError, SqlState};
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
            options,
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
        refuse_if(!is_plain || !are_met(options) || !cluster_by.is_empty(), "a view option")?;
        let name = self.to_create(name)?;
        let replaced = self.catalog.relation_named(&name).filter(|_| *or_replace).cloned();
        if replaced.is_none() && self.is_taken(&name) {
            return self.skip_if(*if_not_exists, already_exists(&name.name));
        }
        let (given, mut query) = (stored_text(query, parse_query)?, query.clone());
        let zone = take_zone_query(&mut query)?.map_or(self.zone(), |it| it.name().to_owned());
        let (query, sql) = (&query, query.to_string());
        // A definition that is only given again keeps its meaning, and so its types.
        let same = replaced.as_ref().and_then(Relation::as_view).filter(|old| old.sql == sql);
        let reading = same.map_or(self.reading()?, |old| old.reading);
        if let Some(relation @ Relation::View(old)) = &replaced
            && same.is_none()
            && renames.is_empty()
            && self.respells(old, &given, &zone)?
        {
            return self.save_unchanged(relation, old);
        }
        let (mut columns, read) = self.bind_view(query, reading)?;
        for schema in read.iter().filter_map(|&id| self.catalog.schema_of(id)) {
            self.catalog.check_schema(self.run.role, schema, Privileges::USAGE)?;
        }
        rename_columns(&mut columns, renames)?;
        let was_replaced = replaced.is_some();
        if was_replaced {
            // The new query may show less.
            self.follow_up().everywhere = true;
        }
        let id = match &replaced {
            Some(old) => self.check_replacement(old, &columns, &read)?,
            None => self.new_relation(&name).inspect(|&id| self.catalog.give_default_grants(id))?,
        };
        let old = replaced.as_ref().and_then(Relation::as_view);
        // One that no longer binds agrees with nothing.
        let until_now =
            old.map(|_| self.lineage(&name).unwrap_or_else(|_| vec![0])).unwrap_or_default();
        let (earlier_lineage, earlier_sources) = match old {
            Some(old) if old.lineage.is_empty() => (until_now.clone(), old.sources.clone()),
            Some(old) => (old.earlier_lineage.clone(), old.earlier_sources.clone()),
            None => Default::default(),
        };
        if let Some(old) = old.filter(|old| old.columns.len() < columns.len()) {
            self.hide_new_columns(old);
        }
        let sources = read.iter().filter_map(|&id| self.catalog.relation_by_id(id)).map(Source::of);
        let sources: Vec<_> = sources.collect();
        // Within the view, the bare name would mean the source.
        if let Some(source) =
            sources.iter().find(|it| is_catalog_name(self.run.extensions, &it.name))
        {
            return Err(SqlError::unsupported(format_args!(
                "a view of {}.{}",
                source.schema, source.name
            ))
            .with_hint("A system catalog has that name. Rename the relation."));
        }
        self.catalog.access_mut(id).reads_as = None;
        let mut view = View {
            id,
            schema: name.schema.clone(),
            name: name.name.clone(),
            path: self.path_to(&sources)?,
            sql,
            zone,
            reading,
            columns,
            sources,
            renamed: Default::default(),
            was_replaced,
            lineage: Vec::new(),
            earlier_lineage,
            earlier_sources,
            comment: old.and_then(|old| old.comment.clone()),
        };
        for (column, kept) in view.columns.iter_mut().zip(old.iter().flat_map(|it| &it.columns)) {
            column.comment.clone_from(&kept.comment);
        }
        self.catalog.put_relation(view.clone());
        self.fix_classes(&mut view)?;
        view.lineage = self.lineage(&name)?;
        // Digests go through the views beneath, which may have been replaced since they were stored.
        if let Some(same) = same.filter(|_| view.lineage.starts_with(&until_now)) {
            view.lineage.iter_mut().zip(&same.lineage).for_each(|(new, stored)| *new = *stored);
        }
        if is_read_whole(&view, &self.catalog, self.run.extensions)? {
            self.outcome.notices.push(format!(
                "a condition of view \"{}\" can fail on a row, so a role that may not read its \
                 tables scans the whole view in each statement, even to look up one key",
                view.name
            ));
        }
        self.catalog.put_relation(view);
        Ok(())
    }

    /// As much of the statement's path as a view needs, to find the same again.
    pub(super) fn path_to(&self, sources: &[Source]) -> Result<SearchPath> {
        let is_needed = |schema: &&str| {
            *schema == "information_schema" || sources.iter().any(|it| it.schema == *schema)
        };
        let needed = self.run.extensions.search_path().iter().filter(is_needed);
        let is_plain = needed.clone().all(|schema| schema == PUBLIC) || !self.has_schemas()?;
        Ok(if is_plain { SearchPath::default() } else { needed.collect() })
    }

    /// Whether `sql`, saved in `zone`, is only another spelling of what the view does.
    fn respells(&self, view: &View, sql: &str, zone: &str) -> Result<bool> {
        let (catalog, extensions) = (&self.catalog, self.run.extensions);
        let Some(in_own_zone) = shown_definition(view, catalog, extensions)? else {
            return Ok(false);
        };
        Ok(in_own_zone == sql && view.zone_name() == zone
            || Portable { catalog, extensions, is_for_dump: false }.view(view, &in_own_zone)?
                == sql)
    }

    /// It keeps its stored text, so that its grants go on covering its past.
    fn save_unchanged(&mut self, relation: &Relation, view: &View) -> Result<()> {
        self.check_replacement(relation, &view.columns, &BTreeSet::new())?;
        self.follow_up().everywhere = true;
        self.catalog.access_mut(view.id).reads_as = None;
        self.catalog.put_relation(View { was_replaced: true, ..view.clone() });
        Ok(())
    }

    /// Of a stored view, as a reader would bind it.
    fn lineage(&self, name: &QualifiedName) -> Result<Vec<u64>> {
        let query = parse_query(&format!("SELECT * FROM {}", name.quoted()))?;
        Ok(Binder::new(&self.catalog, self.run.extensions, Vec::new()).query(&query)?.lineage())
    }

    /// A query's columns, and the relations that it names itself.
    fn bind_view(
        &self,
        query: &ast::Query,
        reading: Reading,
    ) -> Result<(Vec<ViewColumn>, BTreeSet<Space>)> {
        let mut binder = self.definition_binder().with_reading(reading);
        let plan = binder.query(query)?;
        let bound = binder.finish()?;
        refuse_if(!bound.parameters.is_empty(), "a parameter in a view")?;
        self.check_storable(query, &bound, "a view")?;
        let columns = plan.columns().iter().map(|c| ViewColumn {
            name: c.name.clone(),
            ty: c.ty,
            comment: None,
        });
        let named = bound.relations.iter().filter(|used| used.through.is_none());
        Ok((columns.collect(), named.map(|used| used.id).chain(bound.named_tables).collect()))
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
        let mut pairs = view.columns.iter().zip(columns);
        let is_kept = pairs.all(|(old, new)| old.name == new.name && old.admits(new.ty));
        if !is_kept || columns.len() < view.columns.len() {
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
        let name = self.existing(name, *if_exists)?;
        let Some(view) = self.catalog.relation_named(&name).cloned() else {
            return self.skip_if_free(*if_exists, &name, "a view");
        };
        view.as_view().ok_or_else(|| names::wrong_kind(&name.name, "a view"))?;
        self.require_owner(view.id(), &name.name)?;
        match operation {
            ast::AlterViewOperation::RenameTo { new_name } => self.rename_relation(&view, new_name),
            ast::AlterViewOperation::OwnerTo(owner) => self.change_owner(&view, owner),
            _ => Err(SqlError::unsupported("this form of ALTER VIEW")),
        }
    }

    /// Up to 0.4.0, a table that a view named to a system function was not stored as its source.
    pub(super) fn record_as_source(&mut self, table: &Relation) {
        let names_it = |view: &View| {
            view.sql.to_ascii_lowercase().contains("daybook")
                && (self.read(&self.catalog, view))
                    .is_ok_and(|bound| bound.unrecorded_sources.contains(&(view.id, table.id())))
        };
        let views = self.catalog.views().filter(|view| names_it(view));
        for mut view in Vec::from_iter(views.map(|view| View::clone(view))) {
            if view.sources.iter().all(|source| source.id != table.id()) {
                view.sources.push(Source::of(table));
                self.catalog.put_relation(view);
            }
        }
    }

    /// Keeps the views over `old` from seeing the columns that its replacement adds.
    fn hide_new_columns(&mut self, old: &View) {
        for outer in self.views_over(old.id) {
            let mut outer = View::clone(&outer);
            for source in outer.sources.iter_mut().filter(|source| source.id == old.id) {
                source.width.get_or_insert(old.columns.len());
            }
            self.catalog.put_relation(outer);
        }
    }
}

/// Every view is a security barrier.
fn are_met(options: &ast::CreateTableOptions) -> bool {
    let written = options.to_string().replace('\'', "").to_ascii_lowercase();
    let is_spelling = |value| written == format!("with (security_barrier{value})");
    written.is_empty()
        || ["", " = true", " = on", " = false", " = off"].into_iter().any(is_spelling)
}

fn rename_columns(columns: &mut [ViewColumn], renames: &[ast::ViewColumnDef]) -> Result<()> {
    if renames.len() > columns.len() {
        return Err(SqlError::syntax("CREATE VIEW specifies more column names than columns"));
    }
    for (column, rename) in columns.iter_mut().zip(renames) {
        names::check_not_value_word(&rename.name)?;
        column.name = identifier(&rename.name);
    }
    let mut seen = BTreeSet::new();
    match columns.iter().find(|column| !seen.insert(&column.name)) {
        Some(repeated) => Err(names::repeated_column(&repeated.name)),
        None => Ok(()),
    }
}
