//! Small parts: the newest entries, until a part joins them.
//!
//! They may overlap each other and the parts. Each is named for its bytes, so a write that arrives
//! after its name was deleted can only bring the same bytes back.

use daybook_format::{ClusterId, Position};
use xxhash_rust::xxh3::xxh3_128;

use crate::file::{File, Kind};
use crate::overlap::HEADER_BYTES;
use crate::stored::{Header, Span, Stored};
use crate::{ArchiveError, Damage, Objects, objects};

pub(crate) const PREFIX: &str = "recent/";
const TRIAL_PREFIX: &str = "recent/0-trial-";

/// Whether it is a small part's, or that of a trial write.
pub(crate) fn is_own_name(name: &str) -> bool {
    name.starts_with(TRIAL_PREFIX) || Small::parse(name.into()).is_some()
}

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
        Self::named(after, last, xxh3_128(bytes))
    }

    fn named(after: Position, last: Position, sum: u128) -> Self {
        let first = after.next().get();
        Self { name: format!("{PREFIX}{:020}-{first:020}-{sum:032x}", last.get()), after, last }
    }

    /// For trial writes. It is where files may be deleted, and before where any listing starts.
    pub fn trial_name(cluster: ClusterId) -> String {
        format!("{TRIAL_PREFIX}{cluster}")
    }

    /// Only a name that [`Small::of`] gives. Others' files may lie beside them.
    fn parse(name: String) -> Option<Self> {
        let mut fields = name.strip_prefix(PREFIX)?.split('-');
        let mut number = || fields.next()?.parse::<u64>().ok();
        let (last, after) = (number()?, number()?.checked_sub(1)?);
        let sum = u128::from_str_radix(fields.next()?, 16).ok()?;
        Some(Self::named(Position::new(after), Position::new(last), sum))
            .filter(|it| it.name == name)
    }

    /// Whether its header names another cluster.
    pub async fn is_foreign(
        &self,
        objects: &impl Objects,
        cluster: ClusterId,
    ) -> Result<bool, ArchiveError> {
        let start = match objects.get_range(&self.name, 0..HEADER_BYTES).await {
            // A bucket refuses any range of an empty file.
            Err(_) => objects.get(&self.name).await?,
            start => start?,
        };
        Ok(start
            .and_then(|it| Span::peek(&it, Kind::Small))
            .is_some_and(|it| it.cluster != cluster))
    }

    /// The first `limit` that go past `position`, by where they end.
    pub async fn list(
        objects: &impl Objects,
        position: Position,
        limit: usize,
    ) -> Result<Vec<Self>, ArchiveError> {
        Ok(Self::list_stamped(objects, position, limit).await?.into_iter().map(|it| it.0).collect())
    }

    /// The same, each with its [stamp](crate::Listed::stamp).
    pub async fn list_stamped(
        objects: &impl Objects,
        position: Position,
        limit: usize,
    ) -> Result<Vec<(Self, u64)>, ArchiveError> {
        let after = format!("{PREFIX}{:020}", position.next().get());
        let listed = objects.list(PREFIX, &after, limit).await?;
        Ok(listed
            .into_iter()
            .filter_map(|file| Some((Self::parse(file.name)?, file.stamp)))
            .collect())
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
