//! An entry's canonical bytes: a header that the leader writes, then a body of outcomes.

use crate::codec::{DecodeError, Decoder, put_bytes, put_varint};
use crate::key::{HORIZON, VERSION, horizon_from};
use crate::{ClusterId, ClusterVersion, Incarnation, LinkName, Position, Space, Term, Timestamp};

/// Entries of the first release, and each genesis.
const UNSALTED_VERSION: u8 = 1;
const SALTED_VERSION: u8 = 2;

/// Random bytes in an entry, so that its hash, which anyone may see, confirms no guess about it.
pub type Salt = [u8; 12];

/// The largest body, and so the largest transaction.
pub const MAX_BODY_BYTES: usize = 64 << 20;

/// Why an entry exists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Starts a cluster: position 1, or the first entry after a restore.
    /// `incarnations` has each log replica's first incarnation.
    Genesis { cluster: ClusterId, incarnations: Vec<Incarnation> },
    /// Names incarnations, by log replica. `None` leaves a replica as it was.
    Incarnations(Vec<Option<Incarnation>>),
    /// Opens a link, known from then on by this entry's position, and ends the same
    /// process's earlier links.
    Link(LinkName),
    /// A client's transaction: proposal number `sequence` of the link opened at `link`.
    Transaction { link: Position, sequence: u64 },
    /// Only takes a position: a term's first entry, or evidence that a time has passed.
    Mark,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub position: Position,
    pub term: Term,
    /// Never less than the time of the entry before.
    pub time: Timestamp,
    pub kind: Kind,
}

/// Who made an entry, and why. An empty string means that none was given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Label<'a> {
    /// An encoded [`crate::Actor`]. Empty for the cluster's own entries.
    pub actor: &'a str,
    pub request_id: &'a str,
    pub reason: &'a str,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum Op {
    Insert = 0,
    Update = 1,
    Delete = 2,
}

impl TryFrom<u8> for Op {
    type Error = DecodeError;

    #[inline]
    fn try_from(byte: u8) -> Result<Self, DecodeError> {
        match byte {
            0 => Ok(Self::Insert),
            1 => Ok(Self::Update),
            2 => Ok(Self::Delete),
            _ => Err(DecodeError::Invalid("operation")),
        }
    }
}

/// One key's outcome. `value` is the whole row; a delete carries the row that it removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write<'a> {
    pub op: Op,
    pub key: &'a [u8],
    pub value: &'a [u8],
}

impl<'a> Write<'a> {
    #[inline]
    fn decode(input: &mut Decoder<'a>) -> Result<Self, DecodeError> {
        let write =
            Self { op: input.byte()?.try_into()?, key: input.bytes()?, value: input.bytes()? };
        if write.key.len() < Space::PREFIX_BYTES {
            return Err(DecodeError::Invalid("key"));
        }
        Ok(write)
    }

    /// Refuses what no projection could apply. Once committed, it would stop them all for good.
    #[inline]
    fn check(&self) -> Result<(), DecodeError> {
        match Space::of(self.key) {
            Some(Space::RESERVED) => Err(DecodeError::Invalid("key space")),
            Some(Space::CLUSTER) if self.key == HORIZON && horizon_from(self.value).is_none() => {
                Err(DecodeError::Invalid("horizon"))
            }
            // An older build must neither commit nor apply the entry that leaves it behind.
            Some(Space::CLUSTER) if self.key == VERSION => {
                match ClusterVersion::decode(self.value)? {
                    newer if newer > ClusterVersion::NEWEST => {
                        Err(DecodeError::UnknownVersion(newer.0))
                    }
                    _ => Ok(()),
                }
            }
            _ => Ok(()),
        }
    }
}

/// What a projection proposes: a label and writes, in rising key order, each key once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Body<'a> {
    pub label: Label<'a>,
    /// Invariant: [`Body::decode`] has read every write here without error.
    writes: &'a [u8],
}

impl<'a> Body<'a> {
    /// The encoding of a body with no label and no writes.
    pub const EMPTY: &'static [u8] = &[0, 0, 0];

    /// Appends a body to `out`. `writes` must come in rising key order.
    pub fn encode<'w>(
        label: Label<'_>,
        writes: impl IntoIterator<Item = Write<'w>>,
        out: &mut Vec<u8>,
    ) {
        for text in [label.actor, label.request_id, label.reason] {
            put_bytes(out, text.as_bytes());
        }
        for write in writes {
            out.push(write.op as u8);
            put_bytes(out, write.key);
            put_bytes(out, write.value);
        }
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut input = Decoder(bytes);
        let label =
            Label { actor: input.text()?, request_id: input.text()?, reason: input.text()? };
        let writes = input.0;
        let mut previous = (None, &[][..]);
        while !input.is_empty() {
            let write = Write::decode(&mut input)?;
            write.check()?;
            // The spaces usually differ, and comparing those takes no call.
            let place = (Space::of(write.key), write.key);
            if place <= previous {
                return Err(DecodeError::Invalid("key order"));
            }
            previous = place;
        }
        Ok(Self { label, writes })
    }

    pub fn writes(&self) -> impl Iterator<Item = Write<'a>> + use<'a> {
        let mut input = Decoder(self.writes);
        std::iter::from_fn(move || Write::decode(&mut input).ok())
    }
}

/// A decoded entry, borrowing its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub header: Header,
    pub body: Body<'a>,
}

impl<'a> Entry<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let (header, body) = Header::decode(bytes)?;
        Ok(Self { header, body: Body::decode(body)? })
    }
}

impl Header {
    /// Appends the header to `out`. An encoded body after it completes the entry.
    pub fn encode_salted(&self, salt: &Salt, out: &mut Vec<u8>) {
        out.push(SALTED_VERSION);
        out.extend_from_slice(salt);
        self.encode_fields(out);
    }

    /// The same with no salt, for an entry that holds no record.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.push(UNSALTED_VERSION);
        self.encode_fields(out);
    }

    fn encode_fields(&self, out: &mut Vec<u8>) {
        put_varint(out, self.position.get());
        put_varint(out, self.term.0);
        out.extend_from_slice(&self.time.0.to_le_bytes());
        match &self.kind {
            Kind::Genesis { cluster, incarnations } => {
                out.push(0);
                out.extend_from_slice(&cluster.0);
                put_varint(out, incarnations.len() as u64);
                incarnations.iter().for_each(|named| out.extend_from_slice(&named.0.to_le_bytes()));
            }
            Kind::Incarnations(incarnations) => {
                out.push(1);
                put_varint(out, incarnations.len() as u64);
                for named in incarnations {
                    out.push(u8::from(named.is_some()));
                    named.iter().for_each(|named| out.extend_from_slice(&named.0.to_le_bytes()));
                }
            }
            Kind::Link(name) => {
                out.push(2);
                out.extend_from_slice(&name.process.to_le_bytes());
                put_varint(out, name.count);
            }
            Kind::Transaction { link, sequence } => {
                out.push(3);
                put_varint(out, link.get());
                put_varint(out, *sequence);
            }
            Kind::Mark => out.push(4),
        }
    }

    /// Splits an entry into its header and its encoded body, which is not checked.
    pub fn decode(bytes: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        let mut input = Decoder(bytes);
        match input.byte()? {
            UNSALTED_VERSION => {}
            SALTED_VERSION => _ = input.take(size_of::<Salt>())?,
            version => return Err(DecodeError::UnknownVersion(version)),
        }
        let position = Position::new(input.varint()?);
        let term = Term(input.varint()?);
        let time = Timestamp(i64::from_le_bytes(input.array()?));
        let kind = Kind::decode(&mut input)?;
        Ok((Self { position, term, time, kind }, input.0))
    }
}

impl Kind {
    fn decode(input: &mut Decoder<'_>) -> Result<Self, DecodeError> {
        let word = |input: &mut Decoder<'_>| input.array().map(u64::from_le_bytes);
        Ok(match input.byte()? {
            0 => Self::Genesis {
                cluster: ClusterId(input.array()?),
                incarnations: (0..input.varint()?)
                    .map(|_| word(input).map(Incarnation))
                    .collect::<Result<_, _>>()?,
            },
            1 => Self::Incarnations(
                (0..input.varint()?)
                    .map(|_| match input.byte()? {
                        0 => Ok(None),
                        1 => Ok(Some(Incarnation(word(input)?))),
                        _ => Err(DecodeError::Invalid("roster")),
                    })
                    .collect::<Result<_, _>>()?,
            ),
            2 => Self::Link(LinkName { process: word(input)?, count: input.varint()? }),
            3 => Self::Transaction {
                link: Position::new(input.varint()?),
                sequence: input.varint()?,
            },
            4 => Self::Mark,
            _ => return Err(DecodeError::Invalid("entry kind")),
        })
    }
}
