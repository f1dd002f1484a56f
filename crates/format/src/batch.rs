//! Consecutive entries in one buffer: the unit of sending, storing and applying.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, Decoder, put_bytes};
use crate::packable::Packable;
use crate::{Header, Tip};

/// Entries, each after its length. Clones share the buffer, and its compressed form once any of
/// them has made it. Messages carry that form, so a batch is compressed once in the whole cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch(Packable);

impl Batch {
    pub fn new(bytes: Bytes) -> Self {
        Self(Packable::new(bytes))
    }

    /// The batch that [`Batch::packed`] gave these bytes for, unless they are damaged.
    pub fn unpack(packed: Bytes) -> Option<Self> {
        Packable::unpack(packed).map(Self)
    }

    pub fn bytes(&self) -> &Bytes {
        self.0.plain()
    }

    pub fn len_bytes(&self) -> usize {
        self.bytes().len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes().is_empty()
    }

    /// Some of its bytes. If that is all of them, the compressed form is shared too.
    pub fn slice(&self, part: Range<usize>) -> Self {
        if part == (0..self.len_bytes()) {
            self.clone()
        } else {
            Self::new(self.bytes().slice(part))
        }
    }

    /// One zstd frame, made by the first call. `None` unless [`Batch::is_packable`].
    pub fn packed(&self) -> Option<&Bytes> {
        self.0.packed()
    }

    /// Keeps this copy from being compressed when it is sent.
    pub fn leave_plain(&mut self) {
        self.0.leave_plain();
    }

    /// Whether it is neither too short nor too long to be compressed.
    pub fn is_packable(&self) -> bool {
        self.0.is_packable()
    }

    /// Whether [`Batch::packed`], and so sending it, has yet to do its work.
    pub fn awaits_packing(&self) -> bool {
        self.0.awaits_packing()
    }

    /// Each entry's canonical bytes. It ends after the first error.
    pub fn entries(&self) -> impl Iterator<Item = Result<&[u8], DecodeError>> {
        let mut input = Decoder(self.bytes());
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
        Batch::new(std::mem::take(&mut self.0).into())
    }
}
