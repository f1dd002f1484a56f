//! The tree's files, which lie in a log replica's folder.
//!
//! Only the head has a checksum. A tile is checked by hashing it and looking in its parent.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use daybook_disk::Disk;
use daybook_format::{Hash, Tip};
use xxhash_rust::xxh3::xxh3_64;

use crate::tile::WIDTH;
use crate::{Frontier, Tile, TileId};

const PREFIX: &str = "tree-";
const TWIN_PREFIX: &str = "tree-twin-";
/// Ends with the version of the head and of the tiles' files.
const MAGIC: &[u8] = b"daytree\x01";
const TILE_BYTES: usize = WIDTH * size_of::<Hash>();

#[derive(Debug, thiserror::Error)]
pub enum TreeFileError {
    #[error("cannot read or write {file}: {cause}")]
    Io { file: String, cause: io::Error },

    #[error("{} is damaged, or from a newer Daybook", TreeFiles::HEAD)]
    BadHead,
}

fn failed(file: &str) -> impl FnOnce(io::Error) -> TreeFileError {
    move |cause| TreeFileError::Io { file: file.into(), cause }
}

#[derive(Clone, Debug)]
pub struct TreeFiles {
    disk: Arc<dyn Disk>,
    prefix: &'static str,
}

impl TreeFiles {
    pub const HEAD: &str = "tree-head";

    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, prefix: PREFIX }
    }

    pub fn of_twin(disk: Arc<dyn Disk>) -> Self {
        Self { disk, prefix: TWIN_PREFIX }
    }

    pub fn head_name(&self) -> String {
        format!("{}head", self.prefix)
    }

    /// A tile's file and offset. Few tiles of leaves are kept, so each has a file of its own.
    pub fn place(&self, id: TileId) -> (String, u64) {
        match id.level {
            0 => (format!("{}0-{}", self.prefix, id.index), 0),
            level => (format!("{}{level}", self.prefix), id.index * TILE_BYTES as u64),
        }
    }

    /// What cannot be removed does no harm: it is checked before use, like any of these files.
    pub(crate) fn remove(&self) {
        let names = self.disk.list().unwrap_or_default();
        for name in names.iter().filter(|name| name.starts_with(self.prefix)) {
            _ = self.disk.remove(name);
        }
    }

    /// The chain's tip and the tree's edge when they were last saved.
    pub fn head(&self) -> Result<Option<(Tip, Frontier)>, TreeFileError> {
        let decode = |bytes: Vec<u8>| {
            let (content, checksum) = bytes.split_last_chunk()?;
            let body = content.strip_prefix(MAGIC)?;
            let (tip, edge): (Tip, Frontier) = postcard::from_bytes(body).ok()?;
            let is_sound = xxh3_64(content) == u64::from_le_bytes(*checksum)
                && edge.is_well_formed()
                && edge.size() == tip.position;
            is_sound.then_some((tip, edge))
        };
        let name = self.head_name();
        let bytes = self.disk.read(&name).map_err(failed(&name))?;
        bytes.map(|bytes| decode(bytes).ok_or(TreeFileError::BadHead)).transpose()
    }

    /// A whole tile, unchecked, or `None` if it is not there. A tree that began at a floor has
    /// zeros in place of earlier tiles.
    pub fn tile(&self, id: TileId) -> Result<Option<Tile>, TreeFileError> {
        use io::ErrorKind::{NotFound, UnexpectedEof};
        let ((name, offset), mut bytes) = (self.place(id), [0; TILE_BYTES]);
        match self.disk.open(&name).and_then(|file| file.read_at(offset, &mut bytes)) {
            Ok(()) if bytes == [0; TILE_BYTES] => Ok(None),
            Ok(()) => Ok(Some(bytes.as_chunks().0.iter().copied().map(Hash).collect())),
            Err(error) if matches!(error.kind(), NotFound | UnexpectedEof) => Ok(None),
            Err(error) => Err(failed(&name)(error)),
        }
    }

    /// Makes the tiles durable, and then the head that vouches for them.
    pub(crate) fn save(
        &self,
        tiles: &BTreeMap<TileId, Tile>,
        tip: Tip,
        edge: &Frontier,
    ) -> Result<(), TreeFileError> {
        let mut written = BTreeSet::new();
        for (&id, tile) in tiles {
            let (name, offset) = self.place(id);
            let bytes: Vec<u8> = tile.iter().flat_map(|hash| hash.0).collect();
            self.disk.overwrite(&name, offset, &bytes).map_err(failed(&name))?;
            written.insert(name);
        }
        for name in &written {
            self.disk.open(name).and_then(|file| file.sync()).map_err(failed(name))?;
        }
        if !written.is_empty() {
            self.disk.sync().map_err(failed("the data folder"))?;
        }
        let mut head = postcard::to_extend(&(tip, edge), MAGIC.to_vec()).expect("a head encodes");
        head.extend(xxh3_64(&head).to_le_bytes());
        let name = self.head_name();
        self.disk.replace(&name, &head).map_err(failed(&name))
    }
}
