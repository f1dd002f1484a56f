//! A batch's records in columns, which compress to half of what the rows do.
//!
//! It only rearranges bytes, and [`join`] gives back the very ones that [`split`] took. So an offset
//! in a batch means the same in a file, at a witness and in the log. `docs/formats.md` has the layout.

use std::fmt::Write;

use daybook_format::DecodeError;
use daybook_format::codec::{Decoder, put_bytes, put_varint};
use foldhash::HashMap;
use zstd::bulk::{Compressor, Decompressor};

use super::batch::{BAD_FRAME, decompress};

type Result<T> = std::result::Result<T, DecodeError>;

/// In the outline of a record's parameters, the next of the digits.
const DIGIT: u8 = b'0';
/// There, all the digits of the record's position, as `AS OF POSITION $1` gives them.
const POSITION: u8 = b'1';

#[derive(Default)]
pub struct Columns {
    /// What mostly repeats: kinds, texts, new askers and outlines.
    forms: Vec<u8>,
    askers: Vec<u8>,
    /// Each time and position, less the one before.
    steps: Vec<u8>,
    digits: Vec<u8>,
}

impl Columns {
    fn each(&mut self) -> [&mut Vec<u8>; 4] {
        [&mut self.forms, &mut self.askers, &mut self.steps, &mut self.digits]
    }
}

/// A session, and the numbers of its actor and its address.
type Asker = ([u8; 4], u64, u64);

/// Reads the fields that are written alike in the rows and in the forms.
struct Fields<'a> {
    input: Decoder<'a>,
    texts: u64,
}

impl<'a> Fields<'a> {
    /// Returns its number.
    fn text(&mut self) -> Result<u64> {
        let number = self.input.varint()?;
        if number == self.texts {
            self.input.bytes()?;
            self.texts += 1;
        }
        Ok(number)
    }

    fn since(&self, start: &'a [u8]) -> &'a [u8] {
        &start[..start.len() - self.input.0.len()]
    }

    fn asker(&mut self) -> Result<(Asker, &'a [u8])> {
        let start = self.input.0;
        Ok(((self.input.array()?, self.text()?, self.text()?), self.since(start)))
    }

    fn copy_two_texts(&mut self, out: &mut Vec<u8>) -> Result<()> {
        let start = self.input.0;
        self.text().and(self.text()).map(|_| out.extend_from_slice(self.since(start)))
    }
}

/// Takes a record's field, which is the position plus 1.
fn digits_of_position(field: u64, out: &mut String) -> &[u8] {
    out.clear();
    if let Some(position) = field.checked_sub(1) {
        write!(out, "{position}").expect("a string takes any text");
    }
    out.as_bytes()
}

/// Appends the columns of these records.
pub fn split(records: &[u8], compressor: &mut Compressor<'_>, out: &mut Vec<u8>) {
    let mut columns = columns_of(records).expect("a packer's records can be read");
    for column in columns.each() {
        put_bytes(out, &compressor.compress(column).expect("any bytes can be compressed"));
    }
}

fn columns_of(records: &[u8]) -> Result<Columns> {
    let (mut rows, mut columns) =
        (Fields { input: Decoder(records), texts: 0 }, Columns::default());
    let Columns { forms, askers, steps, digits } = &mut columns;
    let (mut known, mut outline, mut last) = (HashMap::default(), Vec::new(), [0, 0]);
    let mut decimal = String::new();
    while !rows.input.is_empty() {
        forms.push(rows.input.byte()?);
        for last in &mut last {
            let next = rows.input.varint()?;
            let step = next.wrapping_sub(std::mem::replace(last, next)) as i64;
            put_varint(steps, (step << 1 ^ step >> 63) as u64);
        }
        let ((asker, spelling), unused) = (rows.asker()?, known.len() as u64);
        let number = *known.entry(asker).or_insert(unused);
        put_varint(askers, number);
        if number == unused {
            forms.extend_from_slice(spelling);
        }
        rows.copy_two_texts(forms)?;
        outline.clear();
        let position = digits_of_position(last[1], &mut decimal);
        for run in rows.input.bytes()?.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()) {
            if run == position {
                outline.push(POSITION);
            } else if run[0].is_ascii_digit() {
                outline.resize(outline.len() + run.len(), DIGIT);
                digits.extend_from_slice(run);
            } else {
                outline.extend_from_slice(run);
            }
        }
        put_bytes(forms, &outline);
        rows.copy_two_texts(forms)?;
    }
    Ok(columns)
}

/// Puts in `out` the records of these columns, which must come to `length` bytes.
pub fn join(
    (stored, length): (&[u8], usize),
    (decompressor, columns): (&mut Decompressor<'_>, &mut Columns),
    out: &mut Vec<u8>,
) -> Result<()> {
    let mut stored = Decoder(stored);
    for column in columns.each() {
        decompress(decompressor, stored.bytes()?, column)?;
    }
    let [forms, mut askers, mut steps, mut digits] = columns.each().map(|it| Decoder(it));
    let mut forms = Fields { input: forms, texts: 0 };
    let (mut known, mut parameters, mut last) = (Vec::new(), Vec::new(), [0_u64, 0]);
    let mut decimal = String::new();
    out.clear();
    out.reserve(length);
    while out.len() < length {
        out.push(forms.input.byte()?);
        for last in &mut last {
            let step = steps.varint()?;
            *last = last.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg());
            put_varint(out, *last);
        }
        let number = askers.varint()? as usize;
        if number == known.len() {
            let (asker, spelling) = forms.asker()?;
            known.push(asker);
            out.extend_from_slice(spelling);
        } else {
            let &(session, actor, address) = known.get(number).ok_or(BAD_FRAME)?;
            out.extend_from_slice(&session);
            [actor, address].into_iter().for_each(|text| put_varint(out, text));
        }
        forms.copy_two_texts(out)?;
        parameters.clear();
        let position = digits_of_position(last[1], &mut decimal);
        for &byte in forms.input.bytes()? {
            match byte {
                DIGIT => parameters.push(digits.byte()?),
                POSITION if parameters.len() > length => return Err(BAD_FRAME),
                POSITION => parameters.extend_from_slice(position),
                _ => parameters.push(byte),
            }
        }
        put_bytes(out, &parameters);
        forms.copy_two_texts(out)?;
    }
    let is_all_read = [stored, forms.input, askers, steps, digits].iter().all(Decoder::is_empty);
    (is_all_read && out.len() == length).then_some(()).ok_or(BAD_FRAME)
}
