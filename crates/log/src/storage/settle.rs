//! What a start does to the folder, once the end of the log is known.

use daybook_disk::Disk;
use daybook_format::probe::reached;

use super::catch_up::REFILL_DRAFT;
use super::sealed::Summary;
use super::segment::{Segment, open_if_present, read_span, remove_if_present, sync_folder};
use super::writer::Active;
use super::{FLOOR_FILES, Scan, chore, sealed};
use crate::{LogError, Sizes};

/// Makes durable what a scan could read, and clears away all else. Returns the file that appends
/// may go on in, if there is one.
pub fn settle(scan: &mut Scan, sizes: &Sizes) -> Result<Option<Active>, LogError> {
    let disk = &*scan.catalog.disk.clone();
    // After a failed sync the system serves bytes from its cache that never reached the disk,
    // and syncs them no more. Only the last write can be in that state, so it is written again.
    if let Some((name, span)) = &scan.last_write
        && let Some(file) = open_if_present(disk, name)?
    {
        let bytes = read_span(&*file, name, span.clone())?;
        match file.write_at(span.start, &bytes).map_err(LogError::io("write", name)) {
            Err(error) => check_instead(disk, &[name], error)?,
            Ok(()) => file.sync().map_err(LogError::sync(name))?,
        }
    }
    // So may the floor be, and one of its copies may be behind.
    let saved = scan.catalog.floor.iter().try_for_each(|floor| floor.save(disk, sizes));
    saved.or_else(|error| check_instead(disk, &FLOOR_FILES, error))?;
    sync_folder(disk)?;
    scan.rejected.iter().try_for_each(|segment| set_aside(disk, &segment.name()))?;
    for segment in &scan.overlapped {
        if is_retired(scan, segment)? {
            remove_if_present(disk, &segment.name())?;
        } else {
            set_aside(disk, &segment.name())?;
        }
    }
    for name in [sealed::DRAFT, REFILL_DRAFT, chore::SPARE] {
        remove_if_present(disk, name)?;
    }
    let last = scan.last.position;
    // New frames could run into those that were left out, and pass for their beginning.
    let newest = scan.catalog.open.back().filter(|it| it.last == last && !scan.has_strays);
    if let Some(name) = newest.map(Segment::name)
        && let Some(file) = open_if_present(disk, &name)?
    {
        return Active::new(file, &name).map(Some);
    }
    scan.catalog.cut(last).iter().try_for_each(|name| set_aside(disk, name))?;
    Ok(None)
}

/// A full file system that copies on write has no room to write even the same bytes again. The
/// error then stands only if these files read otherwise once they have left the cache.
fn check_instead(disk: &dyn Disk, names: &[&str], error: LogError) -> Result<(), LogError> {
    if !error.is_disk_full() {
        return Err(error);
    }
    for name in names {
        let Some(file) = open_if_present(disk, name)? else { continue };
        let size = file.size().map_err(LogError::io("read", name))?;
        let cached = read_span(&*file, name, 0..size)?;
        file.sync().map_err(LogError::sync(name))?;
        file.forget(0..size);
        if read_span(&*file, name, 0..size)? != cached {
            return Err(error);
        }
    }
    Ok(())
}

/// Whether this is an open segment that was sealed, and that a crash kept from being removed.
/// It may have entries past the copy's end only if the next segment has replaced them.
fn is_retired(scan: &Scan, segment: &Segment) -> Result<bool, LogError> {
    let disk = &*scan.catalog.disk;
    let copy = scan.catalog.find(segment.after.next());
    let copy = copy.filter(|it| it.is_sealed() && it.after == segment.after);
    let summary = copy.and_then(|it| sealed::read_summary(disk, &it).ok()?);
    let Some(Summary { tip, .. }) = summary.filter(|_| !segment.is_sealed() && scan.is_founded())
    else {
        return Ok(false);
    };
    let Some(end) = segment.end_through(disk, tip)? else { return Ok(false) };
    Ok(end == tip.position || scan.catalog.is_continued(tip.position)?)
}

/// Syncs each time, so that a crash leaves a shorter log, never one with a gap.
pub fn set_aside(disk: &dyn Disk, name: &str) -> Result<(), LogError> {
    disk.set_aside(name).map_err(LogError::io("rename", name))?;
    reached("log-segment-set-aside");
    sync_folder(disk)
}
