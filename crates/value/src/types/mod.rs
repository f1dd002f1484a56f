//! SQL types, with PostgreSQL's OIDs and modifiers.

mod names;

use serde::{Deserialize, Serialize};

use crate::{Result, SqlError, SqlState};

/// A type and its modifier. It is stored as its OID and typmod, which never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "(u32, i32)", try_from = "(u32, i32)")]
pub enum Type {
    /// A quoted literal, NULL or a parameter, until its use gives it a type.
    Unknown,
    Bool,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    Numeric(Option<Precision>),
    Text,
    Varchar(Option<u32>),
    /// `CHAR(n)`.
    Bpchar(Option<u32>),
    Name,
    /// The one-byte `"char"` of PostgreSQL's catalogs.
    Char,
    Oid,
    RegClass,
    RegType,
    RegNamespace,
    RegProc,
    Date,
    /// The modifier of a time type is its number of fractional digits.
    Time(Option<u8>),
    Timestamp(Option<u8>),
    TimestampTz(Option<u8>),
    Interval,
    Uuid,
    Bytea,
    Json,
    Jsonb,
    Void,
    /// By its id in the catalog, which has its name and its labels. Invariant: at least `FIRST_ENUM`.
    Enum(u32),
    /// One dimension, counted from 1. Made by [`Type::array`].
    Array(Element),
}

/// The `p` and `s` of `NUMERIC(p, s)`. Invariant: `1 <= digits <= 1000`, `scale <= 1000`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Precision {
    pub digits: u16,
    pub scale: u16,
}

/// An array's element type, which has no modifier. Invariant: an index into `TYPES`, `VECTOR`, or an
/// enum's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Element(u32);

impl Element {
    const VECTOR: Self = Self(FIRST_ENUM - 1);

    pub fn get(self) -> Type {
        match self {
            Self::VECTOR => Type::Int2,
            Self(id @ FIRST_ENUM..) => Type::Enum(id),
            Self(index) => TYPES[index as usize].ty,
        }
    }
}

/// One row of `pg_type`.
struct Info {
    ty: Type,
    oid: u32,
    /// Zero if the type has no arrays.
    array_oid: u32,
    name: &'static str,
    sql_name: &'static str,
    size: i16,
    category: char,
}

const fn info(
    ty: Type,
    (oid, array_oid): (u32, u32),
    (name, sql_name): (&'static str, &'static str),
    size: i16,
    category: char,
) -> Info {
    Info { ty, oid, array_oid, name, sql_name, size, category }
}

static TYPES: [Info; 28] = [
    info(Type::Text, (25, 1009), ("text", "text"), -1, 'S'),
    info(Type::Int4, (23, 1007), ("int4", "integer"), 4, 'N'),
    info(Type::Int8, (20, 1016), ("int8", "bigint"), 8, 'N'),
    info(Type::NUMERIC, (1700, 1231), ("numeric", "numeric"), -1, 'N'),
    info(Type::TIMESTAMPTZ, (1184, 1185), ("timestamptz", "timestamp with time zone"), 8, 'D'),
    info(Type::Bool, (16, 1000), ("bool", "boolean"), 1, 'B'),
    info(Type::Int2, (21, 1005), ("int2", "smallint"), 2, 'N'),
    info(Type::VARCHAR, (1043, 1015), ("varchar", "character varying"), -1, 'S'),
    info(Type::Date, (1082, 1182), ("date", "date"), 4, 'D'),
    info(Type::TIMESTAMP, (1114, 1115), ("timestamp", "timestamp without time zone"), 8, 'D'),
    info(Type::Uuid, (2950, 2951), ("uuid", "uuid"), 16, 'U'),
    info(Type::Bytea, (17, 1001), ("bytea", "bytea"), -1, 'U'),
    info(Type::Jsonb, (3802, 3807), ("jsonb", "jsonb"), -1, 'U'),
    info(Type::Unknown, (705, 0), ("unknown", "unknown"), -2, 'X'),
    info(Type::Float4, (700, 1021), ("float4", "real"), 4, 'N'),
    info(Type::Float8, (701, 1022), ("float8", "double precision"), 8, 'N'),
    info(Type::BPCHAR, (1042, 1014), ("bpchar", "character"), -1, 'S'),
    info(Type::Name, (19, 1003), ("name", "name"), 64, 'S'),
    info(Type::Char, (18, 1002), ("char", "\"char\""), 1, 'Z'),
    info(Type::Oid, (26, 1028), ("oid", "oid"), 4, 'N'),
    info(Type::RegClass, (2205, 2210), ("regclass", "regclass"), 4, 'N'),
    info(Type::RegType, (2206, 2211), ("regtype", "regtype"), 4, 'N'),
    info(Type::RegNamespace, (4089, 4090), ("regnamespace", "regnamespace"), 4, 'N'),
    info(Type::RegProc, (24, 1008), ("regproc", "regproc"), 4, 'N'),
    info(Type::TIME, (1083, 1183), ("time", "time without time zone"), 8, 'D'),
    info(Type::Interval, (1186, 1187), ("interval", "interval"), 16, 'T'),
    info(Type::Json, (114, 199), ("json", "json"), -1, 'U'),
    info(Type::Void, (2278, 0), ("void", "void"), 4, 'P'),
];

/// What all enums share. An enum's OID, and its array's, is its id and then one of these bytes.
static ENUM: Info = info(Type::Unknown, (250, 251), ("enum", "enum"), 4, 'E');
const FIRST_ENUM: u32 = 256;

/// PostgreSQL counts a length word in the typmods of variable-length types.
const TYPMOD_HEADER: i32 = 4;

impl Type {
    pub const NUMERIC: Self = Self::Numeric(None);
    pub const VARCHAR: Self = Self::Varchar(None);
    pub const BPCHAR: Self = Self::Bpchar(None);
    pub const TIME: Self = Self::Time(None);
    pub const TIMESTAMP: Self = Self::Timestamp(None);
    pub const TIMESTAMPTZ: Self = Self::TimestampTz(None);
    pub const TEXT_ARRAY: Self = Self::Array(Element(0));
    /// The type of `pg_index.indkey`: an array of `smallint` that is written `1 2` and
    /// subscripted from 0. Only the catalog's columns have it.
    pub const INT2VECTOR: Self = Self::Array(Element::VECTOR);

    /// Every built-in type, without modifiers.
    pub fn all() -> impl Iterator<Item = Self> {
        let scalars = TYPES.iter().map(|info| info.ty);
        scalars.clone().chain(scalars.filter_map(Self::array))
    }

    /// The type without its modifier.
    #[inline]
    pub fn base(self) -> Self {
        match self {
            Self::Numeric(_) => Self::NUMERIC,
            Self::Varchar(_) => Self::VARCHAR,
            Self::Bpchar(_) => Self::BPCHAR,
            Self::Time(_) => Self::TIME,
            Self::Timestamp(_) => Self::TIMESTAMP,
            Self::TimestampTz(_) => Self::TIMESTAMPTZ,
            other => other,
        }
    }

    /// The array of this type; `None` for arrays, `unknown` and `void`.
    pub fn array(self) -> Option<Self> {
        if let Self::Enum(id) = self {
            return Some(Self::Array(Element(id)));
        }
        let index = TYPES.iter().position(|info| info.ty == self.base() && info.array_oid != 0)?;
        Some(Self::Array(Element(index as u32)))
    }

    pub fn element(self) -> Option<Self> {
        match self {
            Self::Array(element) => Some(element.get()),
            _ => None,
        }
    }

    /// The id of the enum that it is, or is an array of.
    #[inline]
    pub fn enum_id(self) -> Option<u32> {
        match self {
            Self::Enum(id) | Self::Array(Element(id @ FIRST_ENUM..)) => Some(id),
            _ => None,
        }
    }

    /// The row of this type, or of its element.
    fn info(self) -> &'static Info {
        if self.enum_id().is_some() {
            return &ENUM;
        }
        let scalar = self.element().unwrap_or(self.base());
        TYPES.iter().find(|info| info.ty == scalar).expect("every scalar type is in TYPES")
    }

    pub fn oid(self) -> u32 {
        let own = match self {
            Self::INT2VECTOR => 22,
            Self::Array(_) => self.info().array_oid,
            _ => self.info().oid,
        };
        self.enum_id().unwrap_or(0) << 8 | own
    }

    /// `None` for 0 and for types that Daybook lacks.
    pub fn from_oid(oid: u32) -> Option<Self> {
        let id = Some(oid >> 8).filter(|&id| id >= FIRST_ENUM);
        let enums = id.into_iter().flat_map(|id| [Self::Enum(id), Self::Array(Element(id))]);
        { enums }.find(|ty| ty.oid() == oid).or_else(|| Self::built_in(oid))
    }

    /// The same without enums, of which only the catalog knows whether they exist.
    pub fn built_in(oid: u32) -> Option<Self> {
        Self::all().chain([Self::INT2VECTOR]).find(|ty| ty.oid() == oid)
    }

    /// `pg_type.typlen`, as RowDescription reports it.
    pub fn size(self) -> i16 {
        if self.is_array() { -1 } else { self.info().size }
    }

    /// `pg_type.typcategory`.
    pub fn category(self) -> char {
        if self.is_array() { 'A' } else { self.info().category }
    }

    /// `pg_type.typispreferred`: the type that wins ties within its category.
    pub fn is_preferred(self) -> bool {
        use Type::{Bool, Float8, Interval, Oid, Text, TimestampTz};
        matches!(self, Bool | Float8 | Oid | Text | TimestampTz(_) | Interval)
    }

    /// The modifier as RowDescription and `pg_attribute` report it; -1 for none.
    pub fn typmod(self) -> i32 {
        match self {
            Self::Numeric(Some(Precision { digits, scale })) => {
                (i32::from(digits) << 16 | i32::from(scale)) + TYPMOD_HEADER
            }
            Self::Varchar(Some(length)) | Self::Bpchar(Some(length)) => {
                length as i32 + TYPMOD_HEADER
            }
            Self::Time(Some(digits))
            | Self::Timestamp(Some(digits))
            | Self::TimestampTz(Some(digits)) => digits.into(),
            _ => -1,
        }
    }

    /// The reverse of [`Type::typmod`].
    pub fn with_typmod(self, typmod: i32) -> Result<Self> {
        let body = i64::from(typmod) - i64::from(TYPMOD_HEADER);
        match self {
            _ if typmod < 0 => Ok(self.base()),
            Self::Numeric(_) => self.with_modifiers(&[body >> 16, body & 0xffff]),
            Self::Varchar(_) | Self::Bpchar(_) => self.with_modifiers(&[body]),
            _ => self.with_modifiers(&[typmod.into()]),
        }
    }

    /// Whether a table may have a column of this type.
    pub fn is_storable(self) -> bool {
        use Type::*;
        let one = self.element().unwrap_or(self);
        one.is_keyable() || matches!(one, Float4 | Float8 | Time(_) | Interval | Json)
    }

    /// Whether such a column may be part of a key or an index.
    pub fn is_keyable(self) -> bool {
        use Type::*;
        self.is_integer()
            || matches!(self, Bool | Numeric(_) | Text | Varchar(_) | Uuid | Bytea | Jsonb)
            || matches!(self, Bpchar(_) | Date | Timestamp(_) | TimestampTz(_) | Enum(_))
    }

    /// Whether values may be sorted, grouped and compared.
    pub fn is_ordered(self) -> bool {
        !matches!(self.element().unwrap_or(self), Self::Json | Self::Void)
    }

    #[inline]
    pub fn is_array(self) -> bool {
        matches!(self, Self::Array(_))
    }

    #[inline]
    pub fn is_integer(self) -> bool {
        matches!(self, Self::Int2 | Self::Int4 | Self::Int8)
    }

    /// `oid` or one of its `reg` aliases.
    pub fn is_oid(self) -> bool {
        use Type::{Oid, RegClass, RegNamespace, RegProc, RegType};
        matches!(self, Oid | RegClass | RegType | RegNamespace | RegProc)
    }

    /// Whether its text, or its items', is looked up in the catalog.
    pub fn is_object_name(self) -> bool {
        matches!(
            self.element().unwrap_or(self),
            Type::RegClass | Type::RegNamespace | Type::RegProc
        )
    }

    /// `text`, `varchar`, `char(n)` or `name`.
    pub fn is_string(self) -> bool {
        matches!(self, Self::Text | Self::Varchar(_) | Self::Bpchar(_) | Self::Name)
    }

    /// The least and greatest value of a type that [`crate::Value::Int`] holds.
    #[inline]
    pub fn integer_range(self) -> Option<(i64, i64)> {
        match self {
            Self::Int2 => Some((i16::MIN.into(), i16::MAX.into())),
            Self::Int4 => Some((i32::MIN.into(), i32::MAX.into())),
            Self::Int8 => Some((i64::MIN, i64::MAX)),
            _ => self.is_oid().then_some((0, u32::MAX.into())),
        }
    }
}

impl From<Type> for (u32, i32) {
    fn from(ty: Type) -> Self {
        (ty.oid(), ty.typmod())
    }
}

impl TryFrom<(u32, i32)> for Type {
    type Error = SqlError;

    fn try_from((oid, typmod): (u32, i32)) -> Result<Self> {
        let missing = || format!("type with OID {oid} does not exist");
        Self::from_oid(oid)
            .ok_or_else(|| SqlError::new(SqlState::UNDEFINED_OBJECT, missing()))?
            .with_typmod(typmod)
    }
}
