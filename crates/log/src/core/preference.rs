//! Moving the lead to a site that the operator prefers.
//!
//! It is the last reason to move the lead, and undoes none of the others. The heir must reach all that
//! the leader does, and be placed well enough that its followers would keep it. It must have been so
//! for a long time, and for longer each time that a preferred replica has lost the lead again.
//!
//! The move is an ordinary handover, so wrong ranks cost time and nothing else.

use std::time::Duration;

use daybook_format::probe::planted;
use daybook_format::protocol::{FromLog, Leadership};
use daybook_format::{LogId, Term, Time};

use super::{Core, Latencies};
use crate::MAX_REPLICAS;

/// A replica may seem slow or out of reach for this long, and keep its record. Followers would
/// bear with a leader for as long.
const LAPSE: Duration = Duration::from_millis(200);
/// Well within the life of an answer.
const ASK_EVERY: Duration = Duration::from_millis(80);
/// The wait for a healthy replica doubles at most so often.
const MOST_DOUBLINGS: u32 = 4;
/// Setbacks are forgotten after this many of the shortest waits without one.
const WAITS_REMEMBERED: u32 = 40;

/// Each replica's place in the order of preference. The lowest is best, and by default all are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ranks([u8; MAX_REPLICAS]);

impl Ranks {
    /// `sites` has each replica's, in order. Those in none of the `preferred` sites come last.
    pub fn new<S: PartialEq>(sites: impl IntoIterator<Item = Option<S>>, preferred: &[S]) -> Self {
        let mut ranks = Self::default();
        for (rank, site) in ranks.0.iter_mut().zip(sites) {
            let place = preferred.iter().position(|it| Some(it) == site.as_ref());
            *rank = place.unwrap_or(preferred.len()).try_into().unwrap_or(u8::MAX);
        }
        ranks
    }

    pub fn of(self, replica: LogId) -> u8 {
        self.0[replica.index()]
    }
}

/// A time throughout which a replica could have led as well as this one does.
#[derive(Clone, Copy, Debug)]
struct Health {
    since: Time,
    until: Time,
}

#[derive(Debug, Default)]
pub struct Preference {
    ranks: Ranks,
    /// The last leader that this replica knew of.
    led: Option<(Term, LogId)>,
    /// How often the lead has lately gone to a worse rank, or failed to go to a better one, and when
    /// last. Every replica counts the former, since any of them may be the one to lead next.
    setbacks: (u32, Time),
    /// By replica, in this term of this replica's.
    health: [Option<Health>; MAX_REPLICAS],
    /// It has chosen an heir in this term.
    has_tried: bool,
    /// When it may next ask the projections which replicas they reach.
    ask_due: Time,
}

impl Preference {
    pub fn ranks(&self) -> Ranks {
        self.ranks
    }

    /// Every replica calls it at each step.
    pub fn observe(core: &mut Core, ranks: Ranks, Leadership { term, leader }: Leadership) {
        let this = &mut core.latencies.preference;
        if ranks != this.ranks {
            *this = Self { ranks, led: this.led, ..Self::default() };
        }
        let Some(leader) = leader.filter(|&it| this.led != Some((term, it))) else { return };
        let last = this.led.replace((term, leader));
        (this.health, this.has_tried) = Default::default();
        if last.is_some_and(|(_, last)| this.ranks.of(last) < this.ranks.of(leader)) {
            Self::note_setback(core);
        }
    }

    fn note_setback(core: &mut Core) {
        core.latencies.preference.setbacks = (Self::setbacks(core) + 1, core.now.time);
    }

    fn setbacks(core: &Core) -> u32 {
        let (count, at) = core.latencies.preference.setbacks;
        let memory = core.config.timing.preference * WAITS_REMEMBERED;
        if core.now.time.since(at) < memory { count } else { 0 }
    }

    /// How long an heir must have been healthy. One outage is no reason for distrust.
    fn wait(core: &Core) -> Duration {
        let doublings = Self::setbacks(core).saturating_sub(1).min(MOST_DOUBLINGS);
        let doublings = if planted("site-wait-never-grows") { 0 } else { doublings };
        core.config.timing.preference * (1 << doublings)
    }

    /// The leader calls it at each tick. It returns the replica to hand over to, once that is due.
    pub fn review(core: &mut Core, follows: impl Fn(LogId) -> bool) -> Option<LogId> {
        let (now, ranks, own) = (core.now.time, core.latencies.preference.ranks, core.config.id);
        let better = core.config.peers().filter(|&it| ranks.of(it) < ranks.of(own));
        better.clone().for_each(|peer| Self::examine(core, peer, follows(peer)));
        let healthy =
            better.filter_map(|it| Some((it, core.latencies.preference.health[it.index()]?)));
        // The best is waited for, so that the lead does not stop at the second best on its way.
        let (heir, health) = healthy.min_by_key(|&(it, health)| (ranks.of(it), health.since))?;
        let is_due = health.until == now && now.since(health.since) >= Self::wait(core);
        if !is_due || core.latencies.carries_large_entry(now) {
            return None;
        }
        if std::mem::replace(&mut core.latencies.preference.has_tried, true) {
            Self::note_setback(core);
        }
        core.latencies.preference.health = Default::default();
        Some(heir)
    }

    fn examine(core: &mut Core, peer: LogId, follows: bool) {
        let now = core.now.time;
        let is_sound = follows && Latencies::could_lead(core, peer);
        let is_well_placed = is_sound
            && (Latencies::is_as_well_placed(core, peer) || planted("site-heir-may-be-slow"));
        if is_well_placed && now >= core.latencies.preference.ask_due {
            core.latencies.preference.ask_due = now + ASK_EVERY;
            core.reach.asking(now).for_each(|&client| core.out.client(client, FromLog::AskReach));
        }
        let reaches_as_many = || {
            Latencies::hears_as_many(core, peer)
                && core.reach.all_served_reach(now, core.term(), peer)
        };
        let is_good = is_well_placed && (reaches_as_many() || planted("site-heir-may-reach-fewer"));
        // A large entry delays the pings and the polls that would tell.
        let is_excused = core.latencies.carries_large_entry(now);
        let health = &mut core.latencies.preference.health[peer.index()];
        if !planted("site-health-outlasts-fault") {
            health.take_if(|it| !is_sound || (now.since(it.until) >= LAPSE && !is_excused));
        }
        if is_good || (is_excused && health.is_some()) {
            health.get_or_insert(Health { since: now, until: now }).until = now;
        }
    }
}
