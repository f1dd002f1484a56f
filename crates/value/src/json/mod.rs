//! `jsonb` documents: normalised, ordered and written as PostgreSQL does.

mod parse;

use std::cmp::Ordering;
use std::fmt::{self, Write};

use crate::value::check_size;
use crate::{Numeric, Result, SqlError, Text, Value};

/// The deepest nesting of arrays and objects.
pub(crate) const MAX_DEPTH: usize = 200;

/// A `jsonb` document.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Json {
    Null,
    String(Text),
    Number(Numeric),
    Bool(bool),
    Array(Vec<Json>),
    /// Invariant: the keys are distinct, shortest first and then by bytes. See [`Json::object`].
    Object(Vec<(Text, Json)>),
}

fn key_order(a: &str, b: &str) -> Ordering {
    (a.len(), a).cmp(&(b.len(), b))
}

fn too_deep() -> SqlError {
    SqlError::limit(format!("JSON may be nested at most {MAX_DEPTH} levels deep"))
}

impl Json {
    /// Of members with the same key, the last stays.
    pub fn object(mut members: Vec<(Text, Self)>) -> Self {
        members.reverse();
        members.sort_by(|a, b| key_order(&a.0, &b.0));
        members.dedup_by(|a, b| a.0 == b.0);
        Self::Object(members)
    }

    pub fn member(&self, key: &str) -> Option<&Self> {
        let Self::Object(members) = self else { return None };
        members.binary_search_by(|member| key_order(&member.0, key)).ok().map(|i| &members[i].1)
    }

    /// A negative index counts from the end.
    pub fn element(&self, index: i64) -> Option<&Self> {
        let Self::Array(items) = self else { return None };
        items.get(usize::try_from(if index < 0 { index + items.len() as i64 } else { index }).ok()?)
    }

    pub(crate) fn is_scalar(&self) -> bool {
        self.rank() < 4
    }

    /// What `jsonb_typeof` gives.
    pub(crate) fn kind(&self) -> &'static str {
        ["null", "string", "number", "boolean", "array", "object"][usize::from(self.rank())]
    }

    /// Orders the kinds of document.
    pub(crate) fn rank(&self) -> u8 {
        match self {
            Self::Null => 0,
            Self::String(_) => 1,
            Self::Number(_) => 2,
            Self::Bool(_) => 3,
            Self::Array(_) => 4,
            Self::Object(_) => 5,
        }
    }

    /// An array's elements or an object's values.
    pub(crate) fn children(&self) -> impl Iterator<Item = &Self> {
        let items = if let Self::Array(items) = self { items.as_slice() } else { &[] };
        let members = if let Self::Object(members) = self { members.as_slice() } else { &[] };
        items.iter().chain(members.iter().map(|(_, value)| value))
    }

    fn depth(&self) -> usize {
        usize::from(!self.is_scalar()) + self.children().map(Self::depth).max().unwrap_or(0)
    }

    /// A document that a function built, if it is within the limits.
    pub(crate) fn into_checked(self) -> Result<Value> {
        self.check_limits().map(|()| self.into())
    }

    /// Refuses what its text, as input, would be refused for.
    pub(crate) fn check_limits(&self) -> Result<()> {
        if self.depth() > MAX_DEPTH {
            return Err(too_deep());
        }
        let (tree, text) = self.sizes();
        check_size(tree.max(text))
    }

    /// The bytes of its nodes and numbers, as the parser counts them, and those of its strings.
    fn sizes(&self) -> (usize, usize) {
        let own = match self {
            Self::Number(_) => (self.heap_bytes(), 0),
            Self::String(text) => (size_of::<Self>(), text.len()),
            Self::Object(members) => (size_of::<Self>(), members.iter().map(|m| m.0.len()).sum()),
            _ => (size_of::<Self>(), 0),
        };
        self.children().map(Self::sizes).fold(own, |all, one| (all.0 + one.0, all.1 + one.1))
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        let own = match self {
            Self::String(text) => text.len(),
            Self::Number(number) => number.heap_bytes() + usize::from(number.scale()),
            Self::Object(members) => members.iter().map(|m| size_of::<Text>() + m.0.len()).sum(),
            _ => 0,
        };
        size_of::<Self>() + own + self.children().map(Self::heap_bytes).sum::<usize>()
    }

    /// PostgreSQL sorts a whole document `[]` before everything, even `null`.
    pub(crate) fn sorts_first(&self) -> bool {
        matches!(self, Self::Array(items) if items.is_empty())
    }

    pub(crate) fn cmp_documents(&self, other: &Self) -> Ordering {
        other.sorts_first().cmp(&self.sorts_first()).then_with(|| self.cmp_nested(other))
    }

    fn cmp_nested(&self, other: &Self) -> Ordering {
        fn lists<T>(a: &[T], b: &[T], order: impl Fn(&T, &T) -> Ordering) -> Ordering {
            let mut orders = a.iter().zip(b).map(|(a, b)| order(a, b));
            a.len()
                .cmp(&b.len())
                .then_with(|| orders.find(|o| o.is_ne()).unwrap_or(Ordering::Equal))
        }
        match (self, other) {
            (Self::String(a), Self::String(b)) => a.cmp(b),
            (Self::Number(a), Self::Number(b)) => a.cmp(b),
            (Self::Bool(a), Self::Bool(b)) => a.cmp(b),
            (Self::Array(a), Self::Array(b)) => lists(a, b, Self::cmp_nested),
            (Self::Object(a), Self::Object(b)) => {
                lists(a, b, |a, b| a.0.cmp(&b.0).then_with(|| a.1.cmp_nested(&b.1)))
            }
            _ => self.rank().cmp(&other.rank()),
        }
    }

    /// Writes on one line, or, given the current `level`, on indented lines.
    fn write(&self, f: &mut fmt::Formatter<'_>, level: Option<usize>) -> fmt::Result {
        let (open, close) = match self {
            Self::Null => return f.write_str("null"),
            Self::String(text) => return write_string(f, text),
            Self::Number(number) => return write!(f, "{number}"),
            Self::Bool(value) => return write!(f, "{value}"),
            Self::Array(_) => ('[', ']'),
            Self::Object(_) => ('{', '}'),
        };
        let new_line = |f: &mut fmt::Formatter<'_>, level: Option<usize>| {
            level.map_or(Ok(()), |level| write!(f, "\n{:1$}", "", level * 4))
        };
        let inner = level.map(|level| level + 1);
        f.write_char(open)?;
        for (index, child) in self.children().enumerate() {
            if index > 0 {
                f.write_str(if level.is_some() { "," } else { ", " })?;
            }
            new_line(f, inner)?;
            if let Self::Object(members) = self {
                write_string(f, &members[index].0)?;
                f.write_str(": ")?;
            }
            child.write(f, inner)?;
        }
        new_line(f, level)?;
        f.write_char(close)
    }
}

fn write_string(f: &mut fmt::Formatter<'_>, text: &str) -> fmt::Result {
    f.write_char('"')?;
    for character in text.chars() {
        match character {
            '"' | '\\' => write!(f, "\\{character}")?,
            '\u{8}' => f.write_str("\\b")?,
            '\u{c}' => f.write_str("\\f")?,
            '\n' => f.write_str("\\n")?,
            '\r' => f.write_str("\\r")?,
            '\t' => f.write_str("\\t")?,
            ..' ' => write!(f, "\\u{:04x}", u32::from(character))?,
            _ => f.write_char(character)?,
        }
    }
    f.write_char('"')
}

/// `{:#}` indents, as `jsonb_pretty` does.
impl fmt::Display for Json {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write(f, f.alternate().then_some(0))
    }
}
