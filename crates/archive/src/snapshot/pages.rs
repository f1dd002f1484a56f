//! Listing a series' pieces a page at a time. A large archive has a million, and whoever lists them
//! must renew a turn, or take one, in between.

use std::collections::BTreeMap;

use super::register::Series;
use crate::{ArchiveError, Objects};

pub struct PieceList {
    prefix: String,
    /// The size of each piece that has been listed so far, by its name.
    pub sizes: BTreeMap<String, u64>,
}

impl PieceList {
    pub fn new(series: Series) -> Self {
        Self { prefix: series.piece_prefix(), sizes: BTreeMap::new() }
    }

    /// Lists one more page, and returns whether that was the last. After an error it may be called again.
    pub async fn step(&mut self, objects: &impl Objects) -> Result<bool, ArchiveError> {
        let after = self.sizes.last_key_value().map_or(&self.prefix, |(name, _)| name);
        let (wanted, known) = (objects.page_names(), self.sizes.len());
        let page = objects.list(&self.prefix, after, wanted).await?;
        let is_short = page.len() < wanted;
        self.sizes.extend(page.into_iter().map(|it| (it.name, it.bytes)));
        Ok(is_short || self.sizes.len() == known)
    }
}
