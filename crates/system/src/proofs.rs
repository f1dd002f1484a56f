//! Checkpoints and proofs. The tree lives on the log replicas, which are asked.

use daybook_format::Position;
use daybook_format::protocol::Claim;
use daybook_proof::Evidence;
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState, Type, Value};

use crate::{Emit, System, SystemTable};

pub(crate) const CHECKPOINT: SystemTable = SystemTable {
    name: "checkpoint",
    parameters: Some(&[]),
    columns: &[("checkpoint", Type::Text)],
    rows: |system, args, _, emit| emit(&[checkpoint(system, args)?]).map(drop),
};

pub(crate) const CHECKPOINT_OF_SIZE: SystemTable =
    SystemTable { parameters: Some(&[Type::Int8]), ..CHECKPOINT };

pub(crate) const INCLUSION_PROOF: SystemTable = SystemTable {
    name: "inclusion_proof",
    parameters: Some(&[Type::Int8, Type::Int8]),
    columns: &[("hash", Type::Bytea)],
    rows: |system, args, _, emit| proof(system, args, emit, "position", Claim::Inclusion),
};

pub(crate) const CONSISTENCY_PROOF: SystemTable = SystemTable {
    name: "consistency_proof",
    rows: |system, args, _, emit| proof(system, args, emit, "old size", Claim::Consistency),
    ..INCLUSION_PROOF
};

pub fn position_from(value: &Value, what: &str) -> Result<Position> {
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
    system.waits.ask(|left| system.projection.prove(size, claim, left))
}

fn strange_answer() -> SqlError {
    SqlError::internal("a log replica answered another question")
}

impl System<'_> {
    pub fn signed_checkpoint(&self, size: Position) -> Result<String> {
        let Evidence::Checkpoint(note) = prove(self, size, Claim::Checkpoint)? else {
            return Err(strange_answer());
        };
        Ok(note)
    }
}

pub(crate) fn checkpoint(system: &System<'_>, args: &[Value]) -> Result<Value> {
    let size =
        args.first().map_or(Ok(system.snapshot.position()), |size| size_from(system, size))?;
    system.signed_checkpoint(size).map(Value::from)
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
