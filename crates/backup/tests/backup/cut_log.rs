//! A log of random rows in memory, which can be cut.

use std::sync::Arc;

use daybook_archive::Log;
use daybook_backup::{BackupError, Source};
use daybook_disk::SimDisk;
use daybook_evidence::{LogCopy, Replay};
use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::{BaseIndex, Cut, Leaves, LoggedCut};
use daybook_format::{
    BatchBuilder, Body, ClusterId, Hash, Header, Kind, Label, Op, Position, Term, Timestamp, Tip,
    Write, key,
};
use daybook_proof::{Checkpoint, Entries, EntriesError, Frontier, Name, NoteKey, PublicKeys};
use daybook_store::{BaseSizes, BaseWriter};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::made::CLUSTER;

const ENTRIES_PER_READ: u64 = 7;

#[derive(Clone, Debug, PartialEq)]
pub struct Base {
    pub index: BaseIndex,
    pub pieces: Vec<Vec<u8>>,
}

impl Base {
    /// From a replay of this copy.
    pub fn of(log: &dyn LogCopy, cut: Position) -> Self {
        let view = Replay::run(log, cut, Arc::new(SimDisk::new(0))).unwrap().view;
        let sizes = BaseSizes { piece_bytes: 80, ..BaseSizes::default() };
        let mut writer = BaseWriter::new(view, sizes).unwrap();
        let pieces = std::iter::from_fn(|| writer.next_piece().unwrap()).collect();
        Self { index: writer.finish().unwrap(), pieces }
    }
}

/// As a [`LogCopy`] it has every entry, and no cut. As a [`Log`] it is a cluster's.
pub struct CutLog {
    pub random: StdRng,
    key: NoteKey,
    keys: PublicKeys,
    entries: Vec<Vec<u8>>,
    tips: Vec<Tip>,
    /// At each size.
    pub checkpoints: Vec<Checkpoint>,
    edge: Frontier,
    pub cut: Option<LoggedCut>,
    /// `None` if the cluster cannot give it.
    pub base: Option<Base>,
    /// Whether the cluster gives leaves up to the cut, or still has the entries.
    pub is_hollow: bool,
}

impl CutLog {
    pub fn new(signing_seed: [u8; 32], seed: u64) -> Self {
        let (key, mut keys) =
            (NoteKey::new(Name::of_log(CLUSTER), signing_seed), PublicKeys::default());
        keys.add(key.name().clone(), key.public_key());
        let (entries, checkpoints, edge, cut, base, is_hollow) = Default::default();
        let (random, tips) = (StdRng::seed_from_u64(seed), vec![Tip::ORIGIN]);
        Self { random, key, keys, entries, tips, checkpoints, edge, cut, base, is_hollow }
    }

    pub fn tip_at(&self, position: Position) -> Tip {
        self.tips[position.get() as usize]
    }

    pub fn any_position(&mut self, first: Position, last: Position) -> Position {
        Position::new(self.random.random_range(first.get()..=last.get()))
    }

    fn append(&mut self, write: Write<'_>) {
        let (position, mut bytes) = (self.last().next(), Vec::new());
        let (term, time) = (Term(1 + position.get() / 50), Timestamp(position.get() as i64));
        Header { position, term, time, kind: Kind::Mark }.encode(&mut bytes);
        let reason = &format!("reason {position}");
        Body::encode(Label { actor: "nurse", reason, ..Label::default() }, [write], &mut bytes);
        self.tips.push(self.tip_at(self.last()).extend(&bytes));
        self.edge.push(Hash::leaf(&bytes), |_, _| {});
        let origin = Name::of_log(CLUSTER).origin;
        self.checkpoints.push(Checkpoint { origin, size: position, root: self.edge.root() });
        self.entries.push(bytes);
    }

    pub fn append_random(&mut self, count: u64) {
        for _ in 0..count {
            let op = [Op::Insert, Op::Update, Op::Delete][self.random.random_range(0..3)];
            let key = &[0, 0, 1, 0, self.random.random_range(0..40)];
            let value = format!("row of {}", self.last().next());
            self.append(Write { op, key, value: value.as_bytes() });
        }
    }

    /// Moves the horizon to the base, and commits its cut.
    pub fn commit_cut(&mut self, base: Base) -> LoggedCut {
        let cut = base.index.cut();
        let horizon = &key::horizon_value(cut.position());
        self.append(Write { op: Op::Update, key: key::HORIZON, value: horizon });
        self.append(Write { op: Op::Update, key: Cut::KEY, value: &cut.value(CLUSTER) });
        self.base = Some(base);
        *self.cut.insert(LoggedCut { cluster: CLUSTER, cut, entry: self.last() })
    }
}

impl Entries for CutLog {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let (last, mut batch) = (last.min(after.plus(ENTRIES_PER_READ)), BatchBuilder::default());
        self.entries[after.get() as usize..last.get() as usize]
            .iter()
            .for_each(|it| batch.push(it));
        Ok(Stretch {
            before: self.tip_at(after),
            entries: batch.finish(),
            after: self.tip_at(last),
        })
    }
}

impl LogCopy for CutLog {
    fn last(&self) -> Position {
        Position::new(self.entries.len() as u64)
    }

    fn check_files(&self) -> Result<(), EntriesError> {
        Ok(())
    }
}

impl Source for CutLog {
    fn commit_point(&self) -> Result<Position, BackupError> {
        Ok(self.last())
    }
}

impl Log for CutLog {
    fn cluster(&self) -> ClusterId {
        CLUSTER
    }

    fn keys(&self) -> &PublicKeys {
        &self.keys
    }

    async fn entries(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let cut = LoggedCut::reach(self.cut.filter(|_| self.is_hollow));
        if after >= cut || after == last {
            return self.read(after, last);
        }
        if after == Position::ORIGIN {
            return self.read(after, after.next());
        }
        let Stretch { before, entries, after } = self.read(after, last.min(cut))?;
        let hashes = entries.entries().flatten().map(Hash::leaf).collect();
        Err(EntriesError::Destroyed(Leaves { before, hashes, after }.into()))
    }

    fn cut(&self) -> Option<LoggedCut> {
        self.cut
    }

    async fn base_piece(&self, cut: &Cut, number: u64) -> Result<Vec<u8>, EntriesError> {
        let base = self.base.as_ref().filter(|it| it.index.cut() == *cut);
        let base = base.ok_or_else(|| EntriesError::no_base(cut))?;
        Ok(match number.checked_sub(1) {
            None => base.index.encode(),
            Some(place) => base.pieces[place as usize].clone(),
        })
    }

    async fn checkpoint(&self, size: Position, _: Hash) -> Result<String, EntriesError> {
        Ok(Checkpoint::sign(&self.key, size, self.checkpoints[size.get() as usize - 1].root))
    }
}
