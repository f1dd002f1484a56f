//! Which replica is asked for the parts of long entries. A change loses nothing, so a slow one is
//! simply compared with the others.

use std::cmp::Reverse;
use std::time::Duration;

use daybook_format::{LogId, Time};

/// In bytes a second. A lender as quick as this is kept.
const FAIR_RATE: u64 = 8_000_000;
const TRIAL: Duration = Duration::from_millis(120);
const ROUND_TRIPS_TO_SPEED: u32 = 10;
/// All are asked whether they could lend, once in each trial that lasts this long, and as often once a
/// silence has lasted a trial.
const CALL_AFTER: Duration = Duration::from_millis(80);
const CALL_PREFERRED_EVERY: Duration = Duration::from_millis(20);
/// A replica is tried again after this many trials of others, and a follower that was about as quick, sooner.
const TRIALS_REMEMBERED: u32 = 24;
const CHEAP_TRIALS_REMEMBERED: u32 = 4;

pub(super) struct Lenders {
    first: LogId,
    current: LogId,
    /// Its link is needed for commits, so it must be twice as quick as any follower.
    pub leader: Option<LogId>,
    /// For each replica, the number and the rate of its last trial.
    results: Vec<Option<(u32, u64)>>,
    /// The one to try as soon as it answers, and when it was last called.
    preferred: Option<(LogId, Option<Time>)>,
    answered_at: Vec<Option<Time>>,
    called_at: Time,
    trials: u32,
    /// When this trial began, and the bytes since.
    trial: Option<(Time, usize)>,
}

impl Lenders {
    pub fn new(logs: u8, first: LogId) -> Self {
        let results = vec![None; logs.into()];
        let (answered_at, called_at) = (vec![None; logs.into()], Time::default());
        Self {
            first,
            current: first,
            leader: None,
            results,
            preferred: None,
            answered_at,
            called_at,
            trials: 0,
            trial: None,
        }
    }

    pub fn current(&self) -> LogId {
        self.current
    }

    /// Gives `log` a trial once it can lend, however quick the current one is, unless it has had one.
    pub fn prefer(&mut self, log: LogId) {
        self.preferred = Some((log, None));
    }

    fn untried_preferred(&mut self) -> Option<&mut (LogId, Option<Time>)> {
        self.preferred
            .take_if(|(log, _)| *log == self.current || self.results[log.index()].is_some());
        self.preferred.as_mut()
    }

    pub fn asked(&mut self, now: Time) {
        self.trial.get_or_insert((now, 0));
    }

    /// The replicas to ask now whether they could lend, after this much `silence` of the current one.
    pub fn call(&mut self, now: Time, silence: Duration) -> Vec<LogId> {
        let (tried, uncalled) = (self.tried_for(now), now.since(self.called_at));
        if (silence < TRIAL || uncalled < CALL_AFTER) && !(CALL_AFTER..=uncalled).contains(&tried) {
            let Some((log, called_at)) = self.untried_preferred() else { return Vec::new() };
            if called_at.is_some_and(|at| now.since(at) < CALL_PREFERRED_EVERY) {
                return Vec::new();
            }
            *called_at = Some(now);
            return vec![*log];
        }
        self.called_at = now;
        self.logs().filter(|&log| log != self.current).collect()
    }

    pub fn heard(&mut self, now: Time, log: LogId) {
        self.answered_at[log.index()] = Some(now);
    }

    /// Whether another has answered a call that this `silence` caused. The fault is then not in the
    /// projection's own link.
    pub fn is_outrun(&self, now: Time, silence: Duration, round_trip: Duration) -> bool {
        let since_call = silence.saturating_sub(TRIAL);
        let has_answered =
            |log: LogId| self.answered_at[log.index()].is_some_and(|at| now.since(at) < since_call);
        since_call >= CALL_AFTER / 2 + round_trip * 3
            && self.logs().any(|log| log != self.current && has_answered(log))
    }

    fn logs(&self) -> impl Iterator<Item = LogId> + use<> {
        (0..self.results.len() as u8).map(LogId)
    }

    pub fn brought(&mut self, bytes: usize) {
        self.trial.iter_mut().for_each(|trial| trial.1 += bytes);
    }

    /// How long the current one has been asked, in this trial.
    pub fn tried_for(&self, now: Time) -> Duration {
        self.trial.map_or(Duration::ZERO, |(began, _)| now.since(began))
    }

    /// Ends a trial that is over. If that changes the lender, returns the old one's rate.
    pub fn review(&mut self, now: Time, round_trip: Duration) -> Option<u64> {
        let (took, old) = (self.tried_for(now), self.current);
        let is_over = took >= TRIAL + round_trip * ROUND_TRIPS_TO_SPEED;
        let (_, bytes) = self.trial.filter(|&(_, bytes)| bytes > 0)?;
        let rate = (bytes as f64 / took.as_secs_f64()) as u64;
        if is_over {
            self.end_trial(now, rate, took);
        } else if let Some(&mut (log, _)) = self.untried_preferred()
            && self.answered_at[log.index()].is_some_and(|at| now.since(at) <= CALL_AFTER)
        {
            (self.current, self.trial) = (log, None);
        }
        (self.current != old).then_some(rate)
    }

    /// The first lender and the current one, if that is a follower and over twice as quick.
    pub fn improvement(&self, now: Time) -> Option<(LogId, LogId)> {
        let ((_, first_rate), (began, bytes)) = self.results[self.first.index()].zip(self.trial)?;
        let is_quicker =
            bytes as f64 > 2.0 * first_rate as f64 * now.since(began).max(TRIAL).as_secs_f64();
        let is_other = self.current != self.first && Some(self.current) != self.leader;
        (is_quicker && is_other && first_rate > 0).then_some((self.first, self.current))
    }

    /// The current one has brought nothing.
    pub fn pass_over(&mut self, now: Time) {
        self.end_trial(now, 0, CALL_AFTER * 2);
    }

    /// Goes on with the most promising of those that have answered `lately`.
    fn end_trial(&mut self, now: Time, rate: u64, lately: Duration) {
        (self.trials, self.trial) = (self.trials + 1, None);
        self.results[self.current.index()] = Some((self.trials, rate));
        let is_leader = |log| Some(log) == self.leader;
        if rate >= FAIR_RATE && !is_leader(self.current) {
            return;
        }
        let memory = |log, theirs: u64| match theirs * 2 > rate && !is_leader(log) {
            true => CHEAP_TRIALS_REMEMBERED,
            false => TRIALS_REMEMBERED,
        };
        let promise = |&log: &LogId| {
            let result = self.results[log.index()];
            let (trial, rate) = result
                .filter(|&(trial, theirs)| self.trials - trial < memory(log, theirs))
                .unwrap_or((0, FAIR_RATE));
            let turn = log.0.wrapping_sub(self.current.0);
            (rate.min(FAIR_RATE) >> u32::from(is_leader(log)), Reverse((trial, turn)))
        };
        let is_there =
            |log: LogId| self.answered_at[log.index()].is_some_and(|at| now.since(at) <= lately);
        let logs = self.logs().filter(|&log| log == self.current || is_there(log));
        self.current = logs.max_by_key(promise).expect("there is a replica");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Who lends in each of the first trials, given each one's bytes a second. The last leads.
    fn turns(rates: [usize; 3], count: u64) -> Vec<u8> {
        let mut lenders = Lenders { leader: Some(LogId(2)), ..Lenders::new(3, LogId(0)) };
        Vec::from_iter((0..count).map(|second| {
            let log = lenders.current();
            lenders.asked(Time(second * 1_000_000));
            lenders.brought(rates[log.index()]);
            let end = Time((second + 1) * 1_000_000);
            lenders.logs().for_each(|log| lenders.heard(end, log));
            match rates[log.index()] {
                0 => lenders.pass_over(end),
                _ => _ = lenders.review(end, Duration::ZERO),
            }
            log.0
        }))
    }

    #[test]
    fn it_settles_on_the_quickest_and_spares_the_leader() {
        assert_eq!(turns([9_000_000, 90_000_000, 0], 3), [0, 0, 0]);
        assert_eq!(turns([400_000, 9_000_000, 90_000_000], 4), [0, 1, 1, 1]);
        assert_eq!(turns([50_000, 40_000, 60_000], 5), [0, 1, 2, 0, 0]);
        assert_eq!(turns([50_000, 0, 900_000], 5), [0, 1, 2, 2, 2]);
    }

    #[test]
    fn a_quick_lender_is_left_for_the_preferred_one_once_that_answers() {
        let mut lenders = Lenders::new(5, LogId(0));
        lenders.prefer(LogId(3));
        lenders.asked(Time(0));
        lenders.brought(50 << 20);
        let calls = [0, 10, 20].map(|ms| lenders.call(Time(ms * 1000), Duration::ZERO));
        assert_eq!(calls, [vec![LogId(3)], vec![], vec![LogId(3)]]);
        assert_eq!(lenders.review(Time(30_000), Duration::ZERO), None);
        lenders.heard(Time(40_000), LogId(3));
        assert!(lenders.review(Time(40_000), Duration::ZERO).is_some());
        assert_eq!(lenders.current(), LogId(3));

        // It proves slow, and gets no second trial for being preferred.
        for (from, to, bytes) in [(40_000, 200_000, 1000), (200_000, 210_000, 50 << 20)] {
            lenders.asked(Time(from));
            lenders.brought(bytes);
            [0, 3].into_iter().for_each(|log| lenders.heard(Time(to), LogId(log)));
            lenders.review(Time(to), Duration::ZERO);
            assert_eq!(lenders.current(), LogId(0));
        }
    }

    #[test]
    fn a_replica_that_has_not_just_answered_is_not_tried() {
        let mut lenders = Lenders::new(5, LogId(0));
        lenders.heard(Time(0), LogId(1));
        lenders.heard(Time(900_000), LogId(3));
        lenders.pass_over(Time(1_000_000));
        assert_eq!(lenders.current(), LogId(3));
    }

    #[test]
    fn the_others_are_tried_again_in_time_and_at_once_if_all_are_silent() {
        assert_eq!(turns([50_000, 0, 0], 28)[24..], [0, 0, 1, 2]);
        assert_eq!(turns([0; 3], 7), [0, 1, 2, 0, 1, 2, 0]);
    }
}
