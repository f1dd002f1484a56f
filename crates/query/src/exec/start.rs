//! History from a start: each row as it stood then, and every later version.

use std::sync::OnceLock;

use daybook_format::{Op, Position};
use daybook_store::{Cursor, VersionRef};
use daybook_value::Result;

use super::decode::Held;
use crate::history::{is_cut, start_position};
use crate::tree::{Scan, Versions};
use crate::{Env, TableSlots};

/// Each scan's start. Threads read it for every row, so it takes no lock.
#[derive(Default)]
pub(crate) struct StartCache(OnceLock<Box<boxcar::Vec<(TableSlots, Position)>>>);

impl Scan {
    /// Its versions up to this position are `initial` rows. The origin if it has none.
    pub(crate) fn start(&self, env: &Env) -> Result<Position> {
        let Versions::History(start) = &self.versions else { return Ok(Position::ORIGIN) };
        let known = env.starts.0.get_or_init(Box::default);
        if let Some((_, (_, start))) = known.iter().find(|(_, it)| it.0 == self.slots) {
            return Ok(*start);
        }
        let start = match start {
            Some(start) => start_position(start, env)?,
            // 0.4.0 shows the rows at the horizon as the changes that made them.
            None if is_cut(self.table.id, env.reader)? && env.edition()?.is_corrected() => {
                env.reader.horizon()
            }
            None => Position::ORIGIN,
        };
        self.check_span(start, env)?;
        known.push((self.slots, start));
        Ok(start)
    }
}

/// Of a history's versions up to `start`, it keeps only those that were live then.
pub(super) struct FromStart {
    history: Box<dyn Cursor>,
    start: Position,
    given: Held,
    /// The version after `given`, if `has_next`.
    next: Held,
    has_next: bool,
}

impl FromStart {
    pub fn new(mut history: Box<dyn Cursor>, start: Position) -> Result<Self> {
        let first = history.next()?.map(|version| Held::of(&version));
        let has_next = first.is_some();
        Ok(Self {
            history,
            start,
            given: Held::EMPTY,
            next: first.unwrap_or(Held::EMPTY),
            has_next,
        })
    }
}

impl Cursor for FromStart {
    fn next(&mut self) -> daybook_store::Result<Option<VersionRef<'_>>> {
        while self.has_next {
            std::mem::swap(&mut self.given, &mut self.next);
            self.has_next = self.history.next()?.inspect(|next| self.next.set(next)).is_some();
            let (given, next) = (self.given.get(), self.next.get());
            let is_replaced = self.has_next && next.position <= self.start && next.key == given.key;
            if given.position > self.start || !(is_replaced || given.op == Op::Delete) {
                return Ok(Some(self.given.get()));
            }
        }
        Ok(None)
    }

    fn skip_to(&mut self, key: &[u8]) -> daybook_store::Result<()> {
        if self.has_next { self.history.skip_to(key) } else { Ok(()) }
    }
}
