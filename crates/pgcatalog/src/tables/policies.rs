//! Row security's policies.

use daybook_catalog::{Command, Condition, Table};
use daybook_value::{Result, SqlError, Value};

use super::{Declaration, Rows, array, row, rows};
use crate::Listing;
use crate::objects::{class, oid_of, role_oid};

pub(super) const TABLES: &[Declaration] = &[Declaration {
    name: "pg_policy",
    oid: class::POLICY,
    columns: "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, polroles oid[],
        polqual text, polwithcheck text",
    rows: policies,
}];

fn policies(listing: Listing<'_>) -> Rows<'_> {
    let all = listing.policies().map(|(oid, table, policy)| {
        let command = match policy.command {
            None => "*",
            Some(Command::Select) => "r",
            Some(Command::Insert) => "a",
            Some(Command::Update) => "w",
            Some(Command::Delete) => "d",
        };
        let roles = array(listing.roles_of(table, policy).map(role_oid));
        let [using, check] = [&policy.using, &policy.check].map(|it| shown(listing, table, it));
        let (name, table) = (&*policy.name, oid_of(table.id));
        Ok(row![oid, name, table, command, !policy.is_restrictive, roles, using?, check?])
    });
    rows(all.collect::<Result<Vec<_>>>()?)
}

fn shown(listing: Listing, table: &Table, condition: &Option<Condition>) -> Result<Value> {
    let Some((condition, portable)) = condition.as_ref().zip(listing.portable()) else {
        return Ok(Value::Null);
    };
    let text = match (portable.condition(table, condition)?, listing.dump) {
        (Some(text), _) => portable.policy(table, condition, &text)?,
        (None, None) => portable.policy(table, condition, &condition.sql)?,
        (None, Some(_)) => {
            return Err(SqlError::unsupported(format_args!(
                "dumping a policy of {}, which no text of today would mean,",
                table.qualified_name()
            ))
            .with_hint("Give it its condition again, with ALTER POLICY."));
        }
    };
    Ok(format!("({text})").into())
}
