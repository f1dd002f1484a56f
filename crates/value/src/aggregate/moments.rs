//! Variance and standard deviation.

use crate::cast::float_out_of_range;
use crate::{Numeric, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Statistic {
    Sum,
    Mean,
    /// The variance of a sample or a population, or its square root.
    Spread {
        is_sample: bool,
        is_root: bool,
    },
}

impl Statistic {
    /// What the sum of squared deviations is divided by, and whether the root is then taken.
    fn spread(self, count: i64) -> Option<(i64, bool)> {
        let Self::Spread { is_sample, is_root } = self else { return None };
        Some((count - i64::from(is_sample), is_root)).filter(|&(freedom, _)| freedom > 0)
    }
}

/// The sum of the values and of their squares.
#[derive(Clone, Debug)]
pub(super) struct ExactMoments {
    pub sum: Numeric,
    pub squares: Numeric,
}

impl Default for ExactMoments {
    fn default() -> Self {
        Self { sum: Numeric::ZERO, squares: Numeric::ZERO }
    }
}

impl ExactMoments {
    pub fn push(&mut self, number: &Numeric) -> Result<()> {
        self.merge(&Self { sum: number.clone(), squares: number.times(number)? })
    }

    pub fn merge(&mut self, other: &Self) -> Result<()> {
        *self =
            Self { sum: self.sum.plus(&other.sum)?, squares: self.squares.plus(&other.squares)? };
        Ok(())
    }

    pub fn spread(&self, statistic: Statistic, count: i64) -> Result<Option<Numeric>> {
        let Some((freedom, is_root)) = statistic.spread(count) else { return Ok(None) };
        let count = Numeric::from(count);
        let deviations = self.squares.times(&count)?.minus(&self.sum.times(&self.sum)?)?;
        if deviations.signum() <= 0 {
            return Ok(Some(Numeric::ZERO));
        }
        let variance = deviations.divided_by(&count.times(&freedom.into())?)?;
        Ok(Some(if is_root { variance.sqrt_at(variance.scale().into())? } else { variance }))
    }
}

/// The sum of the values and of their squared deviations, kept by the Youngs-Cramer method.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct FloatMoments {
    sum: f64,
    deviations: f64,
}

impl FloatMoments {
    /// `count` values came before.
    pub fn push(&mut self, number: f64, count: i64) -> Result<()> {
        let (before, after) = (count as f64, count as f64 + 1.0);
        let sum = crate::functions::float::sum(self.sum, number)?;
        let distance = number * after - sum;
        self.sum = sum;
        match count {
            _ if !sum.is_finite() => self.deviate(f64::NAN),
            0 => Ok(()),
            _ => self.deviate(distance * distance / (after * before)),
        }
    }

    pub fn merge(&mut self, count: i64, other: Self, other_count: i64) -> Result<()> {
        let (ours, theirs) = (count as f64, other_count as f64);
        let distance =
            if count == 0 || other_count == 0 { 0.0 } else { self.sum / ours - other.sum / theirs };
        self.sum = crate::functions::float::sum(self.sum, other.sum)?;
        self.deviate(
            other.deviations + ours * theirs * distance * distance / (ours + theirs).max(1.0),
        )
    }

    fn deviate(&mut self, more: f64) -> Result<()> {
        self.deviations += more;
        if self.deviations.is_infinite() { Err(float_out_of_range("overflow")) } else { Ok(()) }
    }

    pub fn spread(&self, statistic: Statistic, count: i64) -> Option<f64> {
        let (freedom, is_root) = statistic.spread(count)?;
        let variance = self.deviations / freedom as f64;
        Some(if is_root { variance.sqrt() } else { variance })
    }
}
