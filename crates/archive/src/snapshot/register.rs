//! What the log says about one archive's snapshots, and how a new one comes to be named.
//!
//! A change that returns `None` is not allowed, or has come too late. Times are since 1970. They
//! decide only whose turn it is, so a wrong clock costs time.

use std::fmt;
use std::time::Duration;

use daybook_format::probe::planted;
use daybook_format::{ClusterId, Hash, Position, ProjectionId, Tip};
use serde::{Deserialize, Serialize};

use super::retention::{Leased, Retired};

const VERSION: u8 = 1;
/// A turn or a lease lapses if it has not been renewed for this long.
pub const TERM: Duration = Duration::from_secs(30);
pub const RENEWAL_GAP: Duration = Duration::from_secs(10);
/// So that a restore has another to go to, if the newest is damaged.
const KEPT: usize = 2;
/// A snapshot is due once the last is this many entries and seconds old. The smaller count is far
/// more than snapshots themselves write.
const DUE: [(u64, u64); 2] = [(100_000, 600), (1_000, 86_400)];
/// After a setback. It doubles with each in a row, up to about an hour.
const RETRY_GAP: Duration = Duration::from_secs(2);
const MOST_DOUBLINGS: u32 = 11;
/// An offer is given up once this many turns at confirming it have lapsed.
const CHECKS: u8 = 3;

/// Tells one register's files from another's, in an archive that was copied or has two names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Series(pub(super) [u8; 8]);

impl fmt::Display for Series {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// A snapshot, as the log names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named {
    pub(super) series: Series,
    pub generation: u64,
    pub tip: Tip,
    /// The SHA-256 of its manifest's file, which has that of every other.
    pub hash: Hash,
    /// The size of the store.
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Kept {
    pub named: Named,
    confirmed_at: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Attempt {
    pub generation: u64,
    pub publisher: ProjectionId,
    /// The only snapshot whose files it may list.
    pub base: Option<Named>,
    pub offer: Option<Named>,
    /// The publisher, and after the offer, whoever has undertaken to confirm it.
    pub worker: Option<ProjectionId>,
    heard_at: Duration,
    /// Whether what was heard then was progress, and not just the start of a turn.
    has_advanced: bool,
    /// How often it has been undertaken.
    checks: u8,
}

impl Attempt {
    fn awaits_check(&self) -> bool {
        self.offer.is_some() && self.checks < CHECKS
    }

    fn is_open(&self, now: Duration) -> bool {
        self.worker.is_none() || now.abs_diff(self.heard_at) >= TERM
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Setback {
    at: Duration,
    in_a_row: u32,
    why: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    /// It binds no other, so a restored cluster takes over nothing of its parent's.
    cluster: ClusterId,
    pub(super) series: Series,
    generation: u64,
    /// Confirmed, oldest first.
    pub(super) kept: Vec<Kept>,
    pub(super) retired: Vec<Retired>,
    pub(super) leases: Vec<Leased>,
    /// Rises whenever files may have stopped being needed.
    pub(super) endings: u64,
    /// Every file of the newest snapshot has been read since.
    pub(super) checked_at: Duration,
    /// Invariant: its base is kept.
    pub(super) attempt: Option<Attempt>,
    /// The operator has asked for a snapshot of at least this position.
    wanted: Position,
    /// Who should publish next. No two stores share files, so a change means a whole copy.
    pub(super) preferred: Option<ProjectionId>,
    /// The publisher and the checker of a snapshot that was rejected, until one is confirmed. Either
    /// may be the one at fault, so the others go first.
    pub(super) dispute: Option<[ProjectionId; 2]>,
    /// Whether the kept files are in doubt, so that the next snapshot must list none of them.
    pub(super) is_afresh: bool,
    setback: Option<Setback>,
}

impl Register {
    /// In the cluster's own space. A place's name follows it.
    pub const KEY_PREFIX: &[u8] = b"\0\0\0\0snapshots ";

    pub fn key(place: &str) -> Vec<u8> {
        [Self::KEY_PREFIX, place.as_bytes()].concat()
    }

    pub fn new(cluster: ClusterId, place: &str) -> Self {
        let hash = Hash::leaf(&[&cluster.0, place.as_bytes()].concat());
        Self {
            cluster,
            series: Series(*hash.0.first_chunk().expect("it is longer")),
            generation: 0,
            kept: Vec::new(),
            retired: Vec::new(),
            leases: Vec::new(),
            endings: 0,
            checked_at: Duration::ZERO,
            attempt: None,
            wanted: Position::ORIGIN,
            preferred: None,
            dispute: None,
            is_afresh: false,
            setback: None,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![VERSION]).expect("a vector takes any value")
    }

    /// `None` unless it is this cluster's own.
    pub fn decode(value: &[u8], cluster: ClusterId) -> Option<Self> {
        let register: Self = postcard::from_bytes(value.strip_prefix(&[VERSION])?).ok()?;
        (register.cluster == cluster || planted("heir-acts-for-parent")).then_some(register)
    }

    /// The confirmed snapshots, oldest first.
    pub fn kept(&self) -> impl DoubleEndedIterator<Item = Named> {
        self.kept.iter().map(|it| it.named)
    }

    /// The position of the newest, or the origin.
    pub fn position(&self) -> Position {
        self.kept.last().map_or(Position::ORIGIN, |it| it.named.tip.position)
    }

    /// The last that was given to an attempt.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Whether no snapshot is under way, or waited for.
    pub fn is_idle(&self) -> bool {
        self.attempt.is_none() && !self.is_urgent()
    }

    /// Why there is no newer snapshot, if one is overdue.
    pub fn problem(&self, now: Duration) -> Option<String> {
        let is_waiting = |it: &Attempt| now.abs_diff(it.heard_at) >= 2 * TERM;
        match self.attempt.filter(is_waiting) {
            Some(Attempt { offer: Some(_), .. }) => {
                Some("no second projection has confirmed the last that was published".into())
            }
            Some(_) => Some("its publisher has stopped, and no other has taken over".into()),
            None => self.setback.as_ref().map(|it| it.why.clone()),
        }
    }

    /// Whether an attempt has lately made progress, whatever became of earlier ones.
    pub fn is_advancing(&self, now: Duration) -> bool {
        self.attempt.is_some_and(|it| it.has_advanced && now.abs_diff(it.heard_at) < TERM)
    }

    /// Whether somebody is waiting for the next.
    pub(super) fn is_urgent(&self) -> bool {
        self.wanted > self.position() || self.is_afresh
    }

    fn is_due(&self, now: Duration, applied: Position) -> bool {
        let age = self.kept.last().map_or(Duration::MAX, |it| now.abs_diff(it.confirmed_at));
        let entries = applied.since(self.position());
        let is_resting =
            |it: &Setback| now.abs_diff(it.at) < RETRY_GAP * (1 << it.in_a_row.min(MOST_DOUBLINGS));
        let is_old =
            DUE.iter().any(|&(count, seconds)| entries >= count && age.as_secs() >= seconds);
        (is_old || self.is_urgent()) && !self.setback.as_ref().is_some_and(is_resting)
    }

    /// Asks for a snapshot of at least `position`, however the last attempts ended.
    pub fn request(&mut self, position: Position) {
        (self.wanted, self.setback) = (self.wanted.max(position), None);
    }

    pub(super) fn may_claim(&self, now: Duration, applied: Position) -> bool {
        self.attempt.is_none_or(|it| !it.awaits_check() && it.is_open(now))
            && self.is_due(now, applied)
    }

    /// Starts an attempt, and so fences any earlier one.
    pub(super) fn claim(
        &mut self,
        me: ProjectionId,
        now: Duration,
        applied: Position,
    ) -> Option<Attempt> {
        self.may_claim(now, applied).then_some(())?;
        self.generation += 1;
        if let Some(lapsed) = self.attempt {
            self.abandon(lapsed.generation, "the last attempt stopped making progress", now);
            // It may have stuck at an old file that cannot be read.
            self.is_afresh = true;
        }
        let (generation, base) = (self.generation, self.kept().last().filter(|_| !self.is_afresh));
        self.attempt = Some(Attempt {
            generation,
            publisher: me,
            base,
            offer: None,
            worker: Some(me),
            heard_at: now,
            has_advanced: false,
            checks: 0,
        });
        self.attempt
    }

    fn attempt_of(&mut self, generation: u64) -> Option<&mut Attempt> {
        self.attempt.as_mut().filter(|it| it.generation == generation)
    }

    pub(super) fn renew(&mut self, generation: u64, me: ProjectionId, now: Duration) -> Option<()> {
        let attempt = self.attempt_of(generation).filter(|it| it.worker == Some(me))?;
        (attempt.heard_at, attempt.has_advanced) = (now, true);
        Some(())
    }

    pub(super) fn offer(&mut self, named: Named, now: Duration) -> Option<()> {
        let is_own =
            |it: &Attempt| it.generation == named.generation || planted("publisher-not-fenced");
        let attempt = self.attempt.as_mut().filter(|it| is_own(it) && it.offer.is_none())?;
        (attempt.offer, attempt.worker, attempt.heard_at) = (Some(named), None, now);
        attempt.has_advanced = true;
        Some(())
    }

    pub(super) fn may_undertake(&self, me: ProjectionId, now: Duration) -> bool {
        let is_other = |it: Attempt| it.publisher != me || planted("publisher-confirms-itself");
        self.attempt.is_some_and(|it| it.awaits_check() && is_other(it) && it.is_open(now))
    }

    /// Takes on the confirming of what another has offered.
    pub(super) fn undertake(&mut self, me: ProjectionId, now: Duration) -> Option<Attempt> {
        self.may_undertake(me, now).then_some(())?;
        let attempt = self.attempt.as_mut()?;
        (attempt.worker, attempt.heard_at, attempt.has_advanced) = (Some(me), now, false);
        attempt.checks += 1;
        if attempt.checks > 1 {
            self.set_back("the check of the last that was published stopped making progress", now);
        }
        self.attempt
    }

    pub(super) fn confirm(&mut self, named: Named, now: Duration) -> Option<()> {
        let attempt = self.attempt.take_if(|it| it.offer == Some(named))?;
        self.kept.push(Kept { named, confirmed_at: now });
        let older = self.kept.drain(..self.kept.len().saturating_sub(KEPT));
        self.retired.extend(older.map(|it| Retired {
            named: it.named,
            at: planted("grace-from-proposal").then_some(now),
        }));
        if attempt.base.is_none() {
            (self.checked_at, self.is_afresh) = (now, false);
        }
        (self.preferred, self.dispute, self.setback) = (Some(attempt.publisher), None, None);
        Some(())
    }

    /// Ends an attempt that has found no fault with any file.
    pub(super) fn abandon(&mut self, generation: u64, why: &str, now: Duration) -> Option<()> {
        self.attempt.take_if(|it| it.generation == generation)?;
        self.endings += 1;
        self.set_back(why, now);
        Some(())
    }

    pub(super) fn set_back(&mut self, why: &str, now: Duration) {
        let in_a_row = self.setback.as_ref().map_or(0, |it| it.in_a_row.saturating_add(1));
        self.setback = Some(Setback { at: now, in_a_row, why: why.into() });
    }

    /// Ends one that has.
    pub(super) fn reject(
        &mut self,
        generation: u64,
        (me, why): (ProjectionId, &str),
        now: Duration,
    ) -> Option<()> {
        let publisher = self.attempt_of(generation)?.publisher;
        self.abandon(generation, why, now)?;
        (self.preferred, self.dispute, self.is_afresh) = (None, Some([publisher, me]), true);
        Some(())
    }
}
