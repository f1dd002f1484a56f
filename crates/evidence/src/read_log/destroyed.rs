//! Records of reads that a cut has destroyed. Leaving them out in silence would say that nobody had read.

use daybook_format::{Position, Timestamp};
use daybook_query::Bounds;
use daybook_store::{Reader, View};
use daybook_value::{Context, Result, SqlError, SqlState, Type, text};

use super::batch::time_of;
use super::{ENTRY, POSITION, Scratch, Stored, TIME};

/// Returns the position up to which records are gone, unless `bounds` ask for any of those.
pub(super) fn check_bounds(view: &View, bounds: &Bounds) -> Result<Position> {
    let cut = view.destroyed_to()?;
    if cut == Position::ORIGIN {
        return Ok(cut);
    }
    let time = view.latest().stamp(cut)?.time;
    // A read is recorded in a later entry than the one that it read.
    let ends = [(TIME, time.0), (ENTRY, cut.get() as i64), (POSITION, cut.get() as i64 - 1)];
    if ends.iter().any(|&(column, end)| *bounds.of(column).start() > end) {
        return Ok(cut);
    }
    let time = text::to_string(Type::TIMESTAMPTZ, &time.into(), &Context::default());
    let message = format!("the records of reads up to entry {cut} have been destroyed");
    Err(SqlError::new(SqlState::BEFORE_HORIZON, message)
        .with_hint(format!("Add WHERE time > '{time}', or WHERE entry > {cut}.")))
}

/// Whether a batch that a projection finds in its folder is from before a cut. If it had committed, no
/// store could tell any more. A slow clock alone does not make a batch seem so old.
pub fn is_destroyed(view: &View, key: &[u8], value: &[u8]) -> Result<bool> {
    let (cut, stored) = (view.destroyed_to()?, Stored::new(key, value)?);
    if cut == Position::ORIGIN || *stored.positions.end() >= cut.get() {
        return Ok(false);
    }
    let (mut scratch, mut latest): (_, Timestamp) = (Scratch::default(), time_of(key)?);
    let mut records = stored.unpack(&mut scratch)?;
    while let Some((time, _)) = records.next()? {
        latest = latest.max(time);
    }
    Ok(latest <= view.latest().stamp(cut)?.time)
}
