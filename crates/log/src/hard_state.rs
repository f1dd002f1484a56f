//! What a replica has promised, and the marker that lets a restarted process keep its word.
//!
//! The marker lives outside the data folder, in memory that outlives the process but not the
//! boot. So it cannot be rolled back with the disk, and it shows when the disk has been.

use std::sync::Arc;

use daybook_disk::{Disk, File};
use daybook_format::probe::reached;
use daybook_format::{ClusterId, Incarnation, LogId, Position, Term, Tip};
use serde::{Deserialize, Serialize};

use crate::storage::Storage;
use crate::storage::segment::open_if_present;
use crate::storage::vote::Vote;
use crate::{Config, LogError, record};

pub const FILE: &str = "marker";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    pub vote: Vote,
    pub incarnation: Incarnation,
    /// Invariant: once true, it stays true for this incarnation.
    pub confirmed: bool,
    /// The last incarnation entry that a leader has announced, with that leader's term. This
    /// incarnation stays unconfirmed until its disk holds it.
    pub must_hold: (Term, Position),
    /// Such an entry, if a majority had it and this disk does not yet. The replica votes as if it did.
    /// Invariant: at most `must_hold`.
    #[serde(skip)]
    pub pledge: Option<(Term, Position)>,
    /// Whether the disk is known to have been empty or old in this boot, and has not been confirmed
    /// since. It takes no part in consensus, and only stops an operator from vouching for the disk.
    #[serde(skip)]
    pub has_forgotten: bool,
}

impl HardState {
    pub fn unconfirmed(vote: Vote, incarnation: Incarnation) -> Self {
        let (must_hold, pledge) = Default::default();
        Self { vote, incarnation, confirmed: false, must_hold, pledge, has_forgotten: false }
    }

    pub fn forgetful(vote: Vote, incarnation: Incarnation) -> Self {
        Self { has_forgotten: true, ..Self::unconfirmed(vote, incarnation) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Contents {
    owner: (ClusterId, LogId, u128),
    hard_state: HardState,
    durable: Tip,
}

impl Contents {
    /// Stands where 0.5.0 expects the cluster's id. That release would not keep a pledge, so it
    /// must take this marker for another's, and start unconfirmed.
    const PLEDGED: [u8; 16] = *b"daybook pledged ";

    fn encode(&self) -> Vec<u8> {
        match self.hard_state.pledge {
            Some(pledge) => record::encode(&(Self::PLEDGED, pledge, self)),
            None if self.hard_state.has_forgotten => record::encode(&(self, true)),
            None => record::encode(self),
        }
    }

    fn decode(bytes: &[u8]) -> Result<Option<Self>, LogError> {
        match record::decode::<([u8; 16], _, Self)>(bytes, FILE)? {
            Some((Self::PLEDGED, pledge, mut contents)) => {
                contents.hard_state.pledge = Some(pledge);
                Ok(Some(contents))
            }
            _ => match record::decode::<(Self, bool)>(bytes, FILE)? {
                Some((mut contents, has_forgotten)) => {
                    contents.hard_state.has_forgotten = has_forgotten;
                    Ok(Some(contents))
                }
                None => record::decode(bytes, FILE),
            },
        }
    }
}

#[derive(Debug)]
pub struct Marker {
    file: Arc<dyn File>,
    owner: (ClusterId, LogId, u128),
    is_lone: bool,
    written: Option<Contents>,
}

impl Marker {
    pub fn open(disk: &dyn Disk, config: &Config) -> Result<Self, LogError> {
        let owner = (config.cluster, config.id, config.boot);
        let bytes = disk.read(FILE).map_err(LogError::io("read", FILE))?.unwrap_or_default();
        let written = Contents::decode(&bytes)?.filter(|it| it.owner == owner);
        let file = open_if_present(disk, FILE)?.map_or_else(|| disk.create(FILE), Ok);
        let file = file.map_err(LogError::io("create", FILE))?;
        Ok(Self { file, owner, is_lone: config.replicas == 1, written })
    }

    /// The last process's, which is as late as any that it acted on.
    pub fn vote(&self) -> Option<Vote> {
        self.written.map(|it| it.hard_state.vote)
    }

    /// The last process's hard state, if the disk has all that it had. Otherwise a new
    /// incarnation's. `vote` is the one on disk.
    ///
    /// A lone replica has nobody to give it back what it has lost, so it must not go on.
    pub fn resume(
        &self,
        storage: &Storage,
        vote: Vote,
        fresh: Incarnation,
    ) -> Result<HardState, LogError> {
        let Some(Contents { hard_state, durable, .. }) = self.written else {
            return Ok(HardState::unconfirmed(vote, fresh));
        };
        // Whatever it had below the floor, the floor stands for all of that which committed.
        let has_entries = durable.position < storage.floor_tip().position
            || match storage.read_now(durable.position, durable.position) {
                Err(error @ LogError::Io { .. }) if self.is_lone => return Err(error),
                found => found.is_ok_and(|found| found.after == durable),
            };
        if has_entries && hard_state.vote >= vote {
            reached("log-vouched-by-marker");
            return Ok(hard_state);
        }
        reached("log-disk-behind-marker");
        if self.is_lone && !has_entries {
            return Err(LogError::Forgotten { had: durable.position });
        }
        Ok(HardState::forgetful(vote.max(hard_state.vote), fresh))
    }

    /// Must come before any message or commit that depends on these values is seen.
    pub fn write(&mut self, hard_state: HardState, durable: Tip) -> Result<(), LogError> {
        let contents = Contents { owner: self.owner, hard_state, durable };
        if self.written != Some(contents) {
            self.file.write_at(0, &contents.encode()).map_err(LogError::io("write", FILE))?;
            self.written = Some(contents);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_release_takes_a_marker_for_its_own_unless_it_has_a_pledge() {
        type Fifth = ((ClusterId, LogId, u128), (Vote, Incarnation, bool, (Term, Position)), Tip);
        let owner = (ClusterId([7; 16]), LogId(1), 9);
        let pledged = Some((Term(3), Position::new(40)));
        for (pledge, has_forgotten) in [(None, false), (None, true), (pledged, false)] {
            let plain = HardState::unconfirmed(Vote::default(), Incarnation(5));
            let hard_state = HardState { pledge, has_forgotten, ..plain };
            let contents = Contents { owner, hard_state, durable: Tip::ORIGIN.extend(b"entry") };
            let bytes = contents.encode();
            assert_eq!(Contents::decode(&bytes).unwrap(), Some(contents));
            let own = record::decode::<Fifth>(&bytes, FILE).unwrap().filter(|it| it.0 == owner);
            assert_eq!(own.map(|it| it.2), pledge.is_none().then_some(contents.durable));
        }
    }
}
