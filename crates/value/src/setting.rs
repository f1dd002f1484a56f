//! The values of settings and options, as PostgreSQL reads them.

use crate::{Result, SqlError};

/// In lower case, without spaces.
pub fn letters(value: &str) -> impl Iterator<Item = u8> {
    value.bytes().filter(|byte| *byte != b' ').map(|byte| byte.to_ascii_lowercase())
}

pub fn invalid(value: &str, expected: &str) -> SqlError {
    SqlError::invalid_parameter(format!("invalid value \"{value}\": expected {expected}"))
}

pub fn boolean(value: &str) -> Result<bool> {
    match value.to_ascii_lowercase().as_str() {
        "on" | "true" | "t" | "yes" | "1" => Ok(true),
        "off" | "false" | "f" | "no" | "0" => Ok(false),
        _ => Err(invalid(value, "on or off")),
    }
}

pub fn is_utf8(encoding: &str) -> bool {
    let name: Vec<_> = letters(encoding).filter(u8::is_ascii_alphanumeric).collect();
    matches!(&*name, b"utf8" | b"unicode")
}
