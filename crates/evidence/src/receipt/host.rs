//! All that a receipt's statement can reach outside its snapshot.

use daybook_format::Position;
use daybook_query::{Bounds, Edition, Host, NoExtensions};
use daybook_value::{Result, Value};

use crate::read_log::ReadLogRows;

/// Gives the bytes of a committed entry.
pub type EntryAt<'a> = dyn Fn(Position) -> Result<Vec<u8>> + Sync + 'a;

pub(super) struct ReceiptHost<'a> {
    pub reads: ReadLogRows<'a>,
    pub entry: &'a EntryAt<'a>,
    pub edition: Edition,
}

impl Host for ReceiptHost<'_> {
    fn call(&self, id: u32, args: &[Value]) -> Result<Value> {
        NoExtensions.call(id, args)
    }

    fn rows(
        &self,
        id: u32,
        args: &[Value],
        bounds: &Bounds,
        emit: &mut dyn FnMut(&[Value]) -> Result<bool>,
    ) -> Result<()> {
        self.reads.rows(self.edition, id, args, bounds, emit)
    }

    fn entry(&self, position: Position) -> Result<Vec<u8>> {
        (self.entry)(position)
    }

    fn edition(&self) -> Result<Edition> {
        Ok(self.edition)
    }
}
