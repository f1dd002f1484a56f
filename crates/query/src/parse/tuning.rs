//! Clauses that only tune how PostgreSQL stores rows. They change no answer and no right, so
//! Daybook takes them and keeps nothing of them.

use sqlparser::ast::{Ident, ObjectName};
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::DIALECT;
use super::respell::{is_word, starts_with};

const OPTIONS: &str = "autovacuum_analyze_scale_factor autovacuum_analyze_threshold \
    autovacuum_enabled autovacuum_freeze_max_age autovacuum_freeze_min_age \
    autovacuum_freeze_table_age autovacuum_multixact_freeze_max_age \
    autovacuum_multixact_freeze_min_age autovacuum_multixact_freeze_table_age \
    autovacuum_vacuum_cost_delay autovacuum_vacuum_cost_limit \
    autovacuum_vacuum_insert_scale_factor autovacuum_vacuum_insert_threshold \
    autovacuum_vacuum_scale_factor autovacuum_vacuum_threshold deduplicate_items fillfactor \
    log_autovacuum_min_duration n_distinct n_distinct_inherited parallel_workers \
    toast_tuple_target vacuum_index_cleanup vacuum_truncate";
/// Room for every option, twice.
const MAX_TOKENS: usize = 500;

/// An `ALTER TABLE` that does nothing else, and the names in it.
pub struct Tuning {
    pub if_exists: bool,
    pub table: ObjectName,
    pub column: Option<Ident>,
    pub index: Option<Ident>,
}

/// The length of a list such as `(fillfactor = 80)` at the start, if it has only those options.
fn options_length(tokens: &[TokenWithSpan]) -> Option<usize> {
    let end = tokens.iter().take(MAX_TOKENS).position(|it| it.token == Token::RParen)?;
    let (open, inside) = tokens[..end].split_first()?;
    let is_tuning = |option: &[TokenWithSpan]| {
        let is_for_toast = option.get(1).is_some_and(|it| it.token == Token::Period)
            && starts_with(option, "toast");
        let [name, rest @ ..] = &option[if is_for_toast { 2 } else { 0 }..] else { return false };
        if let ([_, value], true) = (rest, is_word(name, "fillfactor"))
            && !matches!(value.to_string().trim_matches('\'').parse(), Ok(10..=100))
        {
            return false;
        }
        OPTIONS.split(' ').any(|known| is_word(name, known))
            && rest.split_first().is_none_or(|(sign, it)| sign.token == Token::Eq && is_value(it))
    };
    let mut options = inside.split(|it| it.token == Token::Comma);
    (open.token == Token::LParen && options.all(is_tuning)).then_some(end + 1)
}

fn is_value(tokens: &[TokenWithSpan]) -> bool {
    use Token::{Minus, Number, SingleQuotedString, Word};
    matches!(
        Vec::from_iter(tokens.iter().map(|it| &it.token))[..],
        [Word(_) | Number(..) | SingleQuotedString(_)] | [Minus, Number(..)]
    )
}

/// Takes out each `WITH (...)` of a table, a key or an index.
pub(super) fn drop_options(tokens: &mut Vec<TokenWithSpan>) {
    let openings = ["create table", "alter table", "create index", "create unique index"];
    if !openings.iter().any(|words| starts_with(tokens, words)) {
        return;
    }
    let all = std::mem::take(tokens);
    let mut rest = &all[..];
    while let [first, after @ ..] = rest {
        let length = is_word(first, "with").then(|| options_length(after)).flatten();
        tokens.extend(length.is_none().then(|| first.clone()));
        rest = &after[length.unwrap_or(0)..];
    }
}

impl Tuning {
    /// Reads what follows `ALTER TABLE`.
    pub(super) fn of(tokens: &[TokenWithSpan]) -> Option<Self> {
        let tokens = Some(tokens).filter(|it| it.len() <= MAX_TOKENS)?;
        let mut parser = Parser::new(&DIALECT).with_tokens_with_locations(tokens.to_vec());
        let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
        _ = parser.parse_keyword(Keyword::ONLY);
        let (table, mut column, mut index) = (parser.parse_object_name(false).ok()?, None, None);
        if parser.parse_keywords(&[Keyword::CLUSTER, Keyword::ON]) {
            index = Some(parser.parse_identifier().ok()?);
        } else if parser.parse_keyword(Keyword::ALTER) {
            _ = parser.parse_keyword(Keyword::COLUMN);
            column = Some(parser.parse_identifier().ok()?);
        }
        let rest = tokens.get(parser.index()..)?;
        let after =
            |words: &str| starts_with(rest, words).then(|| &rest[words.split(' ').count()..]);
        let is_one_of = |all: &[&str]| all.iter().any(|it| after(it).is_some_and(<[_]>::is_empty));
        let list = after("set").or(after("reset"));
        let sets_options = list.is_some_and(|list| options_length(list) == Some(list.len()));
        let is_tuning = match (&index, &column) {
            (Some(_), _) => rest.is_empty(),
            (_, Some(_)) => {
                let settings = ["set statistics", "set storage", "set compression"];
                sets_options || settings.into_iter().filter_map(after).any(is_value)
            }
            // The feed always has the whole of an old row.
            _ => {
                sets_options
                    || is_one_of(&[
                        "set without cluster",
                        "replica identity default",
                        "replica identity full",
                    ])
            }
        };
        is_tuning.then_some(Self { if_exists, table, column, index })
    }
}
