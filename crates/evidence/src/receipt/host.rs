//! All that a receipt's statement can reach outside its snapshot.

use daybook_catalog::SearchPath;
use daybook_format::{Position, Space};
use daybook_query::{
    Bounds, Edition, Extensions, Host, HostFunction, NoExtensions, Occasion, VirtualTable,
};
use daybook_value::{Result, Value};

use crate::read_log::{ReadLogNames, ReadLogRows};

pub(super) struct ReceiptNames<'a>(pub &'a SearchPath);

impl Extensions for ReceiptNames<'_> {
    fn table(&self, schema: Option<&str>, name: &str, args: Option<usize>) -> Option<VirtualTable> {
        ReadLogNames.table(schema, name, args)
    }

    fn function(&self, _: Option<&str>, _: &str, _: usize) -> Option<HostFunction> {
        None
    }

    fn search_path(&self) -> &SearchPath {
        self.0
    }
}

pub(super) struct ReceiptHost<'a> {
    pub reads: ReadLogRows<'a>,
    pub edition: Edition,
    pub occasion: Option<&'a dyn Occasion>,
    /// That of the statement which asks for the receipt.
    pub asker: &'a dyn Host,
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

    fn entries(&self, positions: &[Position]) -> Result<Vec<Vec<u8>>> {
        (self.reads.entries)(positions)
    }

    fn path_at(&self, then: &daybook_store::Snapshot) -> Result<Option<SearchPath>> {
        self.asker.path_at(then)
    }

    fn shows_whole(&self, table: Space) -> bool {
        self.asker.shows_whole(table)
    }

    fn shows_whole_to_owner(&self, owned: Space, table: Space) -> bool {
        self.asker.shows_whole_to_owner(owned, table)
    }

    fn edition(&self) -> Result<Edition> {
        Ok(self.edition)
    }

    fn occasion(&self) -> Option<&dyn Occasion> {
        self.occasion
    }
}
