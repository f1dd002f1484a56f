//! Streams of committed entries to projections.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::parts::Offer;
use daybook_format::probe::{planted, reached};
use daybook_format::protocol::{Answer, FromLog, Leadership, Stretch};
use daybook_format::{Position, Time};

use crate::ClientId;
use crate::core::Core;
use crate::window::{Window, near_bytes};

/// A feed that hears no `Follow` for this long ends.
const EXPIRY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Feeds(BTreeMap<ClientId, Feed>);

/// What a projection says of itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Following {
    pub round_trip: Duration,
    pub takes_offers: bool,
}

#[derive(Debug, Default)]
struct Feed {
    id: Option<u64>,
    window: Window,
    following: Following,
    heard_at: Time,
    /// When to speak even with nothing to send.
    due: Time,
    told: Leadership,
    /// Whether the projection was last told to fetch.
    is_far: bool,
}

impl Feeds {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Tells a projection that seeks a source whether this replica has `commit`, and how busy it is.
    pub fn answer_probe(&self, core: &mut Core, client: ClientId, ask: u64, commit: Position) {
        let answer = match core.me.confirmed && commit <= core.storage.commit() {
            true => Answer::Feeds(self.0.keys().filter(|&&it| it != client).count()),
            false => Answer::Unavailable,
        };
        core.out.client(client, FromLog::Answer { ask, answer });
    }

    pub fn follow(
        &mut self,
        now: Time,
        client: ClientId,
        id: u64,
        after: Position,
        following: Following,
    ) {
        let feed = self.0.entry(client).or_default();
        if feed.id.replace(id) != Some(id) {
            feed.window.restart(after);
            feed.due = now;
        }
        feed.window.acknowledge(after);
        (feed.heard_at, feed.following) = (now, following);
    }

    /// Reports may be waiting unread. A feed that ended now would send its entries again.
    pub fn allow_silence(&mut self, now: Time) {
        self.0.values_mut().for_each(|feed| feed.heard_at = now);
    }

    pub fn unfollow(&mut self, client: ClientId, id: u64) {
        if self.0.get(&client).is_some_and(|feed| feed.id == Some(id)) {
            self.0.remove(&client);
        }
    }

    /// An unconfirmed replica stays silent, so that projections choose one that has caught up.
    pub fn advance(&mut self, core: &mut Core, leader: Leadership) {
        self.0.retain(|_, feed| core.now.time.since(feed.heard_at) < EXPIRY);
        if core.me.confirmed {
            self.0.iter_mut().for_each(|(&client, feed)| feed.advance(core, client, leader));
        }
    }
}

impl Feed {
    fn advance(&mut self, core: &mut Core, client: ClientId, leader: Leadership) {
        let storage = &core.storage;
        let commit =
            if planted("feed-before-commit") { storage.last() } else { storage.commit_tip() };
        let mut room_bytes = core.config.sizes.feed_window_bytes;
        // A leader's verdicts and commit points wait behind its feed. If there is another source,
        // a backlog is better fetched.
        if leader.leader == Some(core.config.id) && core.config.replicas > 1 {
            room_bytes = room_bytes.min(near_bytes(core, self.following.round_trip));
        }
        let is_far = self.window.is_far(core, room_bytes, self.following.round_trip);
        // A stalled follower is sent nothing new, so it should not look like a live source.
        let is_cut_off = core.storage.is_stalled() && leader.leader != Some(core.config.id);
        let is_due = |feed: &Self, core: &Core| {
            feed.told != leader
                || feed.is_far != is_far
                || (core.now.time >= feed.due && !is_cut_off)
        };
        if is_far {
            // An entry that alone is too much to be near is better gathered than fetched.
            let near = core.config.sizes.near_bytes;
            let long = self.first_long(core, commit.position, near, near);
            while Some(self.window.sent()) < long
                && self.send_next(core, client, (commit.position, leader), room_bytes)
            {}
            if is_due(self, core) {
                let (feed, write_rate) = (self.id(), core.storage.write_rate.bytes_per_second);
                let far = FromLog::Far { feed, commit: commit.position, write_rate, leader };
                core.out.client(client, far);
                self.note_sent(core, leader, true);
            }
            return;
        }
        while self.send_next(core, client, (commit.position, leader), room_bytes) {}
        if is_due(self, core) {
            let is_ahead = self.window.sent() >= commit.position;
            if let Some(tip) = if is_ahead { Some(commit) } else { self.window.sent_tip(core) } {
                let stretch = Stretch { before: tip, after: tip, ..Stretch::default() };
                self.send(core, client, stretch, commit.position, leader);
            }
        }
    }

    fn first_long(
        &self,
        core: &Core,
        commit: Position,
        long_bytes: usize,
        reach_bytes: usize,
    ) -> Option<Position> {
        let unsent = self.following.takes_offers.then_some((self.window.sent(), commit))?;
        core.storage.tail.first_long(unsent, long_bytes, reach_bytes)
    }

    /// Sends the next stretch, or offers the next entry if that is long. Returns whether it did.
    fn send_next(
        &mut self,
        core: &mut Core,
        client: ClientId,
        (commit, leader): (Position, Leadership),
        room_bytes: usize,
    ) -> bool {
        if self.window.sent() >= commit {
            return false;
        }
        let sizes = &core.config.sizes;
        let long = self.first_long(core, commit, sizes.long_entry_bytes, sizes.feed_window_bytes);
        let next = self.window.sent().next();
        let last = long.map_or(commit, |long| long.previous().max(next));
        let Some(stretch) = self.window.next(core, last, room_bytes) else { return false };
        if long == Some(next) {
            reached("log-offers-long-entry");
            let Stretch { before, entries, after } = stretch;
            let offer = Offer { before, after, bytes: entries.len_bytes() };
            core.out.client(client, FromLog::Offer { feed: self.id(), offer, commit, leader });
            self.note_sent(core, leader, false);
        } else {
            self.send(core, client, stretch, commit, leader);
        }
        true
    }

    fn send(
        &mut self,
        core: &mut Core,
        client: ClientId,
        stretch: Stretch,
        commit: Position,
        leader: Leadership,
    ) {
        core.out.client(client, FromLog::Feed { feed: self.id(), stretch, commit, leader });
        self.note_sent(core, leader, false);
    }

    fn id(&self) -> u64 {
        self.id.expect("a feed is named when it is made")
    }

    fn note_sent(&mut self, core: &Core, leader: Leadership, is_far: bool) {
        self.due = core.now.time + core.config.timing.heartbeat;
        (self.told, self.is_far) = (leader, is_far);
    }
}
