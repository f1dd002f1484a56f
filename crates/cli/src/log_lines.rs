//! A node's log lines. A reader of standard error that stalls must not stop the node.

use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A pipe that has any room takes this many bytes without blocking.
const PIPE_BUF: usize = 4096;
/// The wait for a reader that has kept up so far.
const PATIENCE: Duration = Duration::from_millis(100);

static IS_DROPPING: AtomicBool = AtomicBool::new(false);
/// A terminal reports room for less than a line, so only a thread of its own may write to one.
static TERMINAL: LazyLock<Option<Mutex<Scribe>>> = LazyLock::new(|| {
    io::stderr().is_terminal().then(|| Scribe::start(io::stderr()).ok().map(Mutex::new))?
});

/// Standard error, which drops what its reader has no room for. Each write is one line.
pub struct LogLines;

impl Write for LogLines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if let Some(Ok(mut scribe)) = TERMINAL.as_ref().map(Mutex::lock) {
            scribe.write(line);
            return Ok(line.len());
        }
        let mut out = io::stderr().lock();
        for piece in line.chunks(PIPE_BUF) {
            let was_dropping = IS_DROPPING.load(Ordering::Relaxed);
            let patience = if was_dropping { Duration::ZERO } else { PATIENCE };
            let patience = Timespec::try_from(patience).map_err(io::Error::other)?;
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

/// A thread that writes one line at a time. Its caller waits for each, so that an abort loses none.
struct Scribe {
    lines: Sender<Vec<u8>>,
    written: Receiver<()>,
    /// The last line outlasted the wait for it.
    is_behind: bool,
}

impl Scribe {
    fn start(mut out: impl Write + Send + 'static) -> io::Result<Self> {
        let ((lines, queue), (done, written)) = (channel::<Vec<u8>>(), channel());
        std::thread::Builder::new().name("log-lines".into()).spawn(move || {
            for line in queue {
                _ = out.write_all(&line);
                _ = done.send(());
            }
        })?;
        Ok(Self { lines, written, is_behind: false })
    }

    /// Drops the line if the one before is still being written.
    fn write(&mut self, line: &[u8]) {
        if !self.is_behind || self.written.try_recv().is_ok() {
            _ = self.lines.send(line.to_vec());
            self.is_behind = self.written.recv_timeout(PATIENCE).is_err();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn lines_are_dropped_whole_while_a_write_blocks_and_only_then() {
        let (reader, writer) = io::pipe().unwrap();
        let mut scribe = Scribe::start(writer).unwrap();
        let long = "x".repeat(4 << 20);
        scribe.write(format!("{long}\n").as_bytes());
        scribe.write(b"dropped\n");
        let mut lines = BufReader::new(reader).lines().map(Result::unwrap);
        assert!(lines.next() == Some(long));
        let next = std::thread::spawn(move || lines.next());
        while !next.is_finished() {
            scribe.write(b"kept\n");
        }
        assert_eq!(next.join().unwrap().as_deref(), Some("kept"));
    }
}
