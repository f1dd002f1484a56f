//! Arithmetic on integers and numerics.

use super::Scalars;
use super::resolve::Param;
use super::resolve::params::*;
use crate::cast::fit_integer;
use crate::numeric::{MAX_SCALE, Rounding, division_by_zero};
use crate::{Numeric, Result, SqlError, SqlState, Type, Value};

pub(super) fn register(r: &mut Scalars) {
    integers::<16>(r, &[[INT2, INT2]]);
    integers::<32>(r, &[[INT4, INT4], [INT2, INT4], [INT4, INT2]]);
    integers::<64>(r, &[[INT8, INT8], [INT2, INT8], [INT8, INT2], [INT4, INT8], [INT8, INT4]]);
    r.add("to_hex", [INT4], TEXT, f!(|a: i64| format!("{:x}", a as u32)));
    r.add("to_hex", [INT8], TEXT, f!(|a: i64| format!("{a:x}")));
    numeric_operators(r);
    numeric_functions(r);
}

const fn integer_type(bits: u32) -> Type {
    match bits {
        16 => Type::Int2,
        32 => Type::Int4,
        _ => Type::Int8,
    }
}

#[inline]
fn fit<const BITS: u32>(number: Option<i64>) -> Result<Value> {
    fit_integer(number, integer_type(BITS))
}

#[inline]
fn divisor(number: i64) -> Result<i64> {
    if number == 0 { Err(division_by_zero()) } else { Ok(number) }
}

/// `None` if it overflows.
fn gcd(a: i64, b: i64) -> Option<i64> {
    if b == 0 { a.checked_abs() } else { gcd(b, a.wrapping_rem(b)) }
}

fn lcm(a: i64, b: i64) -> Option<i64> {
    if a == 0 || b == 0 { Some(0) } else { (a / gcd(a, b)?).checked_mul(b)?.checked_abs() }
}

/// The functions whose result has `BITS` bits. `pairs` are the operands that give such a result.
fn integers<const BITS: u32>(r: &mut Scalars, pairs: &[[Param; 2]]) {
    let int = Param::Is(integer_type(BITS));
    for &pair in pairs {
        r.add("+", pair, int, f!(|a: i64, b: i64| fit::<BITS>(a.checked_add(b))?));
        r.add("-", pair, int, f!(|a: i64, b: i64| fit::<BITS>(a.checked_sub(b))?));
        r.add("*", pair, int, f!(|a: i64, b: i64| fit::<BITS>(a.checked_mul(b))?));
        r.add("/", pair, int, f!(|a: i64, b: i64| fit::<BITS>(a.checked_div(divisor(b)?))?));
    }
    for name in ["%", "mod"] {
        r.add(name, [int, int], int, f!(|a: i64, b: i64| a.wrapping_rem(divisor(b)?)));
    }
    for name in ["@", "abs"] {
        r.add(name, [int], int, f!(|a: i64| fit::<BITS>(a.checked_abs())?));
    }
    r.add("+", [int], int, f!(|a: i64| a));
    r.add("-", [int], int, f!(|a: i64| fit::<BITS>(a.checked_neg())?));
    r.add("~", [int], int, f!(|a: i64| !a));
    r.add("&", [int, int], int, f!(|a: i64, b: i64| a & b));
    r.add("|", [int, int], int, f!(|a: i64, b: i64| a | b));
    r.add("#", [int, int], int, f!(|a: i64, b: i64| a ^ b));
    r.add(">>", [int, INT4], int, f!(|a: i64, b: i64| a >> shift(b, BITS)));
    r.add(
        "<<",
        [int, INT4],
        int,
        f!(|a: i64, b: i64| a << shift(b, BITS) << (64 - BITS) >> (64 - BITS)),
    );
    if BITS > 16 {
        r.add("gcd", [int, int], int, f!(|a: i64, b: i64| fit::<BITS>(gcd(a, b))?));
        r.add("lcm", [int, int], int, f!(|a: i64, b: i64| fit::<BITS>(lcm(a, b))?));
    }
}

/// A shift's count wraps at the width of a register, as it does in PostgreSQL.
fn shift(count: i64, bits: u32) -> i64 {
    count.rem_euclid(bits.max(32).into())
}

fn numeric_operators(r: &mut Scalars) {
    let pair = [NUMERIC, NUMERIC];
    r.add("+", pair, NUMERIC, f!(|a: &Numeric, b: &Numeric| a.plus(b)?));
    r.add("-", pair, NUMERIC, f!(|a: &Numeric, b: &Numeric| a.minus(b)?));
    r.add("*", pair, NUMERIC, f!(|a: &Numeric, b: &Numeric| a.times(b)?));
    r.add("/", pair, NUMERIC, f!(|a: &Numeric, b: &Numeric| a.divided_by(b)?));
    r.add("+", [NUMERIC], NUMERIC, f!(|a: &Numeric| a.clone()));
    r.add("-", [NUMERIC], NUMERIC, f!(|a: &Numeric| a.negated()));
    for name in ["%", "mod"] {
        r.add(name, pair, NUMERIC, f!(|a: &Numeric, b: &Numeric| a.remainder(b)?));
    }
    for name in ["^", "power", "pow"] {
        r.add(name, pair, NUMERIC, f!(|a: &Numeric, b: &Numeric| a.power(b)?));
    }
    for name in ["@", "abs"] {
        r.add(name, [NUMERIC], NUMERIC, f!(|a: &Numeric| a.abs()));
    }
}

fn round(number: &Numeric, places: Option<i64>, rounding: Rounding) -> Result<Numeric> {
    let most = i64::from(MAX_SCALE);
    number.round(places.unwrap_or(0).clamp(-8 * most, most) as i32, rounding)
}

fn numeric_functions(r: &mut Scalars) {
    use Rounding::{Ceiling, Floor, HalfAway, TowardZero};
    let places = [NUMERIC, INT4];
    r.add("round", places, NUMERIC, f!(|a: &Numeric, n: Option<i64>| round(a, n, HalfAway)?))
        .optional(1);
    r.add("trunc", places, NUMERIC, f!(|a: &Numeric, n: Option<i64>| round(a, n, TowardZero)?))
        .optional(1);
    r.add("floor", [NUMERIC], NUMERIC, f!(|a: &Numeric| a.round(0, Floor)?));
    for name in ["ceil", "ceiling"] {
        r.add(name, [NUMERIC], NUMERIC, f!(|a: &Numeric| a.round(0, Ceiling)?));
    }
    r.add(
        "div",
        [NUMERIC; 2],
        NUMERIC,
        f!(|a: &Numeric, b: &Numeric| a.divided_at(b, 0, TowardZero)?),
    );
    r.add("sign", [NUMERIC], NUMERIC, f!(|a: &Numeric| Numeric::from(a.signum())));
    r.add("scale", [NUMERIC], INT4, f!(|a: &Numeric| i64::from(a.scale())));
    r.add("min_scale", [NUMERIC], INT4, f!(|a: &Numeric| i64::from(a.trimmed().scale())));
    r.add("trim_scale", [NUMERIC], NUMERIC, f!(|a: &Numeric| a.trimmed()));
    r.add("sqrt", [NUMERIC], NUMERIC, f!(|a: &Numeric| a.sqrt()?));
    r.add("exp", [NUMERIC], NUMERIC, f!(|a: &Numeric| a.exp()?));
    r.add("ln", [NUMERIC], NUMERIC, f!(|a: &Numeric| a.ln()?));
    r.add("log", [NUMERIC; 2], NUMERIC, f!(|base: &Numeric, a: &Numeric| a.log(base)?));
    for name in ["log", "log10"] {
        r.add(name, [NUMERIC], NUMERIC, f!(|a: &Numeric| a.log(&10.into())?));
    }
    r.add(
        "width_bucket",
        [NUMERIC, NUMERIC, NUMERIC, INT4],
        INT4,
        f!(|a: &Numeric, from: &Numeric, to: &Numeric, count: i64| bucket(a, from, to, count)?),
    );
}

fn bucket(number: &Numeric, from: &Numeric, to: &Numeric, count: i64) -> Result<Value> {
    if count <= 0 || from == to {
        let message = "the count must be positive, and the bounds must differ";
        return Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_WIDTH_BUCKET, message));
    }
    let offset = number.minus(from)?.times(&count.into())?;
    let index = offset.divided_at(&to.minus(from)?, 0, Rounding::Floor)?;
    fit::<32>(index.clamp((-1).into(), count.into()).small().map(|index| index + 1))
}
