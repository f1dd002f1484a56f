//! Functions on byte strings, their encodings and their digests.

use std::ops::Range;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};

use super::resolve::params::*;
use super::string::span;
use super::{ScalarFn, Scalars};
use crate::text::{self, bytea};
use crate::value::check_size;
use crate::{Result, SqlError, SqlState};

/// The bytes on each line of base64.
const BASE64_LINE_BYTES: usize = 57;

pub(super) fn register(r: &mut Scalars) {
    let concat: ScalarFn =
        f!(|a: &[u8], b: &[u8]| check_size(a.len() + b.len()).map(|()| [a, b].concat())?);
    r.add("||", [BYTEA; 2], BYTEA, concat);
    for name in ["length", "octet_length"] {
        r.add(name, [BYTEA], INT4, f!(|bytes: &[u8]| bytes.len() as i64));
    }
    r.add("bit_length", [BYTEA], INT4, f!(|bytes: &[u8]| bytes.len() as i64 * 8));
    for name in ["substring", "substr"] {
        let body: ScalarFn =
            f!(|bytes: &[u8], from: i64, n: Option<i64>| slice(bytes, span(from, n)?));
        r.add(name, [BYTEA, INT4, INT4], BYTEA, body).optional(1);
    }
    let position: ScalarFn =
        f!(|bytes: &[u8], part: &[u8]| memchr::memmem::find(bytes, part)
            .map_or(0, |at| at as i64 + 1));
    r.add("position", [BYTEA; 2], INT4, position);
    r.add("get_byte", [BYTEA, INT4], INT4, f!(|bytes: &[u8], index: i64| byte_at(bytes, index)?));
    r.add("encode", [BYTEA, TEXT], TEXT, f!(|bytes: &[u8], format: &str| encode(bytes, format)?));
    r.add("decode", [TEXT, TEXT], BYTEA, f!(|text: &str, format: &str| decode(text, format)?));
    let to_bytes: ScalarFn = f!(|text: &[u8], to: &str| check_utf8(to).map(|()| text.to_vec())?);
    r.add("convert_to", [TEXT, NAME], BYTEA, to_bytes);
    let to_text: ScalarFn = f!(|bytes: &[u8], from: &str| check_utf8(from).and(text::utf8(bytes))?);
    r.add("convert_from", [BYTEA, NAME], TEXT, to_text);
    for param in [TEXT, BYTEA] {
        r.add("md5", [param], TEXT, f!(|bytes: &[u8]| hex::encode(md5::Md5::digest(bytes))));
    }
    r.add("sha224", [BYTEA], BYTEA, f!(|bytes: &[u8]| Sha224::digest(bytes).to_vec()));
    r.add("sha256", [BYTEA], BYTEA, f!(|bytes: &[u8]| Sha256::digest(bytes).to_vec()));
    r.add("sha384", [BYTEA], BYTEA, f!(|bytes: &[u8]| Sha384::digest(bytes).to_vec()));
    r.add("sha512", [BYTEA], BYTEA, f!(|bytes: &[u8]| Sha512::digest(bytes).to_vec()));
}

fn slice(bytes: &[u8], range: Range<usize>) -> Vec<u8> {
    bytes[range.start.min(bytes.len())..range.end.min(bytes.len())].to_vec()
}

fn byte_at(bytes: &[u8], index: i64) -> Result<i64> {
    bytes.get(index as usize).map(|&byte| byte.into()).ok_or_else(|| {
        let message = format!("index {index} out of valid range, 0..{}", bytes.len() as i64 - 1);
        SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
    })
}

fn check_utf8(encoding: &str) -> Result<()> {
    match encoding.to_ascii_lowercase().as_str() {
        "utf8" | "utf-8" => Ok(()),
        _ => Err(SqlError::unsupported(format_args!("the encoding \"{encoding}\""))),
    }
}

fn unknown_format(format: &str) -> SqlError {
    SqlError::invalid_parameter(format!("unrecognized encoding: \"{format}\""))
}

fn encode(bytes: &[u8], format: &str) -> Result<String> {
    check_size(bytes.len() * 2)?;
    let line =
        |line: &[u8]| BASE64.encode(line) + if line.len() == BASE64_LINE_BYTES { "\n" } else { "" };
    match format.to_ascii_lowercase().as_str() {
        "hex" => Ok(hex::encode(bytes)),
        "escape" => Ok(bytea::escaped(bytes)),
        "base64" => Ok(bytes.chunks(BASE64_LINE_BYTES).map(line).collect()),
        _ => Err(unknown_format(format)),
    }
}

fn decode(text: &str, format: &str) -> Result<Vec<u8>> {
    match format.to_ascii_lowercase().as_str() {
        "hex" => bytea::parse_hex(text),
        "escape" => bytea::parse_escaped(text),
        "base64" => BASE64
            .decode(text.split_ascii_whitespace().collect::<String>())
            .map_err(|error| SqlError::invalid_parameter(format!("invalid base64: {error}"))),
        _ => Err(unknown_format(format)),
    }
}
