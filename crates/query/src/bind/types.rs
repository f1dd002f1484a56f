//! The catalog's types in a statement.

use std::sync::Arc;

use daybook_catalog::{Catalog, SearchPath, UserType};
use daybook_value::{Cast, Coercion, Context, Labels, Result, SqlError, SqlState, Type, Value};
use sqlparser::ast;

use super::{Binder, Bound, type_from};
use crate::Expr;

/// A type's name that is not built in.
pub struct NamedType<'a> {
    pub definition: &'a Arc<UserType>,
    pub is_array: bool,
}

impl<'a> NamedType<'a> {
    pub fn find(catalog: &'a Catalog, path: &SearchPath, written: &ast::DataType) -> Option<Self> {
        let text = type_from(written).is_err().then(|| written.to_string())?;
        let element = text.strip_suffix("[]").or(text.strip_suffix(" ARRAY"));
        let definition = catalog.type_named(path, element.unwrap_or(&text))?;
        Some(Self { definition, is_array: element.is_some() })
    }

    /// Only a new column can have a domain.
    pub fn ty(&self) -> Result<Type> {
        if self.definition.as_domain().is_some() {
            let name = &self.definition.name;
            return Err(SqlError::unsupported(format_args!(
                "domain {name}, except for a new column,"
            ))
            .with_hint(
                "Use its base type. A column of the domain tests each value that it is given.",
            ));
        }
        let ty = Type::Enum(self.definition.id.0);
        Ok(ty.array().filter(|_| self.is_array).unwrap_or(ty))
    }
}

impl Binder<'_> {
    pub(super) fn type_named(&mut self, written: &ast::DataType) -> Result<Type> {
        if let Some(policy) = self.open_policies.last().filter(|_| self.stored_view().is_none()) {
            return policy
                .types
                .get(&written.to_string())
                .copied()
                .map_or_else(|| type_from(written), Ok);
        }
        let is_procedure =
            self.is_before_eighth && written.to_string().to_lowercase().contains("regprocedure");
        self.check_seventh_has(is_procedure, "regprocedure")?;
        let named = NamedType::find(self.catalog, self.path(), written);
        if self.open_policies.is_empty() {
            self.named_types.extend(named.as_ref().map(|it| it.definition.id));
        }
        named.map_or_else(|| type_from(written), |named| named.ty())
    }

    /// `None` unless `ty` is an enum, or an array of one.
    pub(super) fn labels(&self, ty: Type) -> Result<Option<Arc<Labels>>> {
        if ty.enum_id().is_none() {
            return Ok(None);
        }
        // An earlier table's type may have been dropped, and the target of an insert from the past
        // may have a later one.
        let earlier = self.earlier.iter().rev().map(|it| &*it.catalog);
        let others = earlier.chain(self.governed).chain(self.viewer.map(|it| it.today));
        let found = [self.catalog].into_iter().chain(others).find_map(|it| it.labels(ty));
        let missing = || SqlError::new(SqlState::UNDEFINED_OBJECT, format!("{ty} does not exist"));
        found.map(|labels| Some(Arc::new(labels))).ok_or_else(missing)
    }

    /// A parameter's value. That of an enum arrives as text.
    pub(super) fn parameter(&mut self, index: usize, ty: Type) -> Result<Expr> {
        let Some(labels) = self.labels(ty)? else { return Ok(Expr::Param(index)) };
        let mut cast = Cast::resolve(ty, ty, Coercion::Assignment)?;
        cast.labels = Some(labels);
        self.enum_parameters.insert(index, cast.clone());
        Ok(Expr::Cast { cast, input: Box::new(Expr::Param(index)) })
    }
}

impl Bound {
    /// Refuses an argument that its enum lacks, whether or not a row would come to it.
    #[inline]
    pub fn check_labels(&self, arguments: &[Value], context: &Context) -> Result<()> {
        let mut all = self.enum_parameters.iter();
        all.try_for_each(|(&index, cast)| cast.apply(arguments[index].clone(), context).map(drop))
    }
}
