//! Checkpoints, proofs and receipts. The tree lives on the log replicas, which are asked.

use daybook_evidence::receipt::{Question, Receipt, Testimony};
use daybook_format::Position;
use daybook_format::protocol::Claim;
use daybook_projection::ReadAt;
use daybook_proof::Evidence;
use daybook_query::ReadPoint;
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError, SqlState, Type, Value};
use daybook_write::read_error;
use pollster::block_on;

use super::{Emit, System, SystemFunction, SystemTable};
use crate::witness::Asked;

pub(super) const CHECKPOINT: SystemFunction = SystemFunction {
    schema: "daybook",
    name: "checkpoint",
    parameters: &[],
    result: Type::Text,
    may_block: true,
    call: checkpoint,
};

pub(super) const CHECKPOINT_OF_SIZE: SystemFunction =
    SystemFunction { parameters: &[Type::Int8], ..CHECKPOINT };

pub(super) const RECEIPT: SystemFunction = SystemFunction {
    name: "receipt",
    parameters: &[Type::Text, Type::TEXT_ARRAY, Type::Int8],
    call: receipt,
    ..CHECKPOINT
};

pub(super) const CHECKPOINT_ROW: SystemTable = SystemTable {
    schema: "daybook",
    name: "checkpoint",
    parameters: Some(&[]),
    columns: &[("checkpoint", Type::Text)],
    rows: |system, args, _, emit| emit(&[checkpoint(system, args)?]).map(drop),
};

pub(super) const CHECKPOINT_ROW_OF_SIZE: SystemTable =
    SystemTable { parameters: Some(&[Type::Int8]), ..CHECKPOINT_ROW };

pub(super) const INCLUSION_PROOF: SystemTable = SystemTable {
    schema: "daybook",
    name: "inclusion_proof",
    parameters: Some(&[Type::Int8, Type::Int8]),
    columns: &[("hash", Type::Bytea)],
    rows: |system, args, _, emit| proof(system, args, emit, "position", Claim::Inclusion),
};

pub(super) const CONSISTENCY_PROOF: SystemTable = SystemTable {
    name: "consistency_proof",
    rows: |system, args, _, emit| proof(system, args, emit, "old size", Claim::Consistency),
    ..INCLUSION_PROOF
};

fn position_from(value: &Value, what: &str) -> Result<Position> {
    let position = value.as_int().and_then(|number| u64::try_from(number).ok()).map(Position::new);
    position.ok_or_else(|| {
        SqlError::invalid_parameter(format!("the {what} must not be NULL or negative"))
    })
}

/// Only entries that the statement can see are signed for, and those have committed.
fn size_from(system: &System<'_>, value: &Value) -> Result<Position> {
    let (size, read) = (position_from(value, "size")?, system.snapshot.position());
    if size > read {
        let message = format!("size {size} is beyond the position read, commit point {read}");
        return Err(SqlError::new(SqlState::BEYOND_COMMIT, message));
    }
    Ok(size)
}

fn prove(system: &System<'_>, size: Position, claim: Claim) -> Result<Evidence> {
    let (projection, limit) = (&system.job.shared().projection, system.job.settings.wait_limit);
    block_on(projection.prove(size, claim, limit)).map_err(read_error)
}

fn strange_answer() -> SqlError {
    SqlError::internal("a log replica answered another question")
}

fn signed_checkpoint(system: &System<'_>, size: Position) -> Result<String> {
    let Evidence::Checkpoint(note) = prove(system, size, Claim::Checkpoint)? else {
        return Err(strange_answer());
    };
    Ok(note)
}

fn checkpoint(system: &System<'_>, args: &[Value]) -> Result<Value> {
    let size =
        args.first().map_or(Ok(system.snapshot.position()), |size| size_from(system, size))?;
    signed_checkpoint(system, size).map(Value::from)
}

fn proof(
    system: &System<'_>,
    args: &[Value],
    emit: &mut Emit<'_>,
    what: &str,
    claim: fn(Position) -> Claim,
) -> Result<()> {
    let (inner, size) = (position_from(&args[0], what)?, size_from(system, &args[1])?);
    if inner == Position::ORIGIN || inner > size {
        let message = format!("the {what} must be from 1 to the size, {size}, and is {inner}");
        return Err(SqlError::invalid_parameter(message));
    }
    let Evidence::Proof(hashes) = prove(system, size, claim(inner))? else {
        return Err(strange_answer());
    };
    for hash in hashes {
        if !emit(&[Value::bytes(&hash.0)])? {
            break;
        }
    }
    Ok(())
}

/// Runs a query under the caller's role, and gives it back as a receipt with one signature.
fn receipt(system: &System<'_>, args: &[Value]) -> Result<Value> {
    let (caller, shared) = (&system.job.caller, system.job.shared());
    let key = shared.options.receipt_key.as_ref();
    let key =
        key.ok_or_else(|| SqlError::unsupported("a receipt from a projection with no key"))?;
    let parameters = args[1].as_array().unwrap_or_default();
    let question = Question {
        statement: args[0].as_str().unwrap_or_default().into(),
        parameters: parameters.iter().map(|given| given.as_str().map(String::from)).collect(),
    };
    let wanted = (!args[2].is_null()).then(|| position_from(&args[2], "position")).transpose()?;
    let snapshot = snapshot_for(system, &question, wanted)?;
    let (at, today) = (snapshot.position(), shared.catalogs.of(&snapshot.view().latest())?);

    let prepared = question.prepare(&snapshot, &*shared.catalogs.of(&snapshot)?)?;
    prepared.bound.check(&today, caller.role)?;
    if !prepared.bound.virtual_tables.is_empty() {
        system.check_may_read_reads(&today)?;
    }
    let types = &vec![Type::Text; parameters.len()];
    let asked =
        Asked { sql: &question.statement, types, arguments: parameters, is_of_own_schema: false };
    system.job.witness_read(asked, (at, &today), true)?;
    let answer = system.job.within(&snapshot, &today, |context| prepared.answer(context))?;

    let (tip, checkpoint) = (system.fetch(at, at)?.after, signed_checkpoint(system, at)?);
    let testimony = Testimony {
        role: &caller.name,
        question: &question,
        prepared: &prepared,
        answer,
        tip,
        checkpoint,
    };
    let json = serde_json::to_string(&Receipt::sign(testimony, key));
    Ok(json.expect("a receipt encodes").into())
}

/// At `wanted`, or where the question itself says, or else where the calling statement reads.
fn snapshot_for(
    system: &System<'_>,
    question: &Question,
    wanted: Option<Position>,
) -> Result<Snapshot> {
    let (at, floor) = match (question.read_point()?, wanted) {
        (Some(ReadPoint::AsOf(position)), _) => (ReadAt::AsOf(position), None),
        (Some(ReadPoint::AsOfTime(time)), _) => (ReadAt::AsOfTime(time), None),
        (Some(ReadPoint::AtLeast(floor)), None) => (ReadAt::AtLeast(floor), None),
        (Some(ReadPoint::AtLeast(floor)), Some(wanted)) => (ReadAt::AsOf(wanted), Some(floor)),
        (None, _) => (ReadAt::AsOf(wanted.unwrap_or(system.snapshot.position())), None),
    };
    let read = system.job.shared().projection.read(at, system.job.settings.wait_limit);
    let snapshot = block_on(read).map_err(read_error)?;
    match wanted.filter(|&wanted| wanted != snapshot.position() || Some(wanted) < floor) {
        Some(wanted) => Err(SqlError::invalid_parameter(format!(
            "the statement's own AS OF or AT LEAST does not allow position {wanted}"
        ))),
        None => Ok(snapshot),
    }
}
