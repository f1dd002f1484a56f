//! The functions that give rows to pg_dump.

use daybook_catalog::Identity;
use daybook_value::{Result, Type, Value};

use super::{SessionHost, SessionTable};

/// A sequence in FROM stands for this.
pub(super) const SEQUENCE: SessionTable = SessionTable {
    name: "pg_get_sequence_data",
    parameters: Some(&[Type::RegClass]),
    columns: &[("last_value", Type::Int8), ("log_cnt", Type::Int8), ("is_called", Type::Bool)],
    rows: |host, args, _, emit| {
        let Some(oid) = args[0].as_int() else { return Ok(()) };
        let sequence = host.listing().readable_sequence(oid)?;
        let (last, is_called) = sequence.state(last_reserved(host, sequence.identity)?);
        emit(&[last.into(), 0.into(), is_called.into()]).map(drop)
    },
};

pub(super) const OPTIONS: SessionTable = SessionTable {
    name: "pg_options_to_table",
    parameters: Some(&[Type::TEXT_ARRAY]),
    columns: &[("option_name", Type::Text), ("option_value", Type::Text)],
    rows: |_, args, _, emit| {
        let Value::Array(options) = &args[0] else { return Ok(()) };
        for option in options.iter().filter_map(Value::as_str) {
            let mut parts = option.splitn(2, '=');
            if !emit(&[parts.next().into(), parts.next().into()])? {
                break;
            }
        }
        Ok(())
    },
};

pub(super) fn last_reserved(host: &SessionHost, identity: Option<Identity>) -> Result<Option<i64>> {
    let Some(identity) = identity else { return Ok(None) };
    let own = host.view.depend_on_counter(identity.counter);
    daybook_write::last_reserved(host.view.snapshot(), identity, own)
}
