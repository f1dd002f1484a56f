//! Keeping an archive within seconds of the log.
//!
//! Every projection runs an [`Uploader`]. The one that last raised the head goes on, and the others
//! step in if the head stands still. Any number may write at once, but they would share one link, and
//! each make the others slower. So they wait while another has the [`Turn`], up to their [`Deadline`].

use std::collections::VecDeque;
use std::time::Duration;

use daybook_format::{Position, Tip};

use crate::deadline::Deadline;
use crate::file::{HEAD, Kind};
use crate::head::Head;
use crate::join::{Join, Joined};
use crate::reach::{Sound, small_parts_end};
use crate::scrub::try_a_write;
use crate::small::Small;
use crate::turn::Turn;
use crate::{ArchiveError, Damage, End, Log, Objects, Part, Writer, objects};

/// Between small parts, and so about what the loss of the whole site loses.
const UPLOAD_GAP: Duration = Duration::from_secs(1);
/// Between looks at the head, while there is nothing to add.
pub const IDLE_GAP: Duration = Duration::from_secs(5);
/// How long the head may stand still before the first in line asks for the turn, and before all do.
const PATIENCE: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(3)];
/// Small parts are joined once they fill a part, or are this old.
const JOIN_AGE: Duration = Duration::from_secs(300);
/// Until then, a few of them are read again this often.
const REREAD_GAP: Duration = Duration::from_secs(4);
const REREAD_PARTS: usize = 4;
/// The newest entries wait meanwhile. So where larger ones make a step slow, no more than this of
/// them is read in each gap, on average. Of the rest, only the last byte is.
const REREAD_BYTES: usize = 128 << 10;
/// Once joins are this many parts behind, the link has no room for small parts too.
const UNJOINED_PARTS: usize = 4;
/// How many of the first in line read small parts that another uploader is watching.
const SECOND_READERS: u32 = 2;
/// An archive that is ahead of the log for this long is not merely better informed.
const AHEAD_LIMIT: Duration = Duration::from_secs(20);

/// What an uploader has itself read back. It relies on no other's small parts.
struct Own {
    joined: End,
    /// Invariant: at or after `joined`, and `small` covers the entries between.
    reached: End,
    /// In the order in which they are to be read again, each with the size of its file.
    small: VecDeque<(Small, usize)>,
    /// The size of their entries.
    small_bytes: usize,
    /// As [`Writer::part_bytes`].
    part_bytes: usize,
    reread_at: Duration,
    /// When a large one was last read whole, and how long the next must wait.
    reread_rest: (Duration, Duration),
    /// The step that did so was quick, so the next may read all its parts whole.
    rereads_quickly: bool,
    /// Whether to write parts, and no small ones, until they reach the commit point.
    is_catching_up: bool,
}

/// There is one at a time, even if the turn is lost and won again.
enum Joining {
    Due(Join),
    Running,
    Done(Joined),
}

/// Times are from any fixed start.
#[derive(Default)]
pub struct Uploader {
    /// As last seen.
    head: Option<Head>,
    /// The last end of the archive that was found in this log. It is forgotten once the place is
    /// found to hold less, or something else.
    vouched: Option<Tip>,
    /// Of other uploaders.
    sound: Sound,
    /// An end that the log has yet to reach, and since when.
    ahead: Option<(Position, Duration)>,
    /// The same of the files past the head, which only one that steps in looks at.
    files_ahead_since: Option<Duration>,
    deadline: Deadline,
    looked_at: Option<Duration>,
    /// Since when the head has stood still, although there was work.
    still_since: Duration,
    was_level: bool,
    is_held_up: bool,
    /// Whether it [yields to](Turn::yields_to) another. Keep it fresh while this one
    /// [is waiting](Self::is_waiting).
    pub yields: bool,
    /// Whether another [is uploading](Self::is_uploading). Keep it fresh while this one
    /// [may read](Self::may_read_small_parts) that one's small parts.
    pub is_watched: bool,
    is_asking: bool,
    /// Whether the last step had the turn.
    was_adding: bool,
    joining: Option<Joining>,
    /// Since when it has said that there are small parts after the same part.
    unjoined_since: Duration,
    /// `Some` while the head is as this uploader left it.
    own: Option<Own>,
    /// The files that were found damaged, and are no longer needed or are sound again.
    pub mended: Vec<(String, Damage)>,
}

impl Uploader {
    /// Every entry up to here is in the archive. `None` unless that is known.
    pub fn reached(&self) -> Option<Position> {
        self.vouched.map(|tip| tip.position)
    }

    /// Unless the head had reached it, when that was last seen.
    pub fn may_lack(&self, position: Position) -> bool {
        self.head.is_none_or(|it| it.reached.position < position)
    }

    pub fn is_uploading(&self) -> bool {
        self.own.is_some()
    }

    /// Whether there was work at the last step, and the head did not move. Such a step does not
    /// show that an earlier failure has passed.
    pub fn is_held_up(&self) -> bool {
        self.is_held_up
    }

    /// Whether it may be about to step in.
    pub fn is_waiting(&self, now: Duration) -> bool {
        let is_new = self.head.is_none_or(|it| it.reached.position == Position::ORIGIN);
        self.own.is_none() && !self.was_level && (is_new || now >= self.still_since + PATIENCE[0])
    }

    /// Whether the next step may check the small parts of another, for lack of other work.
    pub fn may_read_small_parts(&self, now: Duration) -> bool {
        let has_small_parts = self.head.is_none_or(|it| it.has_small_parts());
        self.own.is_none() && has_small_parts && (self.was_idle(now) || self.vouched.is_none())
    }

    fn was_idle(&self, now: Duration) -> bool {
        self.looked_at.is_none_or(|then| now >= then + IDLE_GAP)
    }

    /// Call it after each step. Run the join beside the next steps, and [note](Self::note_joined)
    /// its outcome.
    pub fn take_join(&mut self) -> Option<Join> {
        let due = self.joining.take_if(|it| matches!(it, Joining::Due(_)));
        let Some(Joining::Due(join)) = due else { return None };
        self.joining = Some(Joining::Running);
        Some(join)
    }

    pub fn note_joined(&mut self, joined: Joined) {
        self.joining = Some(Joining::Done(joined));
    }

    fn is_out_of_patience(&self, head: &Head, now: Duration, rank: u32) -> bool {
        let patience = PATIENCE[usize::from(rank > 0)];
        let is_new = head.reached.position == Position::ORIGIN;
        now >= self.still_since + if is_new { patience - PATIENCE[0] } else { patience }
    }

    fn is_join_due(&self, now: Duration) -> bool {
        now >= self.unjoined_since + JOIN_AGE
    }

    /// What to tell the others from the start of the next step.
    pub fn turn(&self, now: Duration, commit: Position) -> Turn {
        let is_join_due = self.joining.is_some() || self.is_join_due(now);
        match &self.own {
            Some(own) if is_join_due || own.is_catching_up => Turn::Held,
            Some(own) if own.reached.tip.position < commit => Turn::Held,
            None if self.deadline.has_passed(now) => Turn::Held,
            None if self.is_asking => Turn::Asked,
            _ => Turn::None,
        }
    }

    /// How long the last step took.
    pub fn note_took(&mut self, took: Duration) {
        if let Some(own) = &mut self.own
            && self.looked_at == Some(own.reread_rest.0)
        {
            own.rereads_quickly = took < UPLOAD_GAP;
        }
        // An upload takes two writes. One that would not have finished by now has no reason to ask.
        let waited = self.looked_at.unwrap_or_default().saturating_sub(self.still_since);
        self.is_asking &= took < UPLOAD_GAP || waited >= 2 * took;
    }

    /// Call it after each step that succeeds. `ready` is the last entry that this one could add.
    pub async fn keep_deadline(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        (ready, rank): (Position, u32),
        clock: impl Fn() -> Duration,
    ) -> Result<(), ArchiveError> {
        match self.head.filter(|_| self.own.is_none() && !self.was_adding && !self.is_asking) {
            Some(head) => self.deadline.keep(writer, (&head, ready, rank), clock).await,
            None => Ok(()),
        }
    }

    /// Whether [`Uploader::step`] should be called now.
    pub fn is_due(&self, now: Duration, commit: Position) -> bool {
        let gap = match &self.own {
            Some(own) if own.is_catching_up => Duration::ZERO,
            Some(_) if matches!(self.joining, Some(Joining::Done(_))) => Duration::ZERO,
            Some(_) if self.joining.is_some() => UPLOAD_GAP,
            None if self.is_asking => Duration::ZERO,
            _ if self.reached() == Some(commit) => IDLE_GAP,
            _ => UPLOAD_GAP,
        };
        self.looked_at.is_none_or(|then| now >= then + gap)
    }

    /// Looks at the head, and adds one file if it is this uploader's turn. `rank` is its place in
    /// the line. After an error it starts again from what the archive holds.
    pub async fn step(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        now: Duration,
        (commit, rank): (Position, u32),
    ) -> Result<(), ArchiveError> {
        let (own, has_asked) = (self.own.take(), std::mem::take(&mut self.is_asking));
        let joined = self.joining.take_if(|it| matches!(it, Joining::Done(_)));
        // One that has failed in its turn gives the others time to take it.
        if std::mem::take(&mut self.was_adding) && own.is_none() {
            self.still_since = now;
            self.deadline.lift();
        }
        let was_idle = self.was_idle(now);
        self.looked_at = Some(now);
        let opened = Head::open(writer.objects, writer.log.cluster()).await;
        if opened.as_ref().is_err_and(|it| !matches!(it, ArchiveError::Storage { .. })) {
            self.vouched = None;
        }
        let (head, damage) = opened.inspect_err(|_| self.deadline.lift())?;
        self.mended.extend(damage.map(|damage| (HEAD.into(), damage)));
        let is_same = self.head == Some(head);
        self.see(head, now);

        let is_join_due = self.is_join_due(now);
        // Past the deadline, a head that creeps on does not send it back. A failed try does.
        let is_late = self.deadline.has_passed(now);
        let mut own = own.filter(|_| is_same || is_late);
        let has_work = commit > head.reached.position || is_join_due;
        let is_level = commit == head.reached.position && !has_work;
        self.is_held_up = has_work && is_same;
        // Time in which there was nothing to do is not held against whoever should do it.
        if std::mem::replace(&mut self.was_level, is_level) {
            self.still_since = now;
        }
        self.vouched.take_if(|it| it.position > head.reached.position);
        self.ahead.take_if(|(end, _)| commit >= head.reached.position.min(*end));
        if commit < head.reached.position {
            let since = self.ahead.get_or_insert((head.reached.position, now)).1;
            return bear_with_lead(head.reached.position, commit, now - since);
        }
        // Whoever wrote the small parts may be gone, and then nobody reads them again.
        let is_unwatched = own.is_none() && is_level && (was_idle || self.vouched.is_none());
        // If all read them, they would take the link from the one that uploads.
        let is_trusting = self.is_watched && rank >= SECOND_READERS;
        let known = (!is_trusting).then_some(&mut self.sound);
        if is_unwatched
            && small_parts_end(writer.objects, &head, known).await? < head.reached.position
        {
            self.vouched = None;
            own = self.take_over(writer, now, commit).await?;
        } else {
            self.vouch(writer, head.reached).await?;
        }
        let is_free = !self.yields && self.is_out_of_patience(&head, now, rank);
        if own.is_none() && has_work && (is_late || is_free) {
            // The others hear of each stage before the next, which may take long.
            if has_asked || is_late {
                self.was_adding = true;
                self.own = self.take_over(writer, now, commit).await?;
            } else {
                try_a_write(writer.objects).await?;
                self.is_asking = true;
            }
        }
        let Some(mut own) = own else { return Ok(()) };

        if let Some(Joining::Done(joined)) = joined
            && joined.from == own.joined.tip
        {
            self.was_adding = true;
            match joined.end_in(writer.objects).await? {
                Some(end) => own.pass_part(end),
                None => own.is_catching_up = true,
            }
        }
        if own.is_catching_up {
            self.was_adding = true;
            own.catch_up(writer, commit).await?;
            // The newest entries have waited for that.
            self.looked_at.take_if(|_| own.reached.tip.position < commit);
        } else if own.reached.tip.position < commit {
            self.was_adding = true;
            own.add_small(writer, commit).await?;
        }
        let wanted = writer.head_at(&own.joined, own.reached.tip);
        if wanted.reached.position > head.reached.position || wanted.joined > head.joined {
            let (raised, is_ours) = wanted.raise(writer.objects, false).await?;
            self.see(raised, now);
            self.is_held_up = false;
            if raised.reached == wanted.reached {
                self.vouched = Some(raised.reached);
            }
            if !is_ours || raised.joined != wanted.joined {
                return Ok(());
            }
        }
        if now >= own.reread_at + REREAD_GAP {
            own.reread_at = now;
            self.reread(writer, &mut own, now).await?;
        }
        let is_ripe = own.small_bytes >= own.part_bytes || self.is_join_due(now);
        if is_ripe && !own.small.is_empty() && !own.is_catching_up && self.joining.is_none() {
            let join = Join { from: own.joined.clone(), goal: own.reached.tip.position };
            self.joining = Some(Joining::Due(join));
        }
        self.own = Some(own);
        Ok(())
    }

    /// A head alone proves nothing. It may be from before the log was rolled back.
    async fn vouch(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        end: Tip,
    ) -> Result<(), ArchiveError> {
        let is_ours = end == Tip::ORIGIN
            || self.vouched == Some(end)
            || writer.log.entries(end.position, end.position).await?.after == end;
        self.vouched = is_ours.then_some(end);
        is_ours.then_some(()).ok_or(ArchiveError::OtherHistory(end.position))
    }

    fn see(&mut self, head: Head, now: Duration) {
        let before = self.head.replace(head);
        if before != Some(head) {
            (self.still_since, self.files_ahead_since) = (now, None);
        }
        self.deadline.see(&head);
        let had_small = before.is_some_and(|it| it.joined == head.joined && it.has_small_parts());
        if !had_small || !head.has_small_parts() {
            self.unjoined_since = now;
        }
    }

    /// `None` if the files already go past `commit`.
    async fn take_over(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        now: Duration,
        commit: Position,
    ) -> Result<Option<Own>, ArchiveError> {
        let (joined, ends) = writer.resume().await?;
        if ends.furthest() > commit {
            let since = *self.files_ahead_since.get_or_insert(now);
            return bear_with_lead(ends.furthest(), commit, now - since).map(|()| None);
        }
        self.files_ahead_since = None;
        writer.check_ends(ends).await?;
        let (reached, small) = (joined.clone(), VecDeque::new());
        Ok(Some(Own {
            joined,
            reached,
            small,
            small_bytes: 0,
            part_bytes: writer.part_bytes,
            reread_at: Duration::ZERO,
            reread_rest: Default::default(),
            rereads_quickly: false,
            is_catching_up: true,
        }))
    }

    /// A small part is not mended. It is joined at once, from the log.
    async fn reread(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        own: &mut Own,
        now: Duration,
    ) -> Result<(), ArchiveError> {
        for _ in 0..own.small.len().min(REREAD_PARTS) {
            if own.is_catching_up {
                break;
            }
            let (small, bytes) = own.small[0].clone();
            own.small.rotate_left(1);
            if bytes > REREAD_BYTES / REREAD_PARTS {
                if own.rereads_quickly || now >= own.reread_rest.0 + own.reread_rest.1 {
                    own.reread_rest = (now, REREAD_GAP * bytes.div_ceil(REREAD_BYTES) as u32);
                } else {
                    let end = writer.objects.get_range(&small.name, bytes as u64 - 1..bytes as u64);
                    if end.await.is_ok_and(|it| it.is_some_and(|it| it.len() == 1)) {
                        continue;
                    }
                }
            }
            let damage = match small.read(writer.objects, writer.log.cluster()).await {
                Ok(stored) => stored.file.is_decayed.then_some(Damage::Decayed),
                // Another uploader may have joined it, while this one was paused.
                Err(ArchiveError::Damaged { damage, .. }) => {
                    let joined = Head::read(writer.objects).await?.0.joined;
                    (joined < small.last).then_some(damage)
                }
                Err(error) => return Err(error),
            };
            self.mended.extend(damage.map(|damage| (small.name, damage)));
            own.is_catching_up = damage.is_some();
        }
        Ok(())
    }
}

fn bear_with_lead(
    archive: Position,
    cluster: Position,
    lasted: Duration,
) -> Result<(), ArchiveError> {
    (lasted < AHEAD_LIMIT).then_some(()).ok_or(ArchiveError::Ahead { archive, cluster })
}

impl Own {
    async fn add_small(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        commit: Position,
    ) -> Result<(), ArchiveError> {
        let (header, bytes) = writer.gather(Kind::Small, &self.reached, commit).await?;
        let small = Small::of(&header, &bytes);
        let open =
            |file| Part::open(small.decode(file, header.cluster)?, writer.keys, Position::ORIGIN);
        let part = objects::store(writer.objects, &small.name, &bytes, open).await?;
        self.reached.pass(&part)?;
        self.small_bytes += part.entries_bytes();
        self.is_catching_up =
            small.last < commit || self.small_bytes >= UNJOINED_PARTS * self.part_bytes;
        self.small.push_back((small, bytes.len()));
        Ok(())
    }

    /// The part is made from the log, like any other.
    async fn catch_up(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        commit: Position,
    ) -> Result<(), ArchiveError> {
        let mut end = self.joined.clone();
        if end.tip.position < commit {
            writer.add(&mut end, commit).await?;
        }
        self.is_catching_up = end.tip.position < commit;
        self.pass_part(end);
        Ok(())
    }

    fn pass_part(&mut self, end: End) {
        let joined = end.tip.position;
        self.joined = end;
        self.small.retain(|(small, _)| small.last > joined);
        self.small_bytes = self.small_bytes.saturating_sub(self.part_bytes);
        if self.small.is_empty() {
            (self.reached, self.small_bytes) = (self.joined.clone(), 0);
        }
    }
}
