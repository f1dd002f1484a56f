//! Numbers one entry's events, and gives them as rows.

use daybook_format::{Actor, Entry, Position, Timestamp, Tip};
use daybook_query::Bounds;
use daybook_value::{Json, SqlError, Text, Type, Value};

use crate::Emit;
use crate::log::{position_value, text_or_null};

pub(super) const COLUMNS: &[(&str, Type)] = &[
    ("position", Type::Int8),
    ("n", Type::Int4),
    ("time", Type::TIMESTAMPTZ),
    ("kind", Type::Text),
    ("role", Type::Text),
    ("person", Type::Text),
    ("address", Type::Text),
    ("object", Type::Text),
    ("sqlstate", Type::Text),
    ("detail", Type::Jsonb),
    ("_hash", Type::Bytea),
    ("_statement", Type::Text),
    ("_parameters", Type::TEXT_ARRAY),
];
const DETAIL: usize = 9;
const HASH: usize = 10;
const TEXTS: [usize; 2] = [11, 12];

/// The members of `detail`.
pub(super) type Detail = Vec<(Text, Json)>;

pub(super) type Flow = Result<(), Stop>;

pub(super) enum Stop {
    /// The statement wants no more rows.
    Enough,
    Failed(SqlError),
}

impl<E: Into<SqlError>> From<E> for Stop {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

/// An empty text stands for NULL.
pub(super) struct Event<'a> {
    pub time: Timestamp,
    pub kind: &'a str,
    /// An encoded [`Actor`].
    pub actor: &'a str,
    pub address: &'a str,
    pub object: Value,
    pub sqlstate: &'a str,
    pub detail: Detail,
    /// The statement and its parameters.
    pub texts: [Value; 2],
}

pub(super) struct Output<'a> {
    emit: &'a mut Emit<'a>,
    bounds: &'a Bounds,
    tip: Tip,
    /// How many events the entry has had.
    count: u32,
}

impl<'a> Output<'a> {
    pub fn new(bounds: &'a Bounds, emit: &'a mut Emit<'_>) -> Self {
        Self { emit, bounds, tip: Tip::ORIGIN, count: 0 }
    }

    pub fn wants_detail(&self) -> bool {
        self.bounds.uses(DETAIL)
    }

    pub fn wants_texts(&self) -> bool {
        TEXTS.iter().any(|&column| self.bounds.uses(column))
    }

    /// The events from here on are those of the entry that ends at `tip`.
    pub fn begin(&mut self, tip: Tip) {
        (self.tip, self.count) = (tip, 0);
    }

    /// Gives something that the entry's own actor did.
    pub fn change(&mut self, entry: &Entry<'_>, kind: &str, object: &str, detail: Detail) -> Flow {
        let (time, actor, object) =
            (entry.header.time, entry.body.label.actor, text_or_null(object));
        let (address, sqlstate, texts) = Default::default();
        self.give(Event { time, kind, actor, address, object, sqlstate, detail, texts })
    }

    pub fn give(&mut self, event: Event<'_>) -> Flow {
        let (actor, [statement, parameters]) = (Actor::decode(event.actor), event.texts);
        self.count += 1;
        let row = [
            position_value(self.tip.position),
            self.count.into(),
            event.time.into(),
            event.kind.into(),
            text_or_null(actor.role),
            text_or_null(actor.person),
            text_or_null(event.address),
            event.object,
            text_or_null(event.sqlstate),
            Json::object(event.detail).into(),
            self.bounds.uses(HASH).then(|| Value::bytes(&self.tip.hash.0)).into(),
            statement,
            parameters,
        ];
        if (self.emit)(&row)? { Ok(()) } else { Err(Stop::Enough) }
    }
}

/// What a member of `detail` can be made from.
pub(super) trait ToJson {
    fn to_json(self) -> Json;
}

pub(super) fn member(name: &'static str, value: impl ToJson) -> (Text, Json) {
    (Text::new_static(name), value.to_json())
}

macro_rules! to_json {
    ($($source:ty: $value:ident => $json:expr),* $(,)?) => {$(
        impl ToJson for $source {
            fn to_json(self) -> Json {
                let $value = self;
                $json
            }
        }
    )*};
}

to_json! {
    Json: it => it,
    bool: it => Json::Bool(it),
    &str: it => Json::String(it.into()),
    String: it => Json::String(it.into()),
    u32: it => Json::Number(i64::from(it).into()),
    Position: it => Json::Number((it.get() as i64).into()),
}

impl<T: ToJson> ToJson for Option<T> {
    fn to_json(self) -> Json {
        self.map_or(Json::Null, T::to_json)
    }
}

impl<T: ToJson> ToJson for Vec<T> {
    fn to_json(self) -> Json {
        Json::Array(self.into_iter().map(T::to_json).collect())
    }
}

/// A value before and after.
impl<T: ToJson> ToJson for [T; 2] {
    fn to_json(self) -> Json {
        Json::Array(self.map(T::to_json).into())
    }
}
