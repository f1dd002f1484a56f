//! PostgreSQL's spellings that `sqlparser` reads as another dialect's.

use daybook_value::{Result, SqlError, quote_identifier};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

/// Makes `CREATE USER` a `CREATE ROLE ... LOGIN`, and drops the noise word `ENCRYPTED`.
pub(super) fn role_statement(tokens: &mut Vec<TokenWithSpan>) {
    let keyword = |token: &TokenWithSpan| match &token.token {
        Token::Word(word) => word.keyword,
        _ => Keyword::NoKeyword,
    };
    let [verb, noun, _name, ..] = &tokens[..] else { return };
    let (verb, noun) = (keyword(verb), keyword(noun));
    if !matches!((verb, noun), (Keyword::CREATE | Keyword::ALTER, Keyword::ROLE | Keyword::USER)) {
        return;
    }
    let noise = tokens[3..].windows(2).position(|pair| {
        (keyword(&pair[0]), keyword(&pair[1])) == (Keyword::ENCRYPTED, Keyword::PASSWORD)
    });
    if let Some(noise) = noise {
        tokens.remove(3 + noise);
    }
    if (verb, noun) == (Keyword::CREATE, Keyword::USER) {
        tokens[1].token = Token::make_keyword("ROLE");
        if !tokens[3..].iter().any(|t| matches!(keyword(t), Keyword::LOGIN | Keyword::NOLOGIN)) {
            tokens.push(TokenWithSpan::wrap(Token::make_keyword("LOGIN")));
        }
    }
}

/// Makes one string of the list in `ALTER ROLE r SET search_path = a, b`.
pub(super) fn role_path(tokens: &mut Vec<TokenWithSpan>) {
    const LIST: usize = 6;
    let is_of_role = starts_with(tokens, "alter role") || starts_with(tokens, "alter user");
    if !is_of_role
        || tokens.len() <= LIST
        || !starts_with(&tokens[3..], "set search_path")
        || is_word(&tokens[LIST], "default")
        || is_word(&tokens[LIST - 1], "from")
    {
        return;
    }
    let name = |item: &[TokenWithSpan]| match item {
        [only] => match &only.token {
            Token::Word(word) => {
                Some(quote_identifier(&super::identifier(&word.to_ident(only.span))))
            }
            Token::SingleQuotedString(name) => Some(quote_identifier(name)),
            _ => None,
        },
        _ => None,
    };
    let names: Option<Vec<_>> =
        tokens[LIST..].split(|it| it.token == Token::Comma).map(name).collect();
    if let Some(names) = names {
        tokens.truncate(LIST);
        tokens.push(TokenWithSpan::wrap(Token::SingleQuotedString(names.join(", "))));
    }
}

pub(super) fn is_word(token: &TokenWithSpan, text: &str) -> bool {
    matches!(&token.token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(text))
}

pub(super) fn starts_with(tokens: &[TokenWithSpan], words: &str) -> bool {
    let mut tokens = tokens.iter();
    words.split(' ').all(|word| tokens.next().is_some_and(|token| is_word(token, word)))
}

/// Where the bracket that opens at `open` closes. `None` if none does.
pub(super) fn closing(tokens: &[TokenWithSpan], open: usize) -> Option<usize> {
    let mut depth = 0;
    let end = (open..tokens.len()).find(|&at| {
        let token = &tokens[at].token;
        depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
        depth <= 0
    });
    end.filter(|&end| end > open)
}

/// Makes the word in `a.trim(` a plain name. The parser would read the brackets as a special form
/// and then again as a call, which doubles its work at each level.
pub(super) fn qualified_calls(tokens: &mut [TokenWithSpan]) {
    for start in 0..tokens.len() {
        if let [period, name, bracket, ..] = &mut tokens[start..]
            && (&period.token, &bracket.token) == (&Token::Period, &Token::LParen)
            && let Token::Word(word) = &mut name.token
        {
            word.keyword = sqlparser::keywords::Keyword::NoKeyword;
        }
    }
}

/// Makes `OPERATOR(pg_catalog.=) ANY` an `= ANY`, which is all that the parser knows.
pub(super) fn qualified_equals(tokens: &mut Vec<TokenWithSpan>) {
    if !tokens.iter().any(|token| is_word(token, "operator")) {
        return;
    }
    for token in std::mem::take(tokens) {
        if (is_word(&token, "any") || is_word(&token, "all"))
            && let [.., word, open, schema, period, sign, close] = &tokens[..]
            && is_word(word, "operator")
            && is_word(schema, "pg_catalog")
            && [open, period, sign, close].map(|it| &it.token)
                == [&Token::LParen, &Token::Period, &Token::Eq, &Token::RParen]
        {
            let sign = sign.clone();
            tokens.splice(tokens.len() - 6.., [sign]);
        }
        tokens.push(token);
    }
}

/// Makes `a ISNULL` an `a IS NULL`. The parser would take the word for an alias.
pub(super) fn is_null(tokens: &mut Vec<TokenWithSpan>) {
    if !tokens.iter().any(|token| is_word(token, "isnull")) {
        return;
    }
    let mut is_name_next = false;
    for token in std::mem::take(tokens) {
        let is_test = !is_name_next && is_word(&token, "isnull");
        is_name_next = is_word(&token, "as") || token.token == Token::Period;
        match is_test {
            true => tokens.extend(["IS", "NULL"].map(Token::make_keyword).map(TokenWithSpan::wrap)),
            false => tokens.push(token),
        }
    }
}

/// Makes `NOT EXISTS (...) IS NULL` a `NOT (EXISTS (...)) IS NULL`, and so for other operators. The
/// parser would apply `NOT` first.
pub(super) fn not_exists(tokens: &mut Vec<TokenWithSpan>) {
    let binds_tighter = |next: &TokenWithSpan| match &next.token {
        Token::Word(_) => {
            ["is", "notnull", "in", "between", "not"].iter().any(|it| is_word(next, it))
        }
        other => !matches!(other, Token::Comma | Token::RParen | Token::RBracket),
    };
    let (mut open, mut added) = (Vec::new(), std::collections::BTreeMap::new());
    for (place, token) in tokens.iter().enumerate() {
        if token.token == Token::LParen {
            open.push(place);
        } else if token.token == Token::RParen
            && let Some(start) = open.pop()
            && let [.., not, exists] = &tokens[..start]
            && is_word(not, "not")
            && is_word(exists, "exists")
            && tokens.get(place + 1).is_some_and(binds_tighter)
        {
            added.extend([(start - 1, Token::LParen), (place, Token::RParen)]);
        }
    }
    if !added.is_empty() {
        for (place, token) in std::mem::take(tokens).into_iter().enumerate() {
            tokens.extend(added.remove(&place).map(TokenWithSpan::wrap).into_iter().chain([token]));
        }
    }
}

/// Refuses `U&"\0061"`, in which the parser would see the operator `&`.
pub(super) fn refuse_unicode_names(tokens: &[TokenWithSpan]) -> Result<()> {
    let is_one = |three: &[TokenWithSpan]| {
        three[1].token == Token::Ampersand
            && is_word(&three[0], "u")
            && matches!(&three[2].token, Token::Word(name) if name.quote_style.is_some())
            && three.windows(2).all(|pair| pair[0].span.end == pair[1].span.start)
    };
    if tokens.windows(3).any(is_one) {
        return Err(SqlError::unsupported("a name with Unicode escapes"));
    }
    Ok(())
}

/// Makes `FOR NO KEY UPDATE` and `FOR KEY SHARE`, which the parser lacks, the next stronger lock.
pub(super) fn key_locks(tokens: &mut Vec<TokenWithSpan>) {
    if !tokens.iter().any(|token| is_word(token, "for")) {
        return;
    }
    for token in std::mem::take(tokens) {
        tokens.push(token);
        for (lock, words) in [("for no key update", 4), ("for key share", 3)] {
            if let Some(start) = tokens.len().checked_sub(words)
                && starts_with(&tokens[start..], lock)
            {
                tokens.drain(start + 1..start + words - 1);
            }
        }
    }
}

/// Refuses what the parser would call syntax errors: grants on types, virtual columns, and changes
/// to a generated column's expression.
pub(super) fn refuse_unknown_changes(tokens: &[TokenWithSpan]) -> Result<()> {
    let has = |words: &str, test: &dyn Fn(usize) -> bool| {
        (2..tokens.len()).any(|at| starts_with(&tokens[at..], words) && test(at))
    };
    // A table may be called `type`, and a column `expression`.
    let has_name_next = |at: usize| {
        tokens.get(at + 2).is_some_and(|next| {
            matches!(next.token, Token::Word(_)) && !is_word(next, "to") && !is_word(next, "from")
        })
    };
    let is_of_column =
        |at: usize| at > 2 && ["alter", "column"].iter().any(|word| is_word(&tokens[at - 2], word));
    if (starts_with(tokens, "grant") || starts_with(tokens, "revoke"))
        && ["on type", "on domain"].iter().any(|words| has(words, &has_name_next))
    {
        return Err(
            SqlError::unsupported("a grant on a type").with_hint("Grant USAGE on its schema.")
        );
    }
    let is_virtual = |at: usize| {
        closing(tokens, at + 3).is_some_and(|end| !starts_with(&tokens[end + 1..], "stored"))
    };
    if (starts_with(tokens, "create table") || starts_with(tokens, "alter table"))
        && has("generated always as", &is_virtual)
    {
        return Err(SqlError::unsupported("a virtual generated column").with_hint("Write STORED."));
    }
    if starts_with(tokens, "alter table")
        && ["drop expression", "set expression"].iter().any(|words| has(words, &is_of_column))
    {
        return Err(SqlError::unsupported("changing a generated column's expression")
            .with_hint("Add a plain column, fill it with UPDATE, and drop this one."));
    }
    Ok(())
}

/// Refuses other dialects' column options, which the parser reads and leaves out of its tree.
pub(super) fn refuse_dropped_words(tokens: &[TokenWithSpan]) -> Result<()> {
    const DROPPED: [&str; 3] = ["auto_increment", "autoincrement", "identity"];
    /// After one of these, such a word is a name or is PostgreSQL's own.
    const BEFORE_NAME: &str =
        "as add alter column constraint drop exists only references rename replica table to using";
    let [verb, noun, ..] = tokens else { return Ok(()) };
    if !(is_word(noun, "table") && (is_word(verb, "create") || is_word(verb, "alter"))) {
        return Ok(());
    }
    // CREATE TABLE has its columns in brackets.
    let mut depth = -i32::from(is_word(verb, "create"));
    for (before, token) in tokens.iter().zip(&tokens[1..]) {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        if depth == 0
            && DROPPED.iter().any(|word| is_word(token, word))
            && !matches!(before.token, Token::LParen | Token::Comma | Token::Period)
            && !BEFORE_NAME.split(' ').any(|word| is_word(before, word))
        {
            return Err(SqlError::syntax(format!("syntax error at or near \"{token}\""))
                .with_hint("Write GENERATED BY DEFAULT AS IDENTITY."));
        }
    }
    Ok(())
}

/// Reads `x>-5` as `x > -5`. An operator ends in a sign only if it has an unusual character too.
pub(super) fn push_operator(
    tokens: &mut Vec<TokenWithSpan>,
    operator: &str,
    whole: &TokenWithSpan,
) {
    let (stem, signs) = operator.split_at(operator.trim_end_matches(['+', '-']).len());
    let known = [
        Token::Lt,
        Token::Gt,
        Token::LtEq,
        Token::GtEq,
        Token::Neq,
        Token::ShiftLeft,
        Token::ShiftRight,
        Token::Arrow,
        Token::LongArrow,
    ];
    let first = known.into_iter().find(|token| token.to_string() == stem);
    if first.is_none() && !stem.is_empty() || signs.contains("--") {
        return tokens.push(whole.clone());
    }
    let signs = signs.chars().map(|sign| if sign == '+' { Token::Plus } else { Token::Minus });
    tokens
        .extend(first.into_iter().chain(signs).map(|token| TokenWithSpan::new(token, whole.span)));
}

/// Ends the list in `INSERT ... SELECT 1 ON CONFLICT`. The parser would take `ON` for an alias.
pub(super) fn select_before_conflict(tokens: &mut Vec<TokenWithSpan>) {
    const CLAUSES: [&str; 8] =
        ["where", "group", "having", "window", "order", "limit", "offset", "fetch"];
    let is_conflict =
        |pair: &[TokenWithSpan]| is_word(&pair[0], "on") && is_word(&pair[1], "conflict");
    let Some(end) = tokens.windows(2).position(is_conflict) else { return };
    let (mut depth, mut is_in_list) = (0, false);
    for (before, token) in tokens.iter().zip(tokens[..end].iter().skip(1)) {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        if depth == 0 && !is_word(before, "as") {
            let is_from = is_word(token, "from") && !is_word(before, "distinct");
            let ends_list = is_from
                || is_word(token, "values")
                || CLAUSES.iter().any(|word| is_word(token, word));
            is_in_list = is_in_list && !ends_list || is_word(token, "select");
        }
    }
    if is_in_list && depth == 0 {
        tokens
            .splice(end..end, ["WHERE", "TRUE"].map(Token::make_keyword).map(TokenWithSpan::wrap));
    }
}

/// Refuses `interval(0) '1.5 s'` and `interval day '1'`, whose middle the parser would drop.
pub(super) fn refuse_dropped_interval(tokens: &[TokenWithSpan]) -> Result<()> {
    const FIELDS: [&str; 7] = ["year", "month", "day", "hour", "minute", "second", "to"];
    let is_modifier = |token: &&TokenWithSpan| {
        matches!(token.token, Token::LParen | Token::Number(..) | Token::RParen)
            || FIELDS.iter().any(|field| is_word(token, field))
    };
    for start in (0..tokens.len()).filter(|&place| is_word(&tokens[place], "interval")) {
        let length = tokens[start + 1..].iter().take_while(is_modifier).count();
        let is_text = |token: &TokenWithSpan| {
            use Token as T;
            matches!(
                token.token,
                T::SingleQuotedString(_)
                    | T::EscapedStringLiteral(_)
                    | T::DollarQuotedString(_)
                    | T::UnicodeStringLiteral(_)
            )
        };
        if length > 0 && tokens.get(start + 1 + length).is_some_and(is_text) {
            return Err(SqlError::unsupported("a precision or a field before an interval's text"));
        }
    }
    Ok(())
}

/// Gives the extensions' random UUIDs the built-in's name in a table's definition, so that it
/// needs no extension wherever it is restored.
pub(super) fn random_uuids(tokens: &mut Vec<TokenWithSpan>) {
    if !(starts_with(tokens, "create table") || starts_with(tokens, "alter table")) {
        return;
    }
    for token in std::mem::take(tokens) {
        tokens.push(token);
        if let [before @ .., name, open, close] = &tokens[..]
            && (&open.token, &close.token) == (&Token::LParen, &Token::RParen)
            && matches!(&name.token, Token::Word(it) if ["gen_random_uuid", "uuid_generate_v4"].contains(&&*it.value))
        {
            let is_qualified = matches!(before, [.., _, period] if period.token == Token::Period);
            let name = before.len() - if is_qualified { 2 } else { 0 }..=before.len();
            tokens.splice(name, [TokenWithSpan::wrap(Token::make_word("gen_random_uuid", None))]);
        }
    }
}

/// Takes the `CONCURRENTLY` out of `DROP INDEX`, which makes nobody wait in any case.
pub(super) fn drop_index(tokens: &mut Vec<TokenWithSpan>) {
    if starts_with(tokens, "drop index concurrently") {
        tokens.remove(2);
    }
}

/// The parser lacks `GRANT ALL (a, b)`, so each privilege of a column gets the list.
pub(super) fn all_on_columns(tokens: &mut Vec<TokenWithSpan>) {
    if !(starts_with(tokens, "grant all") || starts_with(tokens, "revoke all")) {
        return;
    }
    let start = 2 + usize::from(starts_with(&tokens[2..], "privileges"));
    let end = tokens.iter().position(|it| it.token == Token::RParen);
    let Some(end) = end.filter(|&end| end > start && tokens[start].token == Token::LParen) else {
        return;
    };
    let each = ["SELECT", "INSERT", "UPDATE", "REFERENCES"].map(|privilege| {
        [&[TokenWithSpan::wrap(Token::make_keyword(privilege))], &tokens[start..=end]].concat()
    });
    tokens.splice(1..=end, each.join(&TokenWithSpan::wrap(Token::Comma)));
}

/// The parser lacks the privilege `MAINTAIN`, which dumps name from PostgreSQL 17 on. It becomes
/// `TRIGGER`: each is taken on a table alone, and allows nothing here.
pub(super) fn maintain(tokens: &mut [TokenWithSpan]) {
    if !["grant", "revoke", "alter default privileges"].iter().any(|it| starts_with(tokens, it)) {
        return;
    }
    let verb = tokens.iter().position(|it| is_word(it, "grant") || is_word(it, "revoke"));
    // Without `ON`, the list is of roles.
    let on = tokens.iter().position(|it| is_word(it, "on"));
    let Some(list) = verb.zip(on).and_then(|(verb, on)| tokens.get_mut(verb..on)) else { return };
    // In brackets, it is a column.
    let mut depth = 0;
    for token in list {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        if depth == 0 && is_word(token, "maintain") {
            token.token = Token::make_keyword("TRIGGER");
        }
    }
}

/// The parser lacks the bare names in `CREATE TABLE t (a, b) AS`, so each gets the type `unknown`. It
/// also takes the `WITH` in `SELECT 1 WITH NO DATA` for an alias, so that query gets brackets.
pub(super) fn table_as(tokens: &mut Vec<TokenWithSpan>) {
    if !starts_with(tokens, "create table") {
        return;
    }
    let Some(word) = tokens.iter().position(|it| is_word(it, "as")) else { return };
    let ending = |words: &str| {
        let start = tokens.len().checked_sub(words.split(' ').count())?;
        (start > word && starts_with(&tokens[start..], words)).then_some(start)
    };
    if let Some(end) = ending("with data").or_else(|| ending("with no data")) {
        tokens.insert(end, TokenWithSpan::wrap(Token::RParen));
        tokens.insert(word + 1, TokenWithSpan::wrap(Token::LParen));
    }
    let Some(open) = tokens[..word].iter().position(|it| it.token == Token::LParen) else { return };
    let ends = (open + 2..word).step_by(2);
    if tokens[word - 1].token == Token::RParen
        && ends.clone().all(|at| matches!(tokens[at].token, Token::Comma | Token::RParen))
    {
        let unknown = TokenWithSpan::wrap(Token::make_word("unknown", None));
        let typed = ends.flat_map(|at| [&tokens[at - 1], &unknown, &tokens[at]]).cloned();
        let typed = Vec::from_iter(typed);
        tokens.splice(open + 1..word, typed);
    }
}
