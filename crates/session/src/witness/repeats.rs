//! A repeat under a request id is given its first try's results. That is another read.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::{Catalog, RoleId};
use daybook_evidence::read_log::{may_quote_rows, meaning};
use daybook_format::probe::planted;
use daybook_format::{Position, Space};
use daybook_query::{Earlier, Edition, Viewer};
use daybook_store::{Reader, Snapshot};
use daybook_value::{Context, Result, SqlError, SqlState, TimeZone};

use super::expired::Expired;
use super::writes::may_be_of_value;
use crate::job::Job;
use crate::permit::{Beyond, Needs, check_nothing_lost};
use crate::plans::Source;
use crate::request::{Part, Repeat};
use crate::statement::Action;
use crate::transaction::Effect;

/// How many earlier catalogs one stored answer is judged by, since each may have to be loaded.
const MAX_CATALOGS: usize = 32;

impl Job {
    /// Records a stored answer, or withholds one that the role may no longer read.
    pub fn witness_repeat(&self, repeat: &Repeat, mut answer: Result<Effect>) -> Result<Effect> {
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
        if let Some(effect) = answer.as_mut().ok().filter(|_| shows_rows) {
            // In case a cursor keeps the rows.
            let (latest, needs) = (self.shared().projection.view().latest(), Needs::unknown());
            needs.note(&self.caller, &*self.shared().catalogs.of(&latest)?, &latest)?;
            effect.outcome.needs = Some(needs);
        }
        let error = answer.as_ref().err();
        // The record of such a refusal does not say that it got as far as the rows.
        let quotes_value = match error.filter(|it| !may_quote_rows(it.code.as_str())) {
            Some(error) if may_be_of_value(error) => !self.is_of_binding(source, at, error)?,
            _ => false,
        };
        if shows_rows || quotes_value || error.is_some_and(|it| may_quote_rows(it.code.as_str())) {
            let is_of_rows =
                || error.map_or(Ok(true), |it| self.is_of_binding(source, at, it).map(|it| !it));
            let is_apart = apart.is_some() && is_of_rows()?;
            if let Some(denial) = self.denial(source, (at, is_apart), repeat)? {
                return Err(withheld(repeat, denial, shows_rows));
            }
            // Nothing says which position gave an error that is no outcome. Its code lets the client go on.
            if let Some(error) = error.filter(|_| repeat.part() == Some(Part::Aside))
                && is_of_rows()?
                && !self.has_lost_nothing((Position::ORIGIN, repeat.position), Beyond::Anything)?
            {
                let message =
                    "the first try's error is withheld, since this role may have lost a privilege";
                return Err(SqlError::new(error.code, message));
            }
        }
        // A write needs no `SELECT`, but its broken constraint shows values only to one that has it.
        if let Err(error) = &mut answer
            && error.code.as_str().starts_with("23")
            && error.detail.is_some()
            && self.may_have_lost_privilege(at)?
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
                meaning(all.iter().map(|it| Space(it.id)), repeat.policies().is_some(), None)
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

    /// The first try's earlier positions, unless they have expired or depend on its zone or clock.
    fn first_earlier(
        &self,
        source: &Source,
        latest: &Snapshot,
        rights: &Catalog,
    ) -> Option<Vec<Earlier>> {
        let points = |context| source.points(self.call.arguments.given().1, &context).ok()?;
        let elsewhere = Context { zone: TimeZone::parse("Asia/Tokyo").ok()?, ..self.context() };
        let fixed = points(Context::default());
        let (_, earlier) = points(elsewhere).filter(|it| Some(it) == fixed.as_ref())?;
        let names_at = |then: &Snapshot| {
            let catalog = self.shared().catalogs.of(then)?;
            Ok((Arc::clone(&catalog), self.path(&catalog, rights)))
        };
        earlier.open(latest, Edition::Current, names_at).ok()
    }

    fn may_have_lost_privilege(&self, since: Position) -> Result<bool> {
        let today = self.shared().catalogs.of(&self.shared().projection.view().latest())?;
        let role = self.role();
        let has_lost = |then: Arc<Catalog>| {
            check_nothing_lost((&then, &today), role, Beyond::Anything).is_err()
        };
        Ok(today.version() > since
            && !today.is_superuser(role)
            && self.catalog_at(since)?.is_none_or(has_lost))
    }

    /// Whether the role can read all that it could at any position of a span. False if that is unknown.
    fn has_lost_nothing(
        &self,
        (first, mut last): (Position, Position),
        beyond: Beyond,
    ) -> Result<bool> {
        let today = self.shared().catalogs.of(&self.shared().projection.view().latest())?;
        let role = self.role();
        if today.is_superuser(role) {
            return Ok(true);
        }
        for _ in 0..MAX_CATALOGS {
            let Some(then) = self.catalog_at(last)? else { break };
            if then.role(role).is_none() {
                return Ok(true);
            }
            if check_nothing_lost((&then, &today), role, beyond).is_err() {
                break;
            }
            if then.version() <= first {
                return Ok(true);
            }
            last = then.version().previous();
        }
        Ok(false)
    }

    /// The catalog at a position, unless it has expired. That at the horizon may date from before it.
    fn catalog_at(&self, position: Position) -> Result<Option<Arc<Catalog>>> {
        let latest = self.shared().projection.view().latest();
        let retained = position.clamp(latest.horizon(), latest.position());
        let catalog = self.shared().catalogs.of(&latest.snapshot_at(retained)?)?;
        Ok(Some(catalog).filter(|it| it.version() <= position))
    }

    /// Whether the statement's text alone gives this error, so that it quotes no row.
    fn is_of_binding(&self, source: &Source, at: Position, error: &SqlError) -> Result<bool> {
        let catalog = match self.catalog_at(at)? {
            Some(catalog) => catalog,
            None => self.shared().catalogs.of(&self.shared().projection.view().latest())?,
        };
        Ok(source
            .plan(&catalog, &self.path(&catalog, &catalog))
            .is_err_and(|it| it.message == error.message))
    }

    /// Why the role may not read today what this statement read `at` a position, if it may not.
    /// One that `is_apart` from the commit went by the privileges of any position up to the entry.
    fn denial(
        &self,
        source: &Source,
        (at, is_apart): (Position, bool),
        repeat: &Repeat,
    ) -> Result<Option<SqlError>> {
        let (catalogs, latest) =
            (&self.shared().catalogs, self.shared().projection.view().latest());
        let (today, role, entry) = (catalogs.of(&latest)?, self.role(), repeat.true_at());
        if let Err(denial) = self.caller.check_acting_as(role, &today) {
            return Ok(Some(denial));
        }
        if !has_same_lookups(repeat, &latest, &today)? {
            let message = "permission denied: a policy may no longer admit the first try's rows";
            return Ok(Some(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)));
        }
        // Until that position expires, the role can ask the view for the same rows.
        if at < latest.horizon() && is_picked_by_other_rows(repeat, role, &today) {
            let message = "permission denied: a view may no longer show the first try's rows";
            return Ok(Some(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)));
        }
        let allowed_since = if is_apart { at.next() } else { entry };
        if today.version() < allowed_since || today.is_superuser(role) {
            return Ok(None);
        }
        let expired = Expired { at, today: &today, latest: &latest, role };
        let by_today_alone = || {
            if expired.allows_all(repeat.relations())? {
                return Ok(None);
            }
            let has_other_names = changes_schema(repeat) || self.has_several_positions(source);
            expired.denial(source, &self.path(&today, &today), has_other_names)
        };
        let Some(then) = self.catalog_at(entry)? else { return by_today_alone() };
        // The path is as the first try had it, with any schema that the role has lost since.
        let before = self.catalog_at(entry.previous())?.filter(|_| repeat.record.read_at.is_none());
        let rights = before.as_ref().unwrap_or(&then);
        // Without the first try's policies, the plan is refused to a role that is under any.
        let rules =
            repeat.policies().map(|used| used.version).filter(|&it| it != Position::UNCOMMITTED);
        let rules = rules.map(|version| self.catalog_at(version)).transpose()?.flatten();
        let viewer = rules.as_deref().map(|today| Viewer { today, role });
        let has_several = self.has_several_positions(source);
        let first = self.catalog_at(at)?.and_then(|catalog| {
            let path = &self.path(&catalog, rights);
            if !has_several {
                return source.plan_for(&catalog, path, viewer).ok();
            }
            let earlier = self.first_earlier(source, &latest, rights)?;
            source.plan_with_earlier(&catalog, (path, viewer), &earlier).ok()
        });
        let unknown = (has_several && first.is_none()).then(Needs::unknown);
        // On a longer path, even a new table or a grant may give a name another meaning.
        let may_shadow = then.version() == entry && then.schemas().nth(1).is_some();
        let is_clear =
            first.is_some() && !changes_schema(repeat) && !may_shadow && !has_past_names(source);
        // Its own transaction may have made the table.
        let planned = first.or_else(|| source.plan(&then, &self.path(&then, &then)).ok());
        let needs = unknown.as_ref().or(planned.as_ref().map(|planned| &planned.needs));
        if let Some((needs, rules)) = needs.zip(rules.as_ref())
            && let Err(denial) = needs.check_roles((rules, &today), role)
        {
            return Ok(Some(denial));
        }
        let beyond = match needs {
            Some(needs) if is_clear || needs.is_nothing() => needs.beyond,
            _ => Beyond::Anything,
        };
        if is_apart
            && beyond != Beyond::Nothing
            && !self.has_lost_nothing((at, repeat.position), beyond)?
        {
            return by_today_alone();
        }
        // Nothing says which policies the rest of what it shows was under.
        if !is_clear || beyond == Beyond::Anything {
            let first = rules.clone().or(self.catalog_at(at)?);
            if today.has_row_security()
                && first.is_none_or(|it| check_nothing_lost((&it, &today), role, beyond).is_err())
            {
                return by_today_alone();
            }
        }
        let named = needs.map_or(Ok(()), |needs| needs.check((&then, &today), role));
        Ok(named.and_then(|()| check_nothing_lost((&then, &today), role, beyond)).err())
    }
}

/// The record lacks the position whose names an insert from the past used.
fn has_past_names(source: &Source) -> bool {
    source.is_write && source.names_past()
}

/// Whether the step's views read several tables, so that one may have decided what the role saw of
/// another, as a policy's lookup does.
fn is_picked_by_other_rows(repeat: &Repeat, role: RoleId, today: &Catalog) -> bool {
    let beneath = repeat.relations().into_iter().flatten().filter(|it| it.through.is_some());
    let is_view = |id| today.relation_by_id(id).is_some_and(|it| it.as_view().is_some());
    let tables = BTreeSet::from_iter(beneath.map(|it| Space(it.id)).filter(|&id| !is_view(id)));
    tables.len() > 1
        && !today.is_superuser(role)
        && !tables.iter().all(|&id| today.reads_whole(role, id))
}

/// Whether all that the step's policies asked, besides the settings, would get the same answers now.
fn has_same_lookups(repeat: &Repeat, latest: &Snapshot, today: &Catalog) -> Result<bool> {
    let Some(used) = repeat.policies() else { return Ok(true) };
    let since = match repeat.part() {
        Some(Part::Past(_) | Part::Aside) => used.looked_at,
        _ => repeat.true_at(),
    };
    // Nothing is written to a space that a reload or a dropped index has left behind.
    let is_kept_up =
        |space| today.tables().any(|it| it.space() == space || it.index(space).is_some());
    for range in &used.lookups {
        if since < latest.horizon()
            || !Space::of(&range.start).is_none_or(is_kept_up)
            || latest
                .diff(range, since.min(latest.position()), latest.position())?
                .next()?
                .is_some()
        {
            return Ok(false);
        }
    }
    Ok(!used.uses_clock)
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
