//! Many records in one key's value. `docs/formats.md` specifies the bytes.
//!
//! A batch's key starts with its first record's time, and its value with the range of positions
//! that its records read, so a query can pass over most batches without unpacking them.

use std::fmt::Write;
use std::ops::RangeInclusive;

use daybook_catalog::spaces;
use daybook_format::codec::{Decoder, put_bytes, put_varint};
use daybook_format::reads::KEY_BYTES;
use daybook_format::{DecodeError, KeyRange, Position, Space, Timestamp};
use daybook_value::Type;
use foldhash::HashMap;
use zstd::bulk::{Compressor, Decompressor};

use super::columns::{self, Columns};

/// Their records have no time zone and no types.
const EARLY_PLAIN: u8 = 1;
const EARLY_COMPRESSED: u8 = 2;
const PLAIN: u8 = 3;
const COMPRESSED: u8 = 4;
const IN_COLUMNS: u8 = 5;
/// In place of a record's kind: it was never true, and readers pass over it.
pub const VOID: u8 = 5;
/// Every node hashes and stores a batch, so one of this size is worth compressing first.
pub const COMPRESSED_FROM_BYTES: usize = 4 << 10;
/// Above any batch's records.
const MAX_RECORDS_BYTES: u64 = daybook_format::MAX_BODY_BYTES as u64;
pub(super) const BAD_FRAME: DecodeError = DecodeError::Invalid("compressed records");
/// Invariant: a record's time is not before its batch's, and less than this after it.
const SPAN_MICROS: i64 = 10_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It may have seen its transaction's own writes. Before cluster version 6, every read is such.
    Read = 0,
    Refusal = 1,
    Login = 2,
    FailedLogin = 3,
    /// Its text does not say what it read: its transaction had changed the schema, it moved keys of
    /// a table that it does not name, or some of it was withheld or cut.
    UnexplainedRead = 4,
    /// One end of a time from which records of answered reads may be missing.
    Gap = 6,
    /// The same, of a time when every recorded read had to commit before it was answered.
    GapInLogins = 7,
    /// A read that saw only what had committed at its position.
    CommittedRead = 8,
}

impl Kind {
    pub(super) fn of(byte: u8) -> Option<Self> {
        use Kind::*;
        let all =
            [Read, Refusal, Login, FailedLogin, UnexplainedRead, Gap, GapInLogins, CommittedRead];
        all.into_iter().find(|&kind| kind as u8 == byte)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Read | Self::CommittedRead | Self::UnexplainedRead => "read",
            Self::Refusal => "refusal",
            Self::Login => "login",
            Self::FailedLogin => "failed login",
            Self::Gap | Self::GapInLogins => "gap",
        }
    }
}

/// An empty text stands for NULL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub kind: Kind,
    /// An encoded [`daybook_format::Actor`].
    pub actor: &'a str,
    pub address: &'a str,
    pub session: u32,
    pub statement: &'a str,
    /// Made by [`put_parameter`].
    pub parameters: &'a [u8],
    pub position: Option<Position>,
    pub sqlstate: &'a str,
    /// The one that a read ran in.
    pub time_zone: &'a str,
    /// Made by [`type_names`], and perhaps followed by a [`super::meaning()`].
    pub types: &'a str,
}

/// The types of a read's parameters, with commas between them. One that was left to the statement
/// is `unknown`.
pub fn type_names(types: &[Type]) -> String {
    let mut names = String::with_capacity(64);
    for ty in types {
        names.extend((!names.is_empty()).then_some(','));
        match ty.base() {
            // `character` would mean a length of one.
            Type::Bpchar(_) => names += "bpchar",
            ty if matches!(ty.element(), Some(Type::Bpchar(_))) => names += "bpchar[]",
            ty => write!(names, "{ty}").expect("a string takes any text"),
        }
    }
    names
}

pub fn put_parameter(out: &mut Vec<u8>, text: Option<&[u8]>) {
    put_varint(out, text.map_or(0, |text| text.len() as u64 + 1));
    out.extend_from_slice(text.unwrap_or_default());
}

impl<'a> Record<'a> {
    pub fn parameters(&self) -> Result<Vec<Option<&'a str>>, DecodeError> {
        let (mut input, mut texts) = (Decoder(self.parameters), Vec::new());
        while !input.is_empty() {
            let bytes = input.varint()?.checked_sub(1).map(|length| input.take(length as usize));
            let text = bytes.transpose()?.map(str::from_utf8).transpose();
            texts.push(text.map_err(|_| DecodeError::Invalid("recorded parameter"))?);
        }
        Ok(texts)
    }
}

/// `process` and `sequence` together name no other batch.
#[derive(Clone, Copy)]
pub struct Name<'a> {
    pub projection: &'a str,
    pub process: u64,
    pub sequence: u64,
}

/// A batch that is being filled.
pub struct Packer {
    first: Timestamp,
    /// The least and the greatest position read.
    positions: (u64, u64),
    /// Each text that has been written, and its number.
    texts: HashMap<Box<str>, u64>,
    records: Vec<u8>,
}

impl Packer {
    pub fn new(first: Timestamp) -> Self {
        Self { first, positions: (u64::MAX, 0), texts: HashMap::default(), records: Vec::new() }
    }

    pub fn bytes(&self) -> usize {
        self.records.len()
    }

    pub fn records(&self) -> &[u8] {
        &self.records
    }

    pub fn covers(&self, time: Timestamp) -> bool {
        (0..SPAN_MICROS).contains(&(time.0 - self.first.0))
    }

    /// Returns the bytes that it added.
    pub fn push(&mut self, time: Timestamp, record: &Record<'_>) -> &[u8] {
        let start = self.records.len();
        assert!(self.covers(time), "{time:?} is outside the batch of {:?}", self.first);
        let position = record.position.map(Position::get);
        if let Some(position) = position {
            self.positions = (self.positions.0.min(position), self.positions.1.max(position));
        }
        self.records.push(record.kind as u8);
        put_varint(&mut self.records, (time.0 - self.first.0) as u64);
        put_varint(&mut self.records, position.map_or(0, |position| position + 1));
        self.records.extend_from_slice(&record.session.to_be_bytes());
        for text in [record.actor, record.address, record.statement, record.sqlstate] {
            self.put_text(text);
        }
        put_bytes(&mut self.records, record.parameters);
        self.put_text(record.time_zone);
        self.put_text(record.types);
        &self.records[start..]
    }

    /// Takes back the record that was pushed when it had this many [bytes](Self::bytes).
    pub fn make_void(&mut self, offset: usize) {
        self.records[offset] = VOID;
    }

    fn put_text(&mut self, text: &str) {
        if let Some(&number) = self.texts.get(text) {
            return put_varint(&mut self.records, number);
        }
        let number = self.texts.len() as u64;
        self.texts.insert(text.into(), number);
        put_varint(&mut self.records, number);
        put_bytes(&mut self.records, text.as_bytes());
    }

    /// The key, of [`KEY_BYTES`], and then the value.
    pub fn finish(&self, name: Name<'_>, compressor: &mut Compressor<'_>) -> Vec<u8> {
        let frame =
            (self.bytes() >= COMPRESSED_FROM_BYTES).then(|| compressor.compress(&self.records));
        let frame = frame.and_then(Result::ok);
        let version = if frame.is_some() { COMPRESSED } else { PLAIN };
        let mut stored = self.start(name, version, self.positions);
        stored.extend_from_slice(frame.as_ref().unwrap_or(&self.records));
        stored
    }

    /// The same for a cluster of version 6, in fewer bytes if it is worth compressing.
    pub fn finish_in_columns(&self, name: Name<'_>, compressor: &mut Compressor<'_>) -> Vec<u8> {
        let mut stored = self.start(name, IN_COLUMNS, self.positions);
        put_varint(&mut stored, self.bytes() as u64);
        columns::split(&self.records, compressor, &mut stored);
        stored
    }

    /// What makes the same batch of any records that follow it, claiming every position.
    pub fn opening(&self, name: Name<'_>) -> Vec<u8> {
        self.start(name, PLAIN, (0, u64::MAX))
    }

    fn start(&self, name: Name<'_>, version: u8, positions: (u64, u64)) -> Vec<u8> {
        let mut out = key_at(self.first.0);
        out.extend([name.process, name.sequence].map(u64::to_be_bytes).as_flattened());
        out.push(version);
        put_varint(&mut out, positions.0);
        put_varint(&mut out, positions.1);
        put_bytes(&mut out, name.projection.as_bytes());
        out
    }
}

fn key_at(micros: i64) -> Vec<u8> {
    [&spaces::READ_LOG.prefix()[..], &micros.max(0).to_be_bytes()].concat()
}

/// The time of a batch's first record.
pub fn time_of(key: &[u8]) -> Result<Timestamp, DecodeError> {
    let mut key = Decoder(key);
    key.take(Space::PREFIX_BYTES)?;
    Ok(Timestamp(i64::from_be_bytes(key.array()?)))
}

/// The times of the batches that may have a record from these microseconds since 1970.
pub fn starts_during(micros: &RangeInclusive<i64>) -> RangeInclusive<i64> {
    micros.start().saturating_sub(SPAN_MICROS)..=*micros.end()
}

/// Their keys.
pub fn keys_during(micros: &RangeInclusive<i64>) -> KeyRange {
    let start = key_at(*starts_during(micros).start());
    KeyRange { start, end: key_at(micros.end().saturating_add(1)) }
}

/// The batches that cannot have a record from this time or later.
pub fn keys_before(time: Timestamp) -> KeyRange {
    KeyRange { start: key_at(0), end: key_at(time.0.saturating_sub(SPAN_MICROS)) }
}

/// A batch in the store.
pub struct Stored<'a> {
    pub projection: &'a str,
    /// Covers every position that its records read. Empty if they read none.
    pub positions: RangeInclusive<u64>,
    first: Timestamp,
    packing: Packing,
    is_early: bool,
    records: &'a [u8],
}

#[derive(Clone, Copy)]
enum Packing {
    Plain,
    Compressed,
    InColumns { records_bytes: u64 },
}

fn checked_size(size: Option<u64>) -> Result<usize, DecodeError> {
    size.filter(|&size| size <= MAX_RECORDS_BYTES).map(|size| size as usize).ok_or(BAD_FRAME)
}

fn size_in(frame: &[u8]) -> Result<usize, DecodeError> {
    checked_size(zstd::zstd_safe::get_frame_content_size(frame).ok().flatten())
}

pub(super) fn decompress(
    decompressor: &mut Decompressor<'_>,
    frame: &[u8],
    out: &mut Vec<u8>,
) -> Result<(), DecodeError> {
    out.clear();
    out.reserve(size_in(frame)?);
    decompressor.decompress_to_buffer(frame, out).map(drop).map_err(|_| BAD_FRAME)
}

/// What unpacking one batch after another reuses.
#[derive(Default)]
pub struct Scratch {
    decompressor: Decompressor<'static>,
    columns: Columns,
    records: Vec<u8>,
}

impl<'a> Stored<'a> {
    pub fn new(key: &[u8], value: &'a [u8]) -> Result<Self, DecodeError> {
        let (first, mut input) = (time_of(key)?, Decoder(value));
        let version = input.byte()?;
        if !(EARLY_PLAIN..=IN_COLUMNS).contains(&version) {
            return Err(DecodeError::UnknownVersion(version));
        }
        let (positions, projection) = (input.varint()?..=input.varint()?, input.text()?);
        let packing = match version {
            EARLY_PLAIN | PLAIN => Packing::Plain,
            EARLY_COMPRESSED | COMPRESSED => Packing::Compressed,
            _ => Packing::InColumns { records_bytes: input.varint()? },
        };
        let is_early = version < PLAIN;
        Ok(Self { positions, projection, first, packing, is_early, records: input.0 })
    }

    /// The length of its records, unpacked.
    pub fn records_bytes(&self) -> Result<usize, DecodeError> {
        match self.packing {
            Packing::Plain => Ok(self.records.len()),
            Packing::Compressed => size_in(self.records),
            Packing::InColumns { records_bytes } => checked_size(Some(records_bytes)),
        }
    }

    pub fn unpack(&self, scratch: &'a mut Scratch) -> Result<Unpacker<'a>, DecodeError> {
        let Scratch { decompressor, columns, records: plain } = scratch;
        let records = match self.packing {
            Packing::Plain => self.records,
            Packing::Compressed => {
                decompress(decompressor, self.records, plain)?;
                plain
            }
            Packing::InColumns { .. } => {
                let stored = (self.records, self.records_bytes()?);
                columns::join(stored, (decompressor, columns), plain)?;
                plain
            }
        };
        let (first, is_early) = (self.first, self.is_early);
        Ok(Unpacker { first, is_early, texts: Vec::new(), input: Decoder(records) })
    }

    /// For when many must be unpacked at once.
    pub(super) fn plain(&self, scratch: &'a mut Scratch) -> Result<Plain, DecodeError> {
        let Unpacker { first, is_early, input, .. } = self.unpack(scratch)?;
        Ok(Plain { first, is_early, records: input.0.to_vec() })
    }

    /// The value of a piece: the same batch, in which the records within the first `bytes` are
    /// void. They keep their texts, which later records use, but their parameters become zeros.
    pub fn without_first(&self, bytes: usize) -> Result<Vec<u8>, DecodeError> {
        let scratch = &mut Scratch::default();
        let mut records = Stored { positions: self.positions.clone(), ..*self }.unpack(scratch)?;
        let all = records.input.0;
        let mut piece = Packer::new(self.first);
        (piece.positions, piece.records) = (self.positions.clone().into_inner(), all.to_vec());
        while let start = all.len() - records.input.0.len()
            && start < bytes
        {
            records.input.byte()?;
            let parameters = records.record(Some(Kind::Read))?.1.parameters;
            piece.make_void(start);
            piece.records[parameters.as_ptr().addr() - all.as_ptr().addr()..][..parameters.len()]
                .fill(0);
        }
        let name = Name { projection: self.projection, process: 0, sequence: 0 };
        Ok(piece.finish(name, &mut Compressor::default()).split_off(KEY_BYTES))
    }
}

pub(super) struct Plain {
    first: Timestamp,
    is_early: bool,
    records: Vec<u8>,
}

impl Plain {
    pub fn records(&self) -> Unpacker<'_> {
        let Self { first, is_early, .. } = *self;
        Unpacker { first, is_early, texts: Vec::new(), input: Decoder(&self.records) }
    }
}

pub struct Unpacker<'a> {
    first: Timestamp,
    is_early: bool,
    texts: Vec<&'a str>,
    input: Decoder<'a>,
}

impl<'a> Unpacker<'a> {
    pub fn next(&mut self) -> Result<Option<(Timestamp, Record<'a>)>, DecodeError> {
        while !self.input.is_empty() {
            match self.input.byte()? {
                // Later records may use its texts.
                VOID => self.record(Some(Kind::Read))?,
                kind => return self.record(Kind::of(kind)).map(Some),
            };
        }
        Ok(None)
    }

    fn record(&mut self, kind: Option<Kind>) -> Result<(Timestamp, Record<'a>), DecodeError> {
        let time = Timestamp(self.first.0.saturating_add_unsigned(self.input.varint()?));
        let record = Record {
            kind: kind.ok_or(DecodeError::Invalid("kind of record"))?,
            position: self.input.varint()?.checked_sub(1).map(Position::new),
            session: u32::from_be_bytes(self.input.array()?),
            actor: self.text()?,
            address: self.text()?,
            statement: self.text()?,
            sqlstate: self.text()?,
            parameters: self.input.bytes()?,
            time_zone: if self.is_early { "" } else { self.text()? },
            types: if self.is_early { "" } else { self.text()? },
        };
        Ok((time, record))
    }

    fn text(&mut self) -> Result<&'a str, DecodeError> {
        let number = self.input.varint()? as usize;
        if number == self.texts.len() {
            self.texts.push(self.input.text()?);
        }
        self.texts.get(number).copied().ok_or(DecodeError::Invalid("number of a text"))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const NAME: Name<'_> = Name { projection: "p", process: 1, sequence: 2 };
    const LOOKUP: Record<'_> = Record {
        kind: Kind::Read,
        actor: "ann",
        address: "",
        session: 7,
        statement: "SELECT $1, $2",
        parameters: b"\x02x\0",
        position: Some(Position::ORIGIN),
        sqlstate: "",
        time_zone: "UTC",
        types: "text,date",
    };

    #[test]
    fn a_batch_has_the_specified_bytes_and_each_text_once() {
        let mut packer = Packer::new(Timestamp(256));
        let later = Record { position: Some(Position::new(9)), ..LOOKUP };
        packer.push(Timestamp(256), &LOOKUP);
        packer.push(Timestamp(259), &later);
        let stored = packer.finish(NAME, &mut Compressor::default());
        let (key, value) = stored.split_at(KEY_BYTES);
        assert_eq!(key, b"\0\0\0\x04\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\x02");
        let expected: [&[u8]; 4] = [
            b"\x03\0\x09\x01p",
            b"\0\0\x01\0\0\0\x07\0\x03ann\x01\0\x02\x0dSELECT $1, $2\x01\x03\x02x\0",
            b"\x03\x03UTC\x04\x09text,date",
            b"\0\x03\x0a\0\0\0\x07\0\x01\x02\x01\x03\x02x\0\x03\x04",
        ];
        assert_eq!(value, expected.concat());

        let scratch = &mut Scratch::default();
        let mut batch = Stored::new(key, value).unwrap().unpack(scratch).unwrap();
        assert_eq!(batch.next(), Ok(Some((Timestamp(256), LOOKUP))));
        assert_eq!(batch.next(), Ok(Some((Timestamp(259), later))));
        assert_eq!(batch.next(), Ok(None));
        assert_eq!(LOOKUP.parameters(), Ok(vec![Some("x"), None]));
    }

    #[test]
    fn an_early_batch_has_no_zones_and_no_types() {
        let records = [
            &b"\0\0\x01\0\0\0\x07\0\x03ann\x01\0\x02\x0dSELECT $1, $2\x01\x03\x02x\0"[..],
            b"\0\0\x01\0\0\0\x07\0\x01\x02\x01\x03\x02x\0",
        ]
        .concat();
        let frame = Compressor::default().compress(&records).unwrap();
        let (key, record) = (key_at(0), Record { time_zone: "", types: "", ..LOOKUP });
        for (version, records) in [(1, records), (2, frame)] {
            let (value, scratch) =
                ([&[version, 0, 0, 1, b'p'], &records[..]].concat(), &mut Scratch::default());
            let mut batch = Stored::new(&key, &value).unwrap().unpack(scratch).unwrap();
            (0..2).for_each(|_| assert_eq!(batch.next(), Ok(Some((Timestamp(0), record)))));
            assert_eq!(batch.next(), Ok(None));
        }
    }

    #[test]
    fn every_types_name_reads_as_that_type() {
        let arrays = Type::all().filter_map(Type::array);
        for ty in Type::all().chain(arrays).map(Type::base) {
            assert_eq!(Type::parse(&type_names(&[ty])), Ok(ty));
        }
    }

    #[test]
    fn a_large_batch_is_compressed_and_one_cut_short_is_refused() {
        let (mut packer, scratch) = (Packer::new(Timestamp(0)), &mut Scratch::default());
        (0..1000).for_each(|micros| _ = packer.push(Timestamp(micros), &LOOKUP));
        let stored = packer.finish(NAME, &mut Compressor::default());
        let (key, value) = stored.split_at(KEY_BYTES);
        assert!(value[0] == COMPRESSED && value.len() < packer.bytes() / 2);
        let mut batch = Stored::new(key, value).unwrap().unpack(scratch).unwrap();
        (0..1000)
            .for_each(|micros| assert_eq!(batch.next(), Ok(Some((Timestamp(micros), LOOKUP)))));
        assert_eq!(batch.next(), Ok(None));
        assert!(Stored::new(key, &value[..value.len() - 1]).unwrap().unpack(scratch).is_err());
    }

    fn unpacked(stored: &[u8]) -> Result<Vec<u8>, DecodeError> {
        let (key, value) = stored.split_at(KEY_BYTES);
        Ok(Stored::new(key, value)?.plain(&mut Scratch::default())?.records)
    }

    #[test]
    fn columns_have_the_specified_bytes() {
        let mut packer = Packer::new(Timestamp(0));
        for (time, position, parameters) in [(5, 19, b"\x04a-7\x0319"), (3, 21, b"\x04b42\x0319")] {
            let position = Some(Position::new(position));
            let record = Record { position, parameters, statement: "S", types: "", ..LOOKUP };
            packer.push(Timestamp(time), &record);
        }
        let stored = packer.finish_in_columns(NAME, &mut Compressor::default());
        let mut value = Decoder(&stored[KEY_BYTES..]);
        assert_eq!(value.array(), Ok([5, 19, 21, 1, b'p', packer.bytes() as u8]));
        let forms = [
            &b"\0\0\0\0\x07\0\x03ann\x01\0\x02\x01S\x01\x06\x04a-0\x031\x03\x03UTC\x01"[..],
            b"\0\x02\x01\x07\x04b00\x0300\x03\x01",
        ];
        for column in [&forms.concat()[..], &[0, 0], &[10, 40, 3, 4], b"74219"] {
            assert_eq!(zstd::decode_all(value.bytes().unwrap()).unwrap(), column);
        }
        assert!(value.is_empty());
    }

    #[test]
    fn columns_give_back_every_byte_of_any_records_and_damage_is_no_panic() {
        let (random, compressor) = (&mut ChaCha8Rng::seed_from_u64(0), &mut Compressor::default());
        for count in 0..300 {
            let mut packer = Packer::new(Timestamp(0));
            for _ in 0..count {
                let numbers = [0, 1, 10, u64::MAX - 1, random.random::<u64>() >> (count % 63 + 1)];
                let mut text = |_| {
                    String::from_iter((0..random.random_range(0..4)).map(|_| {
                        let around = *["", "0", "1", "-", "é\0"].choose(random).unwrap();
                        format!("{around}{}", numbers.choose(random).unwrap())
                    }))
                };
                let texts: [String; 8] = std::array::from_fn(&mut text);
                let [actor, address, statement, sqlstate, time_zone, types, given @ ..] = &texts;
                let parameters = &mut Vec::new();
                for text in given {
                    put_parameter(parameters, (!text.is_empty()).then_some(text.as_bytes()));
                }
                let record = Record {
                    kind: *[Kind::Refusal, Kind::CommittedRead].choose(random).unwrap(),
                    session: random.random_range(0..3) << 30,
                    position: numbers.get(random.random_range(0..6)).copied().map(Position::new),
                    actor,
                    address,
                    statement,
                    parameters,
                    sqlstate,
                    time_zone,
                    types,
                };
                let offset = packer.bytes();
                packer.push(Timestamp(random.random_range(0..SPAN_MICROS)), &record);
                if random.random_ratio(1, 9) {
                    packer.make_void(offset);
                }
            }
            let mut stored = packer.finish_in_columns(NAME, compressor);
            assert_eq!(unpacked(&stored).unwrap(), packer.records());
            let place = random.random_range(KEY_BYTES..stored.len());
            assert!(unpacked(&stored[..place]).is_err());
            assert!(unpacked(&[&stored[..], &[0]].concat()).is_err());
            stored[place] = random.random();
            _ = unpacked(&stored);
        }
    }

    #[test]
    fn a_lookup_in_columns_costs_little_more_than_its_key_time_and_position() {
        let (random, mut packer) = (&mut ChaCha8Rng::seed_from_u64(0), Packer::new(Timestamp(0)));
        for number in 0..200 {
            let (position, parameters) = (random.random_range(0..1 << 32), &mut Vec::new());
            for value in [random.random_range(0..1_u64 << 40), position] {
                put_parameter(parameters, Some(value.to_string().as_bytes()));
            }
            let (position, session) = (Some(Position::new(position)), random.random_range(0..16));
            let time = Timestamp(number << 10 | random.random_range(0..1 << 10));
            packer.push(time, &Record { position, parameters, session, ..LOOKUP });
        }
        // Those and the session are 86 random bits.
        let bytes = packer.finish_in_columns(NAME, &mut Compressor::new(1).unwrap()).len();
        assert!(bytes < 200 * 16, "{bytes}");
    }

    #[test]
    fn a_piece_has_the_later_records_and_none_of_the_earlier_parameters() {
        for count in [2, 1000] {
            let mut packer = Packer::new(Timestamp(0));
            packer.push(Timestamp(0), &Record { parameters: b"\x07secret", ..LOOKUP });
            let logged = packer.bytes();
            (1..count).for_each(|micros| _ = packer.push(Timestamp(micros), &LOOKUP));
            let stored = packer.finish(NAME, &mut Compressor::default());
            let (key, value) = stored.split_at(KEY_BYTES);
            let value = Stored::new(key, value).unwrap().without_first(logged).unwrap();
            let (piece, scratch) = (Stored::new(key, &value).unwrap(), &mut Scratch::default());
            assert_eq!((piece.records_bytes(), piece.projection), (Ok(packer.bytes()), "p"));
            let mut records = piece.unpack(scratch).unwrap();
            assert!(!records.input.0.windows(6).any(|it| it == b"secret"));
            (1..count).for_each(|at| assert_eq!(records.next(), Ok(Some((Timestamp(at), LOOKUP)))));
            assert_eq!(records.next(), Ok(None));
        }
    }

    #[test]
    fn a_search_by_time_finds_the_batch_of_its_first_and_last_possible_record() {
        let packer = Packer::new(Timestamp(SPAN_MICROS * 3));
        let key =
            &packer.opening(Name { process: u64::MAX, sequence: u64::MAX, ..NAME })[..KEY_BYTES];
        let finds = |micros: i64| keys_during(&(micros..=micros)).contains(key);
        assert!(finds(SPAN_MICROS * 3) && finds(SPAN_MICROS * 4 - 1));
        assert!(!finds(SPAN_MICROS * 3 - 1) && !finds(SPAN_MICROS * 5));
        assert!(!packer.covers(Timestamp(SPAN_MICROS * 4)));
    }
}
