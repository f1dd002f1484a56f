//! One field's text to a value of its column's type, with nothing lost on the way.

use daybook_value::{Context, Numeric, Type, Value, text};

use super::dates::{self, Moment};
use super::error::ValueProblem;
use super::numbers;
use super::options::{Dates, Decimal, Options};
use crate::Column;

/// How one of a file's columns is read.
#[derive(Debug)]
pub struct Reading {
    /// Its place in the file.
    pub place: usize,
    pub column: Column,
    /// `None` if neither the options nor the file say.
    pub decimal: Option<Decimal>,
    pub order: Option<Dates>,
    /// Commas separate the fields, so `1.234` means what it does in SQL.
    pub has_commas_between: bool,
    /// Nobody has said that it holds fractions, so its numbers may be identifiers.
    pub may_hold_codes: bool,
}

impl Reading {
    /// `scratch` saves an allocation a value.
    pub fn read(
        &self,
        field: &str,
        options: &Options,
        scratch: &mut String,
    ) -> Result<Value, ValueProblem> {
        let (ty, trimmed) = (self.column.ty, field.trim());
        match ty {
            Type::Text | Type::Varchar(_) => Ok(as_sql(ty, field)?),
            _ if trimmed.is_empty() => Ok(Value::Null),
            Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric(_) => {
                self.number(trimmed, options, scratch)
            }
            Type::Date | Type::Timestamp(_) | Type::TimestampTz(_) => self.moment(trimmed, options),
            Type::Bool => {
                text::parse_bool(trimmed).map(Value::Bool).ok_or(ValueProblem::Not("true or false"))
            }
            Type::Uuid => as_sql(ty, trimmed).map_err(|_| ValueProblem::Not("a UUID")),
            _ => Ok(as_sql(ty, field)?),
        }
    }

    fn number(
        &self,
        field: &str,
        options: &Options,
        plain: &mut String,
    ) -> Result<Value, ValueProblem> {
        let number = numbers::Spelling::of(field).ok_or(ValueProblem::Not("a number"))?;
        if number.has_leading_zero() && !options.drop_zeros {
            return Err(ValueProblem::LosesZeros);
        }
        let mark = match self.decimal {
            Some(mark) => mark,
            None if !number.has_mark() => Decimal::Point,
            None if self.has_commas_between && !field.contains(',') => Decimal::Point,
            None => return Err(ValueProblem::WhichDecimal),
        };
        plain.clear();
        number.write(mark, plain).ok_or(match mark {
            Decimal::Point => ValueProblem::Not("a number with a decimal point"),
            Decimal::Comma => ValueProblem::Not("a number with a decimal comma"),
        })?;
        let ty = self.column.ty;
        if self.may_hold_codes && number.is_cut_short(mark) && !options.round {
            return Err(ValueProblem::CutShort);
        }
        if ty == Type::NUMERIC || (ty.is_integer() && number.is_whole(mark)) {
            return Ok(as_sql(ty, plain)?);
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

    fn moment(&self, field: &str, options: &Options) -> Result<Value, ValueProblem> {
        let moment = match dates::Spelling::of(field).or_else(|| dates::Spelling::compact(field)) {
            Some(spelling) => spelling.resolve(self.order, options.years_from)?,
            None => match dates::refusal(field) {
                Some(ValueProblem::MaybeSerial) if self.order == Some(Dates::Serial) => {
                    Moment::of_serial(field)?
                }
                Some(problem) => return Err(problem),
                None => return Ok(as_sql(self.column.ty, field)?),
            },
        };
        let (value, places) = match self.column.ty {
            Type::TimestampTz(places) => {
                (Value::TimestampTz(moment.instant(options.time_zone.as_ref())?), places)
            }
            _ if moment.offset.is_some() => return Err(ValueProblem::Loses("UTC offset")),
            Type::Timestamp(places) => (Value::Timestamp(moment.timestamp()), places),
            _ => return Ok(Value::Date(moment.date()?)),
        };
        let finest_nanos = 10_i32.pow(9 - u32::from(places.unwrap_or(6)));
        let is_exact = moment.local.subsec_nanosecond() % finest_nanos == 0;
        if is_exact || options.round { Ok(value) } else { Err(ValueProblem::NeedsRounding) }
    }
}

fn as_sql(ty: Type, text: &str) -> daybook_value::Result<Value> {
    text::parse(ty, text, &Context::default())
}
