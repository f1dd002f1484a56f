//! Values as binary parameters, as cells of binary result rows, and as SQL literals.

use std::fmt;

use bytes::{BufMut, BytesMut};

/// A type, as its PostgreSQL OID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Type {
    Bigint = 20,
    Integer = 23,
    Text = 25,
    Timestamptz = 1184,
    Numeric = 1700,
}

#[derive(Clone, Copy, Debug)]
pub enum Cell<'a> {
    Bigint(i64),
    Integer(i32),
    Text(&'a str),
    /// Microseconds since 2000-01-01 UTC.
    Timestamptz(i64),
    /// A `NUMERIC(8,2)`. Invariant: from 100 to 999,999, so the whole part is one base-10,000 digit.
    Hundredths(u32),
}

const UNIX_TO_POSTGRES_MICROS: i64 = 946_684_800_000_000;

impl Cell<'_> {
    pub fn kind(&self) -> Type {
        match self {
            Self::Bigint(_) => Type::Bigint,
            Self::Integer(_) => Type::Integer,
            Self::Text(_) => Type::Text,
            Self::Timestamptz(_) => Type::Timestamptz,
            Self::Hundredths(_) => Type::Numeric,
        }
    }

    /// Appends the binary form, without a length.
    pub fn put(&self, out: &mut BytesMut) {
        match *self {
            Self::Bigint(value) | Self::Timestamptz(value) => out.put_i64(value),
            Self::Integer(value) => out.put_i32(value),
            Self::Text(text) => out.put_slice(text.as_bytes()),
            Self::Hundredths(value) => {
                assert!((100..1_000_000).contains(&value), "quantity {value} is out of range");
                let digits = [(value / 100) as u16, (value % 100 * 100) as u16];
                let count = if digits[1] == 0 { 1 } else { 2 };
                let (weight, sign, scale) = (0, 0, 2);
                for word in [count as u16, weight, sign, scale].iter().chain(&digits[..count]) {
                    out.put_u16(*word);
                }
            }
        }
    }

    /// Appends the cell as it stands in a `DataRow`.
    pub fn put_with_length(&self, out: &mut BytesMut) {
        let start = out.len();
        out.put_u32(0);
        self.put(out);
        let length = (out.len() - start - 4) as u32;
        out[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }
}

/// The SQL literal.
impl fmt::Display for Cell<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Bigint(value) => write!(f, "{value}"),
            Self::Integer(value) => write!(f, "{value}"),
            Self::Text(text) => write!(f, "'{}'", text.replace('\'', "''")),
            Self::Hundredths(value) => write!(f, "{}.{:02}", value / 100, value % 100),
            Self::Timestamptz(micros) => {
                let time = jiff::Timestamp::from_microsecond(micros + UNIX_TO_POSTGRES_MICROS);
                write!(f, "'{}'", time.map_err(|_| fmt::Error)?.strftime("%F %T%.6f+00"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numerics_match_numeric_send() {
        let bytes = |value| {
            let mut out = BytesMut::new();
            Cell::Hundredths(value).put(&mut out);
            out.to_vec()
        };
        assert_eq!(bytes(3000), [0, 1, 0, 0, 0, 0, 0, 2, 0, 30]);
        assert_eq!(bytes(750), [0, 2, 0, 0, 0, 0, 0, 2, 0, 7, 0x13, 0x88]);
    }

    #[test]
    fn literals() {
        assert_eq!(Cell::Text("O'Hara").to_string(), "'O''Hara'");
        assert_eq!(Cell::Hundredths(705).to_string(), "7.05");
        assert_eq!(Cell::Timestamptz(1).to_string(), "'2000-01-01 00:00:00.000001+00'");
    }
}
