//! A repeat under a request id is given its first try's results. That is another read.

use daybook_catalog::{Catalog, Privileges, spaces};
use daybook_evidence::read_log::{ReadLogNames, may_quote_rows};
use daybook_format::Position;
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError, SqlState};

use crate::job::Job;
use crate::plans::{Plan, Source};
use crate::request::Repeat;
use crate::statement::Action;
use crate::transaction::Effect;

impl Job {
    /// Records a stored answer, or withholds one that the role may no longer read.
    pub fn witness_repeat(&self, repeat: &Repeat, answer: Result<Effect>) -> Result<Effect> {
        let Action::Planned(source) = self.call.action() else { return answer };
        let past = answer.as_ref().ok().and_then(|effect| effect.outcome.at);
        let at = past.map_or(repeat.position.previous(), |past| past.position);
        let shows_rows = answer.as_ref().is_ok_and(Effect::shows_rows);
        if (shows_rows || answer.as_ref().is_err_and(|it| may_quote_rows(it.code.as_str())))
            && let Some(denial) = self.denial(source, at, repeat.position)?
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
    fn denial(&self, source: &Source, at: Position, entry: Position) -> Result<Option<SqlError>> {
        let (catalogs, latest) =
            (&self.shared().catalogs, self.shared().projection.view().latest());
        let today = catalogs.of(&latest)?;
        if today.version() < entry {
            return Ok(None);
        }
        let catalog_at = |position: Position| {
            let retained = position.clamp(latest.horizon(), latest.position());
            latest.snapshot_at(retained).ok().and_then(|it: Snapshot| catalogs.of(&it).ok())
        };
        // Its own transaction may have made the table.
        let mut plans = [at, entry].into_iter().filter_map(|at| source.plan(&catalog_at(at)?).ok());
        Ok(plans.next().and_then(|planned| check(&planned.plan, &today, self).err()))
    }
}

fn check(plan: &Plan, today: &Catalog, job: &Job) -> Result<()> {
    let role = job.caller.role;
    let bound = match plan {
        Plan::Read(plan) => plan.bound.check(today, role).map(|()| &plan.bound),
        Plan::Write(plan) => plan.check_reads(today, role).map(|()| plan.bound()),
    }?;
    match bound.virtual_tables.iter().any(|&(id, _)| ReadLogNames::has(id)) {
        true => today.check(role, spaces::READ_LOG, "daybook.reads", Privileges::SELECT),
        false => Ok(()),
    }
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
