//! A quick look at how far an archive goes now. It reads at most about one part's worth, with no key.

use std::collections::BTreeSet;

use daybook_format::{ClusterId, Position};

use crate::file::{Kind, part_name};
use crate::head::Head;
use crate::overlap::{HEADER_BYTES, HEADERS_AT_ONCE};
use crate::small::Small;
use crate::stored::{Span, Stored};
use crate::{ArchiveError, Objects};

/// How far its head says that it goes, if its first part, its last and the small parts after that
/// are there too. The parts between are left to the rounds of checks.
pub async fn reached(objects: &impl Objects, cluster: ClusterId) -> Result<Position, ArchiveError> {
    let head = match Head::read(objects).await {
        Err(error) if error.is_loss() && objects.any_file().await?.is_none() => {
            return Err(ArchiveError::Empty(objects.to_string()));
        }
        read => read?.0,
    };
    head.check_cluster(objects, cluster)?;
    for after in head.last_part.into_iter().flat_map(|last| [Position::ORIGIN, last]) {
        let start = objects.get_range(&part_name(after), 0..HEADER_BYTES).await;
        let header = start.ok().flatten().and_then(|it| Span::peek(&it, Kind::Part));
        if header.is_none_or(|it| (it.cluster, it.before.position) != (cluster, after)) {
            match Stored::read(objects, Some(cluster), after).await {
                Ok(_) | Err(ArchiveError::Cold(_)) => {}
                Err(error) => return Err(error),
            }
        }
    }
    match small_parts_end(objects, &head, Some(&mut Sound::new())).await? {
        end if end < head.reached.position => Err(Small::missing(end.next())),
        _ => Ok(head.reached.position),
    }
}

/// The names and stamps of small parts that have been read.
pub(crate) type Sound = BTreeSet<(String, u64)>;

/// How far sound small parts go on from the last part, with no gap. It reads those that are not
/// `known`. With `None` it goes by the listing alone.
pub(crate) async fn small_parts_end(
    objects: &impl Objects,
    head: &Head,
    known: Option<&mut Sound>,
) -> Result<Position, ArchiveError> {
    if !head.has_small_parts() {
        return Ok(head.joined);
    }
    let mut listed = Small::list_stamped(objects, head.joined, usize::MAX).await?;
    listed.sort_by_key(|it| it.0.after);
    let go_on = |end: Position, (it, _): &(Small, u64)| {
        if it.after <= end { end.max(it.last) } else { end }
    };
    let Some(known) = known else { return Ok(listed.iter().fold(head.joined, go_on)) };
    let key = |(small, stamp): &(Small, u64)| (small.name.clone(), *stamp);
    *known = listed.iter().map(key).filter(|it| known.contains(it)).collect();
    let (unread, cluster) =
        (Vec::from_iter(listed.iter().filter(|it| !known.contains(&key(it)))), head.cluster);
    for group in unread.chunks(HEADERS_AT_ONCE) {
        let reading =
            objects.at_once(group, async |objects, it| it.0.read(objects, cluster).await.map(drop));
        for (small, outcome) in group.iter().zip(reading.await) {
            match outcome {
                Ok(()) => _ = known.insert(key(small)),
                Err(ArchiveError::Damaged { .. }) => {}
                Err(error) => return Err(error),
            }
        }
    }
    let sound = listed.iter().filter(|it| known.contains(&key(it)));
    Ok(sound.fold(head.joined, go_on))
}
