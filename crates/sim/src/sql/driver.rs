//! Turns statements into the protocol's messages, in the ways that real drivers do. It has no I/O.

use std::collections::BTreeSet;

use bytes::{BufMut, BytesMut};
use postgres_protocol::message::frontend;
use postgres_protocol::{IsNull, Oid};
use rand::Rng;

use super::replies::{Due, INT2, INT4, INT8, Replies, TEXT, has_binary_form};
use super::step::ARGUMENT;
use crate::profile::pick;

const FITS: &str = "a statement fits in a message";
/// No program prepares a statement with a label in its text, since it is sent only once.
const ONE_OFF: &str = "SET ";

/// How a driver sends statements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    /// psql and psycopg2: all in one Query.
    Script,
    /// node-postgres and `PQexecParams`: an unnamed statement each time, with text arguments.
    Unnamed,
    /// pgbench and psycopg: named statements, text arguments, and a Describe of every portal.
    Libpq,
    /// pgJDBC: named statements, and binary arguments of declared types. Only a statement's first
    /// portal is described, and later ones have binary results. An update asks for one row.
    Jdbc,
    /// asyncpg, pgx and tokio-postgres: each statement is described once, and then all is binary.
    Typed,
}

impl Style {
    pub fn draw_extended(rng: &mut impl Rng) -> Self {
        pick(rng, &[Self::Unnamed, Self::Libpq, Self::Libpq, Self::Jdbc, Self::Typed, Self::Typed])
    }
}

pub struct Driver {
    style: Style,
    /// Every marked value is an argument, and labels go by `set_config`. Otherwise only a value
    /// after `=` is, so that a request is the same one when a script repeats it.
    binds_all: bool,
    /// How many statements it has named.
    named: u32,
    pub replies: Replies,
}

/// One sending, up to the point where the driver waits.
pub struct Flight {
    pub bytes: BytesMut,
    /// It has no Query and no Parse.
    pub is_prepared: bool,
}

impl Driver {
    pub fn new(style: Style, binds_all: bool) -> Self {
        Self { style, binds_all, named: 0, replies: Replies::new() }
    }

    /// The round trip of its own in which a lone statement is prepared, if it needs one.
    pub fn prepare(&mut self, templates: &[String]) -> Option<Flight> {
        let ([template], Style::Typed, false) = (templates, self.style, self.replies.is_copying)
        else {
            return None;
        };
        let (Call { sql, .. }, mut bytes) = (self.call(template), BytesMut::new());
        if sql.starts_with(ONE_OFF) || self.replies.statements.contains_key(&sql) {
            return None;
        }
        self.parse(&sql, &[], &mut bytes);
        self.sync(&mut bytes);
        Some(Flight { bytes, is_prepared: false })
    }

    /// A round trip that prepares those of a later request's statements that it would keep.
    pub fn prepare_ahead(&mut self, templates: &[String]) -> Option<Flight> {
        let (mut bytes, mut texts) = (BytesMut::new(), BTreeSet::new());
        for call in Vec::from_iter(templates.iter().map(|template| self.call(template))) {
            let is_new = !self.replies.statements.contains_key(&call.sql);
            if self.keeps(&call.sql) && is_new && texts.insert(call.sql.clone()) {
                self.parse(&call.sql, &self.declared_types(&call), &mut bytes);
            }
        }
        (!bytes.is_empty()).then(|| {
            self.sync(&mut bytes);
            Flight { bytes, is_prepared: false }
        })
    }

    fn keeps(&self, sql: &str) -> bool {
        ![Style::Script, Style::Unnamed].contains(&self.style) && !sql.starts_with(ONE_OFF)
    }

    fn declared_types(&self, Call { arguments, label, .. }: &Call) -> Vec<Oid> {
        let declare =
            |it: &String| if it.parse::<i32>().is_ok() && label.is_none() { INT4 } else { TEXT };
        arguments.iter().filter(|_| self.style == Style::Jdbc).map(declare).collect()
    }

    /// Statements, or the data of the `COPY` that has just begun.
    pub fn request(&mut self, templates: &[String]) -> Flight {
        let (mut bytes, mut is_prepared) = (BytesMut::new(), false);
        if std::mem::take(&mut self.replies.is_copying) {
            // A piece of the data need not end with a row.
            for piece in templates.concat().as_bytes().chunks(7) {
                frontend::CopyData::new(piece).expect(FITS).write(&mut bytes);
            }
            frontend::copy_done(&mut bytes);
            self.replies.expect(Due::Answer { columns: None, label: None });
        } else if self.style == Style::Script {
            frontend::query(&templates.join("; ").replace(ARGUMENT, ""), &mut bytes).expect(FITS);
            templates.iter().for_each(|_| self.replies.expect(Due::DescribedAnswer));
        } else {
            is_prepared = true;
            for template in templates {
                is_prepared &= self.execute(self.call(template), &mut bytes);
            }
        }
        match self.style {
            Style::Script => self.replies.expect(Due::Ready),
            _ => self.sync(&mut bytes),
        }
        Flight { bytes, is_prepared }
    }

    fn sync(&mut self, bytes: &mut BytesMut) {
        frontend::sync(bytes);
        self.replies.expect(Due::Ready);
    }

    /// Returns the statement's name.
    fn parse(&mut self, sql: &str, declared: &[Oid], bytes: &mut BytesMut) -> String {
        self.named += 1;
        let name = if self.keeps(sql) { format!("s{}", self.named) } else { String::new() };
        frontend::parse(&name, sql, declared.iter().copied(), bytes).expect(FITS);
        self.replies.expect(Due::Parsed { sql: sql.into(), name: name.clone() });
        if self.style == Style::Typed {
            frontend::describe(b'S', &name, bytes).expect(FITS);
            self.replies.expect(Due::Parameters(sql.into()));
            self.replies.expect(Due::Description(sql.into()));
        }
        name
    }

    /// Returns whether its statement had been prepared.
    fn execute(&mut self, call: Call, bytes: &mut BytesMut) -> bool {
        let (declared, Call { sql, arguments, label }) = (self.declared_types(&call), call);
        let known = self.replies.statements.get(&sql).cloned();
        let is_prepared = known.is_some();
        let (name, told, columns) = match known {
            Some(statement) => (statement.name, statement.parameters, statement.columns),
            None => (self.parse(&sql, &declared, bytes), Vec::new(), None),
        };
        let types = if declared.is_empty() { told } else { declared };
        let binary = |place: usize| types.get(place).copied().filter(|&ty| has_binary_form(ty));
        let columns = columns.filter(|_| matches!(self.style, Style::Jdbc | Style::Typed));
        let columns = columns.map(|types| {
            Vec::from_iter(types.into_iter().map(|ty| Some(ty).filter(|&ty| has_binary_form(ty))))
        });
        let bound = frontend::bind(
            "",
            &name,
            (0..arguments.len()).map(|place| i16::from(binary(place).is_some())),
            arguments.iter().enumerate(),
            |(place, text), out| {
                match binary(place) {
                    Some(INT2) => out.put_i16(text.parse()?),
                    Some(INT4) => out.put_i32(text.parse()?),
                    Some(INT8) => out.put_i64(text.parse()?),
                    _ => out.put_slice(text.as_bytes()),
                }
                Ok(IsNull::No)
            },
            columns.iter().flatten().map(|ty| i16::from(ty.is_some())),
            bytes,
        );
        assert!(bound.is_ok(), "`{sql}` was said to take {types:?}");
        self.replies.expect(Due::Bound);
        if columns.is_none() && self.style != Style::Typed {
            frontend::describe(b'P', "", bytes).expect(FITS);
            self.replies.expect(Due::Description(sql.clone()));
        }
        let is_update = self.style == Style::Jdbc && columns.as_ref().is_some_and(Vec::is_empty);
        frontend::execute("", is_update.into(), bytes).expect(FITS);
        self.replies.expect(Due::Answer { columns, label });
        is_prepared
    }

    fn call(&self, template: &str) -> Call {
        let setting = template.strip_prefix("SET LOCAL ").and_then(|it| it.split_once(" = "));
        if let Some((name, value)) = setting.filter(|_| self.binds_all) {
            let value = value.trim_matches('\'').to_owned();
            let sql = format!("SELECT set_config('{name}', $1, true)");
            return Call { sql, arguments: vec![value.clone()], label: Some(value) };
        }
        let mut parts = template.trim().split(ARGUMENT);
        let (mut sql, mut arguments) = (parts.next().unwrap_or_default().to_owned(), Vec::new());
        for part in parts {
            let rest = part.trim_start_matches(|it: char| it == '-' || it.is_ascii_digit());
            if self.binds_all || sql.ends_with("= ") {
                arguments.push(part[..part.len() - rest.len()].to_owned());
                sql += &format!("${}{rest}", arguments.len());
            } else {
                sql += part;
            }
        }
        Call { sql, arguments, label: None }
    }
}

struct Call {
    sql: String,
    arguments: Vec<String>,
    /// The value that it sets, if it stands for `SET LOCAL`.
    label: Option<String>,
}
