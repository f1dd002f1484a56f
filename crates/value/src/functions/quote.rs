//! Quoting identifiers and literals, and `format`.

use super::call::Rest;
use super::resolve::params::*;
use super::string::cast;
use super::{ScalarFn, Scalars};
use crate::value::check_size;
use crate::{Context, Result, SqlError, SqlState, Type, Value, text};

/// The keywords that cannot stand everywhere as a name.
pub const KEYWORDS: &str = "\
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit \
    boolean both case cast char character check coalesce collate collation column concurrently \
    constraint create cross current_catalog current_date current_role current_schema \
    current_time current_timestamp current_user dec decimal default deferrable desc distinct do \
    else end except exists extract false fetch float for foreign freeze from full grant greatest \
    group grouping having ilike in initially inner inout int integer intersect interval into is \
    isnull join lateral leading least left like limit localtime localtimestamp national natural \
    nchar none normalize not notnull null nullif numeric offset on only or order out outer \
    overlaps overlay placing position precision primary real references returning right row \
    select session_user setof similar smallint some substring symmetric table tablesample then \
    time timestamp to trailing treat trim true union unique user using values varchar variadic \
    verbose when where window with xmlattributes xmlconcat xmlelement xmlexists xmlforest \
    xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable";

pub(super) fn register(r: &mut Scalars) {
    r.add("quote_ident", [TEXT], TEXT, f!(|name: &str| quote_identifier(name)));
    for param in [TEXT, ANY] {
        r.add(
            "quote_literal",
            [param],
            TEXT,
            f!(cx, |value: &Value| quote_literal(&cast(value, cx))),
        );
        let nullable: ScalarFn = f!(cx, |value: Option<&Value>| {
            value.map_or("NULL".to_owned(), |value| quote_literal(&cast(value, cx)))
        });
        r.add("quote_nullable", [param], TEXT, nullable).takes_nulls();
    }
    let body: ScalarFn = f!(cx, |template: Option<&str>, values: Rest| {
        template.map(|template| format(template, values.0, cx)).transpose()?
    });
    r.add("format", [TEXT, ANY], TEXT, body).optional(1).variadic().takes_nulls();
    let body: ScalarFn =
        f!(cx, |oid: Option<i64>, typmod: Option<i64>| oid.map(|oid| format_type(oid, typmod, cx)));
    r.add("format_type", [OID, INT4], TEXT, body).takes_nulls();
}

/// A name as it must be written in a statement: in double quotes, unless it needs none.
pub fn quote_identifier(name: &str) -> String {
    let is_plain = name.starts_with(|c: char| c.is_ascii_lowercase() || c == '_')
        && name.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '_')
        && !KEYWORDS.split(' ').any(|keyword| keyword == name);
    if is_plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

/// A text as a string literal.
pub fn quote_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}

fn format_type(oid: i64, typmod: Option<i64>, context: &Context) -> String {
    match (Type::built_in(oid as u32), typmod) {
        _ if let Some(name) = context.name_of(Type::RegType, oid as u32) => name,
        (None, _) => if oid == 0 { "-" } else { "???" }.to_owned(),
        (Some(Type::BPCHAR), Some(..0)) => "bpchar".to_owned(),
        (Some(ty), Some(..0)) if ty.element() == Some(Type::BPCHAR) => "bpchar[]".to_owned(),
        (Some(ty), _) => ty.with_typmod(typmod.unwrap_or(-1) as i32).unwrap_or(ty).to_string(),
    }
}

/// Fills in each `%[position$][-][width]type`.
fn format(mut template: &str, values: &[Value], context: &Context) -> Result<String> {
    let invalid = |problem: &str| SqlError::invalid_parameter(format!("{problem} for format()"));
    let (mut out, mut next) = (String::new(), 0);
    while let Some((before, after)) = template.split_once('%') {
        out.push_str(before);
        let end = after.find(|c: char| !c.is_ascii_digit() && c != '$' && c != '-');
        let (options, rest) = after.split_at(end.ok_or_else(|| invalid("unterminated specifier"))?);
        let (kind, rest) = rest.split_at(rest.ceil_char_boundary(1));
        template = rest;
        match (kind, options) {
            ("%", "") => {
                out.push('%');
                continue;
            }
            ("*", _) => return Err(SqlError::unsupported("a width of * in format()")),
            _ => {}
        }
        let (position, width) = options.split_once('$').unwrap_or(("", options));
        let number = |digits: &str| digits.parse::<usize>().map_err(|_| invalid("bad number"));
        next = if position.is_empty() { next + 1 } else { number(position)? };
        let value = values.get(next.wrapping_sub(1)).ok_or_else(|| invalid("too few arguments"))?;
        let written = text::untyped(value, &context.zone);
        let field = match (kind, value.is_null()) {
            ("s", _) => written,
            ("L", true) => "NULL".to_owned(),
            ("L", false) => quote_literal(&written),
            ("I", false) => quote_identifier(&written),
            ("I", true) => {
                let message = "null values cannot be formatted as an SQL identifier";
                return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
            }
            _ => return Err(invalid(&format!("unrecognized type specifier \"{kind}\""))),
        };
        let least = number(&format!("0{}", width.trim_start_matches('-')))?;
        check_size(least)?;
        let padding = " ".repeat(least.saturating_sub(field.chars().count()));
        out.extend(if width.starts_with('-') { [field, padding] } else { [padding, field] });
        check_size(out.len())?;
    }
    Ok(out + template)
}
