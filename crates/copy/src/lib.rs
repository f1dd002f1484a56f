//! Rows to and from PostgreSQL's COPY formats: text, CSV and binary.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod decoder;
mod encoder;
mod escapes;
mod options;

pub use decoder::{Decoder, take_binary_field};
pub use encoder::{CopyEncoder, unpack};
pub use escapes::{read_escape, text_escape};
pub use options::{Chosen, CopyOptions, Direction, Format, OptionValue};

const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";
