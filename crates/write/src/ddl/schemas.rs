//! `CREATE`, `ALTER` and `DROP SCHEMA`, and moving a relation to another.

use daybook_catalog::{NewObjects, Privileges, Relation, RoleId, SYSTEM_SCHEMAS, Schema, spaces};
use daybook_format::{ClusterVersion, key};
use daybook_pgcatalog::classes_of;
use daybook_query::{Carried, Edition, identifier};
use daybook_store::Reader;
use daybook_value::{Reading, Result, SqlError, SqlState};
use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use super::Editor;
use crate::errors::denied;
use crate::limits::{self, MAX_SCHEMAS};
use crate::names;

enum Change {
    Rename(ast::Ident),
    Owner(ast::Ident),
}

impl Editor<'_, '_> {
    pub(super) fn create_schema(&mut self, statement: &Carried) -> Result<()> {
        let (if_not_exists, name, owner, has_more) = statement.parse(|parser| {
            let if_not_exists =
                parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
            let is_named = !parser.peek_keyword(Keyword::AUTHORIZATION);
            let name = is_named.then(|| parser.parse_identifier()).transpose()?;
            let is_given = parser.parse_keyword(Keyword::AUTHORIZATION);
            let owner = is_given.then(|| parser.parse_identifier()).transpose()?;
            let has_more =
                parser.peek_keyword(Keyword::CREATE) || parser.peek_keyword(Keyword::GRANT);
            while has_more && parser.next_token() != Token::EOF {}
            Ok((if_not_exists, name, owner, has_more))
        })?;
        if has_more {
            return Err(SqlError::unsupported("CREATE SCHEMA with statements inside it")
                .with_hint("Send them after it, in the same transaction."));
        }
        let owner = self.role(&owner.unwrap_or_else(|| "current_user".into()))?;
        let (name, owner) =
            (name.as_ref().map_or_else(|| owner.name.clone(), identifier), owner.id);
        self.require_create_on_database()?;
        self.require_membership(owner)?;
        if let Err(error) = self.check_schema_name(&name) {
            return self.skip_if(if_not_exists && error.code == SqlState::DUPLICATE_SCHEMA, error);
        }
        limits::check(self.catalog.schemas().count() + 1, MAX_SCHEMAS, "a cluster", "schemas")?;
        let id = self.new_space()?;
        self.catalog.access_mut(id).owner = owner;
        self.put_schema(Schema::new(id, name)).map(|()| self.catalog.give_default_grants(id))
    }

    pub(super) fn alter_schema(&mut self, statement: &Carried) -> Result<()> {
        let (name, change) = statement.parse(|parser| {
            let name = parser.parse_identifier()?;
            let verb = parser.expect_one_of_keywords(&[Keyword::RENAME, Keyword::OWNER])?;
            parser.expect_keyword_is(Keyword::TO)?;
            let change = if verb == Keyword::RENAME { Change::Rename } else { Change::Owner };
            Ok((name, change(parser.parse_identifier()?)))
        })?;
        let schema = self.own_schema(&identifier(&name))?;
        self.follow_up().everywhere = true;
        match change {
            Change::Rename(new) => {
                self.require_create_on_database()?;
                let renamed = Schema { name: identifier(&new), ..schema.clone() };
                self.check_schema_name(&renamed.name)?;
                self.move_all(self.contents(&schema), &renamed)?;
                self.put_schema(renamed)
            }
            Change::Owner(new) => {
                let (old, new) = (self.catalog.owner(schema.id), self.role(&new)?.id);
                if old == new {
                    return Ok(());
                }
                self.require_membership(new)?;
                self.require_create_on_database()?;
                let access = self.catalog.access_mut(schema.id);
                access.grants.remove(&old);
                access.owner = new;
                self.put_schema(schema)
            }
        }
    }

    pub(super) fn drop_schema(
        &mut self,
        name: &ast::ObjectName,
        if_exists: bool,
        cascade: bool,
    ) -> Result<()> {
        let schema = match self.own_schema(&names::bare(name)?) {
            Ok(schema) => schema,
            Err(error) => {
                return self
                    .skip_if(if_exists && error.code == SqlState::INVALID_SCHEMA_NAME, error);
            }
        };
        let (change, mut dropped) = (format!("drop schema {}", schema.name), Vec::new());
        for relation in self.contents(&schema) {
            let dependent = format!("{} {}", noun(&relation), relation.qualified_name());
            self.cascade_to(&dependent, &change, cascade)?;
            dropped.push((relation.id(), change.clone()));
        }
        self.remove_relations(&dropped, cascade)?;
        self.retain_default_grants(|on, _| on != NewObjects::TablesIn(schema.id));
        self.put_schema(Schema { is_dropped: true, comment: None, ..schema })
    }

    /// `ALTER TABLE`, `VIEW` or `SEQUENCE ... SET SCHEMA`.
    pub(super) fn set_schema(&mut self, statement: &Carried) -> Result<()> {
        let (if_exists, name, to) = statement.parse(|parser| {
            let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
            _ = parser.parse_keyword(Keyword::ONLY);
            let name = parser.parse_object_name(false)?;
            parser.expect_keywords(&[Keyword::SET, Keyword::SCHEMA])?;
            Ok((if_exists, name, parser.parse_identifier()?))
        })?;
        let name = self.existing(&name, if_exists)?;
        let is_tied = || {
            SqlError::unsupported("moving a column's sequence")
                .with_hint("It moves with its table.")
        };
        let relation = match self.catalog.relation_named(&name) {
            Some(Relation::Sequence(it)) if it.owned_by.is_some() => return Err(is_tied()),
            Some(relation) => relation.clone(),
            None if self.sequence_in_use(&name).is_some() => return Err(is_tied()),
            None if self.is_taken(&name) => return Err(names::wrong_kind(&name.name, "a table")),
            None => return self.skip_if(if_exists, names::no_relation(&name)),
        };
        let wanted = statement.tag["ALTER ".len()..].to_ascii_lowercase();
        if wanted != "table" && wanted != noun(&relation) {
            return Err(names::wrong_kind(&name.name, &format!("a {wanted}")));
        }
        self.require_owner(relation.id(), &name.name)?;
        let to = self.schema_to_create_in(&identifier(&to))?.clone();
        if to.name == name.schema {
            return Ok(());
        }
        let goes_too = |other: &&Relation| match other {
            Relation::Sequence(it) => it.owned_by.is_some_and(|(table, _)| table == relation.id()),
            _ => false,
        };
        let moved = self.catalog.relations_in(&name.schema).filter(goes_too);
        let moved = Vec::from_iter(moved.chain([&relation]).cloned());
        for (_, name) in moved.iter().flat_map(classes_of) {
            if self.catalog.is_taken(&to.name, &name) {
                let message =
                    format!("relation \"{name}\" already exists in schema \"{}\"", to.name);
                return Err(SqlError::new(SqlState::DUPLICATE_TABLE, message));
            }
        }
        // Fewer roles may have the use of it there.
        self.follow_up().everywhere = true;
        self.move_all(moved, &to)
    }

    fn move_all(&mut self, relations: Vec<Relation>, to: &Schema) -> Result<()> {
        for relation in relations {
            self.run.env().check()?;
            self.record_as_source(&relation);
            self.catalog.move_relation(relation.id(), to);
        }
        Ok(())
    }

    fn contents(&self, schema: &Schema) -> Vec<Relation> {
        let mut all = Vec::from_iter(self.catalog.relations_in(&schema.name).cloned());
        all.sort_by_key(Relation::id);
        all
    }

    /// Whether every member can read a schema's record.
    pub(super) fn has_schemas(&self) -> Result<bool> {
        Ok(Edition::in_force(self.run.txn.snapshot())?.is_corrected())
    }

    pub(super) fn cluster_version(&self) -> Result<Option<ClusterVersion>> {
        let stored = self.run.txn.snapshot().view().latest().get(key::VERSION)?;
        Ok(stored.map(|found| ClusterVersion::decode(&found.value)).transpose()?)
    }

    /// That of a new definition: the latest that every member knows.
    pub(super) fn reading(&self) -> Result<Reading> {
        Ok(match self.cluster_version()? {
            Some(version) if version >= ClusterVersion::EIGHTH => Reading::Sixth,
            Some(ClusterVersion::SEVENTH) => Reading::Fifth,
            Some(ClusterVersion::SIXTH) => Reading::Fourth,
            _ => Reading::Third,
        })
    }

    pub(super) fn require_schemas(&self) -> Result<()> {
        if self.has_schemas()? {
            return Ok(());
        }
        Err(SqlError::unsupported(format_args!(
            "this {}, before cluster version 6,",
            self.outcome.command
        ))
        .with_hint("Finish the upgrade of every member."))
    }

    pub(super) fn put_schema(&mut self, schema: Schema) -> Result<()> {
        self.require_schemas().map(|()| self.catalog.put_schema(schema))
    }

    /// `public` is the administrator's by nobody's choice, so that role's members gain nothing by it.
    pub(super) fn owns_schema(&self, schema: &Schema) -> bool {
        match (schema.id, self.catalog.owner(schema.id)) {
            (spaces::PUBLIC_SCHEMA, RoleId::ADMINISTRATOR) => {
                self.catalog.is_superuser(self.run.role)
            }
            _ => self.catalog.owns(self.run.role, schema.id),
        }
    }

    pub(super) fn own_schema(&self, name: &str) -> Result<Schema> {
        let schema = names::schema(&self.catalog, name)?;
        if !self.owns_schema(schema) {
            return Err(denied(format!("must be owner of schema {name}")));
        }
        Ok(schema.clone())
    }

    fn require_create_on_database(&self) -> Result<()> {
        if self.catalog.holds(self.run.role, spaces::DATABASE, Privileges::CREATE) {
            return Ok(());
        }
        Err(denied("permission denied for database daybook")
            .with_hint("A superuser can GRANT CREATE ON DATABASE daybook."))
    }

    fn check_schema_name(&self, name: &str) -> Result<()> {
        names::check_new(name)?;
        if name.starts_with("pg_") || name == "$user" || name == "daybook" {
            let message = format!("unacceptable schema name \"{name}\"");
            return Err(SqlError::new(SqlState::RESERVED_NAME, message));
        }
        if SYSTEM_SCHEMAS.contains(&name) || self.catalog.schema(name).is_some() {
            let message = format!("schema \"{name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_SCHEMA, message));
        }
        Ok(())
    }
}

fn noun(relation: &Relation) -> &'static str {
    match relation {
        Relation::Table(_) => "table",
        Relation::View(_) => "view",
        Relation::Sequence(_) => "sequence",
        Relation::Type(_) => "type",
    }
}
