//! Rows to and from PostgreSQL's COPY formats: text, CSV and binary.

mod decoder;
mod encoder;
mod options;

pub use decoder::{Decoder, take_binary_field};
pub use encoder::{CopyEncoder, unpack};
pub use options::{Chosen, CopyOptions, Direction, Format, OptionValue};

const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";
