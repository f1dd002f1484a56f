//! A statement's text for someone who may see its names, and none of its data.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Word};

use super::{DIALECT, parameter_index};

/// No more of a text is read, so that a long one costs its watcher little.
const MAX_READ_BYTES: usize = 32 << 10;

/// About the first `max_bytes` of a statement, rebuilt from the parser's own tokens, with `?` for
/// each constant and with no comments.
///
/// The statement must have been bound. Parsing is not enough, since a misquoted constant parses as
/// a name. It can still bind as an alias, so this gives `None` if a name looks like a part of one.
pub fn without_constants(sql: &str, max_bytes: usize) -> Option<String> {
    let tokens = first_tokens(sql);
    let is_odd = |it: &TokenWithSpan| matches!(&it.token, Token::Word(word) if !is_plain(word));
    if tokens.windows(2).any(is_joined) || has_bare_alias(&tokens) || tokens.iter().any(is_odd) {
        return None;
    }
    let mut shown = String::new();
    for TokenWithSpan { token, .. } in &tokens {
        match token {
            _ if shown.len() >= max_bytes => break,
            Token::Whitespace(_) if shown.is_empty() || shown.ends_with(' ') => {}
            Token::Whitespace(_) => shown.push(' '),
            constant if is_constant(constant) => shown.push('?'),
            other => shown.push_str(&other.to_string()),
        }
    }
    Some(shown.trim_end().into())
}

/// The keywords among a statement's first two words, such as `CREATE TABLE`.
pub fn opening_keywords(sql: &str) -> String {
    let tokens = first_tokens(sql);
    let words = tokens.iter().filter(|it| !matches!(it.token, Token::Whitespace(_))).take(2);
    let keywords = words.map_while(|it| match &it.token {
        Token::Word(word) if word.keyword != Keyword::NoKeyword => Some(word.value.to_uppercase()),
        _ => None,
    });
    let mut keywords = Vec::from_iter(keywords);
    // A value may stand there, and one that lacks its quotes may be a keyword.
    if keywords.first().is_some_and(|it| it == "SELECT") {
        keywords.truncate(1);
    }
    keywords.join(" ")
}

fn first_tokens(sql: &str) -> Vec<TokenWithSpan> {
    let start = &sql[..sql.floor_char_boundary(MAX_READ_BYTES)];
    let mut tokens = Vec::new();
    // A string that is cut is an error, which leaves the tokens before it. Anything else that is
    // cut may have become another kind of token.
    let made = Tokenizer::new(&DIALECT, start).tokenize_with_location_into_buf(&mut tokens);
    if made.is_ok() && start.len() < sql.len() {
        tokens.pop();
    }
    tokens
}

/// Whether a word touches a constant. A keyword counts too, since it may be a surname.
fn is_joined(pair: &[TokenWithSpan]) -> bool {
    let touches = |word: &Token, other| matches!(word, Token::Word(_)) && is_constant(other);
    touches(&pair[0].token, &pair[1].token) || touches(&pair[1].token, &pair[0].token)
}

/// Whether the word after a constant may be its alias, and so the rest of it, as in `'O' Day`.
fn has_bare_alias(tokens: &[TokenWithSpan]) -> bool {
    let solid = tokens.iter().map(|it| &it.token).filter(|it| !matches!(it, Token::Whitespace(_)));
    solid.clone().zip(solid.skip(1)).any(|(before, after)| {
        matches!(after, Token::Word(word) if is_constant(before) && !goes_on(word))
    })
}

/// Whether it continues an expression or starts a clause.
fn goes_on(word: &Word) -> bool {
    const WORDS: &str = "AND AS ASC AT BETWEEN COLLATE CROSS DESC ELSE END ESCAPE EXCEPT FETCH \
        FOLLOWING FOR FROM FULL GROUP HAVING ILIKE IN INNER INTERSECT IS JOIN LEFT LIKE LIMIT NOT \
        NULLS OFFSET ON OR ORDER PRECEDING RETURNING RIGHT ROW ROWS SIMILAR THEN UNION WHEN WHERE \
        WINDOW";
    word.quote_style.is_none() && WORDS.split(' ').any(|it| it.eq_ignore_ascii_case(&word.value))
}

/// Whether it is quoted, or has only letters, digits and underscores. The parser takes any other
/// character beyond ASCII for a letter too, such as a no-break space or a curly quote.
fn is_plain(word: &Word) -> bool {
    word.quote_style.is_some() || word.value.chars().all(|it| it.is_alphanumeric() || it == '_')
}

/// Whatever is not known to be something else counts as one.
fn is_constant(token: &Token) -> bool {
    match token {
        Token::Whitespace(_) => false,
        Token::Word(word) => matches!(word.keyword, Keyword::TRUE | Keyword::FALSE),
        Token::Placeholder(name) => parameter_index(name).is_err(),
        other => !other.to_string().chars().all(|it| "+-*/<>=~!@#%^&|?()[],.:;".contains(it)),
    }
}
