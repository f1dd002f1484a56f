//! Numerics as decimal digits: text, floats, and the groups of four of the binary format.

use std::fmt;
use std::str::FromStr;

use num_bigint::BigInt;

use super::{MAX_SCALE, MAX_WHOLE_DIGITS, Numeric, Repr, overflow};
use crate::text::{invalid_syntax, trim};
use crate::{Result, SqlError};

impl Numeric {
    /// Lends the digits of the coefficient's magnitude.
    pub(crate) fn with_digits<T>(&self, read: impl FnOnce(&str) -> T) -> T {
        match &self.0 {
            Repr::Small(small, _) => read(itoa::Buffer::new().format(small.unsigned_abs())),
            Repr::Big(big, _) => read(&big.magnitude().to_string()),
        }
    }

    /// The number whose coefficient has these ASCII digits. A negative `scale` multiplies.
    pub(crate) fn from_digits(
        negative: bool,
        digits: impl Iterator<Item = u8> + Clone,
        scale: i32,
    ) -> Result<Self> {
        let sign = if negative { -1 } else { 1 };
        let append = |n: i64, digit: u8| n.checked_mul(10)?.checked_add((digit - b'0').into());
        if let (Some(small), 0..=MAX_SCALE) = (digits.clone().try_fold(0, append), scale) {
            return Ok(Self::new(sign * small, scale as u16));
        }
        let digits: Vec<u8> = digits.skip_while(|&digit| digit == b'0').collect();
        if digits.is_empty() {
            return Self::from_big(BigInt::ZERO, scale.max(0));
        }
        if scale > MAX_SCALE || digits.len() as i64 - i64::from(scale) > MAX_WHOLE_DIGITS.into() {
            return Err(overflow());
        }
        Self::from_big(BigInt::parse_bytes(&digits, 10).ok_or_else(overflow)? * sign, scale)
    }

    pub(crate) fn from_signed_bytes(bytes: &[u8], scale: i32) -> Result<Self> {
        Self::from_big(BigInt::from_signed_bytes_le(bytes), scale)
    }

    /// The power of ten of the first digit.
    pub(crate) fn magnitude(&self) -> i32 {
        self.with_digits(str::len) as i32 - i32::from(self.scale()) - 1
    }

    /// The power of 10,000 of the first group of four digits, and that group. Zeros for zero.
    pub(crate) fn leading_group(&self) -> (i32, u16) {
        if self.signum() == 0 {
            return (0, 0);
        }
        let magnitude = self.magnitude();
        let width = magnitude.rem_euclid(4) as usize + 1;
        let first = self.with_digits(|digits| group(digits.as_bytes(), width));
        (magnitude.div_euclid(4), first)
    }

    /// Every group of four digits, from the leading one to the last that is not zero.
    pub(crate) fn groups(&self) -> Vec<u16> {
        let width = self.magnitude().rem_euclid(4) as usize + 1;
        self.with_digits(|digits| {
            let digits = digits.trim_end_matches('0').as_bytes();
            let (first, rest) = digits.split_at(width.min(digits.len()));
            let first = (!first.is_empty()).then(|| group(first, width));
            first.into_iter().chain(rest.chunks(4).map(|chunk| group(chunk, 4))).collect()
        })
    }

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        if self.signum() < 0 {
            out.push(b'-');
        }
        let scale = usize::from(self.scale());
        self.with_digits(|digits| {
            let (whole, fraction) = digits.as_bytes().split_at(digits.len().saturating_sub(scale));
            out.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
            if scale > 0 {
                out.push(b'.');
                out.resize(out.len() + scale - fraction.len(), b'0');
                out.extend_from_slice(fraction);
            }
        });
    }

    /// The nearest float; infinite if it is too large.
    pub fn to_f64(&self) -> f64 {
        match (self.small(), super::small_power(self.scale().into())) {
            // Both operands are exact, so the quotient is rounded once.
            (Some(small), Some(power)) if small.unsigned_abs() < 1 << 53 => {
                small as f64 / power as f64
            }
            _ => self.to_string().parse().expect("a decimal is a float"),
        }
    }

    /// Keeps the `significant` digits that the float's type guarantees.
    pub(crate) fn from_float(value: f64, significant: usize) -> Result<Self> {
        Ok(format!("{value:.*e}", significant - 1).parse::<Self>()?.trimmed())
    }
}

/// The number in the first `width` digits, padded on the right with zeros.
fn group(digits: &[u8], width: usize) -> u16 {
    (0..width).fold(0, |n, i| n * 10 + digits.get(i).map_or(0, |digit| u16::from(digit - b'0')))
}

impl FromStr for Numeric {
    type Err = SqlError;

    fn from_str(text: &str) -> Result<Self> {
        let trimmed = trim(text);
        let unsigned = trimmed.strip_prefix(['-', '+']).unwrap_or(trimmed);
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = whole.bytes().chain(fraction.bytes());
        let is_number =
            whole.len() + fraction.len() > 0 && digits.clone().all(|b| b.is_ascii_digit());
        let (true, Ok(exponent)) = (is_number, exponent.parse::<i64>()) else {
            if ["nan", "inf", "infinity"].iter().any(|word| word.eq_ignore_ascii_case(unsigned)) {
                return Err(SqlError::unsupported(format_args!("the numeric value {trimmed}")));
            }
            return Err(invalid_syntax("numeric", text));
        };
        let scale = (fraction.len() as i64).saturating_sub(exponent);
        Self::from_digits(
            trimmed.starts_with('-'),
            digits,
            scale.try_into().map_err(|_| overflow())?,
        )
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = Vec::new();
        self.write(&mut text);
        f.write_str(str::from_utf8(&text).map_err(|_| fmt::Error)?)
    }
}
