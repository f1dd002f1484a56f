//! The bytes of a long entry or proposal, while its parts arrive.

use bytes::Bytes;

/// Its memory is touched only as far as the parts have come. Clearing 60 MiB at one go can take
/// 150 ms, on a thread that every request needs.
#[derive(Debug, Default)]
pub struct Gathering {
    bytes: Vec<u8>,
    whole_bytes: usize,
}

impl Gathering {
    pub fn new(whole_bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(whole_bytes), whole_bytes }
    }

    /// Parts may overlap, and come in any order. `None` if this one passes the end.
    pub fn put(&mut self, offset: usize, part: &[u8]) -> Option<()> {
        let end = offset.checked_add(part.len()).filter(|&end| end <= self.whole_bytes)?;
        self.bytes.resize(end.max(self.bytes.len()), 0);
        self.bytes[offset..end].copy_from_slice(part);
        Some(())
    }

    /// The caller knows when every part has come.
    pub fn finish(self) -> Bytes {
        self.bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_join_in_any_order_and_none_passes_the_end() {
        let mut whole = Gathering::new(7);
        assert_eq!((whole.put(2, b"cd"), whole.bytes.len()), (Some(()), 4));
        assert_eq!((whole.put(6, b"xx"), whole.put(usize::MAX, b"x")), (None, None));
        assert_eq!((whole.put(3, b"defg"), whole.put(0, b"ab")), (Some(()), Some(())));
        assert_eq!(whole.finish(), "abcdefg");
    }
}
