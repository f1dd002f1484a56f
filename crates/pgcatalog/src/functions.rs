//! The functions that describe the catalog. All give NULL for a NULL argument, and for an object
//! that the role does not see.

use daybook_catalog::Privileges;
use daybook_value::Type::{
    Bool, Int4, Int8, Name, Oid, RegClass, RegNamespace, RegType, Text, Unknown,
};
use daybook_value::{Result, SqlError, Type, Value, quote_identifier};

use crate::names::namespace_named;
use crate::objects::{comments, sequences};
use crate::{Schema, definitions};

type Call = fn(Schema<'_>, &[Value]) -> Result<Value>;

pub struct Function {
    /// Separated by spaces.
    pub names: &'static str,
    pub parameters: &'static [Type],
    /// How many arguments must be given.
    pub required: usize,
    pub result: Type,
    pub call: Call,
}

const fn function(
    names: &'static str,
    parameters: &'static [Type],
    result: Type,
    call: Call,
) -> Function {
    Function { names, parameters, required: parameters.len(), result, call }
}

impl Function {
    const fn last_optional(self) -> Self {
        Self { required: self.required - 1, ..self }
    }
}

/// For questions about what Daybook never has: triggers, rules, partitions and so on.
const NULL: Call = |_, _| Ok(Value::Null);

pub static FUNCTIONS: &[Function] = &[
    function("pg_table_is_visible", &[Oid], Bool, |schema, args| {
        Ok(schema.class_name(int(&args[0])).map(|_| true).into())
    }),
    function("pg_type_is_visible", &[Oid], Bool, |_, args| {
        Ok(Type::from_oid(int(&args[0]) as u32).map(|_| true).into())
    }),
    function("current_schemas", &[Bool], Type::TEXT_ARRAY, |_, args| {
        let path = ["pg_catalog", "public"].into_iter().skip(usize::from(!args[0].is_true()));
        Ok(path.map(Value::text).collect::<Vec<_>>().into())
    }),
    function("to_regclass", &[Text], RegClass, |schema, args| {
        Ok(schema.class_named(text(&args[0])).into())
    }),
    function("to_regnamespace", &[Text], RegNamespace, |_, args| {
        Ok(namespace_named(text(&args[0])).into())
    }),
    function("to_regtype", &[Text], RegType, |_, args| {
        Ok(Type::parse(text(&args[0])).ok().map(Type::oid).into())
    }),
    function("pg_get_userbyid", &[Oid], Name, |schema, args| {
        let oid = int(&args[0]);
        let unknown = || format!("unknown (OID={oid})");
        Ok(schema.role(oid).map_or_else(unknown, |role| role.name.clone()).into())
    }),
    // Expressions are kept as text already.
    function("pg_get_expr", &[Text, Oid, Bool], Text, |_, args| Ok(args[0].clone()))
        .last_optional(),
    function("pg_get_indexdef", &[Oid], Text, index_definition),
    function("pg_get_indexdef", &[Oid, Int4, Bool], Text, index_definition),
    function("pg_get_constraintdef", &[Oid, Bool], Text, |schema, args| {
        let found = schema.constraint(int(&args[0]));
        Ok(found.and_then(|(table, it)| definitions::constraint(schema, table, &it)).into())
    })
    .last_optional(),
    function("pg_get_viewdef", &[RegClass, Bool], Text, |schema, args| {
        let view = schema.relation(int(&args[0])).and_then(|relation| relation.as_view());
        let text = view.zip(schema.views).map(|(view, texts)| texts.text_of(view)).transpose()?;
        Ok(text.flatten().map(|text| format!(" {text};")).into())
    })
    .last_optional(),
    function("pg_get_serial_sequence", &[Text, Text], Text, serial_sequence),
    function("has_table_privilege", &[RegClass, Text], Bool, has_table_privilege),
    function("pg_encoding_to_char", &[Int4], Name, |_, args| {
        Ok(if int(&args[0]) == 6 { "UTF8" } else { "" }.into())
    }),
    function("pg_size_pretty", &[Int8], Text, |_, args| Ok(pretty_size(int(&args[0])).into())),
    // Sizes differ between projections, and an answer may not.
    function("pg_table_size pg_indexes_size pg_total_relation_size", &[RegClass], Int8, NULL),
    function("pg_relation_size", &[RegClass], Int8, NULL),
    function("pg_database_size", &[Unknown], Int8, NULL),
    function("has_database_privilege", &[Unknown, Text], Bool, |schema, args| {
        let is_connect = text(&args[1]).eq_ignore_ascii_case("connect");
        Ok((is_connect || schema.today.is_superuser(schema.role)).into())
    }),
    function("pg_has_role", &[Name, Text], Bool, |schema, args| {
        let role = schema.today.role_named(text(&args[0]));
        Ok(role.is_some_and(|role| schema.acts_as(role.id)).into())
    }),
    function("obj_description", &[Oid, Name], Text, |schema, args| {
        let is_class = args.get(1).is_none_or(|catalog| text(catalog) == "pg_class");
        Ok(comment(schema, int(&args[0]), 0).filter(|_| is_class).into())
    })
    .last_optional(),
    function("col_description", &[Oid, Int4], Text, |schema, args| {
        Ok(comment(schema, int(&args[0]), int(&args[1])).into())
    }),
    function("shobj_description", &[Oid, Name], Text, NULL),
    function("pg_get_triggerdef pg_get_ruledef", &[Oid, Bool], Text, NULL).last_optional(),
    function("pg_get_statisticsobjdef_columns pg_get_partkeydef", &[Oid], Text, NULL),
    function("pg_get_function_result pg_get_function_arguments", &[Oid], Text, NULL),
    function("pg_function_is_visible pg_collation_is_visible", &[Oid], Bool, NULL),
    function("pg_partition_ancestors", &[RegClass], RegClass, NULL),
    function("pg_relation_is_publishable", &[RegClass], Bool, |_, _| Ok(false.into())),
    function("pg_my_temp_schema", &[], Oid, |_, _| Ok(0.into())),
];

fn int(value: &Value) -> i64 {
    value.as_int().unwrap_or_default()
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn comment(schema: Schema<'_>, oid: i64, column: i64) -> Option<&str> {
    let table = schema.relation(oid)?.as_table()?;
    comments(table).find(|(number, _)| *number == column).map(|(_, text)| text)
}

/// The whole statement, or with a number above zero, that column's name.
fn index_definition(schema: Schema, args: &[Value]) -> Result<Value> {
    let Some((table, index)) = schema.index(int(&args[0])) else { return Ok(Value::Null) };
    Ok(match args.get(1).map_or(0, int) {
        0 => definitions::index(table, &index, args.get(2).is_some_and(Value::is_true)).into(),
        number => {
            let place = usize::try_from(number - 1).ok().and_then(|at| index.columns.get(at));
            let name = place.map(|&place| quote_identifier(&table.columns[place].name));
            Value::text(name.unwrap_or_default())
        }
    })
}

fn serial_sequence(schema: Schema, args: &[Value]) -> Result<Value> {
    let relation = schema.relation(schema.existing_class(text(&args[0]))?);
    let mut all =
        relation.and_then(|found| found.as_table()).into_iter().flat_map(|t| sequences(t));
    let found = all.find(|sequence| sequence.column.name == text(&args[1]));
    Ok(found.map(|sequence| format!("public.{}", quote_identifier(&sequence.name()))).into())
}

/// Whether the session's role holds any of the listed privileges today.
fn has_table_privilege(schema: Schema, args: &[Value]) -> Result<Value> {
    let oid = int(&args[0]);
    let Some(relation) = schema.relation(oid) else { return Ok(Value::Null) };
    let mut is_held = false;
    for name in text(&args[1]).split(',').map(str::trim) {
        let privilege = Privileges::from_name(&name.to_ascii_uppercase()).ok_or_else(|| {
            SqlError::invalid_parameter(format!("unrecognized privilege type: \"{name}\""))
        })?;
        is_held |= schema.today.allows(schema.role, relation.id(), privilege);
    }
    Ok(is_held.into())
}

/// In the smallest unit that needs fewer than 10,240, rounded half away from zero.
fn pretty_size(bytes: i64) -> String {
    let in_unit = |power: usize| (bytes as f64 / 1024f64.powi(power as i32)).round();
    let power = (0..5).find(|&power| in_unit(power).abs() < 10240.0).unwrap_or(5);
    format!("{} {}", in_unit(power), ["bytes", "kB", "MB", "GB", "TB", "PB"][power])
}
