//! The archives' settings and the latest cut, as a log replica finds them among its own entries.

use bytes::Bytes;
use daybook_disk::Disk;
use daybook_format::protocol::cut::{Cut, LoggedCut};
use daybook_format::{ClusterId, Entry, Position};
use daybook_log::Floor;
use daybook_proof::{Entries, EntriesError};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Settings;

const VERSION: u8 = 1;
/// That of a note in which a cut follows the other fields.
const CUT_VERSION: u8 = 2;

/// It is kept in a file, to spare a restart the search, and as a floor's note, for a replica that
/// never had the entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    pub(super) cluster: ClusterId,
    /// Every entry up to here has been searched.
    pub searched: Position,
    /// Those in force at that position.
    pub settings: Option<Settings>,
    /// The archive of the cluster that this one was restored from, while the floor rests on it.
    pub parent: Option<Settings>,
    #[serde(skip)]
    pub cut: Option<LoggedCut>,
}

impl Watch {
    pub const FILE: &str = "archives";

    /// The further of what the file and the floor say.
    pub fn load(disk: &dyn Disk, cluster: ClusterId, floor: Option<&Floor>) -> Self {
        let mut watch =
            Self { cluster, searched: Position::ORIGIN, settings: None, parent: None, cut: None };
        watch.catch_up(&disk.read(Self::FILE).ok().flatten().unwrap_or_default());
        floor.into_iter().for_each(|floor| watch.catch_up(&floor.note));
        watch
    }

    /// The note for a restored cluster's first floor, which is at `floor`. `cut` is the one that its
    /// genesis repeats.
    pub fn note_of_heir(
        cluster: ClusterId,
        floor: Position,
        parent: Settings,
        cut: Option<LoggedCut>,
    ) -> Bytes {
        Self { cluster, searched: floor, settings: None, parent: Some(parent), cut }.note()
    }

    /// How much log replicas keep, if they are to trim.
    pub fn trims_to(&self) -> Option<u64> {
        self.settings.as_ref()?.trims_to()
    }

    /// Becomes what `note` says, if that is sound, this cluster's and further. Only a floor's note
    /// can end the need for a parent, so that is taken from it in any case.
    pub(super) fn catch_up(&mut self, note: &[u8]) {
        let decode = || {
            let (content, checksum) = note.split_last_chunk()?;
            (xxh3_64(content).to_le_bytes() == *checksum).then_some(())?;
            let (&version, fields) = content.split_first()?;
            let (watch, rest) = postcard::take_from_bytes::<Self>(fields).ok()?;
            match version {
                VERSION => Some(watch),
                CUT_VERSION => Some(Self { cut: Some(postcard::from_bytes(rest).ok()?), ..watch }),
                _ => None,
            }
        };
        match decode().filter(|noted| noted.cluster == self.cluster) {
            Some(noted) if noted.searched > self.searched => *self = noted,
            Some(noted) => self.parent = noted.parent,
            None => {}
        }
    }

    pub fn note(&self) -> Bytes {
        let bytes = match self.cut {
            None => postcard::to_extend(self, vec![VERSION]),
            Some(cut) => postcard::to_extend(&(self, cut), vec![CUT_VERSION]),
        };
        let mut bytes = bytes.expect("a vector takes any value");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes.into()
    }

    /// Searches one read's worth of the committed entries up to `last`, and returns its size.
    pub(super) fn search(
        &mut self,
        log: &dyn Entries,
        last: Position,
    ) -> Result<usize, EntriesError> {
        let stretch = log.read(self.searched, last)?;
        let may_write = |key| memchr::memmem::find(stretch.entries.bytes(), key).is_some();
        let entries = || stretch.entries.entries().flatten().flat_map(Entry::decode);
        if may_write(Cut::KEY) {
            let cuts = entries().filter_map(|it| LoggedCut::written_by(&it));
            self.cut = cuts.filter(|it| it.cluster == self.cluster).last().or(self.cut);
        }
        if may_write(Settings::KEY) {
            let writes = entries().flat_map(|entry| entry.body.writes());
            if let Some(write) = writes.filter(|write| write.key == Settings::KEY).last() {
                self.settings = Settings::decode(write.value, self.cluster);
            }
        }
        self.searched = stretch.after.position;
        Ok(stretch.entries.len_bytes())
    }
}
