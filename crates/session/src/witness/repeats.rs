//! A repeat under a request id is given its first try's results. That is another read.

use daybook_evidence::read_log::{Marks, may_quote_rows, meaning};
use daybook_format::Space;
use daybook_format::probe::planted;
use daybook_store::Snapshot;
use daybook_value::{Result, SqlError, SqlState};

use super::withholding::Stored;
use super::writes::may_be_of_value;
use crate::job::Job;
use crate::plans::Source;
use crate::request::{Part, Repeat};
use crate::statement::Action;
use crate::transaction::Effect;

impl Job {
    /// Records a stored answer, or withholds one that the role may no longer read.
    pub fn witness_repeat(
        &self,
        repeat: &Repeat,
        mut answer: Result<Effect>,
        snapshot: &Snapshot,
    ) -> Result<Effect> {
        let Action::Planned(source) = self.call.action() else { return answer };
        if planted("sql-repeat-shows-rows-unrecorded") {
            return answer;
        }
        // An answer that was not checked again at the commit is of a position of its own.
        let apart = match repeat.part() {
            Some(Part::Past(position)) => Some(position),
            _ => repeat.record.read_at,
        };
        let at = apart.unwrap_or(repeat.position.previous());
        let shows_rows = answer.as_ref().is_ok_and(Effect::shows_rows);
        let can_be_planned = shows_rows
            && !self.has_several_positions(source)
            && !has_past_names(source)
            && !changes_schema(repeat);
        // While a projection recovers, its own view may be older than the run's.
        let view = self.shared().projection.serving_view();
        let latest = view.as_ref().unwrap_or(snapshot.view()).latest();
        let stored = Stored {
            can_be_planned,
            job: self,
            repeat,
            at,
            today: self.shared().catalogs.of(&latest)?,
            latest,
        };
        let error = answer.as_ref().err();
        let is_recorded = error.is_some_and(|it| may_quote_rows(it.code.as_str()));
        let is_of_rows = match error.filter(|it| is_recorded || may_be_of_value(it)) {
            Some(error) => {
                repeat.grounds().is_some() || !self.is_of_binding(source, &stored, error)?
            }
            None => false,
        };
        // The record of such a refusal does not say that it got as far as the rows.
        let quotes_value = is_of_rows && !is_recorded;
        if shows_rows || is_of_rows {
            match (stored.permit()?, &mut answer) {
                (Ok(permit), Ok(effect)) => effect.outcome.permit = Some(permit),
                (Ok(_), Err(_)) => {}
                // An error that is no outcome keeps its code, which lets the client go on.
                (Err(_), Err(error)) if repeat.part() == Some(Part::Aside) => {
                    let message = "the first try's error is withheld, since this role may have lost a privilege";
                    return Err(SqlError::new(error.code, message));
                }
                (Err(denial), _) => return Err(withheld(repeat, denial, shows_rows)),
            }
        }
        // A write needs no `SELECT`, but its broken constraint shows values only to one that has it.
        if let Err(error) = &mut answer
            && error.code.as_str().starts_with("23")
            && error.detail.is_some()
            && !stored.has_lost_nothing(at)?
        {
            let why = "Values are withheld, since this role may have lost a privilege.";
            *error = error.clone().with_detail(why);
        }
        // Beside other statements, an update may have been what let them see a row.
        let tag = answer.as_ref().ok().and_then(|effect| effect.outcome.tag.as_ref());
        let matches_rows = tag.is_some_and(|tag| {
            matches!(&*tag.command, "UPDATE" | "DELETE")
                && (tag.count == Some(0) || repeat.record.steps.len() > 1)
        });
        if shows_rows || matches_rows || quotes_value {
            // A write's record may lack its own table.
            let is_whole = !source.is_write && !changes_schema(repeat);
            let read = repeat.relations().filter(|_| is_whole).map(|all| {
                let marks = Marks { is_guarded: repeat.policies().is_some(), is_closed: false };
                meaning(all.iter().map(|it| Space(it.id)), marks, None)
            });
            let has_other_names = self.has_several_positions(source)
                || has_past_names(source)
                || changes_schema(repeat);
            self.witness_late_as(Some(at), has_other_names, &read.unwrap_or_default());
        }
        answer
    }

    /// If so, no one catalog tells what its names stood for.
    fn has_several_positions(&self, source: &Source) -> bool {
        let points = || source.points(self.call.arguments.given().1, &self.context());
        source.may_name_several() && matches!(points(), Ok(Some((_, it))) if !it.is_empty())
    }

    /// Whether the statement's text alone gives this error, so that it quotes no row.
    fn is_of_binding(&self, source: &Source, stored: &Stored, error: &SqlError) -> Result<bool> {
        let then = stored.catalog_at(stored.at)?;
        let catalog = then.as_ref().unwrap_or(&stored.today);
        Ok(source
            .plan(catalog, &self.path(catalog, catalog))
            .is_err_and(|it| it.message == error.message))
    }
}

/// The record lacks the position whose names an insert from the past used.
fn has_past_names(source: &Source) -> bool {
    source.is_write && source.names_past()
}

/// If so, its statements' names may have meant what they do at no position.
fn changes_schema(repeat: &Repeat) -> bool {
    let effects = repeat.record.steps.iter().flat_map(|step| &step.result);
    // These cannot take a name that meant something else before.
    let only_adds = |command: &&str| {
        matches!(*command, "CREATE TABLE" | "CREATE INDEX" | "CREATE SEQUENCE" | "CREATE ROLE")
    };
    let commands = effects.map(|effect| effect.command()).filter(|it| !only_adds(it));
    let mut verbs = commands.flat_map(|command| command.split(' ').next());
    verbs.any(|verb| matches!(verb, "CREATE" | "ALTER" | "DROP"))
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
