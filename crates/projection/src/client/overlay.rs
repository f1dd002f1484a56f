//! A scan of stored rows with a transaction's own writes laid over them.

use std::cmp::Ordering;

use bytes::Bytes;
use daybook_format::{Op, Position};
use daybook_store::{Cursor, Result, VersionRef};

/// A write as it stood when the scan began. Later ones do not disturb the scan.
pub(super) struct OwnWrite {
    pub key: Vec<u8>,
    pub op: Op,
    pub value: Bytes,
}

pub(super) struct Overlay {
    stored: Box<dyn Cursor>,
    /// A copy of the next stored row, unless it has been used or there is none.
    ahead: Option<(Position, Op)>,
    stored_ended: bool,
    key: Vec<u8>,
    value: Vec<u8>,
    /// In key order.
    own: Vec<OwnWrite>,
    own_used: usize,
}

impl Overlay {
    pub fn new(stored: Box<dyn Cursor>, own: Vec<OwnWrite>) -> Self {
        let (key, value) = (Vec::new(), Vec::new());
        Self { stored, ahead: None, stored_ended: false, key, value, own, own_used: 0 }
    }

    fn look_ahead(&mut self) -> Result<()> {
        if self.ahead.is_none() && !self.stored_ended {
            let next = self.stored.next()?;
            self.stored_ended = next.is_none();
            self.ahead = next.map(|row| {
                row.key.clone_into(&mut self.key);
                row.value.clone_into(&mut self.value);
                (row.position, row.op)
            });
        }
        Ok(())
    }
}

impl Cursor for Overlay {
    fn next(&mut self) -> Result<Option<VersionRef<'_>>> {
        loop {
            self.look_ahead()?;
            let order = match (self.own.get(self.own_used), self.ahead) {
                (Some(own), Some(_)) => own.key.cmp(&self.key),
                (Some(_), None) => Ordering::Less,
                (None, _) => Ordering::Greater,
            };
            let stored = if order.is_ge() { self.ahead.take() } else { None };
            if order.is_gt() {
                let (key, value) = (&self.key, &self.value);
                return Ok(stored.map(|(position, op)| VersionRef { key, position, op, value }));
            }
            self.own_used += 1;
            if self.own[self.own_used - 1].op != Op::Delete {
                let OwnWrite { key, op, value } = &self.own[self.own_used - 1];
                let position = Position::UNCOMMITTED;
                return Ok(Some(VersionRef { key, position, op: *op, value }));
            }
        }
    }
}
