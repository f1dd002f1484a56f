//! `pg_locks`: the advisory locks that are in force, on every projection. Locks on rows and tables
//! are known only to the leader.

use daybook_catalog::spaces;
use daybook_store::Reader;
use daybook_value::{Type, Value};

use super::SessionTable;
use crate::advisory::Holder;

/// The one row of `pg_database` has it.
const DATABASE_OID: u32 = 16384;

pub(super) const LOCKS: SessionTable = SessionTable {
    name: "pg_locks",
    parameters: None,
    columns: &[
        ("locktype", Type::Text),
        ("database", Type::Oid),
        ("relation", Type::Oid),
        ("classid", Type::Oid),
        ("objid", Type::Oid),
        ("objsubid", Type::Int2),
        ("pid", Type::Int4),
        ("mode", Type::Text),
        ("granted", Type::Bool),
        ("projection", Type::Text),
    ],
    rows: |host, _, _, emit| {
        host.view.depend_on(spaces::ADVISORY_LOCKS.range());
        let snapshot = host.view.snapshot();
        let now = snapshot.stamp(snapshot.position())?.time;
        for (id, holder) in Holder::all(snapshot)? {
            let [high, low] = id.halves();
            let row = [
                "advisory".into(),
                DATABASE_OID.into(),
                Value::Null,
                high.into(),
                low.into(),
                i64::from(id.parts).into(),
                holder.session.into(),
                "ExclusiveLock".into(),
                true.into(),
                Value::text(&holder.process.projection),
            ];
            if holder.is_in_force(snapshot, snapshot, now)? && !emit(&row)? {
                break;
            }
        }
        Ok(())
    },
};
