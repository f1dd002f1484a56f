//! Getting a checkpoint or a proof out of log replicas, of which any one may have a wrong tree.
//!
//! First they are asked for the root, until two computations give the same. Then they are told that
//! root, which is how a replica with another learns that it is wrong. What comes back is checked
//! against it.

use std::collections::BTreeMap;

use daybook_format::probe::reached;
use daybook_format::protocol::{Answer, Claim, Query};
use daybook_format::{Hash, LogId, Position};
use tlog_tiles::tlog;

use crate::Checkpoint;

/// Put [`Inquiry::query`] to every replica, and pass on their answers. Do so again after
/// [`Heard::Agreed`], and whenever all have answered or are taken for silent.
#[derive(Debug)]
pub struct Inquiry {
    size: Position,
    claim: Claim,
    /// Each replica's latest, and under `None` the asker's own.
    roots: BTreeMap<Option<LogId>, Hash>,
    agreed: Option<Hash>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Heard {
    Nothing,
    /// Two computations have this root, so the query has changed.
    Agreed(Hash),
    Evidence(Evidence),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// The signed note.
    Checkpoint(String),
    Proof(Vec<Hash>),
}

impl Inquiry {
    /// A position or an old size in `claim` must be from 1 to `size`.
    pub fn new(size: Position, claim: Claim) -> Self {
        Self { size, claim, roots: BTreeMap::new(), agreed: None }
    }

    /// Counts a root that the asker has computed from the entries.
    pub fn with_own_root(mut self, root: Hash) -> Self {
        self.roots.insert(None, root);
        self
    }

    pub fn query(&self) -> Query {
        let Self { size, claim, .. } = *self;
        match self.agreed {
            Some(root) => Query::Prove { size, root, claim },
            // No two are the same, or they would have been agreed.
            None => Query::Root { size, is_disputed: self.roots.len() > 1 },
        }
    }

    pub fn hear(&mut self, from: LogId, answer: Answer) -> Heard {
        let Some(agreed) = self.agreed else { return self.hear_root(from, &answer) };
        match answer {
            Answer::Checkpoint(note) if self.is_checkpoint(&note, agreed) => {
                Heard::Evidence(Evidence::Checkpoint(note))
            }
            Answer::Proof { subject, hashes } if self.is_proof(subject, &hashes, agreed) => {
                Heard::Evidence(Evidence::Proof(hashes))
            }
            Answer::Checkpoint(_) | Answer::Proof { .. } => {
                reached("false-evidence-dropped");
                Heard::Nothing
            }
            _ => Heard::Nothing,
        }
    }

    fn hear_root(&mut self, from: LogId, answer: &Answer) -> Heard {
        let Answer::Root { root, is_confirmed } = *answer else { return Heard::Nothing };
        self.roots.insert(Some(from), root);
        if !is_confirmed && self.roots.values().filter(|&&it| it == root).count() < 2 {
            return Heard::Nothing;
        }
        self.agreed = Some(root);
        Heard::Agreed(root)
    }

    fn is_checkpoint(&self, note: &str, root: Hash) -> bool {
        self.claim == Claim::Checkpoint
            && Checkpoint::unchecked(note).is_ok_and(|it| (it.size, it.root) == (self.size, root))
    }

    /// A false `subject` could lead to the true root only through a collision.
    fn is_proof(&self, subject: Hash, hashes: &[Hash], root: Hash) -> bool {
        let proof = hashes.iter().map(|hash| tlog::Hash(hash.0)).collect();
        let (size, root, subject) = (self.size.get(), tlog::Hash(root.0), tlog::Hash(subject.0));
        match self.claim {
            Claim::Checkpoint => false,
            Claim::Inclusion(position) => {
                tlog::check_record(&proof, size, root, position.previous().get(), subject).is_ok()
            }
            Claim::Consistency(old_size) => {
                tlog::check_tree(&proof, size, root, old_size.get(), subject).is_ok()
            }
        }
    }
}
