//! Checking and mending the base during a round of checks.
//!
//! Each part below the cut answers for a share of the pieces, in proportion to its entries. So a round
//! reads every piece once, at the pace of the parts, and needs no note of its own.

use std::ops::Range;

use daybook_format::Position;
use daybook_format::protocol::cut::LoggedCut;

use super::{StoredBase, marker_name, read_marker};
use crate::{ArchiveError, Checked, Damage, Log, Objects, Writer};

pub(crate) struct BaseScrub<'w, O, L> {
    writer: &'w Writer<'w, O, L>,
    /// The base that the archive rests on, if any, once this step has looked.
    found: Option<Option<StoredBase<'w, O, L>>>,
}

impl<'w, O: Objects, L: Log> BaseScrub<'w, O, L> {
    pub fn new(writer: &'w Writer<'w, O, L>) -> Self {
        Self { writer, found: None }
    }

    /// Has the next check look at the cut's file and the index again.
    pub fn forget(&mut self) {
        self.found = None;
    }

    /// How far the archive has been cut, as far as is known.
    pub fn reach(&self) -> Position {
        self.found.iter().flatten().map(|it| it.cut().position()).next().unwrap_or_default()
    }

    /// Checks the share of the parts that go from the start of `span` to its end, and have only leaves
    /// up to `hollow_to`.
    pub async fn check(
        &mut self,
        span: Range<Position>,
        hollow_to: Position,
        checked: &mut Checked,
    ) -> Result<(), ArchiveError> {
        let Some(logged) = self.writer.log.cut().filter(|it| span.start < it.cut.position()) else {
            return Ok(());
        };
        if self.found.is_none() || self.reach() < hollow_to {
            self.found = Some(self.open(logged, hollow_to, checked).await?);
        }
        let Some(Some(base)) = &self.found else { return Ok(()) };
        let (cut, pieces) = (base.cut().position(), *base.index().numbers().end());
        let pieces_up_to = |position: Position| {
            let [part, whole] = [position.min(cut), cut].map(|it| it.since(Position::ORIGIN));
            (u128::from(pieces) * u128::from(part) / u128::from(whole)) as u64
        };
        for number in pieces_up_to(span.start) + 1..=pieces_up_to(span.end) {
            let ensured = base.mend(number).await?;
            checked.read_bytes += ensured.file_bytes;
            checked.mended.extend(ensured.mended);
        }
        Ok(())
    }

    /// A backup may rest on an earlier cut than the log's, or on none.
    async fn open(
        &self,
        logged: LoggedCut,
        hollow_to: Position,
        checked: &mut Checked,
    ) -> Result<Option<StoredBase<'w, O, L>>, ArchiveError> {
        let own = match read_marker(self.writer.objects).await {
            Ok(None) if hollow_to == Position::ORIGIN => return Ok(None),
            Ok(Some((own, file))) if own.cut.position() >= hollow_to => {
                if file.is_decayed {
                    self.writer.replace(&file.name, &file.bytes).await?;
                    checked.mended.push((file.name, Damage::Decayed));
                }
                Ok(own)
            }
            Ok(_) => Err(Damage::Missing),
            Err(ArchiveError::Damaged { damage, .. }) => Err(damage),
            Err(error) => return Err(error),
        };
        if let Err(damage) = own {
            self.writer.rest_on(logged).await?;
            checked.mended.push((marker_name(logged.cut.position()), damage));
        }
        let (base, ensured) = StoredBase::open(self.writer, own.unwrap_or(logged).cut).await?;
        checked.mended.extend(ensured.mended);
        Ok(Some(base))
    }
}
