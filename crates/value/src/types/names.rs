//! Reading and writing the names of types.

use std::fmt;

use super::{Precision, Type};
use crate::{Result, SqlError, SqlState};

const MAX_NUMERIC_DIGITS: i64 = 1000;
const MAX_CHARACTERS: i64 = 10_485_760;

/// PostgreSQL's types that Daybook lacks: refused as unsupported, not reported as misspelt.
const ABSENT: &str = "timetz,time with time zone,money,xml,inet,cidr,macaddr,macaddr8,bit,varbit,\
    bit varying,point,line,lseg,box,path,polygon,circle,tsvector,tsquery,jsonpath,int4range,\
    int8range,numrange,daterange,tsrange,tstzrange,record,pg_lsn,xid,tid,regrole";

impl Type {
    /// Reads a name such as `numeric(8,2)`, `TIMESTAMP(3) WITH TIME ZONE`, `pg_catalog.int4[]` or
    /// `"char"`: what `sqlparser`'s `DataType` displays.
    pub fn parse(name: &str) -> Result<Self> {
        let name = name.trim().to_ascii_lowercase();
        if let Some(element) = strip_array_suffix(&name) {
            if strip_array_suffix(element.trim_end()).is_some() {
                return Err(SqlError::unsupported("an array of arrays"));
            }
            let element = Self::parse(element)?;
            if element != element.base() {
                return Err(SqlError::unsupported(format_args!("an array of {element}"))
                    .with_hint(format!("Use {}[].", element.base())));
            }
            return element.array().ok_or_else(|| undefined(&name));
        }
        let (words, modifiers) = split_modifiers(&name)?;
        match (words.as_str(), modifiers.as_slice()) {
            ("char" | "character", []) => Ok(Self::Bpchar(Some(1))),
            ("float", [1..=24]) => Ok(Self::Float4),
            ("float", [] | [25..=53]) => Ok(Self::Float8),
            ("float", _) => Err(SqlError::invalid_parameter("float has from 1 to 53 bits")),
            _ => Self::named(&words)?.with_modifiers(&modifiers),
        }
    }

    fn named(words: &str) -> Result<Self> {
        let in_catalog = |schema| words.strip_prefix(schema);
        let words =
            ["pg_catalog.", "\"pg_catalog\"."].into_iter().find_map(in_catalog).unwrap_or(words);
        match words {
            "int" => return Ok(Self::Int4),
            "decimal" | "dec" => return Ok(Self::NUMERIC),
            "char" => return Ok(Self::BPCHAR),
            "regprocedure" => return Ok(Self::RegProc),
            "char varying" => return Ok(Self::VARCHAR),
            _ => {}
        }
        let bare = words.trim_matches('"');
        let listed =
            Self::all().find(|ty| ty.catalog_name() == bare || ty.info().sql_name == words);
        listed.ok_or_else(|| {
            if words.starts_with("interval ") || ABSENT.split(',').any(|absent| absent == bare) {
                SqlError::unsupported(format_args!("type {bare}")).with_hint("Use text.")
            } else {
                undefined(bare)
            }
        })
    }

    /// Applies the numbers written in brackets after a type's name.
    pub fn with_modifiers(self, modifiers: &[i64]) -> Result<Self> {
        let invalid = |message: String| Err(SqlError::invalid_parameter(message));
        match (self, modifiers) {
            (_, []) => Ok(self.base()),
            (Self::Numeric(_), &[digits]) => self.with_modifiers(&[digits, 0]),
            (Self::Numeric(_), &[digits @ 1..=MAX_NUMERIC_DIGITS, scale]) => match scale {
                0..=MAX_NUMERIC_DIGITS => {
                    let (digits, scale) = (digits as u16, scale as u16);
                    Ok(Self::Numeric(Some(Precision { digits, scale })))
                }
                -1000..0 => Err(SqlError::unsupported("a negative NUMERIC scale")),
                _ => invalid(format!("NUMERIC scale {scale} must be between 0 and 1000")),
            },
            (Self::Numeric(_), &[digits, _]) => {
                invalid(format!("NUMERIC precision {digits} must be between 1 and 1000"))
            }
            (Self::Varchar(_), &[n @ 1..=MAX_CHARACTERS]) => Ok(Self::Varchar(Some(n as u32))),
            (Self::Bpchar(_), &[n @ 1..=MAX_CHARACTERS]) => Ok(Self::Bpchar(Some(n as u32))),
            (Self::Varchar(_) | Self::Bpchar(_), _) => {
                invalid(format!("length for type {self} must be from 1 to {MAX_CHARACTERS}"))
            }
            (Self::Time(_), &[n @ 0..=i64::MAX]) => Ok(Self::Time(Some(n.min(6) as u8))),
            (Self::Timestamp(_), &[n @ 0..=i64::MAX]) => Ok(Self::Timestamp(Some(n.min(6) as u8))),
            (Self::TimestampTz(_), &[n @ 0..=i64::MAX]) => {
                Ok(Self::TimestampTz(Some(n.min(6) as u8)))
            }
            (Self::Interval, _) => Err(SqlError::unsupported("a precision on type interval")),
            _ => Err(SqlError::syntax(format!("invalid type modifier for type \"{self}\""))),
        }
    }

    /// `pg_type.typname`, such as `int4` or `_text`. Also the column name that a cast gives.
    pub fn catalog_name(self) -> String {
        if self == Self::INT2VECTOR {
            return self.to_string();
        }
        format!("{}{}", if self.is_array() { "_" } else { "" }, self.info().name)
    }
}

/// The name that PostgreSQL's `format_type` gives, such as `character varying(20)`. An enum shows
/// its OID, since only the catalog has its name.
impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.info().sql_name;
        match *self {
            Self::INT2VECTOR => f.write_str("int2vector"),
            Self::Array(element) => write!(f, "{}[]", element.get()),
            Self::Enum(_) => write!(f, "{name} {}", self.oid()),
            Self::Numeric(Some(Precision { digits, scale })) => {
                write!(f, "{name}({digits},{scale})")
            }
            Self::Varchar(Some(length)) | Self::Bpchar(Some(length)) => {
                write!(f, "{name}({length})")
            }
            Self::Time(Some(n)) | Self::Timestamp(Some(n)) | Self::TimestampTz(Some(n)) => {
                f.write_str(&name.replacen(' ', &format!("({n}) "), 1))
            }
            _ => f.write_str(name),
        }
    }
}

fn undefined(name: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist"))
}

fn strip_array_suffix(name: &str) -> Option<&str> {
    let bracketed = name.strip_suffix(']').and_then(|name| name.rsplit_once('['));
    bracketed.map(|(element, _size)| element).or(name.strip_suffix(" array"))
}

/// The words of a name, with single spaces, and the numbers in its brackets.
fn split_modifiers(name: &str) -> Result<(String, Vec<i64>)> {
    let invalid = || SqlError::syntax(format!("invalid type name \"{name}\""));
    let (before, modifiers, after) = match name.split_once('(') {
        None => (name, Vec::new(), ""),
        Some((before, rest)) => {
            let (inside, after) = rest.split_once(')').ok_or_else(invalid)?;
            let numbers = inside.split(',').map(|n| n.trim().parse().map_err(|_| invalid()));
            (before, numbers.collect::<Result<_>>()?, after)
        }
    };
    let words: Vec<_> = before.split_whitespace().chain(after.split_whitespace()).collect();
    Ok((words.join(" "), modifiers))
}
