//! Constants that name an object, such as `'rx'::regclass`.
//!
//! A statement looks them up as it runs, on its own path. A view ties them to their objects. No
//! other definition can, so a new one may convert no name, and an old one only a built-in type's.

use std::fmt::Display;

use daybook_catalog::{SYSTEM_SCHEMAS, View, name_in_text};
use daybook_format::Space;
use daybook_value::{Cast, Coercion, Context, Reading, Result, SqlError, SqlState, Type, text};

use crate::bind::{Binder, Purpose, is_catalog_name};
use crate::{Bound, Expr, Extensions, Typed};

/// Stands in [`Bound::classes`] for a definition that is no stored view.
const NO_VIEW: Space = Space(0);

impl Bound {
    /// For a new definition that is no view.
    pub fn check_names_nothing(&self, what: &str) -> Result<()> {
        match self.classes.iter().find(|(view, _)| *view == NO_VIEW) {
            None if self.uses_names || self.uses_type_names => {
                Err(SqlError::unsupported(format_args!("an object's name as a value in {what}"))
                    .with_detail("It would depend on each session's search_path.")
                    .with_hint("Use the OID, or the name as text."))
            }
            None => Ok(()),
            Some((_, name)) => Err(SqlError::unsupported(format_args!(
                "a constant that names an object, such as '{name}', in {what}"
            ))
            .with_hint("Use the name as text, or give the value in each statement.")),
        }
    }
}

/// The host's functions that are given a name as text, and look for it on the path.
const LOOKUPS: [&str; 4] = ["table_id", "to_regclass", "to_regtype", "pg_get_serial_sequence"];

impl Expr {
    /// The schema and name under which the host declares what [`Expr::look_in_all_schemas`] calls.
    /// No statement can write an empty name.
    pub const LOOKUP_IN_ALL_SCHEMAS: (Option<&'static str>, &'static str) = (Some(""), "lookup");

    /// Keeps each lookup in a stored check or default from following its writer's path. Only release
    /// 0.5.0 stored any. The host gets a call's own arguments, its function's id, and `definition`.
    pub fn look_in_all_schemas(&mut self, extensions: &dyn Extensions, definition: &dyn Display) {
        if let Self::Host { name, .. } = self
            && (LOOKUPS.contains(&&**name) || name.ends_with("_is_visible"))
        {
            self.redirect_lookup(extensions, definition);
        }
        for child in self.children_mut() {
            crate::with_stack(|| child.look_in_all_schemas(extensions, definition));
        }
    }

    fn redirect_lookup(&mut self, extensions: &dyn Extensions, definition: &dyn Display) {
        let (schema, name) = Self::LOOKUP_IN_ALL_SCHEMAS;
        if let Self::Host { function, args, .. } = self
            && let Some(lookup) = extensions.function(schema, name, 0)
        {
            let own = std::mem::replace(&mut function.id, lookup.id);
            args.extend([Self::constant(i64::from(own)), Self::constant(definition.to_string())]);
        }
    }
}

impl Binder<'_> {
    /// The same as [`Expr::look_in_all_schemas`], for one call in a view from before release 0.6.0.
    pub(in crate::bind) fn limit_old_lookup(&self, name: &str, mut call: Expr) -> Expr {
        if let Some(view) = self.stored_view().filter(|it| it.reading < Reading::Fifth)
            && LOOKUPS.contains(&name)
        {
            let definition = format_args!("view \"{}\"", view.qualified_name());
            call.redirect_lookup(self.extensions, &definition);
        }
        call
    }

    /// Whether the text is a definition's, and no stored view's.
    fn has_no_names(&self) -> bool {
        self.purpose != Purpose::Statement && self.views.is_empty()
            || !self.open_policies.is_empty() && !self.has_earlier_policies
    }

    /// Call for every cast.
    pub(super) fn limit_names(&self, cast: &mut Cast) {
        let is_named =
            |ty: Type| ty.is_object_name() || ty.element().unwrap_or(ty) == Type::RegType;
        cast.finds_names = !(self.has_no_names() && (is_named(cast.from) || is_named(cast.to)));
    }

    /// The OID that `format_type` is given. A definition's must be one that a cast can spell.
    pub(super) fn type_to_spell(&self, oid: Expr) -> Result<Expr> {
        if !self.has_no_names() {
            return Ok(oid);
        }
        let mut cast = Cast::resolve(Type::RegType, Type::Oid, Coercion::Explicit)?;
        cast.finds_names = false;
        Ok(Expr::Cast { cast, input: Box::new(oid) })
    }

    /// Call for each function of the host, since some look a name up as a cast does.
    pub(in crate::bind) fn note_lookup(&mut self, function: &str, args: &[Typed]) -> Result<()> {
        let uses_path = function == "table_id"
            || ["to_reg", "pg_get_"].iter().any(|it| function.starts_with(it))
            || function.ends_with("_is_visible");
        self.uses_names |= uses_path && self.has_no_names();
        let written = args.first().and_then(|it| name_in_text(it.expr.as_const()?.as_str()?));
        self.refuse_new(
            self.has_no_names() && function == "table_id" && matches!(written, Some((None, _))),
            "daybook.table_id of a name without its schema, in a definition,",
            "Each reader would look it up on another path. Write the schema too.",
        )
    }

    /// What a cast to `to` must be given in place of a quoted constant, if that differs.
    pub(super) fn tie_names(&mut self, written: &str, to: Type) -> Result<Option<String>> {
        let kind = to.element().unwrap_or(to);
        if !matches!(kind, Type::RegClass | Type::RegType | Type::RegNamespace) {
            return Ok(None);
        }
        if kind == to {
            return self.tie_name(written, kind);
        }
        // Only a view from before 0.6.0 has users' names in an array, and not what they meant.
        if self.stored_view().is_some() {
            return Ok(None);
        }
        let list = text::parse(Type::TEXT_ARRAY, written, &Context::default())?;
        for item in list.as_array().unwrap_or_default() {
            let Some(name) = item.as_str() else { continue };
            self.refuse_new(
                self.purpose == Purpose::NewDefinition && !self.is_built_in(name, kind),
                "an array constant of objects' names in a definition",
                "Write ARRAY['rx'::regclass, ...].",
            )?;
            self.tie_name(name, kind)?;
        }
        Ok(None)
    }

    fn tie_name(&mut self, name: &str, kind: Type) -> Result<Option<String>> {
        if self.is_built_in(name, kind) {
            return Ok(None);
        }
        let Some(view) = self.stored_view() else {
            if self.has_no_names() {
                self.classes.insert((NO_VIEW, name.to_owned()));
            }
            return Ok(None);
        };
        let (written, brackets) = match (kind, name.strip_suffix("[]")) {
            (Type::RegClass, _) => (name.to_owned(), ""),
            (Type::RegType, None) => (View::type_constant(name), ""),
            (Type::RegType, Some(element)) => (View::type_constant(element), "[]"),
            _ => return self.check_schema_exists(name).map(|()| None),
        };
        let today = view.class(&written).map(|today| today.quoted() + brackets);
        self.classes.insert((view.id, written));
        Ok(today)
    }

    /// Whether a constant means the same under any path, and after any change of schema.
    fn is_built_in(&self, text: &str, kind: Type) -> bool {
        match (kind, name_in_text(text)) {
            _ if text == "-" || text.trim().parse::<u32>().is_ok() => true,
            (Type::RegType, _) => Type::parse(text).is_ok(),
            (Type::RegClass, Some((None, name))) => is_catalog_name(self.extensions, &name),
            (_, Some((Some(schema), _) | (None, schema))) => {
                SYSTEM_SCHEMAS.contains(&schema.as_str())
            }
            (_, None) => false,
        }
    }

    /// A view does not bind without its schema, so no statement can take that name away.
    fn check_schema_exists(&self, text: &str) -> Result<()> {
        let exists = |(_, name): (_, String)| self.catalog.schema(&name).is_some();
        if !self.catalog.is_whole() || name_in_text(text).is_some_and(exists) {
            return Ok(());
        }
        Err(SqlError::new(
            SqlState::INVALID_SCHEMA_NAME,
            format!("schema \"{text}\" does not exist"),
        ))
    }
}
