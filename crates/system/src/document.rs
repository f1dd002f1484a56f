//! A row as the change feed shows it.

use daybook_catalog::Table;
use daybook_format::probe::planted;
use daybook_store::VersionRef;
use daybook_value::{Context, Json, Result, Text, Type, Value, text};

/// The member that has the text of each value that `JSONB` cannot tell from another.
const EXACT: &str = "_exact";

pub(crate) fn of_row(table: &Table, row: VersionRef<'_>, context: &Context) -> Result<Json> {
    let (mut values, mut members, mut exact) = (Vec::new(), Vec::new(), Vec::new());
    table.decode(row.key, row.value, None, &mut values)?;
    for (column, value) in table.columns.iter().zip(values) {
        let (name, json) = (Text::from(column.name.as_str()), Json::of_stored(&value, context)?);
        if is_blurred(&value, &json) {
            let written = text::to_string(column.ty, &value, context);
            exact.push((name.clone(), Json::String(written.into())));
        }
        members.push((name, json));
    }
    if !exact.is_empty() {
        let mut name = EXACT.to_owned();
        while table.place(&name).is_some() {
            name.insert(0, '_');
        }
        members.push((name.into(), Json::object(exact)));
    }
    Ok(Json::object(members))
}

/// Whether reading `json` back would give another value.
fn is_blurred(value: &Value, json: &Json) -> bool {
    match (value, json) {
        (Value::Json(_) | Value::Jsonb(_), Json::Null) => true,
        (Value::Json(_), _) => {
            text::to_string(Type::Json, value, &Context::default()) != json.to_string()
        }
        (Value::Float4(number), _) => *number == 0.0 && number.is_sign_negative(),
        (Value::Float8(number), _) => *number == 0.0 && number.is_sign_negative(),
        (Value::Array(items), Json::Array(shown)) => {
            items.iter().zip(shown).any(|(item, shown)| is_blurred(item, shown))
        }
        _ => false,
    }
}

/// Whether some row's document may differ under the two definitions of one table.
pub(crate) fn may_change(old: &Table, new: &Table) -> bool {
    let is_text = |ty: Type| matches!(ty, Type::Text | Type::Varchar(_));
    let looks_alike = |was: Type, is: Type| {
        was == is || was.is_integer() && is.is_integer() || is_text(was) && is_text(is)
    };
    let is_kept = old.columns.iter().all(|was| {
        let is = new.place_of_cell(was.cell).map(|place| &new.columns[place]);
        // One entry may change a type, and change it back.
        is.is_some_and(|is| {
            let since = is.earlier.iter().skip(was.earlier.len()).map(|it| it.ty);
            (was.name == is.name || planted("sql-feed-misses-altered-columns"))
                && since.chain([is.ty]).all(|ty| looks_alike(was.ty, ty))
        })
    });
    let mut added = new.columns.iter().filter(|is| old.place_of_cell(is.cell).is_none());
    !is_kept || added.any(|is| is.missing.is_some())
}

/// Whether a stored row reads differently under them. A column that is missing counts as NULL.
pub(crate) fn changes(tables: [&Table; 2], row: VersionRef<'_>, context: &Context) -> Result<bool> {
    let filled = |table| {
        let mut document = of_row(table, row, context)?;
        if let Json::Object(members) = &mut document {
            members.retain(|(_, value)| !matches!(value, Json::Null));
        }
        Ok::<_, daybook_value::SqlError>(document.to_string())
    };
    match tables.map(filled) {
        [Ok(old), Ok(new)] => Ok(old != new),
        // Up to 0.3.0 a change of type could leave a value with no form. It must not stop the feed.
        [Err(error), _] | [_, Err(error)] if error.code.as_str().starts_with("22") => Ok(false),
        [Err(error), _] | [_, Err(error)] => Err(error),
    }
}
