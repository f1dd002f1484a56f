//! Statements that a pooler shares, whose client may have had its description on any connection.

mod forms;
mod ledger;
mod mark;
mod shapes;

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::bearers;
use daybook_format::Position;
use daybook_query::ReadPoint;
use daybook_store::Reader;
use daybook_value::{Result, SqlError};

pub(super) use self::mark::{Guest, Mark};
pub(super) use self::shapes::goes_by_marks;
pub use self::shapes::{Described, Descriptions};
use super::{Freshness, Session};
use crate::description::{Expected, stale};
use crate::errors::unless_final;
use crate::plans::Plan;
use crate::statement::Action;
use crate::{Call, Statement};

/// With more definitions than this to compare, the columns are taken to differ.
const MAX_DEFINITIONS: usize = 200;

impl Guest {
    /// For a twin, which binds only statements of the client's own, and so needs no ledger.
    pub(super) fn twin(&self) -> Self {
        let mut twin = Self::default();
        (twin.mark, twin.reported) = (self.mark, self.reported.clone());
        twin.is_behind_pgbouncer = self.is_behind_pgbouncer;
        twin
    }
}

impl Session {
    /// Call when a client has parsed a statement under a name of its own. A pooler that does not
    /// follow statements leaves it for the next client, who may mean another by that name.
    pub fn note_owner(&mut self, statement: &Statement) -> Result<()> {
        let client = self.mark_for(statement)?.identify();
        statement.0.told.lock().owner = Some(client);
        Ok(())
    }

    /// The client's mark, which begins with this statement if it has none.
    fn mark_for(&mut self, statement: &Statement) -> Result<&mut Mark> {
        let mark = match self.guest.mark {
            Some(mark) => mark,
            None => Mark::new(self.age_of(statement)?, self.settings().as_of.is_some()),
        };
        Ok(self.guest.mark.insert(mark))
    }

    /// Call before a statement is bound or described.
    pub fn check_owner(&self, statement: &Statement) -> Result<()> {
        if !self.guest.is_behind_pgbouncer || !self.is_anothers(statement) {
            return Ok(());
        }
        Err(stale("Another client of the pooler prepared the statement of that name.")
            .with_hint("Turn prepared statements off, or let the pooler follow them."))
    }

    fn is_anothers(&self, statement: &Statement) -> bool {
        statement.0.told.lock().owner.is_some_and(|it| self.guest.differs_from(it))
    }

    /// Call when an unnamed statement has been parsed with no Describe. Its client may go by one
    /// that it had of the same text, at any time and on any connection.
    pub fn note_undescribed(&self, statement: &Statement) {
        let mut told = statement.0.told.lock();
        told.may_have_been_told = told.parameters.is_none()
            && self.guest.mark.is_some_and(|it| it.leaves_types_open)
            && matches!(&statement.0.action, Action::Planned(it) if !it.has_given_types);
    }

    /// Call before a shared statement is bound or described. What it was prepared as, or told an
    /// earlier client, says nothing of this one. Gives the statement that must take its place.
    pub async fn take_shared(
        &mut self,
        statement: &Statement,
        freshness: Freshness,
    ) -> Result<Option<Statement>> {
        let turn = self.guest.turn;
        let is_taken = statement.0.told.lock().taken.is_some_and(|it| it.0 == turn);
        if is_taken && freshness == Freshness::Local {
            return Ok(None);
        }
        let taken = Some((turn, self.shared().local_catalog()?.version()));
        let Action::Planned(source) = &statement.0.action else {
            let mut told = statement.0.told.lock();
            *told = Default::default();
            told.taken = taken;
            return Ok(None);
        };
        let prepared = self.prepare_source(Arc::clone(source), freshness).await?;
        prepared.told.lock().taken = taken;
        Ok(Some(Statement(Arc::new(prepared))))
    }

    /// The columns that the client will take a result for, which may have been described elsewhere.
    pub async fn expected_of_shared(
        &mut self,
        statement: &Statement,
        call: &Call,
    ) -> Result<Expected> {
        if !statement.may_have_been_told() && self.has_varying_columns(call).await? {
            return Ok(Expected::Unsure);
        }
        let expected = statement.expected();
        if !call.returns_rows() || statement.was_described() {
            return Ok(expected);
        }
        let Action::Planned(source) = call.action() else {
            return self.expected_of_command(statement).await;
        };
        if !goes_by_marks(source) {
            return Ok(expected);
        }
        // It fits only the past, where its columns have been found never to differ.
        if statement.awaits_position() && source.has_given_types && call.is_query() {
            return Ok(Expected::Any);
        }
        let told = self.shapes_told(source, Described::Columns).await?.unwrap_or_default();
        let is_sure = !told.is_empty() && told.iter().all(|it| expected.allows(&it.columns));
        Ok(if is_sure { expected } else { Expected::Unsure })
    }

    /// Whether what a statement has told was told to the present client.
    pub(super) fn is_guests_own(&self, statement: &Statement) -> bool {
        !self.is_anothers(statement)
            && statement.0.told.lock().taken.is_none_or(|it| it.0 == self.guest.turn)
    }

    /// Call before a shared statement, or a portal of it, is described. Its client may go on to run
    /// it without `daybook.as_of_position`, on a connection that knows nothing of this description.
    pub async fn check_shared_description(
        &self,
        statement: &Statement,
        call: Option<&Call>,
    ) -> Result<()> {
        let as_of = call.map_or(self.settings().as_of, |call| self.settings_of(call).as_of);
        let (Action::Planned(source), Some(as_of)) = (&statement.0.action, as_of) else {
            return Ok(());
        };
        if source.is_write || source.names_past() {
            return Ok(());
        }
        // Where it fits only one of the two, the other gives an error in place of rows.
        let then = unless_final(self.plan_at(source, Some(ReadPoint::AsOf(as_of))).await)?;
        let Some(columns) = then.and_then(|then| then.columns.clone()) else { return Ok(()) };
        let today = unless_final(self.plan(source, self.catalog(true).await?).await)?;
        if today.is_none_or(|today| Expected::of(today.columns.clone()).allows(&columns)) {
            return Ok(());
        }
        Err(SqlError::unsupported(
            "a pooled statement that has other columns at daybook.as_of_position than today",
        )
        .with_hint(
            "Write AS OF POSITION and the number in the text, or turn prepared statements off.",
        ))
    }

    /// Whether a query that can read any position has other columns at some retained one.
    async fn has_varying_columns(&mut self, call: &Call) -> Result<bool> {
        let Action::Planned(source) = call.action() else { return Ok(false) };
        // A driver that declares no types has the statement described, which gives today's columns.
        let is_argument = source.has_given_types && source.points(&[], &self.context()).is_err();
        let has_several = is_argument && !self.earlier_points(call)?.is_empty();
        let point = self.read_point(call)?;
        let is_past = matches!(point, Some(ReadPoint::AsOf(_) | ReadPoint::AsOfTime(_)));
        if !is_past || !is_argument && self.settings_of(call).as_of.is_none() {
            return Ok(false);
        }
        // The query's own run gives any other error.
        let Some(planned) = unless_final(self.plan_at(source, point).await)? else {
            return Ok(has_several);
        };
        let Plan::Read(plan) = &planned.plan else { return Ok(false) };
        let names = BTreeSet::from_iter(plan.bound.relations.iter().map(|it| it.name.clone()));
        let latest = self.shared().projection.view().latest();
        let horizon = latest.horizon();
        let changes = self.caller().on_thread(move || definitions_of(&latest, &names)).await??;
        // The combinations of several positions are too many to try.
        let may_mix = has_several && changes.iter().any(|of_name| of_name.len() > 1);
        let changes = BTreeSet::from_iter(changes.into_iter().flatten());
        if may_mix || changes.len() > MAX_DEFINITIONS {
            return Ok(true);
        }
        let expected = Expected::of(planned.columns.clone());
        for position in changes {
            let then = self.plan_at(source, Some(ReadPoint::AsOf(position.max(horizon)))).await;
            let columns =
                unless_final(then)?.and_then(|then| then.columns.as_ref().map(Arc::clone));
            if columns.is_some_and(|columns| !expected.allows(&columns)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The first position of each definition that has had a name, for each of these.
fn definitions_of(
    reader: &dyn Reader,
    names: &BTreeSet<String>,
) -> Result<Vec<BTreeSet<Position>>> {
    let starts = |name: &String| {
        let spans = bearers(reader, None, name)?;
        Ok(spans.iter().map(|(_, span)| span.start).collect())
    };
    names.iter().map(starts).collect()
}
