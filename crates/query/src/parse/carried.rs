//! Statements that `sqlparser` lacks. Each travels as a `CALL` whose procedure is named for the
//! statement, and whose argument is the rest of its text.

use daybook_value::Result;
use sqlparser::ast;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::Tuning;
use super::respell::{is_word, starts_with};

const TAGS: [&str; 14] = [
    "CLUSTER",
    "COMMENT ON",
    "ALTER SCHEMA",
    "ALTER VIEW",
    "CREATE SCHEMA",
    "ALTER SEQUENCE",
    "ALTER TABLE",
    "SET CONSTRAINTS",
    "CREATE TYPE",
    "ALTER TYPE",
    "DROP TYPE",
    "CREATE DOMAIN",
    "ALTER DOMAIN",
    "DROP DOMAIN",
];

/// One such statement.
pub struct Carried<'a> {
    pub tag: &'static str,
    rest: &'a str,
}

pub(super) fn wrap(tokens: &mut Vec<TokenWithSpan>) {
    let length = |tag: &str| tag.split(' ').count();
    let opens = |tag: &&str| tokens.len() > length(tag) && starts_with(tokens, tag);
    let is_lacking = |tag: &&str| match *tag {
        "ALTER TABLE" => {
            alters_identity(tokens) || Tuning::of(&tokens[2..]).is_some() || sets_schema(tokens)
        }
        "ALTER VIEW" => sets_schema(tokens),
        _ => true,
    };
    let Some(tag) = TAGS.into_iter().find(opens).filter(is_lacking) else { return };
    let spelt = |token: &TokenWithSpan| match &token.token {
        Token::Word(word) if word.quote_style.is_some() => {
            format!("\"{}\"", word.value.replace('"', "\"\""))
        }
        Token::SingleQuotedString(text)
        | Token::EscapedStringLiteral(text)
        | Token::UnicodeStringLiteral(text)
        | Token::DollarQuotedString(ast::DollarQuotedString { value: text, .. }) => {
            format!("'{}'", text.replace('\'', "''"))
        }
        other => other.to_string(),
    };
    let rest = Token::SingleQuotedString(
        tokens[length(tag)..].iter().map(spelt).collect::<Vec<_>>().join(" "),
    );
    let name = Token::make_word(tag, Some('"'));
    let call = [Token::make_keyword("CALL"), name, Token::LParen, rest, Token::RParen];
    *tokens = call.map(TokenWithSpan::wrap).into();
}

fn sets_schema(tokens: &[TokenWithSpan]) -> bool {
    tokens.last_chunk::<3>().is_some_and(|end| starts_with(end, "set schema"))
}

/// Whether it has `ALTER [COLUMN] c`, and then `RESTART`, `DROP IDENTITY` or `SET GENERATED`.
fn alters_identity(tokens: &[TokenWithSpan]) -> bool {
    (2..tokens.len()).filter(|&at| is_word(&tokens[at], "alter")).any(|at| {
        let has_noun = tokens.get(at + 1).is_some_and(|next| is_word(next, "column"));
        let change = tokens.get(at + 2 + usize::from(has_noun)..).unwrap_or_default();
        ["restart", "drop identity", "set generated"].iter().any(|words| starts_with(change, words))
    })
}

impl<'a> Carried<'a> {
    pub fn of(statement: &'a ast::Statement) -> Option<Self> {
        use ast::{FunctionArg::Unnamed, FunctionArgExpr::Expr, FunctionArguments::List};
        let ast::Statement::Call(ast::Function { name, args: List(list), .. }) = statement else {
            return None;
        };
        let ([name], [Unnamed(Expr(ast::Expr::Value(rest)))]) = (&name.0[..], &list.args[..])
        else {
            return None;
        };
        let ast::Value::SingleQuotedString(rest) = &rest.value else { return None };
        let name = &name.as_ident()?.value;
        Some(Self { tag: TAGS.into_iter().find(|tag| tag == name)?, rest })
    }

    /// Whether it moves a relation with `SET SCHEMA`.
    pub fn sets_schema(&self) -> bool {
        matches!(self.tag, "ALTER TABLE" | "ALTER VIEW" | "ALTER SEQUENCE")
            && super::only_statement(self.rest).is_ok_and(|tokens| sets_schema(&tokens))
    }

    pub fn tuning(&self) -> Option<Tuning> {
        let rest = (self.tag == "ALTER TABLE").then_some(self.rest)?;
        Tuning::of(&super::only_statement(rest).ok()?)
    }

    /// Reads all that follows the words of its tag.
    pub fn parse<T>(
        &self,
        rule: impl FnOnce(&mut Parser<'static>) -> Result<T, ParserError>,
    ) -> Result<T> {
        super::parse_whole(super::only_statement(self.rest)?, rule, |_| Ok(()))
    }
}

/// Takes out each `SEQUENCE NAME s`, which the parser lacks. Returns an item for each identity, with
/// any name that it had.
pub(super) fn take_sequence_names(
    tokens: &mut Vec<TokenWithSpan>,
) -> Vec<Option<Vec<TokenWithSpan>>> {
    let mut names = Vec::new();
    if !(starts_with(tokens, "create table") || starts_with(tokens, "alter table")) {
        return names;
    }
    let all = std::mem::take(tokens);
    let mut rest = &all[..];
    while let [first, after @ ..] = rest {
        tokens.push(first.clone());
        rest = after;
        if let [.., kind, word, identity] = &tokens[..]
            && is_word(identity, "identity")
            && is_word(word, "as")
            && ["generated", "always", "default"].iter().any(|it| is_word(kind, it))
        {
            let name = names.push_mut(None);
            if let [bracket, options @ ..] = rest
                && bracket.token == Token::LParen
                && starts_with(options, "sequence name")
            {
                let is_qualified = options.get(3).is_some_and(|next| next.token == Token::Period);
                let end = options.len().min(if is_qualified { 5 } else { 3 });
                tokens.push(bracket.clone());
                (*name, rest) = (Some(options[2..end].to_vec()), &options[end..]);
            }
        }
    }
    names
}

/// Puts those names back, as the option `OWNED BY`, which an identity cannot otherwise have.
pub(super) fn give_sequence_names(
    statement: &mut ast::Statement,
    names: Vec<Option<Vec<TokenWithSpan>>>,
) -> Result<()> {
    use ast::AlterColumnOperation::AddGenerated;
    use ast::AlterTableOperation::{AddColumn, AlterColumn};
    fn of_column(column: &mut ast::ColumnDef) -> Vec<&mut Option<Vec<ast::SequenceOptions>>> {
        let identities = column.options.iter_mut().filter_map(|it| match &mut it.option {
            ast::ColumnOption::Generated { sequence_options, generation_expr: None, .. } => {
                Some(sequence_options)
            }
            _ => None,
        });
        identities.collect()
    }
    if names.iter().all(Option::is_none) {
        return Ok(());
    }
    let identities: Vec<_> = match statement {
        ast::Statement::CreateTable(create) => {
            create.columns.iter_mut().flat_map(of_column).collect()
        }
        ast::Statement::AlterTable(alter) => (alter.operations.iter_mut())
            .flat_map(|operation| match operation {
                AddColumn { column_def, .. } => of_column(column_def),
                AlterColumn { op: AddGenerated { sequence_options, .. }, .. } => {
                    vec![sequence_options]
                }
                _ => Vec::new(),
            })
            .collect(),
        _ => Vec::new(),
    };
    if identities.len() != names.len() {
        return Err(daybook_value::SqlError::unsupported("SEQUENCE NAME here"));
    }
    for (options, name) in identities.into_iter().zip(names) {
        let Some(name) = name else { continue };
        let name = super::parse_whole(name, |parser| parser.parse_object_name(false), |_| Ok(()))?;
        options.get_or_insert_default().push(ast::SequenceOptions::OwnedBy(Some(name)));
    }
    Ok(())
}
