//! The six comparisons, for every ordered type.

use super::call::Rest;
use super::resolve::Param;
use super::resolve::params::*;
use super::{ScalarFn, Scalars};
use crate::{Type, Value};

pub(super) fn register(r: &mut Scalars) {
    let comparisons: [(&str, ScalarFn); 6] = [
        ("=", f!(|a: &Value, b: &Value| a == b)),
        ("<>", f!(|a: &Value, b: &Value| a != b)),
        ("<", f!(|a: &Value, b: &Value| a < b)),
        ("<=", f!(|a: &Value, b: &Value| a <= b)),
        (">", f!(|a: &Value, b: &Value| a > b)),
        (">=", f!(|a: &Value, b: &Value| a >= b)),
    ];
    // The types of a family have one representation, so they compare without a cast.
    let families: [&[Param]; 2] = [&[INT2, INT4, INT8], &[TEXT, NAME]];
    let mixed =
        families.into_iter().flat_map(|f| f.iter().flat_map(|&a| f.iter().map(move |&b| [a, b])));
    let (uuid, byte) = (Param::Is(Type::Uuid), Param::Is(Type::Char));
    let others = [
        BOOL,
        FLOAT4,
        FLOAT8,
        NUMERIC,
        BPCHAR,
        OID,
        DATE,
        TIME,
        TIMESTAMP,
        TIMESTAMPTZ,
        INTERVAL,
        BYTEA,
        JSONB,
        ARRAY,
        ENUM,
        uuid,
        byte,
    ];
    for params in mixed.chain(others.map(|param| [param; 2])) {
        for (symbol, body) in comparisons {
            r.add(symbol, params, BOOL, body);
        }
    }
    // Beside a `real`, any other number compares as `double precision`.
    for (symbol, body) in comparisons {
        r.add(symbol, [FLOAT4, FLOAT8], BOOL, body).casting_to(Type::Float8);
        r.add(symbol, [FLOAT8, FLOAT4], BOOL, body).casting_to(Type::Float8);
    }
    r.add("num_nulls", [ANY], INT4, f!(|all: Rest| nulls(all.0))).variadic().takes_nulls();
    let non_nulls: ScalarFn = f!(|all: Rest| all.0.len() as i64 - nulls(all.0));
    r.add("num_nonnulls", [ANY], INT4, non_nulls).variadic().takes_nulls();
}

fn nulls(values: &[Value]) -> i64 {
    values.iter().filter(|value| value.is_null()).count() as i64
}
