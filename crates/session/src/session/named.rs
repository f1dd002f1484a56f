//! A session's prepared statements by name, and the memory that they, its script and its settings take.

use std::sync::Arc;

use daybook_value::{Result, SqlError, SqlState, Text};
use foldhash::HashMap;

use super::Session;
use crate::Statement;
use crate::caller::Caller;
use crate::holdings::ASSURED_BYTES;
use crate::plans::LONG_SQL_BYTES;
use crate::pool::{Pool, Share};
use crate::statement::{Action, DescribedQuery};

const MAX_PREPARED_STATEMENTS: usize = 10_000;

#[derive(Default)]
pub(super) struct Named {
    by_name: HashMap<Text, Kept>,
    /// Invariant: the sum of the statements' own, counting text that other sessions share.
    bytes: usize,
    /// The unnamed one that the latest query has dropped, if that may be a `COPY` by its types.
    dropped: Option<Statement>,
    /// The same, if it is a query that was only described.
    pub described: Option<DescribedQuery>,
    /// For the calls of the script under way.
    pub script: Share,
    settings: Share,
}

struct Kept {
    statement: Statement,
    bytes: usize,
    /// For this name, its text and its columns. Sessions have one share for what is common to them.
    _shares: Option<(Share, [Arc<Share>; 2])>,
}

impl Named {
    pub fn get(&self, name: &str) -> Option<&Statement> {
        self.by_name.get(name).map(|kept| &kept.statement)
    }

    pub fn all(&self) -> impl Iterator<Item = &Statement> {
        self.by_name.values().map(|kept| &kept.statement).chain(&self.dropped)
    }
}

impl Kept {
    fn new(name: &str, statement: Statement, caller: &Caller) -> Self {
        let (own, text) = (name.len() + statement.own_bytes(), statement.memory_bytes());
        let columns = statement.0.description.as_ref().ok().and_then(|it| it.as_deref());
        let columns = columns.unwrap_or_default();
        let described =
            size_of_val(columns) + columns.iter().map(|it| it.name.len()).sum::<usize>();
        let take = |bytes| caller.engine.0.holdings.statements.take(caller.role, bytes);
        let shares = || match &statement.0.action {
            Action::Planned(source) => {
                let text = source.text_share.of(&**source, || take(text));
                (take(own), [text, source.columns_share.of(columns, || take(described))])
            }
            _ => (take(own), [text, described].map(take).map(Arc::new)),
        };
        let is_counted = !name.is_empty() || own + text > LONG_SQL_BYTES;
        Self { _shares: is_counted.then(shares), statement, bytes: own + text + described }
    }
}

impl Session {
    pub fn statement(&self, name: &str) -> Result<Statement> {
        self.statements.get(name).cloned().ok_or_else(|| {
            let message = format!("prepared statement \"{name}\" does not exist");
            SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, message)
        })
    }

    /// Checks that a name is free, and that there is room for it with a text of this length.
    /// There always is for a short statement with no name, which may be the one that makes room.
    pub fn check_new_statement(&self, name: &str, sql_bytes: usize) -> Result<()> {
        let Named { by_name, bytes, .. } = &self.statements;
        if by_name.contains_key(name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_PREPARED_STATEMENT, message));
        }
        if by_name.len() >= MAX_PREPARED_STATEMENTS && !name.is_empty() {
            let message =
                format!("a session may keep {MAX_PREPARED_STATEMENTS} prepared statements");
            return Err(SqlError::limit(message));
        }
        let is_short = name.is_empty() && sql_bytes <= LONG_SQL_BYTES;
        if is_short || bytes + name.len() + sql_bytes <= ASSURED_BYTES {
            return Ok(());
        }
        self.pool().check_session(*bytes)?;
        self.pool().check(self.caller().role)
    }

    /// Gives a name its statement, or none, and returns the one that it had.
    pub fn replace_statement(
        &mut self,
        name: &str,
        statement: Option<Statement>,
    ) -> Option<Statement> {
        let (Named { by_name, bytes, dropped, described, .. }, caller) =
            (&mut self.statements, &self.seat.0);
        if name.is_empty() && statement.is_none() {
            *described = by_name.get(name).and_then(|kept| kept.statement.as_described_query());
        }
        if name.is_empty() {
            let unnamed = by_name.get(name).filter(|kept| kept.bytes <= LONG_SQL_BYTES);
            *dropped =
                unnamed.map(|kept| &kept.statement).filter(|it| it.as_probe().is_some()).cloned();
        }
        let before = match statement.map(|statement| Kept::new(name, statement, caller)) {
            Some(kept) => {
                *bytes += kept.bytes;
                by_name.insert(name.into(), kept)
            }
            None => by_name.remove(name),
        }?;
        *bytes -= before.bytes;
        Some(before.statement)
    }

    pub(super) fn forget_named_statements(&mut self) {
        let Named { by_name, bytes, .. } = &mut self.statements;
        by_name.retain(|name, _| name.is_empty());
        *bytes = by_name.values().map(|kept| kept.bytes).sum();
    }

    /// Call before a setting is given a value.
    pub(super) fn make_room_for_setting(&mut self, name: &str, value: &str) -> Result<()> {
        let bytes = self.settings().custom_bytes_with(name, value).saturating_sub(ASSURED_BYTES);
        let (pool, role) = (&self.seat.0.engine.0.holdings.statements, self.seat.0.role);
        pool.cover(&mut self.statements.settings, role, bytes)
    }

    /// Call when a request has ended.
    pub(super) fn release_unused_memory(&mut self) {
        self.statements.script = Share::default();
        if self.status() == super::TransactionStatus::Idle {
            let bytes = self.settings().custom_bytes().saturating_sub(ASSURED_BYTES);
            let (pool, role) = (&self.seat.0.engine.0.holdings.statements, self.seat.0.role);
            pool.set(&mut self.statements.settings, role, bytes);
        }
    }

    fn pool(&self) -> &Pool {
        &self.shared().holdings.statements
    }
}
