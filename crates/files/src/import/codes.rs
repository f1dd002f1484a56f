//! Finds codes that look like numbers but differ only in zeros at the end: `345.1` and `345.10`.

use std::collections::HashMap;

use super::error::ImportError;
use super::numbers::Spelling;
use super::options::Decimal;
use super::rows::Source;

/// A column with more different values than this is no list of codes.
const MOST_VALUES: usize = 1 << 20;

/// What a column's fractions look like. A program writes numbers with a fixed number of places,
/// or with no zeros at the end, and neither way can spell one number twice.
#[derive(Default)]
pub struct Padding {
    places: Option<usize>,
    varies: bool,
    has_end_zero: bool,
}

impl Padding {
    pub fn see(&mut self, fraction: &str) {
        self.varies |= *self.places.get_or_insert(fraction.len()) != fraction.len();
        self.has_end_zero |= fraction.ends_with('0');
    }

    pub fn is_uneven(&self) -> bool {
        self.varies && self.has_end_zero
    }
}

/// The line and text of the first value that is an earlier one with more or fewer zeros at its end.
pub fn first_twin(
    source: &Source,
    place: usize,
    mark: Decimal,
) -> Result<Option<(u64, String)>, ImportError> {
    let (mut places_of, mut twin, mut plain) = (HashMap::new(), None, String::new());
    source.for_each::<ImportError>(None, |row, _| {
        let text = row.text(place).unwrap_or_default().trim();
        // An amount of money is no code.
        let number = Spelling::of(text).filter(|number| number.currency.is_none());
        let Some(number) = number.filter(|_| twin.is_none() && places_of.len() < MOST_VALUES)
        else {
            return Ok(());
        };
        plain.clear();
        number.write(mark, &mut plain);
        let places = number.fraction(mark).len();
        let value = match places {
            _ if places == 0 || plain.contains(['e', 'E']) => &plain,
            _ => plain.trim_end_matches('0').trim_end_matches('.'),
        };
        if *places_of.entry(value.to_owned()).or_insert(places) != places {
            twin = Some((row.record.line, text.to_owned()));
        }
        Ok(())
    })?;
    Ok(twin)
}
