//! The functions that describe the catalog. All give NULL for a NULL argument, and for an object
//! that the role does not see.

use daybook_catalog::{Privileges, QualifiedName, spaces};
use daybook_value::Type::{
    Bool, Char, Int4, Int8, Name, Oid, RegClass, RegNamespace, RegType, Text, Unknown,
};
use daybook_value::{Result, Type, Value};

use crate::comments::Comment;
use crate::index_columns::all_columns;
use crate::privileges::{
    default_acl, has_any_column_privilege, has_column_privilege, has_schema_privilege,
    has_table_privilege,
};
use crate::user_types::domain_checks;
use crate::{Listing, Sequence, definitions};

type Call = fn(Listing<'_>, &[Value]) -> Result<Value>;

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
    function("pg_table_is_visible", &[Oid], Bool, |listing, args| {
        let class = listing.class_name(int(&args[0]));
        Ok(class.map(|it| listing.is_on_path(&it.schema, &it.name)).into())
    }),
    function("pg_type_is_visible", &[Oid], Bool, |listing, args| {
        let built_in = Type::built_in(int(&args[0]) as u32);
        let own = listing.user_type(int(&args[0])).map(|it| listing.is_type_on_path(it));
        Ok(own.or(built_in.map(|_| true)).into())
    }),
    function("current_schemas", &[Bool], Type::TEXT_ARRAY, |listing, args| {
        let is_implied = args[0].is_true() && listing.path.iter().all(|it| it != "pg_catalog");
        let path = is_implied.then_some("pg_catalog").into_iter().chain(listing.path.iter());
        Ok(path.map(Value::text).collect::<Vec<_>>().into())
    }),
    function("to_regclass", &[Text], RegClass, |listing, args| {
        Ok(listing.class_named(text(&args[0])).into())
    }),
    function("to_regnamespace", &[Text], RegNamespace, |listing, args| {
        Ok(listing.namespace_named(text(&args[0])).into())
    }),
    // Daybook's own, which spares each of the views a join.
    function("pg_schema_name", &[Oid], Name, |listing, args| {
        Ok(listing.namespace(int(&args[0])).map(|it| it.name).into())
    }),
    function("to_regtype", &[Text], RegType, |listing, args| {
        let built_in = Type::parse(text(&args[0])).ok().map(|ty| i64::from(ty.oid()));
        Ok(built_in.or_else(|| listing.type_named(text(&args[0]))).into())
    }),
    function("pg_get_userbyid", &[Oid], Name, |listing, args| {
        let oid = int(&args[0]);
        let unknown = || format!("unknown (OID={oid})");
        Ok(listing.role(oid).map_or_else(unknown, |role| role.name.clone()).into())
    }),
    // Expressions are kept as text already.
    function("pg_get_expr", &[Text, Oid, Bool], Text, |_, args| Ok(args[0].clone()))
        .last_optional(),
    function("pg_get_indexdef", &[Oid], Text, index_definition),
    function("pg_get_indexdef", &[Oid, Int4, Bool], Text, index_definition),
    function("pg_get_constraintdef", &[Oid, Bool], Text, |listing, args| {
        let is_pretty = args.get(1).is_some_and(Value::is_true);
        if let Some(defined) = listing.holder(int(&args[0])).and_then(|it| it.as_type())
            && let Some((_, check)) = domain_checks(defined).find(|it| it.0 == int(&args[0]))
            && let Some(domain) = defined.as_domain()
        {
            let test = definitions::domain_check(listing, domain, check)?;
            return Ok(definitions::check_clause(listing, test, is_pretty).into());
        }
        let found = listing.constraint(int(&args[0]));
        let text = found.map(|(table, it)| definitions::constraint(listing, table, &it, is_pretty));
        Ok(text.transpose()?.flatten().into())
    })
    .last_optional(),
    function("pg_get_viewdef", &[RegClass, Bool], Text, |listing, args| {
        let view = listing.relation(int(&args[0])).and_then(|relation| relation.as_view());
        let text = view.map(|view| definitions::view(listing, view)).transpose()?;
        Ok(text.flatten().map(|text| format!(" {text};")).into())
    })
    .last_optional(),
    // Daybook's own, beneath `information_schema.columns`.
    function("pg_identity_of", &[Oid, Name], Type::TEXT_ARRAY, identity_options),
    function("pg_get_serial_sequence", &[Text, Text], Text, serial_sequence),
    function("has_table_privilege", &[RegClass, Text], Bool, has_table_privilege),
    function("has_table_privilege", &[Unknown, RegClass, Text], Bool, has_table_privilege),
    function("has_any_column_privilege", &[RegClass, Text], Bool, has_any_column_privilege),
    function(
        "has_any_column_privilege",
        &[Unknown, RegClass, Text],
        Bool,
        has_any_column_privilege,
    ),
    function("has_column_privilege", &[RegClass, Unknown, Text], Bool, has_column_privilege),
    function(
        "has_column_privilege",
        &[Unknown, RegClass, Unknown, Text],
        Bool,
        has_column_privilege,
    ),
    function("has_schema_privilege", &[Unknown, Text], Bool, has_schema_privilege),
    function("has_schema_privilege", &[Unknown, Unknown, Text], Bool, has_schema_privilege),
    function("acldefault", &[Char, Oid], Type::TEXT_ARRAY, default_acl),
    function("pg_tablespace_location", &[Oid], Text, |_, _| Ok("".into())),
    function("pg_encoding_to_char", &[Int4], Name, |_, args| {
        Ok(if int(&args[0]) == 6 { "UTF8" } else { "" }.into())
    }),
    function("pg_size_pretty", &[Int8], Text, |_, args| Ok(pretty_size(int(&args[0])).into())),
    // Sizes differ between projections, and an answer may not.
    function("pg_table_size pg_indexes_size pg_total_relation_size", &[RegClass], Int8, NULL),
    function("pg_relation_size", &[RegClass], Int8, NULL),
    function("pg_database_size", &[Unknown], Int8, NULL),
    function("has_database_privilege", &[Unknown, Text], Bool, |listing, args| {
        let is_held = |name: &str| match name.trim().to_ascii_lowercase().as_str() {
            "connect" => true,
            "create" => listing.today.holds(listing.role, spaces::DATABASE, Privileges::CREATE),
            _ => listing.today.is_superuser(listing.role),
        };
        Ok(text(&args[1]).split(',').any(is_held).into())
    }),
    function("pg_has_role", &[Name, Text], Bool, |listing, args| {
        listing.today.has_role(listing.role, text(&args[0]), text(&args[1])).map(Value::from)
    }),
    function("row_security_active", &[RegClass], Bool, |listing, args| {
        let table = listing.relation(int(&args[0]));
        Ok(table.map(|it| listing.today.is_guarded(listing.role, it.id())).into())
    }),
    function("obj_description", &[Oid, Name], Text, |listing, args| {
        Ok(comment(listing, args.get(1).map(text), int(&args[0]), 0).into())
    })
    .last_optional(),
    function("col_description", &[Oid, Int4], Text, |listing, args| {
        Ok(comment(listing, Some("pg_class"), int(&args[0]), int(&args[1])).into())
    }),
    function("shobj_description", &[Oid, Name], Text, NULL),
    function("pg_get_triggerdef pg_get_ruledef", &[Oid, Bool], Text, NULL).last_optional(),
    function("pg_get_statisticsobjdef_columns pg_get_partkeydef", &[Oid], Text, NULL),
    function("pg_get_function_result pg_get_function_arguments", &[Oid], Text, NULL),
    function("pg_function_is_visible pg_collation_is_visible", &[Oid], Bool, NULL),
    function("pg_partition_ancestors", &[RegClass], RegClass, NULL),
    function("pg_relation_is_publishable", &[RegClass], Bool, |_, _| Ok(false.into())),
    function("pg_is_other_temp_schema", &[Oid], Bool, |_, _| Ok(false.into())),
    function("pg_my_temp_schema", &[], Oid, |_, _| Ok(0.into())),
];

fn int(value: &Value) -> i64 {
    value.as_int().unwrap_or_default()
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

/// `class` is the name of the catalog that lists the object.
fn comment<'a>(
    listing: Listing<'a>,
    class: Option<&str>,
    oid: i64,
    column: i64,
) -> Option<&'a str> {
    let class = class.map(|name| listing.class_named(name));
    let is_it = |it: &Comment| {
        (it.oid, it.column) == (oid, column) && class.is_none_or(|class| class == Some(it.class))
    };
    listing.comments_near(oid).into_iter().find(is_it).map(|it| it.text)
}

/// The whole statement, or with a number above zero, that column's name or expression.
fn index_definition(listing: Listing, args: &[Value]) -> Result<Value> {
    let Some((table, index)) = listing.index(int(&args[0])) else { return Ok(Value::Null) };
    Ok(match args.get(1).map_or(0, int) {
        0 => definitions::index(listing, table, &index, args.get(2).is_some_and(Value::is_true))?
            .into(),
        number => {
            let columns = all_columns(table, &index);
            let column = usize::try_from(number - 1).ok().and_then(|at| columns.get(at));
            let text = column.map(|column| definitions::index_column(listing, table, column));
            text.transpose()?.map_or(Value::text(""), Value::from)
        }
    })
}

fn serial_sequence(listing: Listing, args: &[Value]) -> Result<Value> {
    let relation = listing.relation(listing.existing_class(text(&args[0]))?);
    let name = relation.and_then(|found| found.as_table()).and_then(|table| {
        let sequence = Sequence::of(table, &table.columns[table.place(text(&args[1]))?])?;
        Some(QualifiedName::new(&table.schema, sequence.name).quoted())
    });
    Ok(name.into())
}

/// An identity's start, increment, greatest value and least value.
fn identity_options(listing: Listing, args: &[Value]) -> Result<Value> {
    let table = listing.relation(int(&args[0])).and_then(|found| found.as_table());
    let sequence = table.and_then(|it| Sequence::of(it, &it.columns[it.place(text(&args[1]))?]));
    let Some(identity) = sequence.filter(Sequence::is_internal) else { return Ok(Value::Null) };
    let (least, greatest) = identity.bounds();
    let options = [identity.start, identity.increment, greatest, least];
    Ok(Vec::from_iter(options.map(|number| Value::from(number.to_string()))).into())
}

/// In the smallest unit that needs fewer than 10,240, rounded half away from zero.
fn pretty_size(bytes: i64) -> String {
    let in_unit = |power: usize| (bytes as f64 / 1024f64.powi(power as i32)).round();
    let power = (0..5).find(|&power| in_unit(power).abs() < 10240.0).unwrap_or(5);
    format!("{} {}", in_unit(power), ["bytes", "kB", "MB", "GB", "TB", "PB"][power])
}
