//! The functions by whose names drivers choose how to decode a type. None can be called.

use daybook_value::Type;

use crate::objects::Oid;

pub const ARRAY_IN: Oid = 750;
const ARRAY_RECV: Oid = 2400;
const ENUM_RECV: Oid = 3532;
/// PostgreSQL's own numbers for the others mean nothing to drivers.
const FIRST: Oid = 5000;

/// `typreceive`. The next OID is `typsend`.
pub fn receiver(ty: Type) -> Oid {
    match ty {
        Type::Enum(_) => ENUM_RECV,
        _ if is_plain_array(ty) => ARRAY_RECV,
        _ => FIRST + 2 * Oid::from(ty.oid()),
    }
}

fn is_plain_array(ty: Type) -> bool {
    ty.is_array() && ty != Type::INT2VECTOR
}

fn stem(ty: Type) -> String {
    use Type::{Date, Interval, Json, Jsonb, Numeric, Time, Timestamp, TimestampTz, Uuid, Void};
    match ty {
        _ if is_plain_array(ty) => "array_".into(),
        Date | Interval | Json | Jsonb | Numeric(_) | Time(_) | Timestamp(_) | TimestampTz(_)
        | Uuid | Void => ty.catalog_name() + "_",
        _ => ty.catalog_name(),
    }
}

pub fn all() -> impl Iterator<Item = (Oid, String)> {
    let pair = |ty| [(receiver(ty), stem(ty) + "recv"), (receiver(ty) + 1, stem(ty) + "send")];
    let more = [(ARRAY_IN, "array_in"), (ENUM_RECV, "enum_recv"), (ENUM_RECV + 1, "enum_send")];
    Type::all().chain([Type::INT2VECTOR]).flat_map(pair).chain(more.map(|it| (it.0, it.1.into())))
}
