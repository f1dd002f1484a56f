//! The surroundings of an immutable expression: default settings, and no store.

use std::sync::LazyLock;

use daybook_format::{KeyRange, Position};
use daybook_store::{Cursor, Reader, Result, Snapshot, Stamp, Version};

use crate::{Context, Env};

static SETTINGS: LazyLock<daybook_value::Context> = LazyLock::new(Default::default);
static CONTEXT: LazyLock<Context<'static>> = LazyLock::new(|| Context::new(&SETTINGS));

/// All may share it, since such an expression has no subquery to remember.
pub(super) static VACUUM: LazyLock<Env<'static>> =
    LazyLock::new(|| Env::new(&NoStore, &[], &CONTEXT));

struct NoStore;

fn never() -> ! {
    unreachable!("an immutable expression reads no store")
}

impl Reader for NoStore {
    fn position(&self) -> Position {
        never()
    }

    fn horizon(&self) -> Position {
        never()
    }

    fn snapshot_at(&self, _: Position) -> Result<Snapshot> {
        never()
    }

    fn get(&self, _: &[u8]) -> Result<Option<Version>> {
        never()
    }

    fn scan(&self, _: &KeyRange) -> Result<Box<dyn Cursor>> {
        never()
    }

    fn history(&self, _: &KeyRange) -> Result<Box<dyn Cursor>> {
        never()
    }

    fn diff(&self, _: &KeyRange, _: Position, _: Position) -> Result<Box<dyn Cursor>> {
        never()
    }

    fn stamp(&self, _: Position) -> Result<Stamp> {
        never()
    }

    fn split(&self, _: &KeyRange, _: usize) -> Result<Vec<KeyRange>> {
        never()
    }

    fn start_of_last(&self, _: &KeyRange, _: u64) -> Result<Vec<u8>> {
        never()
    }

    fn estimate(&self, _: &KeyRange) -> Result<u64> {
        never()
    }
}
