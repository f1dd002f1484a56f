//! Taking the literals out of a statement, so that clients that never prepare share plans too.
//!
//! It goes by tokens alone, and lifts a literal after a comparison or a sign, after `POSITION`, and at
//! the start of an item of `VALUES` or `IN`. That is only a guess, which [`super::liftable`] judges on
//! the tree. If the lifted statement fails that, or does not bind, the original is used. So errors
//! are always about what the client wrote.

use std::fmt::Write;

use daybook_value::{Type, Value};

use super::lexer::{Kind, Lexer, Token};

pub struct Lifted {
    pub sql: String,
    /// `Unknown` for a string, as for the literal itself.
    pub types: Vec<Type>,
    pub arguments: Vec<Value>,
}

/// `None` if there is nothing to lift, or it would not be safe.
pub fn lift(sql: &str) -> Option<Lifted> {
    let mut tokens = Lexer::new(sql);
    let mut previous = tokens.next()?;
    if !["select", "insert", "update", "delete"].iter().any(|verb| previous.is(verb)) {
        return None;
    }
    let mut lifted =
        Lifted { sql: String::with_capacity(sql.len()), types: Vec::new(), arguments: Vec::new() };
    let (mut copied, mut lists) = (0, Lists::default());
    for token in tokens {
        match token.kind {
            Kind::Parameter | Kind::Unterminated => return None,
            Kind::String | Kind::Number if is_liftable_after(&previous, &lists) => {
                let (value, ty) = literal(&token)?;
                lifted.arguments.push(value);
                lifted.types.push(ty);
                lifted.sql.push_str(&sql[copied..token.start]);
                write!(lifted.sql, " ${} ", u16::try_from(lifted.types.len()).ok()?).ok()?;
                copied = token.end();
            }
            _ => lists.pass(&previous, &token),
        }
        previous = token;
    }
    lifted.sql.push_str(&sql[copied..]);
    (copied > 0).then_some(lifted)
}

fn is_liftable_after(previous: &Token<'_>, lists: &Lists) -> bool {
    match previous.text {
        "=" | "<" | ">" | "+" | "-" => true,
        "(" | "," => lists.open.last() == Some(&true),
        _ => previous.is("position"),
    }
}

fn literal(token: &Token<'_>) -> Option<(Value, Type)> {
    match token.text.trim_start_matches('0') {
        // With a minus sign before them, these two are of a narrower type than without.
        "2147483648" | "9223372036854775808" => None,
        _ if token.kind == Kind::Number => {
            let digits = token.text;
            let is_plain = digits.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
            Value::number_literal(digits).ok().filter(|_| is_plain)
        }
        _ => {
            // The plan must see a literal such as `now`, to know that it asks the time.
            let text = token.string().ok()?.filter(|text| !daybook_value::mentions_clock(text))?;
            Some((Value::text(text), Type::Unknown))
        }
    }
}

#[derive(Default)]
struct Lists {
    /// For each open bracket, whether it is a row of `VALUES` or the list of an `IN`.
    open: Vec<bool>,
    /// How many brackets were open at a `VALUES` whose rows have not ended.
    values_depth: Option<usize>,
}

impl Lists {
    fn pass(&mut self, previous: &Token<'_>, token: &Token<'_>) {
        let is_between_rows = self.values_depth == Some(self.open.len());
        match token.text {
            "(" => self.open.push(is_between_rows || previous.is("in")),
            "[" => self.open.push(false),
            ")" | "]" => drop(self.open.pop()),
            "," => {}
            _ if token.is("values") => self.values_depth = Some(self.open.len()),
            // In a subquery, a number in a list may be a column's place.
            _ if token.is("select") => self.open.last_mut().into_iter().for_each(|is| *is = false),
            _ if is_between_rows => self.values_depth = None,
            _ => {}
        }
        self.values_depth.take_if(|depth| *depth > self.open.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shape(sql: &str) -> Option<String> {
        lift(sql).map(|lifted| lifted.sql.replace(' ', ""))
    }

    #[test]
    fn values_and_comparisons_are_lifted() {
        let lifted = lift("INSERT INTO t VALUES ('it''s', 1), (NULL, 2.50)").unwrap();
        assert_eq!(lifted.sql.replace(' ', ""), "INSERTINTOtVALUES($1,$2),(NULL,$3)");
        assert_eq!(lifted.types, [Type::Unknown, Type::Int4, Type::NUMERIC]);
        assert_eq!(lifted.arguments[0], Value::text("it's"));
        assert_eq!(
            shape("select * from t as of position 7 where a>='x' and b in (1,2)").unwrap(),
            "select*fromtasofposition$1wherea>=$2andbin($3,$4)"
        );
    }

    #[test]
    fn literals_that_are_part_of_the_statements_meaning_stay() {
        for sql in [
            "SELECT a, 2 FROM history('t') WHERE b LIKE 'x%' ORDER BY 1, 2 LIMIT 3",
            "SELECT * FROM t WHERE d = DATE '2026-01-01' AND n = x::numeric(8, 2)",
            "SELECT * FROM t WHERE a IN (SELECT a FROM u ORDER BY b, 1)",
            "SELECT * FROM t WHERE a = $1 AND b = 2",
            "CREATE TABLE t (a int CHECK (a > 0))",
        ] {
            assert_eq!(shape(sql), None, "{sql}");
        }
    }
}
