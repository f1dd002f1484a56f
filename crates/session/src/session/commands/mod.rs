//! Carrying out the statements that are about the session itself.

mod advisory;
mod execute;
mod in_parts;

use std::sync::Arc;

use daybook_catalog::Catalog;
use daybook_format::Position;
use daybook_format::probe::planted;
use daybook_query::{Carried, ReadPoint};
use daybook_value::{Result, SqlError, SqlState, Type};
use daybook_write::DeferredModes;

use super::{EarlyCommit, Freshness, Session, Standing, Then, TransactionStatus};
use crate::errors::needs_block;
use crate::settings::Scopes;
use crate::statement::Action;
use crate::syntax::Command;
use crate::table_lock::{LockMode, TableLock};
use crate::transaction::Work;
use crate::{Call, Column, Outcome, Reply};

impl Session {
    pub(super) async fn command(&mut self, call: Call, then: Then) -> Result<Reply> {
        let Action::Command(command) = call.action() else { unreachable!("not a command") };
        if !command.ends_failure() {
            self.resume()?;
        }
        let mut outcome = match command {
            Command::Empty => Outcome::default(),
            Command::Vacuous(tag) => Outcome::of(tag),
            Command::Begin { .. } | Command::Rollback { .. }
                if self.early_commit != EarlyCommit::No =>
            {
                return Err(SqlError::unsupported(
                    "BEGIN or ROLLBACK between a cursor's write and the next Sync",
                ));
            }
            Command::Begin { tag, is_read_only } => self.begin(tag, *is_read_only)?,
            Command::Commit { chains } => self.end_block(true, *chains).await?,
            Command::Rollback { chains } => Box::pin(self.end_block(false, *chains)).await?,
            Command::Set { name, value, is_local, tag } => {
                self.set(name, value.as_deref(), *is_local, tag).await?
            }
            Command::SetMode { is_read_only, is_local } => {
                self.set_mode(*is_read_only, *is_local)?;
                Outcome::of("SET")
            }
            Command::ResetAll => self.reset_all("RESET")?,
            Command::Show(_) | Command::ShowAll | Command::Settings(_) | Command::SetAbsent => {
                self.show(command, &call).await?
            }
            _ => return Box::pin(self.rare_command(command, &call, then)).await,
        };
        if then == Then::Sync {
            self.usage.check_locals_were_used()?;
            self.warn_of_lost_settings(&mut outcome);
        }
        Ok(Reply::Done(outcome))
    }

    async fn rare_command(&mut self, command: &Command, call: &Call, then: Then) -> Result<Reply> {
        match command {
            Command::Savepoint(_) | Command::Release(_) | Command::RollbackTo(_) => {
                return self.savepoint(command, call).await;
            }
            Command::Lock(lock) => return self.lock_tables(lock, call).await,
            Command::InParts(operands) => {
                return Box::pin(self.in_parts(operands, call, then)).await.map(Reply::Done);
            }
            Command::Execute { name, arguments } => {
                let inner = self.bind_expressions(call, name, arguments).await?;
                return Box::pin(self.execute(inner, then)).await;
            }
            _ => {}
        }
        // What follows cannot be taken back if a held statement turns out to have failed.
        self.release().await?;
        Ok(Reply::Done(match command {
            Command::Prepare { name, types, sql } => {
                self.check_new_statement(name, sql.len())?;
                let statement = self.prepare(sql, types, Freshness::Local).await?;
                self.replace_statement(name, Some(statement));
                Outcome::of("PREPARE")
            }
            Command::Deallocate(Some(name)) => {
                self.statement(name)?;
                self.replace_statement(name, None);
                Outcome::of("DEALLOCATE")
            }
            Command::Deallocate(None) => {
                self.forget_named_statements();
                Outcome::of("DEALLOCATE ALL")
            }
            Command::Advisory(calls) => self.advisory(calls, call).await?,
            Command::SetSnapshot(position) => self.set_snapshot(position).await?,
            Command::DiscardAll => self.discard_all().await?,
            Command::Declare { name, sql, with_hold } => {
                self.declare(name, sql, *with_hold, call, then).await?
            }
            Command::Fetch { name, count, is_move } => {
                self.columns_of(command)?.iter().try_for_each(|it| call.expected.check(it))?;
                self.fetch(name, *count, *is_move).await?
            }
            Command::Close(name) => self.close(name.as_deref())?,
            Command::CopyFrom(copy) => return self.copy_in(copy, call).await,
            Command::CopyTo { source, options } => {
                return self.copy_out(source, options, call, then).await;
            }
            _ => unreachable!("every other command has been handled"),
        }))
    }

    async fn lock_tables(&mut self, lock: &TableLock, call: &Call) -> Result<Reply> {
        if self.status() == TransactionStatus::Idle && !self.is_in_script {
            return Err(needs_block("LOCK TABLE"));
        }
        self.usage.note_statement(false);
        let as_of = self.settings().as_of;
        if lock.mode != LockMode::Nothing {
            self.check_writable(as_of.is_some())?;
            return self.add(call.clone(), Position::ORIGIN, Standing::INSIDE, None).await;
        }
        match self.settings().request_id.is_empty() {
            true => self.check_lock(lock, call).await.map(Reply::Done),
            false => Box::pin(self.check_lock_in_request(lock, call)).await.map(Reply::Done),
        }
    }

    /// For a lock that makes nobody wait, and so is no part of its transaction.
    pub(super) async fn check_lock(&mut self, lock: &TableLock, call: &Call) -> Result<Outcome> {
        let (as_of, today) = (self.settings().as_of, self.catalog(false).await?);
        let catalog = match as_of.map(ReadPoint::AsOf) {
            None => Arc::clone(&today),
            past => self.definitions_at(past).await?,
        };
        let (role, lock) = (self.caller().lasting_role(self.settings()), lock.clone());
        let path = self.settings().search_path.clone();
        let checked = lock.check(&catalog, &today, (role.id(), &path));
        let check =
            move |own: &Arc<Catalog>, _: &Catalog| lock.check(own, &today, (role.id(), &path));
        match as_of {
            None => self.or_in_transaction(checked, check, (call.memory_bytes(), false)).await?,
            Some(_) => checked?,
        };
        Ok(Outcome::of("LOCK TABLE"))
    }

    /// Whether the transaction has been read-only throughout, and will stay so.
    pub(super) fn never_writes(&self) -> bool {
        self.settings().is_read_only()
            && self.scopes.nesting.read_only_from <= Some(0)
            && !self.work.as_ref().is_some_and(Work::tried_to_write)
    }

    /// All that `SET CONSTRAINTS` has to do in such a transaction.
    pub(super) async fn check_constraint_names(&mut self, call: &Call) -> Result<Outcome> {
        let Action::Planned(source) = call.action() else { unreachable!("it is no command") };
        let (source, role) = (Arc::clone(source), self.caller().lasting_role(self.settings()));
        let path = self.settings().search_path.clone();
        let check = move |catalog: &Arc<Catalog>, today: &Catalog| {
            let parsed = daybook_query::parse(&source.sql)?;
            let statement = Carried::of(&parsed[0].statement).expect("it sets constraints");
            let path = path.in_effect(role.id(), catalog, today);
            DeferredModes::default().after(&statement, catalog, (role.id(), &path)).map(drop)
        };
        let today = self.catalog(false).await?;
        self.or_in_transaction(check(&today, &today), check, (call.memory_bytes(), false)).await?;
        Ok(Outcome::of("SET CONSTRAINTS"))
    }

    /// The columns that a command gives.
    pub(super) fn columns_of(&self, command: &Command) -> Result<Option<Arc<[Column]>>> {
        let text = |name: &str| Column { name: name.into(), ty: Type::Text };
        Ok(match command {
            Command::Show(name) => {
                Some([text(self.settings().get(name).map_or(name, |found| found.0))].into())
            }
            Command::ShowAll => Some(["name", "setting", "description"].map(text).into()),
            Command::Settings(calls) => Some(calls.iter().map(|call| text(&call.column)).collect()),
            Command::SetAbsent => Some([text("set_config")].into()),
            Command::InParts(_) => Some(in_parts::columns()),
            Command::Advisory(calls) => Some(advisory::columns(calls)),
            Command::Execute { name, .. } => self.statement(name)?.0.description.clone()?,
            Command::Fetch { name, is_move: false, .. } => {
                self.cursors.get(name).map(|cursor| Arc::clone(&cursor.rows.layout().columns))
            }
            _ => None,
        })
    }

    fn begin(&mut self, tag: &'static str, is_read_only: Option<bool>) -> Result<Outcome> {
        self.set_mode(is_read_only, true)?;
        if self.status() == TransactionStatus::Open {
            let message = "there is already a transaction in progress";
            return Ok(self.warning(tag, SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        self.state.open();
        self.usage.note_block();
        self.now();
        Ok(Outcome::of(tag))
    }

    async fn end_block(&mut self, wants_commit: bool, chains: bool) -> Result<Outcome> {
        let status = self.status();
        let commits = wants_commit && status != TransactionStatus::Failed;
        let is_undone = !commits && self.scopes.nesting.read_only_from > Some(0);
        let is_read_only = self.settings().is_read_only() && !is_undone;
        if chains && status == TransactionStatus::Idle {
            return Err(needs_block("AND CHAIN"));
        }
        match commits {
            true => self.commit().await?,
            false => Box::pin(self.roll_back(wants_commit)).await?,
        }
        let tag = if commits { "COMMIT" } else { "ROLLBACK" };
        match status {
            TransactionStatus::Idle => {
                let message = "there is no transaction in progress";
                Ok(self.warning(tag, SqlState::NO_ACTIVE_SQL_TRANSACTION, message))
            }
            _ if chains => self.begin(tag, Some(is_read_only)),
            _ => Ok(Outcome::of(tag)),
        }
    }

    async fn roll_back(&mut self, wanted_commit: bool) -> Result<()> {
        let has_failed = self.status() == TransactionStatus::Failed;
        // Drivers take the tag ROLLBACK for success, and may not have passed the first error on.
        if let Some(doom) = self.state.begin_ending().filter(|_| wanted_commit)
            && !planted("sql-commit-hides-lost-transaction")
        {
            return Err(doom);
        }
        if !has_failed {
            self.release().await?;
        }
        if let Some(work) = &mut self.work {
            work.give_up().await;
            self.untold.note(work.request_status());
        }
        self.end(Scopes::roll_back);
        Ok(())
    }

    async fn discard_all(&mut self) -> Result<Outcome> {
        if self.status() != TransactionStatus::Idle {
            let message = "DISCARD ALL cannot run inside a transaction block";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        self.unlock_all().await?;
        self.forget_named_statements();
        self.close(None)?;
        self.positions.clear();
        self.set_role(None, false).await?;
        // No later error in its pipeline may bring the old role back.
        self.reset_all("DISCARD ALL").inspect(|_| self.scopes.commit())
    }
}
