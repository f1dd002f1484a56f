//! Exact decimal numbers with PostgreSQL's rules for scale and rounding.
//!
//! NaN and the infinities are refused: a record's amounts are finite.

mod arithmetic;
mod digits;
mod transcendental;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use num_bigint::{BigInt, Sign};
use num_traits::{Signed, ToPrimitive};

pub(crate) use self::arithmetic::division_by_zero;
pub(crate) use self::transcendental::{check_logarithm, check_power, check_square_root};
use crate::{Precision, Result, SqlError, SqlState};

/// The most digits before the point.
const MAX_WHOLE_DIGITS: i32 = 131_072;
/// The most digits after the point.
pub(crate) const MAX_SCALE: i32 = 16_383;
/// The most digits after the point that an inexact operation gives.
const MAX_INEXACT_SCALE: i32 = 1000;
/// The fewest significant digits that an inexact operation aims for.
const SIGNIFICANT_DIGITS: i32 = 16;

/// A coefficient divided by ten to the power of a scale. `Display` and `FromStr` are PostgreSQL's.
///
/// The scale is kept, so `1.0` and `1.00` are equal but are written differently.
#[derive(Clone, Debug)]
pub struct Numeric(Repr);

#[derive(Clone, Debug)]
enum Repr {
    Small(i64, u16),
    /// Invariant: the coefficient does not fit an `i64`.
    Big(Arc<BigInt>, u16),
}

/// How to drop digits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rounding {
    HalfAway,
    TowardZero,
    Floor,
    Ceiling,
}

/// Ten to each power whose product with any `i64` fits an `i128`.
const POWERS: [i64; 19] = {
    let mut powers = [1; 19];
    let mut index = 1;
    while index < powers.len() {
        powers[index] = powers[index - 1] * 10;
        index += 1;
    }
    powers
};

#[inline]
pub(crate) fn small_power(exponent: i32) -> Option<i64> {
    POWERS.get(usize::try_from(exponent).ok()?).copied()
}

/// Ten to a power that is not negative.
fn big_power(exponent: i32) -> BigInt {
    BigInt::from(10).pow(exponent.unsigned_abs())
}

fn overflow() -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format")
}

/// Divides by a positive or negative `divisor`, which is not zero.
fn divide<T: Signed + PartialOrd + Clone>(dividend: T, divisor: T, rounding: Rounding) -> T {
    let quotient = dividend.clone() / divisor.clone();
    let remainder = dividend - quotient.clone() * divisor.clone();
    let away = remainder.signum() * divisor.signum();
    let rounds_away = match rounding {
        Rounding::HalfAway => remainder.abs() >= divisor.abs() - remainder.abs(),
        Rounding::TowardZero => false,
        Rounding::Floor => away.is_negative(),
        Rounding::Ceiling => away.is_positive(),
    };
    if rounds_away { quotient + away } else { quotient }
}

impl Numeric {
    pub const ZERO: Self = Self::new(0, 0);
    pub const ONE: Self = Self::new(1, 0);

    /// `coefficient` / 10^`scale`.
    #[inline]
    pub const fn new(coefficient: i64, scale: u16) -> Self {
        Self(Repr::Small(coefficient, scale))
    }

    #[inline]
    pub(crate) fn from_wide(coefficient: i128, scale: u16) -> Self {
        match i64::try_from(coefficient) {
            Ok(small) => Self::new(small, scale),
            Err(_) => Self(Repr::Big(Arc::new(coefficient.into()), scale)),
        }
    }

    /// A negative `scale` multiplies.
    fn from_big(coefficient: BigInt, scale: i32) -> Result<Self> {
        if !(-MAX_WHOLE_DIGITS..=MAX_SCALE).contains(&scale) {
            return Err(overflow());
        }
        if scale < 0 {
            return Self::from_big(coefficient * big_power(-scale), 0);
        }
        if let Some(small) = coefficient.to_i64() {
            return Ok(Self::new(small, scale as u16));
        }
        let most_digits = MAX_WHOLE_DIGITS + scale;
        if coefficient.bits() > 3 * most_digits as u64
            && coefficient.abs() >= big_power(most_digits)
        {
            return Err(overflow());
        }
        Ok(Self(Repr::Big(Arc::new(coefficient), scale as u16)))
    }

    /// The number of digits written after the point.
    #[inline]
    pub fn scale(&self) -> u16 {
        let (Repr::Small(_, scale) | Repr::Big(_, scale)) = self.0;
        scale
    }

    /// The arguments of [`Numeric::new`], if the coefficient fits.
    #[inline]
    pub fn as_small(&self) -> Option<(i64, u16)> {
        Some((self.small()?, self.scale()))
    }

    /// The coefficient, if it fits.
    #[inline]
    pub(crate) fn small(&self) -> Option<i64> {
        if let Repr::Small(coefficient, _) = self.0 { Some(coefficient) } else { None }
    }

    pub(crate) fn big(&self) -> Cow<'_, BigInt> {
        match &self.0 {
            Repr::Small(coefficient, _) => Cow::Owned((*coefficient).into()),
            Repr::Big(coefficient, _) => Cow::Borrowed(coefficient),
        }
    }

    /// The coefficient at a scale no less than the number's own, if that is cheap.
    #[inline]
    fn wide_at(&self, scale: i32) -> Option<i128> {
        Some(i128::from(self.small()?) * i128::from(small_power(scale - i32::from(self.scale()))?))
    }

    /// The coefficient at any scale.
    fn big_at(&self, scale: i32, rounding: Rounding) -> BigInt {
        match scale - i32::from(self.scale()) {
            0 => self.big().into_owned(),
            more @ 1.. => &*self.big() * big_power(more),
            fewer => divide(self.big().into_owned(), big_power(-fewer), rounding),
        }
    }

    /// -1, 0 or 1.
    #[inline]
    pub fn signum(&self) -> i64 {
        match &self.0 {
            Repr::Small(coefficient, _) => coefficient.signum(),
            Repr::Big(coefficient, _) if coefficient.sign() == Sign::Minus => -1,
            Repr::Big(..) => 1,
        }
    }

    /// The number with exactly `scale` digits after the point; a negative scale rounds to tens.
    #[inline]
    pub(crate) fn round(&self, scale: i32, rounding: Rounding) -> Result<Self> {
        if let (Ok(kept), Some(small)) = (u16::try_from(scale), self.small()) {
            if let Some(wide) = self.wide_at(scale) {
                return Ok(Self::from_wide(wide, kept));
            }
            if let Some(power) = small_power(i32::from(self.scale()) - scale) {
                return Ok(Self::new(divide(small, power, rounding), kept));
            }
        }
        Self::from_big(self.big_at(scale, rounding), scale)
    }

    /// Rounds to a column's scale, and refuses what its precision cannot hold.
    pub(crate) fn fit(&self, Precision { digits, scale }: Precision) -> Result<Self> {
        let rounded = self.round(scale.into(), Rounding::HalfAway)?;
        let fits = match (rounded.small(), small_power(digits.into())) {
            (Some(small), Some(bound)) => small.unsigned_abs() < bound as u64,
            (Some(_), None) => true,
            (None, _) => rounded.big().abs() < big_power(digits.into()),
        };
        if fits {
            return Ok(rounded);
        }
        let whole = i32::from(digits) - i32::from(scale);
        let bound = if whole == 0 { "1".to_owned() } else { format!("10^{whole}") };
        Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
            .with_detail(format!(
                "A field with precision {digits}, scale {scale} must round to an absolute value \
                 less than {bound}."
            )))
    }

    /// The number times 10^`scale`, if that is a whole `i64`.
    #[inline]
    pub fn to_scaled(&self, scale: u16) -> Option<i64> {
        if self.scale() == scale {
            return self.small();
        }
        let rounded = self.round(scale.into(), Rounding::TowardZero).ok()?;
        rounded.small().filter(|_| rounded == *self)
    }

    /// The same number without trailing zeros after the point.
    pub(crate) fn trimmed(&self) -> Self {
        if let Repr::Small(mut coefficient, mut scale) = self.0 {
            while scale > 0 && coefficient % 10 == 0 {
                (coefficient, scale) = (coefficient / 10, scale - 1);
            }
            return Self::new(coefficient, scale);
        }
        let zeros = self.with_digits(|digits| digits.len() - digits.trim_end_matches('0').len());
        let scale = (i32::from(self.scale()) - zeros as i32).max(0);
        self.round(scale, Rounding::TowardZero).expect("dropping zeros cannot overflow")
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        if let Repr::Big(coefficient, _) = &self.0 {
            coefficient.bits() as usize / 8 + 48
        } else {
            0
        }
    }
}

impl From<i64> for Numeric {
    #[inline]
    fn from(whole: i64) -> Self {
        Self::new(whole, 0)
    }
}

impl Ord for Numeric {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let scale = self.scale().max(other.scale()).into();
        match (self.wide_at(scale), other.wide_at(scale)) {
            (Some(a), Some(b)) => a.cmp(&b),
            _ => self.big_at(scale, Rounding::Floor).cmp(&other.big_at(scale, Rounding::Floor)),
        }
    }
}

impl PartialOrd for Numeric {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

impl Hash for Numeric {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self.trimmed().0 {
            Repr::Small(coefficient, scale) => (coefficient, scale).hash(state),
            Repr::Big(coefficient, scale) => (coefficient, scale).hash(state),
        }
    }
}
