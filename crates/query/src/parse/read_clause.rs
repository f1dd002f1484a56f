//! `AS OF POSITION p`, `AS OF TIME t` and `AT LEAST POSITION p`.

use daybook_catalog::Table;
use daybook_format::{Position, Timestamp};
use daybook_value::{Cast, Coercion, Context, Result, SqlError, SqlState, Type, Value, text};
use sqlparser::ast;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan};

use super::respell::is_word;
use super::{parameter_index, parse_whole};
use crate::reach::{Reach, TWO_POSITIONS};
use crate::{Bound, EarlierPoints, type_from};

/// The position that a statement asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReadPoint {
    AsOf(Position),
    AsOfTime(Timestamp),
    AtLeast(Position),
}

/// A statement's clauses, which are all of one kind.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadClause {
    kind: Kind,
    first: Operand,
    others: Vec<Operand>,
    /// Where the names are that the clauses stand after.
    names: Vec<Location>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    AsOfPosition,
    AsOfTime,
    AtLeastPosition,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Operand {
    Literal(String),
    Parameter(usize),
    /// A date, or a time without a zone. The session's zone makes it an instant.
    Local(Type, Box<Operand>),
}

impl ReadClause {
    /// Gives a type to each of the clause's parameters that has none.
    pub fn declare(&self, parameters: &mut Vec<Option<Type>>) {
        for operand in self.others.iter().chain([&self.first]) {
            let (ty, operand) = match operand {
                Operand::Local(ty, inner) => (ty.base(), &**inner),
                other => (self.kind.ty(), other),
            };
            if let Operand::Parameter(index) = *operand {
                parameters.resize(parameters.len().max(index + 1), None);
                if parameters[index].is_none_or(|ty| ty == Type::Unknown) {
                    parameters[index] = Some(ty);
                }
            }
        }
    }

    /// Whether it is an `AS OF`.
    pub fn is_past(&self) -> bool {
        self.kind != Kind::AtLeastPosition
    }

    /// Refuses a statement unless its text puts every table that it reads at this position.
    /// `target` is the table that it inserts into.
    pub fn check_mentions(&self, bound: &Bound, target: Option<&Table>) -> Result<()> {
        if !self.is_past() {
            return Ok(());
        }
        let reach =
            Reach { mentions: &bound.mentions, dated: self.names.iter().copied().collect() };
        if bound.earliest_position.is_some() {
            return reach.check_each_has_own(self.names.len());
        }
        reach.check()?;
        target.map_or(Ok(()), |table| reach.check_target(table.id, &table.name))
    }

    /// Whether some arguments could make its positions differ.
    pub fn may_name_several(&self) -> bool {
        self.is_past() && self.others.iter().any(|other| *other != self.first)
    }

    /// For a statement that can have only one position.
    pub fn resolve(&self, params: &[Value], settings: &Context) -> Result<ReadPoint> {
        let (point, earlier) = self.resolve_all(params, settings)?;
        if earlier.is_empty() { Ok(point) } else { Err(two_positions()) }
    }

    /// The latest that it asks for, and the others.
    pub fn resolve_all(
        &self,
        params: &[Value],
        settings: &Context,
    ) -> Result<(ReadPoint, EarlierPoints)> {
        let resolve = |operand| self.kind.resolve(operand, params, settings);
        let first = resolve(&self.first)?;
        let others: Vec<_> = self.others.iter().map(resolve).collect::<Result<_>>()?;
        let latest = others.iter().copied().fold(first, Ord::max);
        let mut earlier = EarlierPoints::default();
        let all = [first].into_iter().chain(others).zip(&self.names);
        for (point, &name) in all.filter(|(point, _)| *point != latest) {
            earlier.0.entry(point).or_default().push(name);
        }
        if self.is_past() || earlier.is_empty() {
            Ok((latest, earlier))
        } else {
            Err(two_positions())
        }
    }
}

impl Operand {
    fn value(&self, ty: Type, params: &[Value], settings: &Context) -> Result<Value> {
        let given = match self {
            Self::Literal(literal) => return text::parse(ty, literal, settings),
            Self::Parameter(index) => params.get(*index).cloned().unwrap_or_default(),
            Self::Local(local, inner) => inner.value(*local, params, settings)?,
        };
        let from = match &given {
            Value::Text(literal) => return text::parse(ty, literal, settings),
            Value::Numeric(number) => return text::parse(ty, &number.to_string(), settings),
            Value::Date(_) => Type::Date,
            Value::Timestamp(_) => Type::TIMESTAMP,
            Value::TimestampTz(_) if !ty.is_integer() => Type::TIMESTAMPTZ,
            _ => return Ok(given),
        };
        Cast::resolve(from, ty, Coercion::Assignment)?.apply(given, settings)
    }
}

impl Kind {
    const ALL: [(Self, [&str; 3]); 3] = [
        (Self::AsOfPosition, ["as", "of", "position"]),
        (Self::AsOfTime, ["as", "of", "time"]),
        (Self::AtLeastPosition, ["at", "least", "position"]),
    ];

    fn starting(tokens: &[TokenWithSpan]) -> Option<Self> {
        let tokens = tokens.first_chunk::<3>()?;
        let matches =
            |words: &[&str; 3]| tokens.iter().zip(words).all(|(t, word)| is_word(t, word));
        Self::ALL.iter().find(|(_, words)| matches(words)).map(|(kind, _)| *kind)
    }

    fn ty(self) -> Type {
        if self == Self::AsOfTime { Type::TIMESTAMPTZ } else { Type::Int8 }
    }

    fn resolve(self, operand: &Operand, params: &[Value], settings: &Context) -> Result<ReadPoint> {
        let value = operand.value(self.ty(), params, settings)?;
        match (self, value) {
            (Self::AsOfTime, Value::TimestampTz(time)) => Ok(ReadPoint::AsOfTime(time.into())),
            (Self::AsOfPosition, Value::Int(n @ 0..)) => {
                Ok(ReadPoint::AsOf(Position::new(n as u64)))
            }
            (Self::AtLeastPosition, Value::Int(n @ 0..)) => {
                Ok(ReadPoint::AtLeast(Position::new(n as u64)))
            }
            (_, Value::Null) => Err(SqlError::new(
                SqlState::NULL_VALUE_NOT_ALLOWED,
                "the position or time to read at is NULL",
            )),
            (Self::AsOfTime, _) => Err(SqlError::invalid_parameter("AS OF TIME needs a timestamp")),
            _ => Err(SqlError::invalid_parameter("a position is a whole number, from 0")),
        }
    }

    /// Accepts a literal or a parameter, with brackets and casts that change nothing.
    fn operand(self, expr: &ast::Expr) -> Result<Operand> {
        let fits = |data_type| {
            type_from(data_type)
                .map(|ty| ty == self.ty() || ty.is_integer() && self != Self::AsOfTime)
        };
        let local = |data_type| {
            let is_local = |ty: &Type| matches!(ty, Type::Date | Type::Timestamp(_));
            type_from(data_type).ok().filter(|ty| self == Self::AsOfTime && is_local(ty))
        };
        let value = match expr {
            ast::Expr::Cast { expr, data_type, format: None, .. }
                if let Some(ty) = local(data_type) =>
            {
                let is_bare = matches!(**expr, ast::Expr::Value(_));
                let inner = if is_bare { self.operand(expr)? } else { return Err(computed()) };
                return Ok(Operand::Local(ty, Box::new(inner)));
            }
            ast::Expr::TypedString(typed) if let Some(ty) = local(&typed.data_type) => {
                let inner = self.operand(&ast::Expr::Value(typed.value.clone()))?;
                return Ok(Operand::Local(ty, Box::new(inner)));
            }
            ast::Expr::Nested(inner) => return self.operand(inner),
            ast::Expr::Cast { expr, data_type, format: None, .. } if fits(data_type)? => {
                return self.operand(expr);
            }
            ast::Expr::TypedString(typed) if fits(&typed.data_type)? => &typed.value.value,
            ast::Expr::Value(value) => &value.value,
            _ => return Err(computed()),
        };
        match value {
            ast::Value::Placeholder(name) => parameter_index(name).map(Operand::Parameter),
            ast::Value::Number(literal, _)
            | ast::Value::SingleQuotedString(literal)
            | ast::Value::EscapedStringLiteral(literal) => Ok(Operand::Literal(literal.clone())),
            _ => Err(computed()),
        }
    }
}

/// Removes the clauses from a statement's tokens.
pub(super) fn extract(
    tokens: Vec<TokenWithSpan>,
) -> Result<(Vec<TokenWithSpan>, Option<ReadClause>)> {
    if !tokens.windows(3).any(|window| Kind::starting(window).is_some()) {
        return Ok((tokens, None));
    }
    let mut clause: Option<ReadClause> = None;
    let mut kept = Vec::with_capacity(tokens.len());
    let mut rest = tokens.as_slice();
    while let Some((token, after)) = rest.split_first() {
        let Some(kind) = Kind::starting(rest) else {
            kept.push(token.clone());
            rest = after;
            continue;
        };
        let Some(name) = last_table(&kept) else {
            return Err(SqlError::syntax(
                "AS OF and AT LEAST stand after a table's name, before any alias",
            ));
        };
        let operand;
        (operand, rest) = rest[3..].split_at(operand_length(&rest[3..]));
        let operand = kind.operand(&parse_whole(
            operand.to_vec(),
            Parser::parse_expr,
            super::nested::check_depth,
        )?)?;
        if rest.first().is_some_and(|next| {
            matches!(
                next.token,
                Token::Plus | Token::Minus | Token::Mul | Token::Div | Token::LParen
            )
        }) {
            return Err(computed());
        }
        match &mut clause {
            None => {
                clause =
                    Some(ReadClause { kind, first: operand, others: Vec::new(), names: vec![name] })
            }
            Some(clause) if clause.kind == kind => {
                clause.others.push(operand);
                clause.names.push(name);
            }
            Some(_) => return Err(two_positions()),
        }
    }
    Ok((kept, clause))
}

/// If the tokens end with a name, or a call such as `history('rx')`, where a table may be: the
/// place of that name's last part.
fn last_table(mut tokens: &[TokenWithSpan]) -> Option<Location> {
    let mut depth = 0;
    while let [before @ .., last] = tokens {
        match last.token {
            Token::RParen => depth += 1,
            Token::LParen if depth > 0 => depth -= 1,
            _ if depth == 0 => break,
            _ => {}
        }
        tokens = before;
    }
    let place = tokens.last()?.span.start;
    while let [before @ .., period, _] = tokens
        && period.token == Token::Period
    {
        tokens = before;
    }
    let [.., lead, name] = tokens else { return None };
    (matches!(name.token, Token::Word(_)) && leads_to_table(lead)).then_some(place)
}

/// Whether a table's name may follow this token.
pub(super) fn leads_to_table(lead: &TokenWithSpan) -> bool {
    let words = ["from", "join", "only", "using", "table", "lateral", "copy"];
    matches!(lead.token, Token::Comma | Token::LParen) || words.iter().any(|it| is_word(lead, it))
}

/// How many tokens make the operand: one term, and its casts.
fn operand_length(tokens: &[TokenWithSpan]) -> usize {
    let mut depth = 0_usize;
    let mut length = 0;
    while let Some(token) = tokens.get(length) {
        length += 1;
        match token.token {
            Token::LParen => depth += 1,
            Token::RParen => depth = depth.saturating_sub(1),
            // A type's or a function's name, before the term itself.
            Token::Word(_) | Token::Minus => continue,
            _ => {}
        }
        if depth == 0 {
            break;
        }
    }
    while let [cast, _, after @ ..] = &tokens[length..]
        && cast.token == Token::DoubleColon
    {
        let zoned = after.len() >= 3
            && (is_word(&after[0], "with") || is_word(&after[0], "without"))
            && after[1..].iter().zip(["time", "zone"]).all(|(t, word)| is_word(t, word));
        length += if zoned { 5 } else { 2 };
    }
    length
}

fn computed() -> SqlError {
    SqlError::unsupported("an expression after AS OF or AT LEAST")
        .with_hint("Give a literal or a parameter: a bigint from 0, or a timestamptz.")
}

fn two_positions() -> SqlError {
    SqlError::unsupported("reading at two different positions in this way").with_hint(TWO_POSITIONS)
}
