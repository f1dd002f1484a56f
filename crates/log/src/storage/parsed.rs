//! Checking entries that came from another replica.

use daybook_format::codec::{DecodeError, Decoder};
use daybook_format::protocol::Stretch;
use daybook_format::{Hash, Header, Kind, Position, Term, Timestamp};

use crate::incarnations::Incarnations;

/// A stretch whose chain has been computed again.
#[derive(Debug)]
pub struct Parsed {
    /// Each entry's size in the batch, and its chain hash.
    pub entries: Vec<(usize, Hash)>,
    pub namings: Vec<(Position, Kind)>,
    pub ending: (Term, Timestamp),
}

impl Parsed {
    pub fn of(stretch: &Stretch) -> Result<Self, DecodeError> {
        let mut parsed =
            Self { entries: Vec::new(), namings: Vec::new(), ending: Default::default() };
        let (mut input, mut tip) = (Decoder(stretch.entries.bytes()), stretch.before);
        while !input.is_empty() {
            let remaining = input.0.len();
            let entry = input.bytes()?;
            let (header, _) = Header::decode(entry)?;
            tip = tip.extend(entry);
            if header.position != tip.position {
                return Err(DecodeError::Invalid("entry position"));
            }
            parsed.entries.push((remaining - input.0.len(), tip.hash));
            parsed.ending = (header.term, header.time);
            if Incarnations::is_changed_by(&header.kind) {
                parsed.namings.push((header.position, header.kind));
            }
        }
        (tip == stretch.after).then_some(parsed).ok_or(DecodeError::Invalid("chain"))
    }
}
