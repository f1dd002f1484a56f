//! One field's text to a value of its column's type, with nothing lost on the way.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_value::{Context, Numeric, Type, Value, text};

use super::dates::{self, Moment};
use super::error::ValueProblem;
use super::options::{Dates, Decimal, Options};
use super::{exact, numbers};
use crate::Column;

const NOT_AN_INTERVAL: ValueProblem = ValueProblem::Not("an interval");

/// How one of a file's columns is read.
#[derive(Debug)]
pub struct Reading {
    /// Its place in the file.
    pub place: usize,
    pub column: Column,
    /// `None` if neither the options nor the file say.
    pub decimal: Option<Decimal>,
    pub order: Option<Dates>,
    /// The marks with which a short year is known to come last, as the `/` of `31/01/99`.
    pub year_last_marks: BTreeSet<u8>,
    /// Commas separate the fields, and nothing casts doubt, so `1.234` means what it does in SQL.
    pub presumes_point: bool,
    /// Nobody has said that it holds fractions, so its numbers may be identifiers.
    pub may_hold_codes: bool,
    /// Those of its enum.
    pub labels: Option<BTreeSet<String>>,
}

impl Reading {
    /// `scratch` saves an allocation a value.
    pub fn read(
        &self,
        field: &str,
        options: &Options,
        scratch: &mut String,
    ) -> Result<Value, ValueProblem> {
        self.read_as(self.column.ty, field, options, scratch)
    }

    fn read_as(
        &self,
        ty: Type,
        field: &str,
        options: &Options,
        scratch: &mut String,
    ) -> Result<Value, ValueProblem> {
        let trimmed = field.trim();
        match ty {
            _ if trimmed.is_empty() && !is_text(ty) => Ok(Value::Null),
            Type::Float4 | Type::Float8 if is_float_word(trimmed) => Ok(as_sql(ty, trimmed)?),
            Type::Int2
            | Type::Int4
            | Type::Int8
            | Type::Numeric(_)
            | Type::Float4
            | Type::Float8 => self.number(ty, trimmed, options, scratch),
            Type::Date | Type::Timestamp(_) | Type::TimestampTz(_) => {
                self.moment(ty, trimmed, options)
            }
            Type::Time(_) if ["24:00", "24:00:00"].contains(&trimmed) => Ok(as_sql(ty, trimmed)?),
            Type::Time(places) => {
                let time = dates::time_of_day(trimmed)?;
                check_places(time.subsec_nanosecond(), places, options)?;
                Ok(as_sql(ty, &time.to_string())?)
            }
            Type::Interval => {
                let value = self.interval(trimmed, scratch)?;
                let is_kept = options.round || exact::keeps_interval(scratch);
                if is_kept { Ok(value) } else { Err(ValueProblem::NeedsRounding) }
            }
            Type::Bool => {
                text::parse_bool(trimmed).map(Value::Bool).ok_or(ValueProblem::Not("true or false"))
            }
            Type::Uuid => as_sql(ty, trimmed).map_err(|_| ValueProblem::Not("a UUID")),
            Type::Array(element) => {
                let read = |item: &Value| {
                    let Some(text) = item.as_str() else { return Ok(Value::Null) };
                    let value = self.read_as(element.get(), text, options, scratch)?;
                    if value.is_null() {
                        Err(ValueProblem::Not("an array without blanks"))
                    } else {
                        Ok(value)
                    }
                };
                Ok(Value::Array(elements(field)?.iter().map(read).collect::<Result<_, _>>()?))
            }
            Type::Enum(_) if self.labels.as_ref().is_some_and(|it| !it.contains(field)) => {
                Err(ValueProblem::Not("a label of the column's enum"))
            }
            // These have one spelling, or are no column's type.
            Type::Text
            | Type::Varchar(_)
            | Type::Bpchar(_)
            | Type::Enum(_)
            | Type::Name
            | Type::Char
            | Type::Bytea
            | Type::Json
            | Type::Jsonb
            | Type::Oid
            | Type::RegClass
            | Type::RegType
            | Type::RegNamespace
            | Type::RegProc
            | Type::Unknown
            | Type::Void => Ok(as_sql(ty, field)?),
        }
    }

    /// Appends a number as SQL writes it, and gives the mark that it was read with.
    fn write_number(
        &self,
        number: numbers::Spelling<'_>,
        field: &str,
        plain: &mut String,
    ) -> Result<Decimal, ValueProblem> {
        let mark = match self.decimal.or_else(|| number.proves()) {
            Some(mark) => mark,
            None if !number.has_mark() => Decimal::Point,
            None if self.presumes_point && !field.contains(',') => Decimal::Point,
            None => return Err(ValueProblem::WhichDecimal),
        };
        number.write(mark, plain).map(|()| mark).ok_or(match mark {
            Decimal::Point => ValueProblem::Not("a number with a decimal point"),
            Decimal::Comma => ValueProblem::Not("a number with a decimal comma"),
        })
    }

    /// Its numbers, such as that of `1,5 days`, are read with the column's mark. It leaves in
    /// `plain` what SQL was given.
    fn interval(&self, mut field: &str, plain: &mut String) -> Result<Value, ValueProblem> {
        if is_iso_duration(field) {
            *plain = field.replace(',', ".");
            return Ok(as_sql(Type::Interval, plain)?);
        }
        // SQL passes over other marks, and would read `<5 days` as five.
        if !field.chars().all(|c| c.is_alphanumeric() || c.is_whitespace() || "+-:.,@".contains(c))
        {
            return Err(NOT_AN_INTERVAL);
        }
        plain.clear();
        while let Some((before, run, after)) = next_run(field) {
            if is_misread(plain.is_empty(), (before, run, after)) {
                return Err(NOT_AN_INTERVAL);
            }
            plain.push_str(before);
            if run.contains(':') {
                plain.push_str(&run.replace(',', "."));
            } else if run.contains(['.', ',']) {
                let number = numbers::Spelling::of(run).ok_or(NOT_AN_INTERVAL)?;
                self.write_number(number, run, plain)?;
            } else if plain.ends_with(',') {
                return Err(NOT_AN_INTERVAL);
            } else {
                plain.push_str(run);
            }
            field = after;
        }
        plain.push_str(field);
        Ok(as_sql(Type::Interval, plain)?)
    }

    fn number(
        &self,
        ty: Type,
        field: &str,
        options: &Options,
        plain: &mut String,
    ) -> Result<Value, ValueProblem> {
        let number = numbers::Spelling::of(field).ok_or(ValueProblem::Not("a number"))?;
        if number.has_leading_zero() && !options.drop_zeros {
            return Err(ValueProblem::LosesZeros);
        }
        plain.clear();
        let mark = self.write_number(number, field, plain)?;
        if self.may_hold_codes && number.is_cut_short(mark) && !options.round {
            return Err(ValueProblem::CutShort);
        }
        let keeps_any = matches!(ty, Type::NUMERIC | Type::Float4 | Type::Float8);
        if keeps_any || (ty.is_integer() && number.is_whole(mark)) {
            let value = as_sql(ty, plain)?;
            let is_kept = options.round || exact::keeps_float(plain, &value);
            return if is_kept { Ok(value) } else { Err(ValueProblem::NeedsRounding) };
        }
        let exact = Value::Numeric(plain.parse::<Numeric>()?);
        let kept = as_sql(
            if ty.is_integer() { Type::NUMERIC.with_modifiers(&[19, 0])? } else { ty },
            plain,
        )?;
        if kept != exact && !options.round {
            return Err(ValueProblem::NeedsRounding);
        }
        match ty.is_integer() {
            true => Ok(as_sql(ty, &text::to_string(Type::NUMERIC, &kept, &Context::default()))?),
            false => Ok(kept),
        }
    }

    fn moment(&self, ty: Type, field: &str, options: &Options) -> Result<Value, ValueProblem> {
        if ["infinity", "-infinity"].contains(&field) {
            return Ok(as_sql(ty, field)?);
        }
        let spelling = dates::Spelling::in_any_year(field);
        let Some(spelling) = spelling.or_else(|| dates::Spelling::compact(field)) else {
            return match dates::refusal(field) {
                ValueProblem::MaybeSerial if self.order == Some(Dates::Serial) => {
                    fit(Moment::of_serial(field)?, ty, options)
                }
                problem => Err(problem),
            };
        };
        let is_year_placed = options.dates.is_some()
            || spelling.needs_year_last().is_none_or(|it| self.year_last_marks.contains(&it));
        let moment = spelling.resolve(self.order.filter(|_| is_year_placed), options.years_from)?;
        let Some(written) = spelling.far_text(&moment) else { return fit(moment, ty, options) };
        if matches!(ty, Type::TimestampTz(_)) && moment.offset.is_none() {
            return Err(ValueProblem::FarZone);
        }
        fit(moment, ty, options)?;
        Ok(as_sql(ty, &written)?)
    }
}

/// Refuses if the type would lose any of it.
fn fit(moment: Moment, ty: Type, options: &Options) -> Result<Value, ValueProblem> {
    let (value, places) = match ty {
        Type::TimestampTz(places) => {
            (Value::TimestampTz(moment.instant(options.time_zone.as_ref())?), places)
        }
        _ if moment.offset.is_some() => return Err(ValueProblem::Loses("UTC offset")),
        Type::Timestamp(places) => (Value::Timestamp(moment.timestamp()), places),
        _ => return Ok(Value::Date(moment.date()?)),
    };
    check_places(moment.local.subsec_nanosecond(), places, options).map(|()| value)
}

fn check_places(nanos: i32, places: Option<u8>, options: &Options) -> Result<(), ValueProblem> {
    let is_exact = nanos % 10_i32.pow(9 - u32::from(places.unwrap_or(6))) == 0;
    if is_exact || options.round { Ok(()) } else { Err(ValueProblem::NeedsRounding) }
}

/// Whether a blank is a value of it.
pub fn is_text(ty: Type) -> bool {
    ty.is_string() || matches!(ty, Type::Char | Type::Enum(_))
}

fn is_float_word(text: &str) -> bool {
    let word = text.trim_start_matches(['+', '-']);
    ["nan", "inf", "infinity"].iter().any(|it| it.eq_ignore_ascii_case(word))
}

/// An interval's first number or time, between what comes before and after it.
pub fn next_run(field: &str) -> Option<(&str, &str, &str)> {
    let (before, rest) = field.split_at(field.find(|c: char| c.is_ascii_digit())?);
    let end = rest.find(|c: char| !c.is_ascii_digit() && !".,:".contains(c));
    let run = rest[..end.unwrap_or(rest.len())].trim_end_matches(['.', ',']);
    Some((before, run, &rest[run.len()..]))
}

/// Whether SQL would give a number of an interval a meaning that no writer has. It reads
/// `7-10 days` as years and months, `1 day - 1 week` as a difference, `1h30` as 30 seconds more,
/// and `1.02:03:04` as a fraction of a day.
fn is_misread(is_first: bool, (before, run, after): (&str, &str, &str)) -> bool {
    if let Some((hours, _)) = run.split_once(':')
        && hours.contains(['.', ','])
    {
        return true;
    }
    let has_unit = after.trim_start().starts_with(char::is_alphabetic);
    let is_range = match before {
        "-" => has_unit,
        _ => before.contains('-') && !before.ends_with(" -"),
    };
    let is_last =
        ["", "ago"].iter().any(|it| it.eq_ignore_ascii_case(after.trim_matches([' ', ','])));
    let lacks_unit = is_last && !run.contains(':') && before.contains(char::is_alphabetic);
    !is_first && (is_range || lacks_unit)
}

/// In ISO 8601, a point and a comma are both decimal marks.
fn is_iso_duration(field: &str) -> bool {
    field.trim_start().starts_with('P')
}

/// Those whose value may depend on the column's mark.
pub fn numbers_of_interval(field: &str) -> impl Iterator<Item = &str> {
    let first = next_run(field).filter(|_| !is_iso_duration(field));
    let runs = std::iter::successors(first, |(_, _, after)| next_run(after));
    runs.map(|(_, run, _)| run).filter(|run| !run.contains(':'))
}

/// The texts and NULLs of an array.
pub fn elements(field: &str) -> daybook_value::Result<Arc<[Value]>> {
    match as_sql(Type::Text.array().expect("text has arrays"), field)? {
        Value::Array(items) => Ok(items),
        _ => unreachable!("an array's text reads as an array"),
    }
}

fn as_sql(ty: Type, text: &str) -> daybook_value::Result<Value> {
    text::parse(ty, text, &Context::default())
}
