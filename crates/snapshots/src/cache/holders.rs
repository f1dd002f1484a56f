//! Which peers have lately had a published file, so that a cache spreads its fetches over them.
//!
//! Nobody announces its files. A projection has the publisher's if it was copied from that one, or
//! restored from the same snapshot, and a cache has what its clients have read. So a cache finds
//! them by now and then asking a peer that may have nothing.

use std::collections::{BTreeMap, BTreeSet};

use daybook_format::ProjectionId;

/// One fetch in this many is a guess. A peer is forgotten at its first refusal, so each guess leads
/// to at most one question in vain.
const FETCHES_FOR_EACH_GUESS: usize = 16;
/// Past this, about 4 TB of files, it forgets them all. Most are then of snapshots that have gone.
const MOST_FILES: usize = 1 << 16;

/// `F` names a file.
pub(super) struct Holders<F> {
    by_file: BTreeMap<F, BTreeSet<ProjectionId>>,
    fetches: usize,
}

impl<F: Ord> Holders<F> {
    pub fn new() -> Self {
        Self { by_file: BTreeMap::new(), fetches: 0 }
    }

    /// Which of `peers` to ask first. The `owner` has every file.
    pub fn choose(
        &mut self,
        file: &F,
        owner: Option<ProjectionId>,
        peers: impl Iterator<Item = ProjectionId>,
    ) -> Option<ProjectionId> {
        let known = self.by_file.get(file);
        let (holders, others): (Vec<_>, Vec<_>) = peers
            .partition(|peer| owner == Some(*peer) || known.is_some_and(|it| it.contains(peer)));
        self.fetches += 1;
        let guesses = self.fetches / FETCHES_FOR_EACH_GUESS;
        let is_guess = self.fetches.is_multiple_of(FETCHES_FOR_EACH_GUESS) && !others.is_empty();
        let (among, turn) =
            if is_guess { (others, guesses) } else { (holders, self.fetches - guesses) };
        among.get(turn.checked_rem(among.len())?).copied()
    }

    pub fn note(&mut self, file: F, peer: ProjectionId, has_answered: bool) {
        if self.by_file.len() >= MOST_FILES {
            self.by_file.clear();
        }
        if has_answered {
            self.by_file.entry(file).or_default().insert(peer);
        } else if let Some(known) = self.by_file.get_mut(&file) {
            known.remove(&peer);
        }
    }

    /// Some peer has sent wrong bytes of this file.
    pub fn forget(&mut self, file: &F) {
        self.by_file.remove(file);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FETCHES: usize = 3200;

    /// How many fetches of one file each of twelve peers answers, and how many questions are in vain.
    /// Peer 0 is the owner.
    fn spread(has: impl Fn(u16, usize) -> bool) -> ([usize; 12], usize) {
        let (mut holders, mut answered, mut in_vain) = (Holders::new(), [0; 12], 0);
        for fetch in 0..FETCHES {
            let peer =
                holders.choose(&(), Some(ProjectionId(0)), (0..12).map(ProjectionId)).unwrap();
            let has_it = peer.0 == 0 || has(peer.0, fetch);
            holders.note((), peer, has_it);
            answered[if has_it { peer.index() } else { 0 }] += 1;
            in_vain += usize::from(!has_it);
        }
        (answered, in_vain)
    }

    #[test]
    fn fetches_spread_over_the_peers_that_have_the_file() {
        let (answered, _) = spread(|peer, _| peer < 4);
        let is_fair = |&count: &usize| (FETCHES / 5..FETCHES / 3).contains(&count);
        assert!(answered[..4].iter().all(is_fair), "{answered:?}");
    }

    #[test]
    fn peers_that_have_little_or_nothing_cost_few_questions() {
        for every in [2, 5, usize::MAX] {
            let (_, in_vain) = spread(|peer, fetch| (fetch / 3 + usize::from(peer)) % every == 0);
            assert!(in_vain <= FETCHES / FETCHES_FOR_EACH_GUESS, "{in_vain} with one in {every}");
        }
    }
}
