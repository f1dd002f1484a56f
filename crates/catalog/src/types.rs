//! The types that statements define. They share their names with a schema's tables.

use std::sync::Arc;

use daybook_format::Space;
use daybook_value::{Label, Labels, Type};
use serde::{Deserialize, Serialize};

use crate::directory::Kind;
use crate::{Catalog, Check, Column, QualifiedName, Relation, SearchPath, Table, name_in_text};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UserType {
    /// Holds no keys.
    pub id: Space,
    pub schema: String,
    pub name: String,
    pub kind: TypeKind,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TypeKind {
    /// Invariant: in order of text. No label is ever changed or removed, since rows hold copies.
    Enum(Arc<[Arc<Label>]>),
    Domain(Box<Domain>),
}

/// Rules for columns to share. Their values have its base type, and no expression knows of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Domain {
    /// Its base type, default and nullability, under the name `value`.
    pub value: Column,
    /// Over that column. In order of name, which is the order of testing.
    pub checks: Vec<Check>,
}

impl Domain {
    /// What its checks are bound against.
    pub fn as_table(&self) -> Table {
        let mut table = Table::new(Space(0), String::new());
        table.add_column(self.value.clone());
        table
    }
}

impl UserType {
    pub fn qualified_name(&self) -> QualifiedName {
        QualifiedName::new(&self.schema, &self.name)
    }

    pub fn as_enum(&self) -> Option<&Arc<[Arc<Label>]>> {
        if let TypeKind::Enum(labels) = &self.kind { Some(labels) } else { None }
    }

    pub fn as_domain(&self) -> Option<&Domain> {
        if let TypeKind::Domain(domain) = &self.kind { Some(domain) } else { None }
    }
}

impl Relation {
    /// Whether it holds values of that type.
    pub fn has_type(&self, id: Space) -> bool {
        let is_it = |ty: Type| ty.enum_id() == Some(id.0);
        match self {
            Self::Table(table) => {
                table.columns.iter().any(|it| is_it(it.ty) || it.domain == Some(id))
            }
            Self::View(view) => view.columns.iter().any(|it| is_it(it.ty)),
            Self::Type(other) => other.as_domain().is_some_and(|it| is_it(it.value.ty)),
            Self::Sequence(_) => false,
        }
    }
}

impl Catalog {
    pub fn types(&self) -> impl Iterator<Item = &Arc<UserType>> {
        self.relations_of(Kind::Type).filter_map(Relation::as_type)
    }

    pub fn type_by_id(&self, id: Space) -> Option<&Arc<UserType>> {
        self.relation_by_id(id)?.as_type()
    }

    /// `text` is a name as SQL writes it.
    pub fn type_named(&self, path: &SearchPath, text: &str) -> Option<&Arc<UserType>> {
        let (schema, name) = name_in_text(text)?;
        let within = |schema: &str| self.object_in(schema, &name)?.as_type();
        let Some(schema) = schema else { return path.iter().find_map(within) };
        // Stored text gives each type's schema, and a view's catalog indexes only its sources' names.
        within(&schema).or_else(|| self.types().find(|it| it.name == name && it.schema == schema))
    }

    /// A column's domain, with its name.
    pub fn domain_of(&self, column: &Column) -> Option<(&str, &Domain)> {
        let found = self.type_by_id(column.domain?)?;
        Some((&found.name, found.as_domain()?))
    }

    /// Those of an enum, or of an array of one.
    pub fn labels(&self, ty: Type) -> Option<Labels> {
        let found = self.type_by_id(Space(ty.enum_id()?))?;
        Some(Labels { type_name: found.name.clone(), all: Arc::clone(found.as_enum()?) })
    }
}
