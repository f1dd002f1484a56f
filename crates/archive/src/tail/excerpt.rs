//! One block of a part, read without the rest.
//!
//! It calls nothing damage. Whatever it cannot read is left to a reader of the whole part, which
//! has the parity.

use daybook_format::protocol::Stretch;
use daybook_format::{Batch, Position, Tip};

use crate::file::{Kind, peek};
use crate::keys::Lock;
use crate::stored::{BLOCK, Header, LEAVES, Section, decompress};
use crate::{ArchiveError, Keyring, Objects};

/// Holds the header of a part with over a thousand blocks.
const START_BYTES: u64 = 64 << 10;
/// Many blocks are read at once, so a larger one is left to the whole part.
const MAX_BLOCK_BYTES: usize = 2 << 20;

pub struct Excerpt {
    /// Of its part. The archive's key has vouched for both.
    pub header: Header,
    pub block: Stretch,
}

/// The block that has the entry at `position`, unless there is only its leaf.
pub async fn read_block(
    (objects, keys): (&impl Objects, &Keyring),
    name: &str,
    position: Position,
) -> Result<Option<Excerpt>, ArchiveError> {
    let start = objects.get_range(name, 0..START_BYTES).await?;
    let index = start.as_ref().and_then(|it| peek::<(Header, Vec<Section>, Lock)>(it, Kind::Part));
    let Some(((header, sections, lock), body)) = index else { return Ok(None) };
    let Some((number, before)) = find(header.before, &sections, position) else { return Ok(None) };
    let Section { after, bytes, .. } = sections[number];
    let offset = sections[..number].iter().fold(body as u64, |sum, it| sum + u64::from(it.bytes));
    // A quiet cluster's parts are so short that the first request has brought the block too.
    let end = offset + u64::from(bytes);
    let stored = match start.as_ref().and_then(|it| it.get(offset as usize..end as usize)) {
        Some(block) => Some(block.to_vec().into()),
        None => objects.get_range(name, offset..end).await?,
    };
    let entries = stored
        .and_then(|it| keys.unlock(&lock)?.decrypt(number, &header.digest(&sections).0, &it))
        .and_then(|packed| decompress(&mut Default::default(), &packed, &mut { MAX_BLOCK_BYTES }))
        .map(|entries| Batch::new(entries.into()))
        .filter(|entries| entries.chain(before).is_ok_and(|end| end == after));
    Ok(entries.map(|entries| Excerpt { header, block: Stretch { before, entries, after } }))
}

/// The section's number, and the tip that its entries follow.
fn find(mut before: Tip, sections: &[Section], position: Position) -> Option<(usize, Tip)> {
    for (number, block) in
        sections.iter().enumerate().filter(|(_, it)| [BLOCK, LEAVES].contains(&it.kind))
    {
        if before.position < position && position <= block.after.position {
            let is_small = (1..=MAX_BLOCK_BYTES as u32).contains(&block.bytes);
            return (block.kind == BLOCK && is_small).then_some((number, before));
        }
        before = block.after;
    }
    None
}
