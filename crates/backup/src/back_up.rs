//! One run of `daybook backup`.

use std::time::Duration;

use daybook_archive::{
    Checked, Extent, Keyring, Log, Objects, Place, Scrub, Writer, blocking, claim,
};
use daybook_format::{Position, Tip};

use crate::BackupError;

/// A cluster's committed log, whose answers block.
pub trait Source: Log {
    fn commit_point(&self) -> Result<Position, BackupError>;

    /// Refuses keys whose first may have been retired before this call.
    fn check_key(&self, _: &Keyring) -> Result<(), BackupError> {
        Ok(())
    }
}

/// What one run has done so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Added {
    /// Where the backup ended when the run began.
    pub after: Position,
    /// Where it ends now.
    pub tip: Tip,
    /// The commit point that the run is to reach.
    pub goal: Position,
    /// The size of the parts from `after` to `tip`.
    pub file_bytes: u64,
    /// The parts up to here are an older release's, and are not encrypted.
    pub plain_upto: Position,
    /// Of the earlier parts.
    pub checked: Checked,
}

/// Copies whatever the log has committed and the backup lacks, calling `progress` after each part.
/// Only then does it check old parts, so that no fault in them keeps new entries from being saved.
/// `now` is the time since 1970.
pub fn back_up(
    writer: &Writer<'_, Place, impl Source>,
    now: Duration,
    old_parts: Extent,
    mut progress: impl FnMut(&Added),
) -> Result<Added, BackupError> {
    let mut scrub = Scrub::new(writer, old_parts);
    let head_damage = blocking(claim(writer.objects, writer.log.cluster()))?;
    scrub.checked.mended.extend(head_damage.map(|damage| ("head".into(), damage)));
    let (mut end, ends) = blocking(writer.resume())?;
    let (after, goal) = (end.tip.position, writer.log.commit_point()?);
    if goal < ends.furthest() {
        return Err(BackupError::ClusterBehind { backup: ends.furthest(), cluster: goal });
    }
    // The goal may lie after a rotation that came since the keys were chosen.
    writer.log.check_key(writer.keys)?;
    blocking(writer.check_ends(ends))?;
    // If they stay, that costs only room.
    _ = blocking(writer.objects.delete_old_drafts());

    // What it adds is read back, and needs no check unless older files may lie inside it.
    let fresh = if blocking(writer.has_parts_from(&end))? { Position::UNCOMMITTED } else { after };
    let mut added = Added { after, tip: end.tip, goal, ..Added::default() };
    while end.tip.position < goal {
        added.file_bytes += blocking(writer.add(&mut end, goal))?;
        added.tip = end.tip;
        progress(&added);
    }
    blocking(writer.publish(&mut end))?;
    loop {
        let checking = blocking(scrub.step(now, fresh));
        checking.map_err(|cause| BackupError::Unchecked { reached: added.tip.position, cause })?;
        if !scrub.checked.is_behind {
            return Ok(Added { plain_upto: end.plain_upto, checked: scrub.checked, ..added });
        }
    }
}
