//! The four operations. Each tries 128-bit integers before big ones.

use super::{
    MAX_INEXACT_SCALE, MAX_SCALE, Numeric, Rounding, SIGNIFICANT_DIGITS, big_power, divide,
};
use crate::{Result, SqlError, SqlState};

pub(crate) fn division_by_zero() -> SqlError {
    SqlError::new(SqlState::DIVISION_BY_ZERO, "division by zero")
}

/// The scale of an inexact result whose first digit is about 10^`magnitude`.
pub(super) fn inexact_scale(magnitude: i32, operands: &[&Numeric]) -> i32 {
    let widest = operands.iter().map(|operand| i32::from(operand.scale())).max().unwrap_or(0);
    (SIGNIFICANT_DIGITS - magnitude).max(widest).min(MAX_INEXACT_SCALE)
}

impl Numeric {
    #[inline]
    pub fn plus(&self, other: &Self) -> Result<Self> {
        let scale = self.scale().max(other.scale());
        let at = i32::from(scale);
        match (self.wide_at(at), other.wide_at(at)) {
            (Some(a), Some(b)) => Ok(Self::from_wide(a + b, scale)),
            _ => Self::from_big(
                self.big_at(at, Rounding::Floor) + other.big_at(at, Rounding::Floor),
                at,
            ),
        }
    }

    #[inline]
    pub fn minus(&self, other: &Self) -> Result<Self> {
        self.plus(&other.negated())
    }

    #[inline]
    pub fn negated(&self) -> Self {
        match self.small() {
            Some(small) => Self::from_wide(-i128::from(small), self.scale()),
            None => Self::from_big(-self.big().into_owned(), self.scale().into())
                .expect("the range is symmetric"),
        }
    }

    pub fn abs(&self) -> Self {
        if self.signum() < 0 { self.negated() } else { self.clone() }
    }

    #[inline]
    pub fn times(&self, other: &Self) -> Result<Self> {
        let scale = i32::from(self.scale()) + i32::from(other.scale());
        if let (Some(a), Some(b), ..=MAX_SCALE) = (self.small(), other.small(), scale) {
            return Ok(Self::from_wide(i128::from(a) * i128::from(b), scale as u16));
        }
        let kept = scale.min(MAX_SCALE);
        let product = &*self.big() * &*other.big();
        Self::from_big(divide(product, big_power(scale - kept), Rounding::HalfAway), kept)
    }

    /// Rounds to at least 16 significant digits, estimated in groups of four as PostgreSQL does.
    pub fn divided_by(&self, divisor: &Self) -> Result<Self> {
        let ((weight, first), (divisor_weight, divisor_first)) =
            (self.leading_group(), divisor.leading_group());
        let groups = weight - divisor_weight - i32::from(first <= divisor_first);
        self.divided_at(divisor, inexact_scale(groups * 4, &[self, divisor]), Rounding::HalfAway)
    }

    /// The quotient with `scale` digits after the point, which is not negative.
    pub(crate) fn divided_at(
        &self,
        divisor: &Self,
        scale: i32,
        rounding: Rounding,
    ) -> Result<Self> {
        if divisor.signum() == 0 {
            return Err(division_by_zero());
        }
        let shift = scale + i32::from(divisor.scale()) - i32::from(self.scale());
        let shifted =
            || 10_i128.checked_pow(shift.try_into().ok()?)?.checked_mul(self.small()?.into());
        if let (Some(dividend), Some(divisor)) = (shifted(), divisor.small()) {
            return Ok(Self::from_wide(divide(dividend, divisor.into(), rounding), scale as u16));
        }
        let dividend = &*self.big() * big_power(shift.max(0));
        let divisor = &*divisor.big() * big_power((-shift).max(0));
        Self::from_big(divide(dividend, divisor, rounding), scale)
    }

    /// Has the sign of `self`.
    pub(crate) fn remainder(&self, divisor: &Self) -> Result<Self> {
        self.minus(&self.divided_at(divisor, 0, Rounding::TowardZero)?.times(divisor)?)
    }
}
