//! What one execution of a statement is given, and what it gives back.

use std::sync::Arc;

use daybook_catalog::{Catalog, RoleId, Table};
use daybook_projection::Transaction;
use daybook_query::{Context, Env, Extensions, Plan, Sink};
use daybook_store::Cursor;
use daybook_value::{Result, Value};

use crate::errors::denied;
use crate::{Drawn, FollowUp, LateRow, WaitBudget, Writer};

/// Loops over rows look for a cancellation once in this many.
pub(crate) const ROWS_PER_CHECK: u64 = 1024;

/// For loops over rows that keep no count of their own.
pub(crate) fn count_row() -> Result<()> {
    const STEPS_PER_ROW: usize = 64;
    daybook_value::interrupt::spend(STEPS_PER_ROW)
}

pub struct Execution<'a> {
    pub writer: &'a Writer,
    pub txn: &'a mut Transaction,
    /// The one whose privileges apply.
    pub role: RoleId,
    /// The one that logged in, which is the actor.
    pub login: RoleId,
    pub params: &'a [Value],
    pub context: &'a Context<'a>,
    pub extensions: &'a (dyn Extensions + Sync),
    pub drawn: &'a Drawn,
    /// Whether this is the only statement of its transaction.
    pub alone: bool,
    pub waits: &'a WaitBudget,
    /// Where the query of an `INSERT` runs, if it has `AS OF`.
    pub past: Option<&'a Env<'a>>,
}

#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// The command tag, without its count: `INSERT 0`, `UPDATE`, `CREATE TABLE`.
    pub command: &'static str,
    pub count: Option<u64>,
    pub rows: Vec<Vec<Value>>,
    /// Another way to come by the only one of `rows`.
    pub late: Option<Box<LateRow>>,
    pub moved: Moved,
    /// `ON CONFLICT` has found a stored row and left it alone, which no version will show.
    pub has_skipped: bool,
    pub notices: Vec<String>,
    /// The ids of the tables that `TRUNCATE` has emptied.
    pub emptied: Vec<daybook_format::Space>,
    /// The catalog for the transaction's later statements, if this one changed it.
    pub catalog: Option<Arc<Catalog>>,
    /// For [`Writer::follow_up`], once the transaction has committed.
    pub follow_up: Option<FollowUp>,
}

/// Whose rows a statement has given other primary keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Moved {
    #[default]
    Nothing,
    Own,
    /// Those that a foreign key's cascade reached, and perhaps its own.
    Others,
}

impl Outcome {
    pub(crate) fn of(command: &'static str) -> Self {
        Self { command, ..Self::default() }
    }
}

impl Execution<'_> {
    #[inline]
    pub(crate) fn env(&self) -> Env<'_> {
        Env::new(&*self.txn, self.params, self.context)
    }

    /// Runs the query whose rows are to be inserted.
    pub(crate) fn query(&self, plan: &Plan, env: &Env<'_>, sink: &mut Sink<'_>) -> Result<()> {
        let past = self.past.map(|past| past.beside(env));
        plan.execute(past.as_ref().unwrap_or(env), sink).map(drop)
    }

    /// As entries record it.
    pub(crate) fn actor<'c>(&self, catalog: &'c Catalog) -> &'c str {
        catalog.role(self.login).map_or("", |role| &role.name)
    }

    pub(crate) fn require_superuser(&self, catalog: &Catalog, action: &str) -> Result<()> {
        if catalog.is_superuser(self.role) {
            return Ok(());
        }
        Err(denied(format!("permission denied: only a superuser may {action}")))
    }

    /// Visits the rows of a table that a cursor gives, each with its key.
    pub(crate) fn visit_rows(
        &self,
        table: &Table,
        mut rows: Box<dyn Cursor>,
        mut visit: impl FnMut(&[u8], &[Value]) -> Result<()>,
    ) -> Result<()> {
        let (env, mut values, mut count) = (self.env(), Vec::new(), 0);
        while let Some(row) = rows.next()? {
            count += 1;
            if count % ROWS_PER_CHECK == 0 {
                env.check()?;
            }
            values.clear();
            table.decode(row.key, row.value, None, &mut values)?;
            visit(row.key, &values)?;
        }
        Ok(())
    }
}
