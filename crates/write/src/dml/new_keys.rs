//! A bulk load's keys and rows, back to back. Touching fresh memory is most of what a load costs.

use bytes::Bytes;
use daybook_value::Result;

/// Reading this many keys' first bytes together lets their cache misses overlap.
const TOUCHED_AT_ONCE: usize = 32;

#[derive(Default)]
pub(super) struct NewKeys {
    /// Each key, then its value. Invariant: no longer than an entry may be.
    bytes: Vec<u8>,
    writes: Vec<Place>,
}

#[derive(Clone, Copy)]
struct Place {
    /// The key's first bytes, so that sorting seldom reads the rest.
    lead: [u64; 2],
    piece: u32,
    start: u32,
    value_bytes: u32,
    key_bytes: u16,
    is_unique: bool,
}

impl Place {
    fn key<'b>(&self, bytes: &'b [u8]) -> &'b [u8] {
        &bytes[self.start as usize..][..self.key_bytes.into()]
    }
}

impl NewKeys {
    pub fn push(&mut self, key: &[u8], value: &[u8], is_unique: bool) {
        let (mut lead, length) = ([0; 16], key.len().min(16));
        lead[..length].copy_from_slice(&key[..length]);
        let lead = u128::from_be_bytes(lead);
        self.writes.push(Place {
            lead: [(lead >> 64) as u64, lead as u64],
            piece: 0,
            start: self.bytes.len() as u32,
            value_bytes: value.len() as u32,
            key_bytes: key.len().try_into().expect("staging limits a key's length"),
            is_unique,
        });
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
    }

    /// Visits every piece's keys, from the greatest down. The values share the pieces' memory.
    pub fn descending(
        pieces: Vec<Self>,
        mut visit: impl FnMut(&[u8], Bytes, bool) -> Result<()>,
    ) -> Result<()> {
        let mut writes = Vec::with_capacity(pieces.iter().map(|piece| piece.writes.len()).sum());
        let mut buffers = Vec::new();
        for (piece, keys) in (0..).zip(pieces) {
            writes.extend(keys.writes.into_iter().map(|place| Place { piece, ..place }));
            buffers.push(Bytes::from(keys.bytes));
        }
        let key = |place: &Place| place.key(&buffers[place.piece as usize]);
        writes.sort_unstable_by(|a, b| b.lead.cmp(&a.lead).then_with(|| key(b).cmp(key(a))));
        for some in writes.chunks(TOUCHED_AT_ONCE) {
            std::hint::black_box(some.iter().fold(0, |sum, place| sum ^ key(place)[0]));
            for place in some {
                let start = place.start as usize + usize::from(place.key_bytes);
                let value =
                    buffers[place.piece as usize].slice(start..start + place.value_bytes as usize);
                visit(key(place), value, place.is_unique)?;
            }
        }
        Ok(())
    }
}
