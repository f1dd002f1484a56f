//! A committed log in memory.

use std::cell::Cell;

use daybook_archive::Log;
use daybook_format::protocol::Stretch;
use daybook_format::{
    BatchBuilder, Body, ClusterId, Hash, Header, Kind, Label, Position, Term, Timestamp, Tip,
};
use daybook_proof::{Checkpoint, EntriesError, Frontier, Name, NoteKey, PublicKeys};

use crate::bucket::give_way;

pub const CLUSTER: ClusterId = ClusterId([1; 16]);
pub const LENGTH: u64 = 120;

pub struct MadeLog {
    key: NoteKey,
    keys: PublicKeys,
    entries: Vec<Vec<u8>>,
    pub tips: Vec<Tip>,
    pub commit: Cell<u64>,
    /// It no longer has the entries up to here.
    pub floor: Cell<u64>,
}

impl MadeLog {
    /// Logs with different `reason`s are different histories.
    pub fn new(reason: &str) -> Self {
        let entry = |position| {
            let (position, time) = (Position::new(position), Timestamp(position as i64));
            let mut bytes = Vec::new();
            Header { position, term: Term(1), time, kind: Kind::Mark }.encode(&mut bytes);
            Body::encode(Label { reason, ..Label::default() }, [], &mut bytes);
            bytes
        };
        let entries: Vec<_> = (1..=LENGTH).map(entry).collect();
        let mut tips = vec![Tip::ORIGIN];
        entries.iter().for_each(|entry| tips.push(tips[tips.len() - 1].extend(entry)));
        let (key, mut keys) = (NoteKey::new(Name::of_log(CLUSTER), [7; 32]), PublicKeys::default());
        keys.add(key.name().clone(), key.public_key());
        Self { key, keys, entries, tips, commit: Cell::new(1), floor: Cell::new(0) }
    }
}

impl Log for MadeLog {
    fn cluster(&self) -> ClusterId {
        CLUSTER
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
        self.entries[start..end].iter().for_each(|entry| batch.push(entry));
        Ok(Stretch { before: self.tips[start], entries: batch.finish(), after: self.tips[end] })
    }

    async fn checkpoint(&self, size: Position, _: Hash) -> Result<String, EntriesError> {
        give_way().await;
        let leaves: Vec<_> =
            self.entries[..size.get() as usize].iter().map(|it| Hash::leaf(it)).collect();
        let mut edge = Frontier::default();
        leaves.into_iter().for_each(|leaf| edge.push(leaf, |_, _| {}));
        Ok(Checkpoint::sign(&self.key, size, edge.root()))
    }
}
