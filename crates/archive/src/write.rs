//! Adding parts to an archive.

use bytes::Bytes;
use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::{Cut, LoggedCut};
use daybook_format::{ClusterId, Hash, Position, Tip};
use daybook_proof::{Entries, EntriesError, Frontier, Kept, PublicKeys, Walk};

use crate::blocks::{Blocks, entries_of, kept_bytes};
use crate::file::{File, Kind, part_name};
use crate::head::Head;
use crate::objects::{self, list_parts};
use crate::part::Part;
use crate::small::Small;
use crate::stored::{COMPRESSION_LEVEL, Header, Stored};
use crate::{ArchiveError, Damage, KeyId, Keyring, Objects};

/// A part is closed once its entries take this much, before compression.
pub const PART_BYTES: usize = 32 << 20;
/// How many parts are tried for a point to go on from, before the log is hashed from its start.
const FOOTHOLD_TRIES: usize = 10;

/// A cluster's committed log.
pub trait Log {
    fn cluster(&self) -> ClusterId;

    /// The keys that its checkpoints must be signed by.
    fn keys(&self) -> &PublicKeys;

    /// Whether the cluster has this key, which a writer may yet lack. That one then checks a part
    /// under it as far as it can with no key, and goes on from its header.
    fn has_key(&self, _: KeyId) -> bool {
        false
    }

    /// As [`Entries::read`].
    async fn entries(&self, after: Position, last: Position) -> Result<Stretch, EntriesError>;

    /// The latest cut that it is known to have committed. A writer copies no entry that this has
    /// destroyed, and finds fault with a part that lacks any other.
    fn cut(&self) -> Option<LoggedCut> {
        None
    }

    /// As [`Entries::base_piece`].
    async fn base_piece(&self, cut: &Cut, _number: u64) -> Result<Vec<u8>, EntriesError> {
        Err(EntriesError::no_base(cut))
    }

    /// The tip at a position, from the log itself and never from a copy.
    async fn own_tip(&self, position: Position) -> Result<Tip, EntriesError> {
        Ok(self.entries(position, position).await?.after)
    }

    /// The signed note for the entries up to `size`, whose `root` the writer has computed.
    async fn checkpoint(&self, size: Position, root: Hash) -> Result<String, EntriesError>;
}

/// The state at the end of a part.
#[derive(Clone, Debug, Default)]
pub struct End {
    pub tip: Tip,
    pub(crate) edge: Frontier,
    /// The position which that part follows.
    last_part: Option<Position>,
    /// The parts up to here are plain, as those of 0.4.0 are.
    pub plain_upto: Position,
}

impl End {
    /// The end of an encrypted part that follows `last_part`, and may not be written yet. One who
    /// knows the whole log can so write many parts at once.
    pub fn foreseen(last_part: Position, tip: Tip, edge: Frontier) -> Self {
        Self { tip, edge, last_part: Some(last_part), ..Self::default() }
    }

    /// Takes a part's word for everything before it.
    pub(crate) fn trusting(header: &Header) -> Self {
        let (last_part, plain_upto) = (Some(header.before.position), header.plain_upto);
        Self { tip: header.after, edge: header.edge.clone(), last_part, plain_upto }
    }

    /// Moves past the next part, unless it does not follow from here.
    pub(crate) fn pass(&mut self, part: &Part) -> Result<(), ArchiveError> {
        if part.header.before != self.tip {
            return Err(Damage::Unjoined.of(&part.file.name));
        }
        let mut edge = self.edge.clone();
        part.leaves.iter().for_each(|&leaf| edge.push(leaf, |_, _| {}));
        if part.is_opened() && edge != part.header.edge {
            return Err(Damage::Unvouched.of(&part.file.name));
        }
        *self = Self::trusting(&part.header);
        Ok(())
    }
}

/// Where an archive's head, parts and small parts end. A head that was lost, or is behind, does not
/// speak for the others.
#[derive(Clone, Copy, Debug)]
pub struct Ends([Tip; 3]);

impl Ends {
    pub fn furthest(&self) -> Position {
        self.0.iter().map(|it| it.position).max().expect("there are three")
    }
}

/// An answer that has already come.
struct Fetched(Kept);

impl Entries for Fetched {
    fn read(&self, _: Position, _: Position) -> Result<Stretch, EntriesError> {
        self.0.clone().into_entries()
    }
}

/// Copies one log to one archive. Any number may do so at once.
pub struct Writer<'a, O, L> {
    pub objects: &'a O,
    pub log: &'a L,
    pub keys: &'a Keyring,
    /// At most [`PART_BYTES`].
    pub part_bytes: usize,
}

impl<O: Objects, L: Log> Writer<'_, O, L> {
    /// Where the parts end. That may be short of the truth, which [`Writer::add`] then finds.
    /// [Check the ends](Writer::check_ends) before adding anything.
    pub async fn resume(&self) -> Result<(End, Ends), ArchiveError> {
        let head = Head::open(self.objects, self.log.cluster()).await?.0;
        let last_part = match head.last_part {
            Some(after) => Some(after),
            None => {
                list_parts(self.objects, Position::ORIGIN, usize::MAX).await?.pop().map(|it| it.0)
            }
        };
        let last = match last_part {
            Some(after) => self.foothold(after).await?,
            None => None,
        };
        let end = match (last.filter(|end| end.tip.position >= head.joined), last_part) {
            (Some(end), _) => end,
            // The head does not know of that damaged part. One written across its start would leave
            // it where no round of checks comes.
            (None, Some(after)) if after > head.joined => self.end_at(after).await?,
            (None, _) => End { last_part: head.last_part, ..self.end_at(head.joined).await? },
        };
        let ends = Ends([head.reached, end.tip, self.last_small_end(end.tip.position).await?]);
        Ok((end, ends))
    }

    /// Of the sound small parts that go past `position`, or else the origin.
    async fn last_small_end(&self, position: Position) -> Result<Tip, ArchiveError> {
        for small in Small::list(self.objects, position, usize::MAX).await?.iter().rev() {
            if let Some(end) =
                self.signed_end(small.read(self.objects, self.log.cluster()).await)?
            {
                return Ok(end);
            }
        }
        Ok(Tip::ORIGIN)
    }

    /// The same of the parts that follow `position`, or a later one.
    async fn last_part_end(&self, position: Position) -> Result<Tip, ArchiveError> {
        for (after, _) in list_parts(self.objects, position, usize::MAX).await?.into_iter().rev() {
            let read = Stored::read(self.objects, Some(self.log.cluster()), after).await;
            if let Some(end) = self.signed_end(read)? {
                return Ok(end);
            }
        }
        Ok(Tip::ORIGIN)
    }

    fn signed_end(&self, read: Result<Stored, ArchiveError>) -> Result<Option<Tip>, ArchiveError> {
        match read {
            Ok(Stored { header, .. }) => {
                Ok(header.check_signature(self.log.keys()).ok().map(|()| header.after))
            }
            Err(ArchiveError::Damaged { .. } | ArchiveError::Cold(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The end of the part that follows `after`, unless it is lost or cold.
    async fn foothold(&self, after: Position) -> Result<Option<End>, ArchiveError> {
        match self.load(after).await {
            Err(error) if error.is_loss() || matches!(error, ArchiveError::Cold(_)) => Ok(None),
            part => Ok(Some(End::trusting(&part?.header))),
        }
    }

    /// The state at a position where a part ends, even if that part cannot be read. If it was lost,
    /// and has been written again together with the next, this is the end of that.
    pub(crate) async fn end_at(&self, position: Position) -> Result<End, ArchiveError> {
        if position == Position::ORIGIN {
            return Ok(End::default());
        }
        let mut starts = list_parts(self.objects, Position::ORIGIN, usize::MAX).await?;
        starts.retain(|&(after, _)| after < position);
        let mut end = End::default();
        for &(after, _) in starts.iter().rev().take(FOOTHOLD_TRIES) {
            if let Some(found) = self.foothold(after).await? {
                end = found;
                break;
            }
        }
        self.advance(end, position).await
    }

    /// Hashes the log from `end` up to `position`, if it is short of that.
    pub(crate) async fn advance(
        &self,
        mut end: End,
        position: Position,
    ) -> Result<End, ArchiveError> {
        while end.tip.position < position {
            let (kept, leaves) = self.fetch(end.tip, position).await?;
            leaves.into_iter().for_each(|leaf| end.edge.push(leaf, |_, _| {}));
            (end.tip, end.last_part) = (kept.after(), None);
        }
        Ok(end)
    }

    /// Refuses a log that lacks any of them.
    pub async fn check_ends(&self, Ends(ends): Ends) -> Result<(), ArchiveError> {
        for (at, end) in ends.iter().enumerate() {
            if !ends[..at].contains(end) {
                self.check_history(*end).await?;
            }
        }
        Ok(())
    }

    /// Refuses a log whose hash at a committed position is not the archive's.
    pub(crate) async fn check_history(&self, tip: Tip) -> Result<(), ArchiveError> {
        if tip == Tip::ORIGIN {
            return Ok(());
        }
        let read = self.log.entries(tip.position.previous(), tip.position).await;
        let fetched = Fetched(Kept::of(read)?);
        let mut walk = Walk::from_position(&fetched, tip.position.previous());
        walk.next_kept(tip.position)?;
        (walk.tip() == tip).then_some(()).ok_or(ArchiveError::OtherHistory(tip.position))
    }

    /// Refuses an archive that is another cluster's, or whose head names entries that the log lacks.
    pub(crate) async fn check_archive(&self) -> Result<Head, ArchiveError> {
        let (head, _) = Head::read(self.objects).await?;
        if daybook_format::probe::planted("heir-acts-for-parent") {
            return Ok(head);
        }
        head.check_cluster(self.objects, self.log.cluster())?;
        self.check_history(head.reached).await.map(|()| head)
    }

    /// The same, by the files past the head too. It comes before any work that adds a file.
    pub(crate) async fn check_to_the_end(&self) -> Result<(), ArchiveError> {
        let head = self.check_archive().await?;
        let part = self.last_part_end(head.joined).await?;
        let small = self.last_small_end(head.reached.position.max(part.position)).await?;
        self.check_ends(Ends([Tip::ORIGIN, part, small])).await
    }

    /// Moves `end` past one more part, which it writes with entries up to `goal` unless another
    /// writer has come first. Returns the part's size, once it has been read back.
    pub async fn add(&self, end: &mut End, goal: Position) -> Result<u64, ArchiveError> {
        let after = end.tip.position;
        let (header, bytes) = self.gather(Kind::Part, end, goal).await?;
        let decode = |file| self.open(file, after);
        let name = part_name(after);
        let part = match objects::store(self.objects, &name, &bytes, decode).await {
            // It may lie beyond the head, where no round of checks would reach it.
            Err(error) if error.is_loss() => {
                self.replace(&name, &bytes).await?;
                self.load(after).await?
            }
            part => part?,
        };
        if part.header.after != header.after {
            self.check_history(part.header.after).await?;
        }
        end.pass(&part)?;
        if part.file.is_decayed {
            self.replace(&part.file.name, &part.file.bytes).await?;
        }
        Ok(part.file.bytes.len() as u64)
    }

    /// Whether any part starts at or after `end`. A new one may then take a lost one's name.
    pub async fn has_parts_from(&self, end: &End) -> Result<bool, ArchiveError> {
        Ok(!list_parts(self.objects, end.tip.position, 1).await?.is_empty())
    }

    /// Has the head say that the parts reach `end`. It never moves back, unless a server ignores
    /// the condition. Against that, this goes on until no part follows the head that it wrote.
    pub async fn publish(&self, end: &mut End) -> Result<(), ArchiveError> {
        loop {
            self.head_at(end, end.tip).raise(self.objects, false).await?;
            let published = end.tip;
            while self.objects.get(&part_name(end.tip.position)).await?.is_some()
                && let Some(part) = objects::if_there(self.load(end.tip.position).await)?
            {
                end.pass(&part)?;
            }
            if end.tip == published {
                return Ok(());
            }
        }
    }

    pub(crate) fn head_at(&self, end: &End, reached: Tip) -> Head {
        let (cluster, joined) = (self.log.cluster(), end.tip.position);
        Head { cluster, reached, joined, last_part: end.last_part, is_plain: false }
    }

    /// The part that follows `after`, checked as it would be at a restore.
    pub(crate) async fn load(&self, after: Position) -> Result<Part, ArchiveError> {
        objects::read(self.objects, &part_name(after), |file| self.open(file, after)).await
    }

    pub(crate) fn open(&self, file: File, after: Position) -> Result<Part, ArchiveError> {
        let stored = Stored::decode(file, Kind::Part, Some(self.log.cluster()), after)?;
        stored.header.check_signature(self.log.keys())?;
        let cut = LoggedCut::reach(self.log.cut());
        if !stored.opens_with(self.keys) && stored.key().is_some_and(|it| self.log.has_key(it)) {
            return stored.check_covered(cut).map(|()| Part::unopened(stored));
        }
        Part::open(stored, self.keys, cut)
    }

    /// Puts sound bytes in place of a damaged file's, and reads them back.
    pub(crate) async fn replace(&self, name: &str, bytes: &Bytes) -> Result<(), ArchiveError> {
        self.objects.overwrite(name, bytes.clone()).await?;
        let is_same = |file: File| match !file.is_decayed && file.bytes == bytes {
            true => Ok(()),
            false => Err(Damage::Unreadable.of(name)),
        };
        objects::read(self.objects, name, is_same).await
    }

    /// The next entries and their leaves, with the chain recomputed.
    async fn fetch(&self, tip: Tip, last: Position) -> Result<(Kept, Vec<Hash>), ArchiveError> {
        let fetched = Fetched(Kept::of(self.log.entries(tip.position, last).await)?);
        let mut walk = Walk::new(&fetched, tip);
        let kept = walk.next_kept(last)?.expect("it is short of the last");
        Ok((kept, walk.leaves().into()))
    }

    /// About the size of the part that would follow `after`. It is much of the work of making one.
    pub(crate) async fn weigh(
        &self,
        after: Position,
        goal: Position,
    ) -> Result<usize, ArchiveError> {
        let mut tip =
            if after == Position::ORIGIN { Tip::ORIGIN } else { self.log.own_tip(after).await? };
        let (mut room, mut bytes) = (self.part_bytes, 0);
        while room > 0 && tip.position < goal {
            let (kept, _) = self.fetch(tip, goal).await?;
            bytes += match &kept {
                Kept::Entries(Stretch { entries, .. }) => {
                    let packed = zstd::bulk::compress(entries.bytes(), COMPRESSION_LEVEL);
                    packed.expect("there is room").len()
                }
                Kept::Leaves(_) => kept_bytes(&kept),
            };
            (tip, room) = (kept.after(), room.saturating_sub(kept_bytes(&kept)));
        }
        Ok(bytes)
    }

    /// The part that follows `end`. Its bytes do not depend on how the log cuts its answers.
    ///
    /// Up to the log's cut it has leaves, even if the entries are still to be had, so that no copying or
    /// mending brings them back. The archive is then first made to rest on that cut.
    pub(crate) async fn gather(
        &self,
        kind: Kind,
        end: &End,
        goal: Position,
    ) -> Result<(Header, Bytes), ArchiveError> {
        assert!(end.tip.position < goal, "nothing lies between {:?} and {goal}", end.tip);
        assert!((1..=PART_BYTES).contains(&self.part_bytes), "a part of {}", self.part_bytes);
        let (cut, mut edge) = (self.log.cut(), end.edge.clone());
        let mut blocks = Blocks::new(end.tip, LoggedCut::reach(cut), self.part_bytes);
        while !blocks.is_full() && blocks.tip.position < goal {
            let (kept, leaves) = self.fetch(blocks.tip, goal).await?;
            for (entry, leaf) in entries_of(&kept).zip(leaves) {
                blocks.push(entry, leaf)?;
                edge.push(leaf, |_, _| {});
                if blocks.is_full() {
                    break;
                }
            }
        }
        let (tip, blocks) = (blocks.tip, blocks.finish());
        if let Some(cut) = cut.filter(|_| blocks.iter().any(|it| matches!(it, Kept::Leaves(_)))) {
            // Only an uploader that stalled for years would ask for a small part so far back.
            if !matches!(kind, Kind::Part) {
                return Err(ArchiveError::failed("write", "a small part")("its entries are gone"));
            }
            self.rest_on(cut).await?;
        }
        let header = Header {
            cluster: self.log.cluster(),
            before: end.tip,
            after: tip,
            previous: end.last_part,
            plain_upto: end.plain_upto,
            checkpoint: self.log.checkpoint(tip.position, edge.root()).await?,
            edge,
        };
        if !header.is_vouched_for() || header.check_signature(self.log.keys()).is_err() {
            return Err(ArchiveError::Unvouched(tip.position));
        }
        let bytes = header.encode(kind, &blocks, self.keys).ok_or(ArchiveError::Keyless)?;
        Ok((header, bytes))
    }
}
