//! A client's end of a connection: when its bytes leave, when it reads, and when it cancels.

use std::future::pending;
use std::time::Duration;

use daybook_format::Time;
use daybook_runtime::first;
use futures_util::future::join;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;

use super::Sql;
use super::driver::{Driver, Flight, Style};
use super::link::{Door, End, Knock, connect};
use super::replies::Response;
use super::step::Role;
use crate::profile::{micros, pick, up_to};
use crate::world::Surroundings;

/// Just over how long a connection waits for the message that follows an Execute.
const LONG_GAP: Duration = Duration::from_millis(1100);
const SYNC_BYTES: usize = 5;
const READ_BYTES: usize = 64 << 10;

pub struct Line {
    end: End,
    driver: Driver,
    canceler: Canceler,
    around: Surroundings,
    rng: ChaCha8Rng,
    splits_bytes: bool,
    /// The longest pause before a read.
    slowness: Duration,
    /// Whether the last request had no Query and no Parse.
    pub was_prepared: bool,
    /// Whether the connection dropped before the last byte of that request had left.
    pub was_cut_off: bool,
}

/// What is to happen to one request.
#[derive(Clone, Copy, Default)]
pub struct Mishaps {
    /// At zero, the cancel arrives before the first byte.
    pub cancel_after: Option<Duration>,
    pub drop: Option<Dropping>,
    /// How long its last bytes are held back. In the extended protocol, those are the Sync.
    pub sync_delay: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dropping {
    AmidRequest,
    After(Duration),
}

struct Canceler {
    door: Door,
    /// When the next cancel is to be sent.
    due: Option<Time>,
    /// Ends when the last one has arrived.
    arrival: Option<oneshot::Receiver<()>>,
}

impl Line {
    pub fn open(
        door: &Door,
        (role, habits, binds_all): (Role, &Sql, bool),
        around: Surroundings,
        rng: &mut ChaCha8Rng,
    ) -> Self {
        let prepares = binds_all || rng.random_bool(habits.prepares);
        let style = if prepares { Style::draw_extended(rng) } else { Style::Script };
        let is_slow = rng.random_bool(habits.dawdles);
        let window_bytes = if is_slow { pick(rng, &[4 << 10, 100 << 10]) } else { 4 << 20 };
        Self {
            end: connect(door, role, habits.wait_limit, window_bytes),
            driver: Driver::new(style, binds_all),
            canceler: Canceler { door: door.clone(), due: None, arrival: None },
            around,
            splits_bytes: rng.random_bool(habits.dawdles),
            slowness: if is_slow { habits.thought } else { Duration::ZERO },
            rng: ChaCha8Rng::from_rng(rng),
            was_prepared: false,
            was_cut_off: false,
        }
    }

    /// `None` if the connection is lost. Its session may still be at work.
    pub async fn send(&mut self, templates: &[String], mishaps: Mishaps) -> Option<Response> {
        self.canceler.due = mishaps.cancel_after.map(|delay| self.around.now() + delay);
        if mishaps.cancel_after == Some(Duration::ZERO) {
            self.finish_cancel().await;
        }
        let mut position = None;
        if let Some(flight) = self.driver.prepare(templates) {
            match self.fly(flight, Mishaps::default()).await? {
                Response { error: None, position: told, .. } => position = told,
                refused => return Some(refused),
            }
        }
        let flight = self.driver.request(templates);
        let response = self.fly(flight, mishaps).await?;
        Some(Response { position: response.position.or(position), ..response })
    }

    /// A statement that is refused here is prepared again with its request, as usual.
    pub async fn prepare_ahead(&mut self, templates: &[String]) -> Option<Response> {
        match self.driver.prepare_ahead(templates) {
            Some(flight) => self.fly(flight, Mishaps::default()).await,
            None => Some(Response::default()),
        }
    }

    /// Whether it has been given the key that a cancel needs.
    pub fn is_welcomed(&self) -> bool {
        self.driver.replies.key.is_some()
    }

    /// A cancel may come too late for its statement, and find the session idle. As with libpq, the
    /// next request leaves only once it has arrived.
    pub async fn finish_cancel(&mut self) {
        let key = self.driver.replies.key;
        self.canceler.send(key, &self.around).await;
    }

    async fn fly(&mut self, mut flight: Flight, mishaps: Mishaps) -> Option<Response> {
        let Mishaps { drop, sync_delay, .. } = mishaps;
        (self.was_prepared, self.was_cut_off) =
            (flight.is_prepared, drop == Some(Dropping::AmidRequest));
        if self.was_cut_off {
            // Most often, all but the Sync or a part of it has left.
            let most = pick(&mut self.rng, &[SYNC_BYTES, flight.bytes.len()]);
            flight.bytes.truncate(flight.bytes.len() - self.rng.random_range(1..=most));
        }
        let (early, sync) = flight.bytes.split_at(flight.bytes.len().saturating_sub(SYNC_BYTES));
        let pieces = match sync_delay.is_zero() {
            true => self.pieces(&flight.bytes),
            false => vec![(early, sync_delay), (sync, Duration::ZERO)],
        };
        let Self { end, driver: Driver { replies, .. }, canceler, around, rng, slowness, .. } =
            self;
        let key = replies.key;
        let write = async {
            for (piece, gap) in pieces {
                // What a closed connection still has to say is read all the same.
                _ = end.outgoing.write_all(piece).await;
                if !gap.is_zero() {
                    around.sleep(gap).await;
                }
            }
        };
        let read = async {
            loop {
                if let Some(response) = replies.take_response() {
                    return Some(response);
                }
                if !slowness.is_zero() && rng.random_ratio(1, 8) {
                    around.sleep(up_to(rng, *slowness)).await;
                }
                replies.unread.reserve(READ_BYTES);
                end.incoming.read_buf(&mut replies.unread).await.ok().filter(|&bytes| bytes > 0)?;
                replies.left_at = slowness.is_zero().then(|| around.now());
            }
        };
        let talk = async {
            let Some(drop) = drop else { return join(write, read).await.1 };
            write.await;
            if let Dropping::After(delay) = drop {
                around.sleep(delay).await;
            }
            None
        };
        let cancel = async {
            canceler.send(key, around).await;
            pending().await
        };
        first(talk, cancel).await
    }

    /// Each with the pause that follows it.
    fn pieces<'a>(&mut self, mut bytes: &'a [u8]) -> Vec<(&'a [u8], Duration)> {
        let (mut pieces, rng) = (Vec::new(), &mut self.rng);
        while self.splits_bytes && bytes.len() > 1 && rng.random_ratio(2, 3) {
            // What a message means may depend on the next, and the last ones are short.
            let most = pick(rng, &[16, usize::MAX]).min(bytes.len() - 1);
            let (piece, rest) = bytes.split_at(bytes.len() - rng.random_range(1..=most));
            let longest = micros(rng, &[50, 500, 5000]);
            let gap = if rng.random_ratio(1, 300) { LONG_GAP } else { up_to(rng, longest) };
            pieces.push((piece, gap));
            bytes = rest;
        }
        pieces.push((bytes, Duration::ZERO));
        pieces
    }
}

impl Canceler {
    /// If this is dropped, the next call goes on from there.
    async fn send(&mut self, key: Option<daybook_session::CancelKey>, around: &Surroundings) {
        if let Some(due) = self.due {
            if due > around.now() {
                around.sleep(due.since(around.now())).await;
            }
            let (done, arrival) = oneshot::channel();
            _ = self.door.send(Knock::Cancel(key.expect("a command has been answered"), done));
            (self.due, self.arrival) = (None, Some(arrival));
        }
        if let Some(arrival) = &mut self.arrival {
            _ = arrival.await;
            self.arrival = None;
        }
    }
}
