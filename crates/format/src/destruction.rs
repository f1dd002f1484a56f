//! The log's record of one destruction of expired records, from its proposal to its certificate.
//!
//! Each step writes the whole record again, so the entry of the last step says everything. It holds
//! no row's data.

use serde::{Deserialize, Serialize};

use crate::protocol::cut::Cut;
use crate::{DecodeError, Hash, LogId, Position, ProjectionId, Timestamp, Tip};

const VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destruction {
    /// They count from 1. Only the last can be [open](Self::is_open).
    pub number: u32,
    /// The last entry that it destroys.
    pub tip: Tip,
    /// The time of that entry.
    pub time: Timestamp,
    pub terms: Terms,
    /// Oldest first.
    pub steps: Vec<(Step, When)>,
}

/// What the operator asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// An SQL interval.
    pub older_than: String,
    pub reason: String,
    /// The operator's login on the machine that ran the command.
    pub proposer: String,
    /// From the approval to the cut.
    pub wait_seconds: u64,
}

/// The entry that took a step. An entry cannot know its own position or time, so it stores the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct When {
    pub entry: Position,
    pub time: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// The horizon stays where it is for as long as the destruction is open.
    Proposed,
    /// Every archive has given the base back.
    Based(Base),
    /// By this role.
    Approved(String),
    Cancelled,
    /// The same entry wrote [`Cut::KEY`].
    Cut,
    /// A store from before the cut has confirmed a snapshot of one that was made from the base. It
    /// is false if no such store was left.
    Vetted(bool),
    /// No replica or full projection has destroyed records. So in each archive, the snapshots of
    /// later generations than this one have none either.
    Renewed(Vec<(String, u64)>),
    Cleared(Holder),
    Finished,
    /// The cluster has since been restored, and may have lost a hold. It is never stored.
    Restored,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    pub hash: Hash,
    /// Of the tree up to the cut.
    pub root: Hash,
    /// They computed the same hash from their own stores.
    pub confirmers: Vec<ProjectionId>,
    pub counts: Vec<Count>,
}

/// What a cut does to one table, or to one kind of Daybook's own records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    pub name: String,
    /// Versions that were replaced or deleted by the cut's position, and the deletes themselves.
    pub destroyed: u64,
    /// Rows that were still current there.
    pub kept: u64,
    /// Those of them that still hold the value of a dropped column.
    pub with_dropped_column: u64,
}

/// Something that had destroyed records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holder {
    Log(LogId),
    Projection(ProjectionId),
    Archive(String),
    Backup(String),
}

impl std::fmt::Display for Holder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Log(id) => id.fmt(f),
            Self::Projection(id) => id.fmt(f),
            Self::Archive(url) => write!(f, "the archive {url}"),
            Self::Backup(url) => write!(f, "the backup {url}"),
        }
    }
}

impl Destruction {
    /// In the cluster's own space. The number follows it.
    pub const KEY_PREFIX: &[u8] = b"\0\0\0\0destruction ";

    pub fn key(&self) -> Vec<u8> {
        [Self::KEY_PREFIX, &self.number.to_be_bytes()].concat()
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![VERSION]).expect("a vector takes any value")
    }

    /// `written` is the entry that wrote this value.
    pub fn decode(value: &[u8], written: When) -> Result<Self, DecodeError> {
        let mut record: Self = match value.split_first().ok_or(DecodeError::Truncated)? {
            (&VERSION, rest) => {
                postcard::from_bytes(rest).map_err(|_| DecodeError::Invalid("destruction"))?
            }
            (&version, _) => return Err(DecodeError::UnknownVersion(version)),
        };
        let own = record.steps.iter_mut().filter(|(_, when)| *when == When::default());
        own.for_each(|(_, when)| *when = written);
        Ok(record)
    }

    pub fn position(&self) -> Position {
        self.tip.position
    }

    /// Adds a step of the entry that is being made.
    pub fn take(&mut self, step: Step) {
        self.steps.push((step, When::default()));
    }

    /// The first step that `read` makes something of.
    pub fn find<'a, T>(&'a self, read: impl Fn(&'a Step) -> Option<T>) -> Option<(T, When)> {
        self.steps.iter().find_map(|(step, when)| Some((read(step)?, *when)))
    }

    pub fn when(&self, step: &Step) -> Option<When> {
        self.find(|it| (it == step).then_some(())).map(|(_, when)| when)
    }

    pub fn has(&self, step: &Step) -> bool {
        self.when(step).is_some()
    }

    pub fn base(&self) -> Option<&Base> {
        Some(self.find(|it| if let Step::Based(base) = it { Some(base) } else { None })?.0)
    }

    /// The cut that it makes, once its base is known.
    pub fn cut(&self) -> Option<Cut> {
        self.base().map(|base| Cut { tip: self.tip, base: base.hash })
    }

    pub fn approval(&self) -> Option<(&str, When)> {
        self.find(|it| if let Step::Approved(role) = it { Some(&**role) } else { None })
    }

    /// When the wait that follows the approval ends.
    pub fn not_before(&self) -> Option<Timestamp> {
        let wait = i64::try_from(self.terms.wait_seconds).unwrap_or(i64::MAX);
        Some(Timestamp(self.approval()?.1.time.0.saturating_add(wait.saturating_mul(1_000_000))))
    }

    pub fn is_vetted(&self) -> bool {
        self.steps.iter().any(|(step, _)| matches!(step, Step::Vetted(_)))
    }

    pub fn is_open(&self) -> bool {
        ![Step::Cancelled, Step::Finished, Step::Restored].iter().any(|end| self.has(end))
    }

    /// As `daybook.destructions` shows it.
    pub fn state(&self) -> &'static str {
        match () {
            () if self.has(&Step::Finished) => "finished",
            () if self.has(&Step::Cut) && self.is_open() => "clearing",
            () if self.has(&Step::Cut) => "interrupted",
            () if !self.is_open() => "cancelled",
            () if self.approval().is_some() => "approved",
            () if self.base().is_some() => "proposed",
            () => "preparing",
        }
    }
}
