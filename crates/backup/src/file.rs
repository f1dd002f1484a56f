//! What every file of a backup has: a mark, a checksum, a version, a header and a body.

use daybook_format::{ClusterId, Position, Tip};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{BackupError, Damage};

const MARK: &[u8] = b"daybook backup\n";
/// Version 2 is laid out as 1 is. It keeps releases before 0.4.0 from entries that they would misread.
const VERSION: u8 = 2;
const PART_PREFIX: &str = "part-";

pub const HEAD: &str = "head";
/// Has the position before the part that was sampled last. A backup is whole without it.
pub const SAMPLED: &str = "sampled";

/// Without it, losing the last parts would go unnoticed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Head {
    pub cluster: ClusterId,
    /// Invariant: a part ends here, unless it is the origin. Later parts may exist.
    pub reached: Tip,
}

/// The name of the part whose entries follow `after`.
pub fn part_name(after: Position) -> String {
    format!("{PART_PREFIX}{:020}", after.next().get())
}

/// The inverse of [`part_name`].
pub fn part_after(name: &str) -> Option<Position> {
    let first: u64 = name.strip_prefix(PART_PREFIX)?.parse().ok()?;
    Some(Position::new(first.checked_sub(1)?)).filter(|&after| part_name(after) == name)
}

pub fn encode(header: &impl Serialize, body: &[u8]) -> Vec<u8> {
    let mut content = postcard::to_extend(header, vec![VERSION]).expect("a vector takes any value");
    content.extend_from_slice(body);
    [MARK, &xxh3_64(&content).to_le_bytes(), &content].concat()
}

pub fn decode<'a, H: DeserializeOwned>(
    file: &str,
    bytes: &'a [u8],
) -> Result<(H, &'a [u8]), BackupError> {
    let checked = bytes.strip_prefix(MARK).and_then(<[u8]>::split_first_chunk);
    let checked = checked.filter(|(sum, content)| xxh3_64(content).to_le_bytes() == **sum);
    match checked.and_then(|(_, content)| content.split_first()) {
        Some((1..=VERSION, rest)) => {
            postcard::take_from_bytes(rest).map_err(|_| Damage::Unreadable.of(file))
        }
        Some((&version, _)) => Err(BackupError::UnknownVersion { file: file.into(), version }),
        None => Err(Damage::Unreadable.of(file)),
    }
}
