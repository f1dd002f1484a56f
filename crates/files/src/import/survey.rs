//! The first pass: what each column's values show about its type and its spelling.
//!
//! A spelling is taken only from a value that can be read one way, such as `31/01/2024` or
//! `12,5`. A column that has none follows the file's other columns, if they agree. Intervals stand
//! apart, since programs write them with a point whatever mark the amounts have.

use daybook_value::{Type, Value};
use unicode_normalization::is_nfc;

use super::cells::{Reading, elements, numbers_of_interval};
use super::codes::{self, Padding};
use super::error::{ImportError, ValueProblem};
use super::mapping::Mapped;
use super::options::{Dates, Decimal};
use super::rows::{Row, Source};
use super::{Stage, dates, numbers};
use crate::{Column, shown};

/// What people and programs write in place of a value.
const PLACEHOLDERS: [&str; 14] = [
    "n/a",
    "na",
    "n.a.",
    "nan",
    "null",
    "none",
    "nil",
    "-",
    "--",
    "?",
    "inf",
    "-inf",
    "infinity",
    "-infinity",
];

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Number,
    Date,
    Bool,
    Uuid,
    Placeholder,
    Text,
}

const TYPED_KINDS: [(Kind, &str); 4] = [
    (Kind::Number, "a number"),
    (Kind::Date, "a date"),
    (Kind::Bool, "true or false"),
    (Kind::Uuid, "a UUID"),
];

/// The first value of some sort, and its line.
#[derive(Default)]
struct First(Option<(u64, String)>);

impl First {
    fn see(&mut self, line: u64, text: &str) {
        self.0.get_or_insert_with(|| (line, text[..text.ceil_char_boundary(100)].into()));
    }
}

/// The first values that prove each of two ways to spell.
#[derive(Default)]
struct Evidence([First; 2]);

#[derive(Default)]
struct Facts {
    /// By [`Kind`].
    kinds: [(u64, First); 6],
    /// Point, comma.
    decimal: Evidence,
    /// Day first, month first.
    order: Evidence,
    is_interval: bool,
    has_code: bool,
    /// Under a point, and under a comma.
    has_fraction: [bool; 2],
    has_long_number: bool,
    has_non_serial: bool,
    has_non_compact_date: bool,
    /// The first amount with a currency's sign, and the first with another.
    currency: Option<char>,
    currencies: Evidence,
    padding: [Padding; 2],
    has_time: bool,
    has_offset: bool,
    /// An offset that cannot be the end of a span of hours.
    has_sure_offset: bool,
}

impl Facts {
    fn see(&mut self, line: u64, text: &str) {
        let is_any = |words: &[&str]| words.iter().any(|word| word.eq_ignore_ascii_case(text));
        let kind = if is_uuid(text) {
            Kind::Uuid
        } else if let Some(date) = dates::Spelling::of(text) {
            self.has_time |= date.time.is_some();
            self.has_offset |= date.offset.is_some();
            self.has_sure_offset |= date.offset.is_some() && !date.may_be_span;
            date.proves().inspect(|&order| self.order.0[order as usize].see(line, text));
            Kind::Date
        } else if let Some(number) = numbers::Spelling::of(text) {
            self.see_number(number, text);
            if let Some(sign) = number.currency {
                let is_other = *self.currency.get_or_insert(sign) != sign;
                self.currencies.0[usize::from(is_other)].see(line, text);
            }
            number.proves().inspect(|&mark| self.decimal.0[mark as usize].see(line, text));
            Kind::Number
        } else if is_any(&["true", "false"]) {
            Kind::Bool
        } else if text.starts_with('#') || is_any(&PLACEHOLDERS) {
            Kind::Placeholder
        } else {
            Kind::Text
        };
        let (count, first) = &mut self.kinds[kind as usize];
        *count += 1;
        first.see(line, text);
    }

    fn see_number(&mut self, number: numbers::Spelling<'_>, text: &str) {
        self.has_code |= number.may_be_code();
        for mark in [Decimal::Point, Decimal::Comma] {
            self.has_fraction[mark as usize] |= !number.is_whole(mark);
            self.padding[mark as usize].see(number.fraction(mark));
        }
        self.has_long_number |= text.len() > 18 && text.parse::<i64>().is_err();
        self.has_non_compact_date |= dates::Spelling::compact(text).is_none();
        self.has_non_serial =
            self.has_non_serial || dates::serial(text).is_none_or(|day| day < 1000.0);
    }

    /// The kind of a new column. It is refused if only a few values keep it from having a type.
    fn kind(&self) -> Result<Kind, (&First, ValueProblem)> {
        let count = |kind: Kind| self.kinds[kind as usize].0;
        let all: u64 = self.kinds.iter().map(|kind| kind.0).sum();
        let (kind, name) = *TYPED_KINDS.iter().max_by_key(|kind| count(kind.0)).expect("not empty");
        let is_nearly_all = count(kind) * 10 >= (all - count(Kind::Placeholder)) * 9;
        let is_more_than_number = self.has_code || self.currencies.0[1].0.is_some();
        if count(kind) == 0 || !is_nearly_all || (kind == Kind::Number && is_more_than_number) {
            return Ok(Kind::Text);
        }
        let others = self.kinds.iter().enumerate().filter(|(k, o)| *k != kind as usize && o.0 > 0);
        match others.map(|(_, other)| &other.1).min_by_key(|first| &first.0) {
            Some(odd) => Err((odd, ValueProblem::Odd(name))),
            None => Ok(kind),
        }
    }
}

fn is_uuid(text: &str) -> bool {
    let fits = |(at, byte): (usize, u8)| match at {
        8 | 13 | 18 | 23 => byte == b'-',
        _ => byte.is_ascii_hexdigit(),
    };
    text.len() == 36 && text.bytes().enumerate().all(fits)
}

fn kind_of(ty: Type) -> Kind {
    match ty {
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric(_) => Kind::Number,
        Type::Float4 | Type::Float8 | Type::Interval => Kind::Number,
        Type::Array(element) => kind_of(element.get()),
        Type::Date | Type::Timestamp(_) | Type::TimestampTz(_) => Kind::Date,
        _ => Kind::Text,
    }
}

fn keeps_no_fraction(ty: Type) -> bool {
    let ty = ty.element().unwrap_or(ty);
    ty.is_integer() || matches!(ty, Type::Numeric(Some(limits)) if limits.scale == 0)
}

/// Text that is stored in a way that its writer may not expect.
#[derive(Default)]
struct Remarks {
    unguarded: First,
    decomposed: First,
}

impl Remarks {
    fn see(&mut self, row: &Row<'_>, place: usize, text: &str) {
        let written = row.record.field(place).text;
        if written.len() != text.len() {
            self.unguarded.see(row.record.line, written);
        }
        if self.decomposed.0.is_none() && !text.is_ascii() && !is_nfc(text) {
            self.decomposed.see(row.record.line, text);
        }
    }

    fn tell(self, source: &Source) {
        let remarks = [
            (
                self.unguarded,
                "loses its first apostrophe, a guard against formulas, as do others like it; --keep-apostrophes keeps them",
            ),
            (
                self.decomposed,
                "has accents as separate characters. It is stored so, and will not equal the same word typed with whole ones",
            ),
        ];
        for (first, remark) in remarks {
            first.0.inspect(|(line, text)| {
                source.note(format!("line {line}: {} {remark}", shown(text)))
            });
        }
    }
}

struct Survey<'a> {
    source: &'a Source,
    mapped: &'a [Mapped],
    facts: Vec<Facts>,
}

/// How to read each mapped column. `types` has those that are already known.
pub fn survey(
    source: &Source,
    mapped: &[Mapped],
    types: &[Option<Type>],
) -> Result<Vec<Reading>, ImportError> {
    let blank = |ty: &Option<Type>| Facts {
        is_interval: ty.is_some_and(|ty| ty.element().unwrap_or(ty) == Type::Interval),
        ..Facts::default()
    };
    let mut facts: Vec<_> = types.iter().map(blank).collect();
    let mut remarks = Remarks::default();
    let blanks = source.for_each::<ImportError>(Some(Stage::Surveying), |row, _| {
        for ((column, facts), ty) in mapped.iter().zip(&mut facts).zip(types) {
            let Some(text) = row.text(column.place) else { continue };
            remarks.see(row, column.place, text);
            if ty.is_some_and(|ty| kind_of(ty) == Kind::Text) || text.trim().is_empty() {
                continue;
            }
            let mut see = |text: &str| match facts.is_interval {
                true => numbers_of_interval(text).for_each(|it| facts.see(row.record.line, it)),
                false => facts.see(row.record.line, text.trim()),
            };
            if ty.is_some_and(Type::is_array) {
                elements(text).unwrap_or_default().iter().filter_map(Value::as_str).for_each(see);
            } else {
                see(text);
            }
        }
        Ok(())
    })?;
    remarks.tell(source);
    if blanks > 0 {
        source.note(format!(
            "passed over {blanks} empty row(s); --empty-rows null loads them as NULLs"
        ));
    }
    Survey { source, mapped, facts }.readings(types)
}

impl Survey<'_> {
    fn readings(&self, types: &[Option<Type>]) -> Result<Vec<Reading>, ImportError> {
        let Source { options, layout, .. } = self.source;
        let kind = |(index, ty): (usize, &Option<Type>)| match ty {
            Some(ty) => Ok(kind_of(*ty)),
            None => {
                self.facts[index].kind().map_err(|(first, why)| self.refusal(index, first, why))
            }
        };
        let mut kinds = types.iter().enumerate().map(kind).collect::<Result<Vec<_>, _>>()?;
        // Codes prove no decimal mark, so they are found before the marks are settled.
        for (index, kind) in kinds.iter_mut().enumerate() {
            if let Some(mark) = self.own_mark(index)
                && (types[index], *kind) == (None, Kind::Number)
                && !self.may_be_serial(index)
                && self.has_twins(index, mark)?
            {
                *kind = Kind::Text;
            }
        }
        let decimals = match options.decimal {
            Some(given) => vec![Some(given); kinds.len()],
            None => self.settle(
                &kinds,
                Kind::Number,
                |f| &f.decimal,
                [Decimal::Point, Decimal::Comma],
                "--decimal",
            )?,
        };
        let orders = match options.dates {
            Some(given) => vec![Some(given); kinds.len()],
            None => {
                self.settle(&kinds, Kind::Date, |f| &f.order, [Dates::Dmy, Dates::Mdy], "--dates")?
            }
        };
        let reading = |(index, Mapped { place, name }): (usize, &Mapped)| {
            let (decimal, order) = (decimals[index], orders[index]);
            let ty = types[index].map_or_else(|| self.infer(index, kinds[index], decimal), Ok)?;
            if kind_of(ty) == Kind::Number {
                self.check_currency(index)?;
            }
            let column = Column { name: name.clone(), ty };
            Ok(Reading {
                place: *place,
                column,
                decimal,
                order,
                has_commas_between: layout.separator == b',',
                may_hold_codes: types[index].is_none_or(keeps_no_fraction),
            })
        };
        self.mapped.iter().enumerate().map(reading).collect()
    }

    fn check_currency(&self, index: usize) -> Result<(), ImportError> {
        let [first, other] = &self.facts[index].currencies.0;
        let Some((line, text)) = first.0.clone() else { return Ok(()) };
        if other.0.is_some() {
            return Err(self.refusal(
                index,
                other,
                ValueProblem::OtherCurrency { other: text, line },
            ));
        }
        let text = shown(&text);
        self.source.note(format!("line {line}: {text} loses its currency, as do others like it"));
        Ok(())
    }

    /// The decimal mark that the options or the column's own values give.
    fn own_mark(&self, index: usize) -> Option<Decimal> {
        let proved = match self.facts[index].decimal.0.each_ref().map(|first| first.0.is_some()) {
            [true, false] => Some(Decimal::Point),
            [false, true] => Some(Decimal::Comma),
            _ => None,
        };
        self.source.options.decimal.or(proved)
    }

    fn is_named_date(&self, index: usize) -> bool {
        let is_date_word = |word: &str| word.ends_with("date") || ["datum", "dob"].contains(&word);
        self.mapped[index].name.split('_').any(is_date_word)
    }

    fn may_be_serial(&self, index: usize) -> bool {
        self.is_named_date(index) && !self.facts[index].has_non_serial
    }

    /// Whether numbers would make equal what the column's text keeps apart.
    fn has_twins(&self, index: usize, mark: Decimal) -> Result<bool, ImportError> {
        let Mapped { place, name } = &self.mapped[index];
        if !self.facts[index].padding[mark as usize].is_uneven() {
            return Ok(false);
        }
        let twin = codes::first_twin(self.source, *place, mark)?;
        let tell = |(line, text): &(u64, String)| {
            self.source.note(format!(
                "line {line}: {} differs from an earlier value only in zeros at its end, as codes \
                 may, so the column is text; --type {name}=numeric makes them equal",
                shown(text)
            ));
        };
        Ok(twin.inspect(tell).is_some())
    }

    /// Which of two `ways` each column of one kind is spelt.
    fn settle<T: Copy>(
        &self,
        kinds: &[Kind],
        kind: Kind,
        evidence: fn(&Facts) -> &Evidence,
        ways: [T; 2],
        option: &'static str,
    ) -> Result<Vec<Option<T>>, ImportError> {
        let mut own = vec![None; kinds.len()];
        for index in (0..kinds.len()).filter(|&index| kinds[index] == kind) {
            let [one, other] = &evidence(&self.facts[index]).0;
            if let (Some(a), Some(b)) = (&one.0, &other.0) {
                let ((line, other), later) =
                    if a < b { (a.clone(), other) } else { (b.clone(), one) };
                return Err(self.refusal(
                    index,
                    later,
                    ValueProblem::Disagrees { other, line, option },
                ));
            }
            own[index] = [one, other].iter().position(|first| first.0.is_some());
        }
        let columns = || own.iter().copied().zip(&self.facts);
        let votes = || columns().filter(|(_, facts)| !facts.is_interval).filter_map(|(way, _)| way);
        let common = votes().min().filter(|&way| Some(way) == votes().max());
        let settled = columns().map(|(way, facts)| way.or(common.filter(|_| !facts.is_interval)));
        Ok(settled.map(|way| way.map(|way| ways[way])).collect())
    }

    fn infer(
        &self,
        index: usize,
        kind: Kind,
        decimal: Option<Decimal>,
    ) -> Result<Type, ImportError> {
        let (facts, options) = (&self.facts[index], &self.source.options);
        let mark = decimal.unwrap_or(Decimal::Point);
        let has_fraction = facts.has_fraction[mark as usize];
        let (is_named_date, may_be_serial) = (self.is_named_date(index), self.may_be_serial(index));
        let timestamp =
            if options.time_zone.is_some() { Type::TIMESTAMPTZ } else { Type::TIMESTAMP };
        Ok(match kind {
            Kind::Number if may_be_serial && options.dates != Some(Dates::Serial) => {
                let first = &facts.kinds[kind as usize].1;
                return Err(self.refusal(index, first, ValueProblem::MaybeSerial));
            }
            Kind::Number if may_be_serial && has_fraction => timestamp,
            Kind::Number if may_be_serial => Type::Date,
            Kind::Number if is_named_date && !facts.has_non_compact_date => Type::Date,
            Kind::Number if self.own_mark(index).is_none() && self.has_twins(index, mark)? => {
                Type::Text
            }
            Kind::Number if has_fraction || facts.has_long_number => Type::NUMERIC,
            Kind::Number => Type::Int8,
            Kind::Date if facts.has_offset && !facts.has_sure_offset => {
                let first = &facts.kinds[kind as usize].1;
                return Err(self.refusal(index, first, ValueProblem::MaybeSpan));
            }
            Kind::Date if facts.has_offset => Type::TIMESTAMPTZ,
            Kind::Date if facts.has_time => timestamp,
            Kind::Date => Type::Date,
            Kind::Bool => Type::Bool,
            Kind::Uuid => Type::Uuid,
            Kind::Placeholder | Kind::Text => Type::Text,
        })
    }

    fn refusal(&self, index: usize, first: &First, problem: ValueProblem) -> ImportError {
        let (line, text) = first.0.as_ref().expect("only a value that was seen is refused");
        self.source.refusal(*line, self.mapped[index].place, text, problem)
    }
}
