//! Drawing up an excuse, and refusing one that is known to be false.
//!
//! No replica can tell a reboot from an old copy of its disk, so the operator has to say that there
//! is none. Everything that can be checked is checked here, for the command and the simulator alike.

use std::collections::BTreeMap;

use daybook_format::excuse::{Excuse, ExcuseId, Vouched};
use daybook_format::probe::planted;
use daybook_format::witness::Life;
use daybook_format::{Hash, Incarnation, LogId, Position, Term, Tip};
use serde::{Deserialize, Serialize};

use crate::core::Core;

/// What a running replica says of its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub incarnation: Incarnation,
    /// Of the witness beside it. Its driver fills this in.
    pub life: Option<Life>,
    pub last_term: Term,
    pub last: Tip,
    /// Whether its log has an entry after the genesis, which shows that there has been a leader.
    pub has_been_led: bool,
    /// Its disk is blank, or is known to have lost entries that it has not yet got back.
    pub has_forgotten: bool,
    /// It has dropped a bad last write, which it may have acknowledged, and has not caught up since.
    /// Its driver adds the witness's ring to this.
    pub has_dropped_end: bool,
    /// An open stream names a ring that its witness has lost. Its driver fills this in.
    pub has_lost_ring: bool,
    /// Its hashes at the positions that were asked for, as far as it has them in memory.
    pub tips: Vec<Tip>,
}

/// Something outside the vouched replicas that shows a position to have committed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sighting {
    /// Such as a projection's name.
    pub by: String,
    pub position: Position,
    pub hash: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsafeExcuse {
    #[error(
        "only a minority of the log replicas can be excused, which is {most} of {replicas}. The \
         others may lack acknowledged writes"
    )]
    TooMany { most: usize, replicas: usize },
    /// A disk that missed the first election is taken for a blank one from then on.
    #[error(
        "none of the other log replicas has seen a leader, and a cluster's first one needs them all"
    )]
    NeverLed,
    #[error("{0} is not excused, and takes no part. Start it, or excuse it too")]
    Silent(LogId),
    #[error(
        "{0} has an empty or old disk, so an acknowledged write may be only on the excused \
         replicas. Start one of those, or put that disk's data back"
    )]
    Forgotten(LogId),
    #[error(
        "{by} has reached position {position}, but the most complete log of the other replicas, \
         {best}'s, ends at {last}. So one of their disks is old, and acknowledged writes would be lost"
    )]
    Beyond { by: String, position: Position, best: LogId, last: Position },
    #[error(
        "{by} has another entry at position {position} than {best}, whose log is the most complete \
         of the other replicas'. So one of their disks is old, and acknowledged writes would be lost"
    )]
    Contradicted { by: String, position: Position, best: LogId },
    #[error(
        "the last write to the log or the records of reads was unreadable on {names}, and has been \
         dropped. If a power cut tore it, it was never acknowledged. But if the disk damaged it \
         later, the excused replicas may have the only copy, and the two cases look the same. Start \
         an excused replica if you can. Otherwise add `--accept-torn {names}`, by which you accept \
         that the acknowledged writes or records of reads in that last write may be lost for good",
        names = Vec::from_iter(.0.iter().map(LogId::to_string)).join(",")
    )]
    DroppedEnd(Vec<LogId>),
}

/// Why a replica has not taken an excuse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExcuseRefused {
    #[error("it has restarted since it was asked about its disk")]
    Restarted,
    #[error("the excuse is not of a minority of this cluster's log replicas")]
    Malformed,
}

impl UnsafeExcuse {
    /// Returns how many of the other replicas' disks may have forgotten.
    pub fn check_count(excused: usize, replicas: usize) -> Result<usize, Self> {
        let most = (replicas - 1) / 2;
        most.checked_sub(excused).ok_or(Self::TooMany { most, replicas })
    }
}

impl Account {
    pub(crate) fn of(core: &Core, positions: &[Position]) -> Self {
        let (storage, incarnation) = (&core.storage, core.me.incarnation);
        Self {
            incarnation,
            life: None,
            last_term: storage.last_term,
            last: storage.last(),
            has_been_led: storage.founded_at().is_some_and(|at| at < storage.last().position),
            has_forgotten: core.has_forgotten(),
            has_dropped_end: core.has_dropped_end(),
            has_lost_ring: false,
            tips: positions.iter().filter_map(|&it| storage.tail.tip_at(it)).collect(),
        }
    }
}

/// The excuse of `excused`, among so many `replicas`. Gather the sightings first, and then the
/// accounts of the others, at the sightings' positions. The operator states that the bad last writes
/// of the replicas in `torn` were never acknowledged.
pub fn draw_up_excuse(
    id: ExcuseId,
    replicas: usize,
    excused: &[LogId],
    torn: &[LogId],
    accounts: &BTreeMap<LogId, Account>,
    sightings: &[Sighting],
) -> Result<Excuse, UnsafeExcuse> {
    let ids = (0..replicas as u8).map(LogId);
    let others: Vec<_> = ids.clone().filter(|id| !excused.contains(id)).collect();
    let spare = UnsafeExcuse::check_count(replicas - others.len(), replicas)?;
    let account = |&id| Ok((id, accounts.get(&id).ok_or(UnsafeExcuse::Silent(id))?));
    let others = others.iter().map(account).collect::<Result<BTreeMap<_, _>, _>>()?;
    let best = others.iter().max_by_key(|(_, it)| (it.last_term, it.last.position));
    let (&best, account) = best.expect("a majority is not excused");
    if !account.has_been_led {
        return Err(UnsafeExcuse::NeverLed);
    }
    if !planted("excuse-is-false") {
        if let Some((&id, _)) = others.iter().filter(|(_, it)| it.has_forgotten).nth(spare) {
            return Err(UnsafeExcuse::Forgotten(id));
        }
        sightings.iter().try_for_each(|sighting| sighting.check(best, account))?;
    }
    // This comes last, so that nobody is asked to accept a risk and then refused anyway.
    let dropped = others.iter().filter(|(_, it)| it.has_dropped_end).map(|(&id, _)| id);
    let (torn, unexplained): (Vec<_>, Vec<_>) = dropped.partition(|id| torn.contains(id));
    let is_doubtful = |(id, it): &(&LogId, &&Account)| {
        it.has_forgotten || it.has_lost_ring || unexplained.contains(id)
    };
    if !unexplained.is_empty() && others.iter().filter(is_doubtful).count() > spare {
        return Err(UnsafeExcuse::DroppedEnd(unexplained));
    }
    let vouch = |it: &&Account| Vouched { incarnation: it.incarnation, life: it.life };
    let replicas = ids.map(|id| others.get(&id).map(vouch)).collect();
    Ok(Excuse { id, replicas, best: account.last, torn })
}

impl Sighting {
    fn check(&self, best: LogId, account: &Account) -> Result<(), UnsafeExcuse> {
        let (by, position, last) = (self.by.clone(), self.position, account.last.position);
        let own = account.tips.iter().find(|tip| tip.position == position);
        match own.zip(self.hash) {
            _ if position > last => Err(UnsafeExcuse::Beyond { by, position, best, last }),
            Some((own, hash)) if own.hash != hash => {
                Err(UnsafeExcuse::Contradicted { by, position, best })
            }
            _ => Ok(()),
        }
    }
}
