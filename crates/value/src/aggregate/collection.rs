//! Aggregates that keep every row: strings, arrays and JSON.

use crate::functions::call::Arg;
use crate::functions::json::{object_key, to_json, to_jsonb};
use crate::value::check_size;
use crate::{Context, Json, OwnZone, Result, Text, Value, text};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shape {
    Text,
    Bytes,
    Array,
    Json,
    Jsonb,
    JsonbObject,
}

/// Each shape fills one of the three lists.
#[derive(Clone, Debug)]
pub(super) struct Collection {
    shape: Shape,
    zone: OwnZone,
    /// Each item after its delimiter.
    joined: Vec<u8>,
    /// The length of the first delimiter, which only a merge needs. `None` while `joined` is unused.
    skipped: Option<usize>,
    items: Vec<Value>,
    /// The keys are empty for an array.
    members: Vec<(Text, Json)>,
    bytes: usize,
}

impl Collection {
    pub fn new(shape: Shape, zone: OwnZone) -> Self {
        Self {
            shape,
            zone,
            joined: Vec::new(),
            skipped: None,
            items: Vec::new(),
            members: Vec::new(),
            bytes: 0,
        }
    }

    pub fn push(&mut self, mut args: &[Value], context: &Context) -> Result<()> {
        let context = &context.in_zone(&self.zone);
        let first = <&Value>::read(&mut args)?;
        match self.shape {
            Shape::Text | Shape::Bytes if first.is_null() => Ok(()),
            Shape::Text | Shape::Bytes => {
                let between = <Option<&[u8]>>::read(&mut args)?.unwrap_or_default();
                self.join(between, Arg::read(&mut std::slice::from_ref(first))?)
            }
            Shape::Json if first.as_array().is_some() => {
                self.join(b", \n ", to_json(first, context)?.as_bytes())
            }
            Shape::Json => self.join(b", ", to_json(first, context)?.as_bytes()),
            Shape::Array => {
                self.items.push(first.clone());
                self.grow(size_of::<Value>() + first.heap_bytes())
            }
            Shape::Jsonb => self.add_member(Text::default(), to_jsonb(first, context)?),
            Shape::JsonbObject => self
                .add_member(object_key(first, context)?, to_jsonb(Arg::read(&mut args)?, context)?),
        }
    }

    fn join(&mut self, between: &[u8], item: &[u8]) -> Result<()> {
        self.skipped.get_or_insert(between.len());
        self.joined.extend_from_slice(between);
        self.joined.extend_from_slice(item);
        self.grow(between.len() + item.len())
    }

    fn add_member(&mut self, key: Text, json: Json) -> Result<()> {
        self.grow(key.len() + json.heap_bytes())?;
        self.members.push((key, json));
        Ok(())
    }

    fn grow(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        check_size(self.bytes)
    }

    pub fn merge(&mut self, later: Self) -> Result<()> {
        self.skipped = self.skipped.or(later.skipped);
        self.joined.extend(later.joined);
        self.items.extend(later.items);
        self.members.extend(later.members);
        self.grow(later.bytes)
    }

    pub fn finish(&self) -> Result<Value> {
        if self.skipped.is_none() && self.items.is_empty() && self.members.is_empty() {
            return Ok(Value::Null);
        }
        let joined = &self.joined[self.skipped.unwrap_or(0)..];
        match self.shape {
            Shape::Text => Ok(Value::text(text::utf8(joined)?)),
            Shape::Bytes => Ok(Value::bytes(joined)),
            Shape::Json => Ok(Value::Json(format!("[{}]", text::utf8(joined)?).into())),
            Shape::Array => Ok(self.items.clone().into()),
            Shape::Jsonb => {
                Json::Array(self.members.iter().map(|m| m.1.clone()).collect()).into_checked()
            }
            Shape::JsonbObject => Json::object(self.members.clone()).into_checked(),
        }
    }
}
