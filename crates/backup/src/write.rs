//! Adding to a backup.

use std::time::Duration;

use bytes::Bytes;
use daybook_format::{ClusterId, Hash, Position, Tip};
use daybook_proof::{Entries, PublicKeys, Walk};

use crate::audit::Audit;
use crate::file::{self, HEAD, Head, part_name};
use crate::part::{Header, Part};
use crate::read::{Parts, read_head};
use crate::{BackupError, Damage, Place};

/// A part is closed once its entries take this much, before compression.
pub const PART_BYTES: usize = 32 << 20;

/// S3 may call a name taken while another write to it is under way, and that write may fail.
const PUT_TRIES: usize = 10;
const PUT_GAP: Duration = Duration::from_millis(500);

/// A cluster's committed log.
pub trait Source: Entries {
    fn cluster(&self) -> ClusterId;

    /// The keys that its checkpoints must be signed by.
    fn keys(&self) -> &PublicKeys;

    fn commit_point(&self) -> Result<Position, BackupError>;

    /// The signed note for the entries up to `size`, whose `root` the backup has computed.
    fn checkpoint(&self, size: Position, root: Hash) -> Result<String, BackupError>;
}

/// What one run has done so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Added {
    /// Where the backup ended when the run began.
    pub after: Position,
    /// Where it ends now.
    pub tip: Tip,
    /// The commit point that the run is to reach.
    pub goal: Position,
    /// The size of the parts from `after` to `tip`.
    pub file_bytes: u64,
    /// The size of the earlier parts that this run did not read.
    pub unchecked_bytes: u64,
}

/// Copies whatever `source` has committed and `place` lacks, calling `progress` after each part.
/// `part_bytes` is at most [`PART_BYTES`].
pub fn back_up(
    source: &dyn Source,
    place: Place,
    part_bytes: usize,
    mut progress: impl FnMut(Added),
) -> Result<Added, BackupError> {
    assert!((1..=PART_BYTES).contains(&part_bytes), "a part cannot hold {part_bytes} bytes");
    claim(&place, source.cluster())?;
    let parts = Parts::open(place)?;
    let start = resume(&parts, source)?;
    let unchecked_bytes = parts.check_some()?;
    let goal = source.commit_point()?;
    if goal < start.tip.position {
        return Err(BackupError::ClusterBehind { backup: start.tip.position, cluster: goal });
    }
    let added = |end: &Audit| {
        let file_bytes = end.file_bytes - start.file_bytes;
        Added { after: start.tip.position, tip: end.tip, goal, file_bytes, unchecked_bytes }
    };

    let mut end = start.clone();
    check_history(source, end.tip)?;
    while end.tip.position < goal {
        let (header, entries) = gather(source, &end, goal, part_bytes)?;
        let stored =
            store(&parts.place, &part_name(end.tip.position), header.encode(&entries).into())?;
        pass(source, &mut end, &stored)?;
        if end.tip != header.after {
            check_history(source, end.tip)?;
        }
        progress(added(&end));
    }
    advance_head(&parts.place, source, end.clone())?;
    Ok(added(&end))
}

/// Never moves it back, unless a server ignores the condition. Against that, a run goes on until no
/// part follows the head that it wrote.
fn advance_head(place: &Place, source: &dyn Source, mut end: Audit) -> Result<(), BackupError> {
    while read_head(place)?.is_none_or(|head| head.reached.position < end.tip.position) {
        let head = Head { cluster: source.cluster(), reached: end.tip };
        place.replace_unless(HEAD, file::encode(&head, &[]).into(), |found| {
            Ok(file::decode::<Head>(HEAD, found)?.0.reached.position >= head.reached.position)
        })?;
        while let Some(stored) = place.get(&part_name(end.tip.position))? {
            pass(source, &mut end, &stored)?;
        }
    }
    Ok(())
}

/// It may be another writer's part, and is checked as it would be at a restore.
fn pass(source: &dyn Source, end: &mut Audit, stored: &Bytes) -> Result<(), BackupError> {
    let part = Part::decode(source.cluster(), end.tip.position, stored)?;
    part.header.check_signature(source.keys())?;
    end.pass(&part)
}

/// Makes sure that the place has this cluster's head, and that it never overwrites a part.
fn claim(place: &Place, cluster: ClusterId) -> Result<(), BackupError> {
    let fresh = Head { cluster, reached: Tip::ORIGIN };
    let head = match read_head(place)? {
        Some(head) => head,
        None => {
            let files = place.list()?;
            if let Some(file) = files.keys().next().filter(|_| !files.contains_key(HEAD)) {
                return Err(match file::part_after(file) {
                    Some(_) => Damage::Missing.of(HEAD),
                    None => BackupError::Occupied { place: place.to_string(), file: file.clone() },
                });
            }
            file::decode(HEAD, &store(place, HEAD, file::encode(&fresh, &[]).into())?)?.0
        }
    };
    if head.cluster != cluster {
        return Err(BackupError::OtherCluster { found: head.cluster, wanted: cluster });
    }
    if place.put_new(HEAD, file::encode(&head, &[]).into())? {
        return Err(BackupError::Overwrites(place.to_string()));
    }
    Ok(())
}

/// The backup's end. All earlier parts are audited only if their sizes do not add up.
fn resume(parts: &Parts, source: &dyn Source) -> Result<Audit, BackupError> {
    let Some(last) = parts.last()? else { return Ok(Audit::default()) };
    last.header.check_signature(source.keys())?;
    let end = Audit::trusting(&last);
    if end.file_bytes != parts.file_bytes() {
        parts.audit_to(end.tip.position)?;
    }
    Ok(end)
}

fn check_history(source: &dyn Source, tip: Tip) -> Result<(), BackupError> {
    let mut walk = Walk::from_position(source, tip.position.previous());
    walk.next(tip.position)?;
    (walk.tip() == tip).then_some(()).ok_or(BackupError::OtherHistory(tip.position))
}

/// The header and the entries of the part that follows `end`.
fn gather(
    source: &dyn Source,
    end: &Audit,
    goal: Position,
    part_bytes: usize,
) -> Result<(Header, Vec<u8>), BackupError> {
    let (mut walk, mut edge) = (Walk::new(source, end.tip), end.edge.clone());
    let mut entries = Vec::new();
    while entries.len() < part_bytes
        && let Some(stretch) = walk.next(goal)?
    {
        entries.extend_from_slice(stretch.entries.bytes());
        walk.leaves().iter().for_each(|&leaf| edge.push(leaf, |_, _| {}));
    }
    let header = Header {
        cluster: source.cluster(),
        before: end.tip,
        after: walk.tip(),
        earlier_bytes: end.file_bytes,
        checkpoint: source.checkpoint(walk.tip().position, edge.root())?,
        edge,
    };
    if !header.is_vouched_for() || header.check_signature(source.keys()).is_err() {
        return Err(BackupError::Unvouched(header.after.position));
    }
    Ok((header, entries))
}

/// Writes a file unless its name is taken, and reads back whatever then has that name.
fn store(place: &Place, name: &str, bytes: Bytes) -> Result<Bytes, BackupError> {
    for _ in 0..PUT_TRIES {
        place.put_new(name, bytes.clone())?;
        match place.get(name)? {
            Some(stored) => return Ok(stored),
            None => std::thread::sleep(PUT_GAP),
        }
    }
    Err(Damage::Missing.of(name))
}
