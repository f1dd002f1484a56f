//! What the leader knows of one follower, and sending to it.

use std::ops::Range;

use daybook_format::probe::reached;
use daybook_format::protocol::Stretch;
use daybook_format::{LogId, Position, Time, Tip};

use crate::core::{Core, Member};
use crate::message::{Ack, Append, Far, Says};
use crate::window::Window;

/// Pieces of one batch that may be unanswered. A transport's queue could not take them all, a
/// heartbeat would wait behind them, and copying them at once would hold up the leader.
const PIECES_IN_FLIGHT: usize = 3;

/// What one incarnation has told this term's leader.
#[derive(Clone, Copy, Debug)]
pub struct Report {
    pub member: Member,
    pub round: u64,
    pub durable: Position,
    /// It votes as if its disk held the log up to here.
    pub pledged: Position,
    /// The furthest that the log on its disk has reached in this term. A vote does not say.
    pub stored: Option<Position>,
    /// It knows the leader's log to be committed up to here.
    pub commit: Position,
    pub stalled: bool,
    pub heard_at: Time,
}

/// What every append says, besides its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Notice {
    pub round: u64,
    pub commit: Position,
    pub incarnations_at: Position,
}

/// A batch that is being sent in pieces.
#[derive(Debug)]
struct Pieces {
    stretch: Stretch,
    /// Invariant: `answered_bytes <= sent_bytes <` the batch's length.
    sent_bytes: usize,
    answered_bytes: usize,
}

#[derive(Debug)]
pub struct Progress {
    pub id: LogId,
    pub report: Option<Report>,
    window: Window,
    /// The window counts it as sent, and nothing later goes until it is.
    pieces: Option<Pieces>,
    attempt: u64,
    told: Notice,
    /// When the commit point last moved, or had nowhere to move to.
    committing_at: Time,
    /// Until then, the named incarnation may still answer, and no other displaces it.
    reserved_until: Time,
    /// When it may next be sent the floor.
    floor_due: Time,
}

impl Progress {
    pub fn new(core: &Core, id: LogId, report: Option<Report>) -> Self {
        let mut window = Window::default();
        window.restart(core.storage.last().position);
        Self {
            id,
            report,
            window,
            pieces: None,
            attempt: 0,
            told: Notice::default(),
            committing_at: core.now.time,
            reserved_until: reservation(core),
            floor_due: core.now.time,
        }
    }

    pub fn take_ack(&mut self, core: &Core, member: Member, ack: &Ack) {
        let is_named = core.storage.incarnations.current(self.id) == Some(member.incarnation);
        if !is_named && core.now.time < self.reserved_until {
            return;
        }
        let last = core.storage.last().position;
        let (round, durable, stalled) = (ack.round, ack.durable.min(last), ack.stalled);
        let (stored, commit, heard_at) = (Some(ack.stored), ack.commit.min(last), core.now.time);
        let pledged = Position::ORIGIN;
        let mut report =
            Report { member, round, durable, pledged, stored, commit, stalled, heard_at };
        match self.report {
            // Within a term, one incarnation never takes back what it has synced, so a lower figure
            // is only an older message. Another incarnation starts from what it says.
            Some(old) if old.member.incarnation == member.incarnation => {
                report.member.confirmed |= old.member.confirmed;
                report.member.excuse = member.excuse.or(old.member.excuse);
                (report.round, report.durable) = (round.max(old.round), durable.max(old.durable));
                (report.stored, report.pledged) = (stored.max(old.stored), old.pledged);
            }
            // A dead incarnation's late answer must not displace the living one.
            Some(old) if round <= old.round => return,
            Some(_) => reached("log-follower-changed-incarnation"),
            None => {}
        }
        (self.report, self.reserved_until) = (Some(report), reservation(core));
        if let Some(rewind) = ack.rewind.filter(|it| it.attempt == self.attempt && it.after <= last)
        {
            self.attempt += 1;
            self.window.restart(rewind.after);
            self.pieces = None;
        }
        self.pieces.take_if(|pieces| pieces.stretch.after.position <= durable);
        if let (Some(pieces), Some(assembled)) = (&mut self.pieces, ack.assembled)
            && (assembled.attempt, assembled.last) == (self.attempt, pieces.stretch.after.position)
        {
            pieces.answered_bytes = assembled.bytes.clamp(pieces.answered_bytes, pieces.sent_bytes);
        }
        self.window.acknowledge(durable);
    }

    /// Sends what the window has room for, or else the notice alone if it is news.
    pub fn send(&mut self, core: &mut Core, notice: Notice) {
        let last = core.storage.tail.closed();
        if notice.commit != self.told.commit || notice.commit == last {
            self.committing_at = core.now.time;
        }
        let is_stalled = self.report.is_some_and(|report| report.stalled);
        let room_bytes = if is_stalled { 0 } else { core.config.sizes.follower_window_bytes };
        let round_trip = core.latencies.round_trip(core.now.time, self.id).unwrap_or_default();
        if self.send_pieces(core, notice) && self.window.is_far(core, room_bytes, round_trip) {
            return self.send_goal(core, notice);
        }
        while self.send_pieces(core, notice)
            && let Some(stretch) = self.window.next(core, last, room_bytes)
        {
            self.pieces = Some(Pieces { stretch, sent_bytes: 0, answered_bytes: 0 });
        }
        // A new commit point alone can wait for the batch that is about to go.
        let can_wait = core.storage.tail.draft_bytes() > 0
            && self.told == Notice { commit: self.told.commit, ..notice };
        if self.told != notice && !can_wait {
            // Naming how far the sending has got lets the follower notice that something was lost.
            let tip = self.window.sent_tip(core).unwrap_or(Tip::ORIGIN);
            let (stretch, offset) = match &self.pieces {
                Some(pieces) => (pieces.stretch.clone(), pieces.sent_bytes),
                None => (Stretch { before: tip, after: tip, ..Stretch::default() }, 0),
            };
            self.send_piece(core, notice, &stretch, offset..offset, None);
        }
    }

    /// Names the commit point to a follower that is far behind. It answers with its own.
    fn send_goal(&mut self, core: &mut Core, notice: Notice) {
        if self.told != notice {
            let (leader, sealed) = (core.config.id, core.storage.sealed_end());
            // With commits stopped, the quorum is taken to need every follower.
            let is_needed =
                core.now.time.since(self.committing_at) >= core.latencies.exchange() * 2;
            let tip = core.storage.commit_tip();
            let stretch = Stretch { before: tip, after: tip, ..Stretch::default() };
            let write_rate = core.storage.write_rate.bytes_per_second;
            let to = self.report.map(|report| report.member.incarnation);
            let far = Far { leader, to, sealed, write_rate, is_needed };
            self.send_piece(core, notice, &stretch, 0..0, Some(far));
            let is_below = self.window.sent() < core.storage.floor_tip().position;
            if is_below && core.now.time >= self.floor_due {
                self.floor_due = core.now.time + core.config.timing.heartbeat;
                core.offer_floor(self.id);
            }
        }
    }

    /// Goes on with the batch that is being sent. Returns whether all of it has gone.
    fn send_pieces(&mut self, core: &mut Core, notice: Notice) -> bool {
        let Some(mut pieces) = self.pieces.take() else { return true };
        let (length, piece_bytes) =
            (pieces.stretch.entries.len_bytes(), 2 * core.config.sizes.message_bytes);
        while pieces.sent_bytes - pieces.answered_bytes < PIECES_IN_FLIGHT * piece_bytes {
            let end = length.min(pieces.sent_bytes + piece_bytes);
            self.send_piece(core, notice, &pieces.stretch, pieces.sent_bytes..end, None);
            if end == length {
                return true;
            }
            pieces.sent_bytes = end;
        }
        self.pieces = Some(pieces);
        false
    }

    fn send_piece(
        &mut self,
        core: &mut Core,
        notice: Notice,
        stretch: &Stretch,
        part: Range<usize>,
        far: Option<Far>,
    ) {
        let append = Append {
            round: notice.round,
            sent: core.now.time,
            attempt: self.attempt,
            commit: notice.commit,
            far,
            incarnations_at: notice.incarnations_at,
            before: stretch.before,
            after: stretch.after,
            piece_offset: part.start,
            piece: stretch.entries.slice(part),
            batch_bytes: stretch.entries.len_bytes(),
        };
        core.say(self.id, Says::Append(append));
        self.told = notice;
    }
}

fn reservation(core: &Core) -> Time {
    core.now.time + core.config.timing.heartbeat * 3
}
