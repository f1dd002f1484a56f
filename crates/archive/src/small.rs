//! Small parts: the newest entries, until a part joins them.
//!
//! They may overlap each other and the parts. Each is named for its bytes, so a write that arrives
//! after its name was deleted can only bring the same bytes back.

use daybook_format::{ClusterId, Position};
use xxhash_rust::xxh3::xxh3_128;

use crate::file::{File, Kind};
use crate::stored::{Header, Stored};
use crate::{ArchiveError, Damage, Objects, objects};

const PREFIX: &str = "recent/";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Small {
    pub name: String,
    pub after: Position,
    pub last: Position,
}

impl Small {
    /// The last position comes first, so a listing can start past those that have been joined,
    /// even where nothing may be deleted.
    pub fn of(header: &Header, bytes: &[u8]) -> Self {
        let (after, last) = (header.before.position, header.after.position);
        let (first, sum) = (after.next().get(), xxh3_128(bytes));
        Self { name: format!("{PREFIX}{:020}-{first:020}-{sum:032x}", last.get()), after, last }
    }

    fn parse(name: String) -> Option<Self> {
        let mut numbers = name.strip_prefix(PREFIX)?.split('-').map(|it| it.parse::<u64>().ok());
        let (last, after) = (numbers.next()??, numbers.next()??.checked_sub(1)?);
        Some(Self { name, after: Position::new(after), last: Position::new(last) })
    }

    /// The first `limit` that go past `position`, by where they end.
    pub async fn list(
        objects: &impl Objects,
        position: Position,
        limit: usize,
    ) -> Result<Vec<Self>, ArchiveError> {
        let after = format!("{PREFIX}{:020}", position.next().get());
        let listed = objects.list(PREFIX, &after, limit).await?;
        Ok(listed.into_iter().filter_map(|file| Self::parse(file.name)).collect())
    }

    pub fn missing(position: Position) -> ArchiveError {
        Damage::Missing.of(format!("in {PREFIX} that has position {position}"))
    }

    pub fn decode(&self, file: File, cluster: ClusterId) -> Result<Stored, ArchiveError> {
        let stored = Stored::decode(file, Kind::Small, Some(cluster), self.after)?;
        let is_named_so = Self::of(&stored.header, &stored.file.bytes) == *self;
        is_named_so.then_some(stored).ok_or_else(|| Damage::Altered.of(&self.name))
    }

    pub async fn read(
        &self,
        objects: &impl Objects,
        cluster: ClusterId,
    ) -> Result<Stored, ArchiveError> {
        objects::read(objects, &self.name, |file| self.decode(file, cluster)).await
    }
}
