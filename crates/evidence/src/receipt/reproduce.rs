//! Computing a receipt's answer again from the log, trusting no projection.

use std::sync::Arc;

use daybook_catalog::{Catalog, CatalogCache};
use daybook_disk::Disk;
use daybook_format::{ClusterVersion, DecodeError, Entry, Header, Kind, Position, Timestamp, key};
use daybook_proof::{Checkpoint, EntriesError, Walk};
use daybook_query::{Bound, Context, Edition, ReadPoint, Viewer};
use daybook_store::{Reader, Snapshot, View};
use daybook_value::SqlError;

use super::ReceiptError::{Refuted, Statement};
use super::corrections::may_be_corrected;
use super::policies::Recorded;
use super::{Column, FIRST_VERSION, Prepared, Present, Receipt, ReceiptError, require};
use crate::{LogCopy, Replay, ReplayError};

/// What a replay that bears a receipt out has also found.
#[derive(Debug)]
pub struct Reproduced {
    /// The one that is proved. After a restore it may be below the receipt's, and after a cut above
    /// it, with the same answer.
    pub horizon: Position,
    pub today: Today,
}

/// What this release makes of a receipt's question, at its position and under its horizon.
#[derive(Debug)]
pub enum Today {
    Same,
    Differs,
    Refused(SqlError),
}

impl Receipt {
    /// Replays `log` up to the receipt's position, and runs the statement there. That works however
    /// far the horizon has moved since, unless a cut has destroyed what the answer rests on.
    pub fn reproduce(
        &self,
        log: &dyn LogCopy,
        scratch: Arc<dyn Disk>,
    ) -> Result<Reproduced, ReceiptError> {
        let last = self.policies.as_ref().map_or(self.position, |it| it.position);
        require(self.position <= last, Refuted("policies"))?;
        let Replay { view, later, root, false_block } =
            Replay::run_on(log, [self.position, last], scratch.clone())?;
        if view.tip().hash.to_string() != self.chain_hash {
            ReplayError::require_committed(log, self.position)?;
            return Err(Refuted("chain_hash"));
        }
        if self.policies.as_ref().is_some_and(|it| it.chain_hash != later.tip().hash.to_string()) {
            ReplayError::require_committed(log, last)?;
            return Err(Refuted("policies"));
        }
        let checkpoint = Checkpoint::unchecked(&self.checkpoint);
        require(checkpoint.is_ok_and(|it| it.root == root), Refuted("checkpoint"))?;
        require(self.is_position_asked(log, &view)?, Refuted("position"))?;

        // A true receipt states the horizon of its day, which a later cut has usually passed.
        let (cut, horizon) = (view.cut(), self.horizon.max(view.cut()));
        let snapshot = view.with_horizon(horizon).map_err(|_| Refuted("horizon"))?.latest();
        let edition =
            if self.version == FIRST_VERSION { Edition::Replayed } else { Edition::Current };
        // No honest projection gives the earlier answers once it has applied the rise to version 6.
        let has_risen = Edition::in_force(&snapshot)?.is_corrected();
        require(edition.is_corrected() || !has_risen, Refuted("version"))?;
        let proved = self.proved_horizon(log, &view)?;
        let catalog = CatalogCache::default().of(&snapshot)?;
        let prepared =
            self.question().prepare(&snapshot, (&catalog, &self.search_path), edition, None);
        let bound = prepared.map(|it| it.bound).ok();
        if let Some(cause) = false_block
            && bound.as_ref().is_some_and(|it| !it.virtual_tables.is_empty())
        {
            return Err(cause.into());
        }
        let reads_records = bound.as_ref().is_some_and(|it| !it.virtual_tables.is_empty());
        let may_be_destroyed = cut > Position::ORIGIN && reads_records
            || self.horizon < cut && bound.as_ref().is_none_or(|it| self.may_depend_on_horizon(it));
        // No earlier release has answered at a position of version 8.
        let is_corrected_question = !has_version(&later.latest(), ClusterVersion::EIGHTH)
            && bound.as_ref().is_some_and(may_be_corrected);
        let corrected_in = match () {
            () if !edition.is_corrected() && !is_corrected(&snapshot) => Some("0.4.0"),
            () => (!has_version(&later.latest(), ClusterVersion::SEVENTH)).then_some("0.6.0"),
        };
        let explained = |cause| match (cause, corrected_in) {
            (Refuted("answer") | Statement(_), _) if may_be_destroyed => {
                ReceiptError::Destroyed(cut)
            }
            (Refuted("answer"), _) if is_corrected_question => ReceiptError::Corrected,
            (Statement(error), _) if is_corrected_question => ReceiptError::NowRefused(error),
            (cause @ (Refuted("answer") | Statement(_)), Some(release)) => {
                ReceiptError::MaybeCorrected(Box::new(cause), release)
            }
            (other, _) => other,
        };
        let (refusal, today) = match self.answer_again(log, (&snapshot, &later), &catalog, edition)
        {
            Err(cause @ Statement(_)) if horizon != Position::ORIGIN => (Some(cause), Today::Same),
            outcome => (None, outcome.map_err(explained)?),
        };
        // A horizon that cannot be proved does no harm if the answer does not depend on it.
        if proved != horizon {
            let earlier = view.with_horizon(proved).map_err(|_| Refuted("horizon"))?.latest();
            if self.answer_again(log, (&earlier, &later), &catalog, edition).is_err() {
                return Err(self.unproven(proved));
            }
        }
        let today = match edition {
            Edition::Current => today,
            _ => self.today(log, &snapshot, &catalog),
        };
        // An earlier release answered some questions, and rightly, that a horizon now refuses.
        if let Some(cause) = refusal {
            drop((snapshot, view, later));
            let whole = Replay::again_with_all_history(log, [self.position, last], scratch)?;
            self.answer_again(log, (&whole.view.latest(), &whole.later), &catalog, edition)
                .map_err(|_| explained(cause))?;
        }
        Ok(Reproduced { horizon: proved, today })
    }

    /// False only if its answer is the same under any horizon. A view or a policy may hide a use of one.
    fn may_depend_on_horizon(&self, bound: &Bound) -> bool {
        bound.reads_versions
            || bound.earliest_position.is_some()
            || !bound.views.is_empty()
            || self.policies.is_some()
            || self.statement.to_lowercase().contains("horizon")
    }

    fn today(&self, log: &dyn LogCopy, snapshot: &Snapshot, catalog: &Catalog) -> Today {
        let question = self.question();
        let is_same = question
            .prepare(snapshot, (catalog, &self.search_path), Edition::Current, None)
            .and_then(|prepared| {
                question.check_new(&prepared.bound)?;
                self.is_answer_of(&prepared, log, None)
            });
        is_same.map_or_else(
            Today::Refused,
            |is_same| if is_same { Today::Same } else { Today::Differs },
        )
    }

    /// Says what today's policies make of it, if only those of 0.5.0 bear it out.
    fn answer_again(
        &self,
        log: &dyn LogCopy,
        states @ (_, later): (&Snapshot, &View),
        catalog: &Catalog,
        edition: Edition,
    ) -> Result<Today, ReceiptError> {
        let Err(cause) = self.answer_by(log, states, catalog, edition) else {
            return Ok(Today::Same);
        };
        if self.policies.is_none()
            || edition != Edition::Current
            || has_version(&later.latest(), ClusterVersion::SEVENTH)
            || self.answer_by(log, states, catalog, Edition::EarlierPolicies).is_err()
        {
            return Err(cause);
        }
        Ok(if let Statement(error) = cause { Today::Refused(error) } else { Today::Differs })
    }

    fn answer_by(
        &self,
        log: &dyn LogCopy,
        (snapshot, later): (&Snapshot, &View),
        catalog: &Catalog,
        edition: Edition,
    ) -> Result<(), ReceiptError> {
        let (later, today, recorded) =
            (&later.latest(), &CatalogCache::default().of(&later.latest())?, &mut None);
        let present = self.policies.as_ref().map(|policies| {
            let role = today.role_named(&policies.role).ok_or(Refuted("policies"))?.id;
            let occasion = recorded.insert(Recorded {
                policies,
                viewer: Viewer::new(today, role),
                login: &self.role,
                allows_missing_roles: edition == Edition::EarlierPolicies,
            });
            Ok::<_, ReceiptError>(Present { snapshot: later, now: policies.time()?, occasion })
        });
        let present = present.transpose()?;
        let viewer = present.map(|it| it.occasion.viewer());
        let prepared =
            self.question().prepare(snapshot, (catalog, &self.search_path), edition, viewer)?;
        require(prepared.time() == self.time, Refuted("time"))?;
        require(prepared.now() == self.now, Refuted("now"))?;
        require(self.is_answer_of(&prepared, log, present)?, Refuted("answer"))
    }

    fn is_answer_of(
        &self,
        prepared: &Prepared<'_>,
        log: &dyn LogCopy,
        present: Option<Present>,
    ) -> Result<bool, SqlError> {
        let entry = |&position: &Position| {
            entry_at(log, position).map_err(|cause| SqlError::internal(cause.to_string()))
        };
        let entries = |positions: &[Position]| positions.iter().map(entry).collect();
        let answer = prepared.answer_from(&entries, &Context::new(&prepared.settings), present)?;
        let may_lack_length = self.version == FIRST_VERSION
            && !is_corrected(prepared.snapshot)
            && prepared.bound.reads_versions;
        let is_same = |(given, found): (&Column, &Column)| {
            given == found || may_lack_length && has_lost_length(given, found)
        };
        let has_same_columns = answer.columns.len() == self.answer.columns.len()
            && self.answer.columns.iter().zip(&answer.columns).all(is_same);
        Ok(has_same_columns && answer.rows == self.answer.rows)
    }

    /// The receipt's horizon, which the log must have had at the receipt's position or since. If a
    /// restore may have cut that move off, it is the horizon at the restore.
    fn proved_horizon(&self, log: &dyn LogCopy, view: &View) -> Result<Position, ReceiptError> {
        let (claimed, mut reached, mut at_restore) =
            (self.horizon.max(view.cut()), view.horizon(), None);
        let mut walk = Walk::new(log, view.tip());
        while reached < claimed {
            let stretch = walk.next(log.committed()).map_err(ReplayError::from)?;
            let Some(stretch) = stretch else { return at_restore.ok_or(self.unproven(reached)) };
            for entry in stretch.entries.entries() {
                let Entry { header, body } = entry.and_then(Entry::decode).map_err(unreadable)?;
                if matches!(header.kind, Kind::Genesis { .. }) && reached < claimed {
                    at_restore = Some(reached);
                }
                let write = body.writes().find(|write| write.key == key::HORIZON);
                if let Some(horizon) = write.and_then(|write| key::horizon_from(write.value))
                    && reached < claimed
                {
                    reached = reached.max(horizon.min(header.position));
                }
            }
        }
        if reached == claimed { Ok(claimed) } else { at_restore.ok_or(Refuted("horizon")) }
    }

    fn unproven(&self, reached: Position) -> ReceiptError {
        ReceiptError::UnprovenHorizon { claimed: self.horizon, reached }
    }

    /// Whether the statement's own `AS OF` or `AT LEAST` means the receipt's position.
    fn is_position_asked(&self, log: &dyn LogCopy, view: &View) -> Result<bool, ReceiptError> {
        Ok(match self.question().read_point()? {
            None => true,
            Some(ReadPoint::AsOf(position)) => position == self.position,
            Some(ReadPoint::AtLeast(floor)) => floor <= self.position,
            Some(ReadPoint::AsOfTime(time)) => (view.time()..next_time(log, view)?).contains(&time),
        })
    }
}

/// Whether only 0.4.0 or a later release can have answered at this position.
fn is_corrected(snapshot: &Snapshot) -> bool {
    has_version(snapshot, ClusterVersion::CORRECTED)
}

fn has_version(snapshot: &Snapshot, least: ClusterVersion) -> bool {
    let stored = snapshot.get(key::VERSION).ok().flatten();
    stored.and_then(|it| ClusterVersion::decode(&it.value).ok()) >= Some(least)
}

/// Earlier releases gave a column of `history()` or `diff()` the length that it had just then.
fn has_lost_length(given: &Column, found: &Column) -> bool {
    let without_length = given.ty.split_once('(').and_then(|(name, rest)| {
        let (length, suffix) = rest.split_once(')').filter(|_| name == "character varying")?;
        length.parse::<u32>().ok().map(|_| format!("{name}{suffix}"))
    });
    given.name == found.name && without_length.is_some_and(|ty| ty == found.ty)
}

fn unreadable(cause: DecodeError) -> ReplayError {
    EntriesError::Unreadable(cause.to_string()).into()
}

fn entry_at(log: &dyn LogCopy, position: Position) -> Result<Vec<u8>, ReplayError> {
    let stretch = Walk::from_position(log, position.previous()).next(position)?.unwrap_or_default();
    let first = stretch.entries.entries().next();
    let first = first.ok_or(ReplayError::Short { last: log.last(), wanted: position })?;
    Ok(first.map_err(unreadable)?.to_vec())
}

/// When the state at `view` stopped being the present.
fn next_time(log: &dyn LogCopy, view: &View) -> Result<Timestamp, ReplayError> {
    let (last, mut tip) = (log.committed(), view.tip());
    loop {
        let wanted = tip.position.next();
        ReplayError::require_committed(log, wanted)?;
        let stretch = Walk::new(log, tip).next(wanted)?.unwrap_or_default();
        let first = stretch.entries.entries().next();
        let header = first.and_then(|entry| Header::decode(entry.ok()?).ok());
        let (header, _) = header.ok_or(ReplayError::Short { last, wanted })?;
        // A restore's genesis changes no row, and may only repeat the time before it.
        if !matches!(header.kind, Kind::Genesis { .. })
            || header.time > view.time().whole_millisecond()
        {
            return Ok(header.time);
        }
        if wanted == last {
            return Ok(Timestamp(i64::MAX));
        }
        tip = stretch.after;
    }
}
