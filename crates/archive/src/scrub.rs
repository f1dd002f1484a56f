//! Reading old parts again, and mending those that are lost or have decayed.
//!
//! A round reads every part, from the first. One that goes a few at a time is paced to take
//! [`ROUND`], and the archive itself notes how far it has got, so any writer can go on with it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use daybook_format::Position;
use serde::{Deserialize, Serialize};

use crate::cut::BaseScrub;
use crate::file::{self, CHECKED, HEAD, Kind, part_after, part_name};
use crate::head::Head;
use crate::objects::{self, list_parts};
use crate::stored::Stored;
use crate::{ArchiveError, Damage, End, Log, Objects, Writer};

const DAY: u64 = 24 * 60 * 60;
const ROUND: Duration = Duration::from_secs(7 * DAY);
/// No part is vouched for if it has not been read for this long.
const DEADLINE: Duration = Duration::from_secs(30 * DAY);
/// A step reads parts until it has passed one of these.
const STEP_BYTES: u64 = 32 << 20;
const STEP_PARTS: usize = 100;
/// One page of S3's listing.
const WATCHED_PARTS: usize = 1000;
/// Several full packets, since a link may drop only those.
pub(crate) const TRIAL_BYTES: usize = 32 << 10;
/// Writers' clocks may differ. A note from further in the future is not believed.
const CLOCK_SLACK: Duration = Duration::from_secs(DAY);

/// Times are since 1970.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Note {
    /// When the last whole round began.
    since: Duration,
    /// When this round began, and where the parts then ended.
    began: Duration,
    goal: Position,
    /// It has read the parts up to here.
    reached: Position,
    /// The parts that were in cold storage, in the last round and so far in this one.
    cold: [u64; 2],
    /// The newest parts' stamps, by the positions that they follow.
    watched: BTreeMap<Position, u64>,
}

impl Note {
    fn is_behind(&self, now: Duration) -> bool {
        let due = now.saturating_sub(self.began).div_duration_f64(ROUND).min(1.0);
        now.saturating_sub(self.since) > DEADLINE
            || (self.reached.get() as f64) < (due * self.goal.get() as f64).floor()
    }
}

/// Shows that a write to the archive ends. It writes an empty note, unless there is one.
pub(crate) async fn try_a_write(objects: &impl Objects) -> Result<(), ArchiveError> {
    let note = file::encode(Kind::Checked, &Note::default(), &[vec![0; TRIAL_BYTES]]);
    objects.create(CHECKED, note).await.map(drop)
}

/// What checking has found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Checked {
    /// Every part but the cold ones has been read, and was sound, at or after this time.
    pub since: Duration,
    pub cold_parts: u64,
    /// Whether another step is due at once.
    pub is_behind: bool,
    pub read_bytes: u64,
    /// The files that are sound again, with what was wrong.
    pub mended: Vec<(String, Damage)>,
    /// The parts that still have entries from below the cut that the archive rests on. A write that
    /// arrives late can bring one back.
    pub full_parts: BTreeSet<String>,
}

/// Which parts a step reads, besides the newest that have been touched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    /// None, unless the round is behind its pace.
    Glance,
    /// The next few of the round.
    Share,
    /// A whole round, whatever earlier steps have read.
    All,
}

pub struct Scrub<'a, O, L> {
    writer: &'a Writer<'a, O, L>,
    base: BaseScrub<'a, O, L>,
    pub(crate) extent: Extent,
    /// Is told of each lost part before it is written again, which may take minutes.
    pub(crate) on_loss: &'a dyn Fn(ArchiveError),
    pub checked: Checked,
}

impl<'a, O: Objects, L: Log> Scrub<'a, O, L> {
    pub fn new(writer: &'a Writer<'a, O, L>, extent: Extent) -> Self {
        Self {
            writer,
            base: BaseScrub::new(writer),
            extent,
            on_loss: &drop,
            checked: Checked::default(),
        }
    }

    /// Reads the newest parts that have been touched, and those of its [`Extent`]. Damage that
    /// cannot be mended leaves the round where it was, so every later step finds it too.
    ///
    /// The caller has itself just read back the parts after `fresh`.
    pub async fn step(&mut self, now: Duration, fresh: Position) -> Result<(), ArchiveError> {
        let objects = self.writer.objects;
        self.base.forget();
        let (head, damage) = Head::open(objects, self.writer.log.cluster()).await?;
        self.checked.mended.extend(damage.map(|damage| (HEAD.into(), damage)));
        let noted = match objects::read(objects, CHECKED, |it| it.decode(Kind::Checked)).await {
            Err(error) if error.is_loss() => None,
            read => Some(read?.0).filter(|it: &Note| it.began <= now + CLOCK_SLACK),
        };
        let mut note = noted.clone().filter(|it| it.goal <= head.joined).unwrap_or_default();
        self.glance(&head, &mut note).await?;
        if self.extent == Extent::Glance && note.is_behind(now) {
            self.extent = Extent::Share;
        }
        match self.extent {
            Extent::Glance => {}
            Extent::Share => self.go_on(&head, &mut note, now, fresh).await?,
            Extent::All => {
                (note.reached, note.cold[1]) = (Position::ORIGIN, 0);
                self.go_on(&head, &mut note, now, fresh).await?;
            }
        }
        if noted.as_ref() != Some(&note) {
            objects.overwrite(CHECKED, file::encode(Kind::Checked, &note, &[])).await?;
        }
        let (since, cold_parts) = (note.since, note.cold[0].max(note.cold[1]));
        let (is_behind, checked) = (note.is_behind(now), std::mem::take(&mut self.checked));
        self.checked = Checked { since, cold_parts, is_behind, ..checked };
        Ok(())
    }

    /// Reads the next parts of the round.
    async fn go_on(
        &mut self,
        head: &Head,
        note: &mut Note,
        now: Duration,
        fresh: Position,
    ) -> Result<(), ArchiveError> {
        if note.reached == Position::ORIGIN {
            (note.began, note.goal) = (now, head.joined);
        }
        let mut end = (note.reached == Position::ORIGIN).then(End::default);
        let read_before = self.checked.read_bytes;
        for parts in 0.. {
            let has_share =
                parts >= STEP_PARTS || self.checked.read_bytes - read_before >= STEP_BYTES;
            if note.reached >= note.goal.min(fresh) || has_share && self.extent != Extent::All {
                break;
            }
            note.reached = match self.check(head, note.reached, &mut end).await {
                Err(ArchiveError::Cold(_)) => {
                    (end, note.cold[1]) = (None, note.cold[1] + 1);
                    self.end_of(head, note.reached).await?
                }
                Ok(reached) => {
                    for (&inside, _) in note.watched.range(note.reached.next()..reached) {
                        self.check_stray(head, note.reached..reached, inside).await?;
                    }
                    reached
                }
                Err(error) => return Err(error),
            };
        }
        if note.reached >= note.goal.min(fresh) {
            (note.since, note.began, note.cold) = (note.began, now, [note.cold[1], 0]);
            (note.goal, note.reached) = (head.joined, Position::ORIGIN);
        }
        Ok(())
    }

    /// Lists the newest parts, and reads those that are gone or changed since the last look.
    async fn glance(&mut self, head: &Head, note: &mut Note) -> Result<(), ArchiveError> {
        // With fewer, the oldest may have been missing at the last look.
        let oldest = note.watched.keys().next().filter(|_| note.watched.len() >= WATCHED_PARTS);
        let (from, mended_before) =
            (oldest.copied().unwrap_or_default(), self.checked.mended.len());
        let listed = list_parts(self.writer.objects, from, usize::MAX).await?.into_iter();
        let mut stamps: BTreeMap<_, _> = listed.map(|(after, file)| (after, file.stamp)).collect();
        let (mut end, mut reached) = (None::<End>, Position::ORIGIN);
        for (&after, stamp) in note.watched.range(..head.joined) {
            if after >= reached && stamps.get(&after) != Some(stamp) {
                (end, reached) = (end.filter(|end| end.tip.position == after), after);
                // A writer that did not know its end may have taken a lost part's name.
                while reached == after || reached < head.joined && !stamps.contains_key(&reached) {
                    match self.check(head, reached, &mut end).await {
                        Err(ArchiveError::Cold(_)) => break,
                        checked => reached = checked?,
                    }
                }
            }
        }
        for (name, _) in &self.checked.mended[mended_before..] {
            part_after(name).into_iter().for_each(|after| _ = stamps.entry(after).or_default());
        }
        note.watched = stamps.into_iter().rev().take(WATCHED_PARTS).collect();
        Ok(())
    }

    /// Makes sure of the part that follows `after`, and returns where it ends. `end` is the state
    /// at `after`, if that is known, and moves on.
    async fn check(
        &mut self,
        head: &Head,
        after: Position,
        end: &mut Option<End>,
    ) -> Result<Position, ArchiveError> {
        let part = match self.writer.load(after).await {
            Err(error @ ArchiveError::Damaged { damage, .. }) if error.is_loss() => {
                (self.on_loss)(error);
                let start = match end.take() {
                    Some(end) => end,
                    None => self.writer.end_at(after).await?,
                };
                let rewritten = match start.tip.position > after {
                    true => Ok(start),
                    false => self.rewrite(head, start, damage).await,
                };
                let rewritten = rewritten.map_err(|cause| ArchiveError::Unmended {
                    file: part_name(after),
                    damage,
                    cause: cause.into(),
                })?;
                let reached = end.insert(rewritten).tip.position;
                self.base.check(after..reached, Position::ORIGIN, &mut self.checked).await?;
                return Ok(reached);
            }
            part => part?,
        };
        end.as_mut().map(|end| end.pass(&part)).transpose()?;
        let span = after..part.header.after.position;
        self.base.check(span, part.hollow_to, &mut self.checked).await?;
        if part.has_destroyed_entries(self.base.reach()) {
            self.checked.full_parts.insert(part.file.name.clone());
        }
        if part.file.is_decayed {
            self.writer.replace(&part.file.name, &part.file.bytes).await?;
            self.checked.mended.push((part.file.name, Damage::Decayed));
        }
        self.checked.read_bytes += part.file.bytes.len() as u64;
        Ok(end.insert(End::trusting(&part.header)).tip.position)
    }

    /// Makes sure of a part that starts inside a sound one. No restore needs it, but `verify` reads it.
    async fn check_stray(
        &mut self,
        head: &Head,
        sound: Range<Position>,
        after: Position,
    ) -> Result<(), ArchiveError> {
        let (writer, name) = (self.writer, part_name(after));
        match writer.load(after).await {
            Err(ArchiveError::Damaged { damage: Damage::Unreadable, .. }) => {}
            Ok(_) | Err(ArchiveError::Damaged { .. } | ArchiveError::Cold(_)) => return Ok(()),
            Err(error) => return Err(error),
        }
        self.check_history(head).await?;
        let start = writer.advance(writer.end_at(sound.start).await?, after).await?;
        if start.tip.position == after {
            writer.replace(&name, &writer.gather(Kind::Part, &start, sound.end).await?.1).await?;
            self.checked.mended.push((name, Damage::Unreadable));
        }
        Ok(())
    }

    /// Writes the part that follows `end` again from the log, and any more that its entries need.
    async fn rewrite(
        &mut self,
        head: &Head,
        mut end: End,
        damage: Damage,
    ) -> Result<End, ArchiveError> {
        let (writer, name) = (self.writer, part_name(end.tip.position));
        self.check_history(head).await?;
        let last = self.end_of(head, end.tip.position).await?;
        if damage != Damage::Missing {
            writer.replace(&name, &writer.gather(Kind::Part, &end, last).await?.1).await?;
        }
        while end.tip.position < last {
            self.checked.read_bytes += writer.add(&mut end, last).await?;
        }
        self.checked.mended.push((name, damage));
        Ok(end)
    }

    /// A part may only seem lost, and be all that is left of another history.
    async fn check_history(&self, Head { reached, .. }: &Head) -> Result<(), ArchiveError> {
        let is_ours = self.writer.log.own_tip(reached.position).await? == *reached;
        is_ours.then_some(()).ok_or(ArchiveError::OtherHistory(reached.position))
    }

    /// Where the part that follows `after` ends, going by the others. A listing may leave some out,
    /// so each part is asked which came before it.
    async fn end_of(&self, head: &Head, after: Position) -> Result<Position, ArchiveError> {
        let objects = self.writer.objects;
        let listed = list_parts(objects, after.next(), 1).await?.pop();
        let mut end = listed.map_or(head.joined, |(next, _)| next.min(head.joined));
        loop {
            let previous = match end == head.joined {
                true => head.last_part,
                false => match Stored::read(objects, Some(head.cluster), end).await {
                    Err(ArchiveError::Damaged { .. } | ArchiveError::Cold(_)) => None,
                    next => next?.header.previous,
                },
            };
            match previous.filter(|previous| (after.next()..end).contains(previous)) {
                Some(previous) => end = previous,
                None => return Ok(end),
            }
        }
    }
}
