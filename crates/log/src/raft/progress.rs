//! What the leader knows of one follower, and sending to it.

use daybook_format::probe::reached;
use daybook_format::protocol::Stretch;
use daybook_format::{LogId, Position, Time, Tip};

use crate::core::{Core, Member};
use crate::message::{Ack, Append, Says};
use crate::storage::Reader;
use crate::window::Window;

/// What one incarnation has told this term's leader.
#[derive(Clone, Copy, Debug)]
pub struct Report {
    pub member: Member,
    pub round: u64,
    pub durable: Position,
    pub stalled: bool,
    pub heard_at: Time,
}

/// What every append says, besides its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Notice {
    pub round: u64,
    pub commit: Position,
    pub roster_at: Position,
}

#[derive(Debug)]
pub struct Progress {
    pub id: LogId,
    pub report: Option<Report>,
    pub window: Window,
    attempt: u64,
    told: Notice,
    /// Until then, the named incarnation may still answer, and no other displaces it.
    reserved_until: Time,
}

impl Progress {
    pub fn new(core: &Core, id: LogId, report: Option<Report>) -> Self {
        let mut window = Window::default();
        window.restart(core.storage.last().position);
        Self {
            id,
            report,
            window,
            attempt: 0,
            told: Notice::default(),
            reserved_until: reservation(core),
        }
    }

    pub fn take_ack(&mut self, core: &Core, member: Member, ack: &Ack) {
        let is_named = core.storage.roster.current(self.id) == Some(member.incarnation);
        if !is_named && core.now.time < self.reserved_until {
            return;
        }
        let last = core.storage.last().position;
        let (round, durable, stalled) = (ack.round, ack.durable.min(last), ack.stalled);
        let mut report = Report { member, round, durable, stalled, heard_at: core.now.time };
        match self.report {
            Some(old) if old.member.incarnation == member.incarnation => {
                report.member.confirmed |= old.member.confirmed;
                (report.round, report.durable) = (round.max(old.round), durable.max(old.durable));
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
        }
        self.window.acknowledge(durable);
    }

    /// Sends what the window has room for, or else the notice alone if it is news.
    pub fn send(&mut self, core: &mut Core, notice: Notice) {
        let (reader, last) = (Reader::Follower(self.id), core.storage.last().position);
        let is_stalled = self.report.is_some_and(|report| report.stalled);
        let room_bytes = if is_stalled { 0 } else { core.config.sizes.follower_window_bytes };
        while let Some(stretch) = self.window.next(core, reader, last, room_bytes) {
            self.send_stretch(core, notice, &stretch);
        }
        if self.told != notice {
            // Naming the last tip sent lets the follower notice that something was lost.
            let tip = self.window.sent_tip(core).unwrap_or(Tip::ORIGIN);
            self.send_stretch(
                core,
                notice,
                &Stretch { before: tip, after: tip, ..Stretch::default() },
            );
        }
    }

    fn send_stretch(&mut self, core: &mut Core, notice: Notice, stretch: &Stretch) {
        let (batch, piece_bytes) = (&stretch.entries.0, 2 * core.config.sizes.message_bytes);
        for piece_offset in (0..batch.len().max(1)).step_by(piece_bytes) {
            let append = Append {
                round: notice.round,
                attempt: self.attempt,
                commit: notice.commit,
                roster_at: notice.roster_at,
                before: stretch.before,
                after: stretch.after,
                piece: batch.slice(piece_offset..batch.len().min(piece_offset + piece_bytes)),
                piece_offset,
                batch_bytes: batch.len(),
            };
            core.say(self.id, Says::Append(append));
        }
        self.told = notice;
    }
}

fn reservation(core: &Core) -> Time {
    core.now.time + core.config.timing.heartbeat * 3
}
