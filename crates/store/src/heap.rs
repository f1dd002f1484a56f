//! Interleaving sorted sources, by a tournament that keeps each match's loser.
//!
//! Keys arrive from the sources in no pattern, so a branch on which is less would be guessed wrongly
//! half the time. Each key's start is therefore kept as a number, and compared without branching.

use std::hint::select_unpredictable;

use crate::source::{Keyed, Source};
use crate::{Result, keys};

/// How much of a key is in its [`Rank`].
const RANKED_BYTES: usize = 28;

/// A key's first bytes, then one byte for its length, then three for its source's index.
/// Two ranks sort as their keys do, unless they [tie](Rank::ties_with).
#[derive(Clone, Copy)]
struct Rank(u128, u128);

impl Rank {
    const SOURCE_BITS: u32 = 24;
    const SOURCE_MASK: u128 = (1 << Self::SOURCE_BITS) - 1;
    /// Above every key's, since no length is this long.
    const FINISHED: Self = Self(u128::MAX, u128::MAX);

    #[inline]
    fn new(key: &[u8], source: usize) -> Self {
        let rest = match (key.get(16..), key.last_chunk()) {
            (Some(rest @ [_, ..]), Some(last)) if rest.len() < 16 => {
                u128::from_be_bytes(*last) << (8 * (16 - rest.len()))
            }
            (Some(rest @ [_, ..]), _) => keys::lead(rest),
            _ => 0,
        };
        let length = key.len().min(RANKED_BYTES + 1) as u128;
        Self(keys::lead(key), rest >> 32 << 32 | length << Self::SOURCE_BITS | source as u128)
    }

    #[inline]
    fn source(self) -> usize {
        (self.1 & Self::SOURCE_MASK) as usize
    }

    #[inline]
    fn length(self) -> u8 {
        (self.1 >> Self::SOURCE_BITS) as u8
    }

    #[inline]
    fn is_finished(self) -> bool {
        self.length() == u8::MAX
    }

    #[inline]
    fn is_cut(self) -> bool {
        usize::from(self.length()) == RANKED_BYTES + 1
    }

    #[inline]
    fn starts_like(self, other: Self) -> bool {
        (self.0 ^ other.0) | (self.1 ^ other.1) >> Self::SOURCE_BITS == 0
    }

    /// Whether only the whole keys can tell them apart.
    #[inline]
    fn ties_with(self, other: Self) -> bool {
        self.is_cut() && self.starts_like(other)
    }

    #[inline]
    fn is_below(self, other: Self) -> bool {
        let (_, borrow) = self.1.overflowing_sub(other.1);
        self.0.borrowing_sub(other.0, borrow).1
    }
}

/// A key to compare others with. Only a long one is copied.
pub struct Mark {
    rank: Rank,
    whole: Vec<u8>,
}

impl Mark {
    pub fn new(key: &[u8]) -> Self {
        let rank = Rank::new(key, 0);
        Self { rank, whole: if rank.is_cut() { key.to_vec() } else { Vec::new() } }
    }
}

/// Sources ordered by their current keys. Of those on one key, the one listed first is on top.
pub struct Heap<S: ?Sized> {
    sources: Vec<Box<S>>,
    /// The winner, then the loser of each match. Match `n` is between the winners of `2n` and
    /// `2n + 1`, where the numbers from `sources.len()` on stand for the sources.
    ranks: Vec<Rank>,
    /// A source that reaches this key has finished.
    end: Option<Mark>,
}

impl<S: Keyed + ?Sized> Heap<S> {
    pub fn new(sources: Vec<Box<S>>) -> Self {
        Self::with_end(sources, None)
    }

    /// It leaves out every key from `end` on.
    pub fn below(sources: Vec<Box<S>>, end: &[u8]) -> Self {
        Self::with_end(sources, Some(Mark::new(end)))
    }

    fn with_end(sources: Vec<Box<S>>, end: Option<Mark>) -> Self {
        assert!((sources.len() as u128) < Rank::SOURCE_MASK, "{} sources", sources.len());
        let mut heap = Self { ranks: vec![Rank::FINISHED; sources.len().max(1)], sources, end };
        if !heap.sources.is_empty() {
            heap.ranks[0] = heap.play(1);
        }
        heap
    }

    /// Plays a match and all those below it, and returns the winner.
    fn play(&mut self, place: usize) -> Rank {
        if let Some(source) = place.checked_sub(self.sources.len()) {
            return self.rank_of(source);
        }
        let (a, b) = (self.play(2 * place), self.play(2 * place + 1));
        let (winner, loser) = if self.precedes(a, b) { (a, b) } else { (b, a) };
        self.ranks[place] = loser;
        winner
    }

    #[inline]
    fn rank_of(&self, source: usize) -> Rank {
        let key = self.sources[source].key();
        let rank = Rank::new(key, source);
        let is_inside = self.end.as_ref().is_none_or(|end| {
            if rank.ties_with(end.rank) { *key < *end.whole } else { rank.is_below(end.rank) }
        });
        if is_inside { rank } else { Rank::FINISHED }
    }

    #[inline]
    fn key(&self, rank: Rank) -> &[u8] {
        self.sources[rank.source()].key()
    }

    #[inline(always)]
    fn precedes(&self, a: Rank, b: Rank) -> bool {
        if a.ties_with(b) {
            return (self.key(a), a.source()) < (self.key(b), b.source());
        }
        a.is_below(b)
    }

    #[inline]
    pub fn top(&mut self) -> Option<&mut S> {
        self.sources.get_mut(self.ranks[0].source()).map(|source| &mut **source)
    }

    /// Makes `mark` the top source's key. There must be one.
    #[inline]
    pub fn mark_top(&self, mark: &mut Mark) {
        mark.rank = self.ranks[0];
        if mark.rank.is_cut() {
            self.key(mark.rank).clone_into(&mut mark.whole);
        }
    }

    #[inline]
    pub fn top_is_at(&self, mark: &Mark) -> bool {
        let top = self.ranks[0];
        top.starts_like(mark.rank) && (!top.is_cut() || self.key(top) == mark.whole)
    }

    /// Whether another source stands on the top one's key. If so, the top one has beaten one such.
    pub fn is_tied(&self) -> bool {
        let top = self.ranks[0];
        let first = (top.source() + self.sources.len()) / 2;
        let matches = std::iter::successors(Some(first), |place| Some(place / 2));
        let mut beaten = matches.take_while(|&place| place > 0).map(|place| self.ranks[place]);
        beaten.any(|other| {
            top.starts_like(other) && (!top.is_cut() || self.key(top) == self.key(other))
        })
    }

    /// The least key of the sources listed after the top one.
    pub fn least_after_top(&self) -> Option<&[u8]> {
        let top = self.ranks[0].source();
        let after =
            self.ranks.iter().copied().filter(|rank| !rank.is_finished() && rank.source() > top);
        after.reduce(|a, b| if self.precedes(a, b) { a } else { b }).map(|rank| self.key(rank))
    }

    /// Moves the top source, and restores the order.
    #[inline]
    pub fn move_top(&mut self, step: impl FnOnce(&mut S) -> Result<bool>) -> Result<()> {
        let source = self.ranks[0].source();
        let goes_on = step(&mut self.sources[source])?;
        self.replay(source, goes_on);
        Ok(())
    }

    fn replay(&mut self, source: usize, goes_on: bool) {
        let mut winner = if goes_on { self.rank_of(source) } else { Rank::FINISHED };
        let mut place = (source + self.sources.len()) / 2;
        while place > 0 {
            let other = self.ranks[place];
            let wins = self.precedes(winner, other);
            let either = |a: Rank, b: Rank| {
                Rank(select_unpredictable(wins, a.0, b.0), select_unpredictable(wins, a.1, b.1))
            };
            (self.ranks[place], winner) = (either(other, winner), either(winner, other));
            place /= 2;
        }
        self.ranks[0] = winner;
    }
}

impl Heap<dyn Source> {
    /// Passes every key below `key`, without decoding values. Returns whether there was one.
    #[inline]
    pub fn skip_to(&mut self, key: &[u8]) -> Result<bool> {
        let mut moved = false;
        while self.top().is_some_and(|top| top.key() < key) {
            self.move_top(|top| top.skip_towards(key))?;
            moved = true;
        }
        Ok(moved)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Its keys are in falling order.
    struct Listed(usize, Vec<Vec<u8>>);

    impl Keyed for Listed {
        fn key(&self) -> &[u8] {
            self.1.last().unwrap()
        }
    }

    #[test]
    fn interleaves_keys_of_every_length_that_share_long_prefixes() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for count in (0..200).map(|round| round % 20) {
            let fill = [0, u8::MAX][count % 2];
            let mut key = || -> Vec<u8> {
                (0..random.random_range(1..40))
                    .map(|_| fill ^ u8::from(random.random_bool(0.02)))
                    .collect()
            };
            let (end, mut lists) = (key(), Vec::new());
            for source in 0..count {
                let keys: std::collections::BTreeSet<_> = (0..30).map(|_| key()).collect();
                lists.push(Box::new(Listed(source, keys.into_iter().rev().collect())));
            }
            let all = lists.iter().flat_map(|list| list.1.iter().map(|key| (key.clone(), list.0)));
            let mut expected: Vec<_> = all.filter(|(key, _)| *key < end).collect();
            expected.sort();
            let (mut heap, mut last) = (Heap::below(lists, &end), Mark::new(&[]));
            for (place, (key, source)) in expected.iter().enumerate() {
                assert_eq!(heap.top().map(|top| (top.key(), top.0)), Some((&key[..], *source)));
                assert_eq!(heap.top_is_at(&last), place > 0 && expected[place - 1].0 == *key);
                assert_eq!(
                    heap.is_tied(),
                    expected.get(place + 1).is_some_and(|next| next.0 == *key)
                );
                let later = expected[place..].iter().find(|(_, other)| other > source);
                assert_eq!(heap.least_after_top(), later.map(|(key, _)| &key[..]));
                heap.mark_top(&mut last);
                heap.move_top(|top| Ok(top.1.pop().is_some() && !top.1.is_empty())).unwrap();
            }
            assert!(heap.top().is_none());
        }
    }
}
