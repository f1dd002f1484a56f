//! Deciding that a live leader is too slow to keep.
//!
//! A follower complains when its round trip to the leader is clearly longer than the best
//! follower's to a quorum. The leader is left only when a quorum complains. That happens just when
//! it has too few quick followers to commit with, and never when a quorum would need it anyway.
//! The followers decide because a slow leader's own word would wait in its queue.
//!
//! Under overload every leader is slow. So slowness is a fault only under a load that has just been
//! carried well. Under a greater one it must last, and then one change is tried.
//!
//! Long messages delay pings on any link, so they excuse a leader. But a link that they keep full
//! may be the leader's own, and then a change is tried too. One batch may fill it for any time, so
//! that is judged by the leader's [`Pace`].

use std::mem::replace;
use std::time::Duration;

use bytes::Bytes;
use daybook_format::probe::{planted, reached};
use daybook_format::{LogId, Time};

use super::pace::Pace;
use crate::core::Core;
use crate::core::is_clearly_slower;
use crate::message::Append;

/// A leader must be slow for this many pings before a follower complains.
const PINGS_TO_COMPLAIN: u32 = 10;
/// Long enough to measure the load, and for a deposed leader's queues to empty.
const SPELL: Duration = Duration::from_secs(2);
/// A change for which no machine was shown to be at fault is remembered for this long.
const DOUBT: Duration = Duration::from_secs(600);
/// A rise of less than this should trouble no sound machine.
const SLIGHT_LOAD: Load = 1 << 20;
/// A link that brings no slow message for this long has room to spare.
const LULL: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub struct Slowness {
    spell: Option<Spell>,
    /// The leader that this replica finds too slow.
    complaint: Option<LogId>,
    carried: Carried,
    change: Option<Change>,
    /// Recent changes for which no machine was shown to be at fault. Noise alone can depose a
    /// leader, so each triples the pause before another.
    doubtful: u32,
    resting_until: Time,
    /// From when and until when the leader's messages have been arriving with no lull.
    full_link: Option<(Time, Time)>,
    /// When there was last a sure sign of a large entry.
    large_entry_at: Time,
    pace: Pace,
    /// Until then it complains of a leader whose batches have always crawled. It begins as one
    /// ends, so that no entry has to cross twice if every link is as slow.
    trial_until: Time,
    next_trial: Time,
}

/// Bytes of entries committed in a second.
type Load = u64;

/// What leaders have carried for a whole spell, since the last change.
#[derive(Clone, Copy, Debug, Default)]
enum Carried {
    #[default]
    Nothing,
    /// The first spell's load, if the leader was slow in every one.
    Slowly(Load),
    /// That of the last spell in which the leader was never slow.
    Well(Load),
}

/// A time in which the leader has been slow throughout, or never.
#[derive(Clone, Copy, Debug)]
struct Spell {
    is_slow: bool,
    from: Time,
    committed_bytes: u64,
}

/// A change of leader in the last [`SPELL`].
#[derive(Clone, Copy, Debug)]
struct Change {
    deposed: LogId,
    at: Time,
    /// Whether `deposed` has been slow ever since, with no leading to do.
    stays_slow: bool,
}

impl Slowness {
    pub fn is_complaining(&self) -> bool {
        self.complaint.is_some()
    }

    /// Part of a message of `bytes` has come from the leader.
    pub fn hear_bytes(&mut self, core: &mut Core, bytes: usize) {
        let now = core.now.time;
        if bytes >= long_bytes(core) {
            core.latencies.expect_slow_message(now);
            self.pace.hear_bytes(now, bytes);
        }
        self.full_link = Some((self.full_since(now).unwrap_or(now), now));
    }

    pub fn hear_append(&mut self, core: &Core, append: &Append) {
        let (now, piece) = (core.now.time, &append.piece);
        let end = append.piece_offset.saturating_add(piece.len_bytes());
        if append.batch_bytes >= long_bytes(core) {
            let packed = if piece.awaits_packing() { None } else { piece.packed() };
            let share = end as f64 / append.batch_bytes as f64;
            self.pace.hear_piece(now, packed.map_or(piece.len_bytes(), Bytes::len), share);
        }
        let is_last = end >= append.batch_bytes;
        let keeps_crawling = is_last && self.pace.end_batch(now, long_bytes(core));
        let has_rival = core.latencies.summary().best_round_trip.is_some();
        if keeps_crawling && has_rival && self.doubtful == 0 && now >= self.next_trial {
            self.trial_until = now + SPELL;
        }
    }

    fn full_since(&self, now: Time) -> Option<Time> {
        self.full_link.filter(|&(_, last)| now.since(last) < LULL).map(|(since, _)| since)
    }

    /// Every link may be as slow, so each doubtful change triples the time that one may be full.
    fn has_stayed_full(&self, now: Time) -> bool {
        let longest = SPELL.saturating_mul(3u32.saturating_pow(self.doubtful));
        self.full_since(now)
            .is_some_and(|since| now.since(since.max(self.large_entry_at)) >= longest)
    }

    fn finds_slow(&mut self, core: &Core, leader: LogId) -> bool {
        let (now, latencies) = (core.now.time, &core.latencies);
        if latencies.is_sure_of_large_entry(now) {
            self.large_entry_at = now;
        }
        // Doubt does not lengthen this: if every link is as slow, the next leader has no pace to fall from.
        if self.pace.has_fallen(now)
            && self.full_since(now).is_some_and(|it| now.since(it) >= SPELL)
        {
            let is_late = |best| is_clearly_slower(latencies.overdue(now, leader), best);
            return latencies.summary().best_round_trip.is_some_and(is_late)
                || is_slow(core, leader);
        }
        let is_excused = latencies.carries_large_entry(now) && !self.has_stayed_full(now);
        !is_excused && is_slow(core, leader)
    }

    /// Judges `leader`, which may be this replica. Returns whether a quorum has just left it.
    pub fn advance(&mut self, core: &mut Core, leader: LogId) -> bool {
        let was_complaining = self.is_complaining();
        self.review_change(core, leader);
        self.judge(core, leader);
        if core.now.time < self.trial_until {
            self.complaint = Some(leader);
        }
        if self.is_complaining() != was_complaining {
            core.latencies.hurry();
        }
        let own = self.complaint.map(|_| core.member());
        let is_left =
            core.is_quorum(core.latencies.complainants(core.now.time, core.term()).chain(own));
        is_left && self.note_change(core, leader)
    }

    /// Another follower may have been the first to see a quorum of complaints.
    pub fn end_term(&mut self, core: &Core) {
        if let Some(leader) = self.complaint {
            self.note_change(core, leader);
        }
        (self.spell, self.complaint, self.full_link) = (None, None, None);
        (self.pace, self.trial_until) = Default::default();
    }

    /// Returns false if one has only just been made, since its complaints are heard for a moment more.
    fn note_change(&mut self, core: &Core, deposed: LogId) -> bool {
        let now = core.now.time;
        if self.change.is_some() {
            return false;
        }
        if planted("no-trial-of-new-leader") {
            return true;
        }
        if now < self.trial_until {
            self.next_trial = now + DOUBT;
        }
        self.change = Some(Change { deposed, at: now, stays_slow: true });
        (self.spell, self.carried) = (None, Carried::Nothing);
        self.doubtful += 1;
        self.resting_until = now + DOUBT.min(SPELL / 2 * 3u32.saturating_pow(self.doubtful));
        true
    }

    fn review_change(&mut self, core: &mut Core, leader: LogId) {
        let now = core.now.time;
        if now.since(self.resting_until) >= DOUBT {
            self.doubtful = 0;
        }
        let Some(change) = &mut self.change else { return };
        change.stays_slow &= change.deposed != leader && is_slow(core, change.deposed);
        if self.change.take_if(|it| now.since(it.at) >= SPELL).is_some_and(|it| it.stays_slow) {
            reached("log-slow-machine-shown");
            core.latencies.forget_leader_gaps();
            (self.doubtful, self.resting_until) = (0, now);
        }
    }

    fn judge(&mut self, core: &mut Core, leader: LogId) {
        let now = core.now.time;
        let is_slow = self.finds_slow(core, leader);
        let fresh = Spell { is_slow, from: now, committed_bytes: core.storage.write_rate.bytes };
        let spell = self.spell.filter(|spell| spell.is_slow == is_slow).unwrap_or(fresh);
        let (length, load) = (now.since(spell.from), spell.load(fresh));
        let is_whole = length >= SPELL;
        self.spell = Some(if is_whole { fresh } else { spell });
        if !is_slow {
            self.complaint = None;
            let before = is_whole.then(|| replace(&mut self.carried, Carried::Well(load)));
            if matches!(before, Some(Carried::Nothing)) && self.doubtful > 0 {
                core.latencies.forget_leader_gaps();
            }
            return;
        }
        let is_first = self.doubtful == 0;
        let slight = if is_first { SLIGHT_LOAD } else { 0 };
        let is_fault = match self.carried {
            Carried::Well(usual) => load <= usual / 4 * 5 + slight,
            Carried::Slowly(heavy) => is_whole && load < heavy / 2,
            Carried::Nothing => load < slight,
        };
        if (is_fault && length >= notice(core, leader)) || (is_first && is_whole) {
            let may_complain = now >= self.resting_until && leader != core.config.id;
            self.complaint = may_complain.then_some(leader);
        } else if is_whole {
            reached("log-slowness-put-down-to-load");
            if let Carried::Nothing = self.carried {
                self.carried = Carried::Slowly(load);
            }
        }
    }
}

impl Spell {
    fn load(self, until: Self) -> Load {
        let millis = until.from.since(self.from).as_millis().max(1) as u64;
        (until.committed_bytes - self.committed_bytes).saturating_mul(1000) / millis
    }
}

/// A message of this size can delay pings on a sound link.
fn long_bytes(core: &Core) -> usize {
    core.config.sizes.message_bytes / 4
}

/// How long a fault must last. A long queue did not build in an instant, and it keeps the evidence
/// waiting too.
fn notice(core: &Core, leader: LogId) -> Duration {
    let (now, usual) = (core.now.time, core.config.timing.ping * PINGS_TO_COMPLAIN);
    let queue = core.latencies.round_trip(now, leader).unwrap_or_default();
    usual - queue.max(core.latencies.overdue(now, leader)).min(usual / 2)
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
