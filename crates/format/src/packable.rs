//! Bytes that are compressed at most once, however many disks and sockets they go to.

use std::cell::RefCell;
use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zstd::bulk::{Compressor, Decompressor};

/// Fewer bytes gain too little. More would hold up a thread that others are waiting for.
const WORTH_PACKING: Range<usize> = 2 << 10..4 << 20;
const LEVEL: i32 = 1;

thread_local! {
    // Making either asks the processor what it supports, which a virtual machine is slow to say.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// One zstd frame that states its content's length.
pub fn compress(plain: &[u8]) -> Bytes {
    let mut packed = COMPRESSOR.with_borrow_mut(|it| it.compress(plain)).expect("there is room");
    packed.shrink_to_fit();
    packed.into()
}

/// What a frame says that it holds. [`decompress`] gives no more.
pub fn plain_bytes(packed: &[u8]) -> Option<usize> {
    zstd::zstd_safe::get_frame_content_size(packed).ok()??.try_into().ok()
}

/// The inverse of [`compress`]. `None` if the frame is damaged, or holds over `max_bytes`.
pub fn decompress(packed: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    let length = plain_bytes(packed).filter(|&length| length <= max_bytes)?;
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress(packed, length)).ok()
}

/// Clones share the buffer and its compressed form. A message carries that form, and the
/// receiver keeps it beside the plain one, to pass on.
#[derive(Clone, Default)]
pub(crate) struct Packable {
    plain: Bytes,
    /// `None` if it is not worth packing.
    packed: Option<Arc<OnceLock<Bytes>>>,
}

impl Packable {
    pub fn new(plain: Bytes) -> Self {
        Self { packed: WORTH_PACKING.contains(&plain.len()).then(Arc::default), plain }
    }

    pub fn unpack(packed: Bytes) -> Option<Self> {
        let plain = decompress(&packed, WORTH_PACKING.end)?.into();
        Some(Self { plain, packed: Some(Arc::new(packed.into())) })
    }

    pub fn plain(&self) -> &Bytes {
        &self.plain
    }

    pub fn packed(&self) -> Option<&Bytes> {
        self.packed.as_ref().map(|packed| packed.get_or_init(|| compress(&self.plain)))
    }

    /// This copy will travel as it is. Its clones are not affected.
    pub fn leave_plain(&mut self) {
        self.packed = None;
    }

    pub fn is_packable(&self) -> bool {
        self.packed.is_some()
    }

    pub fn awaits_packing(&self) -> bool {
        self.packed.as_ref().is_some_and(|packed| packed.get().is_none())
    }
}

impl PartialEq for Packable {
    fn eq(&self, other: &Self) -> bool {
        self.plain == other.plain
    }
}

impl Eq for Packable {}

impl fmt::Debug for Packable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.plain.fmt(f)
    }
}

impl Serialize for Packable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.is_packable(), self.packed().unwrap_or(&self.plain)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Packable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match Deserialize::deserialize(deserializer)? {
            (true, packed) => Self::unpack(packed).ok_or(de::Error::custom("a bad zstd frame")),
            (false, plain) => Ok(Self::new(plain)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(length: usize) -> Packable {
        Packable::new(b"an entry, ".iter().copied().cycle().take(length).collect())
    }

    #[test]
    fn clones_and_receivers_do_not_compress_again() {
        let (original, clone) = Some(text(10_000)).map(|it| (it.clone(), it)).unwrap();
        assert!(clone.awaits_packing());
        let message = postcard::to_stdvec(&original).unwrap();
        assert!(message.len() < 100 && !clone.awaits_packing());
        let received: Packable = postcard::from_bytes(&message).unwrap();
        assert!(received == original && !received.awaits_packing());
        assert_eq!(received.packed(), original.packed());
    }

    #[test]
    fn the_very_short_and_the_very_long_travel_plain() {
        for length in [0, WORTH_PACKING.start - 1, WORTH_PACKING.end] {
            let message = postcard::to_stdvec(&text(length)).unwrap();
            assert!(message.len() > length);
            assert!(postcard::from_bytes::<Packable>(&message).unwrap() == text(length));
        }
    }

    #[test]
    fn one_copy_can_travel_plain() {
        let (mut plain, other) = Some(text(10_000)).map(|it| (it.clone(), it)).unwrap();
        plain.leave_plain();
        let message = postcard::to_stdvec(&plain).unwrap();
        assert!(message.len() > 10_000 && other.awaits_packing());
        assert!(postcard::from_bytes::<Packable>(&message).unwrap() == other);
    }

    #[test]
    fn a_damaged_or_overlong_frame_is_refused() {
        assert!(Packable::unpack(compress(&vec![0; WORTH_PACKING.end + 1])).is_none());
        let sound = compress(&[0; 5000]);
        assert!(Packable::unpack(sound.slice(..sound.len() - 1)).is_none());
    }
}
