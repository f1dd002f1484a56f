//! What one projection does for an archive besides uploading: checking it, and deleting small parts.

use std::time::Duration;

use daybook_format::{ClusterId, Position};

use crate::file::CHECKED;
use crate::head::Head;
use crate::overlap::HEADERS_AT_ONCE;
use crate::small::Small;
use crate::{ArchiveError, Checked, Extent, Log, Objects, Scrub, Writer};

const STEP_GAP: Duration = Duration::from_secs(5);
/// Reading is paid for, so a round that is ahead of its pace reads no faster than this.
const SPARE_BYTES_A_SECOND: u64 = 100 << 10;
/// Before a joined small part is deleted, so that a reader that has listed it can finish.
const DELETE_DELAY: Duration = Duration::from_secs(15);
/// A write that arrives late can bring a small part back, after it was deleted.
const SWEEP_GAP: Duration = Duration::from_secs(600);
const SWEEP_PARTS: usize = 1000;

/// Times are since 1970.
#[derive(Default)]
pub struct Upkeep {
    stepped_at: Duration,
    /// Until then, it reads old parts only to keep the round's pace.
    paid_at: Duration,
    /// Where the head said that the parts end, and since when.
    joined: (Position, Duration),
    swept: (Position, Duration),
    /// The caller may take what is `mended` out of it.
    pub checked: Checked,
    /// Why small parts were last left in place. That costs only room.
    pub undeleted: Option<String>,
}

impl Upkeep {
    pub fn is_due(&self, now: Duration) -> bool {
        self.checked.is_behind || now.abs_diff(self.stepped_at) >= STEP_GAP
    }

    pub async fn step(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        now: Duration,
    ) -> Result<(), ArchiveError> {
        self.step_telling(writer, now, &drop).await
    }

    /// The same, and tells of each lost part as soon as it is found.
    pub async fn step_telling(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        now: Duration,
        on_loss: &dyn Fn(ArchiveError),
    ) -> Result<(), ArchiveError> {
        let is_behind = std::mem::take(&mut self.checked.is_behind);
        self.stepped_at = now;
        let extent = if !is_behind && now < self.paid_at { Extent::Glance } else { Extent::Share };
        let mut scrub = Scrub::new(writer, extent);
        scrub.on_loss = on_loss;
        scrub.checked =
            Checked { read_bytes: 0, full_parts: Default::default(), ..self.checked.clone() };
        let outcome = scrub.step(now, Position::UNCOMMITTED).await;
        self.checked = scrub.checked;
        if outcome.is_ok() && scrub.extent != Extent::Glance {
            self.paid_at =
                now + Duration::from_secs(self.checked.read_bytes / SPARE_BYTES_A_SECOND);
        }
        // Nothing is deleted from an archive that may be damaged. One with no room for the note is sound.
        let outcome = match outcome {
            Err(ArchiveError::Full(ref file)) if file.ends_with(CHECKED) => outcome,
            outcome => Ok(outcome?),
        };

        let (earlier, since) = self.joined;
        if now.abs_diff(since) >= DELETE_DELAY {
            self.joined = (Head::open(writer.objects, writer.log.cluster()).await?.0.joined, now);
            // An older copy of the archive may have been put in its place.
            let joined = earlier.min(self.joined.0);
            if joined > self.swept.0 || now.abs_diff(self.swept.1) >= SWEEP_GAP {
                let swept = sweep(writer.objects, writer.log.cluster(), joined).await;
                self.undeleted = swept.as_ref().err().map(ToString::to_string);
                self.swept = (if swept.unwrap_or(true) { joined } else { self.swept.0 }, now);
            }
        }
        outcome
    }
}

/// Deletes small parts up to `joined`, which a head has stated. So a writer has read back parts
/// that hold their entries. Returns whether that was all of them. Old drafts go too.
async fn sweep(
    objects: &impl Objects,
    cluster: ClusterId,
    joined: Position,
) -> Result<bool, ArchiveError> {
    let (mut listed, mut names) =
        (Small::list(objects, Position::ORIGIN, SWEEP_PARTS).await?, Vec::new());
    listed.retain(|it| it.last <= joined);
    for group in listed.chunks(HEADERS_AT_ONCE) {
        let asking =
            objects.at_once(group, async |objects, it| it.is_foreign(objects, cluster).await);
        for (small, is_foreign) in group.iter().zip(asking.await) {
            names.extend((!is_foreign?).then(|| small.name.clone()));
        }
    }
    objects.delete(&names).await?;
    objects.delete_old_drafts().await.map(|()| names.len() < SWEEP_PARTS)
}
