//! The driver's side of a projection: inputs in, messages out.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use daybook_fetch::Block;
use daybook_format::parts::Part;
use daybook_format::protocol::cut::LoggedCut;
use daybook_format::protocol::{FromLog, Stretch};
use daybook_format::{LogId, Position, Time, Tip};
use daybook_lock::Mutex;
use daybook_store::{Store, StoreError, View};

use crate::desk::Desk;
use crate::feed::{Backlog, CatchUp, Fed, Feed};
use crate::peers::Peers;
use crate::shared::{Gauges, Shared};
use crate::{Config, Effect, Failure, Host, PeerInput, State, Status};

#[derive(Debug)]
pub enum Input {
    /// Every [`crate::TICK`].
    Tick,
    FromLog(LogId, FromLog),
    /// From [`Projection::unpack`].
    Fetched {
        from: LogId,
        attempt: u64,
        stretch: Stretch,
    },
    /// From there too: the last part of a long entry has come.
    Gathered,
    /// There is a connection to this replica, until it is said to have broken. Only a hint.
    LogConnected(LogId),
    /// More has come of a long stretch of this replica's feed, of so many bytes. Only a hint.
    FeedArriving(LogId, usize),
    /// More has come of a long answer from this replica. Only a hint.
    AnswerArriving(LogId),
    /// The connection to this replica broke, so messages may have been lost. Only a hint.
    LogDisconnected(LogId),
    /// This replica has begun on a large entry, and may be silent for up to this long. A hint too.
    LogBusy(LogId, Duration),
}

/// A longer message from the log is one large entry, which any other replica would send whole too.
pub(crate) const ONE_ENTRY_BYTES: usize = 1200 << 10;
const LONG_STRETCH_BYTES: usize = 32 << 10;

impl Input {
    /// The hint to give, if any, when more has come of a message of `bytes` that is taking a while.
    pub fn arriving(from: LogId, is_bulk: bool, bytes: usize) -> Option<Self> {
        match (is_bulk, bytes) {
            (true, ONE_ENTRY_BYTES..) => Some(Self::AnswerArriving(from)),
            (false, LONG_STRETCH_BYTES..) => Some(Self::FeedArriving(from, bytes)),
            _ => None,
        }
    }

    /// The most bytes of entries that it brings. `None` if it never waits for a stretch that another
    /// thread is applying.
    pub fn feed_bytes(&self) -> Option<usize> {
        match self {
            Self::FromLog(_, FromLog::Feed { stretch, .. }) | Self::Fetched { stretch, .. } => {
                Some(stretch.entries.len_bytes())
            }
            Self::Gathered => Some(usize::MAX),
            Self::FromLog(
                _,
                FromLog::Answer { .. } | FromLog::Far { .. } | FromLog::Offer { .. },
            ) => Some(0),
            Self::FromLog(..) | Self::AnswerArriving(_) => None,
            Self::Tick
            | Self::LogConnected(_)
            | Self::FeedArriving(..)
            | Self::LogDisconnected(_)
            | Self::LogBusy(..) => Some(0),
        }
    }
}

/// A handle to one projection. Every method may be called from any thread.
///
/// The driver also runs the store's flush, merge and scrub steps, and passes their errors on
/// as [`PeerInput::StoreFailed`].
#[derive(Clone)]
pub struct Projection(pub(crate) Arc<Parts>);

/// Locks are taken in the order of the fields.
pub(crate) struct Parts {
    peers: Mutex<Peers>,
    /// Held by whoever applies entries, and never during I/O.
    feed: Arc<Mutex<Feed>>,
    catch_up: Arc<Mutex<CatchUp>>,
    backlog: Arc<Mutex<Backlog>>,
    shared: Shared,
}

impl Deref for Parts {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}

impl Projection {
    pub fn new(config: Config, store: Store, host: Arc<dyn Host>) -> Self {
        let catch_up = Arc::new(Mutex::new(CatchUp::new(&config)));
        let backlog = Arc::new(Mutex::new(Backlog::new(&config, LogId(0))));
        let feed = Feed::new(&config, host.now(), catch_up.clone(), backlog.clone());
        let gauges = Gauges {
            source: feed.source.current(),
            source_commit: None,
            apply_rate: 0,
            rebuild: None,
            lack_of_room: None,
        };
        let feed = Arc::new(Mutex::new(feed));
        let is_empty = store.durable().position == Position::ORIGIN;
        let peers = Mutex::new(Peers::new(host.now(), is_empty, feed.clone()));
        let desk = Mutex::new(Desk::new(&config, store.view()));
        if store.is_under_repair() {
            desk.lock().begin_repair();
        }
        let (gauges, missed_cut) = (Mutex::new(gauges), Mutex::default());
        let shared = Shared { config, host, store, desk, gauges, missed_cut };
        Self(Arc::new(Parts { peers, feed, catch_up, backlog, shared }))
    }

    /// Handles one input, then flushes.
    pub fn step(&self, input: Input, effects: &mut Vec<Effect>) {
        self.handle(input, effects);
        self.flush(effects);
    }

    /// Handles one input; call [`Projection::flush`] soon. It does no I/O. Applying a stretch of
    /// entries takes up to a few milliseconds, during which clients and flushes go on.
    pub fn handle(&self, input: Input, effects: &mut Vec<Effect>) {
        let shared = &*self.0;
        let now = shared.host.now();
        if let Input::FromLog(log, _) | Input::FeedArriving(log, _) | Input::AnswerArriving(log) =
            input
        {
            shared.desk.lock().heard_from(log);
        }
        match input {
            Input::Tick => self.tick(now, effects),
            Input::FromLog(..)
            | Input::Fetched { .. }
            | Input::Gathered
            | Input::LogDisconnected(_)
                if self.failure().is_some() => {}
            Input::FromLog(from, message) => self.hear(now, from, message, effects),
            Input::Fetched { from, attempt, stretch } => {
                let applied =
                    shared.feed.lock().fetched(shared, (from, attempt), &stretch, effects);
                applied.unwrap_or_else(|failure| self.fail(failure));
            }
            Input::Gathered => {
                let applied = shared.feed.lock().gathered(shared, effects);
                applied.unwrap_or_else(|failure| self.fail(failure));
            }
            Input::LogBusy(log, limit) => {
                shared.feed.lock().source.allow_silence(log, now + limit);
                shared.desk.lock().heard_of_long_work(now, log);
            }
            Input::LogConnected(log) => shared.desk.lock().contacts().set_connected(log, true),
            Input::FeedArriving(log, bytes) => {
                shared.feed.lock().source.hear_bytes(now, log, bytes)
            }
            Input::AnswerArriving(log) => shared.desk.lock().contacts().hear_bytes(now, log),
            Input::LogDisconnected(log) => {
                shared.feed.lock().source.distrust(log);
                shared.desk.lock().disconnected(log);
            }
        }
    }

    /// Takes a piece or a part, or returns any other input as it is. Then come the inputs of
    /// [`Projection::unpack_more`]. A driver may call it beside [`Projection::handle`], which
    /// otherwise does this too.
    pub fn unpack(&self, input: Input, effects: &mut Vec<Effect>) -> Vec<Input> {
        if let Input::FromLog(from, FromLog::Part { entry, part }) = input {
            let (now, mut backlog) = (self.0.host.now(), self.0.backlog.lock());
            if matches!(&part, Part::Bytes { bytes, .. } if !bytes.is_empty()) {
                self.0.desk.lock().large_entry.arriving(now, backlog.bytes_of(entry));
            }
            let is_whole = backlog.take(now, from, entry, part);
            backlog.advance(now, effects);
            return Vec::from_iter(is_whole.then_some(Input::Gathered));
        }
        let Input::FromLog(from, FromLog::Piece(piece)) = input else {
            return [input].into_iter().chain(self.unpack_more()).collect();
        };
        let (now, mut catch_up) = (self.0.host.now(), self.0.catch_up.lock());
        catch_up.take(now, from, piece);
        catch_up.advance(now, effects);
        drop(catch_up);
        self.unpack_more()
    }

    /// Whether fetched entries wait for the store to take earlier ones.
    pub fn has_packed(&self) -> bool {
        self.0.catch_up.lock().has_packed()
    }

    /// As many of those as there is now room for.
    pub fn unpack_more(&self) -> Vec<Input> {
        let (attempt, blocks) = self.0.catch_up.lock().release();
        let input = |&(from, ref block): &(LogId, Block)| {
            block.unpack().map(|stretch| Input::Fetched { from, attempt, stretch }).ok_or(from)
        };
        blocks.iter().map(input).collect::<Result<_, _>>().unwrap_or_else(|from| {
            self.0.catch_up.lock().reject(attempt, from);
            Vec::new()
        })
    }

    /// Handles one input about other projections. It reads and writes files, so a node calls
    /// it from a thread of its own.
    pub fn step_peers(&self, input: PeerInput, effects: &mut Vec<Effect>) {
        self.0.peers.lock().step(&self.0, input, effects);
    }

    /// Has a caching store rest on a published manifest, which the log must have named. It may write
    /// files. If the store's label has not changed after a while, call it again.
    pub fn adopt(
        &self,
        manifest: &[u8],
        label: Vec<u8>,
        effects: &mut Vec<Effect>,
    ) -> Result<(), StoreError> {
        let published = self.0.store.published(manifest, label)?;
        self.0.peers.lock().adopt(&self.0, published, effects)
    }

    /// Stops serving and empties a caching store, so that it can adopt an earlier state.
    pub fn start_again(&self, effects: &mut Vec<Effect>) -> Result<(), StoreError> {
        self.0.peers.lock().start_again(&self.0, effects)
    }

    /// Collects the messages that clients have left. Call it after [`Host::wake`].
    pub fn flush(&self, effects: &mut Vec<Effect>) {
        self.0.desk.lock().flush(self.0.host.now(), effects);
    }

    /// The part of a tick that needs no turn at applying: it ends the waits that are over, then
    /// flushes. Call it for each tick that has to wait behind a stretch.
    pub fn keep_time(&self, effects: &mut Vec<Effect>) {
        self.0.desk.lock().expire(self.0.host.now());
        self.flush(effects);
    }

    fn tick(&self, now: Time, effects: &mut Vec<Effect>) {
        let shared = &*self.0;
        shared.desk.lock().expire(now);
        if self.failure().is_none() {
            let mut feed = shared.feed.lock();
            feed.tick(shared, now, effects);
            let mut gauges = shared.gauges.lock();
            (gauges.source, gauges.apply_rate) = (feed.source.current(), feed.rate.per_second());
            gauges.source_commit = feed.source_commit;
        }
    }

    fn hear(&self, now: Time, from: LogId, message: FromLog, effects: &mut Vec<Effect>) {
        let shared = &*self.0;
        let mut receive = |sender, leader, fed| {
            shared.desk.lock().heard_of(leader);
            let applied = shared.feed.lock().received(shared, sender, fed, effects);
            applied.unwrap_or_else(|failure| self.fail(failure));
        };
        match message {
            FromLog::Feed { feed, stretch, commit, leader } => {
                receive((from, feed, commit), leader, Fed::Stretch(stretch))
            }
            FromLog::Offer { feed, offer, commit, leader } => {
                receive((from, feed, commit), leader, Fed::Offer(offer))
            }
            FromLog::Far { feed, commit, write_rate, leader } => {
                shared.desk.lock().heard_of(leader);
                shared.feed.lock().told_to_fetch(shared, (from, feed, commit), write_rate, effects);
            }
            FromLog::Piece(_) | FromLog::Part { .. } => {
                let inputs = self.unpack(Input::FromLog(from, message), effects);
                inputs.into_iter().for_each(|input| self.handle(input, effects));
            }
            FromLog::NotLeader(leader) => shared.desk.lock().redirected(now, from, leader),
            FromLog::LinkEnded { link } => shared.desk.lock().link().ended(link),
            FromLog::Refused { link, refusals } => shared.desk.lock().refused(now, link, refusals),
            FromLog::Committed { link, commits, times } => {
                let settled = shared.desk.lock().committed(link, &commits, &times);
                settled.into_iter().for_each(|(waiter, verdict)| waiter.answer(verdict));
            }
            FromLog::Arrived { link, number, bytes } => {
                shared.desk.lock().link().arrived(now, link, number, bytes)
            }
            FromLog::Place { link, place, news } => {
                shared.desk.lock().link().heard_of_place(link, place, news)
            }
            FromLog::Commit { ask, commit, clock, leader } => {
                let mut desk = shared.desk.lock();
                desk.heard_of(leader);
                desk.contacts().hear_leader(now);
                desk.commit_point(now, ask, commit, clock);
            }
            FromLog::AskReach => shared.desk.lock().asked_for_reach(now, from),
            FromLog::Silences(silences) => {
                shared.desk.lock().roll_call().heard_of_silences(now, &silences)
            }
            FromLog::Witness(_) => {}
            FromLog::Cut(LoggedCut { cut, .. }) => {
                let mut missed = shared.missed_cut.lock();
                *missed = missed.filter(|it| it.position() > cut.position()).or(Some(cut));
            }
            FromLog::Polled { ask, standing } => {
                shared.desk.lock().polled(now, ask, from, standing)
            }
            FromLog::Answer { ask, answer } => {
                shared.feed.lock().answered(shared, now, (from, ask), &answer, effects);
                shared.desk.lock().answered(ask, answer);
            }
        }
    }

    /// Ends every wait for a position or a commit point, as if its limit had passed. A write that
    /// has been sent still waits for its verdict.
    pub fn end_waits_to_catch_up(&self) {
        self.0.desk.lock().end_waits_to_catch_up();
    }

    /// Stops this projection for good.
    pub fn fail(&self, failure: Failure) {
        self.0.desk.lock().fail(failure);
    }

    pub fn failure(&self) -> Option<Failure> {
        match self.0.desk.lock().state() {
            State::Failed(failure) => Some(failure.clone()),
            State::Recovering | State::Serving => None,
        }
    }

    /// The newest applied state, without waiting. It is for logins and privileges; answers
    /// come from [`Projection::read`]. While recovering it may be old, or empty.
    pub fn view(&self) -> View {
        self.0.desk.lock().view().clone()
    }

    /// The same, unless it is recovering or has failed.
    pub fn serving_view(&self) -> Option<View> {
        self.0.desk.lock().serving(Position::ORIGIN).cloned()
    }

    /// How far it has applied the log. While it copies a peer, this may be far past its view.
    /// It waits for a stretch that is being applied.
    pub fn followed(&self) -> Position {
        self.0.feed.lock().store(&self.0).view().tip().position
    }

    pub fn store(&self) -> &Store {
        &self.0.store
    }

    pub fn config(&self) -> &Config {
        &self.0.config
    }

    pub fn status(&self) -> Status {
        let shared = &*self.0;
        let desk = shared.desk.lock();
        // Under that lock, so that a repair cannot begin or end between this and the state.
        let durable = shared.store.durable();
        let is_blank = *desk.state() == State::Recovering && durable == Tip::ORIGIN;
        let Gauges { source, apply_rate, rebuild, lack_of_room, .. } = *shared.gauges.lock();
        let (tip, now) = (desk.view().tip(), shared.host.now());
        let staleness = desk.staleness(now);
        Status {
            state: desk.state().clone(),
            applied: (*desk.state() == State::Serving).then_some(tip),
            replayed: tip.position,
            durable: (!is_blank && !desk.is_repairing()).then_some(durable),
            horizon: desk.view().horizon(),
            commit: desk.commit(),
            staleness,
            since_large_entry: staleness.and_then(|it| desk.large_entry.since_gain(now, it)),
            is_cut_off: desk.is_cut_off(now),
            apply_rate,
            source,
            leader: desk.leader(),
            pending_writes: desk.pending_writes(),
            conflicts: desk.conflicts,
            proposal_times: desk.proposal_times(),
            rebuild,
            lack_of_room,
        }
    }
}

#[cfg(test)]
mod tests {
    use daybook_disk::SimDisk;
    use daybook_format::ProjectionId;
    use daybook_store::Options;

    use super::*;

    struct StoppedAt(Time);

    impl Host for StoppedAt {
        fn now(&self) -> Time {
            self.0
        }

        fn wake(&self) {}
    }

    #[test]
    fn waits_end_at_their_limit_while_a_stretch_is_being_applied() {
        let store = Store::open(Arc::new(SimDisk::new(0)), Options::tiny()).unwrap();
        let config = Config::new(ProjectionId(0), 1, Vec::new(), 1);
        let projection = Projection::new(config, store, Arc::new(StoppedAt(Time(10))));
        let wait = |until| projection.0.desk.lock().await_position(Position::new(5), Time(until));
        let mut replies = [10, 11].map(wait);
        let _applying = projection.0.feed.lock();
        projection.keep_time(&mut Vec::new());
        assert_eq!(replies.each_mut().map(|reply| reply.try_recv().is_err()), [true, false]);
    }
}
