//! A cursor over one statement's tokens, for the small grammars of commands.

use daybook_value::{Result, SqlError};

use super::lexer::{Kind, Lexer, Token};

#[derive(Clone)]
pub struct Words<'a> {
    sql: &'a str,
    next: Option<Token<'a>>,
    after: Lexer<'a>,
}

impl<'a> Words<'a> {
    pub fn new(sql: &'a str) -> Self {
        let mut after = Lexer::new(sql);
        Self { sql, next: after.next(), after }
    }

    pub fn peek(&self) -> Option<Token<'a>> {
        self.next
    }

    pub fn is_at(&self, spelling: &str) -> bool {
        self.next.is_some_and(|next| next.is(spelling))
    }

    pub fn advance(&mut self) -> Option<Token<'a>> {
        std::mem::replace(&mut self.next, self.after.next())
    }

    /// Takes all of a phrase, whose keywords and symbols are separated by spaces, or none of it.
    pub fn eat(&mut self, phrase: &str) -> bool {
        let mut ahead = self.clone();
        let is_next = phrase.split(' ').all(|word| ahead.is_at(word) && ahead.advance().is_some());
        if is_next {
            *self = ahead;
        }
        is_next
    }

    pub fn eat_any(&mut self, phrases: &[&str]) -> bool {
        phrases.iter().any(|phrase| self.eat(phrase))
    }

    pub fn expect(&mut self, phrase: &str) -> Result<()> {
        if self.eat(phrase) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn end(&self) -> Result<()> {
        if self.next.is_none() { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn name(&mut self) -> Result<String> {
        let name = self.next.and_then(|next| next.name()).ok_or_else(|| self.unexpected())?;
        self.advance();
        Ok(name)
    }

    pub fn dotted_name(&mut self) -> Result<Vec<String>> {
        self.separated(".", Self::name)
    }

    /// A string, a number or a word, as the text of a setting or an option.
    pub fn scalar(&mut self) -> Result<String> {
        let sign = if self.eat("-") { "-" } else { "" };
        let text = match self.next {
            Some(number) if number.kind == Kind::Number => Some(format!("{sign}{}", number.text)),
            Some(other) if sign.is_empty() => other.string()?.map(Into::into).or(other.name()),
            _ => None,
        };
        let text = text.ok_or_else(|| self.unexpected())?;
        self.advance();
        Ok(text)
    }

    pub fn separated<T>(
        &mut self,
        separator: &str,
        mut item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(separator) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// A list in brackets, or nothing if no bracket is next.
    pub fn bracketed<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if !self.eat("(") {
            return Ok(Vec::new());
        }
        let items = self.separated(",", item)?;
        self.expect(")")?;
        Ok(items)
    }

    /// The text up to the next of `stops` that is not inside brackets of its own, or to the end.
    pub fn text_until(&mut self, stops: &[&str]) -> Result<&'a str> {
        let start = self.next.ok_or_else(|| self.unexpected())?.start;
        let (mut end, mut depth) = (start, 0usize);
        while let Some(token) = self.next
            && (depth > 0 || !stops.iter().any(|stop| token.is(stop)))
        {
            match token.text {
                "(" | "[" => depth += 1,
                ")" | "]" => depth = depth.saturating_sub(1),
                _ => {}
            }
            end = token.end();
            self.advance();
        }
        if end == start { Err(self.unexpected()) } else { Ok(&self.sql[start..end]) }
    }

    pub fn unexpected(&self) -> SqlError {
        let Some(token) = self.next else {
            return SqlError::syntax("syntax error at end of input");
        };
        let shown: String = token.text.chars().take(40).collect();
        SqlError::syntax(format!("syntax error at or near \"{shown}\""))
    }
}
