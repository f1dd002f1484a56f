//! A repeat under a request id is given its first try's results. That is another read.

use std::sync::Arc;

use daybook_catalog::{Catalog, Privileges, RoleId, spaces};
use daybook_evidence::read_log::may_quote_rows;
use daybook_format::Position;
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState};

use crate::job::Job;
use crate::permit::{Beyond, Needs, check_nothing_lost};
use crate::plans::Source;
use crate::request::Repeat;
use crate::statement::Action;
use crate::transaction::Effect;

impl Job {
    /// Records a stored answer, or withholds one that the role may no longer read.
    pub fn witness_repeat(&self, repeat: &Repeat, mut answer: Result<Effect>) -> Result<Effect> {
        let Action::Planned(source) = self.call.action() else { return answer };
        let past = answer.as_ref().ok().and_then(|effect| effect.outcome.at);
        let at = past.map_or(repeat.position.previous(), |past| past.position);
        let shows_rows = answer.as_ref().is_ok_and(Effect::shows_rows);
        if let Some(effect) = answer.as_mut().ok().filter(|_| shows_rows) {
            // In case a cursor keeps the rows.
            let (latest, needs) = (self.shared().projection.view().latest(), Needs::unknown());
            needs.note(&self.caller, &*self.shared().catalogs.of(&latest)?, &latest)?;
            effect.outcome.needs = Some(needs);
        }
        if (shows_rows || answer.as_ref().is_err_and(|it| may_quote_rows(it.code.as_str())))
            && let Some(denial) = self.denial(source, at, repeat)?
        {
            return Err(withheld(repeat, denial, shows_rows));
        }
        // Beside other statements, an update may have been what let them see a row.
        let tag = answer.as_ref().ok().and_then(|effect| effect.outcome.tag.as_ref());
        let matches_rows = tag.is_some_and(|tag| {
            matches!(&*tag.command, "UPDATE" | "DELETE")
                && (tag.count == Some(0) || repeat.record.steps.len() > 1)
        });
        if shows_rows || matches_rows {
            self.witness_late(Some(at), false);
        }
        answer
    }

    /// Why the role may not read today what this statement read `at` a position, if it may not.
    fn denial(&self, source: &Source, at: Position, repeat: &Repeat) -> Result<Option<SqlError>> {
        let (catalogs, latest) =
            (&self.shared().catalogs, self.shared().projection.view().latest());
        let (today, role, entry) = (catalogs.of(&latest)?, self.caller.role, repeat.position);
        if today.version() < entry || today.is_superuser(role) {
            return Ok(None);
        }
        // The catalog at the horizon may have been in force since before it.
        let catalog_at = |position: Position| -> Result<_> {
            let retained = position.clamp(latest.horizon(), latest.position());
            let catalog = catalogs.of(&latest.snapshot_at(retained)?)?;
            Ok(Some(catalog).filter(|it| it.version() <= position))
        };
        let Some(then) = catalog_at(entry)? else {
            return Ok(check_expired(source, &today, role).err());
        };
        let first = catalog_at(at)?.and_then(|catalog| source.plan(&catalog).ok());
        let is_clear = first.is_some() && !changes_schema(repeat);
        // Its own transaction may have made the table.
        let planned = first.or_else(|| source.plan(&then).ok());
        let needs = planned.as_ref().map(|planned| &planned.needs);
        let beyond = match needs {
            Some(needs) if is_clear || needs.is_nothing() => needs.beyond,
            _ => Beyond::Anything,
        };
        let named = needs.map_or(Ok(()), |needs| needs.check(&today, role));
        Ok(named.and_then(|()| check_nothing_lost((&then, &today), role, beyond)).err())
    }
}

/// If so, its statements' names may have meant what they do at no position.
fn changes_schema(repeat: &Repeat) -> bool {
    let effects = repeat.record.steps.iter().flat_map(|step| &step.result);
    let mut verbs = effects.flat_map(|effect| effect.command().split(' ').next());
    verbs.any(|verb| matches!(verb, "CREATE" | "ALTER" | "DROP"))
}

/// Nothing says any longer what the statement's names meant, so they may have meant anything.
fn check_expired(source: &Source, today: &Arc<Catalog>, role: RoleId) -> Result<()> {
    let needs = source.plan(today).map_or_else(|_| Needs::unknown(), |it| Arc::clone(&it.needs));
    let shows_log = needs.beyond != Beyond::Nothing;
    let mut all = today.accesses().map(|(id, _)| id).filter(|&id| id >= spaces::FIRST_USER);
    let is_allowed = |id| today.allows(role, id, Privileges::SELECT);
    if needs.is_nothing()
        || all.all(is_allowed)
            && (!shows_log || [spaces::LOG, spaces::READ_LOG].into_iter().all(is_allowed))
    {
        return Ok(());
    }
    let message = "permission denied: the schema that the first try read has expired";
    Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
}

/// The denial's own code would say that nothing was written.
fn withheld(repeat: &Repeat, denial: SqlError, has_succeeded: bool) -> SqlError {
    if !has_succeeded || !repeat.record.has_succeeded() {
        return denial;
    }
    let message = format!(
        "the transaction committed at position {}, but this role may no longer read its result",
        repeat.position
    );
    SqlError::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message)
        .with_detail(denial.to_string())
        .with_hint("Do not repeat the transaction.")
}
