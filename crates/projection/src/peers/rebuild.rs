//! Deciding to copy a peer, choosing which, and installing the copy.
//!
//! A projection copies a peer when its own files are damaged, or when that is quicker than
//! replaying the log. A damaged one with no peer, or only slow ones, empties itself and replays
//! from position 1.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use daybook_format::probe::reached;
use daybook_format::{Position, ProjectionId, Time};
use daybook_store::StoreError;

use super::Standing;
use super::transfer::{Outcome, Transfer};
use crate::driver::Shared;
use crate::{Effect, PeerMessage, RebuildProgress};

const SURVEY_EVERY: Duration = Duration::from_millis(100);
/// How long a peer's answer is believed.
const STANDING_LIFE: Duration = Duration::from_millis(500);
/// Time enough for a peer that is serving to answer.
const LEAST_WAIT: Duration = Duration::from_secs(1);
/// What a copy and a replay are assumed to achieve, at best, over an ordinary link.
const COPY_BYTES_PER_SECOND: f64 = 100e6;
const REPLAY_ENTRIES_PER_SECOND: u64 = 300_000;
/// A copy that only saves time is judged after a tenth of that time, within these limits.
/// The longer one leaves room in the catch-up bound's first second.
const TRIAL: RangeInclusive<Duration> = Duration::from_millis(200)..=Duration::from_millis(700);
/// After a copy has proved slower than replaying, no other is tried for this long.
const REPLAY_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Rebuild {
    /// Set while the store is damaged: when a donor was last in sight.
    damaged: Option<Time>,
    damage_found: Time,
    surveyed: Time,
    standings: BTreeMap<ProjectionId, (Time, Standing)>,
    /// How often each donor has let a copy down. The least tried goes first.
    failures: BTreeMap<ProjectionId, u32>,
    transfer: Option<Transfer>,
    /// How long replaying would take to get as far as the transfer will.
    replay_time: Duration,
    replay_until: Time,
    /// Whether the files of unfinished copies have been removed.
    swept: bool,
}

impl Rebuild {
    pub fn progress(&self, now: Time) -> Option<RebuildProgress> {
        self.transfer.as_ref()?.progress(now)
    }

    pub fn heard(&mut self, now: Time, peer: ProjectionId, standing: Standing) {
        self.standings.insert(peer, (now, standing));
    }

    pub fn tick(&mut self, shared: &Shared, effects: &mut Vec<Effect>) -> Result<(), StoreError> {
        let now = shared.host.now();
        if self.damaged.is_none() && shared.store.damage().is_some() {
            reached("store-damage-found");
            (self.damaged, self.damage_found) = (Some(now), now);
            shared.feed.lock().suspended = true;
            shared.desk.lock().begin_repair();
        }
        if self.is_slower_than_replay(now) {
            reached("rebuild-slower-than-replay");
            self.replay_until = now + REPLAY_FOR;
            self.end_transfer(shared, true, effects);
        }
        if self.is_repair_slower_than_replay(shared, now) {
            reached("repair-slower-than-replay");
            self.replay_until = now + REPLAY_FOR;
            self.end_transfer(shared, true, effects);
            return self.replace_store(shared, || shared.store.reset());
        }
        if self.transfer.is_some() {
            return self.advance(shared, Ok(()), effects);
        }
        let (applied, commit, peers, serving) = {
            let mut desk = shared.desk.lock();
            let serving = desk.serving(Position::ORIGIN).is_some();
            (desk.view().tip().position, desk.commit(), desk.roll_call().members(), serving)
        };
        if self.damaged.is_none() && commit.since(applied) < shared.config.rebuild_backlog {
            let sweep = serving && !std::mem::replace(&mut self.swept, true);
            return if sweep { shared.store.abandon_import() } else { Ok(()) };
        }
        // A source with nothing more is about to be replaced, and copying would put that off.
        let is_source_spent = shared.gauges.lock().source_commit.is_some_and(|it| it <= applied);
        if self.damaged.is_none() && (now < self.replay_until || is_source_spent) {
            return Ok(());
        }
        self.standings.retain(|_, (heard, _)| now.since(*heard) < STANDING_LIFE);
        if now.since(self.surveyed) >= SURVEY_EVERY {
            self.surveyed = now;
            effects.extend(peers.iter().map(|&to| Effect::ToPeer(to, PeerMessage::AskStanding)));
            if let Some(donor) = self.choose_donor(shared, applied) {
                reached("rebuild-begun");
                shared.feed.lock().suspended = true;
                let copy = shared.desk.lock().number();
                self.transfer = Some(Transfer::new(donor, copy, applied, now));
                let saved = self.standings[&donor].1.durable.since(applied);
                self.replay_time = replay_time(shared, saved);
                self.swept = false;
                return self.advance(shared, Ok(()), effects);
            }
        }
        // Waiting for longer than the replay would take gains nothing.
        let wait = replay_time(shared, commit.get()).max(LEAST_WAIT).min(shared.config.donor_wait);
        match &mut self.damaged {
            Some(since) if !self.standings.is_empty() => *since = now,
            Some(since) if peers.is_empty() || now.since(*since) >= wait => {
                reached("replay-from-origin");
                return self.replace_store(shared, || shared.store.reset());
            }
            _ => {}
        }
        Ok(())
    }

    /// Whether a copy that was chosen for its speed has turned out to be the slower way.
    fn is_slower_than_replay(&self, now: Time) -> bool {
        let Some(transfer) = self.transfer.as_ref().filter(|_| self.damaged.is_none()) else {
            return false;
        };
        let spent = now.since(transfer.started);
        let left = || self.progress(now).and_then(|progress| progress.time_left);
        spent >= (self.replay_time / 10).clamp(*TRIAL.start(), *TRIAL.end())
            && spent.max(left().unwrap_or_default()) > self.replay_time
    }

    /// Whether a damaged store's copies, however many donors they have been through, have taken
    /// longer than replaying the whole log would, and this one still has longer to go.
    fn is_repair_slower_than_replay(&self, shared: &Shared, now: Time) -> bool {
        if self.damaged.is_none() || self.transfer.is_none() {
            return false;
        }
        let commit = shared.desk.lock().commit();
        let replay = replay_time(shared, commit.get());
        let left = self.progress(now).and_then(|progress| progress.time_left);
        now.since(self.damage_found) >= replay.max(shared.config.repair_trial)
            && left.is_none_or(|left| left > replay)
    }

    fn choose_donor(&self, shared: &Shared, applied: Position) -> Option<ProjectionId> {
        let helps = |peer: &Standing| {
            let saved = peer.durable.since(applied);
            let copy_seconds = peer.disk_bytes as f64 / COPY_BYTES_PER_SECOND;
            let quicker = copy_seconds < replay_time(shared, saved).as_secs_f64();
            let worthwhile = quicker && saved >= shared.config.rebuild_backlog / 2;
            // Even a damaged store is not replaced by an earlier one.
            peer.durable >= applied && (worthwhile || self.damaged.is_some())
        };
        let donors = self.standings.iter().filter(|(_, (_, standing))| helps(standing));
        // Peers that rebuild together start at different donors, and return to the same one.
        let order = |peer: &ProjectionId| {
            (self.failures.get(peer).copied(), peer.0.wrapping_sub(shared.config.id.0))
        };
        donors.map(|(peer, _)| *peer).min_by_key(order)
    }

    /// Takes a donor's message.
    pub fn hear(
        &mut self,
        shared: &Shared,
        from: ProjectionId,
        message: PeerMessage,
        effects: &mut Vec<Effect>,
    ) -> Result<(), StoreError> {
        let Some(transfer) = self.transfer.as_mut().filter(|transfer| transfer.donor == from)
        else {
            return Ok(());
        };
        let taken = match message {
            PeerMessage::Manifest { copy, manifest } if copy == transfer.copy => {
                transfer.manifest(shared, &manifest)
            }
            PeerMessage::Chunk { copy, chunk, bytes } if copy == transfer.copy => {
                transfer.chunk(shared.host.now(), chunk, &bytes)
            }
            PeerMessage::Gone { copy } if copy == transfer.copy => {
                reached("donor-gone");
                self.end_transfer(shared, true, effects);
                return Ok(());
            }
            _ => return Ok(()),
        };
        self.advance(shared, taken, effects)
    }

    fn advance(
        &mut self,
        shared: &Shared,
        so_far: Result<(), StoreError>,
        effects: &mut Vec<Effect>,
    ) -> Result<(), StoreError> {
        let Some(transfer) = &mut self.transfer else { return Ok(()) };
        let outcome = so_far.and_then(|()| transfer.advance(shared, effects));
        let (failed, result) = match outcome {
            // A full disk is no fault of the donor's: keep the copy, and wait for space.
            Ok(Outcome::Going) | Err(StoreError::DiskFull { .. }) => return Ok(()),
            Ok(Outcome::Complete(mut importer)) => {
                reached("rebuild-installed");
                (false, self.replace_store(shared, || importer.install()))
            }
            Ok(Outcome::Failed) => (true, Ok(())),
            Err(error) => (true, Err(error)),
        };
        self.end_transfer(shared, failed, effects);
        result
    }

    fn end_transfer(&mut self, shared: &Shared, failed: bool, effects: &mut Vec<Effect>) {
        if let Some(Transfer { donor, copy, .. }) = self.transfer.take() {
            effects.push(Effect::ToPeer(donor, PeerMessage::Release { copy }));
            self.standings.remove(&donor);
            if failed {
                *self.failures.entry(donor).or_default() += 1;
            }
        }
        // The donor was in sight until now, so the wait for another starts afresh.
        self.damaged = self.damaged.map(|_| shared.host.now());
        shared.feed.lock().suspended = self.damaged.is_some();
    }

    fn replace_store(
        &mut self,
        shared: &Shared,
        replace: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut feed = shared.feed.lock();
        replace()?;
        shared.desk.lock().replaced(shared.host.now(), shared.store.view());
        feed.suspended = false;
        self.damaged = None;
        Ok(())
    }
}

fn replay_time(shared: &Shared, entries: u64) -> Duration {
    let measured = Some(shared.gauges.lock().apply_rate).filter(|&rate| rate > 0);
    let rate = measured.unwrap_or(u64::MAX).min(REPLAY_ENTRIES_PER_SECOND);
    Duration::from_micros(entries.saturating_mul(1_000_000) / rate)
}
