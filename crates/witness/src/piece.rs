//! How each record reaches the log once, whoever commits it.
//!
//! A batch's writer, that writer's successor, a recoverer and a barrier may each hold a different
//! prefix of it. The first to commit takes the batch's key. Whoever then has more adds a piece,
//! under that key and the length that the log had. Rivals for one piece conflict on its key.

use daybook_format::probe::{planted, reached};

/// The part of a batch that the log lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub key: Vec<u8>,
    /// The log has this many bytes of the batch's records already.
    pub from: usize,
}

impl Piece {
    /// For a copy with `length` bytes of records. `reach` gives the length at which the piece under
    /// a key ends. It must read in the transaction that will write the result.
    pub fn missing<E>(
        key: &[u8],
        length: usize,
        mut reach: impl FnMut(&[u8]) -> Result<Option<usize>, E>,
    ) -> Result<Option<Self>, E> {
        let mut piece = Self { key: key.to_vec(), from: 0 };
        while let Some(from) = reach(&piece.key)? {
            if from >= length || planted("witness-takes-key-for-whole-batch") {
                return Ok(None);
            }
            reached("witness-batch-in-pieces");
            piece = Self { key: [key, &(from as u64).to_be_bytes()].concat(), from };
        }
        if planted("witness-repeats-prefix") {
            piece.from = 0;
        }
        Ok(Some(piece))
    }
}
