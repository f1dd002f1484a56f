//! PostgreSQL's other spellings of role statements, which `sqlparser` reads as another dialect's.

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
