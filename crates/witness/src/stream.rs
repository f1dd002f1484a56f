//! What the log holds about streams: one key for each that is open. Deleting it seals the stream.

use daybook_format::excuse::Excuse;
use daybook_format::witness::{Epoch, Life, ToWitness};
use daybook_format::{DecodeError, KeyRange, LogId, Position, Space, Timestamp};
use serde::{Deserialize, Serialize};

/// After every batch's key, and before the claims.
const PREFIX: u8 = 0xfe;
const VERSION: u8 = 1;

/// The value of a stream's key, which is never changed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Opening {
    /// Drawn by the writer's process. With `count`, it names no other stream.
    pub process: u64,
    pub count: u64,
    pub projection: String,
    /// No record that relies on it was answered earlier.
    pub since: Timestamp,
    /// For each log replica, the only life that may acknowledge it.
    pub lives: Vec<Option<Life>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Stream {
    pub epoch: Epoch,
    pub opening: Opening,
}

/// Every stream that is open at a committed position.
#[derive(Clone, Debug, Default)]
pub struct Census {
    pub at: Position,
    pub open: Vec<Stream>,
    /// The operator's latest.
    pub excuse: Option<Excuse>,
}

impl Opening {
    pub fn key(&self) -> Vec<u8> {
        let name = [self.process, self.count].map(u64::to_be_bytes);
        [&Stream::keys().start[..], name.as_flattened()].concat()
    }

    pub fn value(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![VERSION]).expect("a vector takes any value")
    }
}

impl Stream {
    pub fn keys() -> KeyRange {
        KeyRange::prefixed(&[&Space::READ_LOG.prefix()[..], &[PREFIX]].concat())
    }

    /// From a value among [`Stream::keys`], and the position that wrote it.
    pub fn decode(epoch: Epoch, value: &[u8]) -> Result<Self, DecodeError> {
        match value.split_first().ok_or(DecodeError::Truncated)? {
            (&VERSION, rest) => postcard::from_bytes(rest)
                .map(|opening| Self { epoch, opening })
                .map_err(|_| DecodeError::Invalid("stream of records")),
            (&version, _) => Err(DecodeError::UnknownVersion(version)),
        }
    }

    pub fn life_of(&self, log: LogId) -> Option<Life> {
        *self.opening.lives.get(log.index())?
    }

    pub fn named(&self) -> impl Iterator<Item = (LogId, Life)> {
        self.opening.lives.iter().zip(0..).filter_map(|(life, id)| Some((LogId(id), (*life)?)))
    }

    /// Of all the log replicas, named or not.
    pub fn majority(&self) -> usize {
        self.opening.lives.len() / 2 + 1
    }
}

impl Census {
    pub fn has(&self, epoch: Epoch) -> bool {
        self.open.iter().any(|stream| stream.epoch == epoch)
    }

    pub fn has_sealed(&self, epoch: Epoch) -> bool {
        epoch <= self.at && !self.has(epoch)
    }

    pub fn message_for(&self, log: LogId) -> ToWitness {
        let open = self.open.iter().map(|stream| (stream.epoch, stream.life_of(log))).collect();
        ToWitness::Census { at: self.at, open }
    }
}
