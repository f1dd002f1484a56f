//! SHA-256's compression function, for one message or for two at once.

pub type State = [u32; 8];
pub type Block = [u8; 64];

/// From FIPS 180-4, section 5.3.3.
pub const INITIAL: State = [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

#[inline]
pub fn compress(state: &mut State, blocks: &[Block]) {
    for block in blocks {
        sha2::compress256(state, std::slice::from_ref(block.into()));
    }
}

/// Takes in as many blocks of each message as the shorter has.
#[inline]
pub fn compress_pair(states: [&mut State; 2], blocks: [&[Block]; 2]) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1") {
        // SAFETY: the processor has just been seen to have the instructions.
        return unsafe { x86::compress_pair(states, blocks) };
    }
    compress_in_turn(states, blocks);
}

/// A processor that looks far enough ahead overlaps some of this work by itself.
fn compress_in_turn([first, second]: [&mut State; 2], blocks: [&[Block]; 2]) {
    for (own, other) in blocks[0].chunks(1).zip(blocks[1].chunks(1)) {
        compress(first, own);
        compress(second, other);
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{Block, State};

    /// From FIPS 180-4, section 4.2.2.
    const ROUND_CONSTANTS: [[u32; 4]; 16] = [[0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5], [0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5], [0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3], [0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174], [0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc], [0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da], [0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7], [0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967], [0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13], [0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85], [0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3], [0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070], [0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5], [0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3], [0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208], [0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2]];

    /// The first word is the lowest.
    #[inline]
    #[target_feature(enable = "sse4.1")]
    fn vector([a, b, c, d]: [u32; 4]) -> __m128i {
        _mm_setr_epi32(a as i32, b as i32, c as i32, d as i32)
    }

    #[inline]
    #[target_feature(enable = "sse4.1")]
    fn words(vector: __m128i) -> [u32; 4] {
        let (low, high) = (_mm_extract_epi64::<0>(vector), _mm_extract_epi64::<1>(vector));
        [low as u32, (low >> 32) as u32, high as u32, (high >> 32) as u32]
    }

    /// A message's working variables, as the instructions take them, and its next sixteen words.
    #[derive(Clone, Copy)]
    struct Work {
        abef: __m128i,
        cdgh: __m128i,
        schedule: [__m128i; 4],
    }

    impl Work {
        #[inline]
        #[target_feature(enable = "sse4.1")]
        fn new([a, b, c, d, e, f, g, h]: State) -> Self {
            let schedule = [_mm_setzero_si128(); 4];
            Self { abef: vector([f, e, b, a]), cdgh: vector([h, g, d, c]), schedule }
        }

        #[inline]
        #[target_feature(enable = "sse4.1")]
        fn load(&mut self, block: &Block) {
            let big_endian = vector([0x0001_0203, 0x0405_0607, 0x0809_0a0b, 0x0c0d_0e0f]);
            for (words, bytes) in self.schedule.iter_mut().zip(block.as_chunks::<16>().0) {
                // SAFETY: it reads these sixteen bytes, and needs no alignment.
                let loaded = unsafe { _mm_loadu_si128(bytes.as_ptr().cast()) };
                *words = _mm_shuffle_epi8(loaded, big_endian);
            }
        }

        #[inline]
        #[target_feature(enable = "sha,sse4.1")]
        fn four_rounds(&mut self, constants: __m128i, extends_schedule: bool) {
            let [first, second, third, fourth] = self.schedule;
            let added = _mm_add_epi32(first, constants);
            self.cdgh = _mm_sha256rnds2_epu32(self.cdgh, self.abef, added);
            let upper_half = _mm_shuffle_epi32::<0b1110>(added);
            self.abef = _mm_sha256rnds2_epu32(self.abef, self.cdgh, upper_half);
            self.schedule = [second, third, fourth, first];
            if extends_schedule {
                let seven_back = _mm_alignr_epi8::<4>(fourth, third);
                let sum = _mm_add_epi32(_mm_sha256msg1_epu32(first, second), seven_back);
                self.schedule[3] = _mm_sha256msg2_epu32(sum, fourth);
            }
        }
    }

    #[target_feature(enable = "sha,sse4.1")]
    pub fn compress_pair(states: [&mut State; 2], blocks: [&[Block]; 2]) {
        let mut pair = [Work::new(*states[0]), Work::new(*states[1])];
        for (first, second) in blocks[0].iter().zip(blocks[1]) {
            let before = pair;
            pair[0].load(first);
            pair[1].load(second);
            for (quarter, constants) in ROUND_CONSTANTS.as_chunks::<4>().0.iter().enumerate() {
                for &constants in constants {
                    pair[0].four_rounds(vector(constants), quarter < 3);
                    pair[1].four_rounds(vector(constants), quarter < 3);
                }
            }
            for (work, before) in pair.iter_mut().zip(before) {
                work.abef = _mm_add_epi32(work.abef, before.abef);
                work.cdgh = _mm_add_epi32(work.cdgh, before.cdgh);
            }
        }
        for (state, work) in states.into_iter().zip(pair) {
            let ([f, e, b, a], [h, g, d, c]) = (words(work.abef), words(work.cdgh));
            *state = [a, b, c, d, e, f, g, h];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_to_compress_a_pair_gives_what_each_message_gives_alone() {
        let bytes = Vec::from_iter((0..9 * 64u32).map(|n| (n * n / 7) as u8));
        let (long, short) = bytes.as_chunks().0.split_at(5);
        let mut alone = [INITIAL, [7; 8]];
        compress(&mut alone[0], &long[..short.len()]);
        compress(&mut alone[1], short);
        for way in [compress_pair, compress_in_turn] {
            let mut states = [INITIAL, [7; 8]];
            way(states.each_mut(), [long, short]);
            assert_eq!(states, alone);
        }
    }
}
