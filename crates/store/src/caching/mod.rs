//! A store whose older runs are another's, which that one has published.
//!
//! Those runs are its **base**. Their files are not in its folder: it fetches the bytes that reads
//! need, and keeps some. The runs after the base are its own, as in any store. The two kinds share no
//! file, so nothing that befalls fetched bytes can be damage, and nothing of its own is evicted.

mod adoption;
mod borrowed;
mod clip;
mod pages;
mod resumed;

use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use daybook_format::{Position, Tip};
use serde::{Deserialize, Serialize};

pub(crate) use adoption::Adopter;
pub(crate) use borrowed::Borrowed;
pub(crate) use resumed::Needs;

use crate::layout::Layout;
use crate::store::Shared;
use crate::{Chunk, Result, Store};

/// Where the bytes of published files come from.
pub trait Supplier: Send + Sync {
    /// `label` is that of a base which has the file. It blocks, but not for long. The store checks
    /// what it gives, and an error says nothing about the file.
    fn fetch(&self, label: &[u8], chunk: Chunk, care: Care) -> Result<Bytes, String>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Care {
    Quick,
    /// The last bytes were wrong, so go to the source that is surest.
    Sure,
}

#[derive(Clone)]
pub struct Caching {
    /// The most that it keeps of the base on its disk.
    pub bytes: u64,
    /// It keeps and evicts this much at a time.
    pub page_bytes: u32,
    pub supplier: Arc<dyn Supplier>,
}

impl Caching {
    pub const PAGE_BYTES: u32 = 16 << 10;
}

/// The counts are from when the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CacheStats {
    /// The origin until it has a base.
    pub base: Position,
    pub limit_bytes: u64,
    pub kept_bytes: u64,
    pub fetches: u64,
    pub failed_fetches: u64,
    /// Bytes that failed their checksum, whether just fetched or kept.
    pub wrong_reads: u64,
}

/// Each published file that is in use holds this, so it lives for as long as anything may read them.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Base {
    pub position: Position,
    /// Tells the supplier where the files are.
    pub label: Vec<u8>,
    /// The store, once that has begun to move to another.
    #[serde(skip)]
    left_by: OnceLock<Weak<Shared>>,
}

impl Base {
    pub fn new(position: Position, label: Vec<u8>) -> Self {
        Self { position, label, left_by: OnceLock::new() }
    }
}

/// Another store's durable state, which a caching store may take as its base.
pub struct Published(Layout);

impl Published {
    pub fn tip(&self) -> Tip {
        self.0.head.tip
    }
}

impl Store {
    pub fn is_caching(&self) -> bool {
        self.0.folder.borrowed.get().is_some()
    }

    /// That of its base, if it has one.
    pub fn label(&self) -> Option<Vec<u8>> {
        self.0.layout().base.as_ref().map(|base| base.label.clone())
    }

    /// Those of every base that a reader may still need, or that it is adopting, oldest first.
    pub fn labels_in_use(&self) -> Vec<Vec<u8>> {
        self.0.folder.borrowed.get().map(Borrowed::labels).unwrap_or_default()
    }

    /// Reads a full store's [`crate::Export::manifest`], which the log must have vouched for.
    pub fn published(&self, manifest: &[u8], label: Vec<u8>) -> Result<Published> {
        Layout::decode_as(manifest, &self.0.folder, Some(label)).map(Published)
    }

    /// Durably replaces the whole state with `published`, even by an earlier one. Nothing may be
    /// applied meanwhile. Open views stay valid.
    pub fn start_from(&self, published: Published) -> Result<()> {
        self.leave_base();
        self.0.replace(published.0, None)
    }

    /// Has [`Store::merge_step`] put `published` in place of all that it covers, once that is durable.
    /// It changes no answer. It is forgotten after an error, or unless it follows the present base.
    pub fn adopt(&self, published: Published) {
        self.leave_base();
        self.0.adopter.lock().begin(published.0);
    }

    fn leave_base(&self) {
        if let Some(base) = &self.0.layout().base {
            base.left_by.get_or_init(|| Arc::downgrade(&self.0));
        }
    }

    pub fn is_adopting(&self, label: &[u8]) -> bool {
        self.0.adopter.lock().base().is_some_and(|base| base.label == label)
    }

    /// Bytes of a file that it has or has kept, for a peer that caches and will check them.
    pub fn lend(&self, chunk: Chunk) -> Option<Bytes> {
        let folder = &self.0.folder;
        (chunk.length <= borrowed::MOST_FETCHED_BYTES).then_some(())?;
        folder.borrowed.get().map_or_else(|| folder.lend(chunk), |it| it.lend(chunk))
    }

    /// Gives the room of all that it keeps of the base back to the disk.
    pub fn evict_all(&self) {
        self.0.folder.borrowed.get().inspect(|it| it.evict_all());
    }

    pub fn cache_stats(&self) -> Option<CacheStats> {
        let base = self.0.layout().published();
        self.0.folder.borrowed.get().map(|it| CacheStats { base, ..it.stats() })
    }
}
