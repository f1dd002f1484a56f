//! Statements that change the catalog.
//!
//! Each edits a copy of the catalog and writes the difference, in the client's transaction.
//! Every other transaction has read the schema's version, so none that ran under the old
//! definitions can commit after the new ones. Nothing here removes a version of any row.

mod alter_table;
pub(crate) mod backfill;
mod checks;
mod classes;
mod columns;
mod comments;
mod constraints;
mod create_table;
mod defaults;
mod dependents;
mod domains;
mod drop;
mod duties;
mod enums;
mod fifth;
mod formulas;
mod generated;
mod grants;
mod harmless;
mod identities;
mod indexes;
mod lookup;
mod memberships;
mod past_entries;
mod policies;
mod retype;
mod roles;
mod room;
mod schemas;
mod sequences;
mod truncate;
mod types;
mod validate;
mod views;
mod zones;

use std::fmt::Display;

use daybook_catalog::{Catalog, QualifiedName, Relation, RoleId, Table};
use daybook_format::Space;
use daybook_query::{Binder, Carried, Purpose};
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast::{self, Statement};

pub(crate) use self::checks::parse_check;
pub(crate) use self::constraints::has_constraint;
pub(crate) use self::create_table::create_table_for;
use self::harmless::check_extension;
use crate::errors::denied;
use crate::limits::{self, MAX_DEFINITION_BYTES, MAX_RELATIONS};
use crate::{Execution, FollowUp, Outcome, dml, keys, names};

/// The command tag of a statement that this module runs.
pub(crate) fn command(statement: &Statement) -> Option<&'static str> {
    use ast::ObjectType as Kind;
    Some(match statement {
        Statement::CreateTable(_) => "CREATE TABLE",
        Statement::CreateIndex(_) => "CREATE INDEX",
        Statement::CreateView(_) => "CREATE VIEW",
        Statement::CreateRole(_) => "CREATE ROLE",
        Statement::AlterTable(_) => "ALTER TABLE",
        Statement::AlterIndex { .. } => "ALTER INDEX",
        Statement::AlterView(_) => "ALTER VIEW",
        Statement::AlterRole { .. } => "ALTER ROLE",
        Statement::Drop { object_type: Kind::Table, .. } => "DROP TABLE",
        Statement::Drop { object_type: Kind::Index, .. } => "DROP INDEX",
        Statement::Drop { object_type: Kind::View, .. } => "DROP VIEW",
        Statement::Drop { object_type: Kind::Role | Kind::User | Kind::Group, .. } => "DROP ROLE",
        Statement::CreateSequence { .. } => "CREATE SEQUENCE",
        Statement::Drop { object_type: Kind::Sequence, .. } => "DROP SEQUENCE",
        Statement::Drop { object_type: Kind::Schema, .. } => "DROP SCHEMA",
        Statement::CreateExtension(_) => "CREATE EXTENSION",
        Statement::DropExtension(_) => "DROP EXTENSION",
        Statement::Truncate(_) => "TRUNCATE TABLE",
        Statement::CreatePolicy(_) => "CREATE POLICY",
        Statement::AlterPolicy(_) => "ALTER POLICY",
        Statement::DropPolicy(_) => "DROP POLICY",
        Statement::AlterDefaultPrivileges(_) => "ALTER DEFAULT PRIVILEGES",
        Statement::Grant(_) => "GRANT",
        Statement::Revoke(_) => "REVOKE",
        Statement::GrantRole(_) => "GRANT ROLE",
        Statement::RevokeRole(_) => "REVOKE ROLE",
        _ => Carried::of(statement)?.tag.trim_end_matches(" ON"),
    })
}

pub(crate) fn execute(
    statement: &Statement,
    command: &'static str,
    before: &Catalog,
    run: &mut Execution<'_>,
) -> Result<Outcome> {
    with_editor(command, before, run, |editor| {
        let mut qualified = statement.clone();
        editor.qualify_types(&mut qualified)?;
        editor.edit(&qualified)?;
        editor.check_users_of_types()?;
        editor.keep_named_schemas(statement)?;
        // Even if it changed nothing: an earlier try may have, and may still be waiting.
        if matches!(command, "REVOKE" | "REVOKE ROLE" | "ALTER ROLE" | "DROP ROLE")
            || changes_paths(statement, command)
        {
            editor.follow_up().everywhere = true;
        }
        editor.catalog.name_clashing_sequences();
        editor.follow_classes(statement)?;
        editor.check_definitions()?;
        editor.drop_broken_policies("make this change", false)
    })
}

/// Whether it can change which schemas are on some role's path. That is judged by today's grants, so
/// it changes what a bare name means at every position.
fn changes_paths(statement: &Statement, command: &str) -> bool {
    match statement {
        Statement::Grant(grant) => matches!(grant.objects, Some(ast::GrantObjects::Schemas(_))),
        Statement::CreateRole(create) => {
            !(create.role.is_empty() && create.user.is_empty() && create.admin.is_empty())
        }
        _ => matches!(command, "GRANT ROLE" | "CREATE SCHEMA" | "DROP SCHEMA"),
    }
}

pub(crate) fn set_sequence(
    before: &Catalog,
    run: &mut Execution<'_>,
    name: &str,
    value: i64,
    is_called: bool,
) -> Result<Outcome> {
    with_editor("SELECT", before, run, |editor| editor.set_sequence(name, value, is_called))
}

fn with_editor(
    command: &'static str,
    before: &Catalog,
    run: &mut Execution<'_>,
    edit: impl FnOnce(&mut Editor<'_, '_>) -> Result<()>,
) -> Result<Outcome> {
    let mut editor =
        Editor { run, before, catalog: before.to_edit(), outcome: Outcome::of(command) };
    daybook_query::limits::unless_refused(|| edit(&mut editor))?;
    // A dropped view that was ever replaced has no query for its grants to stand for.
    if before.views().any(|it| it.was_replaced && editor.catalog.relation_by_id(it.id).is_none()) {
        editor.follow_up().everywhere = true;
    }
    let has_changed = keys::write_catalog(editor.run.txn, before, &mut editor.catalog)?;
    editor.find_room()?;
    let catalog = has_changed.then(|| editor.catalog.uncommitted().into());
    Ok(Outcome { catalog, ..editor.outcome })
}

/// One statement's work in progress.
struct Editor<'e, 'r> {
    run: &'e mut Execution<'r>,
    before: &'e Catalog,
    catalog: Catalog,
    outcome: Outcome,
}

impl Editor<'_, '_> {
    fn edit(&mut self, statement: &Statement) -> Result<()> {
        match statement {
            Statement::CreateTable(create) => self.create_table(create),
            Statement::CreateIndex(create) => self.create_index(create),
            Statement::CreateView(create) => self.create_view(create),
            Statement::CreateRole(create) => self.create_role(create),
            Statement::AlterTable(alter) => self.alter_table(alter),
            Statement::AlterIndex { name, operation } => self.alter_index(name, operation),
            Statement::AlterView(alter) => self.alter_view(alter),
            Statement::AlterRole { name, operation } => self.alter_role(name, operation),
            Statement::Drop {
                object_type,
                if_exists,
                names,
                cascade,
                restrict: _,
                purge: false,
                temporary: false,
                table: None,
            } => self.drop_objects(*object_type, names, *if_exists, *cascade),
            Statement::CreateSequence {
                temporary: false,
                if_not_exists,
                name,
                sequence_options,
            } => self.create_sequence(name, *if_not_exists, sequence_options),
            Statement::CreateExtension(create) => self.create_extension(create),
            Statement::DropExtension(drop) => drop.names.iter().try_for_each(check_extension),
            Statement::Call(_) if let Some(carried) = Carried::of(statement) => match carried.tag {
                _ if carried.sets_schema() => self.set_schema(&carried),
                _ if let Some(tuning) = carried.tuning() => self.tune(&tuning),
                "CLUSTER" => self.cluster(&carried),
                "COMMENT ON" => self.comment(&carried),
                "CREATE TYPE" => self.create_enum(&carried),
                "CREATE DOMAIN" => self.create_domain(&carried),
                "ALTER TYPE" | "ALTER DOMAIN" => self.alter_type(&carried),
                "DROP TYPE" | "DROP DOMAIN" => self.drop_types(&carried),
                "CREATE SCHEMA" => self.create_schema(&carried),
                "ALTER SCHEMA" => self.alter_schema(&carried),
                "ALTER TABLE" => self.alter_identity(&carried),
                "ALTER SEQUENCE" => self.alter_sequence(&carried),
                _ => dml::set_constraints(self.run, self.before, &carried),
            },
            Statement::Truncate(truncate) => self.truncate(truncate),
            Statement::CreatePolicy(create) => self.create_policy(create),
            Statement::AlterPolicy(alter) => self.alter_policy(alter),
            Statement::DropPolicy(drop) => self.drop_policy(drop),
            Statement::AlterDefaultPrivileges(alter) => self.alter_defaults(alter),
            Statement::Grant(grant) => self.grant(grant),
            Statement::Revoke(revoke) => self.revoke(revoke),
            Statement::GrantRole(grant) => self.grant_role(grant),
            Statement::RevokeRole(revoke) => self.revoke_role(revoke),
            _ => Err(SqlError::unsupported(format_args!("this form of {}", self.outcome.command))),
        }
    }

    fn follow_up(&mut self) -> &mut FollowUp {
        self.outcome.follow_up.get_or_insert_default()
    }

    /// `IF EXISTS` and `IF NOT EXISTS` turn an error into a notice.
    fn skip_if(&mut self, tolerated: bool, error: SqlError) -> Result<()> {
        if !tolerated {
            return Err(error);
        }
        self.outcome.notices.push(format!("{}, skipping", error.message));
        Ok(())
    }

    fn require_superuser(&self, action: &str) -> Result<()> {
        self.run.require_superuser(self.before, action)
    }

    fn require_owner(&self, id: Space, name: &str) -> Result<()> {
        if self.catalog.owns(self.run.role, id) {
            return Ok(());
        }
        Err(denied(format!("must be owner of relation {name}")))
    }

    /// A schema's owner may drop whatever is in it.
    fn require_right_to_drop(&self, id: Space, name: &str) -> Result<()> {
        let owns_schema = self.catalog.schema_of(id).is_some_and(|it| self.owns_schema(it));
        if owns_schema { Ok(()) } else { self.require_owner(id, name) }
    }

    fn require_membership(&self, owner: RoleId) -> Result<()> {
        if self.catalog.inherits(self.run.role, owner) {
            return Ok(());
        }
        self.require_superuser("give a relation or a schema to a role that one is not a member of")
    }

    /// The id of a new table or view, which the current role owns.
    fn new_relation(&mut self, name: &QualifiedName) -> Result<Space> {
        self.check_free(&name.schema, &name.name)?;
        let count = self.catalog.relations().count() + 1;
        limits::check(count, MAX_RELATIONS, "a cluster", "tables and views")?;
        let id = self.new_space()?;
        let schema = names::schema(&self.catalog, &name.schema)?.id;
        let access = self.catalog.access_mut(id);
        (access.owner, access.schema) = (self.run.role, schema);
        Ok(id)
    }

    fn definition_binder(&self) -> Binder<'_> {
        Binder::new(&self.catalog, self.run.extensions, Vec::new())
            .with_purpose(Purpose::NewDefinition)
            .before_eighth(self.require_eighth_version("").is_err())
    }

    fn rename_relation(&mut self, relation: &Relation, new: &ast::ObjectName) -> Result<()> {
        let name = names::bare(new)?;
        self.check_free(relation.schema(), &name)?;
        self.record_as_source(relation);
        let mut relation = relation.clone();
        relation.rename(name);
        self.catalog.put_relation(relation);
        Ok(())
    }

    fn zone(&self) -> String {
        self.run.context.settings.zone.name().to_owned()
    }

    /// A copy of a table, to edit and put back.
    fn table(&self, id: Space) -> Table {
        Table::clone(self.catalog.table_by_id(id).expect("the statement has not dropped the table"))
    }

    /// Whether this statement made the table, which then has no rows.
    fn is_new(&self, id: Space) -> bool {
        self.before.relation_by_id(id).is_none()
    }
}

fn already_exists(name: &str) -> SqlError {
    SqlError::new(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"))
}

/// The text to store for a syntax tree, which `parse` must turn back into the same tree.
fn stored_text<T: Display + PartialEq>(
    tree: &T,
    parse: impl FnOnce(&str) -> Result<T>,
) -> Result<String> {
    let text = tree.to_string();
    limits::check(text.len(), MAX_DEFINITION_BYTES, "a definition", "bytes")?;
    if parse(&text).ok().as_ref() != Some(tree) {
        return Err(SqlError::unsupported(format_args!("storing the definition {text}"))
            .with_hint("Write its string constants with dollar quotes, and add parentheses."));
    }
    Ok(text)
}
