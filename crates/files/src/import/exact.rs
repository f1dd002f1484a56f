//! Whether a float or an interval keeps all that was written. SQL rounds both without a word.

use daybook_value::{Context, Type, Value, text};

use super::cells::next_run;

const DAY_MICROS: u128 = 86_400_000_000;

/// Whether it prints as the digits of `plain`, at its shortest or to as many places. True of any
/// other value.
pub fn keeps_float(plain: &str, value: &Value) -> bool {
    let (float, safe_digits) = match *value {
        Value::Float4(float) => (f64::from(float), f32::DIGITS),
        Value::Float8(float) => (float, f64::DIGITS),
        _ => return true,
    };
    if plain.len() <= safe_digits as usize && !plain.contains(['e', 'E']) {
        return true;
    }
    let written = digits(plain);
    let places = written.len().saturating_sub(1).min(usize::from(u16::MAX) - 1);
    let shortest = match *value {
        Value::Float4(float) => format!("{float:e}"),
        _ => format!("{float:e}"),
    };
    written == digits(&shortest) || written == digits(&format!("{float:.places$e}"))
}

/// The significant ones.
fn digits(number: &str) -> String {
    let mantissa = number.chars().take_while(|c| !"eE".contains(*c));
    mantissa.filter(char::is_ascii_digit).collect::<String>().trim_matches('0').into()
}

/// Whether each fraction is whole microseconds, or for a year or more, whole months.
pub fn keeps_interval(plain: &str) -> bool {
    let (mut rest, mut is_in_time) = (plain, false);
    while let Some((before, run, after)) = next_run(rest) {
        (rest, is_in_time) = (after, is_in_time || before.ends_with('T'));
        let fraction = match run.rsplit_once('.') {
            Some((_, fraction)) => fraction,
            None if before.ends_with('.') => run,
            None => continue,
        };
        let word =
            after.trim_start().split(|c: char| !c.is_alphabetic()).next().unwrap_or_default();
        let one = match plain.starts_with('P') {
            true => {
                format!("P{}1{}", if is_in_time { "T" } else { "" }, word.get(..1).unwrap_or("S"))
            }
            false if run.contains(':') => "1 second".into(),
            false => format!("1 {word}"),
        };
        let steps = match text::parse(Type::Interval, &one, &Context::default()) {
            Ok(Value::Interval(it)) if it.months > 1 => it.months.unsigned_abs().into(),
            Ok(Value::Interval(it)) => {
                u128::from((it.months * 30 + it.days).unsigned_abs()) * DAY_MICROS
                    + u128::from(it.micros.unsigned_abs())
            }
            _ => 1_000_000,
        };
        // From the last digit up, each must leave a whole number of steps.
        let carry = |below: u128, digit: char| {
            let sum = below + steps * u128::from(digit.to_digit(10)?);
            sum.is_multiple_of(10).then_some(sum / 10)
        };
        if fraction.chars().rev().try_fold(0, carry).is_none() {
            return false;
        }
    }
    true
}
