//! Arithmetic on floats. Overflow and underflow are errors.

use std::f64::consts::PI;

use super::resolve::params::*;
use super::{ScalarFn, Scalars};
use crate::cast::{float_out_of_range, narrow_float};
use crate::numeric::{check_logarithm, check_power, check_square_root, division_by_zero};
use crate::{Result, SqlError, SqlState};

pub(super) fn register(r: &mut Scalars) {
    operators(r);
    let unary: [(&[&str], ScalarFn); 22] = [
        (&["+"], f!(|a: f64| a)),
        (&["-"], f!(|a: f64| -a)),
        (&["@", "abs"], f!(|a: f64| a.abs())),
        (&["round"], f!(|a: f64| a.round_ties_even())),
        (&["trunc"], f!(|a: f64| a.trunc())),
        (&["floor"], f!(|a: f64| a.floor())),
        (&["ceil", "ceiling"], f!(|a: f64| a.ceil())),
        (&["sign"], f!(|a: f64| if a.is_nan() { 0.0 } else { sign(a) as f64 })),
        (&["|/", "sqrt"], f!(|a: f64| check_square_root(sign(a)).map(|()| a.sqrt())?)),
        (&["||/", "cbrt"], f!(|a: f64| libm::cbrt(a))),
        (&["exp"], f!(|a: f64| checked(libm::exp(a), &[a], a.is_infinite())?)),
        (&["ln"], f!(|a: f64| check_logarithm(sign(a)).map(|()| libm::log(a))?)),
        (&["log", "log10"], f!(|a: f64| check_logarithm(sign(a)).map(|()| libm::log10(a))?)),
        (&["degrees"], f!(|a: f64| quotient(a, PI / 180.0)?)),
        (&["radians"], f!(|a: f64| product(a, PI / 180.0)?)),
        (&["sin"], f!(|a: f64| defined(libm::sin(a), a)?)),
        (&["cos"], f!(|a: f64| defined(libm::cos(a), a)?)),
        (&["tan"], f!(|a: f64| defined(libm::tan(a), a)?)),
        (&["cot"], f!(|a: f64| defined(1.0 / libm::tan(a), a)?)),
        (&["asin"], f!(|a: f64| defined(libm::asin(a), a)?)),
        (&["acos"], f!(|a: f64| defined(libm::acos(a), a)?)),
        (&["atan"], f!(|a: f64| libm::atan(a))),
    ];
    for (names, body) in unary {
        for name in names {
            r.add(name, [FLOAT8], FLOAT8, body);
        }
    }
    for name in ["^", "power", "pow"] {
        r.add(name, [FLOAT8; 2], FLOAT8, f!(|a: f64, b: f64| power(a, b)?));
    }
    r.add("atan2", [FLOAT8; 2], FLOAT8, f!(|y: f64, x: f64| libm::atan2(y, x)));
    r.add("pi", [], FLOAT8, |_, _| Ok(PI.into()));
}

fn operators(r: &mut Scalars) {
    for pair in [[FLOAT8, FLOAT8], [FLOAT4, FLOAT8], [FLOAT8, FLOAT4]] {
        r.add("+", pair, FLOAT8, f!(|a: f64, b: f64| sum(a, b)?));
        r.add("-", pair, FLOAT8, f!(|a: f64, b: f64| sum(a, -b)?));
        r.add("*", pair, FLOAT8, f!(|a: f64, b: f64| product(a, b)?));
        r.add("/", pair, FLOAT8, f!(|a: f64, b: f64| quotient(a, b)?));
    }
    // A double has enough bits that narrowing its result equals single-precision arithmetic.
    r.add("+", [FLOAT4; 2], FLOAT4, f!(|a: f64, b: f64| narrow_float(a + b)?));
    r.add("-", [FLOAT4; 2], FLOAT4, f!(|a: f64, b: f64| narrow_float(a - b)?));
    r.add("*", [FLOAT4; 2], FLOAT4, f!(|a: f64, b: f64| narrow_float(a * b)?));
    r.add("/", [FLOAT4; 2], FLOAT4, f!(|a: f64, b: f64| narrow_float(quotient(a, b)?)?));
    r.add("+", [FLOAT4], FLOAT4, f!(|a: f64| a as f32));
    r.add("-", [FLOAT4], FLOAT4, f!(|a: f64| -a as f32));
    for name in ["@", "abs"] {
        r.add(name, [FLOAT4], FLOAT4, f!(|a: f64| a.abs() as f32));
    }
}

/// NaN counts as positive.
fn sign(number: f64) -> i64 {
    number.partial_cmp(&0.0).map_or(1, |order| order as i64)
}

fn checked(result: f64, operands: &[f64], may_be_zero: bool) -> Result<f64> {
    match result {
        _ if result.is_infinite() && operands.iter().all(|operand| operand.is_finite()) => {
            Err(float_out_of_range("overflow"))
        }
        0.0 if !may_be_zero => Err(float_out_of_range("underflow")),
        _ => Ok(result),
    }
}

fn defined(result: f64, argument: f64) -> Result<f64> {
    if result.is_nan() && !argument.is_nan() {
        return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range"));
    }
    Ok(result)
}

pub(crate) fn sum(a: f64, b: f64) -> Result<f64> {
    checked(a + b, &[a, b], true)
}

fn product(a: f64, b: f64) -> Result<f64> {
    checked(a * b, &[a, b], a == 0.0 || b == 0.0)
}

fn quotient(a: f64, b: f64) -> Result<f64> {
    if b == 0.0 && !a.is_nan() {
        return Err(division_by_zero());
    }
    checked(a / b, &[a], a == 0.0 || b.is_infinite())
}

fn power(base: f64, exponent: f64) -> Result<f64> {
    check_power(sign(base), sign(exponent), exponent.is_nan() || exponent.floor() == exponent)?;
    let may_be_zero = base == 0.0 || base.is_infinite() || exponent.is_infinite();
    checked(libm::pow(base, exponent), &[base, exponent], may_be_zero)
}
