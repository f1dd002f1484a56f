//! Gives a removed file's space back a little at a time.
//!
//! Many file systems tell the disk at once about the blocks that they free, and the disk does
//! nothing else meanwhile. A log's syncs would wait for the whole of a merge's inputs. So a large
//! file loses its name at once, and one thread shortens it once nobody else has it open.

use std::collections::VecDeque;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;
use std::{fs, io, thread};

use super::linux;

const STEP_BYTES: u64 = 2 << 20;
const REST: Duration = Duration::from_millis(8);

/// With more waiting than this, the steps follow each other without a rest.
const HURRY_BYTES: u64 = 2 << 30;

/// With less free than this, a file goes in one step. Otherwise each retry of a write that found the disk
/// full could take the little that had been given back, fail again, and join the queue.
const SCARCE_BYTES: u64 = 1 << 30;

/// Bounds the descriptors held. Files beyond twice this many are freed in one go.
const MOST_FILES: usize = 128;

static REMOVED: LazyLock<SyncSender<fs::File>> = LazyLock::new(|| {
    let (sender, receiver) = sync_channel(MOST_FILES);
    // Without the thread, sending fails, and that closes the file.
    _ = thread::Builder::new().name("reclaim".into()).spawn(move || reclaim(&receiver));
    sender
});

pub fn remove(path: &Path, free_bytes: impl FnOnce() -> Option<u64>) -> io::Result<()> {
    let is_large = fs::symlink_metadata(path).is_ok_and(|file| file.len() > STEP_BYTES);
    let open = || fs::File::options().write(true).custom_flags(libc::O_NOFOLLOW).open(path).ok();
    let may_wait = is_large && free_bytes().is_none_or(|free| free >= SCARCE_BYTES);
    let kept = may_wait.then(open).flatten();
    fs::remove_file(path)?;
    // A file with another name is somebody's copy.
    if let Some(file) = kept.filter(|file| file.metadata().is_ok_and(|file| file.nlink() == 0)) {
        _ = REMOVED.try_send(file);
    }
    Ok(())
}

fn length(file: &fs::File) -> u64 {
    file.metadata().map_or(0, |file| file.len())
}

fn reclaim(removed: &Receiver<fs::File>) {
    let mut files = VecDeque::new();
    loop {
        files.extend(removed.try_iter().take(MOST_FILES - files.len()));
        let Some(file) = files.pop_front().or_else(|| removed.recv().ok()) else { return };
        match linux::is_open_elsewhere(&file) {
            Ok(false) => shorten(&file, files.iter().map(length).sum::<u64>() > HURRY_BYTES),
            Ok(true) => {
                files.push_back(file);
                thread::sleep(REST);
            }
            Err(_) => {}
        }
    }
}

fn shorten(file: &fs::File, in_a_hurry: bool) {
    for step in (0..length(file).div_ceil(STEP_BYTES)).rev() {
        if file.set_len(step * STEP_BYTES).is_err() {
            return;
        }
        if !in_a_hurry {
            thread::sleep(REST);
        }
    }
}
