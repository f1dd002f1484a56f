//! Writes the lines, and saves a cursor only once the lines before it are safe.
//!
//! In a file they are safe once it is synced. In a pipe they are safe once its reader has taken
//! them, since what is still in the pipe goes with that reader.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::cursor::{Cursor, CursorFile};
use crate::common::block_on;
use crate::output::remark;

const SAVE_GAP: Duration = Duration::from_secs(1);
const LOOK_GAP: Duration = Duration::from_millis(50);
/// At the end, it waits this long for a pipe's reader that is taking nothing.
const DRAIN_LIMIT: Duration = Duration::from_secs(2);
/// A pipe takes this much whole or not at all, so a kill leaves no half of a line in it.
const ATOMIC_BYTES: usize = if cfg!(target_os = "linux") { 4096 } else { 512 };
const WAITING_PIECES: usize = 4;
const UNWRITTEN: &str = "cannot write the events";

/// Whole lines, and a cursor that holds once they and all earlier ones are safe.
pub struct Piece {
    pub lines: Vec<u8>,
    pub cursor: Cursor,
}

pub struct Pieces(mpsc::Sender<Piece>);

impl Pieces {
    /// Waits while the output is slow, and for ever once it has failed.
    pub async fn send(&self, piece: Piece) {
        if self.0.send(piece).await.is_err() {
            std::future::pending().await
        }
    }
}

/// The future ends when the output fails, or when the pieces have been dropped and all are written.
pub fn start(
    file: CursorFile,
) -> anyhow::Result<(Pieces, impl Future<Output = anyhow::Result<()>>)> {
    let out = File::from(io::stdout().as_fd().try_clone_to_owned().context(UNWRITTEN)?);
    let sink = Sink::new(out, file).context(UNWRITTEN)?;
    let ((sender, pieces), (done, ended)) = (mpsc::channel(WAITING_PIECES), oneshot::channel());
    // A write may block, and must not keep a signal from being heard.
    thread::Builder::new().spawn(move || done.send(block_on(sink.run(pieces))))?;
    Ok((Pieces(sender), async { ended.await? }))
}

struct Sink {
    out: File,
    kind: std::fs::FileType,
    file: CursorFile,
    written_bytes: u64,
    /// The cursors that have not been saved, oldest first, each with `written_bytes` at its time.
    unsaved: VecDeque<(u64, Cursor)>,
    /// `None` before the first save, which does not wait.
    saved: Option<(Cursor, Instant)>,
}

impl Sink {
    fn new(mut out: File, file: CursorFile) -> io::Result<Self> {
        let found = out.metadata()?;
        // A kill or a full disk can cut a line short. The next must not be joined to that.
        if found.is_file() && found.len() > 0 && !ends_line(found.len()) {
            out.write_all(b"\n")?;
        }
        let (written_bytes, unsaved, saved) = Default::default();
        Ok(Self { out, kind: found.file_type(), file, written_bytes, unsaved, saved })
    }

    async fn run(mut self, mut pieces: mpsc::Receiver<Piece>) -> anyhow::Result<()> {
        loop {
            let step = match timeout(LOOK_GAP, pieces.recv()).await {
                Ok(Some(piece)) => self.write(piece),
                Ok(None) => return self.finish(),
                Err(_) => self.save_if_due(),
            };
            if step.is_err() {
                // The first failure is the one to tell.
                _ = self.save();
                return step;
            }
        }
    }

    fn write(&mut self, Piece { lines, cursor }: Piece) -> anyhow::Result<()> {
        let mut rest = &lines[..];
        while !rest.is_empty() {
            let part;
            (part, rest) =
                rest.split_at(if self.kind.is_file() { rest.len() } else { fitting(rest) });
            self.out.write_all(part).context(UNWRITTEN)?;
            self.written_bytes += part.len() as u64;
            self.save_if_due()?;
        }
        self.unsaved.pop_back_if(|(end, _)| *end == self.written_bytes);
        self.unsaved.push_back((self.written_bytes, cursor));
        self.save_if_due()
    }

    fn save_if_due(&mut self) -> anyhow::Result<()> {
        let is_due = self.saved.as_ref().is_none_or(|(_, at)| at.elapsed() >= SAVE_GAP);
        if is_due { self.save() } else { Ok(()) }
    }

    fn untaken_bytes(&self) -> io::Result<u64> {
        Ok(if self.kind.is_fifo() { rustix::io::ioctl_fionread(&self.out)? } else { 0 })
    }

    /// Saves the latest cursor whose lines are safe, if that is a new one.
    fn save(&mut self) -> anyhow::Result<()> {
        let taken = self.written_bytes.saturating_sub(self.untaken_bytes().context(UNWRITTEN)?);
        let safe = self.unsaved.partition_point(|(end, _)| *end <= taken);
        let Some((_, cursor)) = self.unsaved.drain(..safe).next_back() else { return Ok(()) };
        if self.saved.as_ref().is_some_and(|(saved, _)| *saved == cursor) {
            return Ok(());
        }
        let began = Instant::now();
        if self.kind.is_file() {
            // After a failed sync, a later one may succeed without the lines.
            self.out.sync_data().inspect_err(|_| self.unsaved.clear()).context(UNWRITTEN)?;
        }
        self.file.save(&cursor)?;
        self.saved = Some((cursor, began));
        Ok(())
    }

    fn finish(mut self) -> anyhow::Result<()> {
        let (mut left, mut since) = (self.untaken_bytes()?, Instant::now());
        while left > 0 && since.elapsed() < DRAIN_LIMIT {
            self.save_if_due()?;
            thread::sleep(LOOK_GAP);
            let before = std::mem::replace(&mut left, self.untaken_bytes()?);
            since = if left < before { Instant::now() } else { since };
        }
        self.save()?;
        if !self.unsaved.is_empty() {
            remark!("The pipe's reader has not taken the last lines, so they will come again.");
        }
        Ok(())
    }
}

/// The length of the most lines that fit in [`ATOMIC_BYTES`], or of the first if none does.
fn fitting(lines: &[u8]) -> usize {
    let (head, tail) = lines.split_at(lines.len().min(ATOMIC_BYTES));
    let is_end = |byte: &u8| *byte == b'\n';
    let longer = || Some(head.len() + tail.iter().position(is_end)?);
    head.iter().rposition(is_end).or_else(longer).map_or(lines.len(), |end| end + 1)
}

/// Whether standard output, a file of this length, is known to end with a whole line.
fn ends_line(length: u64) -> bool {
    let mut last = [0];
    let read = File::open("/dev/stdout").and_then(|it| it.read_exact_at(&mut last, length - 1));
    read.is_ok() && last == *b"\n"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_to_a_pipe_has_whole_lines_and_is_atomic_unless_one_line_is_too_long() {
        let line = |bytes: usize| "x".repeat(bytes - 1) + "\n";
        let (half, whole) = (ATOMIC_BYTES / 2, ATOMIC_BYTES);
        for (lengths, fit) in [
            (vec![half, half, 1], whole),
            (vec![half, half + 1], half),
            (vec![whole + 1, 5], whole + 1),
            (vec![3, 4], 7),
        ] {
            assert_eq!(fitting(String::from_iter(lengths.into_iter().map(line)).as_bytes()), fit);
        }
    }
}
