//! Floats as text: the fewest digits that read back as the same value.

use std::fmt::LowerExp;
use std::str::FromStr;

use super::{display, invalid_syntax, out_of_range, trim};
use crate::{Numeric, Result, Type};

/// `f32` or `f64`.
pub(crate) trait Float: Copy + Into<f64> + LowerExp + FromStr {
    /// The decimal digits that the type always preserves.
    const DIGITS: usize;

    /// The next values below and above.
    fn neighbours(self) -> [f64; 2];
}

impl Float for f32 {
    const DIGITS: usize = 6;

    fn neighbours(self) -> [f64; 2] {
        [self.next_down().into(), self.next_up().into()]
    }
}

impl Float for f64 {
    const DIGITS: usize = 15;

    fn neighbours(self) -> [f64; 2] {
        [self.next_down(), self.next_up()]
    }
}

/// Refuses a number that would become zero or infinite.
pub(crate) fn parse<F: Float>(ty: Type, text: &str) -> Result<F> {
    let value: F = trim(text).parse().map_err(|_| invalid_syntax(ty, text))?;
    let mantissa = text.split(['e', 'E']).next().unwrap_or(text);
    let is_lost = value.into() == 0.0 || value.into().is_infinite();
    if is_lost && mantissa.contains(|c| ('1'..='9').contains(&c)) {
        return Err(out_of_range(ty, text));
    }
    Ok(value)
}

pub(super) fn write<F: Float>(out: &mut Vec<u8>, value: F) {
    let wide: f64 = value.into();
    if !wide.is_finite() {
        let infinity = if wide < 0.0 { "-Infinity" } else { "Infinity" };
        return display(out, if wide.is_nan() { "NaN" } else { infinity });
    }
    let scientific = shortest(value);
    let (mantissa, exponent) = scientific.split_once('e').expect("LowerExp writes an exponent");
    let exponent: i32 = exponent.parse().expect("LowerExp writes a whole exponent");
    match scientific.parse::<Numeric>() {
        _ if wide == 0.0 => display(out, mantissa),
        Ok(plain) if (-4..F::DIGITS as i32).contains(&exponent) => plain.write(out),
        _ => display(out, format_args!("{mantissa}e{exponent:+03}")),
    }
}

/// Rust's shortest form may lie exactly between two floats, and breaks a tie in its last digit
/// upward. PostgreSQL adds digits in the first case, and rounds to even in the second.
fn shortest<F: Float>(value: F) -> String {
    let shortest = format!("{value:e}");
    let digits = shortest.bytes().take_while(|&b| b != b'e').filter(u8::is_ascii_digit).count();
    let reads_back =
        |text: &String| text.parse::<F>().is_ok_and(|read| read.into() == value.into());
    let nearest = (digits - 1..17).map(|places| format!("{value:.places$e}"));
    let mut forms = nearest.filter(reads_back);
    let first = forms.next().filter(|form| form.len() == shortest.len()).unwrap_or(shortest);
    std::iter::once(first.clone())
        .chain(forms)
        .find(|form| !is_midpoint(value, form))
        .unwrap_or(first)
}

/// Only where floats are more than 1 apart can a short decimal be a midpoint.
fn is_midpoint<F: Float>(value: F, text: &str) -> bool {
    let exact = |whole: f64| format!("{whole:.0}").parse::<Numeric>();
    let halves = |other: f64| -> Result<bool> {
        Ok(exact(value.into())?.plus(&exact(other)?)?
            == text.parse::<Numeric>()?.times(&2.into())?)
    };
    let mut far = value.neighbours().into_iter().filter(|other| (other - value.into()).abs() > 1.0);
    far.any(|other| halves(other).unwrap_or(false))
}
