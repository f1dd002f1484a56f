//! One open connection: its reading, and its signs of life.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Buf;
use daybook_format::ClusterVersion;
use rustls::pki_types::CertificateDer;
use tokio::io::AsyncRead;
use tokio::task::yield_now;
use tokio::time::{MissedTickBehavior, interval};

use super::outbox::Outbox;
use super::{Event, LARGE_BYTES, LONGEST_WORK, Lane, Shared};
use crate::frame::{self, Splitter};
use crate::handshake::{Connection, check_version};
use crate::{Peer, Roster};

/// One thread has all the links, so each gives way after reading or writing this much.
pub(super) const TURN_BYTES: usize = 1 << 20;

/// A side that has nothing to write for a whole beat writes an empty frame.
const BEAT: Duration = Duration::from_millis(300);
/// TCP's own retries back off for minutes, so after this many silent beats a new connection is
/// the quicker way to notice that the network has healed.
const SILENT_BEATS: u32 = 5;
/// A projection redials by itself. If it has only stood still, a new connection would cost it four
/// round trips, so a log replica keeps the old one for this many more, and stops beating.
const PAUSED_BEATS: u32 = 30;
/// The most silence that one notice of work excuses. Each beat renews it, so a process that
/// freezes is not waited for.
const NOTICE: Duration = Duration::from_millis(500);
/// How often the driver is told that a message is still arriving.
const PROGRESS: Duration = Duration::from_millis(20);

/// The first byte of a frame.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(super) enum Kind {
    Message,
    Roster,
    Version,
    Busy,
}

struct Channel<'a> {
    shared: &'a Shared,
    outbox: &'a Outbox,
    peer: Peer,
    lane: Lane,
    /// Since the last beat.
    heard: AtomicBool,
    /// The driver is behind, so the socket is not being read, and silence means nothing.
    stalled: AtomicBool,
    /// Further silent beats that the peer has announced, since its last message.
    grace: AtomicU32,
}

/// Runs a connection, and returns why it ended.
pub(super) async fn run(shared: &Shared, connection: Connection, outbox: &Outbox) -> io::Error {
    let Connection { version, peer, lane, certificate, stream, .. } = connection;
    let (heard, stalled, grace) = Default::default();
    let channel = Channel { shared, outbox, peer, lane, heard, stalled, grace };
    let (reader, writer) = tokio::io::split(stream);
    let Err(reason) = tokio::select! {
        biased;
        failure = outbox.write(writer, &shared.traffic) => failure,
        failure = channel.read(reader) => failure,
        failure = channel.supervise(&certificate, version) => failure,
    };
    match reason.kind() {
        io::ErrorKind::UnexpectedEof => io::Error::other("the peer closed it"),
        _ => reason,
    }
}

impl Channel<'_> {
    async fn read(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<Infallible> {
        let (mut frames, mut turn_bytes) = (Splitter::default(), 0);
        // When the unfinished frame began, or was last reported.
        let mut reported = None;
        loop {
            turn_bytes += frames.fill(&mut reader).await?;
            if turn_bytes >= TURN_BYTES {
                turn_bytes = 0;
                // The other links' round trips grow meanwhile, through no fault of this machine.
                if self.lane == Lane::Main && frames.next_length() >= Some(LARGE_BYTES) {
                    self.shared.announce_silence(BEAT);
                }
                yield_now().await;
            }
            self.heard.store(true, Relaxed);
            while let Some(mut message) = frames.next()? {
                reported = None;
                self.shared.traffic.received_bytes.fetch_add(message.len() as u64, Relaxed);
                match message.try_get_u8() {
                    Err(_empty) => {}
                    Ok(kind) if kind == Kind::Roster as u8 => self.adopt(frame::decode(&message)?),
                    Ok(kind) if kind == Kind::Version as u8 => {
                        self.shared.membership.learn_version(frame::decode(&message)?);
                    }
                    Ok(kind) if kind == Kind::Busy as u8 => {
                        let limit = LONGEST_WORK.min(frame::decode(&message)?);
                        self.shared.note_work(limit);
                        self.grace.store(self.grace_for(limit), Relaxed);
                        if self.lane == Lane::Main {
                            self.deliver(Event::Busy(self.peer, limit.min(NOTICE))).await?;
                        }
                    }
                    Ok(_) => {
                        self.grace.store(0, Relaxed);
                        self.deliver(Event::Message { from: self.peer, message }).await?;
                    }
                }
            }
            if let Some(bytes) = frames.next_length()
                && reported.get_or_insert_with(Instant::now).elapsed() >= PROGRESS
            {
                self.deliver(Event::Arriving { from: self.peer, lane: self.lane, bytes }).await?;
                reported = Some(Instant::now());
            }
        }
    }

    /// A projection complains of a leader only once it has lost its main lane, so there a notice
    /// counts only until it is due to be renewed. A log replica's long work is on other threads.
    fn grace_for(&self, work: Duration) -> u32 {
        let is_renewed =
            self.lane == Lane::Main && self.peer.is_log() && !self.shared.membership.me().is_log();
        let silence = if is_renewed { work.min(NOTICE) } else { work };
        silence.div_duration_f64(BEAT).ceil() as u32
    }

    async fn deliver(&self, event: Event) -> io::Result<()> {
        self.stalled.store(true, Relaxed);
        self.shared.events.send(event).await.map_err(io::Error::other)?;
        self.stalled.store(false, Relaxed);
        Ok(())
    }

    fn adopt(&self, roster: Roster) {
        let (membership, peer) = (self.shared.membership.clone(), self.peer);
        if membership.is_news(&roster) {
            tokio::task::spawn_blocking(move || {
                if let Err(error) = membership.hear(roster) {
                    tracing::warn!(%peer, %error, "cannot keep the members that a peer sent");
                }
            });
        }
    }

    /// Keeps the beat, and passes each new roster and cluster version on. Ends the connection if its key
    /// is revoked, or its `version` is left behind.
    async fn supervise(
        &self,
        certificate: &CertificateDer<'_>,
        version: ClusterVersion,
    ) -> io::Result<Infallible> {
        let mut versions = self.shared.membership.watch_version();
        versions.mark_changed();
        let mut rosters = self.shared.membership.watch_roster();
        rosters.mark_changed();
        let mut beats = interval(BEAT);
        // A pause of this process is no evidence against the peer.
        beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut silent = 0;
        loop {
            tokio::select! {
                _ = beats.tick() => silent = self.beat(silent)?,
                _ = rosters.changed() => {
                    self.shared.membership.vouch(self.peer, certificate).map_err(io::Error::other)?;
                    let roster = self.shared.membership.roster();
                    if self.lane == Lane::Main && roster.generation > 1 {
                        self.outbox.push(Kind::Roster, &*roster);
                        for rival in self.shared.membership.rivals() {
                            self.outbox.push(Kind::Roster, &rival);
                        }
                    }
                }
                _ = versions.changed() => {
                    check_version(&self.shared.membership, version).map_err(io::Error::other)?;
                    self.outbox.push(Kind::Version, &self.shared.membership.version());
                }
                () = self.outbox.closed.notified() => return Err(io::Error::other("replaced")),
            }
        }
    }

    /// Takes and returns the count of silent beats.
    fn beat(&self, silent: u32) -> io::Result<u32> {
        let is_heard = self.heard.swap(false, Relaxed) || self.stalled.load(Relaxed);
        let silent = if is_heard { 0 } else { silent + 1 };
        let over = silent.checked_sub(SILENT_BEATS + self.grace.load(Relaxed));
        self.outbox.is_silent.store(over.is_some(), Relaxed);
        let is_lenient =
            matches!((self.shared.membership.me(), self.peer), (Peer::Log(_), Peer::Projection(_)));
        match over {
            None => self.show_life(),
            Some(beats) if is_lenient && beats < PAUSED_BEATS => {}
            Some(_) => return Err(io::Error::new(io::ErrorKind::TimedOut, "the peer fell silent")),
        }
        Ok(silent)
    }

    fn show_life(&self) {
        let until = *self.shared.working_until.lock();
        let work_left = until.and_then(|until| until.checked_duration_since(Instant::now()));
        if !self.outbox.wrote.swap(false, Relaxed) || work_left.is_some() {
            self.outbox.push_sign(|frames| match work_left {
                Some(left) => frame::put(frames, &(Kind::Busy as u8, left)),
                None => frames.extend_from_slice(&frame::EMPTY),
            });
        }
    }
}
