//! Extends the chain over many entries, hashing two messages at a time.
//!
//! A processor's SHA-256 instructions mostly wait for each other's results, so a second message
//! costs almost nothing. An entry's leaf needs no earlier hash, and can be hashed beside another
//! leaf, or beside the link of an earlier entry. `journal/fewer-runs.md` has the measurements.

use super::compress::{Block, INITIAL, State, compress, compress_pair};
use super::{Hash, LEAF_PREFIX, Tip};

/// A longer entry is hashed by itself, since pairing it would mean copying it.
const MOST_PAIRED_BYTES: usize = 8 << 10;

/// What one entry adds to the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub leaf: Hash,
    pub tip: Tip,
}

/// What a message's hash will be, for the entry with this index.
#[derive(Clone, Copy)]
enum Goal {
    Leaf(usize),
    Tip(usize),
}

/// A message that is being hashed.
#[derive(Default)]
struct Lane {
    goal: Option<Goal>,
    state: State,
    /// With SHA-256's padding.
    message: Vec<u8>,
    hashed_blocks: usize,
}

impl Lane {
    #[inline]
    fn start(&mut self, goal: Goal, first: &[u8], second: &[u8]) {
        let length = first.len() + second.len();
        let message = &mut self.message;
        message.clear();
        message.extend_from_slice(first);
        message.extend_from_slice(second);
        // A one bit, then zeros, and the length in bits at the end of a block.
        message.push(0x80);
        message.extend_from_slice(&[0; size_of::<Block>()]);
        message.truncate((length + 9).next_multiple_of(size_of::<Block>()) - 8);
        message.extend_from_slice(&(8 * length as u64).to_be_bytes());
        (self.goal, self.state, self.hashed_blocks) = (Some(goal), INITIAL, 0);
    }

    /// Its state, and the blocks that are left.
    #[inline]
    fn rest(&mut self) -> (&mut State, &[Block]) {
        (&mut self.state, &self.message.as_chunks().0[self.hashed_blocks..])
    }

    /// Counts blocks that have been hashed, and gives the result after the last.
    #[inline]
    fn advance(&mut self, blocks: usize) -> Option<(Goal, Hash)> {
        self.goal?;
        self.hashed_blocks += blocks;
        let is_done = self.rest().1.is_empty();
        let goal = self.goal.take_if(|_| is_done)?;
        let words = self.state.map(u32::to_be_bytes);
        Some((goal, Hash(words.as_flattened().try_into().expect("a state has 32 bytes"))))
    }
}

impl Tip {
    /// The link of each entry that follows this tip. It gives what [`Tip::extend`] gives for one
    /// entry after another, in about half the time.
    pub fn links<'a>(self, entries: impl IntoIterator<Item = &'a [u8]>) -> Vec<Link> {
        let (mut entries, mut links) = (entries.into_iter().fuse(), Vec::<Link>::new());
        let mut lanes = [Lane::default(), Lane::default()];
        // The tips of the first `linked` entries are known, and the last of them is `tip`.
        let (mut linked, mut tip) = (0, self);
        loop {
            for (own, other) in [(0, 1), (1, 0)] {
                let is_next_taken = matches!(
                    lanes[other].goal,
                    Some(Goal::Leaf(index) | Goal::Tip(index)) if index == linked
                );
                let lane = &mut lanes[own];
                while lane.goal.is_none() {
                    if let Some(link) = links.get(linked).filter(|_| !is_next_taken) {
                        lane.start(Goal::Tip(linked), &tip.hash.0, &link.leaf.0);
                        break;
                    }
                    let Some(entry) = entries.next() else { break };
                    let mut leaf = Hash::default();
                    if entry.len() > MOST_PAIRED_BYTES {
                        leaf = Hash::leaf(entry);
                    } else {
                        lane.start(Goal::Leaf(links.len()), &LEAF_PREFIX, entry);
                    }
                    links.push(Link { leaf, tip });
                }
            }
            let blocks = match &mut lanes {
                [Lane { goal: None, .. }, Lane { goal: None, .. }] => return links,
                [Lane { goal: None, .. }, lone] | [lone, Lane { goal: None, .. }] => {
                    let (state, blocks) = lone.rest();
                    compress(state, blocks);
                    blocks.len()
                }
                [first, second] => {
                    let ((first, firsts), (second, seconds)) = (first.rest(), second.rest());
                    compress_pair([first, second], [firsts, seconds]);
                    firsts.len().min(seconds.len())
                }
            };
            for lane in &mut lanes {
                match lane.advance(blocks) {
                    Some((Goal::Leaf(index), hash)) => links[index].leaf = hash,
                    Some((Goal::Tip(index), hash)) => {
                        tip = Tip { position: tip.position.next(), hash };
                        (links[index].tip, linked) = (tip, index + 1);
                    }
                    None => {}
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    fn check(entries: &[&[u8]]) {
        let before = Tip::ORIGIN.extend(b"earlier");
        let plain = entries.iter().scan(before, |tip, entry| {
            *tip = tip.extend(entry);
            Some(Link { leaf: Hash::leaf(entry), tip: *tip })
        });
        assert_eq!(before.links(entries.iter().copied()), Vec::from_iter(plain));
    }

    #[test]
    fn links_are_those_of_one_entry_after_another() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let bytes = Vec::from_iter((0..3 * MOST_PAIRED_BYTES).map(|_| random.random::<u8>()));
        // Every way for the padding to fall, beside every other.
        for (first, second) in (0..200).flat_map(|first| (0..200).map(move |it| (first, it))) {
            check(&[&bytes[..first], &bytes[first..][..second]]);
        }
        for _ in 0..2000 {
            let (count, longest) = (random.random_range(0..30), 1 << random.random_range(0..15));
            let entry = |_| &bytes[random.random_range(0..999)..][..random.random_range(0..longest)];
            check(&Vec::from_iter((0..count).map(entry)));
        }
    }
}
