//! The file that says how far an archive goes. Without it, losing the last parts would go unnoticed.

use std::cell::Cell;

use bytes::Bytes;
use daybook_format::{ClusterId, Position, Tip};
use serde::{Deserialize, Serialize};

use crate::file::{self, File, HEAD, Kind};
use crate::objects::{self, if_there, list_parts};
use crate::stored::Stored;
use crate::{ArchiveError, Damage, Objects};

/// Each field only rises, and only to what a writer has read back. The files may go further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub cluster: ClusterId,
    /// Every entry up to here is in the archive.
    pub reached: Tip,
    /// Invariant: a part ends here, unless it is the origin. It is at most `reached`.
    pub joined: Position,
    /// The position which that part follows, so that a writer need not list the parts.
    pub last_part: Option<Position>,
    /// Whether it was read in the format of the releases up to 0.4.0. It is never written so.
    #[serde(skip)]
    pub is_plain: bool,
}

impl Head {
    fn empty(cluster: ClusterId, is_plain: bool) -> Self {
        Self { cluster, reached: Tip::ORIGIN, joined: Position::ORIGIN, last_part: None, is_plain }
    }

    pub fn decode(file: &File) -> Result<Self, ArchiveError> {
        if !file.is_plain() {
            return Ok(file.decode(Kind::Head)?.0);
        }
        let ((cluster, reached), _): ((_, Tip), _) = file.decode(Kind::Head)?;
        Ok(Self { reached, joined: reached.position, ..Self::empty(cluster, true) })
    }

    pub fn has_small_parts(&self) -> bool {
        self.joined < self.reached.position
    }

    fn encode(&self) -> Bytes {
        file::encode(Kind::Head, self, &[])
    }

    /// With whether it has decayed.
    pub async fn read(objects: &impl Objects) -> Result<(Self, bool), ArchiveError> {
        objects::read(objects, HEAD, |file| Ok((Self::decode(&file)?, file.is_decayed))).await
    }

    /// A head that claims nothing, for an archive whose own is lost. `None` if it has no part.
    pub async fn make_up(objects: &impl Objects) -> Result<Option<Self>, ArchiveError> {
        let mut outcome = Ok(None);
        for (after, _) in list_parts(objects, Position::ORIGIN, usize::MAX).await?.into_iter().rev()
        {
            match Stored::read(objects, None, after).await {
                Err(error @ ArchiveError::Damaged { .. }) => outcome = Err(error),
                part => {
                    return part.map(|it| Some(Self::empty(it.header.cluster, it.file.is_plain())));
                }
            }
        }
        outcome
    }

    /// The head of this cluster's archive. One that is lost or has decayed is written again, and
    /// the damage is returned too.
    pub async fn open(
        objects: &impl Objects,
        cluster: ClusterId,
    ) -> Result<(Self, Option<Damage>), ArchiveError> {
        let (head, damage) = match Self::read(objects).await {
            Ok((head, is_decayed)) => (head, is_decayed.then_some(Damage::Decayed)),
            Err(ArchiveError::Damaged { damage, file }) => match Self::make_up(objects).await? {
                Some(head) => (head, Some(damage)),
                None if damage == Damage::Missing => {
                    return Err(ArchiveError::Empty(objects.to_string()));
                }
                None => return Err(damage.of(file)),
            },
            Err(error) => return Err(error),
        };
        head.check_cluster(objects, cluster)?;
        if damage.is_some() {
            head.raise(objects, true).await?;
        }
        Ok((head, damage))
    }

    pub fn check_cluster(
        &self,
        objects: &impl Objects,
        wanted: ClusterId,
    ) -> Result<(), ArchiveError> {
        let found = self.cluster;
        (found == wanted).then_some(()).ok_or_else(|| ArchiveError::OtherCluster {
            place: objects.to_string(),
            found,
            wanted,
        })
    }

    /// Makes the stored head say at least what this one does. It never moves back, unless the stored
    /// one cannot be read and `may_be_lost`.
    ///
    /// Returns the head as it then stood, and whether this call is known to have made it so.
    pub async fn raise(
        &self,
        objects: &impl Objects,
        may_be_lost: bool,
    ) -> Result<(Self, bool), ArchiveError> {
        let outcome = Cell::new((*self, true));
        let change = |stored: Option<Bytes>| {
            let file = stored.ok_or(Damage::Missing.of(HEAD)).and_then(|it| File::check(HEAD, it));
            let (old, file) = match file.and_then(|file| Ok((Self::decode(&file)?, file))) {
                Err(error) if error.is_loss() && may_be_lost => return Ok(Some(self.encode())),
                found => found?,
            };
            old.check_cluster(objects, self.cluster)?;
            let mut new = Self { is_plain: false, ..old };
            if self.reached.position > old.reached.position {
                new.reached = self.reached;
            }
            if (self.joined, self.last_part) > (old.joined, old.last_part) {
                (new.joined, new.last_part) = (self.joined, self.last_part);
            }
            outcome.set((new, new != old));
            Ok(Some(new.encode()).filter(|new| file.is_decayed || *new != file.bytes))
        };
        for _ in 0..objects::READ_TRIES {
            match objects.update(HEAD, change).await {
                // That was one answer. This fails if they all agree.
                Err(error) if error.is_loss() => _ = Self::read(objects).await?,
                updated => return updated.map(|()| outcome.get()),
            }
        }
        Err(objects::differing(objects, HEAD))
    }
}

/// Makes an empty place this cluster's, or checks that it is, and that it honours conditions.
/// Returns the damage, if it has mended the head.
pub async fn claim(
    objects: &impl Objects,
    cluster: ClusterId,
) -> Result<Option<Damage>, ArchiveError> {
    let (head, damage) = match Head::open(objects, cluster).await {
        Err(ArchiveError::Empty(place)) => {
            // Another writer may have claimed it meanwhile.
            if let Some(file) = objects.any_file().await?
                && if_there(Head::read(objects).await)?.is_none()
            {
                return Err(ArchiveError::Occupied { place, file });
            }
            objects::store(objects, HEAD, &Head::empty(cluster, false).encode(), |_| Ok(()))
                .await?;
            Head::open(objects, cluster).await?
        }
        opened => opened?,
    };
    if objects.create(HEAD, head.encode()).await? || objects.ignores_condition(HEAD).await? {
        return Err(ArchiveError::Overwrites(objects.to_string()));
    }
    // An older release must refuse it by its version, before it meets a part that it would misread.
    if head.is_plain {
        head.raise(objects, false).await?;
    }
    Ok(damage)
}
