//! `daybook.receipt`: a query's answer, signed.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use daybook_catalog::{Catalog, SearchPath, spaces};
use daybook_evidence::read_log::meaning_of_query;
use daybook_evidence::receipt::{Present, Question, Receipt, Recording, Testimony};
use daybook_format::Position;
use daybook_projection::ReadAt;
use daybook_query::{Edition, ReadPoint, Viewer};
use daybook_store::{Reader, Snapshot};
use daybook_system::position_from;
use daybook_value::{ObjectNames, Result, SqlError, Timestamp, Type, Value};

use super::{SessionFunction, SessionHost};
use crate::permit::Ground;
use crate::witness::Asked;

pub(super) const RECEIPT: SessionFunction = SessionFunction {
    schema: "daybook",
    name: "receipt",
    parameters: &[Type::Text, Type::TEXT_ARRAY, Type::Int8],
    result: Type::Text,
    may_block: true,
    call: receipt,
};

/// Runs a query under the caller's role, and gives it back as a receipt with one signature.
fn receipt(host: &SessionHost<'_>, args: &[Value]) -> Result<Value> {
    let (caller, shared) = (&host.job.caller, host.job.shared());
    let key = shared.options.receipt_key.as_ref();
    let key =
        key.ok_or_else(|| SqlError::unsupported("a receipt from a projection with no key"))?;
    let parameters = args[1].as_array().unwrap_or_default();
    let question = Question {
        statement: args[0].as_str().unwrap_or_default().into(),
        parameters: parameters.iter().map(|given| given.as_str().map(String::from)).collect(),
    };
    let wanted = (!args[2].is_null()).then(|| position_from(&args[2], "position")).transpose()?;
    let prepare = |snapshot| -> Result<_> {
        let today = shared.catalogs.of(&Snapshot::view(snapshot).latest())?;
        let edition = Edition::in_force(snapshot)?;
        let catalog = shared.catalogs.of(snapshot)?;
        // A receipt of version 1 has no path.
        let path_in = |then: &Catalog| match edition.is_corrected() {
            true => host.job.path(then, &today),
            false => SearchPath::default(),
        };
        let viewer = Viewer::new(&today, host.job.role());
        let prepared =
            question.prepare_by_paths(snapshot, (&catalog, &path_in), edition, Some(viewer))?;
        prepared.bound.check(&today, viewer.role)?;
        question.check_new(&prepared.bound)?;
        let shows_records = !prepared.bound.virtual_tables.is_empty();
        if shows_records {
            host.check_may_read_reads(&today)?;
            host.job.rely_on(Ground::Log(spaces::READ_LOG));
        }
        host.job.rely_on_query(&prepared.bound, &today);
        Ok((shows_records, (snapshot, prepared, today)))
    };
    let names_no_position =
        wanted.is_none() && matches!(question.read_point()?, None | Some(ReadPoint::AtLeast(_)));
    let first = snapshot_for(host, &question, wanted)?;
    let whole;
    let (snapshot, mut prepared, today) = match prepare(&first)? {
        (true, _) if names_no_position => {
            whole = host.snapshot_of_records()?;
            prepare(if whole.position() < first.position() { &first } else { &whole })?.1
        }
        (_, ready) => ready,
    };
    let missing = Arc::new(MissingNames::default());
    prepared.settings.names = Some(missing.clone());
    let (at, guards) = (snapshot.position(), &prepared.bound.guards);
    let types = &vec![Type::Unknown; parameters.len()];
    let asked = Asked {
        sql: &question.statement,
        types,
        arguments: parameters,
        is_of_own_schema: false,
        follows_write: false,
        is_in_utc: true,
        meaning: &meaning_of_query(&prepared.bound, &prepared.path),
    };
    host.job.witness_inner_read(asked, (at, &today))?;
    let (answer, policies) = host.job.within(snapshot, &today, |context| {
        host.job.guard_progress(&prepared.bound, &today);
        let occasion = &Recording::of(context.host.occasion().expect("a session has one"));
        // In whole seconds, so that projections can agree on it.
        let now = Timestamp(host.job.began.0 - host.job.began.0.rem_euclid(1_000_000));
        let latest = &snapshot.view().latest();
        let answer = prepared.answer(context, Some(Present { snapshot: latest, now, occasion }))?;
        let hash_at = |at| host.with_log(|log| Ok(log.fetch(at, at)?.after.hash.to_string()));
        let policies = || occasion.finish((at, latest), guards.uses_clock.then_some(now), hash_at);
        Ok((answer, (!guards.is_empty()).then(policies).transpose()?))
    })?;
    if missing.0.load(Relaxed) {
        return Err(MissingNames::refusal());
    }

    let (tip, checkpoint) =
        host.with_log(|log| Ok((log.fetch(at, at)?.after, log.signed_checkpoint(at)?)))?;
    let testimony = Testimony {
        role: &caller.name,
        question: &question,
        prepared: &prepared,
        answer,
        policies,
        tip,
        checkpoint,
    };
    let json = serde_json::to_string(&Receipt::sign(testimony, key));
    Ok(json.expect("a receipt encodes").into())
}

/// Which objects have names depends on the reader, and a replay has none. This notes whether an
/// answer has had to do without one.
#[derive(Default)]
struct MissingNames(AtomicBool);

impl MissingNames {
    fn refusal() -> SqlError {
        SqlError::unsupported("a receipt that converts between an object's name and its OID")
            .with_hint("Cast the value to OID.")
    }
}

impl ObjectNames for MissingNames {
    fn oid_of(&self, _: Type, _: &str) -> Result<u32> {
        Err(Self::refusal())
    }

    fn name_of(&self, ty: Type, oid: u32) -> Option<String> {
        let is_built_in = oid == 0 || ty == Type::RegType && Type::built_in(oid).is_some();
        self.0.fetch_or(!is_built_in, Relaxed);
        None
    }
}

/// At `wanted`, or where the question itself says, or else where the calling statement reads.
fn snapshot_for(
    host: &SessionHost<'_>,
    question: &Question,
    wanted: Option<Position>,
) -> Result<Snapshot> {
    let (at, floor) = match (question.read_point()?, wanted) {
        (Some(ReadPoint::AsOf(position)), _) => (ReadAt::AsOf(position), None),
        (Some(ReadPoint::AsOfTime(time)), _) => (ReadAt::AsOfTime(time), None),
        (Some(ReadPoint::AtLeast(floor)), None) => (ReadAt::AtLeast(floor), None),
        (Some(ReadPoint::AtLeast(floor)), Some(wanted)) => (ReadAt::AsOf(wanted), Some(floor)),
        (None, _) => (ReadAt::AsOf(wanted.unwrap_or(host.view.snapshot().position())), None),
    };
    let read = |at| host.budget.log_waits.ask(|left| host.job.shared().projection.read(at, left));
    // A policy's lookups are today's.
    if host.today.has_row_security() {
        read(ReadAt::Fresh)?;
    }
    let snapshot = read(at)?;
    match wanted.filter(|&wanted| wanted != snapshot.position() || Some(wanted) < floor) {
        Some(wanted) => Err(SqlError::invalid_parameter(format!(
            "the statement's own AS OF or AT LEAST does not allow position {wanted}"
        ))),
        None => Ok(snapshot),
    }
}
