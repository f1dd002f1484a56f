//! A quick look at how far an archive goes now. It takes a few small reads, and no key.

use daybook_format::{ClusterId, Position};

use crate::file::part_name;
use crate::head::Head;
use crate::overlap::HEADER_BYTES;
use crate::small::Small;
use crate::stored::Stored;
use crate::{ArchiveError, Header, Objects};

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
        let header = start.ok().flatten().and_then(|it| Header::peek(&it));
        if header.is_none_or(|it| (it.cluster, it.before.position) != (cluster, after)) {
            match Stored::read(objects, Some(cluster), after).await {
                Ok(_) | Err(ArchiveError::Cold(_)) => {}
                Err(error) => return Err(error),
            }
        }
    }
    match small_parts_end(objects, &head).await? {
        end if end < head.reached.position => Err(Small::missing(end.next())),
        _ => Ok(head.reached.position),
    }
}

/// How far the listed small parts go on from the last part, with no gap.
pub(crate) async fn small_parts_end(
    objects: &impl Objects,
    head: &Head,
) -> Result<Position, ArchiveError> {
    if !head.has_small_parts() {
        return Ok(head.joined);
    }
    let mut listed = Small::list(objects, head.joined, usize::MAX).await?;
    listed.sort_by_key(|it| it.after);
    Ok(listed
        .iter()
        .fold(head.joined, |end, it| if it.after <= end { end.max(it.last) } else { end }))
}
