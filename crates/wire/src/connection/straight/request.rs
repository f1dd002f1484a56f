//! Recognising a request of the form `(Bind [Describe] Execute)+ Sync`, without taking any of it.

use daybook_session::{Detour, Session, Shape, Statement};

use crate::connection::extended::POOLED;
use crate::frontend::{Fields, Target, tag};
use crate::input::Input;

/// A pass never yields, so the other connections of its thread wait for all of these.
const MAX_STATEMENTS: usize = 128;
/// A longer request must make room for itself.
const MAX_BYTES: usize = 64 << 10;

pub struct Request<'a> {
    pub items: Vec<Item<'a>>,
    /// With its Sync.
    pub len_bytes: usize,
}

/// One statement's messages.
#[derive(Clone)]
pub struct Item<'a> {
    pub name: &'a str,
    pub statement: Statement,
    /// The rest of its Bind.
    pub arguments: Fields<'a>,
    pub is_described: bool,
    pub has_row_limit: bool,
}

impl<'a> Request<'a> {
    /// Gives [`Detour::Unfinished`] if all that has arrived could begin one.
    pub fn find(input: &'a Input, session: &Session) -> Result<Self, Detour> {
        let (mut frames, mut len_bytes) = (input.ahead(), 0);
        let mut next = || {
            let Some(frame) = frames.next() else {
                let fits = len_bytes + input.unfinished_bytes() <= MAX_BYTES;
                return Err(if fits { Detour::Unfinished } else { Detour::Size });
            };
            len_bytes += frame.len_bytes();
            (len_bytes <= MAX_BYTES).then(|| (frame.tag, input.fields(&frame))).ok_or(Detour::Size)
        };
        let (mut items, mut shape) = (Vec::<Item<'_>>::new(), Shape::default());
        loop {
            let mut arguments = match next()? {
                (tag::BIND, _) if items.len() == MAX_STATEMENTS => return Err(Detour::Size),
                (tag::BIND, fields) => fields,
                (tag::SYNC, _) if !items.is_empty() => break,
                _ => return Err(Detour::Messages),
            };
            let name = match (arguments.text()?, arguments.text()?) {
                ("", name) if name.starts_with(POOLED) => return Err(Detour::Pooled),
                ("", name) if !name.is_empty() => name,
                _ => return Err(Detour::Messages),
            };
            let statement = session.statement(name)?;
            shape.add(&statement)?;
            let (mut tag, mut fields) = next()?;
            let is_described = tag == tag::DESCRIBE && fields.target()? == Target::Portal("");
            if is_described {
                (tag, fields) = next()?;
            }
            // Its client goes by a description that the general path would hold back with a result.
            let awaits_description = !is_described
                && (statement.is_description_promised()
                    || items.iter().any(|it| it.is_described && it.statement.is(&statement)));
            if tag != tag::EXECUTE || !fields.text()?.is_empty() || awaits_description {
                return Err(Detour::Messages);
            }
            let has_row_limit = fields.i32()? > 0;
            items.push(Item { name, statement, arguments, is_described, has_row_limit });
        }
        shape.end().map(|()| Self { items, len_bytes })
    }
}
