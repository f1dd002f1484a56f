//! Byte strings as text: the hex and escape formats.

use crate::{Result, SqlError, SqlState};

pub(super) fn parse(text: &str) -> Result<Vec<u8>> {
    text.strip_prefix("\\x").map_or_else(|| parse_escaped(text), parse_hex)
}

/// White space may stand between pairs of digits.
pub(crate) fn parse_hex(text: &str) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(text.len() / 2);
    for run in text.split_ascii_whitespace() {
        let invalid = |error| format!("invalid hexadecimal data: {error}").to_lowercase();
        bytes
            .extend(hex::decode(run).map_err(|error| SqlError::invalid_parameter(invalid(error)))?);
    }
    Ok(bytes)
}

pub(crate) fn parse_escaped(text: &str) -> Result<Vec<u8>> {
    let (mut bytes, mut rest) = (Vec::with_capacity(text.len()), text.as_bytes());
    loop {
        let (byte, length) = match *rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', ..] => {
                ((a - b'0') << 6 | (b - b'0') << 3 | (c - b'0'), 4)
            }
            [b'\\', ..] => {
                let message = "invalid input syntax for type bytea";
                return Err(SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message));
            }
            [byte, ..] => (byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}

pub(super) fn write_hex(out: &mut Vec<u8>, bytes: &[u8]) {
    let start = out.len();
    out.resize(start + bytes.len() * 2, 0);
    hex::encode_to_slice(bytes, &mut out[start..]).expect("two digits for each byte");
}

pub(crate) fn escaped(bytes: &[u8]) -> String {
    super::collect(|out| {
        for &byte in bytes {
            match byte {
                b'\\' => out.extend_from_slice(b"\\\\"),
                0 | 0x80.. => super::display(out, format_args!("\\{byte:03o}")),
                _ => out.push(byte),
            }
        }
    })
}
