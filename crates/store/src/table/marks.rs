//! Some of a cached block's keys, whole, so that a seek need not start at its first record.

/// One key in this many is marked.
pub const KEYS_PER_MARK: usize = 8;

#[derive(Default)]
pub struct Marks {
    /// For each: where its key starts and ends in `keys`, and where its record ends in the block.
    places: Vec<[u32; 3]>,
    keys: Vec<u8>,
}

impl Marks {
    /// Takes keys in rising order.
    pub fn push(&mut self, key: &[u8], record_end: usize) {
        let start = self.keys.len();
        self.keys.extend_from_slice(key);
        self.places.push([start, self.keys.len(), record_end].map(|offset| offset as u32));
    }

    pub fn shrink(&mut self) {
        self.places.shrink_to_fit();
        self.keys.shrink_to_fit();
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.places) + self.keys.len()
    }

    /// How many are below `key`.
    #[inline]
    pub fn count_below(&self, key: &[u8]) -> usize {
        self.places.partition_point(|it| self.keys[it[0] as usize..it[1] as usize] < *key)
    }

    /// A marked key, and where its record ends.
    #[inline]
    pub fn get(&self, index: usize) -> (&[u8], usize) {
        let [start, end, record_end] = self.places[index].map(|offset| offset as usize);
        (&self.keys[start..end], record_end)
    }
}
