//! The standing comparison: each projection goes through its rows again and again, slice by slice,
//! and asks a peer drawn at random whether it holds the same at the same position.
//!
//! A difference is narrowed to one item, and both sides then check their own copy of that against
//! the log. So no vote is taken, and no projection can put another out of service. Like the cores,
//! this has no clock or thread; its driver decides how much time it gets.

mod slice;
mod trial;

use std::time::Duration;

use daybook_format::{Hash, KeyRange, Position, ProjectionId, Time};
use daybook_proof::Entries;
use daybook_store::{Reader, StoreError, View};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use slice::{Listing, Summary, first_difference};
pub use slice::{Place, Slice};
use trial::{Trial, Verdict};

/// How long a peer has to answer. It doubles with each silence, in case the slice is merely slow.
const PATIENCE: Duration = Duration::from_secs(2);
const MAX_PATIENCE: Duration = Duration::from_secs(600);
const RETRY_GAP: Duration = Duration::from_millis(250);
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Same,
    Differs(Listing),
    Unable(String),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "lowercase")]
pub enum Standing {
    /// No pass has ended since the process started.
    #[default]
    Comparing,
    /// The last pass found every item up to this position on some peer too.
    Agreed { position: Position },
    /// It could not compare. That is not a pass.
    Unable { reason: String },
    /// It differs from a peer, and has not agreed with one on that slice since.
    Disputed { position: Position },
    /// The log shows that this projection's own rows are wrong.
    Wrong { position: Position },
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
    due: Time,
}

pub struct Comparer {
    rng: ChaCha8Rng,
    pass: Option<Pass>,
    asked: Option<Asked>,
    trial: Option<Trial>,
    resume_at: Time,
    patience: Duration,
    is_first_pass: bool,
    agreed: Option<Position>,
    /// Since when, and why, it has made no progress.
    stuck: Option<(Time, String)>,
    disputed: Option<Position>,
    wrong: Option<Position>,
    pub items: u64,
    pub passes: u64,
    pub outbox: Vec<(ProjectionId, Message)>,
}

impl Comparer {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            pass: None,
            asked: None,
            trial: None,
            resume_at: Time::default(),
            patience: PATIENCE,
            is_first_pass: true,
            agreed: None,
            stuck: None,
            disputed: None,
            wrong: None,
            items: 0,
            passes: 0,
            outbox: Vec::new(),
        }
    }

    pub fn standing(&self, now: Time) -> Standing {
        let stuck = self.stuck.as_ref().filter(|(since, _)| now.since(*since) >= STUCK_AFTER);
        let disputed = self.trial.as_ref().map(Trial::position).or(self.disputed);
        match (self.wrong, disputed, stuck, self.agreed) {
            (Some(position), ..) => Standing::Wrong { position },
            (_, Some(position), ..) => Standing::Disputed { position },
            (_, _, Some((_, reason)), _) => Standing::Unable { reason: reason.clone() },
            (.., Some(position)) => Standing::Agreed { position },
            _ => Standing::Comparing,
        }
    }

    /// Whether it is reading the log to settle a difference, which should not be slowed.
    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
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
        let view = around.view.ok_or("this projection is not serving")?;
        let peer = *around.peers.choose(&mut self.rng).ok_or("no other projection is in reach")?;
        let pass = match self.pass.take() {
            Some(pass) => pass,
            None => self.start_pass(around, view).map_err(|error| error.to_string())?,
        };
        let (pass, horizon) = (self.pass.insert(pass), view.horizon());
        let slice =
            Slice { position: pass.position.max(horizon), horizon, after: pass.after.clone() };
        let summary = slice.summary(view).map_err(|error| error.to_string())?;
        let ask = self.rng.random();
        self.outbox
            .push((peer, Message::Ask { ask, slice: slice.clone(), digest: summary.digest }));
        self.asked = Some(Asked { ask, peer, slice, summary, due: around.now + self.patience });
        Ok(())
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
            Message::Ask { ask, slice, digest } => {
                let reply = match around.view.map(|view| reply(view, &slice, digest)) {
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
        let Asked { peer, slice, summary, .. } = asked;
        match reply {
            Reply::Same => self.advance(around.now, summary),
            Reply::Unable(reason) => return Err(format!("{peer} cannot compare: {reason}")),
            Reply::Differs(theirs) => {
                let view = around.view.ok_or("this projection is not serving")?;
                let ours = slice.listing(view).map_err(|error| error.to_string())?;
                let place =
                    first_difference(&ours, &theirs).ok_or("a slice read differently twice")?;
                self.disputed = Some(place.position());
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

    fn advance(&mut self, now: Time, summary: Summary) {
        (self.stuck, self.disputed) = (None, None);
        self.items += summary.items;
        let Some(mut pass) = self.pass.take() else { return };
        match summary.end {
            Some(end) => {
                pass.after = end;
                self.pass = Some(pass);
            }
            None if pass.is_whole && pass.position != Position::ORIGIN => {
                (self.agreed, self.passes) = (Some(pass.position), self.passes + 1);
                self.resume_at = now + (4 * now.since(pass.started)).clamp(MIN_REST, MAX_REST);
            }
            None => self.resume_at = now + RETRY_GAP,
        }
    }
}

fn reply(view: &View, slice: &Slice, digest: Hash) -> Result<Reply, StoreError> {
    if slice.summary(view)?.digest == digest {
        return Ok(Reply::Same);
    }
    slice.listing(view).map(Reply::Differs)
}
