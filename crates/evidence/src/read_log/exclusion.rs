//! Which tables a record rules out, whether or not the catalog that it was read under is retained.
//!
//! A read shows rows only of the tables whose ids are in its record, unless it uses the log or the
//! feed. A record with no ids rules out no table, unless its text uses none.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use daybook_format::Position;
use daybook_query::ast::{self, FunctionArg, FunctionArgExpr, TableFactor, Visit, Visitor};
use daybook_query::sqlparser::tokenizer::Token;
use daybook_query::{identifier, parse};
use daybook_value::Type;
use foldhash::HashMap;

use super::kin::Kin;
use super::meaning::ids_in;
use super::reach::{Operand, has_any_name, operand, table_in};
use super::{BLANK, CUT, Kind, MAX_REFUSED_BYTES, Record};
use crate::words::{log_mentions, name_in, tokens};

/// The texts are forgotten when they come to this much.
const MAX_TEXTS_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Exclusions {
    texts: HashMap<Box<str>, Text>,
    texts_bytes: usize,
}

/// What a statement says without any catalog.
#[derive(Default)]
struct Text {
    /// Each name that it could have for a table.
    names: BTreeSet<String>,
    is_select: bool,
    uses_no_table: bool,
    /// `None` if it may use the log in any other way.
    feeds: Option<Vec<Feed>>,
}

/// A call of `daybook.changes(after, table, ...)`.
struct Feed {
    after: Option<Operand>,
    tables: Vec<Operand>,
}

impl Exclusions {
    /// Whether the record cannot have shown a row of these tables. If so, neither can one that
    /// differs only by a later position, or by having the parameters that this one lacks.
    pub fn rules_out(&mut self, record: &Record<'_>, kin: &Kin) -> bool {
        let is_unexplained = record.kind == Kind::UnexplainedRead;
        let Some(ids) = record.relations() else {
            return !is_unexplained && self.text_of(record).uses_no_table;
        };
        let at = record.earliest_position().or(record.position).unwrap_or(Position::ORIGIN);
        // An unexplained read's names may be those of some other position.
        let counts = |&until: &Position| is_unexplained || at < until;
        if ids_in(ids).any(|id| kin.tables.get(&id).is_some_and(counts)) {
            return false;
        }
        let text = self.text_of(record);
        // Moving a parent's key moves its children's, which can then be read under other keys.
        let may_cascade = is_unexplained
            && !text.is_select
            && (at < kin.parents_known_from || ids_in(ids).any(|id| kin.leading.contains(&id)));
        if may_cascade || ids_in(ids).any(|id| kin.may_be_forgotten_kin(id, at, &text.names)) {
            return false;
        }
        if record.shows_only_relations() {
            return true;
        }
        // Its own transaction may have defined a view, or given a feed's name to another table.
        let is_plain = |id| {
            kin.known.get(&id).is_some_and(|known| match is_unexplained {
                true => known.is_table && known.since <= at,
                false => known.is_table || known.since <= at && !known.uses_log,
            })
        };
        let Some(feeds) = text.feeds.as_ref().filter(|it| it.is_empty() || !is_unexplained) else {
            return false;
        };
        let parameters = record.parameters().unwrap_or_default();
        ids_in(ids).all(is_plain) && feeds.iter().all(|feed| feed.rules_out(&parameters, kin))
    }

    fn text_of(&mut self, record: &Record<'_>) -> &Text {
        let sql = record.statement;
        if !self.texts.contains_key(sql) {
            self.texts_bytes += sql.len();
            if self.texts_bytes > MAX_TEXTS_BYTES {
                *self = Self::default();
            }
            let is_whole = !(record.is_cut() || sql.ends_with(CUT) || sql.contains(BLANK));
            self.texts.insert(sql.into(), Text::of(sql, is_whole).unwrap_or_default());
        }
        &self.texts[sql]
    }
}

impl Text {
    fn of(sql: &str, is_whole: bool) -> Option<Self> {
        const LEAD_TO_ROWS: [&str; 6] = ["from", "table", "daybook", "history", "diff", "receipt"];
        let tokens = tokens(sql)?;
        let name = |token: &Token| match token {
            Token::SingleQuotedString(text) => Some(table_in(text)),
            word => name_in(word),
        };
        let parsed = parse(sql).ok().filter(|parsed| is_whole && parsed.len() == 1);
        let is_select = tokens.first().and_then(name_in).is_some_and(|it| it == "select");
        let mut feeds = Feeds(Vec::new());
        parsed.iter().flatten().for_each(|it| _ = it.statement.visit(&mut feeds));
        Some(Self {
            names: tokens.iter().filter_map(name).collect(),
            is_select,
            // A refusal's text is cut with no mark.
            uses_no_table: is_select
                && parsed.is_some()
                && sql.len() + char::MAX_LEN_UTF8 <= MAX_REFUSED_BYTES
                && !has_any_name(&tokens, &LEAD_TO_ROWS.map(String::from).into()),
            feeds: (parsed.is_some() && feeds.0.len() == log_mentions(&tokens)).then_some(feeds.0),
        })
    }
}

impl Feed {
    fn rules_out(&self, parameters: &[Option<&str>], kin: &Kin) -> bool {
        let mut after = Position::ORIGIN;
        if let Some(operand) = &self.after {
            operand.for_each_value(parameters, |it| after = Position::new(it.parse().unwrap_or(0)));
        }
        self.tables.iter().all(|table| {
            let mut may_follow = false;
            table.for_each_value(parameters, |given| {
                may_follow = kin.may_have_been_called(&[given, &table_in(given)], after);
            }) && !may_follow
        })
    }
}

/// Collects the feeds whose tables are all given as constants or parameters.
struct Feeds(Vec<Feed>);

impl Visitor for Feeds {
    type Break = ();

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        self.0.extend(feed_in(factor));
        ControlFlow::Continue(())
    }
}

fn feed_in(factor: &TableFactor) -> Option<Feed> {
    let (TableFactor::Table { name, args: Some(ast::TableFunctionArgs { args, .. }), .. }
    | TableFactor::Function { name, args, .. }) = factor
    else {
        return None;
    };
    let name: Option<Vec<_>> = name.0.iter().map(|it| it.as_ident().map(identifier)).collect();
    let given = |arg: &FunctionArg, ty| match arg {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => operand(expr, ty),
        _ => None,
    };
    let (after, tables) = args.split_first().filter(|(_, tables)| !tables.is_empty())?;
    let tables = tables.iter().map(|table| given(table, Type::Text)).collect::<Option<_>>()?;
    (name? == ["daybook", "changes"]).then(|| Feed { after: given(after, Type::Int8), tables })
}
