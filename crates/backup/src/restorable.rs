//! Reading an archive now, as a restore would. What the projections remember of it proves nothing.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use daybook_archive::{Archive, ArchiveError, Keyring, Log, Part, Place, blocking};
use daybook_format::Position;
use daybook_proof::Entries;

pub struct Restorable {
    /// It has this log's entries up to here.
    pub upto: Position,
    /// Whether there was time to read all of them. If not, it read the first and the last.
    pub is_all_read: bool,
}

/// How much of the log up to `commit` the archive gives back. It begins no part after `limit`.
pub(crate) fn restorable(
    url: &str,
    (log, keys): (&impl Log, &Keyring),
    commit: Position,
    limit: Duration,
) -> Result<Restorable, ArchiveError> {
    let (began, archive) =
        (Instant::now(), Archive::open(Place::open(Path::new(url))?, keys.clone())?);
    if let Some(damage) = archive.lost_head() {
        return Err(damage.of("head"));
    }
    let last = archive.last()?;
    let (upto, signers) = (last.after.position.min(commit), log.keys());
    last.check_signature(signers)?;
    let check = |parts: &[Arc<Part>]| {
        parts.iter().try_for_each(|part| part.header.check_signature(signers))?;
        Ok(parts.iter().any(|part| part.header.after.position >= upto))
    };
    let go_on = |is_last| (is_last || began.elapsed() < limit).then_some(()).ok_or(None);
    let is_all_read = match archive.for_each(Position::ORIGIN, upto, check, go_on) {
        Err(Some(error)) => return Err(error),
        outcome => outcome.is_ok(),
    };
    let is_base_read = match archive.cut()? {
        Some(logged) => archive.check_base(&logged.cut, || began.elapsed() < limit)?,
        None => true,
    };
    let is_all_read = is_all_read && is_base_read;
    let is_ours = archive.read(upto, upto)?.after == blocking(log.entries(upto, upto))?.after;
    is_ours.then_some(Restorable { upto, is_all_read }).ok_or(ArchiveError::OtherHistory(upto))
}
