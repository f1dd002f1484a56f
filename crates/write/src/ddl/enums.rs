//! `CREATE TYPE ... AS ENUM`, and `ADD VALUE`.

use std::sync::Arc;

use daybook_catalog::{TypeKind, UserType};
use daybook_query::Carried;
use daybook_value::{Label, Result, SqlError, SqlState};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::Editor;
use super::types::refuse_rest;
use crate::limits::{self, MAX_LABELS, MAX_NAME_BYTES};
use crate::names;

/// Between the ranks of neighbours at first. Each label that comes between two halves their gap.
const GAP: i64 = 1 << 40;

pub(super) struct NewLabel {
    text: String,
    if_not_exists: bool,
    /// `BEFORE` or `AFTER`, and which.
    beside: Option<(Keyword, String)>,
}

fn parse_label(parser: &mut Parser<'_>) -> Result<String, ParserError> {
    let next = parser.next_token();
    match next.token {
        Token::SingleQuotedString(text) => Ok(text),
        _ => parser.expected("a string", next),
    }
}

impl NewLabel {
    pub fn parse(parser: &mut Parser<'_>) -> Result<Self, ParserError> {
        let if_not_exists = parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
        let text = parse_label(parser)?;
        let side = parser.parse_one_of_keywords(&[Keyword::BEFORE, Keyword::AFTER]);
        let beside = side.map(|side| parse_label(parser).map(|it| (side, it))).transpose()?;
        Ok(Self { text, if_not_exists, beside })
    }

    fn rank_among(&self, labels: &[Arc<Label>]) -> Result<i64> {
        let ranks = labels.iter().map(|label| label.rank);
        let Some((side, text)) = &self.beside else {
            return Ok(ranks.max().map_or(0, |last| last + GAP));
        };
        let near = labels.iter().find(|label| label.text == *text).map(|label| label.rank);
        let near = near.ok_or_else(|| {
            SqlError::invalid_parameter(format!("\"{text}\" is not an existing enum label"))
        })?;
        let far = match side {
            Keyword::BEFORE => ranks.filter(|&rank| rank < near).max().unwrap_or(near - 2 * GAP),
            _ => ranks.filter(|&rank| rank > near).min().unwrap_or(near + 2 * GAP),
        };
        if near.abs_diff(far) < 2 {
            return Err(SqlError::limit(format!("no more labels fit on that side of \"{text}\""))
                .with_hint("Add it at either end, or beside another."));
        }
        Ok(near.midpoint(far))
    }
}

fn enum_of(mut labels: Vec<Arc<Label>>) -> Result<TypeKind> {
    limits::check(labels.len(), MAX_LABELS, "an enum", "labels")?;
    for label in &labels {
        daybook_value::text::utf8(label.text.as_bytes())?;
        limits::check(label.text.len(), MAX_NAME_BYTES, "a label", "bytes")?;
    }
    labels.sort_by(|a, b| a.text.cmp(&b.text));
    match labels.windows(2).find(|pair| pair[0].text == pair[1].text) {
        Some(pair) => Err(repeated(&pair[0].text, SqlState::UNIQUE_VIOLATION)),
        None => Ok(TypeKind::Enum(labels.into())),
    }
}

fn repeated(text: &str, code: SqlState) -> SqlError {
    SqlError::new(code, format!("enum label \"{text}\" already exists"))
}

impl Editor<'_, '_> {
    pub(super) fn create_enum(&mut self, statement: &Carried) -> Result<()> {
        let (name, texts) = statement.parse(|parser| {
            let name = parser.parse_object_name(false)?;
            if !parser.parse_keywords(&[Keyword::AS, Keyword::ENUM]) {
                return Ok(Err(refuse_rest(parser, statement.tag)));
            }
            parser.expect_token(&Token::LParen)?;
            let texts = parser.parse_comma_separated0(parse_label, Token::RParen)?;
            parser.expect_token(&Token::RParen).map(|_| Ok((name, texts)))
        })??;
        let label =
            |(place, text): (i64, _)| Arc::new(Label { rank: place.saturating_mul(GAP), text });
        self.add_type(&name, enum_of((0..).zip(texts).map(label).collect())?)
    }

    pub(super) fn add_label(&mut self, changed: &mut UserType, new: &NewLabel) -> Result<()> {
        let labels =
            changed.as_enum().ok_or_else(|| names::wrong_kind(&changed.name, "an enum"))?;
        if labels.iter().any(|label| label.text == new.text) {
            return self
                .skip_if(new.if_not_exists, repeated(&new.text, SqlState::DUPLICATE_OBJECT));
        }
        let label = Arc::new(Label { rank: new.rank_among(labels)?, text: new.text.clone() });
        changed.kind = enum_of(labels.iter().cloned().chain([label]).collect())?;
        Ok(())
    }
}
