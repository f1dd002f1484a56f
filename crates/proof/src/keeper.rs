//! What a log replica does with its tree: it signs only a root that another computation shares.
//!
//! Checksums do not catch a hash that went wrong in memory, and every later root inherits it. So
//! one tree's word is never enough. Where no other replica can settle a root, a *twin* does: a
//! second tree, made from the entries, that shares no hash with the first.

use std::sync::Arc;

use daybook_disk::Disk;
use daybook_format::probe::{planted, reached};
use daybook_format::protocol::{Answer, Claim, Query};
use daybook_format::{Hash, Position};
use serde::{Deserialize, Serialize};

use crate::{Checkpoint, Entries, NoteKey, Tree, TreeError, TreeFileError, TreeFiles};

/// A tree that is further behind a question than this many entries leaves it to other replicas.
const NEAR: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeStatus {
    pub size: Position,
    /// The largest size at which another computation has had its root, since it was last made.
    pub agreed_size: Position,
    /// Its size when it was last found wrong, if it has been since the process started.
    pub wrong_size: Option<Position>,
    /// How many times hashes were computed again.
    pub repairs: u64,
}

pub struct Keeper {
    tree: Tree,
    /// Invariant: a lone replica always has one. Any other has one only during a dispute.
    twin: Option<Tree>,
    twin_files: TreeFiles,
    /// The twin is kept until a root of this size or more is agreed.
    disputed_size: Position,
    is_lone: bool,
    key: NoteKey,
    agreed_size: Position,
    wrong_size: Option<Position>,
    has_failed_to_save: bool,
}

impl Keeper {
    /// `replicas` is how many the cluster has.
    pub fn open(disk: Arc<dyn Disk>, key: NoteKey, replicas: usize) -> Self {
        let (twin_files, is_lone) = (TreeFiles::of_twin(disk.clone()), replicas == 1);
        if !is_lone {
            twin_files.remove();
        }
        Self {
            tree: Tree::open(disk),
            twin: is_lone.then(|| Tree::from_files(twin_files.clone())),
            twin_files,
            disputed_size: Position::ORIGIN,
            is_lone,
            key,
            agreed_size: Position::ORIGIN,
            wrong_size: None,
            has_failed_to_save: false,
        }
    }

    pub fn status(&self) -> TreeStatus {
        let (size, agreed_size, wrong_size) = (self.tree.size(), self.agreed_size, self.wrong_size);
        TreeStatus { size, agreed_size, wrong_size, repairs: self.tree.mended() }
    }

    fn trees(&mut self) -> impl Iterator<Item = &mut Tree> {
        std::iter::once(&mut self.tree).chain(&mut self.twin)
    }

    /// Takes in one read's worth of the committed entries up to `last`. Returns whether there is
    /// more to take.
    pub fn grow(&mut self, log: &dyn Entries, last: Position) -> Result<bool, TreeError> {
        let is_behind = |tree: &&mut Tree| tree.size() < last;
        self.noting(|it| it.trees().filter(is_behind).try_for_each(|tree| tree.grow(log, last)))?;
        Ok(self.trees().any(|tree| tree.size() < last))
    }

    /// `last` is the end of a confirmed replica's log. A tree that was saved past it is another
    /// log's. It has signed nothing, so it is not noted as wrong.
    pub fn check_end(&mut self, last: Position) -> Result<(), TreeError> {
        self.trees().try_for_each(|tree| tree.check_end(last))
    }

    pub fn scrub(&mut self, log: &dyn Entries) -> Result<(), TreeError> {
        self.noting(|it| it.trees().try_for_each(|tree| tree.scrub(log)))
    }

    /// A saved tree is never ahead of the saved log, which reaches `durable`. So one that is
    /// shows lost entries.
    pub fn save(&mut self, durable: Position) -> Result<(), TreeFileError> {
        let may_save = |tree: &&mut Tree| (Position::new(1)..=durable).contains(&tree.size());
        let outcome = self.trees().filter(may_save).try_for_each(Tree::save);
        self.has_failed_to_save = outcome.is_err();
        outcome
    }

    /// How far the log may be trimmed, so that a restart needs no archive to sign. A tree that
    /// cannot be saved holds nothing back, since only trimming may give it the room.
    pub fn spared(&self) -> Position {
        if self.has_failed_to_save {
            return Position::UNCOMMITTED;
        }
        let lasting_twin = self.twin.iter().filter(|_| self.is_lone);
        lasting_twin.map(Tree::saved).fold(self.tree.saved(), Position::min)
    }

    pub fn answer(&mut self, log: &dyn Entries, query: &Query) -> Result<Answer, TreeError> {
        self.noting(|it| match *query {
            Query::Entries { .. } | Query::Cut | Query::Base { .. } | Query::Feeds { .. } => {
                Ok(Answer::Unavailable)
            }
            Query::Root { size, is_disputed } => it.root(log, size, is_disputed),
            Query::Prove { size, root, claim } => {
                if reach(&mut it.tree, log, size)?.root(log, size)? != root {
                    reached("tree-outvoted");
                    return Err(it.tree.start_again(TreeError::Disagrees(size)));
                }
                it.agreed(size);
                it.prove(log, (size, root), claim)
            }
        })
    }

    fn root(
        &mut self,
        log: &dyn Entries,
        size: Position,
        is_disputed: bool,
    ) -> Result<Answer, TreeError> {
        let root = reach(&mut self.tree, log, size)?.root(log, size)?;
        if is_disputed && self.twin.is_none() {
            reached("tree-twin-started");
            (self.twin, self.disputed_size) = (Some(Tree::empty(self.twin_files.clone())), size);
        }
        let twins_root = match &mut self.twin {
            Some(twin) if size.since(twin.size()) <= NEAR => {
                Some(reach(twin, log, size)?.root(log, size)?)
            }
            _ => None,
        };
        if twins_root.is_some_and(|theirs| theirs != root) {
            reached("tree-differs-from-twin");
            self.twin_files.remove();
            self.twin = self.is_lone.then(|| Tree::empty(self.twin_files.clone()));
            return Err(self.tree.start_again(TreeError::Disagrees(size)));
        }
        let is_confirmed = twins_root.is_some() || planted("one-tree-is-enough");
        Ok(Answer::Root { root, is_confirmed })
    }

    fn agreed(&mut self, size: Position) {
        self.agreed_size = self.agreed_size.max(size);
        if size >= self.disputed_size && !self.is_lone && self.twin.take().is_some() {
            self.twin_files.remove();
        }
    }

    /// The root at `size` has been agreed.
    fn prove(
        &mut self,
        log: &dyn Entries,
        (size, root): (Position, Hash),
        claim: Claim,
    ) -> Result<Answer, TreeError> {
        let tree = &mut self.tree;
        Ok(match claim {
            Claim::Checkpoint => Answer::Checkpoint(Checkpoint::sign(&self.key, size, root)),
            Claim::Inclusion(position) => Answer::Proof {
                hashes: tree.inclusion_proof(log, position, size)?,
                subject: tree.leaf(log, position)?,
            },
            Claim::Consistency(old_size) => Answer::Proof {
                hashes: tree.consistency_proof(log, old_size, size)?,
                subject: tree.root(log, old_size)?,
            },
        })
    }

    /// Does some work, and notes it if a tree has to start again.
    fn noting<T>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T, TreeError>,
    ) -> Result<T, TreeError> {
        let size = self.tree.size();
        let outcome = work(self);
        if outcome.as_ref().is_err_and(TreeError::starts_again) {
            self.wrong_size = Some(size.max(self.wrong_size.unwrap_or_default()));
            self.agreed_size = self.agreed_size.min(self.tree.size());
        }
        outcome
    }
}

fn reach<'t>(
    tree: &'t mut Tree,
    log: &dyn Entries,
    size: Position,
) -> Result<&'t mut Tree, TreeError> {
    while (1..=NEAR).contains(&size.since(tree.size())) {
        tree.grow(log, size)?;
    }
    Ok(tree)
}
