//! Chains: this projection's transactions that keep losing on one row, queued to share a turn.
//!
//! In the turn they run one after another on one snapshot, each guessing that the rows proposed
//! before it will commit. The leader checks every guess, so nothing here bears on safety.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::Duration;

use bytes::Bytes;
use daybook_format::probe::reached;
use daybook_format::{KeyHash, Position, Reads, Time, TurnKind};
use daybook_store::{Snapshot, View};

use super::link::{Link, TurnAsk};
use super::waiter::{Reply, Waiter};

/// No member starts after a chain has run this long, so that projections take turns fairly.
const MAX_RUNNING: Duration = Duration::from_millis(50);
/// Nor once it has proposed this much. The leader must still have each guessed row in memory.
const MAX_BYTES: usize = 1 << 20;
/// A member that has not proposed after this long is passed over.
const MAX_MEMBER_TIME: Duration = Duration::from_millis(20);
/// What the leader allows besides the network's part: the two times above, and some to spare.
const TURN_WORK: Duration = Duration::from_millis(100);
/// An ask or its answer may have been lost.
const ASK_EVERY: Duration = Duration::from_millis(250);
/// An empty chain stays this long, so that its clients' next transactions join it sooner.
const LINGER: Duration = Duration::from_millis(100);
/// The most keys that a turn covers besides its first member's reads.
const MAX_BUSY_KEYS: usize = 64;

/// Every key that a chain has proposed to write, with its image if that may be guessed.
pub(crate) type Guesses = BTreeMap<Vec<u8>, Option<Bytes>>;
/// One member's part of [`Guesses`].
pub(crate) type Proposed = Vec<(Vec<u8>, Option<Bytes>)>;

/// A member's chain, and its number.
#[derive(Clone, Copy)]
pub(crate) struct Seat(KeyHash, u64);

/// A member's leave to run.
pub(crate) struct Baton {
    pub snapshot: Snapshot,
    pub guesses: Arc<Guesses>,
}

/// A transaction that has lost, as a chain needs to know it.
pub(crate) struct Loser {
    pub reads: Reads,
    /// The keys among `reads` that others have written since.
    pub busy: Vec<KeyHash>,
    /// Those of `busy` that it updates, each with its last write. Any of them can name its chain.
    pub rows: Vec<(KeyHash, Position)>,
}

struct Member {
    number: u64,
    thread: ThreadId,
    reads: Reads,
    waiter: Waiter<Baton>,
}

struct Chain {
    queue: VecDeque<Member>,
    /// What members have lost on since the last ask.
    busy: Vec<KeyHash>,
    phase: Phase,
    /// When the phase began, or its ask was last sent.
    since: Time,
}

enum Phase {
    Idle,
    Asked { turn: u64, ask: TurnAsk, reply: Reply<Position> },
    Granted { turn: u64, last: Position },
    Running(Running),
}

struct Running {
    turn: u64,
    snapshot: Snapshot,
    guesses: Arc<Guesses>,
    bytes: usize,
    /// Later members wait for the next turn: they may have seen past `snapshot`.
    last_number: u64,
    /// The member that is running, and since when. `None` once the chain has run.
    holder: Option<(u64, Time)>,
}

#[derive(Default)]
pub(crate) struct Chains {
    by_row: BTreeMap<KeyHash, Chain>,
    last_number: u64,
}

impl Chains {
    pub fn is_empty(&self) -> bool {
        self.by_row.is_empty()
    }

    /// Queues a transaction behind the most others that it can. It starts a chain only if `may_start`.
    pub fn join(
        &mut self,
        loser: Loser,
        may_start: bool,
        (now, deadline): (Time, Time),
    ) -> Option<(Seat, Reply<Baton>)> {
        let length = |row| self.by_row.get(row).map(|chain: &Chain| chain.queue.len());
        let ranked = loser.rows.iter().map(|(row, written)| (length(row), *written, *row));
        let (.., row) = ranked.max().filter(|(length, ..)| may_start || length.is_some())?;
        let chain = self.by_row.entry(row).or_insert_with(|| Chain {
            queue: VecDeque::new(),
            busy: Vec::new(),
            phase: Phase::Idle,
            since: now,
        });
        for key in loser.busy {
            if chain.busy.len() < MAX_BUSY_KEYS && !chain.busy.contains(&key) {
                chain.busy.push(key);
            }
        }
        self.last_number += 1;
        let (waiter, reply) = Waiter::until(deadline);
        let (number, thread) = (self.last_number, thread::current().id());
        chain.queue.push_back(Member { number, thread, reads: loser.reads, waiter });
        Some((Seat(row, number), reply))
    }

    /// Ends a member's run, and starts the next. Returns the turn, unless it was passed over.
    pub fn pass_on(&mut self, Seat(row, number): Seat, writes: Proposed, now: Time) -> Option<u64> {
        let chain = self.by_row.get_mut(&row)?;
        let Phase::Running(running) = &mut chain.phase else { return None };
        running.holder.filter(|&(holder, _)| holder == number)?;
        for (key, image) in writes {
            running.bytes += key.len() + image.as_ref().map_or(0, Bytes::len);
            Arc::make_mut(&mut running.guesses).insert(key, image);
        }
        running.start_next(&mut chain.queue, chain.since, now);
        Some(running.turn)
    }

    /// Asks for turns, starts the chains that have theirs, and ends those that have run.
    /// `patience` is for the last entry before a turn, which may never commit.
    pub fn advance(&mut self, (now, patience): (Time, Duration), link: &mut Link, view: &View) {
        for chain in self.by_row.values_mut() {
            while let Some(phase) = chain.next_phase((now, patience), link, view, self.last_number)
            {
                (chain.phase, chain.since) = (phase, now);
            }
        }
    }

    pub fn expire(&mut self, now: Time, link: &mut Link) {
        self.by_row.retain(|_, chain| {
            chain.queue.retain(|member| member.waiter.is_waiting(now));
            match &mut chain.phase {
                Phase::Idle => return !chain.queue.is_empty() || now.since(chain.since) < LINGER,
                Phase::Asked { turn, .. } | Phase::Granted { turn, .. }
                    if chain.queue.is_empty() =>
                {
                    link.end_turn(*turn);
                    return false;
                }
                Phase::Running(running)
                    if running.holder.is_some_and(|(_, at)| now.since(at) >= MAX_MEMBER_TIME) =>
                {
                    reached("chain-member-passed-over");
                    running.start_next(&mut chain.queue, chain.since, now);
                }
                _ => {}
            }
            true
        });
    }
}

impl Chain {
    /// Waking another thread takes longer than a member's run. The first member stays first.
    fn group_by_thread(&mut self) {
        let mut threads = Vec::new();
        self.queue.make_contiguous().sort_by_cached_key(|member| {
            threads.iter().position(|&known| known == member.thread).unwrap_or_else(|| {
                threads.push(member.thread);
                threads.len() - 1
            })
        });
    }

    fn next_phase(
        &mut self,
        (now, patience): (Time, Duration),
        link: &mut Link,
        view: &View,
        last_number: u64,
    ) -> Option<Phase> {
        match &mut self.phase {
            Phase::Idle => {
                // The first member is covered in full, so each turn commits at least one.
                let mut reads = self.queue.front().filter(|_| link.is_open())?.reads.clone();
                reads.keys.append(&mut self.busy);
                let ask = TurnAsk { kind: TurnKind::Chain, reads, hold: TURN_WORK + patience };
                let (turn, reply) = link.ask_turn(ask.clone(), Time(u64::MAX));
                Some(Phase::Asked { turn, ask, reply })
            }
            Phase::Asked { turn, ask, reply } => match reply.try_recv() {
                Ok(Some(last)) => Some(Phase::Granted { turn: *turn, last }),
                Ok(None) => {
                    if now.since(self.since) >= ASK_EVERY {
                        link.send_ask(*turn, ask.clone());
                        self.since = now;
                    }
                    None
                }
                Err(_link_ended) => Some(Phase::Idle),
            },
            &mut Phase::Granted { turn, last } => {
                if view.tip().position < last && now.since(self.since) < patience {
                    return None;
                }
                self.group_by_thread();
                let (snapshot, guesses) = (view.latest(), Arc::default());
                let mut running =
                    Running { turn, snapshot, guesses, bytes: 0, last_number, holder: None };
                running.start_next(&mut self.queue, now, now);
                Some(Phase::Running(running))
            }
            Phase::Running(Running { holder: Some(_), .. }) => None,
            Phase::Running(Running { turn, .. }) => {
                link.end_turn(*turn);
                Some(Phase::Idle)
            }
        }
    }
}

impl Running {
    fn start_next(&mut self, queue: &mut VecDeque<Member>, began: Time, now: Time) {
        self.holder = None;
        let has_room = self.bytes < MAX_BYTES && now.since(began) < MAX_RUNNING;
        while let Some(Member { number, waiter, .. }) =
            queue.pop_front_if(|member| has_room && member.number <= self.last_number)
        {
            if waiter.is_waiting(now) {
                self.holder = Some((number, now));
                let (snapshot, guesses) = (self.snapshot.clone(), Arc::clone(&self.guesses));
                return waiter.answer(Baton { snapshot, guesses });
            }
        }
    }
}
