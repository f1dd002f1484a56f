//! One request's waits, which together take no more than its limit.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use daybook_format::poll::Footprint;
use daybook_format::probe::planted;
use daybook_format::{Position, Time};
use daybook_store::View;

use crate::desk::{CommitPoint, Desk, Reply, Verdict};
use crate::{Awaited, Client, Projection, ReadError};

#[derive(Clone)]
pub(super) struct Waits {
    pub projection: Projection,
    pub limit: Duration,
    /// What is left besides the client's count, which is never copied here. Time spent running
    /// statements is taken from neither.
    own: Duration,
    /// The most that an entry's size has added to this request's limit.
    extra: Duration,
    pub client: Option<Arc<dyn Client>>,
}

impl Waits {
    pub fn new(projection: &Projection, limit: Duration) -> Self {
        Self {
            projection: projection.clone(),
            limit,
            own: limit,
            extra: Duration::ZERO,
            client: None,
        }
    }

    /// From now on, every wait is taken from the client's count.
    pub fn draw_on(&mut self, client: Arc<dyn Client>) {
        (self.client, self.own) = (Some(client), Duration::ZERO);
    }

    /// A copy whose waits are taken from nobody's count. A cancel still ends them.
    pub fn apart(&self) -> Self {
        Self { own: Duration::MAX, ..self.clone() }
    }

    /// The client has started on another statement. This adds no time.
    pub fn note_statement(&mut self, limit: Duration) {
        self.own = self.own.saturating_sub(std::mem::take(&mut self.extra));
        self.limit = limit;
    }

    pub fn left(&self) -> Duration {
        self.client.as_ref().map_or(self.own, |client| self.own.saturating_add(client.wait_left()))
    }

    /// Takes off a wait that ends now.
    pub fn spend_since(&mut self, started: Time) {
        self.spend(self.now().since(started));
    }

    pub fn spend(&mut self, waited: Duration) {
        if let Some(client) = &self.client {
            client.note_wait(waited.saturating_sub(self.own));
        }
        self.own = self.own.saturating_sub(waited);
    }

    /// Lets the request wait this much beyond its limit in all, however often it is proposed.
    pub fn allow_extra(&mut self, extra: Duration) {
        self.own = self.own.saturating_add(extra.saturating_sub(self.extra));
        self.extra = self.extra.max(extra);
    }

    pub fn now(&self) -> Time {
        self.projection.0.host.now()
    }

    /// Leaves something at the desk for the driver to send.
    pub fn leave<T>(&self, work: impl FnOnce(&mut Desk) -> T) -> T {
        let shared = &*self.projection.0;
        let mut desk = shared.desk.lock();
        let (result, wake) = (work(&mut desk), desk.needs_waking());
        drop(desk);
        if wake {
            shared.host.wake();
        }
        result
    }

    /// Makes a request, given its deadline, and waits at most `longest` for the reply.
    pub async fn reply<T>(
        &mut self,
        longest: Duration,
        request: impl FnOnce(&mut Desk, Time) -> Reply<T>,
    ) -> Option<T> {
        let started = self.now();
        let deadline = started + longest.min(self.left());
        let reply = self.leave(|desk| request(desk, deadline));
        self.wait(reply, started).await
    }

    /// Queues a proposal, given its deadline. The driver is not woken for one that is to wait for
    /// its batch. A cancel withdraws one that is still going ahead.
    pub async fn verdict(
        &mut self,
        propose: impl FnOnce(&mut Desk, Time) -> Reply<Verdict>,
    ) -> Verdict {
        let (shared, started) = (&*self.projection.0, self.now());
        let (reply, wake, may_withdraw) = {
            let mut desk = shared.desk.lock();
            let reply = propose(&mut desk, started + self.left());
            let may_withdraw = desk.link().may_withdraw(&reply);
            (reply, desk.has_proposals_due(started) && desk.needs_waking(), may_withdraw)
        };
        if wake {
            shared.host.wake();
        }
        match may_withdraw {
            true => Box::pin(self.wait_or_withdraw(reply, started)).await,
            false => self.wait(reply, started).await,
        }
        .unwrap_or(Verdict::Unknown)
    }

    async fn wait_or_withdraw(
        &mut self,
        mut reply: Reply<Verdict>,
        started: Time,
    ) -> Option<Verdict> {
        if let Some(replied) = self.unless_canceled(&mut reply, started).await {
            return replied;
        }
        self.leave(|desk| desk.link().withdraw(&reply));
        self.wait(reply, started).await
    }

    /// Waits for the reply to a request that was made at `started`.
    pub async fn wait<T, E>(
        &mut self,
        reply: impl Future<Output = Result<T, E>>,
        started: Time,
    ) -> Option<T> {
        let reply = reply.await.ok();
        self.spend_since(started);
        reply
    }

    /// [`Waits::wait`], for a turn in the queue. A cancel ends it.
    pub async fn wait_for_turn<T>(&mut self, mut reply: Reply<T>, started: Time) -> Option<T> {
        self.unless_canceled(&mut reply, started).await.flatten()
    }

    /// What [`Waits::wait`] gives, if that comes before any cancel.
    async fn unless_canceled<T>(
        &mut self,
        reply: &mut Reply<T>,
        started: Time,
    ) -> Option<Option<T>> {
        let Some(client) = self.client.clone() else {
            return Some(self.wait(reply, started).await);
        };
        let (mut reply, mut canceled) = (pin!(self.wait(reply, started)), client.canceled());
        poll_fn(|task| match reply.as_mut().poll(task) {
            Poll::Pending => canceled.as_mut().poll(task).map(|()| None),
            replied => replied.map(Some),
        })
        .await
    }

    pub fn is_canceled(&self) -> bool {
        self.client.as_ref().is_some_and(|client| client.is_canceled())
    }

    /// How long to wait for an entry that the leader has named, and that may never commit.
    pub fn patience(&self) -> Duration {
        self.projection.0.desk.lock().patience()
    }

    /// The longest to wait in a queue. Some of the limit is kept for the commit itself.
    pub fn for_queue(&self) -> Duration {
        self.left().mul_f64(0.9)
    }

    pub fn refusal(&self, awaited: Awaited) -> ReadError {
        let limit = self.limit;
        self.projection.failure().map_or(ReadError::WaitLimit { limit, awaited }, ReadError::Failed)
    }

    /// Refuses if there is no point in another try.
    pub fn go_on(&self, awaited: Awaited) -> Result<(), ReadError> {
        if self.is_canceled() {
            return Err(ReadError::Canceled);
        }
        if self.left().is_zero() || self.projection.failure().is_some() {
            return Err(self.refusal(awaited));
        }
        Ok(())
    }

    /// A commit point that holds every write acknowledged, anywhere, before this call.
    pub async fn commit_point(
        &mut self,
        mut footprint: Option<Footprint>,
    ) -> Result<CommitPoint, ReadError> {
        loop {
            let ask = |desk: &mut Desk, by| desk.await_commit_point(footprint.take(), by);
            match self.reply(self.left(), ask).await {
                Some(point) => return Ok(point),
                None => self.wait_again(Awaited::CommitPoint)?,
            }
        }
    }

    /// Refuses, unless a wait was ended early and its client is owed an outcome.
    fn wait_again(&self, awaited: Awaited) -> Result<(), ReadError> {
        let is_owed = self.client.as_ref().is_some_and(|client| client.is_owed_outcome());
        let may = is_owed && !self.left().is_zero() && self.projection.failure().is_none();
        may.then_some(()).ok_or_else(|| self.refusal(awaited))
    }

    /// A view that has `position`, if one comes within `longest`.
    pub async fn try_applied(&mut self, position: Position, longest: Duration) -> Option<View> {
        let view = self.projection.0.desk.lock().serving(position).cloned();
        match view {
            Some(view) => Some(view),
            None => self.reply(longest, |desk, by| desk.await_position(position, by)).await,
        }
    }

    pub async fn applied(&mut self, position: Position) -> Result<View, ReadError> {
        loop {
            match self.try_applied(position, self.left()).await {
                Some(view) => return Ok(view),
                None => self.wait_again(Awaited::Position(position))?,
            }
        }
    }

    /// A view at a fresh commit point or later. Refuses at once if `floor` has not committed.
    pub async fn fresh(&mut self, floor: Position) -> Result<View, ReadError> {
        let commit = self.commit_point(None).await?.position;
        if floor > commit {
            return Err(ReadError::BeyondCommit { requested: floor, commit });
        }
        self.applied(if planted("fresh-read-does-not-wait") { floor } else { commit }).await
    }

    /// A view that has `floor`, without asking any other node if that can be avoided.
    pub async fn at_least(&mut self, floor: Position) -> Result<View, ReadError> {
        let floor = heeded(floor);
        match self.at_hand(floor) {
            Ok(view) => return Ok(view),
            // It is on its way, most likely because it is this client's own last write.
            Err(commit) if floor <= commit => self.applied(floor).await?,
            Err(_) => return self.fresh(floor).await,
        };
        match self.at_hand(floor) {
            Ok(view) => Ok(view),
            Err(_) => self.fresh(floor).await,
        }
    }

    /// That view if it takes no wait, or else the commit point that is known here.
    pub fn at_hand(&self, floor: Position) -> Result<View, Position> {
        let desk = self.projection.0.desk.lock();
        desk.serving_lately(heeded(floor), self.now()).cloned().ok_or_else(|| desk.commit())
    }
}

fn heeded(floor: Position) -> Position {
    if planted("token-ignored") { Position::ORIGIN } else { floor }
}
