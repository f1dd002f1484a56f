//! What a block's records asked for, so that `readers()` need unpack few of its batches.
//!
//! It knows no catalog, and judges nothing. It has each statement once, and hashes of the
//! parameters that the statement tests for equality. Whatever it lacks is unpacked.

use daybook_format::{DecodeError, KeyHash, Position};
use daybook_value::{Context, Type, text};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::fingerprints::Fingerprints;
use crate::read_log::reach::{Operand, compared_parameters};
use crate::read_log::{Kind, Record};

/// A block's batches are in 64 even groups. This has a bit for each.
pub type Groups = u64;

/// The types in which two values are equal only if they are written alike.
const EXACT_TYPES: [Type; 7] =
    [Type::Text, Type::Int2, Type::Int4, Type::Int8, Type::Uuid, Type::Date, Type::Bool];

/// Statements may take this much, or a sixteenth of the records.
const LEAST_TEXT_BYTES: usize = 16 << 10;

#[derive(Serialize, Deserialize)]
pub struct Filter<'a> {
    /// The earliest that holds one of its batches.
    pub first_entry: Position,
    /// Those that have a record of no shape.
    pub unfiltered: Groups,
    #[serde(borrow)]
    pub shapes: Vec<Shape<'a>>,
    fingerprints: Fingerprints<'a>,
}

/// The records that differ only in who asked, when, and with what parameters.
#[derive(Serialize, Deserialize)]
pub struct Shape<'a> {
    #[serde(borrow)]
    form: Form<'a>,
    /// The least and the greatest that they read.
    pub positions: Option<(Position, Position)>,
    pub groups: Groups,
    slots: Vec<Slot>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Form<'a> {
    kind: u8,
    has_position: bool,
    statement: &'a str,
    sqlstate: &'a str,
    types: &'a str,
}

/// A parameter whose values have been hashed.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Slot {
    parameter: usize,
    is_array: bool,
    /// A bit for each of [`EXACT_TYPES`] that reads every value, and would write it just so.
    exact: u8,
}

impl<'a> Form<'a> {
    /// `None` for a record that shows nobody any row.
    fn of(record: &Record<'a>) -> Option<Self> {
        let Record { kind, statement, sqlstate, types, position, .. } = *record;
        let form =
            Self { kind: kind as u8, has_position: position.is_some(), statement, sqlstate, types };
        (!matches!(kind, Kind::Login | Kind::FailedLogin)).then_some(form)
    }
}

impl Slot {
    fn operand(self) -> Operand {
        (if self.is_array { Operand::Items } else { Operand::Parameter })(self.parameter)
    }

    /// A `CHAR(n)` is compared without its padding.
    fn hash(self, shape: usize, value: &str) -> u64 {
        let value = KeyHash::of(value.trim_end().as_bytes()).get();
        let numbers = [value, shape as u64, self.parameter as u64].map(u64::to_le_bytes);
        KeyHash::of(numbers.as_flattened()).get()
    }

    /// Gives each of a record's values to `take`, and returns what is left of `exact`.
    fn visit(self, parameters: &[Option<&str>], mut take: impl FnMut(&str)) -> u8 {
        let (mut exact, context) = (self.exact, Context::default());
        let is_known = self.operand().for_each_value(parameters, |given| {
            for (bit, &ty) in EXACT_TYPES.iter().enumerate() {
                let is_same = |value| text::to_string(ty, &value, &context) == given;
                if exact >> bit & 1 == 1 && !text::parse(ty, given, &context).is_ok_and(is_same) {
                    exact &= !(1 << bit);
                }
            }
            take(given);
        });
        if is_known { exact } else { 0 }
    }
}

impl<'a> Shape<'a> {
    /// One of its records, without its parameters.
    pub fn record(&self, position: Option<Position>) -> Result<Record<'a>, DecodeError> {
        let Form { kind, statement, sqlstate, types, .. } = self.form;
        let (actor, address, time_zone, parameters) = Default::default();
        Ok(Record {
            kind: Kind::of(kind).ok_or(super::INVALID)?,
            actor,
            address,
            session: 0,
            statement,
            parameters,
            position,
            sqlstate,
            time_zone,
            types,
        })
    }
}

impl<'a> Filter<'a> {
    pub fn decode(value: &'a [u8]) -> Result<Self, DecodeError> {
        super::decode(value)
    }

    /// The group of the batch at this place in a list.
    pub fn group(place: usize, batches: usize) -> u32 {
        (place * Groups::BITS as usize / batches) as u32
    }

    /// Takes records with their groups. `records_bytes` is their length.
    pub fn encode(
        records: impl Iterator<Item = Result<(u32, Record<'a>), DecodeError>>,
        (first_entry, records_bytes): (Position, usize),
    ) -> Result<Vec<u8>, DecodeError> {
        let (mut shapes, mut numbers) = (Vec::<Shape<'_>>::new(), HashMap::default());
        let (mut hashes, mut unfiltered) = (Vec::new(), 0);
        let mut room = LEAST_TEXT_BYTES.max(records_bytes / 16);
        for record in records {
            let (group, record) = record?;
            let Some(form) = Form::of(&record) else { continue };
            let number = *numbers.entry(form).or_insert_with(|| {
                room = room.checked_sub(form.statement.len() + form.types.len())?;
                let slot = |(parameter, is_array)| Slot {
                    parameter,
                    is_array,
                    exact: (1 << EXACT_TYPES.len()) - 1,
                };
                let slots = compared_parameters(form.statement).into_iter().map(slot);
                let slots = slots.filter(|_| form.has_position).collect();
                shapes.push(Shape { form, positions: None, groups: 0, slots });
                Some(shapes.len() - 1)
            });
            let Some(number) = number else {
                unfiltered |= 1 << group;
                continue;
            };
            let shape = &mut shapes[number];
            shape.groups |= 1 << group;
            if let Some(at) = record.position {
                let (least, most) = shape.positions.unwrap_or((at, at));
                shape.positions = Some((least.min(at), most.max(at)));
            }
            let parameters = record.parameters().unwrap_or_default();
            for slot in &mut shape.slots {
                let take = |value: &str| hashes.push((slot.hash(number, value), group));
                slot.exact = slot.visit(&parameters, take);
            }
        }
        let bytes = &mut Vec::new();
        let fingerprints = Fingerprints::build(hashes, bytes);
        Ok(super::encode(&Filter { first_entry, unfiltered, shapes, fingerprints }))
    }

    /// The groups in which a record of this shape may have given `operand` something that is equal
    /// to `value`, or that cannot be told from it. `value` is as `ty` writes it.
    pub fn groups(&self, shape: usize, operand: &Operand, (ty, value): (Type, &str)) -> Groups {
        let Shape { groups, slots, .. } = &self.shapes[shape];
        let ty = match ty.base() {
            Type::Varchar(_) | Type::Bpchar(_) => Type::Text,
            base => base,
        };
        let bit = EXACT_TYPES.iter().position(|&it| it == ty);
        match slots.iter().find(|slot| slot.operand() == *operand).zip(bit) {
            Some((slot, bit)) if slot.exact >> bit & 1 == 1 => {
                groups & self.fingerprints.groups(slot.hash(shape, value))
            }
            _ => *groups,
        }
    }

    /// Whether nothing that it says could hide one of these records.
    pub fn covers<'r>(
        &self,
        records: impl Iterator<Item = Result<(u32, Record<'r>), DecodeError>>,
    ) -> Result<bool, DecodeError> {
        let numbers = HashMap::from_iter(self.shapes.iter().map(|shape| shape.form).zip(0..));
        for record in records {
            let (group, record) = record?;
            let has_group = |groups: Groups| groups >> group & 1 == 1;
            let Some(form) = Form::of(&record).filter(|_| !has_group(self.unfiltered)) else {
                continue;
            };
            let Some(&number) = numbers.get(&form) else { return Ok(false) };
            let Shape { positions, groups, slots, .. }: &Shape<'_> = &self.shapes[number];
            let is_within = match (record.position, *positions) {
                (Some(at), Some((least, most))) => (least..=most).contains(&at),
                (at, both) => at.is_none() && both.is_none(),
            };
            let parameters = record.parameters().unwrap_or_default();
            let has_values = |slot: &Slot| {
                let mut has_all = true;
                let exact = slot.visit(&parameters, |value| {
                    has_all &= has_group(self.fingerprints.groups(slot.hash(number, value)));
                });
                has_all && exact == slot.exact
            };
            if !(has_group(*groups) && is_within && slots.iter().all(has_values)) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
