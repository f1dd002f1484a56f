//! SET, RESET and SHOW, and the functions that do the same.

use std::borrow::Cow;
use std::sync::Arc;

use daybook_catalog::{Catalog, SearchPath};
use daybook_format::ClusterVersion;
use daybook_value::setting::{boolean, invalid};
use daybook_value::{Result, SqlError, SqlState, Value};

use super::{Session, TransactionStatus};
use crate::errors::needs_block;
use crate::settings::{
    POSITION, READ_ONLY, READ_ONLY_DEFAULT, ROLE, STAMP, Settings, Taken, announces_client,
};
use crate::syntax::{Command, SettingCall, SettingUse};
use crate::transaction::Work;
use crate::{Call, Layout, Notice, Outcome, Rows, Tag};

impl Session {
    pub(super) async fn set(
        &mut self,
        name: &str,
        value: Option<&str>,
        is_local: bool,
        tag: &'static str,
    ) -> Result<Outcome> {
        if name.eq_ignore_ascii_case(READ_ONLY) {
            let default = self.settings().is_read_only_by_default;
            self.set_mode(Some(value.map_or(Ok(default), boolean)?), true)?;
            return Ok(Outcome::of(tag));
        }
        if name.eq_ignore_ascii_case(ROLE) {
            return Box::pin(self.set_role(value, is_local)).await.map(|()| Outcome::of(tag));
        }
        if let Some(date_style) = value.filter(|_| name.eq_ignore_ascii_case(STAMP))
            && (self.is_changing_hands || Settings::is_stamp(date_style))
        {
            return self.change_hands(date_style, tag);
        }
        if is_local && Settings::is_daybooks(name) {
            self.check_block_is_not_drivers()?;
        }
        self.make_room_for_setting(name, value.unwrap_or_default())?;
        let baseline = Arc::clone(&self.baseline);
        self.change(is_local, |settings| match value {
            Some(value) => settings.set(name, value),
            None => settings.reset(name, &baseline),
        })?;
        self.usage.note_set(name, is_local, self.is_in_script, &self.scopes.current);
        // A pool that keeps its prepared statements sends this in place of `DISCARD ALL`.
        if name.eq_ignore_ascii_case("session_authorization") {
            Box::pin(self.set_role(None, is_local)).await?;
        }
        Ok(Outcome::of(tag))
    }

    /// Call with each simple query, before it runs.
    pub(super) fn note_script(&mut self, script: &str) {
        self.guest.is_asyncpgs_copy = script.ends_with(" FROM STDIN (FORMAT binary) ");
        self.pooling.note_script(script);
        // No pooler logs in as psql, whose user may well type the same.
        self.is_changing_hands = announces_client(script)
            && self.status() == TransactionStatus::Idle
            && !matches!(self.baseline.get("application_name"), Ok((_, "psql")));
    }

    /// PgBouncer puts the reported path into a `SET` as it is. So one that `set_config` or a login
    /// has spelt in a way that SQL would read differently, or not at all, gets quotes.
    pub(super) fn path_to_report(&self, given: &str) -> Option<String> {
        // That `SET` would hide a change of hands from a projection of 0.6.0 in the same pool.
        if !self.shared().has_version(ClusterVersion::EIGHTH) {
            return None;
        }
        let path = &self.settings().search_path;
        let reads_back = matches!(Command::parse(&format!("SET search_path={given}")),
            Ok(Some(Command::Set { value: Some(value), .. }))
                if SearchPath::parse(&value).is_ok_and(|read| read == *path));
        Some(match path.iter().next() {
            _ if reads_back => given.into(),
            Some(_) => path.to_string(),
            None => "\"\"".into(),
        })
    }

    /// A pooler has given the connection to a client with this `DateStyle`.
    fn change_hands(&mut self, date_style: &str, tag: &'static str) -> Result<Outcome> {
        let date_style = self.guest.arrive(date_style);
        if Settings::is_stamp(date_style) {
            self.guest.is_behind_pgbouncer |= self.is_changing_hands;
        } else {
            // The present client may have sent this itself, and keeps its statements.
            self.guest.is_behind_pgbouncer = false;
            self.change(false, |settings| settings.set(STAMP, date_style))?;
        }
        // The pooler learns the connection's stamp only from a report.
        self.guest.reported = None;
        let baseline = Arc::clone(&self.baseline);
        let (own, given) = (self.settings().stamp(&baseline), self.pooling.stamp_of(date_style));
        if given.is_none_or(|it| it != own) {
            // If the labels may be this client's, it may neither use them nor go on without them.
            self.change(false, |settings| {
                settings.change_hands(given.unwrap_or(&own), &baseline);
                Ok(())
            })?;
        }
        Ok(Outcome::of(tag))
    }

    /// `None` is the role that the session began with.
    pub(super) async fn set_role(&mut self, name: Option<&str>, is_local: bool) -> Result<()> {
        let role = match name {
            None => self.baseline.taken(),
            Some(name) => match self.caller().role_to_take(name, &*self.catalog(true).await?) {
                Err(_) => {
                    let found = Box::pin(self.role_of_today(name)).await;
                    found.map_err(|error| self.unless_role_was_dropped(error))?
                }
                Ok(role) => role,
            },
        };
        self.change(is_local, |settings| {
            settings.take(&role);
            Ok(())
        })?;
        if let Some(work) = &mut self.work {
            work.note_role(role)?;
        }
        Ok(())
    }

    /// A transaction that has changed the schema has its own catalog, which must first catch up.
    async fn role_of_today(&mut self, name: &str) -> Result<Taken> {
        let found = self.caller().role_to_take(name, &*self.catalog(false).await?);
        let (caller, bytes, name) = (Arc::clone(self.caller()), name.len(), name.to_owned());
        match self.work.as_mut().filter(|work| found.is_err() && work.own_catalog().is_some()) {
            Some(work) => {
                let find = move |own: &Arc<Catalog>, _: &Catalog| caller.role_to_take(&name, own);
                work.ask_schema(find, (bytes, true)).await
            }
            None => found,
        }
    }

    fn change(
        &mut self,
        is_local: bool,
        change: impl Fn(&mut Settings) -> Result<()>,
    ) -> Result<()> {
        let has_written = self.work.as_ref().is_some_and(Work::tried_to_write);
        let before = has_written.then(|| self.scopes.clone());
        self.scopes.change(is_local, change)?;
        let Some(before) = before else { return Ok(()) };
        self.scopes.check_attribution_is_kept(&before.current).inspect_err(|_| self.scopes = before)
    }

    /// Sets the transaction's mode if `is_local`, and otherwise that of later ones.
    pub(super) fn set_mode(&mut self, is_read_only: Option<bool>, is_local: bool) -> Result<()> {
        let Some(is_read_only) = is_read_only else { return Ok(()) };
        if !is_local {
            let value = if is_read_only { "on" } else { "off" };
            return self.scopes.change(false, |settings| settings.set(READ_ONLY_DEFAULT, value));
        }
        let (was_read_only, nesting) = (self.settings().is_read_only(), &mut self.scopes.nesting);
        match (was_read_only, is_read_only) {
            (true, false) if self.has_queried || nesting.depth > 0 => {
                let message =
                    "transaction read-write mode must be set before any query or savepoint";
                return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
            }
            (false, true) => nesting.read_only_from = Some(nesting.depth),
            _ => {}
        }
        self.scopes.set_mode(is_read_only);
        Ok(())
    }

    pub(super) async fn set_snapshot(&mut self, position: &str) -> Result<Outcome> {
        if self.status() == TransactionStatus::Idle {
            return Err(needs_block("SET TRANSACTION SNAPSHOT"));
        }
        if self.has_queried {
            let message = "SET TRANSACTION SNAPSHOT must be called before any query";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        if position.is_empty() {
            return Err(invalid(position, "a position"));
        }
        self.set("daybook.as_of_position", Some(position), true, "SET").await
    }

    /// For a command that ends its request.
    pub(super) fn warn_of_lost_settings(&self, outcome: &mut Outcome) {
        if self.status() == TransactionStatus::Idle
            && self.work.is_none()
            && self.scopes.has_local()
        {
            let message = "a local setting outside BEGIN has ended before any statement used it";
            outcome
                .notices
                .extend(self.warning("", SqlState::NO_ACTIVE_SQL_TRANSACTION, message).notices);
        }
    }

    pub(super) fn warning(&self, tag: &'static str, code: SqlState, message: &str) -> Outcome {
        let mut outcome = Outcome::of(tag);
        outcome
            .notices
            .extend(self.settings().shows_warnings.then(|| Notice::Warning(code, message.into())));
        outcome
    }

    pub(super) fn reset_all(&mut self, tag: &'static str) -> Result<Outcome> {
        let baseline = Arc::clone(&self.baseline);
        self.change(false, |settings| {
            // As in PostgreSQL, the role stays.
            let role = settings.taken();
            settings.clone_from(&baseline);
            settings.take(&role);
            Ok(())
        })?;
        self.usage.note_reset_all();
        Ok(Outcome::of(tag))
    }

    pub(super) async fn show(&mut self, command: &Command, call: &Call) -> Result<Outcome> {
        let (tag, rows): (_, Rows) = match command {
            Command::Show(name) => {
                (Tag::new("SHOW", None), [[self.setting(name).await?]].iter().collect())
            }
            Command::SetAbsent => (Tag::counted("SELECT", 0), Rows::default()),
            Command::Settings(calls) => {
                self.has_queried = true;
                let mut row = Vec::with_capacity(calls.len());
                for each in calls {
                    let name = self.setting_call(each, call).await?;
                    row.push(self.setting(&name).await?);
                }
                (Tag::counted("SELECT", 1), [row].iter().collect())
            }
            _ => {
                let mut names: Vec<_> = Settings::names().collect();
                names.sort_by_key(|name| name.to_ascii_lowercase());
                let position = self.shown_position().await?.unwrap_or_default();
                let row = |name: &str| {
                    let value = self.settings().get(name)?.1;
                    let value = if name == POSITION { &*position } else { value };
                    Ok([name.into(), value.into(), Value::Null])
                };
                (Tag::new("SHOW", None), names.into_iter().map(row).collect::<Result<_>>()?)
            }
        };
        let columns = self.columns_of(command)?.unwrap_or_default();
        Ok(Outcome::with_rows(tag, Layout { columns, context: self.context() }, rows))
    }

    async fn setting(&mut self, name: &str) -> Result<Value> {
        if !name.eq_ignore_ascii_case(POSITION) {
            return Ok(self.settings().get(name)?.1.into());
        }
        Box::pin(self.shown_position()).await?.map(Value::from)
    }

    /// That of the results so far. The inner error says why they have none.
    async fn shown_position(&mut self) -> Result<Result<String>> {
        if self.work.as_ref().is_some_and(Work::tried_to_write) {
            return Ok(Err(SqlError::unsupported(
                "daybook.position between a write and its commit",
            )
            .with_hint("Ask after COMMIT, which may be in the same message.")));
        }
        self.release().await?;
        if self.positions.is_nowhere() {
            return Ok(Err(SqlError::unsupported(
                "daybook.position of rows that no one position has",
            )
            .with_hint(
                "Declare a held cursor after COMMIT, and ask for records of reads first.",
            )));
        }
        Ok(Ok(self.position().map(|position| position.to_string()).unwrap_or_default()))
    }

    /// Makes any change that the function asks for, and gives the setting's name.
    pub(super) async fn setting_call<'a>(
        &mut self,
        each: &'a SettingCall,
        call: &'a Call,
    ) -> Result<Cow<'a, str>> {
        let context = self.context();
        let text_of = |operand| call.text_of(operand, &context);
        let name = text_of(&each.name)?.unwrap_or_default();
        if let SettingUse::Set { value, is_local } = &each.action {
            let is_local = text_of(is_local)?.map_or(Ok(false), |text| boolean(&text))?;
            self.set(&name, text_of(value)?.as_deref(), is_local, "SET").await?;
        }
        Ok(name)
    }
}
