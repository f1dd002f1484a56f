//! Binding a table or view that names an earlier position than its query's.

use std::mem::{replace, take};

use daybook_value::{Result, SqlError};
use sqlparser::ast;

use super::{Binder, qualified_name};
use crate::Earlier;

/// The host's functions that give the same at every position.
const OF_SESSION: [&str; 5] =
    ["current_user", "current_role", "session_user", "user", "current_setting"];

impl<'a> Binder<'a> {
    /// The plan then holds these snapshots, so it must not be kept beyond one execution.
    #[must_use]
    pub fn with_earlier(self, earlier: &'a [Earlier]) -> Self {
        Self { earlier, ..self }
    }

    fn earlier_of(&self, name: &ast::ObjectName) -> Option<&'a Earlier> {
        let at = name.0.last()?.as_ident()?.span.start;
        self.earlier.iter().find(|it| self.views.is_empty() && it.names.contains(&at))
    }

    /// Runs `bind` at the position of the clause after `written`, with all that is beneath it.
    pub(super) fn at_position_of<T>(
        &mut self,
        written: &ast::ObjectName,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let Some(earlier) = self.earlier_of(written) else { return bind(self) };
        let (schema, name) = qualified_name(written)?;
        let meant =
            |path| earlier.catalog.resolve(path, schema.as_deref(), &name).map(|it| it.id());
        if meant(self.path()) != meant(&earlier.path) {
            let what = format!("the bare name \"{name}\", across a change to the path's schemas,");
            return Err(SqlError::unsupported(what).with_hint("Give the schema that it had then."));
        }
        let latest = replace(&mut self.catalog, &earlier.catalog);
        let outside =
            [&mut self.uses_clock, &mut self.uses_names, &mut self.uses_type_names].map(take);
        self.open_earlier = Some(earlier);
        let bound = bind(self)?;
        self.refuse_earlier(self.uses_clock, "a view that may ask the time")?;
        let uses_names = self.uses_names || self.uses_type_names;
        self.refuse_earlier(uses_names, "a view that converts an object's name")?;
        (self.catalog, self.open_earlier) = (latest, None);
        [self.uses_clock, self.uses_names, self.uses_type_names] = outside;
        Ok(bound)
    }

    /// Refuses what would go by the query's latest position, where an earlier one is meant.
    pub(super) fn refuse_earlier(&self, is_found: bool, what: &str) -> Result<()> {
        if is_found && self.open_earlier.is_some() { Err(only_at_latest(what)) } else { Ok(()) }
    }

    pub(super) fn refuse_earlier_call(&self, name: &str) -> Result<()> {
        self.refuse_earlier(!OF_SESSION.contains(&name), "a view that calls a system function")
    }

    pub(super) fn refuse_earlier_rows(&self, function: &ast::ObjectName) -> Result<()> {
        self.earlier_of(function).map_or(Ok(()), |_| Err(only_at_latest(&format!("{function}()"))))
    }
}

fn only_at_latest(what: &str) -> SqlError {
    SqlError::unsupported(format_args!("{what}, at any but the query's latest position,"))
        .with_hint("Read it in a query of its own, or copy it first with INSERT ... SELECT.")
}
