//! The first pass: what each column's values show about its type and its spelling.
//!
//! A spelling is taken only from a value that can be read one way, such as `31/01/2024` or
//! `12,5`. A column that has none follows those whose types were declared, if all agree. A guessed
//! type settles nothing for another column, since `70,75` may be a list. Intervals and arrays of
//! numbers stand apart too, since programs write them with a point whatever mark the amounts have.

use std::collections::BTreeSet;

use daybook_value::{Type, Value};
use unicode_normalization::is_nfc;

use super::cells::{Reading, elements, is_text, numbers_of_interval};
use super::codes::{self, Padding};
use super::error::{ImportError, ValueProblem};
use super::mapping::{self, Mapped};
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

/// Whether a column's numbers could be days, in one spelling.
#[derive(Default)]
struct AsDays {
    has_other: bool,
    /// Far ones alone are more likely identifiers.
    has_near: bool,
}

impl AsDays {
    /// `is_near` is `None` for a number that is no day.
    fn see(&mut self, is_near: Option<bool>) {
        self.has_other |= is_near.is_none();
        self.has_near |= is_near == Some(true);
    }

    fn are_all(&self) -> bool {
        self.has_near && !self.has_other
    }
}

#[derive(Default)]
struct Facts {
    /// By [`Kind`].
    kinds: [(u64, First); 6],
    /// Point, comma.
    decimal: Evidence,
    /// Day first, month first.
    order: Evidence,
    year_last_marks: BTreeSet<u8>,
    is_interval: bool,
    /// It neither follows other columns' decimal mark nor settles it.
    stands_apart: bool,
    /// One of its values shows how other columns are spelt, and not only this one.
    speaks_for_file: bool,
    /// The table or `--type` says that it holds dates.
    is_date: bool,
    /// The first `""`, and the first word of `--null` in quotes.
    quoted_nulls: [First; 2],
    has_code: bool,
    /// Under a point, and under a comma.
    has_fraction: [bool; 2],
    has_long_number: bool,
    serials: AsDays,
    compact_dates: AsDays,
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
        let date = if self.is_date { dates::Spelling::in_any_year } else { dates::Spelling::of };
        let is_any = |words: &[&str]| words.iter().any(|word| word.eq_ignore_ascii_case(text));
        let kind = if is_uuid(text) {
            Kind::Uuid
        } else if let Some(date) = date(text) {
            self.has_time |= date.time.is_some();
            self.has_offset |= date.offset.is_some();
            self.has_sure_offset |= date.offset.is_some() && !date.may_be_span;
            date.proves().inspect(|&order| self.order.0[order as usize].see(line, text));
            self.speaks_for_file |= date.proves().is_some();
            self.year_last_marks.extend(date.proves_year_last());
            Kind::Date
        } else if let Some(number) = numbers::Spelling::of(text) {
            self.see_number(number, text);
            if let Some(sign) = number.currency {
                let is_other = *self.currency.get_or_insert(sign) != sign;
                self.currencies.0[usize::from(is_other)].see(line, text);
            }
            number.proves().inspect(|&mark| self.decimal.0[mark as usize].see(line, text));
            Kind::Number
        } else if is_bool(text) {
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
        self.speaks_for_file |= number.speaks_for_file();
        for mark in [Decimal::Point, Decimal::Comma] {
            self.has_fraction[mark as usize] |= !number.is_whole(mark);
            self.padding[mark as usize].see(number.fraction(mark));
        }
        self.has_long_number |= text.len() > 18 && text.parse::<i64>().is_err();
        let compact = dates::Spelling::compact(text).filter(|_| text.len() == 8);
        self.compact_dates.see(compact.map(|date| date.is_near()));
        if !self.serials.has_other {
            let serial = dates::serial(text).filter(|&day| day >= 1000.0);
            self.serials.see(serial.map(|day| day < dates::FIRST_FAR_SERIAL));
        }
    }

    /// The kind of a new column. It is refused if only a few values keep it from having a type.
    fn kind(&self, has_compact_dates: bool) -> Result<Kind, (&First, ValueProblem)> {
        let count = |kind: Kind| self.kinds[kind as usize].0;
        let all: u64 = self.kinds.iter().map(|kind| kind.0).sum();
        let (kind, name) = *TYPED_KINDS.iter().max_by_key(|kind| count(kind.0)).expect("not empty");
        let is_nearly_all = count(kind) * 10 >= (all - count(Kind::Placeholder)) * 9;
        let is_more_than_number =
            (self.has_code && !has_compact_dates) || self.currencies.0[1].0.is_some();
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

pub fn is_bool(text: &str) -> bool {
    ["true", "false"].iter().any(|word| word.eq_ignore_ascii_case(text))
}

pub fn is_uuid(text: &str) -> bool {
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
    /// Some NULL has no quotes, so the writer does not quote its NULLs.
    has_bare_null: bool,
    /// Where the first row of data starts.
    first_line: Option<u64>,
}

/// How to read each mapped column. `types` has those that are already known.
pub fn survey(
    source: &Source,
    mapped: &[Mapped],
    types: &[Option<Type>],
) -> Result<Vec<Reading>, ImportError> {
    let blank = |ty: &Option<Type>| Facts {
        is_interval: ty.is_some_and(|ty| ty.element().unwrap_or(ty) == Type::Interval),
        stands_apart: ty.is_some_and(|ty| {
            ty == Type::Interval || (ty.is_array() && kind_of(ty) == Kind::Number)
        }),
        is_date: ty.is_some_and(|ty| kind_of(ty) == Kind::Date),
        ..Facts::default()
    };
    let mut facts: Vec<_> = types.iter().map(blank).collect();
    let (mut remarks, mut has_bare_null) = (Remarks::default(), false);
    let mut first_line = None;
    let blanks = source.for_each::<ImportError>(Some(Stage::Surveying), |row, _| {
        first_line.get_or_insert(row.record.line);
        for ((column, facts), ty) in mapped.iter().zip(&mut facts).zip(types) {
            let Some(text) = row.text(column.place) else {
                has_bare_null = true;
                continue;
            };
            if source.options.quotes.is_none() && row.is_spelt_as_null(column.place) {
                facts.quoted_nulls[usize::from(!text.is_empty())].see(row.record.line, text);
                continue;
            }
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
    Survey { source, mapped, facts, has_bare_null, first_line }.readings(types)
}

impl Survey<'_> {
    fn readings(&self, types: &[Option<Type>]) -> Result<Vec<Reading>, ImportError> {
        let Source { options, layout, .. } = self.source;
        let kind = |(index, ty): (usize, &Option<Type>)| match ty {
            Some(ty) => Ok(kind_of(*ty)),
            None => {
                let kind = self.facts[index].kind(self.has_compact_dates(index));
                kind.map_err(|(first, why)| self.refusal(index, first, why))
            }
        };
        let mut kinds = types.iter().enumerate().map(kind).collect::<Result<Vec<_>, _>>()?;
        self.check_first_row(types)?;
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
        let presumes_point = !self.has_guessed_comma(&kinds)? && layout.separator == b',';
        let declared = self.facts.iter().enumerate().filter(|(index, _)| self.is_declared(*index));
        let declared_marks =
            BTreeSet::from_iter(declared.flat_map(|(_, it)| it.year_last_marks.clone()));
        let reading = |(index, Mapped { place, name }): (usize, &Mapped)| {
            let (decimal, order) = (decimals[index], orders[index]);
            let ty = types[index].map_or_else(|| self.infer(index, kinds[index], decimal), Ok)?;
            if kind_of(ty) == Kind::Number {
                self.check_currency(index)?;
            }
            self.check_quoted_nulls(index, ty)?;
            let column = Column { name: name.clone(), ty };
            let year_last_marks = &declared_marks | &self.facts[index].year_last_marks;
            Ok(Reading {
                place: *place,
                column,
                decimal,
                order,
                year_last_marks,
                presumes_point,
                labels: None,
                may_hold_codes: types[index].is_none_or(keeps_no_fraction),
            })
        };
        self.mapped.iter().enumerate().map(reading).collect()
    }

    /// Refuses a first row of words alone, if a new column has a type everywhere else. It may be a
    /// row of units, or the true header below a title.
    fn check_first_row(&self, types: &[Option<Type>]) -> Result<(), ImportError> {
        let starts_with = |facts: &Facts, kind: Kind| {
            facts.kinds[kind as usize].1.0.as_ref().is_some_and(|it| Some(it.0) == self.first_line)
        };
        if self.facts.iter().any(|facts| TYPED_KINDS.iter().any(|it| starts_with(facts, it.0))) {
            return Ok(());
        }
        for (index, facts) in self.facts.iter().enumerate().filter(|it| types[it.0].is_none()) {
            let (words, first) = &facts.kinds[Kind::Text as usize];
            let typed = TYPED_KINDS.iter().find(|it| facts.kinds[it.0 as usize].0 > 0);
            if let Some((_, name)) = typed.filter(|_| *words == 1 && starts_with(facts, Kind::Text))
            {
                return Err(self.refusal(index, first, ValueProblem::MaybeHeading(name)));
            }
        }
        Ok(())
    }

    /// Under `--create`, a table that exists may have the types that an earlier run guessed.
    fn is_declared(&self, index: usize) -> bool {
        let options = &self.source.options;
        let names = self.mapped.iter().map(|column| column.name.as_str());
        !options.create
            || options.types.iter().any(|it| mapping::find(names.clone(), &it.0) == Some(index))
    }

    /// Whether a column that is only guessed to be numeric has a decimal comma, as `70,75` may or
    /// may not. It is refused if other numbers are known to have a point.
    fn has_guessed_comma(&self, kinds: &[Kind]) -> Result<bool, ImportError> {
        let proofs = |mark: Decimal| {
            let columns = self.facts.iter().enumerate();
            columns
                .filter(|(index, facts)| kinds[*index] == Kind::Number && !facts.stands_apart)
                .map(move |(index, facts)| (index, &facts.decimal.0[mark as usize]))
                .filter(|(_, first)| first.0.is_some())
        };
        let guessed = proofs(Decimal::Comma).find(|(index, _)| !self.is_declared(*index));
        let Some((index, first)) = guessed else { return Ok(false) };
        let has_point = match self.source.options.decimal {
            Some(mark) => mark == Decimal::Point,
            None => proofs(Decimal::Point).next().is_some(),
        };
        if has_point { Err(self.refusal(index, first, ValueProblem::MaybeList)) } else { Ok(true) }
    }

    /// Refuses a field that is NULL but for its quotes, unless the file shows that it is a value.
    /// Outside a column of text, `""` can only be NULL.
    fn check_quoted_nulls(&self, index: usize, ty: Type) -> Result<(), ImportError> {
        let [blank, word] = &self.facts[index].quoted_nulls;
        let is_open = self.source.layout.quotes_everything && !self.has_bare_null;
        let doubts = [(blank, is_open && is_text(ty)), (word, is_open || !is_text(ty))];
        match doubts.into_iter().find(|(first, is_open)| *is_open && first.0.is_some()) {
            Some((first, _)) => Err(self.refusal(index, first, ValueProblem::QuotedNull)),
            None => Ok(()),
        }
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
        self.is_named_date(index) && self.facts[index].serials.are_all()
    }

    fn has_compact_dates(&self, index: usize) -> bool {
        self.is_named_date(index) && self.facts[index].compact_dates.are_all()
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
        let proofs = || {
            let columns = columns().enumerate().filter(|(_, (_, facts))| !facts.stands_apart);
            columns.filter_map(|(index, (way, _))| Some((index, way?)))
        };
        let may_settle = |index| self.is_declared(index) && self.facts[index].speaks_for_file;
        let declared = proofs().find(|&(index, _)| may_settle(index)).map(|(_, way)| way);
        let common = declared.filter(|&way| proofs().all(|(_, other)| other == way));
        let settled = columns().map(|(way, facts)| way.or(common.filter(|_| !facts.stands_apart)));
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
        let may_be_serial = self.may_be_serial(index);
        let timestamp =
            if options.time_zone.is_some() { Type::TIMESTAMPTZ } else { Type::TIMESTAMP };
        Ok(match kind {
            Kind::Number if may_be_serial && options.dates != Some(Dates::Serial) => {
                let first = &facts.kinds[kind as usize].1;
                return Err(self.refusal(index, first, ValueProblem::MaybeSerial));
            }
            Kind::Number if may_be_serial && has_fraction => timestamp,
            Kind::Number if may_be_serial => Type::Date,
            Kind::Number if self.has_compact_dates(index) => Type::Date,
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
