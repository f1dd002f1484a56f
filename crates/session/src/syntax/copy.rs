//! The grammar of COPY, with options in brackets or in the older form without.

use std::sync::Arc;

use daybook_copy::{CopyOptions, Direction, OptionValue};
use daybook_value::{Result, SqlError};

use super::Command;
use super::words::Words;
use crate::copy::CopyFrom;
use crate::copy_source::CopySource;

pub fn parse(words: &mut Words<'_>) -> Result<Command> {
    if words.eat("(") {
        let source = CopySource::Query(words.text_until(&[")"])?.to_owned());
        words.expect(") to")?;
        return Ok(Command::CopyTo { source, options: options(words, Direction::Out)? });
    }
    let table = words.dotted_name()?;
    let columns = words.bracketed(Words::name)?;
    if words.eat("from") {
        let options = options(words, Direction::In)?;
        return Ok(Command::CopyFrom(Arc::new(CopyFrom { table, columns, options })));
    }
    words.expect("to")?;
    let source = CopySource::Table { name: table, columns };
    Ok(Command::CopyTo { source, options: options(words, Direction::Out)? })
}

fn options(words: &mut Words<'_>, direction: Direction) -> Result<CopyOptions> {
    if !words.eat_any(&["stdin", "stdout"]) {
        return Err(SqlError::unsupported("COPY with a file or program on the server")
            .with_hint("Use psql's \\copy, `daybook import` or `daybook export`."));
    }
    words.eat("with");
    let mut listed = words.bracketed(option)?;
    if listed.is_empty() {
        while words.peek().is_some() && !words.is_at("where") {
            listed.push(older_option(words)?);
        }
    }
    if words.is_at("where") {
        return Err(SqlError::unsupported("COPY with WHERE"));
    }
    CopyOptions::new(listed, direction)
}

fn option(words: &mut Words<'_>) -> Result<(String, OptionValue)> {
    let name = words.name()?;
    let value = if words.is_at(",") || words.is_at(")") {
        OptionValue::Text("true".into())
    } else if words.eat("*") {
        OptionValue::AllColumns
    } else if words.is_at("(") {
        OptionValue::Columns(words.bracketed(Words::name)?)
    } else {
        OptionValue::Text(words.scalar()?)
    };
    Ok((name, value))
}

fn older_option(words: &mut Words<'_>) -> Result<(String, OptionValue)> {
    let lists = ["force quote", "force not null", "force null"];
    if let Some(phrase) = lists.iter().find(|phrase| words.eat(phrase)) {
        let value = match words.eat("*") {
            true => OptionValue::AllColumns,
            false => OptionValue::Columns(words.separated(",", Words::name)?),
        };
        return Ok((phrase.replace(' ', "_"), value));
    }
    let name = words.name()?;
    Ok(match name.as_str() {
        "csv" | "binary" => ("format".into(), OptionValue::Text(name)),
        "header" | "freeze" => (name, OptionValue::Text("true".into())),
        _ => {
            words.eat("as");
            (name, OptionValue::Text(words.scalar()?))
        }
    })
}
