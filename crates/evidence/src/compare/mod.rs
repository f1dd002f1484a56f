//! The standing comparison: each projection takes its rows slice by slice, and asks a peer drawn at
//! random whether it holds the same at the same position. What new entries wrote comes first. Behind
//! that it makes pass after pass over everything.
//!
//! A difference is narrowed to one item, and both sides then check their own copy of that against
//! the log. So no vote is taken, and no projection can put another out of service. Like the cores,
//! this has no clock or thread; its driver decides how much time it gets.

mod recent;
mod slice;
mod trial;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use daybook_format::{Hash, KeyRange, Position, ProjectionId, Time};
use daybook_proof::Entries;
use daybook_store::{Reader, StoreError, View};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use recent::Recent;
use slice::{Listing, Summary, first_difference};
pub use slice::{Place, Slice};
use trial::{Trial, Verdict};

/// How long a peer has to answer. It doubles with each silence, in case the slice is merely slow.
const PATIENCE: Duration = Duration::from_secs(2);
const MAX_PATIENCE: Duration = Duration::from_secs(600);
const RETRY_GAP: Duration = Duration::from_millis(250);
/// A peer that could not answer is asked only if no other can be, for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(5);
/// While new entries wait, up to one slice in this many is still of the pass.
const PASS_EVERY: u64 = 8;
/// Summaries of new entries that are kept for peers: half a minute's, at 250,000 entries a second.
const KEPT_SUMMARIES: usize = 4096;
/// Failing for this long is reported.
const STUCK_AFTER: Duration = Duration::from_secs(5);
/// The rest after a pass is four times its length, within these.
const MIN_REST: Duration = Duration::from_secs(10);
const MAX_REST: Duration = Duration::from_secs(3600);

/// Between projections. Any message may be lost, delayed, duplicated or reordered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Ask {
        ask: u64,
        slice: Slice,
        digest: Hash,
    },
    Reply {
        ask: u64,
        reply: Reply,
    },
    /// The sender and the receiver differ here.
    Dispute {
        place: Place,
        horizon: Position,
    },
    /// `Ask`, for a slice of a pass, if either store was made from a cut's base.
    AskAcross {
        ask: u64,
        slice: Slice,
        digest: Hash,
        cuts: Cuts,
    },
}

/// The cuts that two stores were made from, as the asker believes. If they differ, a pass compares
/// what [both still have](View::comparable_with). New entries are above both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cuts {
    pub asker: Position,
    pub asked: Position,
}

impl Cuts {
    fn view_for(slice: &Slice, view: &View, other: Position) -> Result<View, StoreError> {
        view.comparable_with(if slice.is_recent { view.cut() } else { other })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Same,
    Differs(Listing),
    Unable(String),
    /// Its store was made from this cut, and not from the one that the asker believed.
    OtherCut(Position),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "lowercase")]
pub enum Finding {
    /// What the entries `since + 1..=position` wrote is on a peer too. Older rows wait for a pass.
    Comparing { since: Position, position: Position },
    /// Every item up to this position has been found on some peer too.
    Agreed { position: Position },
    /// The entries after this position are unchecked, and some have waited for over a minute.
    Behind { position: Position },
    /// It could not compare. That is not a pass.
    Unable { reason: String },
    /// It differs from a peer, and has not agreed with one on that slice since.
    Disputed { position: Position },
    /// The log shows that this projection's own rows are wrong.
    Wrong { position: Position },
}

impl Default for Finding {
    fn default() -> Self {
        Self::Comparing { since: Position::ORIGIN, position: Position::ORIGIN }
    }
}

/// The projection around a step.
pub struct Surroundings<'a> {
    pub now: Time,
    /// `None` unless it is serving.
    pub view: Option<&'a View>,
    /// Peers have almost surely applied this, and it is read from the files.
    pub durable: Position,
    /// The other projections that can be reached.
    pub peers: &'a [ProjectionId],
    pub log: &'a dyn Entries,
    /// Whether a step may take a slice of old rows.
    pub may_pass: bool,
}

struct Pass {
    started: Time,
    position: Position,
    after: Place,
    /// The first pass starts in the middle, so that a projection that restarts often still
    /// compares all of a large store. It does not count.
    is_whole: bool,
}

struct Asked {
    ask: u64,
    peer: ProjectionId,
    slice: Slice,
    summary: Summary,
    peers_cut: Position,
    due: Time,
}

pub struct Comparer {
    rng: ChaCha8Rng,
    /// `None` until the projection has served.
    recent: Option<Recent>,
    summaries: VecDeque<(Slice, Summary)>,
    pass: Option<Pass>,
    next_pass_at: Time,
    shunned_until: BTreeMap<ProjectionId, Time>,
    /// What peers last said that their stores were made from. Any other is taken to be like this one.
    cuts: BTreeMap<ProjectionId, Position>,
    turns: u64,
    asked: Option<Asked>,
    trial: Option<Trial>,
    resume_at: Time,
    patience: Duration,
    is_first_pass: bool,
    /// The position of the last whole pass.
    passed: Option<Position>,
    /// Since when, and why, it has made no progress.
    stuck: Option<(Time, String)>,
    /// Where, and whether among the new entries.
    disputed: Option<(Position, bool)>,
    wrong: Option<Position>,
    pub items: u64,
    pub passes: u64,
    pub outbox: Vec<(ProjectionId, Message)>,
}

impl Comparer {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            recent: None,
            summaries: VecDeque::new(),
            pass: None,
            next_pass_at: Time::default(),
            shunned_until: BTreeMap::new(),
            cuts: BTreeMap::new(),
            turns: 0,
            asked: None,
            trial: None,
            resume_at: Time::default(),
            patience: PATIENCE,
            is_first_pass: true,
            passed: None,
            stuck: None,
            disputed: None,
            wrong: None,
            items: 0,
            passes: 0,
            outbox: Vec::new(),
        }
    }

    pub fn finding(&self, now: Time) -> Finding {
        let stuck = self.stuck.as_ref().filter(|(since, _)| now.since(*since) >= STUCK_AFTER);
        let disputed = self.trial.as_ref().map(Trial::position).or(self.disputed.map(|it| it.0));
        match (self.wrong, disputed, stuck, &self.recent) {
            (Some(position), ..) => Finding::Wrong { position },
            (_, Some(position), ..) => Finding::Disputed { position },
            (_, _, Some((_, reason)), _) => Finding::Unable { reason: reason.clone() },
            (.., None) => Finding::default(),
            (.., Some(recent)) => match self.passed.filter(|&passed| passed >= recent.since) {
                _ if recent.is_behind(now) => Finding::Behind { position: recent.through },
                Some(passed) => Finding::Agreed { position: passed.max(recent.through) },
                None => Finding::Comparing { since: recent.since, position: recent.through },
            },
        }
    }

    /// Whether it is reading the log to settle a difference, which should not be slowed.
    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    /// Whether new entries are waiting to be compared.
    pub fn has_news(&self) -> bool {
        self.recent.as_ref().is_some_and(Recent::is_under_way)
    }

    /// How long the oldest entry that has not been compared has waited.
    pub fn uncompared_for(&self, now: Time) -> Duration {
        self.recent.as_ref().map_or(Duration::ZERO, |recent| recent.waited(now))
    }

    /// Whether it waits for a peer's answer, or to try again.
    pub fn is_held_up(&self, now: Time) -> bool {
        self.asked.is_some() || now < self.resume_at || self.wrong.is_some()
    }

    /// Reads at most one slice, or one stretch of the log.
    pub fn step(&mut self, around: &Surroundings<'_>) {
        if around.now < self.resume_at || self.wrong.is_some() {
            return;
        }
        let outcome = if let Some(trial) = &mut self.trial {
            let verdict = trial.step(around.log).map_err(|error| error.to_string());
            verdict.map(|verdict| verdict.into_iter().for_each(|it| self.judge(around.now, it)))
        } else if let Some(silent) = self.asked.take_if(|asked| around.now >= asked.due) {
            self.patience = (self.patience * 2).min(MAX_PATIENCE);
            self.shunned_until.insert(silent.peer, around.now + SHUNNED_FOR);
            Err(format!("{} did not answer", silent.peer))
        } else if self.asked.is_none() {
            self.ask(around)
        } else {
            Ok(())
        };
        outcome.unwrap_or_else(|reason| self.stall(around.now, reason));
    }

    fn stall(&mut self, now: Time, reason: String) {
        self.stuck = Some((self.stuck.as_ref().map_or(now, |(since, _)| *since), reason));
        self.resume_at = now + RETRY_GAP;
    }

    fn judge(&mut self, now: Time, verdict: Verdict) {
        (self.trial, self.resume_at) = (None, now + RETRY_GAP);
        if let Verdict::Wrong(position) = verdict {
            self.wrong = Some(position);
        }
    }

    fn ask(&mut self, around: &Surroundings<'_>) -> Result<(), String> {
        let Some(view) = around.view else {
            // Its store may be replaced before it serves again.
            (self.recent, self.passed, self.pass) = (None, None, None);
            self.summaries.clear();
            return Err("this projection is not serving".into());
        };
        let peer = self.choose_peer(around).ok_or("no other projection is in reach")?;
        let slice = self.next_slice(around, view).map_err(|error| error.to_string())?;
        let Some(slice) = slice else {
            if around.may_pass {
                (self.stuck, self.resume_at) = (None, around.now + RETRY_GAP);
            }
            return Ok(());
        };
        let peers_cut = self.cuts.get(&peer).copied().unwrap_or(view.cut());
        let summary =
            Cuts::view_for(&slice, view, peers_cut).and_then(|it| self.summary(&it, &slice));
        let summary = summary.map_err(|error| error.to_string())?;
        let (ask, digest, cuts) =
            (self.rng.random(), summary.digest, Cuts { asker: view.cut(), asked: peers_cut });
        let message = match slice.is_recent || cuts == Cuts::default() {
            true => Message::Ask { ask, slice: slice.clone(), digest },
            false => Message::AskAcross { ask, slice: slice.clone(), digest, cuts },
        };
        self.outbox.push((peer, message));
        let due = around.now + self.patience;
        self.asked = Some(Asked { ask, peer, slice, summary, peers_cut, due });
        Ok(())
    }

    fn choose_peer(&mut self, around: &Surroundings<'_>) -> Option<ProjectionId> {
        self.shunned_until.retain(|_, until| around.now < *until);
        let mut peers = around.peers.to_vec();
        peers.retain(|peer| !self.shunned_until.contains_key(peer));
        if peers.is_empty() { around.peers } else { &peers }.choose(&mut self.rng).copied()
    }

    /// `None` while there is nothing new, and no slice of a pass is due.
    fn next_slice(
        &mut self,
        around: &Surroundings<'_>,
        view: &View,
    ) -> Result<Option<Slice>, StoreError> {
        let recent = self.recent.get_or_insert(Recent::after(around.durable, around.now));
        let new = recent.next(view, around.durable, around.now)?;
        if self.pass.is_none() && around.now >= self.next_pass_at {
            self.pass = Some(self.start_pass(around, view)?);
        }
        let least = view.horizon().max(view.reads_floor_moved()?);
        let old = self.pass.as_ref().filter(|_| around.may_pass).map(
            |Pass { position, after, .. }| {
                let (horizon, after) = (view.horizon(), after.clone());
                Slice { position: least.max(*position), horizon, is_recent: false, after }
            },
        );
        self.turns += 1;
        Ok(if self.turns.is_multiple_of(PASS_EVERY) { old.or(new) } else { new.or(old) })
    }

    /// A pass looks for decay, so it never takes a summary that was kept.
    fn summary(&mut self, view: &View, slice: &Slice) -> Result<Summary, StoreError> {
        if let Some((_, summary)) = self.summaries.iter().rfind(|(kept, _)| kept == slice) {
            return Ok(summary.clone());
        }
        let summary = slice.summary(view)?;
        if slice.is_recent {
            self.summaries.push_back((slice.clone(), summary.clone()));
            self.summaries.drain(..self.summaries.len().saturating_sub(KEPT_SUMMARIES));
        }
        Ok(summary)
    }

    fn reply(
        &mut self,
        view: &View,
        slice: &Slice,
        digest: Hash,
        cuts: Cuts,
    ) -> Result<Reply, StoreError> {
        if !slice.is_recent && cuts.asked != view.cut() {
            return Ok(Reply::OtherCut(view.cut()));
        }
        let view = &Cuts::view_for(slice, view, cuts.asker)?;
        if self.summary(view, slice)?.digest == digest {
            return Ok(Reply::Same);
        }
        self.listing(view, slice).map(Reply::Differs)
    }

    /// For a slice that differs. Its kept summary may be what is wrong.
    fn listing(&mut self, view: &View, slice: &Slice) -> Result<Listing, StoreError> {
        self.summaries.retain(|(kept, _)| kept != slice);
        slice.listing(view)
    }

    fn start_pass(&mut self, around: &Surroundings<'_>, view: &View) -> Result<Pass, StoreError> {
        let is_whole = !std::mem::take(&mut self.is_first_pass);
        let parts = view.latest().split(&KeyRange::all(), if is_whole { 1 } else { 64 })?;
        let start = parts.choose(&mut self.rng).map(|part| part.start.clone()).unwrap_or_default();
        Ok(Pass {
            started: around.now,
            position: around.durable,
            after: Place::before(start),
            is_whole,
        })
    }

    pub fn hear(&mut self, around: &Surroundings<'_>, from: ProjectionId, message: Message) {
        match message {
            Message::Ask { ask, slice, digest } => self.hear(
                around,
                from,
                Message::AskAcross { ask, slice, digest, cuts: Cuts::default() },
            ),
            Message::AskAcross { ask, slice, digest, cuts } => {
                let reply = match around.view.map(|view| self.reply(view, &slice, digest, cuts)) {
                    Some(reply) => reply.unwrap_or_else(|error| Reply::Unable(error.to_string())),
                    None => Reply::Unable("it is not serving".into()),
                };
                self.outbox.push((from, Message::Reply { ask, reply }));
            }
            Message::Reply { ask, reply } => {
                if let Some(asked) =
                    self.asked.take_if(|asked| (asked.ask, asked.peer) == (ask, from))
                {
                    self.patience = PATIENCE;
                    let outcome = self.take_reply(around, asked, reply);
                    outcome.unwrap_or_else(|reason| self.stall(around.now, reason));
                }
            }
            Message::Dispute { place, horizon } => self.open_trial(around, place, horizon),
        }
    }

    fn take_reply(
        &mut self,
        around: &Surroundings<'_>,
        asked: Asked,
        reply: Reply,
    ) -> Result<(), String> {
        let Asked { peer, slice, summary, peers_cut, .. } = asked;
        match reply {
            Reply::Same => self.advance(around.now, &slice, summary),
            Reply::OtherCut(cut) => _ = self.cuts.insert(peer, cut),
            Reply::Unable(reason) => {
                self.shunned_until.insert(peer, around.now + SHUNNED_FOR);
                return Err(format!("{peer} cannot compare: {reason}"));
            }
            Reply::Differs(theirs) => {
                let view = around.view.ok_or("this projection is not serving")?;
                let ours = Cuts::view_for(&slice, view, peers_cut)
                    .and_then(|it| self.listing(&it, &slice));
                let ours = ours.map_err(|error| error.to_string())?;
                let place =
                    first_difference(&ours, &theirs).ok_or("a slice read differently twice")?;
                self.disputed = Some((place.position(), slice.is_recent));
                let dispute = Message::Dispute { place: place.clone(), horizon: slice.horizon };
                self.outbox.push((peer, dispute));
                self.open_trial(around, place, slice.horizon);
            }
        }
        Ok(())
    }

    /// If the horizon has moved meanwhile there is no trial, and the slice is compared again.
    fn open_trial(&mut self, around: &Surroundings<'_>, place: Place, horizon: Position) {
        if self.trial.is_none() {
            self.trial = around.view.and_then(|view| Trial::open(view, place, horizon).ok());
            self.resume_at = around.now;
        }
    }

    fn advance(&mut self, now: Time, slice: &Slice, summary: Summary) {
        self.stuck = None;
        self.disputed.take_if(|(_, is_recent)| *is_recent == slice.is_recent);
        self.items += summary.items;
        if slice.is_recent {
            return self.recent.iter_mut().for_each(|it| it.advance(slice, summary.end.clone()));
        }
        let Some(mut pass) = self.pass.take() else { return };
        match summary.end {
            Some(end) => {
                pass.after = end;
                self.pass = Some(pass);
            }
            None if pass.is_whole && pass.position != Position::ORIGIN => {
                (self.passed, self.passes) = (Some(pass.position), self.passes + 1);
                self.next_pass_at = now + (4 * now.since(pass.started)).clamp(MIN_REST, MAX_REST);
            }
            None => self.next_pass_at = now + RETRY_GAP,
        }
    }
}
