//! Deciding that a live leader is too slow to keep.
//!
//! A follower complains when its round trip to the leader is clearly longer than the best
//! follower's to a quorum. The leader is left only when a quorum complains. That happens just when
//! it has too few quick followers to commit with, and never when a quorum would need it anyway.
//! The followers decide because a slow leader's own word would wait in its queue.
//!
//! Under overload every leader is slow. So each change is on trial until it is seen to have helped,
//! and meanwhile slowness is put down to the load, unless the load has fallen.

use std::time::Duration;

use daybook_format::probe::{planted, reached};
use daybook_format::{LogId, Position, Time};

use crate::core::Core;
use crate::core::is_clearly_slower;

/// A leader must be slow for this many pings before a follower complains.
const PINGS_TO_COMPLAIN: u32 = 10;
/// Long enough to measure the load, and for a deposed leader's queues to empty.
const SPELL: Duration = Duration::from_secs(1);
/// A change that never proves itself is forgotten after this long, and another may be tried.
const LONGEST_TRIAL: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub struct Slowness {
    /// How the leader has been, since when, and the commit point then.
    spell: Option<Spell>,
    complaint: Option<Complaint>,
    trial: Option<Trial>,
    /// Recent changes for which no machine was shown to be at fault. Noise alone can depose a
    /// leader and let the next one pass its trial, so each triples the pause before another.
    doubtful: u32,
    resting_until: Time,
}

/// Entries committed in a second.
type Load = u64;

#[derive(Clone, Copy, Debug)]
struct Spell {
    is_slow: bool,
    from: Time,
    commit: Position,
}

#[derive(Clone, Copy, Debug)]
struct Complaint {
    leader: LogId,
    load: Load,
}

#[derive(Clone, Copy, Debug)]
struct Trial {
    deposed: LogId,
    began: Time,
    /// The load under which `deposed` was slow. It was measured for only a moment, while its
    /// queues filled, so it may be far above what any leader could go on carrying.
    load: Load,
    /// Whether `deposed` has been slow ever since, with no leading to do.
    stays_slow: bool,
}

impl Slowness {
    pub fn is_complaining(&self) -> bool {
        self.complaint.is_some()
    }

    /// Judges `leader`, which may be this replica. Returns whether a quorum has just left it.
    pub fn advance(&mut self, core: &mut Core, leader: LogId) -> bool {
        let was_complaining = self.is_complaining();
        self.review_trial(core, leader);
        self.judge(core, leader);
        if self.is_complaining() != was_complaining {
            core.latencies.hurry();
        }
        let own = self.complaint.map(|_| core.member());
        let is_left =
            core.is_quorum(core.latencies.complainants(core.now.time, core.term()).chain(own));
        is_left && self.begin_trial(core, leader)
    }

    /// Another follower may have been the first to see a quorum of complaints.
    pub fn end_term(&mut self, core: &Core) {
        if let Some(complaint) = self.complaint {
            self.begin_trial(core, complaint.leader);
        }
        (self.spell, self.complaint) = (None, None);
    }

    /// Returns false if one has only just begun, since its complaints are heard for a moment more.
    fn begin_trial(&mut self, core: &Core, deposed: LogId) -> bool {
        let now = core.now.time;
        if self.trial.is_some_and(|trial| now.since(trial.began) < SPELL) {
            return false;
        }
        if planted("no-trial-of-new-leader") {
            return true;
        }
        let lately = self.spell.take().map_or(0, |spell| spell.load(core));
        let load = self.complaint.map_or(lately, |complaint| complaint.load);
        self.trial = Some(Trial { deposed, began: now, load, stays_slow: true });
        let is_recent = now.since(self.resting_until) < LONGEST_TRIAL;
        self.doubtful = if is_recent { self.doubtful + 1 } else { 1 };
        self.resting_until = now + LONGEST_TRIAL.min(SPELL * 3u32.saturating_pow(self.doubtful));
        true
    }

    fn review_trial(&mut self, core: &mut Core, leader: LogId) {
        let Some(trial) = &mut self.trial else { return };
        let age = core.now.time.since(trial.began);
        trial.stays_slow &= is_slow(core, trial.deposed);
        if trial.stays_slow && trial.deposed != leader && age >= SPELL {
            reached("log-slow-machine-shown");
            core.latencies.forget_leader_gaps();
            (self.trial, self.doubtful, self.resting_until) = (None, 0, core.now.time);
        } else if age >= LONGEST_TRIAL {
            self.trial = None;
        }
    }

    fn judge(&mut self, core: &mut Core, leader: LogId) {
        let now = core.now.time;
        let is_slow = is_slow(core, leader) && !core.latencies.carries_large_entry(now);
        let fresh = Spell { is_slow, from: now, commit: core.storage.commit() };
        let spell = self.spell.filter(|spell| spell.is_slow == is_slow).unwrap_or(fresh);
        self.spell = Some(spell);
        self.complaint.take_if(|_| !is_slow);
        let length = match self.trial {
            // A long queue did not build in an instant, and it keeps the evidence waiting too.
            None => {
                let usual = core.config.timing.ping * PINGS_TO_COMPLAIN;
                let queue = core.latencies.round_trip(now, leader).unwrap_or_default();
                usual - queue.max(core.latencies.overdue(now, leader)).min(usual / 2)
            }
            Some(_) => SPELL * 2,
        };
        if now.since(spell.from) < length {
            return;
        }
        self.spell = Some(fresh);
        let load = spell.load(core);
        let is_as_loaded = |trial: &Trial| load >= trial.load / 2 && trial.deposed != leader;
        if !is_slow {
            if self.trial.take_if(|trial| load >= trial.load * 3 / 4).is_some() {
                core.latencies.forget_leader_gaps();
            }
        } else if self.trial.as_ref().is_some_and(is_as_loaded) {
            reached("log-slowness-put-down-to-load");
            self.complaint = None;
        } else {
            let may_complain = now >= self.resting_until && leader != core.config.id;
            self.complaint = may_complain.then_some(Complaint { leader, load });
        }
    }
}

impl Spell {
    fn load(self, core: &Core) -> Load {
        let millis = core.now.time.since(self.from).as_millis().max(1) as u64;
        core.storage.commit().since(self.commit).saturating_mul(1000) / millis
    }
}

/// Judges a peer by the round trip to it, and this replica by its own to a quorum.
fn is_slow(core: &Core, replica: LogId) -> bool {
    if replica == core.config.id {
        return core.latencies.is_poorly_placed();
    }
    let times = core
        .latencies
        .round_trip(core.now.time, replica)
        .zip(core.latencies.summary().best_round_trip);
    times.is_some_and(|(theirs, best)| is_clearly_slower(theirs, best))
}
