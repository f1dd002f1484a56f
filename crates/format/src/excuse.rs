//! The operator's statement that lets the log go on without some replicas. From cluster version 8.

use serde::{Deserialize, Serialize};

use crate::witness::Life;
use crate::{Body, DecodeError, Incarnation, KeyRange, Label, LogId, Op, Position, Tip, Write};

/// Begins the key of each excuse. The rest is the position of its entry.
const PREFIX: &[u8] = b"\0\0\0\0excuse";
const VERSION: u8 = 1;

/// Drawn at random for each excuse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExcuseId(pub u64);

/// Says that the excused replicas, and any others whose disks have forgotten, are together a
/// minority. So the processes that it vouches for have all that has committed, between them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Excuse {
    pub id: ExcuseId,
    /// For each log replica. `None` if it is excused.
    pub replicas: Vec<Option<Vouched>>,
    /// The end of the most complete of their logs. The excuse holds for no log that lacks it.
    pub best: Tip,
    /// The replicas that had dropped a bad last write. The operator has stated that each was torn by
    /// a power cut, and so never acknowledged.
    pub torn: Vec<LogId>,
}

/// One running replica's memories, both of which end with a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vouched {
    pub incarnation: Incarnation,
    /// Of its witness, unless that cannot open its files.
    pub life: Option<Life>,
}

impl Excuse {
    pub fn vouched(&self, id: LogId) -> Option<Vouched> {
        *self.replicas.get(id.index())?
    }

    pub fn vouches_for(&self, id: LogId, incarnation: Incarnation) -> bool {
        self.vouched(id).is_some_and(|it| it.incarnation == incarnation)
    }

    pub fn excused(&self) -> impl Iterator<Item = LogId> {
        self.replicas.iter().zip(0..).filter(|(it, _)| it.is_none()).map(|(_, id)| LogId(id))
    }

    /// Those of all the excuses in a log, oldest first.
    pub fn keys() -> KeyRange {
        KeyRange::prefixed(PREFIX)
    }

    /// The body of the entry that records it at `position`.
    pub fn body(&self, position: Position, reason: &str) -> Vec<u8> {
        let key = &[PREFIX, &position.get().to_be_bytes()].concat();
        let value = &postcard::to_extend(self, vec![VERSION]).expect("a vector takes any value");
        let (label, mut body) = (Label { reason, ..Label::default() }, Vec::new());
        Body::encode(label, [Write { op: Op::Insert, key, value }], &mut body);
        body
    }

    /// The excuse that an entry records, if any.
    pub fn in_body(body: &Body<'_>) -> Result<Option<Self>, DecodeError> {
        let write = body.writes().next().filter(|write| write.key.starts_with(PREFIX));
        write.map(|write| Self::decode(write.value)).transpose()
    }

    /// From a value among [`Excuse::keys`].
    pub fn decode(value: &[u8]) -> Result<Self, DecodeError> {
        match value.split_first().ok_or(DecodeError::Truncated)? {
            (&VERSION, rest) => {
                postcard::from_bytes(rest).map_err(|_| DecodeError::Invalid("excuse"))
            }
            (&version, _) => Err(DecodeError::UnknownVersion(version)),
        }
    }
}
