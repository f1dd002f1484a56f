//! How long a projection leaves the uploading to others, whatever they say of their turns.
//!
//! It goes only by `head` and by its own speed. It sets the archive a goal: what it could now add in
//! one step. If that is slow in coming, it times a rehearsal of the step, and the archive then has
//! [`MARGIN`] times as long. So one that is well steps in however the others fail. Where all share one
//! slow link, each finds that it would do no better. It also allows for one transfer by each that is
//! before it in line. So they step in together only where that costs the link nothing.

use std::time::Duration;

use bytes::Bytes;
use daybook_format::Position;

use crate::head::Head;
use crate::objects::list_parts;
use crate::scrub::TRIAL_BYTES;
use crate::small::Small;
use crate::{ArchiveError, Log, Objects, Writer};

const MARGIN: u32 = 3;
/// Before a rehearsal, and at least from its start.
const GRACE: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(2)];
/// Rehearsals take a share of the link, so they come no oftener unless the last was too gloomy.
const REST: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(60)];
/// Within those bounds, the rest is this many times what the trial writes took.
const REST_FACTOR: u32 = 20;
/// Trial writes grow until their size adds this much to their time.
const TELLING: Duration = Duration::from_millis(300);
const TRIAL_SIZES: [usize; 3] = [128 << 10, 512 << 10, 2 << 20];

/// It is met once the archive reaches `position`, or has another part.
struct Goal {
    position: Position,
    joined: Position,
    set_at: Duration,
    due_at: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Deadline {
    goal: Option<Goal>,
    /// When the rest after the last rehearsal ends, and the time that it allowed.
    rehearsed: Option<(Duration, Duration)>,
}

struct Estimate {
    /// To read the last part, and then make, write and check the next.
    step: Duration,
    /// The share of that in which the link is busy.
    transfer: Duration,
    /// What the trial writes themselves took.
    trials: Duration,
}

impl Deadline {
    pub fn see(&mut self, head: &Head) {
        self.goal.take_if(|it| head.reached.position >= it.position || head.joined != it.joined);
    }

    pub fn lift(&mut self) {
        self.goal = None;
    }

    pub fn has_passed(&self, now: Duration) -> bool {
        self.goal.as_ref().and_then(|it| it.due_at).is_some_and(|it| now >= it)
    }

    /// `ready` is the last entry that this projection could add, and `rank` its place in the line.
    pub async fn keep(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        (head, ready, rank): (&Head, Position, u32),
        clock: impl Fn() -> Duration,
    ) -> Result<(), ArchiveError> {
        if ready <= head.reached.position {
            return Ok(());
        }
        let now = clock();
        let new = Goal { position: ready, joined: head.joined, set_at: now, due_at: None };
        let mut goal = self.goal.take().unwrap_or(new);
        let is_outdated = |(rested_at, allowed)| {
            now >= rested_at || goal.due_at.is_none() && now >= goal.set_at + allowed
        };
        if now >= goal.set_at + GRACE[0] && self.rehearsed.is_none_or(is_outdated) {
            let Estimate { step, transfer, trials } =
                rehearse(writer, (head, ready), &clock).await?;
            let allowed = GRACE[1].max(MARGIN * step + rank * transfer);
            let rest = (REST_FACTOR * trials).clamp(REST[0], REST[1]);
            self.rehearsed = Some((clock() + rest, allowed));
            goal.due_at = Some(goal.due_at.unwrap_or(Duration::MAX).min(now + allowed));
        }
        self.goal = Some(goal);
        Ok(())
    }
}

/// It reads no part, since all that wait would do so at once.
async fn rehearse(
    writer: &Writer<'_, impl Objects, impl Log>,
    (head, ready): (&Head, Position),
    clock: &impl Fn() -> Duration,
) -> Result<Estimate, ArchiveError> {
    let began = clock();
    writer.check_archive().await?;
    let new_bytes = writer.weigh(head.joined, ready).await?;
    let making = clock() - began;
    let last = match head.last_part {
        Some(after) => list_parts(writer.objects, after, 1).await?.pop(),
        None => None,
    };

    let name = Small::trial_name(head.cluster);
    let try_size = async |bytes: usize| {
        let began = clock();
        writer.objects.overwrite(&name, noise(bytes)).await?;
        writer.objects.get(&name).await.map(|_| clock() - began)
    };
    let trials = async {
        let began = clock();
        let (latency, mut tried) = (try_size(TRIAL_BYTES).await?, (TRIAL_BYTES, Duration::ZERO));
        // The last part crosses the link only once.
        let bytes = new_bytes + last.map_or(0, |it| it.1.bytes as usize / 2);
        for size in TRIAL_SIZES.map(|it| it.min(bytes)) {
            if size > tried.0 && tried.1 < TELLING.max(latency) {
                tried = (size, try_size(size).await?.saturating_sub(latency));
            }
        }
        let transfer = tried.1.mul_f64(bytes as f64 / tried.0 as f64);
        // A part is checked much as it is made, and `head` is a second write.
        let step = 2 * (making + latency) + transfer;
        Ok(Estimate { step, transfer, trials: clock() - began })
    };
    let outcome = trials.await;
    // If it stays, the next takes its place.
    _ = writer.objects.delete(&[name]).await;
    outcome
}

/// No storage can compress it.
fn noise(bytes: usize) -> Bytes {
    let word = |at: usize| xxhash_rust::xxh3::xxh3_128(&at.to_le_bytes()).to_le_bytes();
    (0..bytes / size_of::<u128>()).flat_map(word).collect()
}
