//! Reading sorted records, whether they are in memory or on disk.

use daybook_value::Result;

use super::pile::Pile;
use super::records::{Entry, Record};
use super::spill::{Merger, Runs};
use super::{Flow, Out, Row, Stream};
use crate::Env;

pub(super) enum Sorted {
    Held(Pile),
    Spilled(Runs),
}

impl Sorted {
    /// Calls `give` with the records of each part. A group never spans two parts.
    pub fn into_stream<'a>(
        self,
        env: &'a Env,
        give: impl Fn(&mut Rows, &mut Row, &mut Out) -> Flow + Send + Sync + 'a,
    ) -> Result<Stream<'a>> {
        match self {
            Self::Held(pile) => pile.into_stream(env, move |pile, entries, row, out| {
                give(&mut Rows::Held { pile, entries, group: None }, row, out)
            }),
            Self::Spilled(runs) => Ok(Stream::new(runs.parts(), move |part, row, out| {
                give(&mut Rows::Spilled { merger: runs.part(part, env)?, group: None }, row, out)
            })),
        }
    }
}

/// What is left of one part's records. `group` is the one that it is in.
pub(super) enum Rows<'r> {
    Held { pile: &'r Pile, entries: &'r [Entry], group: Option<&'r [u8]> },
    Spilled { merger: Merger<'r>, group: Option<Vec<u8>> },
}

impl<'r> Rows<'r> {
    /// The next record, of any group.
    #[inline]
    pub fn next(&mut self) -> Result<Option<Record<'_>>> {
        match self {
            Self::Held { pile, entries, .. } => {
                Ok(entries.split_off_first().map(|entry| pile.record(entry)))
            }
            Self::Spilled { merger, .. } => merger.next_if(|_| true),
        }
    }

    #[inline]
    pub fn next_in_group(&mut self) -> Result<Option<Record<'_>>> {
        match self {
            Self::Held { pile, entries, group } => {
                let next = entries.first().map(|entry| pile.record(entry));
                Ok(next.filter(|it| Some(it.group) == *group).inspect(|_| *entries = &entries[1..]))
            }
            Self::Spilled { merger, group } => {
                merger.next_if(|next| Some(next.group) == group.as_deref())
            }
        }
    }

    /// Skips what is left of this group, and enters the next if there is one.
    #[inline]
    pub fn next_group(&mut self) -> Result<bool> {
        while self.next_in_group()?.is_some() {}
        Ok(match self {
            Self::Held { pile, entries, group } => {
                *group = entries.first().map(|entry| pile.record(entry).group);
                group.is_some()
            }
            Self::Spilled { merger, group } => {
                let next = merger.peek()?;
                next.inspect(|it| it.group.clone_into(group.get_or_insert_default())).is_some()
            }
        })
    }

    /// All of the next group at once, if it is in memory and its number of rows is `wanted`.
    pub fn whole_group_if(
        &mut self,
        wanted: impl FnOnce(usize) -> bool,
    ) -> Option<(&'r Pile, &'r [Entry])> {
        let Self::Held { pile, entries, .. } = self else { return None };
        let whole = pile.groups(entries).next().filter(|whole| wanted(whole.len()))?;
        *entries = &entries[whole.len()..];
        Some((pile, whole))
    }
}
