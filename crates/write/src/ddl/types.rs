//! What all types that statements define have in common: names, owners, and being dropped.
//!
//! Columns know a type by its id. Stored text has its whole name, which it then keeps from changing.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use daybook_catalog::{Privileges, Relation, TypeKind, UserType};
use daybook_format::Space;
use daybook_query::{Carried, NamedType, identifier, parse_expr};
use daybook_value::{Result, SqlError, SqlState, Type, quote_identifier};
use sqlparser::ast::{self, VisitMut};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::Editor;
use super::domains::Clause;
use super::enums::NewLabel;
use crate::errors::denied;
use crate::names;

enum Change {
    Owner(ast::Owner),
    Rename(ast::Ident),
    Schema(ast::Ident),
    AddLabel(NewLabel),
    OfDomain(Box<Clause>),
    Refused(SqlError),
}

/// Passes over the rest of a statement, and refuses it by its start.
pub(super) fn refuse_rest(parser: &mut Parser<'_>, tag: &str) -> SqlError {
    let rest = std::iter::repeat_with(|| parser.next_token()).take_while(|it| *it != Token::EOF);
    let rest = Vec::from_iter(rest.map(|token| token.to_string()));
    SqlError::unsupported(format_args!("{tag} ... {}", rest[..rest.len().min(3)].join(" ")))
}

pub(super) fn type_exists(name: &str) -> SqlError {
    SqlError::new(SqlState::DUPLICATE_OBJECT, format!("type \"{name}\" already exists"))
}

impl Change {
    fn parse(parser: &mut Parser<'_>, tag: &str) -> Result<Self, ParserError> {
        Ok(if parser.parse_keywords(&[Keyword::OWNER, Keyword::TO]) {
            Self::Owner(parser.parse_owner()?)
        } else if parser.parse_keywords(&[Keyword::RENAME, Keyword::TO]) {
            Self::Rename(parser.parse_identifier()?)
        } else if parser.parse_keywords(&[Keyword::SET, Keyword::SCHEMA]) {
            Self::Schema(parser.parse_identifier()?)
        } else if parser.parse_keywords(&[Keyword::ADD, Keyword::VALUE]) {
            Self::AddLabel(NewLabel::parse(parser)?)
        } else if parser.parse_keywords(&[Keyword::RENAME, Keyword::VALUE]) {
            let hint =
                "It would change rows without a version. Add the new label, and UPDATE them.";
            Self::Refused(refuse_rest(parser, "RENAME VALUE").with_hint(hint))
        } else if tag == "ALTER DOMAIN" {
            Self::OfDomain(Box::new(Clause::parse_change(parser, tag)?))
        } else {
            Self::Refused(refuse_rest(parser, tag))
        })
    }
}

impl Editor<'_, '_> {
    pub(super) fn add_type(&mut self, name: &ast::ObjectName, kind: TypeKind) -> Result<()> {
        let name = self.to_create(name)?;
        self.check_type_name(&name.schema, &name.name)?;
        let (id, schema) = (self.new_relation(&name)?, name.schema);
        self.catalog.put_relation(UserType { id, schema, name: name.name, kind, comment: None });
        Ok(())
    }

    /// A built-in type's name counts as taken everywhere, since it would always be found first.
    fn check_type_name(&self, schema: &str, name: &str) -> Result<()> {
        let is_built_in = [name, &quote_identifier(name)].iter().any(|it| Type::parse(it).is_ok());
        if is_built_in || self.catalog.is_taken(schema, name) {
            return Err(type_exists(name));
        }
        self.check_free(schema, name)
    }

    /// `TYPE` may stand for a domain too, but `DOMAIN` for nothing else.
    fn existing_type(&self, name: &ast::ObjectName, is_domain: bool) -> Result<Arc<UserType>> {
        let found = self.catalog.type_named(self.run.extensions.search_path(), &name.to_string());
        let found = found.ok_or_else(|| {
            SqlError::new(SqlState::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist"))
        })?;
        if is_domain && found.as_domain().is_none() {
            return Err(names::wrong_kind(&found.name, "a domain"));
        }
        self.require_use(found).map(|()| Arc::clone(found))
    }

    fn require_use(&self, used: &UserType) -> Result<()> {
        let schema = names::schema(&self.catalog, &used.schema)?;
        self.catalog.check_schema(self.run.role, schema, Privileges::USAGE)
    }

    /// `None` for a name that is built in, or that nothing has.
    pub(super) fn named_type(&self, written: &ast::DataType) -> Result<Option<NamedType<'_>>> {
        let found = NamedType::find(&self.catalog, self.run.extensions.search_path(), written);
        found.map(|it| self.require_use(it.definition).map(|()| it)).transpose()
    }

    /// Gives the type of each cast its schema, so that the text means the same under any path.
    pub(super) fn qualify_types(&self, syntax: &mut impl VisitMut) -> Result<()> {
        let qualify = |expr: &mut ast::Expr| {
            if let ast::Expr::TypedString(ast::TypedString { data_type, value, .. }) = expr
                && self.named_type(data_type)?.is_some()
            {
                let (kind, data_type) = (ast::CastKind::DoubleColon, data_type.clone());
                let text = Box::new(ast::Expr::Value(value.clone()));
                *expr = ast::Expr::Cast { kind, expr: text, data_type, format: None };
            }
            if let ast::Expr::Cast { data_type, .. } = expr
                && let Some(NamedType { definition, is_array }) = self.named_type(data_type)?
                && let name =
                    definition.qualified_name().quoted() + if is_array { "[]" } else { "" }
                && let ast::Expr::Cast { data_type: whole, .. } =
                    &parse_expr(&format!("NULL::{name}"))?
            {
                data_type.clone_from(whole);
            }
            Ok(())
        };
        let done = ast::visit_expressions_mut(syntax, |expr| {
            qualify(expr).map_or_else(ControlFlow::Break, ControlFlow::Continue)
        });
        done.break_value().map_or(Ok(()), Err)
    }

    /// Those that are not built in, by their spelling. The syntax has been [qualified](Self::qualify_types).
    pub(super) fn types_cast_to(&self, syntax: &ast::Expr) -> Result<BTreeMap<String, Type>> {
        let mut all = Vec::new();
        let _ = ast::visit_expressions(syntax, |expr| {
            if let ast::Expr::Cast { data_type, .. } = expr
                && let Some(named) = self.named_type(data_type).transpose()
            {
                all.push(named.and_then(|it| Ok((data_type.to_string(), it.ty()?))));
            }
            ControlFlow::<()>::Continue(())
        });
        all.into_iter().collect()
    }

    pub(super) fn alter_type(&mut self, statement: &Carried) -> Result<()> {
        let (name, change) = statement
            .parse(|it| Ok((it.parse_object_name(false)?, Change::parse(it, statement.tag)?)))?;
        let found = self.existing_type(&name, statement.tag == "ALTER DOMAIN")?;
        self.require_type_owner(&found)?;
        let mut changed = UserType::clone(&found);
        match change {
            Change::Owner(owner) => return self.change_owner(&Relation::Type(found), &owner),
            Change::Refused(error) => return Err(error),
            Change::AddLabel(label) => self.add_label(&mut changed, &label)?,
            Change::OfDomain(clause) => self.alter_domain(&mut changed, *clause)?,
            Change::Rename(name) => {
                changed.name = identifier(&name);
                self.check_type_name(&changed.schema, &changed.name)?;
            }
            Change::Schema(schema) => {
                let to = self.schema_to_create_in(&identifier(&schema))?.clone();
                if to.name != found.schema {
                    self.check_type_name(&to.name, &found.name)?;
                    self.catalog.move_relation(found.id, &to);
                }
                return Ok(());
            }
        }
        self.catalog.put_relation(changed);
        Ok(())
    }

    fn require_type_owner(&self, found: &UserType) -> Result<()> {
        let owns = self.catalog.owns(self.run.role, found.id);
        owns.then_some(()).ok_or_else(|| denied(format!("must be owner of type {}", found.name)))
    }

    pub(super) fn comment_on_type(
        &mut self,
        (name, is_domain): (&ast::ObjectName, bool),
        comment: Option<String>,
    ) -> Result<()> {
        let found = self.existing_type(name, is_domain)?;
        self.require_type_owner(&found)?;
        self.catalog.put_relation(UserType { comment, ..UserType::clone(&found) });
        Ok(())
    }

    pub(super) fn drop_types(&mut self, statement: &Carried) -> Result<()> {
        let (if_exists, names, behavior) = statement.parse(|parser| {
            let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
            let names = parser.parse_comma_separated(|it| it.parse_object_name(false))?;
            Ok((
                if_exists,
                names,
                parser.parse_one_of_keywords(&[Keyword::CASCADE, Keyword::RESTRICT]),
            ))
        })?;
        let find = |name| self.existing_type(name, statement.tag == "DROP DOMAIN");
        for found in Vec::from_iter(names.iter().map(find)) {
            match found {
                Ok(found) => {
                    self.require_right_to_drop(found.id, &found.name)?;
                    self.catalog.remove_relation(found.id);
                }
                Err(error) => {
                    self.skip_if(if_exists && error.code == SqlState::UNDEFINED_OBJECT, error)?;
                }
            }
        }
        self.check_users_of_types().map_err(|mut error| {
            if behavior != Some(Keyword::CASCADE) && error.code == SqlState::FEATURE_NOT_SUPPORTED {
                error.code = SqlState::DEPENDENT_OBJECTS_STILL_EXIST;
                error.message = "cannot drop a type because other objects depend on it".to_owned();
            }
            error
        })
    }

    /// Refuses a statement that has taken away a type, or its name, from something that needs it.
    pub(super) fn check_users_of_types(&self) -> Result<()> {
        let now = |old: &UserType| self.catalog.type_by_id(old.id);
        let is_kept = |old: &Arc<UserType>| {
            now(old).is_some_and(|new| (&new.schema, &new.name) == (&old.schema, &old.name))
        };
        if self.before.types().all(is_kept) {
            return Ok(());
        }
        let refusal = |user: &str| {
            SqlError::unsupported(
                "dropping a type that is in use, or renaming one that a cast names,",
            )
            .with_detail(format!("\"{user}\" depends on it"))
            .with_hint("Drop the column, default, constraint, index, view or policy first.")
        };
        let dropped = Vec::from_iter(self.before.types().filter(|old| now(old).is_none()));
        for relation in self.catalog.relations() {
            let is_broken = dropped.iter().any(|old| relation.has_type(old.id))
                || self.breakage(relation).is_err();
            self.run.env().check()?;
            if is_broken {
                return Err(refusal(relation.name()));
            }
        }
        for (_, policy) in self.catalog.policies() {
            let named = policy.conditions().flat_map(|it| it.types.values());
            if !named.filter_map(|ty| self.before.type_by_id(Space(ty.enum_id()?))).all(is_kept) {
                return Err(refusal(&policy.name));
            }
        }
        Ok(())
    }
}
