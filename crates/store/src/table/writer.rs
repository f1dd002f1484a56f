//! Writes sorted versions as the tables of one run.

use std::sync::Arc;

use daybook_format::{KeyHash, Op, Position, Space};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::block::{BlockWriter, Packer};
use super::filter::{self, Filter, LINES_PER_PAGE, STEM_BYTES};
use super::index::{DeadFrom, Fence, Index, Listed};
use super::timeline::{Marks, blocks_in_group};
use super::{DictionaryFile, Root, Table, TableMeta};
use crate::folder::{Draft, Extent, FileId, FileRef, Folder};
use crate::keys::common_prefix;
use crate::layout::Head;
use crate::tally::Tally;
use crate::{FORMAT_VERSION, Options, Result, StoreError, VersionRef};

const MAGIC: [u8; 8] = [b'd', b'a', b'y', b't', b'a', b'b', b'l', FORMAT_VERSION];
const WRITE_BYTES: usize = 128 << 10;

/// A lookup asks every run, so false alarms must be rare: about 0.1% in young runs, which are many
/// and small, and 0.4% in old ones.
const YOUNG_FILTER_BITS: usize = 16;
const OLD_FILTER_BITS: usize = 12;

/// Of a stretch of blocks that hold only deleted keys, one in this many is offered to the survey.
const SURVEYED_BLOCKS: usize = 8;

/// A run has timelines if it is this many times too large to count as small. A lesser one is read
/// whole in some milliseconds, and is soon merged.
const TIMELINE_SMALL_RUNS: u64 = 16;

/// A file that is appended to, and hashed on the way.
struct Output {
    draft: Draft,
    hasher: Box<Xxh3Default>,
    written: usize,
    buffer: Vec<u8>,
    limit: u32,
}

impl Output {
    fn len(&self) -> usize {
        self.written + self.buffer.len()
    }

    fn append(&mut self, fill: impl FnOnce(&mut Vec<u8>)) -> Result<Extent> {
        let (start, buffered) = (self.len() as u32, self.buffer.len());
        fill(&mut self.buffer);
        let end = u32::try_from(self.len()).ok().filter(|&end| end <= self.limit);
        let end = end.ok_or(StoreError::TooLarge { limit: self.limit })?;
        let extent = Extent { start, end, checksum: xxh3_64(&self.buffer[buffered..]) };
        if self.buffer.len() >= WRITE_BYTES {
            self.write()?;
        }
        Ok(extent)
    }

    fn write(&mut self) -> Result<()> {
        self.draft.write_at(self.written as u64, &self.buffer)?;
        self.hasher.update(&self.buffer);
        self.written += self.buffer.len();
        self.buffer.clear();
        Ok(())
    }
}

/// The table being written. Invariant: the block being written has a version.
struct OpenTable {
    output: Output,
    blocks: Vec<Listed>,
    /// About what those will take in the index. A fence is not compressed, and may outweigh its block.
    index_bytes: usize,
    /// Of the block being written, leaving out its last key.
    fence: Fence,
    dead_from: DeadFrom,
    /// Of the last key so far.
    key_dead_from: DeadFrom,
    hashes: Vec<KeyHash>,
    marks: Marks,
    /// Of the block being written.
    group: u32,
    spaces: Vec<Option<Space>>,
    oldest: Position,
    newest: Position,
    tally: Tally,
    supersedes: u64,
}

impl OpenTable {
    fn end_block(
        &mut self,
        block: &mut BlockWriter,
        packer: &mut Packer,
        key_continues: bool,
    ) -> Result<()> {
        let extent = self.output.append(|out| block.finish(key_continues, packer, out))?;
        let last_key = std::mem::take(&mut self.key_dead_from);
        let keys = std::mem::take(&mut self.dead_from).max(last_key);
        let dead_from = if key_continues { DeadFrom::NEVER } else { keys };
        self.index_bytes += self.fence.listed_bytes();
        self.blocks.push(Listed { fence: std::mem::take(&mut self.fence), extent, dead_from });
        Ok(())
    }
}

pub struct RunWriter {
    folder: Arc<Folder>,
    options: Options,
    dictionary: Option<Arc<DictionaryFile>>,
    old: bool,
    has_timelines: bool,
    /// Versions up to here have already displaced what they supersede.
    cleaned: Position,
    packer: Packer,
    block: BlockWriter,
    table: Option<OpenTable>,
    finished: Vec<Table>,
    /// Keys in the finished tables at which a gap may start. The caller takes them.
    pub dead_keys: Vec<Vec<u8>>,
}

impl RunWriter {
    /// For a run that starts at `first`, and will have about `versions`, in a store at `head`.
    pub fn new(
        folder: Arc<Folder>,
        options: &Options,
        dictionary: Option<Arc<DictionaryFile>>,
        first: Position,
        (versions, head): (u64, &Head),
    ) -> Self {
        let block = BlockWriter::new(first);
        let old = versions >= options.old_run_versions;
        Self {
            folder,
            options: options.clone(),
            dictionary,
            old,
            has_timelines: head.allows_timelines
                && versions / TIMELINE_SMALL_RUNS >= options.small_run_versions,
            cleaned: Position::ORIGIN,
            packer: Packer::new(old),
            block,
            table: None,
            finished: Vec::new(),
            dead_keys: Vec::new(),
        }
    }

    pub fn cleaned_to(self, cleaned: Position) -> Self {
        Self { cleaned, ..self }
    }

    /// Whether to call [`Self::cut`] before the next key.
    #[inline]
    pub fn is_due_for_cut(&self) -> bool {
        !self.finished.is_empty() || self.table_bytes() >= self.options.file_bytes
    }

    /// With the index, the filter and the timeline, which wait in memory until the table ends.
    #[inline]
    fn table_bytes(&self) -> usize {
        let filter_bytes = |table: &OpenTable| table.hashes.len() * YOUNG_FILTER_BITS / 8;
        self.table
            .as_ref()
            .map_or(0, |it| it.output.len() + it.index_bytes + filter_bytes(it) + it.marks.bytes())
    }

    /// Adds the next version in key then position order, with its key's hash and its tally.
    /// Its value is coded with this run's dictionary.
    #[inline]
    pub fn add(&mut self, hash: KeyHash, version: VersionRef<'_>, tally: Tally) -> Result<()> {
        let shared = common_prefix(&self.block.key, version.key);
        let same_key = shared == version.key.len() && shared == self.block.key.len();
        let ordered = same_key || self.block.key.get(shared) < version.key.get(shared);
        assert!(ordered, "key {:x?} follows {:x?}", version.key, self.block.key);
        // A block ends between keys unless one key has grown it by half.
        let limit = self.options.block_bytes << u8::from(self.old);
        // What this key shares with the last would be repeated in the next block and in its fence.
        // If that is long it does not count, or each version would get a block to itself.
        let repeated = if shared > limit / 2 { version.key.len() } else { 0 };
        let full_bytes = limit + usize::from(same_key) * limit / 2 + repeated;
        if self.table.is_none() || self.block.len() >= full_bytes {
            self.start_block(version, shared, same_key)?;
        }
        let table = self.table.as_mut().expect("a block was started");
        if !same_key || table.hashes.is_empty() {
            if shared < Space::PREFIX_BYTES || table.hashes.is_empty() {
                table.spaces.push(Space::of(version.key));
            }
            if version.key.len() > STEM_BYTES && (shared < STEM_BYTES || table.hashes.is_empty()) {
                table.hashes.push(KeyHash::of(&version.key[..STEM_BYTES]));
            }
            table.hashes.push(hash);
            table.dead_from = table.dead_from.max(table.key_dead_from);
        }
        table.key_dead_from = DeadFrom::after(version.op, version.position);
        table.oldest = table.oldest.min(version.position);
        table.newest = table.newest.max(version.position);
        if self.has_timelines {
            table.marks.add(version.position, table.group);
        }
        table.tally += tally;
        if version.position > self.cleaned {
            table.supersedes +=
                u64::from(version.op != Op::Insert) + u64::from(version.op == Op::Delete);
        }
        self.block.add(version, shared);
        Ok(())
    }

    fn start_block(
        &mut self,
        version: VersionRef<'_>,
        shared: usize,
        same_key: bool,
    ) -> Result<()> {
        // A table ends between keys unless one key has grown it to twice its size.
        if self.table_bytes() >= self.options.file_bytes * (1 + usize::from(same_key)) {
            self.finish_table(same_key)?;
        }
        let position = if same_key { version.position } else { Position::ORIGIN };
        if let Some(table) = &mut self.table {
            table.end_block(&mut self.block, &mut self.packer, same_key)?;
            let key = version.key[..version.key.len().min(shared + 1)].to_vec();
            table.fence = Fence { key, position };
            table.group =
                table.blocks.len() as u32 / blocks_in_group(self.options.blocks_per_page as u32);
            return Ok(());
        }
        let (draft, limit) = (self.folder.draft()?, self.options.max_file_bytes);
        self.table = Some(OpenTable {
            output: Output {
                draft,
                hasher: Box::default(),
                written: 0,
                buffer: MAGIC.to_vec(),
                limit,
            },
            blocks: Vec::new(),
            index_bytes: 0,
            fence: Fence { key: version.key.to_vec(), position },
            dead_from: DeadFrom::default(),
            key_dead_from: DeadFrom::default(),
            hashes: Vec::new(),
            marks: Marks::default(),
            group: 0,
            spaces: Vec::new(),
            oldest: version.position,
            newest: version.position,
            tally: Tally::default(),
            supersedes: 0,
        });
        Ok(())
    }

    fn finish_table(&mut self, key_continues: bool) -> Result<()> {
        let Some(mut table) = self.table.take() else { return Ok(()) };
        table.end_block(&mut self.block, &mut self.packer, key_continues)?;
        let OpenTable { mut output, mut blocks, .. } = table;

        for dead in blocks.split(|block| block.dead_from == DeadFrom::NEVER) {
            let offered = dead.iter().step_by(SURVEYED_BLOCKS);
            self.dead_keys.extend(offered.map(|block| block.fence.key.clone()));
        }
        let mut pages = Vec::new();
        for listed in blocks.chunks(self.options.blocks_per_page) {
            let extent = output.append(|out| out.extend_from_slice(&Index::new(listed).0))?;
            let dead_from = listed.iter().map(|block| block.dead_from).max().unwrap_or_default();
            pages.push(Listed { fence: listed[0].fence.clone(), extent, dead_from });
        }
        let whole = Filter::build(
            &table.hashes,
            if self.old { OLD_FILTER_BITS } else { YOUNG_FILTER_BITS },
        );
        let filter_checksums = whole
            .lines
            .chunks(LINES_PER_PAGE)
            .map(|page| Ok(output.append(|out| filter::encode(page, out))?.checksum))
            .collect::<Result<_>>()?;
        let sizes @ (groups, _) = (table.group + 1, self.options.blocks_per_page);
        let timeline = (self.has_timelines && Marks::can_hold(table.newest, groups))
            .then(|| table.marks.write(sizes, |bytes| output.append(|out| out.extend(bytes))))
            .transpose()?;
        let root = Root { pages: Index::new(&pages), filter_checksums, has_stems: true, timeline };
        let root = postcard::to_stdvec(&root).expect("a root can be encoded");
        let root = output.append(|out| out.extend_from_slice(&root))?;
        output.write()?;

        let file =
            FileRef { id: FileId::new(output.hasher.digest128()), bytes: output.written as u64 };
        let dictionary = self.dictionary.clone();
        let first = std::mem::take(&mut blocks[0].fence);
        let meta = Arc::new(TableMeta {
            file,
            dictionary: dictionary.as_ref().map(|dictionary| dictionary.stored.file),
            root,
            blocks: blocks.len() as u32,
            blocks_per_page: self.options.blocks_per_page as u32,
            filter_lines: whole.lines.len() as u32,
            first_key: first.key,
            first_fence: first.position,
            last_key: self.block.key.clone(),
            oldest: table.oldest,
            newest: table.newest,
            tally: table.tally,
            supersedes: table.supersedes,
        });
        let stored = output.draft.finish(file)?;
        self.finished.push(Table {
            meta,
            stored,
            dictionary,
            filter: Some(Arc::new(whole.into())),
            index: None,
            spaces: table.spaces.into_iter().collect(),
        });
        Ok(())
    }

    /// Ends the open table, and returns those finished since the last cut, synced.
    /// The next version must have a new key.
    pub fn cut(&mut self) -> Result<Vec<Table>> {
        self.finish_table(false)?;
        Ok(std::mem::take(&mut self.finished))
    }
}
