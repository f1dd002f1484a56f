//! Small checksummed, versioned values: the vote, the marker and a sealed segment's footer.

use daybook_format::codec::Decoder;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::LogError;

/// The version of every format in a log replica's folder, and of the marker.
pub const VERSION: u8 = 1;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let content = postcard::to_extend(value, vec![VERSION]).expect("a vector takes any value");
    let length = u32::try_from(content.len()).expect("records are small");
    [&xxh3_64(&content).to_le_bytes()[..], &length.to_le_bytes(), &content].concat()
}

/// The record at the start of `bytes`, or `None` if it is damaged.
pub fn decode<T: DeserializeOwned>(bytes: &[u8], file: &str) -> Result<Option<T>, LogError> {
    match checked_content(bytes).and_then(<[u8]>::split_first) {
        Some((&VERSION, value)) => Ok(postcard::from_bytes(value).ok()),
        Some((&version, _)) => Err(LogError::UnknownVersion { file: file.to_owned(), version }),
        None => Ok(None),
    }
}

fn checked_content(bytes: &[u8]) -> Option<&[u8]> {
    let mut input = Decoder(bytes);
    let checksum = u64::from_le_bytes(input.array().ok()?);
    let length = u32::from_le_bytes(input.array().ok()?);
    input.take(length as usize).ok().filter(|content| xxh3_64(content) == checksum)
}
