//! A node's log lines. A reader of standard error that stalls must not stop the node.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A pipe that has any room takes this many bytes without blocking.
const PIPE_BUF: usize = 4096;
/// The wait for a reader that has kept up so far.
const PATIENCE: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

static IS_DROPPING: AtomicBool = AtomicBool::new(false);

/// Standard error, which drops what its reader has no room for. Each write is one line.
pub struct LogLines;

impl Write for LogLines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut out = io::stderr().lock();
        for piece in line.chunks(PIPE_BUF) {
            let was_dropping = IS_DROPPING.load(Ordering::Relaxed);
            let patience = if was_dropping { Timespec::default() } else { PATIENCE };
            let is_full = poll(&mut [PollFd::new(&out, PollFlags::OUT)], Some(&patience))? == 0;
            IS_DROPPING.store(is_full, Ordering::Relaxed);
            if is_full {
                break;
            }
            out.write_all(piece)?;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
