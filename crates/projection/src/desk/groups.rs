//! Groups: this projection's transactions that have lost on one row, and share a place.
//!
//! The first takes the place. They then run one after another on one snapshot, each assuming that
//! the rows proposed before it will commit. The leader checks every such read, so nothing here bears
//! on safety.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::Duration;

use bytes::Bytes;
use daybook_format::{KeyHash, Position, Time};
use daybook_store::{Reader, Snapshot};

use super::waiter::{Reply, Waiter};

/// No member starts after a group has run this long, so that projections are served fairly.
pub(crate) const MAX_RUNNING: Duration = Duration::from_millis(50);
/// Nor once it has proposed this much. The leader must still have each row so read in memory.
const MAX_BYTES: usize = 1 << 20;
/// An empty group stays this long, so that its clients' next transactions meet in it again.
const LINGER: Duration = Duration::from_millis(100);
/// The most rows that a place covers for the members after its first.
const MAX_BUSY_ROWS: usize = 64;
/// A place is taken before most of its members have joined, so it covers what earlier ones lost on.
const PLACES_PER_BUSY_ROW: u8 = 4;

/// Keys written after the snapshot, each with its image if that may be read speculatively.
pub(crate) type Uncommitted = BTreeMap<Vec<u8>, Option<Bytes>>;
/// One member's part of [`Uncommitted`].
pub(crate) type Proposed = Vec<(Vec<u8>, Option<Bytes>)>;

/// A member's group, and its number. Whoever has one must pass on, whether called or not.
#[derive(Clone, Copy)]
pub(crate) struct Seat(KeyHash, u64);

/// Leave to run speculatively.
#[derive(Clone)]
pub(crate) struct Permit {
    pub place: u64,
    pub snapshot: Snapshot,
    pub rows: Arc<Uncommitted>,
}

/// What a member is to do when its time has come.
pub(crate) enum Call {
    /// Take a place, which also covers these rows for the others, and start the group.
    Lead(BTreeSet<Vec<u8>>),
    Run(Permit),
}

/// A transaction that has lost, as a group needs to know it.
pub(crate) struct Loser {
    /// It would lose again on an older snapshot.
    pub floor: Position,
    /// The rows that it updates and others have written since, each with its last write.
    pub rows: Vec<(Vec<u8>, Position)>,
}

struct Member {
    number: u64,
    thread: ThreadId,
    floor: Position,
    waiter: Waiter<Call>,
}

#[derive(Default)]
struct Group {
    /// The member that has been called, and has yet to pass on.
    called: Option<u64>,
    /// The rows that members have lately lost on, each with how many more places are to cover it.
    busy: BTreeMap<Vec<u8>, u8>,
    last_call: Time,
    waiting: VecDeque<Member>,
    running: Option<Running>,
}

struct Running {
    permit: Permit,
    began: Time,
    bytes: usize,
}

#[derive(Default)]
pub(crate) struct Groups {
    by_row: BTreeMap<KeyHash, Group>,
    last_number: u64,
}

impl Groups {
    /// Queues a transaction behind the most others that it can.
    pub fn join(&mut self, loser: Loser, now: Time, deadline: Time) -> (Seat, Reply<Call>) {
        let ranked = loser.rows.iter().map(|(key, written)| {
            let row = KeyHash::of(key);
            (self.by_row.get(&row).map(|group| group.waiting.len()), *written, row)
        });
        let (.., row) = ranked.max().expect("a loser has a row");
        self.last_number += 1;
        let (number, (waiter, reply)) = (self.last_number, Waiter::until(deadline));
        let group = self.by_row.entry(row).or_default();
        for (key, _) in loser.rows {
            if group.busy.len() < MAX_BUSY_ROWS || group.busy.contains_key(&key) {
                group.busy.insert(key, PLACES_PER_BUSY_ROW);
            }
        }
        let floor = loser.floor;
        group.waiting.push_back(Member { number, thread: thread::current().id(), floor, waiter });
        if group.called.is_none() {
            group.call_leader(now);
        }
        (Seat(row, number), reply)
    }

    /// Takes over the place of the member that was called to lead. That member runs first.
    pub fn start(&mut self, Seat(row, _): Seat, permit: Permit, now: Time) {
        let Some(group) = self.by_row.get_mut(&row) else { return };
        group.running = Some(Running { permit, began: now, bytes: 0 });
        // Waking another thread takes longer than a member's run.
        let mut threads = vec![thread::current().id()];
        group.waiting.make_contiguous().sort_by_cached_key(|member| {
            threads.iter().position(|&known| known == member.thread).unwrap_or_else(|| {
                threads.push(member.thread);
                threads.len() - 1
            })
        });
    }

    /// Calls the next member, if it was this one's time. Returns a place that is finished with.
    pub fn pass_on(&mut self, Seat(row, number): Seat, writes: Proposed, now: Time) -> Option<u64> {
        let group = self.by_row.get_mut(&row).filter(|group| group.called == Some(number))?;
        if group.call_runner(writes, now) {
            return None;
        }
        let finished = group.running.take();
        group.call_leader(now);
        finished.map(|running| running.permit.place)
    }

    pub fn expire(&mut self, now: Time) {
        self.by_row.retain(|_, group| {
            group.waiting.retain(|member| member.waiter.is_waiting(now));
            group.called.is_some() || now.since(group.last_call) < LINGER
        });
    }
}

impl Group {
    fn call_runner(&mut self, writes: Proposed, now: Time) -> bool {
        let Some(Running { permit, began, bytes }) = &mut self.running else { return false };
        for (key, image) in writes {
            *bytes += key.len() + image.as_ref().map_or(0, Bytes::len);
            Arc::make_mut(&mut permit.rows).insert(key, image);
        }
        let has_room = *bytes < MAX_BYTES && now.since(*began) < MAX_RUNNING;
        let (snapshot, call) = (permit.snapshot.position(), Call::Run(permit.clone()));
        self.next(now, |floor| has_room && floor <= snapshot).map(|it| it.answer(call)).is_some()
    }

    fn call_leader(&mut self, now: Time) {
        self.waiting.make_contiguous().sort_unstable_by_key(|member| member.number);
        if let Some(leader) = self.next(now, |_| true) {
            leader.answer(Call::Lead(self.busy.keys().cloned().collect()));
            self.busy.values_mut().for_each(|places| *places -= 1);
            self.busy.retain(|_, places| *places > 0);
        }
    }

    /// Calls the first member that still waits, if its floor suits.
    fn next(&mut self, now: Time, suits: impl Fn(Position) -> bool) -> Option<Waiter<Call>> {
        while self.waiting.pop_front_if(|member| !member.waiter.is_waiting(now)).is_some() {}
        let member = self.waiting.pop_front_if(|member| suits(member.floor));
        (self.called, self.last_call) = (member.as_ref().map(|member| member.number), now);
        member.map(|member| member.waiter)
    }
}
