//! Statements that are ready to be given arguments, and calls that have them.

use std::sync::Arc;

use daybook_copy::CopyOptions;
use daybook_query::ast;
use daybook_value::{Result, Type, Value};

use crate::Column;
use crate::copy::Invited;
use crate::plans::Source;
use crate::syntax::Command;
use crate::witness::Asked;

/// Cloning shares it.
#[derive(Clone)]
pub struct Statement(pub(crate) Arc<Prepared>);

pub(crate) struct Prepared {
    pub action: Action,
    /// The types of a call's arguments. A later plan may want others, and they are then converted.
    pub parameters: Vec<Type>,
    /// An error if the statement does not fit today's schema, though it may fit the past's.
    pub description: Result<Option<Arc<[Column]>>>,
}

pub(crate) enum Action {
    Command(Command),
    Planned(Arc<Source>),
    /// A `COPY ... FROM`, once all of its data has come.
    Load {
        copy: Arc<Invited>,
        data: Vec<u8>,
    },
}

impl Statement {
    pub(crate) fn new(
        action: Action,
        parameters: Vec<Type>,
        description: Result<Option<Arc<[Column]>>>,
    ) -> Self {
        Self(Arc::new(Prepared { action, parameters, description }))
    }

    pub fn parameters(&self) -> &[Type] {
        &self.0.parameters
    }

    /// The columns that it had when it was prepared, or `None` if it returns no rows.
    pub fn description(&self) -> Result<Option<&[Column]>> {
        self.0.description.as_ref().map(Option::as_deref).map_err(Clone::clone)
    }

    pub fn columns(&self) -> Option<&[Column]> {
        self.0.description.as_ref().ok()?.as_deref()
    }

    /// An estimate, counting what it shares with other sessions.
    pub(crate) fn memory_bytes(&self) -> usize {
        match &self.0.action {
            Action::Planned(source) => source.memory_bytes(),
            Action::Load { data, .. } => data.len(),
            Action::Command(_) => 0,
        }
    }
}

#[derive(Clone)]
pub struct Call {
    pub(crate) statement: Statement,
    pub(crate) arguments: Arc<[Value]>,
    /// Whether the client will read the result by its own description.
    pub(crate) accepts_any_columns: bool,
    /// Set for the query inside a `COPY ... TO`, whose threads may then encode its rows.
    pub(crate) copy: Option<Arc<CopyOptions>>,
}

impl Call {
    /// `arguments` must have the types of [`Statement::parameters`].
    pub fn new(statement: Statement, arguments: Vec<Value>) -> Self {
        assert_eq!(arguments.len(), statement.parameters().len(), "wrong number of arguments");
        Self { statement, arguments: arguments.into(), accepts_any_columns: false, copy: None }
    }

    pub(crate) fn described(statement: Statement, arguments: Vec<Value>) -> Self {
        Self { accepts_any_columns: true, ..Self::new(statement, arguments) }
    }

    /// Without this, a call is refused if its columns are no longer those it was prepared with.
    pub fn accept_any_columns(&mut self) {
        self.accepts_any_columns = true;
    }

    pub fn returns_rows(&self) -> bool {
        !matches!(self.statement.0.description, Ok(None))
    }

    pub(crate) fn action(&self) -> &Action {
        &self.statement.0.action
    }

    pub(crate) fn asking<'a>(&'a self, source: &'a Source) -> Asked<'a> {
        Asked {
            sql: &source.sql,
            types: self.statement.parameters(),
            arguments: &self.arguments,
            is_of_own_schema: false,
        }
    }

    /// Whether it reads, and is no command.
    pub fn is_query(&self) -> bool {
        matches!(self.action(), Action::Planned(source) if !source.is_write)
    }

    /// Whether it can change what a later query of its transaction sees.
    pub fn may_write(&self) -> bool {
        use Command::{CopyFrom, Execute};
        self.is_write() || matches!(self.action(), Action::Command(CopyFrom(_) | Execute { .. }))
    }

    pub(crate) fn locks_rows(&self) -> bool {
        matches!(self.action(), Action::Planned(source) if source.locks_rows)
    }

    pub(crate) fn is_insert_with_clause(&self) -> bool {
        matches!(self.action(), Action::Planned(source) if source.is_insert_with_clause())
    }

    pub(crate) fn takes_locks(&self) -> bool {
        self.locks_rows() || matches!(self.action(), Action::Command(Command::Lock(_)))
    }

    pub(crate) fn has_nowait(&self) -> bool {
        let Action::Planned(source) = self.action() else { return false };
        matches!(&source.parsed.statement, ast::Statement::Query(query)
            if query.locks.iter().any(|lock| lock.nonblock.is_some()))
    }

    pub(crate) fn is_write(&self) -> bool {
        match self.action() {
            Action::Planned(source) => source.is_write,
            Action::Load { .. } => true,
            Action::Command(_) => false,
        }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        let values = self.arguments.iter().map(|value| size_of::<Value>() + value.heap_bytes());
        values.sum::<usize>()
            + match self.action() {
                Action::Planned(source) if source.is_shared => source.sql.len(),
                _ => self.statement.memory_bytes(),
            }
    }
}
