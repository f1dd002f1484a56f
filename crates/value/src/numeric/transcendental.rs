//! Roots, powers and logarithms. The result's scale follows PostgreSQL 15; its digits come from
//! fixed-point series carried to more places than are kept.

use std::f64::consts::{LN_10, LOG10_E};

use num_bigint::BigInt;
use num_traits::Zero;

use super::arithmetic::inexact_scale;
use super::{MAX_INEXACT_SCALE, MAX_WHOLE_DIGITS, Numeric, Rounding, big_power, divide, overflow};
use crate::{Result, SqlError, SqlState};

/// Places computed beyond those that are kept.
const GUARD_DIGITS: i32 = 30;
/// `exp` of this or more overflows.
const MAX_EXPONENT: f64 = 6000.0;
/// `exp` halves its argument this often, so that the series converges quickly.
const HALVINGS: usize = 16;

/// Arithmetic on integers that stand for themselves divided by `one`.
struct Fixed {
    places: i32,
    one: BigInt,
}

impl Fixed {
    fn new(places: i32) -> Self {
        let places = places.max(0) + GUARD_DIGITS;
        Self { places, one: big_power(places) }
    }

    fn times(&self, a: &BigInt, b: &BigInt) -> BigInt {
        a * b / &self.one
    }

    fn exp(&self, x: BigInt) -> BigInt {
        let x = x >> HALVINGS;
        let (mut sum, mut term, mut n) = (self.one.clone(), self.one.clone(), 0_u32);
        while !term.is_zero() {
            n += 1;
            term = self.times(&term, &x) / n;
            sum += &term;
        }
        (0..HALVINGS).fold(sum, |power, _| self.times(&power, &power))
    }

    /// For `x` from 1 to 10: four square roots, then the series of 2 atanh((x-1)/(x+1)).
    fn ln_reduced(&self, x: BigInt) -> BigInt {
        let x = (0..4).fold(x, |x, _| (x * &self.one).sqrt());
        let mut power = (&x - &self.one) * &self.one / (&x + &self.one);
        let square = self.times(&power, &power);
        let (mut sum, mut n) = (BigInt::ZERO, 1_u32);
        while !power.is_zero() {
            sum += &power / n;
            power = self.times(&power, &square);
            n += 2;
        }
        sum << 5
    }

    fn ln(&self, x: &Numeric) -> BigInt {
        let magnitude = x.magnitude();
        let reduced = x.big_at(self.places - magnitude, Rounding::HalfAway);
        self.ln_reduced(reduced) + self.ln_reduced(&self.one * 10) * magnitude
    }

    fn finish(&self, value: BigInt, scale: i32) -> Result<Numeric> {
        Numeric::from_big(divide(value, big_power(self.places - scale), Rounding::HalfAway), scale)
    }
}

fn bad_power(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message)
}

/// Refuses the logarithm of a number with this sign, unless it is positive.
pub(crate) fn check_logarithm(sign: i64) -> Result<()> {
    let what = match sign {
        0 => "zero",
        ..0 => "a negative number",
        _ => return Ok(()),
    };
    let message = format!("cannot take logarithm of {what}");
    Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_LOG, message))
}

pub(crate) fn check_square_root(sign: i64) -> Result<()> {
    if sign < 0 { Err(bad_power("cannot take square root of a negative number")) } else { Ok(()) }
}

pub(crate) fn check_power(base_sign: i64, exponent_sign: i64, is_whole: bool) -> Result<()> {
    match (base_sign, exponent_sign) {
        (0, ..0) => Err(bad_power("zero raised to a negative power is undefined")),
        (..0, _) if !is_whole => Err(bad_power(
            "a negative number raised to a non-integer power yields a complex result",
        )),
        _ => Ok(()),
    }
}

impl Numeric {
    pub(crate) fn sqrt(&self) -> Result<Self> {
        check_square_root(self.signum())?;
        let weight = self.leading_group().0;
        self.sqrt_at(inexact_scale((weight + 1) * 2 - 1, &[self]))
    }

    pub(crate) fn sqrt_at(&self, scale: i32) -> Result<Self> {
        let root = self.big_at(2 * (scale + 1), Rounding::Floor).sqrt();
        Self::from_big(divide(root, 10.into(), Rounding::HalfAway), scale)
    }

    pub(crate) fn exp(&self) -> Result<Self> {
        let estimate = self.to_f64();
        let exponent = |fixed: &Fixed| self.big_at(fixed.places, Rounding::HalfAway);
        Self::exp_of(estimate, inexact_scale(decimal_digits(estimate), &[self]), exponent)
    }

    /// e to the power of `exponent`, which is about `estimate`.
    fn exp_of(estimate: f64, scale: i32, exponent: impl Fn(&Fixed) -> BigInt) -> Result<Self> {
        if estimate >= MAX_EXPONENT {
            return Err(overflow());
        }
        if estimate <= -MAX_EXPONENT {
            return Ok(Self::new(0, scale as u16));
        }
        let fixed = Fixed::new(scale + decimal_digits(estimate).max(0));
        fixed.finish(fixed.exp(exponent(&fixed)), scale)
    }

    /// Roughly the natural logarithm of a positive number.
    fn ln_estimate(&self) -> Result<f64> {
        let distance = self.minus(&Self::ONE)?.to_f64();
        if distance.abs() <= 0.5 {
            return Ok(libm::log1p(distance));
        }
        let magnitude = self.magnitude();
        let leading = Self::from_big(self.big_at(15 - magnitude, Rounding::Floor), 15)?;
        Ok(libm::log(leading.to_f64()) + f64::from(magnitude) * LN_10)
    }

    /// Roughly the power of ten of the logarithm's first digit.
    fn ln_magnitude(&self) -> Result<i32> {
        check_logarithm(self.signum())?;
        let distance = self.minus(&Self::ONE)?.abs();
        Ok(match distance.signum() {
            0 => 0,
            _ if distance <= Self::new(1, 1) => distance.magnitude(),
            _ => libm::log10(self.ln_estimate()?.abs()) as i32,
        })
    }

    pub(crate) fn ln(&self) -> Result<Self> {
        let scale = inexact_scale(self.ln_magnitude()?, &[self]);
        let fixed = Fixed::new(scale);
        fixed.finish(fixed.ln(self), scale)
    }

    pub(crate) fn log(&self, base: &Self) -> Result<Self> {
        let base_magnitude = base.ln_magnitude()?;
        let scale = inexact_scale(self.ln_magnitude()? - base_magnitude, &[self, base]);
        if base_magnitude < -MAX_INEXACT_SCALE {
            return Err(overflow());
        }
        let fixed = Fixed::new(scale - 2 * base_magnitude.min(0));
        let divisor = fixed.ln(base);
        if divisor.is_zero() {
            return Err(super::division_by_zero());
        }
        fixed.finish(fixed.ln(self) * &fixed.one / divisor, scale)
    }

    pub(crate) fn power(&self, exponent: &Self) -> Result<Self> {
        let whole = exponent.trimmed();
        check_power(self.signum(), exponent.signum(), whole.scale() == 0)?;
        let small = whole.to_scaled(0).and_then(|whole| i32::try_from(whole).ok());
        if let Some(small) = small {
            // Exact, unless the digits would pass the limit before they are rounded.
            let digits = self.with_digits(str::len).max(self.scale().into()) as i64;
            if digits * i64::from(small).abs() <= MAX_WHOLE_DIGITS.into() {
                return self.whole_power(small, inexact_scale(0, &[self]));
            }
        }
        if self.signum() == 0 {
            return Ok(Self::new(0, inexact_scale(0, &[]) as u16));
        }
        if exponent.magnitude() > 300 {
            return Err(overflow());
        }
        let base = self.abs();
        let estimate = base.ln_estimate()? * exponent.to_f64();
        let scale = match small {
            Some(_) => inexact_scale(0, &[self]),
            None => inexact_scale(decimal_digits(estimate), &[self, exponent]),
        };
        let result = Self::exp_of(estimate, scale, |fixed| {
            let finer = Fixed::new(fixed.places + exponent.magnitude().max(0));
            let dropped = finer.places - fixed.places + i32::from(exponent.scale());
            finer.ln(&base) * &*exponent.big() / big_power(dropped)
        })?;
        Ok(if self.signum() < 0 && whole.big().bit(0) { result.negated() } else { result })
    }

    fn whole_power(&self, exponent: i32, scale: i32) -> Result<Self> {
        let mut dividend = self.big().pow(exponent.unsigned_abs());
        let mut divisor = big_power(i32::from(self.scale()) * exponent.abs());
        if exponent < 0 {
            std::mem::swap(&mut dividend, &mut divisor);
        }
        Self::from_big(divide(dividend * big_power(scale), divisor, Rounding::HalfAway), scale)
    }
}

/// The power of ten of e to the power of `exponent`.
fn decimal_digits(exponent: f64) -> i32 {
    (exponent.clamp(-MAX_EXPONENT, MAX_EXPONENT) * LOG10_E) as i32
}
