//! The durable state: the manifest's bytes, and the runs that it names.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_format::{ClusterVersion, Position, Timestamp, Tip};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::audit::are_runs_in_order;
use crate::caching::Base;
use crate::directory::Directory;
use crate::folder::{FileId, Folder, StoredFile};
use crate::gaps::{Gap, Gaps};
use crate::run::{Run, RunMeta};
use crate::table::{DictionaryFile, Table, TableMeta};
use crate::{FORMAT_VERSION, Options, Result, StoreError};

pub const MANIFEST: &str = "manifest";

const MAGIC: &[u8] = b"daymani";
/// A caching store's manifest has this and its base before that.
const CACHING_MAGIC: &[u8] = b"daybase";

/// What the entries up to some position amount to, apart from their versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub tip: Tip,
    /// Invariant: at most `tip.position`.
    pub horizon: Position,
    pub time: Timestamp,
    pub schema_changed: Position,
    /// See [`daybook_format::reads::FLOOR`]. A manifest has this and the next two fields last.
    #[serde(skip)]
    pub reads_floor: Position,
    /// From cluster version 6.
    #[serde(skip)]
    pub allows_timelines: bool,
    /// See [`crate::View::cut`]. Invariant: at most `horizon` and `reads_floor`.
    #[serde(skip)]
    pub cut: Position,
    /// Set only by [`crate::View::comparable_with`], and never stored.
    #[serde(skip)]
    pub hides_labels: bool,
}

/// Takes the value of [`daybook_format::key::VERSION`].
pub fn allows_timelines(version: &[u8]) -> bool {
    ClusterVersion::decode(version).is_ok_and(|version| version >= ClusterVersion::SIXTH)
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    head: Head,
    cleaned: Position,
    runs: Vec<(RunMeta, Vec<Arc<TableMeta>>)>,
    /// An earlier release's manifest ends before this.
    gaps: Vec<Gap>,
    /// Or before this.
    reads_floor: Position,
    allows_timelines: bool,
    /// Left out unless the store was made from a cut's base.
    #[serde(skip_serializing_if = "Option::is_none")]
    cut: Option<Position>,
}

impl Manifest {
    /// A manifest may come from a peer, and its checksum shows only that it arrived as sent.
    fn is_possible(&self) -> bool {
        let mut tables = self.runs.iter().flat_map(|(_, tables)| tables);
        let counts =
            tables.clone().flat_map(|it| [it.tally.versions, it.supersedes, it.file.bytes]);
        counts.map(u128::from).sum::<u128>() < 1 << 60
            && tables
                .all(|it| it.blocks > 0 && it.blocks_per_page > 0 && it.root.start <= it.root.end)
            && self.gaps.iter().all(|gap| gap.position <= self.head.tip.position)
            && self.head.horizon.max(self.reads_floor) <= self.head.tip.position
            && self.cut <= Some(self.head.horizon.min(self.reads_floor))
    }
}

#[derive(Clone, Default)]
pub struct Layout {
    pub head: Head,
    /// Nothing is left that a horizon here would drop. Invariant: at most `head.horizon`.
    pub cleaned: Position,
    /// Oldest first. Invariant: their spans cover the positions up to the head, once each, except
    /// that an unfinished merge's output stands before its inputs and covers theirs.
    pub runs: Vec<Arc<Run>>,
    /// Of `runs`, once [`Self::ready_for_reads`] has been called.
    pub directory: Directory,
    /// What their whole filters leave of the budget for those, likewise.
    pub spare_filter_bytes: usize,
    /// Shared with the layouts before and after it, so some may be from past the head.
    pub gaps: Arc<Gaps>,
    /// In a caching store. Invariant: a run ends at its position.
    pub base: Option<Arc<Base>>,
}

impl Layout {
    pub fn encode(&self) -> Vec<u8> {
        let metas = |run: &Run| run.tables.iter().map(|table| table.meta.clone()).collect();
        let runs = self.runs.iter().map(|run| (run.meta.clone(), metas(run))).collect();
        let gaps = self.gaps.widest(self.head.tip.position);
        let head @ Head { reads_floor, allows_timelines, .. } = self.head;
        let (cleaned, cut) = (self.cleaned, Some(head.cut).filter(|&it| it > Position::ORIGIN));
        let manifest = Manifest { head, cleaned, runs, gaps, reads_floor, allows_timelines, cut };
        let bytes = postcard::to_extend(&manifest, [MAGIC, &[FORMAT_VERSION]].concat());
        let mut bytes = bytes.expect("a manifest can be encoded");
        if let Some(base) = &self.base {
            let start = postcard::to_extend(base, CACHING_MAGIC.to_vec());
            bytes.splice(..0, start.expect("a base can be encoded"));
        }
        bytes.extend_from_slice(&xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// Reads a manifest and holds its files, which need not exist yet. It does no I/O.
    pub fn decode(bytes: &[u8], folder: &Arc<Folder>) -> Result<Self> {
        Self::decode_as(bytes, folder, None)
    }

    /// With a `label`, all that the manifest names becomes a base.
    pub fn decode_as(bytes: &[u8], folder: &Arc<Folder>, label: Option<Vec<u8>>) -> Result<Self> {
        let damaged = |problem: &str| StoreError::damaged(MANIFEST, problem);
        let (content, checksum) =
            bytes.split_last_chunk().ok_or_else(|| damaged("it is too short"))?;
        if xxh3_64(content) != u64::from_le_bytes(*checksum) {
            return Err(damaged("wrong checksum"));
        }
        let caching =
            content.strip_prefix(CACHING_MAGIC).map(postcard::take_from_bytes::<Arc<Base>>);
        let (base, rest) = caching.transpose().map_err(|it| damaged(&it.to_string()))?.unzip();
        let content = rest.unwrap_or(content);
        let manifest: Manifest = match content.strip_prefix(MAGIC) {
            Some([1..=FORMAT_VERSION, body @ ..]) => {
                let body = [body, &[0; 4]].concat();
                postcard::from_bytes(&body).map_err(|cause| damaged(&cause.to_string()))?
            }
            Some(&[found, ..]) => return Err(StoreError::NewerFormat { found }),
            _ => return Err(damaged("it is not a manifest")),
        };
        if !manifest.is_possible() {
            return Err(damaged("its figures are impossible"));
        }
        let base = match (base, label) {
            (base, None) => base,
            (None, Some(label)) => Some(Base::new(manifest.head.tip.position, label).into()),
            (Some(_), Some(_)) => return Err(StoreError::Caching),
        };
        if let Some(base) = &base {
            folder.borrowed.get().ok_or(StoreError::Caching)?.note(base);
        }
        let mut dictionaries = BTreeMap::new();
        let mut table = |meta: Arc<TableMeta>| {
            let base = base.as_ref().filter(|base| meta.newest <= base.position);
            let hold = |file| match base.cloned() {
                None => folder.hold(file),
                base => Arc::new(StoredFile { folder: folder.clone(), file, base }),
            };
            let dictionary = meta.dictionary.map(|file| {
                let open = || DictionaryFile::new(hold(file));
                dictionaries.entry((file.id, base.is_some())).or_insert_with(open).clone()
            });
            let stored = hold(meta.file);
            Table { stored, meta, dictionary, filter: None, index: None, spaces: None }
        };
        let runs = manifest.runs.into_iter().map(|(meta, tables)| {
            Arc::new(Run::new(meta, tables.into_iter().map(&mut table).collect()))
        });
        let layout = Self {
            head: Head {
                reads_floor: manifest.reads_floor,
                allows_timelines: manifest.allows_timelines,
                cut: manifest.cut.unwrap_or_default(),
                ..manifest.head
            },
            cleaned: manifest.cleaned,
            runs: runs.collect(),
            directory: Directory::default(),
            spare_filter_bytes: 0,
            gaps: Arc::new(Gaps::new(manifest.gaps)),
            base,
        };
        are_runs_in_order(&layout)
            .then_some(layout)
            .ok_or_else(|| damaged("its runs are out of order"))
    }

    /// How far a run that starts at the origin has been cleaned up.
    pub fn cleaned_in(&self, run: &Run) -> Position {
        let merged = run.meta.merging.map(|it| it.horizon).unwrap_or_default();
        self.cleaned.max(merged).min(run.meta.span.last)
    }

    /// Where the base ends, or the origin.
    pub fn published(&self) -> Position {
        self.base.as_ref().map_or(Position::ORIGIN, |base| base.position)
    }

    /// Those after the base.
    pub fn own_runs(&self) -> &[Arc<Run>] {
        &self.runs[self.runs.partition_point(|run| run.meta.span.first <= self.published())..]
    }

    /// With only the own runs that start after `position`.
    pub fn own_after(self: Arc<Self>, position: Position) -> Arc<Self> {
        if self.base.is_none() {
            return self;
        }
        let runs = self.own_runs().iter().filter(|run| run.meta.span.first > position);
        let (head, cleaned, runs) = (self.head, self.cleaned, runs.cloned().collect());
        Arc::new(Self { head, cleaned, runs, ..Self::default() })
    }

    /// Those in its folder, and so none of a base's.
    pub fn files(&self) -> BTreeMap<FileId, Arc<StoredFile>> {
        let tables = self.own_runs().iter().flat_map(|run| &run.tables);
        let files = tables.flat_map(|table| {
            table.dictionary.iter().map(|dictionary| &dictionary.stored).chain([&table.stored])
        });
        files.map(|stored| (stored.file.id, stored.clone())).collect()
    }

    /// Keeps whole filters and indexes in memory as far as their budgets go, newest run first:
    /// every run is asked about as often, and the newest are the smallest.
    pub fn ready_for_reads(mut self, options: &Options) -> Arc<Self> {
        let (mut filter_bytes, mut index_bytes) =
            (options.filter_bytes, options.kept_index_bytes());
        let spend = |budget: &mut usize, bytes| {
            let left = budget.checked_sub(bytes);
            *budget = left.unwrap_or(0);
            left.is_some()
        };
        for run in self.runs.iter_mut().rev() {
            for number in (0..run.tables.len()).rev() {
                let keeps_filter = spend(&mut filter_bytes, run.tables[number].filter_bytes());
                if keeps_filter != run.tables[number].filter.is_some() {
                    Arc::make_mut(run).tables[number].filter = keeps_filter.then(Arc::default);
                }
                let keeps_index = spend(&mut index_bytes, run.tables[number].index_bytes());
                if keeps_index != run.tables[number].index.is_some() {
                    Arc::make_mut(run).tables[number].index = keeps_index.then(Arc::default);
                }
            }
        }
        (self.directory, self.spare_filter_bytes) = (Directory::new(&self.runs), filter_bytes);
        Arc::new(self)
    }
}
