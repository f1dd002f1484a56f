//! A checksummed, versioned value: one write to a ring, or the marker.

use std::io;

use daybook_format::DecodeError;
use daybook_format::codec::Decoder;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const VERSION: u8 = 1;
/// The checksum and the length.
const HEADER_BYTES: usize = 12;

/// Returns its bytes, and its checksum, which seeds that of the frame after it.
pub fn encode(value: &impl Serialize, seed: u64) -> (Vec<u8>, u64) {
    let content = postcard::to_extend(value, vec![VERSION]).expect("a vector takes any value");
    let length = u32::try_from(content.len()).expect("a ring is small");
    let checksum = xxh3_64_with_seed(&content, seed);
    ([&checksum.to_le_bytes()[..], &length.to_le_bytes(), &content].concat(), checksum)
}

/// Whether these bytes have a whole value, anywhere, whose start is as wanted. It must follow the
/// header and the length of another, which need not be whole.
pub fn has_any<T: DeserializeOwned>(bytes: &[u8], is_wanted: impl Fn(T) -> bool) -> bool {
    let follows = |at: usize| {
        let mut rest = Decoder(&bytes[at..]);
        let ((seed, _), (checksum, content)) = (split(&mut rest).ok()?, split(&mut rest).ok()?);
        let (start, _) = postcard::take_from_bytes(content.strip_prefix(&[VERSION])?).ok()?;
        Some(is_wanted(start) && xxh3_64_with_seed(content, seed) == checksum)
    };
    (0..bytes.len()).any(|at| follows(at) == Some(true))
}

/// Whether `bytes` begin with what is left of a value that began with `start`. If the damage is in
/// that start itself, the checksum shows it.
pub fn has_remains(bytes: &[u8], seed: u64, start: &impl Serialize) -> bool {
    let start = postcard::to_extend(start, vec![VERSION]).expect("a vector takes any value");
    let is_mended = |(checksum, content): (u64, &[u8])| {
        let mended = content.get(start.len()..).map(|rest| [&start, rest].concat());
        mended.is_some_and(|mended| xxh3_64_with_seed(&mended, seed) == checksum)
    };
    bytes.get(HEADER_BYTES..).is_some_and(|content| content.starts_with(&start))
        || split(&mut Decoder(bytes)).is_ok_and(is_mended)
}

/// Takes a checksum, and what it is of.
fn split<'a>(rest: &mut Decoder<'a>) -> Result<(u64, &'a [u8]), DecodeError> {
    let checksum = u64::from_le_bytes(rest.array()?);
    let length = u32::from_le_bytes(rest.array()?);
    Ok((checksum, rest.take(length as usize)?))
}

/// Takes the next value and its checksum. `None`, with nothing taken, if it is torn or stale.
pub fn decode<T: DeserializeOwned>(input: &mut &[u8], seed: u64) -> io::Result<Option<(T, u64)>> {
    let mut rest = Decoder(input);
    let is_whole =
        |(checksum, content): &(u64, &[u8])| xxh3_64_with_seed(content, seed) == *checksum;
    let Some((checksum, [version, value @ ..])) = split(&mut rest).ok().filter(is_whole) else {
        return Ok(None);
    };
    if *version != VERSION {
        return Err(io::Error::other(DecodeError::UnknownVersion(*version)));
    }
    *input = rest.0;
    Ok(Some((postcard::from_bytes(value).map_err(io::Error::other)?, checksum)))
}
