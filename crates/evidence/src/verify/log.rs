//! One pass over a copy of the log. The checks that can name a single position come first.

use std::collections::VecDeque;

use daybook_format::excuse::Excuse;
use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::{Leaves, LoggedCut};
use daybook_format::{Entry, Hash, LogId, Position, Term, Timestamp, Tip};
use daybook_proof::{Checkpoint, EntriesError, Frontier, Kept, TreeFiles, Walk};
use daybook_value::{Context, Type, text};

use super::stored_tree::StoredTree;
use super::{Fault, Span};
use crate::{LogCopy, ReplayError};

/// What was kept elsewhere.
#[derive(Clone, Copy, Default)]
pub struct Against<'a> {
    pub checkpoints: &'a [Checkpoint],
    pub other: Option<&'a dyn LogCopy>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogFindings {
    pub tip: Tip,
    pub root: Hash,
    pub committed: Position,
    /// How far each of these vouched for the entries. The origin if there was none.
    pub stored_tree: Position,
    pub checkpointed: Position,
    pub compared: Position,
    /// How far the other copy has committed. Beyond `compared`, this one lags or was cut.
    pub other_committed: Position,
    /// The cut that it rests on. Of the entries up to there, it may have only the hashes.
    pub cut: Option<LoggedCut>,
    pub excuses: Vec<RecordedExcuse>,
}

/// An operator's statement that let the log go on without some replicas.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordedExcuse {
    pub position: Position,
    /// The entry's, in UTC.
    pub time: String,
    pub excused: Vec<LogId>,
    /// As [`Excuse::torn`].
    pub torn: Vec<LogId>,
    pub reason: String,
}

pub fn check_log(log: &dyn LogCopy, against: Against<'_>) -> Result<LogFindings, Fault> {
    let mut checkpoints: Vec<_> = against.checkpoints.iter().collect();
    checkpoints.sort_by_key(|checkpoint| checkpoint.size);
    if against.other.is_some_and(|other| other.committed() == Position::ORIGIN) {
        return Err(Fault::NothingToCompare);
    }
    let compared = against.other.map(|other| other.committed().min(log.committed()));
    let mut pass = Pass {
        log,
        cut: log.cut()?,
        tip: Tip::ORIGIN,
        latest: (Term::default(), Timestamp(i64::MIN)),
        edge: Frontier::default(),
        stored: log.tree().map(|files| StoredTree::open(files, log.floor())).transpose()?.flatten(),
        checkpoints: checkpoints.into(),
        checkpointed: Position::ORIGIN,
        other: against.other.map(|other| Walk::new(other, Tip::ORIGIN)),
        compared: compared.unwrap_or_default(),
        other_leaves: VecDeque::new(),
        excuses: Vec::new(),
    };
    pass.meet_checkpoints()?;
    while pass.tip.position < log.last() {
        match Kept::of(log.read(pass.tip.position, log.last()))? {
            Kept::Entries(stretch) => pass.take_stretch(&stretch)?,
            Kept::Leaves(leaves) => pass.take_leaves(&leaves)?,
        }
    }
    if let Some(cut) = pass.cut.filter(|it| it.entry > log.last()) {
        return Err(Fault::FalseCut(cut.entry));
    }
    log.check_files()?;

    let (last, stored_tree) = (log.last(), pass.stored.map_or(Tip::ORIGIN, |it| it.tip).position);
    if let Some(&&Checkpoint { size, .. }) = pass.checkpoints.back() {
        return Err(Fault::Cut { last, size, witness: "a checkpoint" });
    }
    if stored_tree > last {
        return Err(Fault::Cut { last, size: stored_tree, witness: "its own tree" });
    }
    let Pass { tip, cut, checkpointed, compared, excuses, .. } = pass;
    let (root, committed) = (pass.edge.root(), log.committed());
    let other_committed = against.other.map(LogCopy::committed).unwrap_or_default();
    Ok(LogFindings {
        tip,
        root,
        committed,
        stored_tree,
        checkpointed,
        compared,
        other_committed,
        cut,
        excuses,
    })
}

struct Pass<'a> {
    log: &'a dyn LogCopy,
    cut: Option<LoggedCut>,
    tip: Tip,
    latest: (Term, Timestamp),
    edge: Frontier,
    stored: Option<StoredTree>,
    /// Those still to come, smallest first.
    checkpoints: VecDeque<&'a Checkpoint>,
    checkpointed: Position,
    other: Option<Walk<'a>>,
    /// How far both copies are committed. Beyond it they may rightly differ.
    compared: Position,
    other_leaves: VecDeque<Hash>,
    excuses: Vec<RecordedExcuse>,
}

impl Pass<'_> {
    fn take_stretch(&mut self, stretch: &Stretch) -> Result<(), Fault> {
        if stretch.before != self.tip {
            return Err(EntriesError::Unjoined(self.tip.position).into());
        }
        for entry in stretch.entries.entries() {
            let position = self.tip.position.next();
            self.take(position, entry.map_err(|cause| Fault::Undecodable { position, cause })?)?;
        }
        if self.tip != stretch.after || stretch.entries.is_empty() {
            return Err(Fault::Unchained(narrow(self.log, stretch)));
        }
        Ok(())
    }

    fn take_leaves(&mut self, leaves: &Leaves) -> Result<(), Fault> {
        let (first, last) = (self.tip.position.next(), leaves.after.position);
        if leaves.before != self.tip {
            return Err(EntriesError::Unjoined(self.tip.position).into());
        }
        // No cut destroys the first entry.
        let reach = LoggedCut::reach(self.cut.filter(|_| self.tip != Tip::ORIGIN));
        if last > reach {
            return Err(Fault::Uncovered(first.max(reach.next())));
        }
        if !leaves.is_chained() {
            return Err(Fault::Unchained(Span { first, last: last.max(first) }));
        }
        leaves.hashes.iter().try_for_each(|&leaf| self.take_leaf(leaf))
    }

    fn take(&mut self, position: Position, entry: &[u8]) -> Result<(), Fault> {
        let undecodable = |cause| Fault::Undecodable { position, cause };
        let decoded = Entry::decode(entry).map_err(undecodable)?;
        if self
            .cut
            .is_some_and(|it| it.entry == position && Some(it) != LoggedCut::written_by(&decoded))
        {
            return Err(Fault::FalseCut(position));
        }
        let Entry { header, body } = decoded;
        if header.position != position {
            return Err(Fault::Misplaced { position, found: header.position });
        }
        if header.term < self.latest.0 || header.time < self.latest.1 {
            return Err(Fault::Backward(position));
        }
        if let Some(excuse) = Excuse::in_body(&body).map_err(undecodable)? {
            let time = text::to_string(Type::TIMESTAMPTZ, &header.time.into(), &Context::default());
            let (excused, reason) = (excuse.excused().collect(), body.label.reason.into());
            self.excuses.push(RecordedExcuse {
                position,
                time,
                excused,
                torn: excuse.torn,
                reason,
            });
        }
        self.latest = (header.term, header.time);
        self.take_leaf(Hash::leaf(entry))
    }

    fn take_leaf(&mut self, leaf: Hash) -> Result<(), Fault> {
        self.tip = self.tip.extend_leaf(leaf);
        if let Some(LoggedCut { cut, entry, .. }) = self.cut
            && cut.position() == self.tip.position
            && cut.tip != self.tip
        {
            return Err(Fault::FalseCut(entry));
        }
        self.compare(leaf)?;
        self.grow_tree(leaf)?;
        self.meet_checkpoints()
    }

    fn compare(&mut self, leaf: Hash) -> Result<(), Fault> {
        let Some(other) = self.other.as_mut().filter(|_| self.tip.position <= self.compared) else {
            return Ok(());
        };
        if self.other_leaves.is_empty() {
            other.next_kept(self.compared).map_err(Fault::OtherCopy)?;
            self.other_leaves.extend(other.leaves());
        }
        let is_same = self.other_leaves.pop_front() == Some(leaf);
        is_same.then_some(()).ok_or(Fault::Forked(self.tip.position))
    }

    fn grow_tree(&mut self, leaf: Hash) -> Result<(), Fault> {
        let Some(stored) = &mut self.stored else {
            self.edge.push(leaf, |_, _| {});
            return Ok(());
        };
        let mut outcome = stored.check_leaf(self.tip.position, leaf);
        self.edge.push(leaf, |id, hashes| {
            if outcome.is_ok() {
                outcome = stored.check_root(id, hashes);
            }
        });
        if outcome.is_ok() && stored.tip.position == self.tip.position && stored.tip != self.tip {
            let span = Span { first: self.tip.position, last: self.tip.position };
            return Err(Fault::Tree { span, file: TreeFiles::HEAD.into() });
        }
        outcome
    }

    fn meet_checkpoints(&mut self) -> Result<(), Fault> {
        let (first, last) = (self.checkpointed.next(), self.tip.position);
        while let Some(checkpoint) = self.checkpoints.pop_front_if(|next| next.size == last) {
            if checkpoint.root != self.edge.root() {
                ReplayError::require_committed(self.log, last)?;
                return Err(Fault::Checkpoint(Span { first: first.min(last), last }));
            }
            self.checkpointed = last;
        }
        Ok(())
    }
}

/// Cuts a stretch that fails its chain down to its shortest start that does.
fn narrow(log: &dyn LogCopy, stretch: &Stretch) -> Span {
    let first = stretch.before.position.next();
    let (mut sound, mut last) = (stretch.before.position, stretch.after.position.max(first));
    while sound.next() < last {
        let middle = sound.plus(last.since(sound) / 2);
        match Walk::new(log, stretch.before).next(middle) {
            Ok(_) => sound = middle,
            Err(_) => last = middle,
        }
    }
    Span { first, last }
}
