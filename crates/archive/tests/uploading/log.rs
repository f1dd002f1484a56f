//! A committed log in memory.

use std::cell::{Cell, RefCell};

use daybook_archive::Log;
use daybook_format::protocol::Stretch;
use daybook_format::{
    BatchBuilder, Body, ClusterId, Hash, Header, Kind, Label, Op, Position, Term, Timestamp, Tip,
    Write,
};
use daybook_proof::{Checkpoint, EntriesError, Frontier, Name, NoteKey, PublicKeys};

use crate::bucket::give_way;

pub const CLUSTER: ClusterId = ClusterId([1; 16]);
pub const LENGTH: u64 = 120;

pub struct MadeLog {
    pub cluster: ClusterId,
    key: NoteKey,
    keys: PublicKeys,
    reason: &'static str,
    /// Each with the tip after it. Those past the commit point are waiting.
    entries: RefCell<Vec<(Vec<u8>, Tip)>>,
    pub commit: Cell<u64>,
    /// It no longer has the entries up to here.
    pub floor: Cell<u64>,
}

impl MadeLog {
    /// Logs with different `reason`s are different histories.
    pub fn new(reason: &'static str) -> Self {
        let (key, mut keys) = (NoteKey::new(Name::of_log(CLUSTER), [7; 32]), PublicKeys::default());
        keys.add(key.name().clone(), key.public_key());
        let (entries, commit, floor) = Default::default();
        let log = Self { cluster: CLUSTER, key, keys, reason, entries, commit, floor };
        (0..LENGTH).for_each(|_| _ = log.append(None));
        log.commit.set(1);
        log
    }

    pub fn copy(&self) -> Self {
        Self {
            entries: self.entries.clone(),
            commit: self.commit.clone(),
            ..Self::new(self.reason)
        }
    }

    pub fn tip(&self, position: u64) -> Tip {
        self.entries.borrow()[..position as usize].last().map_or(Tip::ORIGIN, |it| it.1)
    }

    /// Commits an entry, which may write a key, in place of those that were waiting.
    pub fn append(&self, write: Option<(&[u8], &[u8])>) -> Position {
        let before = self.tip(self.commit.get());
        let (position, mut bytes) = (before.position.next(), Vec::new());
        let time = Timestamp(position.get() as i64);
        Header { position, term: Term(1), time, kind: Kind::Mark }.encode(&mut bytes);
        let write = write.map(|(key, value)| Write { op: Op::Update, key, value });
        Body::encode(Label { reason: self.reason, ..Label::default() }, write, &mut bytes);
        let (mut entries, tip) = (self.entries.borrow_mut(), before.extend(&bytes));
        entries.truncate(before.position.get() as usize);
        entries.push((bytes, tip));
        self.commit.set(position.get());
        position
    }
}

impl Log for MadeLog {
    fn cluster(&self) -> ClusterId {
        self.cluster
    }

    fn keys(&self) -> &PublicKeys {
        &self.keys
    }

    async fn entries(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        give_way().await;
        if last.get() > self.commit.get() || after.get() < self.floor.get() {
            return Err(EntriesError::Unreadable("it lacks them".into()));
        }
        let (start, end) = (after.get() as usize, last.get().min(after.get() + 7) as usize);
        let mut batch = BatchBuilder::default();
        self.entries.borrow()[start..end].iter().for_each(|entry| batch.push(&entry.0));
        Ok(Stretch {
            before: self.tip(after.get()),
            entries: batch.finish(),
            after: self.tip(end as u64),
        })
    }

    async fn checkpoint(&self, size: Position, _: Hash) -> Result<String, EntriesError> {
        give_way().await;
        let leaves: Vec<_> = self.entries.borrow()[..size.get() as usize]
            .iter()
            .map(|it| Hash::leaf(&it.0))
            .collect();
        let mut edge = Frontier::default();
        leaves.into_iter().for_each(|leaf| edge.push(leaf, |_, _| {}));
        Ok(Checkpoint::sign(&self.key, size, edge.root()))
    }
}
