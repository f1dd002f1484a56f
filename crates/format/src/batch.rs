//! Consecutive entries in one buffer: the unit of sending, storing and applying.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, Decoder, put_bytes};
use crate::{Header, Tip};

/// Entries, each after its length. Cloning shares the buffer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch(pub Bytes);

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each entry's canonical bytes. It ends after the first error.
    pub fn entries(&self) -> impl Iterator<Item = Result<&[u8], DecodeError>> {
        let mut input = Decoder(&self.0);
        std::iter::from_fn(move || {
            (!input.is_empty()).then(|| input.bytes().inspect_err(|_| input.0 = &[]))
        })
    }

    /// Recomputes the chain over this batch, which must start just after `before`.
    pub fn chain(&self, before: Tip) -> Result<Tip, DecodeError> {
        self.entries().try_fold(before, |tip, entry| {
            let entry = entry?;
            if Header::decode(entry)?.0.position != tip.position.next() {
                return Err(DecodeError::Invalid("entry position"));
            }
            Ok(tip.extend(entry))
        })
    }
}

#[derive(Debug, Default)]
pub struct BatchBuilder(Vec<u8>);

impl BatchBuilder {
    /// Adds an entry's canonical bytes.
    pub fn push(&mut self, entry: &[u8]) {
        put_bytes(&mut self.0, entry);
    }

    pub fn len_bytes(&self) -> usize {
        self.0.len()
    }

    /// Returns the entries added so far, and starts again.
    pub fn finish(&mut self) -> Batch {
        Batch(std::mem::take(&mut self.0).into())
    }
}
