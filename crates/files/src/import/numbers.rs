//! Numbers as people write them.

use super::options::Decimal;

/// Marks that only ever stand between thousands.
const GAPS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '’'];

const CURRENCIES: [char; 5] = ['$', '€', '£', '¥', '₹'];
/// Spreadsheets shorten a number to a power of ten only from a million up.
const LEAST_SHORTENED_POWER: i16 = 6;

/// Text that is a number under at least one decimal mark.
#[derive(Clone, Copy, Debug)]
pub struct Spelling<'a> {
    is_negative: bool,
    /// Its sign is a plus, brackets or a minus at the end.
    has_odd_sign: bool,
    pub currency: Option<char>,
    /// Digits and marks.
    body: &'a str,
    /// With its `e`, or empty.
    exponent: &'a str,
    /// The only mark under which it is a number, if there is only one.
    needs: Option<Decimal>,
}

impl Decimal {
    fn marks(self) -> (char, char) {
        match self {
            Self::Point => ('.', ','),
            Self::Comma => (',', '.'),
        }
    }
}

impl<'a> Spelling<'a> {
    pub fn of(text: &'a str) -> Option<Self> {
        let (text, outer) = without_currency(text);
        let odd_minus =
            || text.strip_suffix('-').or_else(|| text.strip_prefix('(')?.strip_suffix(')'));
        let (rest, is_negative, has_odd_sign) = match text.strip_prefix(['-', '−', '–']) {
            Some(rest) => (rest, true, false),
            None => match text.strip_prefix('+') {
                Some(rest) => (rest, false, true),
                None => odd_minus().map_or((text, false, false), |rest| (rest, true, true)),
            },
        };
        let (rest, currency) = if outer.is_some() { (rest, outer) } else { without_currency(rest) };
        if !rest.starts_with(|c: char| c.is_ascii_digit() || c == '.' || c == ',') {
            return None;
        }
        let (body, exponent) =
            rest.split_at(rest.bytes().position(|b| b | 0x20 == b'e').unwrap_or(rest.len()));
        if !exponent.is_empty() && exponent[1..].parse::<i16>().is_err() {
            return None;
        }
        // Nobody groups thousands before an exponent, so `1.234E+05` has a decimal point.
        let under = |mark| parts(body, mark).filter(|it| exponent.is_empty() || is_digits(it.0));
        let needs = match (under(Decimal::Point), under(Decimal::Comma)) {
            (None, None) => return None,
            (Some(_), None) => Some(Decimal::Point),
            (None, Some(_)) => Some(Decimal::Comma),
            (Some(_), Some(_)) => None,
        };
        Some(Self { is_negative, has_odd_sign, currency, body, exponent, needs })
    }

    /// The decimal mark that it shows to be in use. `192.168.100.200` shows none.
    pub fn proves(&self) -> Option<Decimal> {
        self.needs.filter(|&mark| mark == Decimal::Point || self.body.contains(','))
    }

    /// Whether it shows the mark of other columns too. Programs write a point before an exponent
    /// whatever mark the amounts have.
    pub fn speaks_for_file(&self) -> bool {
        self.proves().is_some_and(|mark| mark == Decimal::Comma || self.exponent.is_empty())
    }

    /// Whether its value depends on the decimal mark.
    pub fn has_mark(&self) -> bool {
        self.body.bytes().any(|byte| byte == b'.' || byte == b',')
    }

    pub fn is_whole(&self, mark: Decimal) -> bool {
        self.exponent.is_empty() && !self.body.contains(mark.marks().0)
    }

    /// The digits after the decimal mark.
    pub fn fraction(&self, mark: Decimal) -> &'a str {
        parts(self.body, mark).map_or("", |(_, fraction)| fraction)
    }

    /// Whether reading it would make up zeros, where a spreadsheet may have dropped other digits.
    pub fn is_cut_short(&self, mark: Decimal) -> bool {
        let power = self.exponent.get(1..).and_then(|power| power.parse::<i16>().ok());
        power.is_some_and(|power| {
            power >= LEAST_SHORTENED_POWER && power as usize > self.fraction(mark).len()
        })
    }

    pub fn has_leading_zero(&self) -> bool {
        matches!(self.body.as_bytes(), [b'0', b'0'..=b'9', ..])
    }

    /// Whether it is as likely a code, a telephone number or a footnote: `007`, `+15551234`,
    /// `555 123 456`, `12E3`, `(1)`.
    pub fn may_be_code(&self) -> bool {
        let is_bare_power = self.exponent.len() > 1 && self.exponent.as_bytes()[1].is_ascii_digit();
        self.has_leading_zero()
            || !self.has_mark()
                && self.currency.is_none()
                && (self.has_odd_sign || is_bare_power || self.body.contains(' '))
    }

    /// Appends it as SQL writes it. `None` if it is no number under this mark.
    pub fn write(&self, mark: Decimal, out: &mut String) -> Option<()> {
        let (whole, fraction) =
            parts(self.body, mark).filter(|_| self.needs.is_none_or(|it| it == mark))?;
        out.extend(self.is_negative.then_some('-'));
        out.extend(whole.chars().filter(char::is_ascii_digit));
        out.extend([if fraction.is_empty() { "" } else { "." }, fraction, self.exponent]);
        Some(())
    }
}

fn without_currency(text: &str) -> (&str, Option<char>) {
    let [first, last] = [text.chars().next(), text.chars().next_back()];
    match (text.strip_prefix(CURRENCIES), text.strip_suffix(CURRENCIES)) {
        (Some(rest), _) => (rest.trim_start(), first),
        (_, Some(rest)) => (rest.trim_end(), last),
        _ => (text, None),
    }
}

/// The whole part, still grouped, and the fraction.
fn parts(body: &str, mark: Decimal) -> Option<(&str, &str)> {
    let (point, thousands) = mark.marks();
    let (whole, fraction) = match body.bytes().position(|byte| byte == point as u8) {
        Some(at) if at + 1 == body.len() => return None,
        Some(at) => (&body[..at], &body[at + 1..]),
        None => (body, ""),
    };
    let is_valid = is_digits(fraction) && (is_digits(whole) || is_grouped(whole, thousands));
    is_valid.then_some((whole, fraction))
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// In threes, or as in India: `12,34,567`.
fn is_grouped(whole: &str, thousands: char) -> bool {
    let mark = whole.chars().find(|c| !c.is_ascii_digit());
    let Some(mark) = mark.filter(|mark| *mark == thousands || GAPS.contains(mark)) else {
        return false;
    };
    let mut groups = whole.split(mark);
    let (Some(first), Some(last)) = (groups.next(), groups.next_back()) else { return false };
    let all_have = |size| first.len() <= size && groups.clone().all(|group| group.len() == size);
    whole.split(mark).all(is_digits)
        && !first.is_empty()
        && !first.starts_with('0')
        && last.len() == 3
        && (all_have(3) || (mark == ',' && all_have(2)))
}
