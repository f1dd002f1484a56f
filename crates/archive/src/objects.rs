//! What an archive needs of its storage, and how far an answer from there is believed.

use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use daybook_format::Position;
use futures_util::FutureExt;
use futures_util::future::join_all;

use crate::file::{File, PART_PREFIX, part_after, part_name};
use crate::{ArchiveError, Damage};

/// A file is called missing or damaged only if this many reads in a row give the same answer.
pub(crate) const READ_TRIES: usize = 3;
const MOST_READS: usize = 12;
pub(crate) const READ_GAP: Duration = Duration::from_millis(200);
/// S3 may call a name taken while another write to it is under way, and that write may fail.
const PUT_TRIES: usize = 10;
/// A server may refuse a taken name before it has read a file this large, and hang up. The writer
/// then sees only a reset, at every try. So it looks first, and while it tries.
pub(crate) const LARGE_BYTES: usize = 128 << 10;
/// The most names that S3 gives in one answer.
pub(crate) const S3_PAGE_NAMES: usize = 1000;

#[derive(Clone, Debug)]
pub struct Listed {
    pub name: String,
    pub bytes: u64,
    /// Changes when the file does, unless it decays.
    pub stamp: u64,
}

/// Named files. A write is whole and durable, or does nothing. One that fails may still happen, at
/// any later time.
pub trait Objects: Display {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, ArchiveError>;

    /// As much of `range` as the file has. It may fail if that is nothing.
    async fn get_range(
        &self,
        name: &str,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, ArchiveError> {
        Ok(self.get(name).await?.map(|it| within(&it, range)))
    }

    /// Returns false if the name is taken, which may be by an earlier try of this very call.
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, ArchiveError>;

    async fn overwrite(&self, name: &str, bytes: Bytes) -> Result<(), ArchiveError>;

    /// Writes what `change` makes of the file as it is at that very moment, unless that is `None`.
    async fn update(
        &self,
        name: &str,
        change: impl Fn(Option<Bytes>) -> Result<Option<Bytes>, ArchiveError>,
    ) -> Result<(), ArchiveError>;

    /// Whether [`Objects::update`] would replace this file even if it had changed meanwhile.
    async fn ignores_condition(&self, _name: &str) -> Result<bool, ArchiveError> {
        Ok(false)
    }

    /// The first `limit` names that start with `prefix` and come after `after`, in order.
    async fn list(
        &self,
        prefix: &str,
        after: &str,
        limit: usize,
    ) -> Result<Vec<Listed>, ArchiveError>;

    /// How many names a listing should ask for at a time, to be answered within a few seconds.
    fn page_names(&self) -> usize {
        S3_PAGE_NAMES
    }

    /// Only small parts and snapshots' files are ever deleted. A place may refuse that.
    async fn delete(&self, names: &[String]) -> Result<(), ArchiveError>;

    /// Deletes what writers that were killed long ago left half written.
    async fn delete_old_drafts(&self) -> Result<(), ArchiveError> {
        Ok(())
    }

    /// Any file that is in no subfolder.
    async fn any_file(&self) -> Result<Option<String>, ArchiveError>;

    /// Waits for a passing fault to end.
    async fn pause(&self, time: Duration);

    /// How many files of some megabytes to give [`Objects::at_once`]. At least 1.
    fn width(&self) -> usize {
        1
    }

    /// Works on all the items side by side, since a bucket takes as long to begin its answer as to
    /// send megabytes. The outcomes are in the items' order.
    async fn at_once<T: Sync, R: Send>(
        &self,
        items: &[T],
        work: impl AsyncFn(&Self, &T) -> R + Sync,
    ) -> Vec<R> {
        join_all(items.iter().map(|item| work(self, item))).await
    }
}

/// As much of `range` as there is.
pub(crate) fn within(bytes: &Bytes, range: Range<u64>) -> Bytes {
    let [start, end] = [range.start, range.end].map(|it| bytes.len().min(it as usize));
    bytes.slice(start..end)
}

/// Runs work whose [`Objects`] and [`crate::Log`] block instead of waiting.
pub fn blocking<T>(work: impl Future<Output = T>) -> T {
    work.now_or_never().expect("nothing in it waits")
}

/// Reads a file that should be there. A wrong answer is not yet damage, so it asks again.
pub(crate) async fn read<T>(
    objects: &impl Objects,
    name: &str,
    decode: impl Fn(File) -> Result<T, ArchiveError>,
) -> Result<T, ArchiveError> {
    let mut last = None;
    for _ in 0..MOST_READS {
        let answer = objects.get(name).await?;
        let (outcome, times) = match last.take() {
            // Parity takes far longer than a read, and a cache's client is waiting.
            Some((same, outcome, times)) if same == answer => (outcome, times + 1),
            _ => {
                let found = answer.clone().ok_or_else(|| Damage::Missing.of(name));
                let file = found.and_then(|it| File::check(name, it));
                let is_sound = file.as_ref().is_ok_and(|file| !file.is_decayed);
                match file.and_then(&decode) {
                    Ok(decoded) if is_sound => return Ok(decoded),
                    outcome => (outcome, 1),
                }
            }
        };
        if times == READ_TRIES {
            return outcome;
        }
        last = Some((answer, outcome, times));
        objects.pause(READ_GAP).await;
    }
    Err(differing(objects, name))
}

pub(crate) fn differing(objects: &impl Objects, name: &str) -> ArchiveError {
    ArchiveError::failed("read", format!("{name} in {objects}"))("the answers differ")
}

/// `None` in place of the error that a file is missing.
pub(crate) fn if_there<T>(outcome: Result<T, ArchiveError>) -> Result<Option<T>, ArchiveError> {
    match outcome {
        Err(ArchiveError::Damaged { damage: Damage::Missing, .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Writes a file unless its name is taken, and reads back whatever then has that name.
pub(crate) async fn store<T>(
    objects: &impl Objects,
    name: &str,
    bytes: &Bytes,
    decode: impl Fn(File) -> Result<T, ArchiveError>,
) -> Result<T, ArchiveError> {
    for _ in 0..PUT_TRIES {
        if bytes.len() < LARGE_BYTES || objects.get(name).await?.is_none() {
            objects.create(name, bytes.clone()).await?;
        }
        if let Some(found) = if_there(read(objects, name, &decode).await)? {
            return Ok(found);
        }
    }
    Err(ArchiveError::failed("write", name)("it cannot be read back"))
}

/// The first `limit` parts that follow `from` or a later position, each with that position.
pub(crate) async fn list_parts(
    objects: &impl Objects,
    from: Position,
    limit: usize,
) -> Result<Vec<(Position, Listed)>, ArchiveError> {
    let (mut after, mut parts) = (format!("{PART_PREFIX}{:020}", from.get()), Vec::new());
    debug_assert!(after < part_name(from));
    loop {
        let wanted = limit - parts.len();
        let listed = objects.list(PART_PREFIX, &after, wanted).await?;
        let more = listed.last().filter(|_| listed.len() == wanted).map(|last| last.name.clone());
        // Other files may have names like a part's.
        parts.extend(listed.into_iter().filter_map(|file| Some((part_after(&file.name)?, file))));
        match more {
            Some(last) if parts.len() < limit => after = last,
            _ => return Ok(parts),
        }
    }
}
