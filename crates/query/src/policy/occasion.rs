//! All that a policy may ask outside its row and its lookups. It is so little that a receipt can record it.

use daybook_format::{KeyRange, Space};
use daybook_value::{Result, SqlError, SqlState, Type, Value};

use super::{Guards, Viewer};
use crate::{Env, Extensions, HostFunction, VirtualTable};

/// One execution of a statement that is under policies.
pub trait Occasion: Sync {
    /// It may refuse.
    fn begin(&self, guards: &Guards) -> Result<()>;

    fn viewer(&self) -> Viewer<'_>;

    /// The name of the role that logged in.
    fn login(&self) -> &str;

    fn setting(&self, name: &str) -> Option<Value>;

    fn has_role(&self, group: &str, kinds: &str) -> Result<bool>;

    /// Whether to call [`Occasion::note_lookup`].
    fn notes_lookups(&self) -> bool {
        false
    }

    /// A policy's subquery has read these keys.
    fn note_lookup(&self, _range: KeyRange) {}

    /// An error from a view may quote this table, since the viewer may read all of it.
    fn note_quoted(&self, _table: Space) {}
}

pub(super) fn of<'e>(env: &'e Env) -> Result<&'e dyn Occasion> {
    env.context.host.occasion().ok_or_else(|| SqlError::unsupported("a policy here"))
}

/// Clear of any host's ids.
const FIRST_ID: u32 = u32::MAX - 15;

struct Function {
    name: &'static str,
    parameters: &'static [Type],
    result: Type,
    call: fn(&dyn Occasion, &[Value]) -> Result<Value>,
}

const ROLE: Function = Function {
    name: "current_user",
    parameters: &[],
    result: Type::Name,
    call: |occasion, _| {
        let Viewer { today, role, .. } = occasion.viewer();
        Ok(today.role(role).map(|role| role.name.as_str()).into())
    },
};
const SETTING: Function = Function {
    name: "current_setting",
    parameters: &[Type::Text],
    result: Type::Text,
    call: setting,
};
const HAS_ROLE: Function = Function {
    name: "pg_has_role",
    parameters: &[Type::Name, Type::Text],
    result: Type::Bool,
    call: has_role,
};

static FUNCTIONS: &[Function] = &[
    ROLE,
    Function { name: "current_role", ..ROLE },
    Function { name: "user", ..ROLE },
    Function { name: "session_user", call: |occasion, _| Ok(occasion.login().into()), ..ROLE },
    SETTING,
    Function { parameters: &[Type::Text, Type::Bool], ..SETTING },
    HAS_ROLE,
];

fn setting(occasion: &dyn Occasion, args: &[Value]) -> Result<Value> {
    let Some(name) = args[0].as_str() else { return Ok(Value::Null) };
    let may_lack = args.get(1).is_some_and(Value::is_true);
    occasion.setting(name).or(may_lack.then_some(Value::Null)).ok_or_else(|| {
        let message = format!("unrecognized configuration parameter \"{name}\"");
        SqlError::new(SqlState::UNDEFINED_OBJECT, message)
    })
}

fn has_role(occasion: &dyn Occasion, args: &[Value]) -> Result<Value> {
    let (Some(name), Some(kind)) = (args[0].as_str(), args[1].as_str()) else {
        return Ok(Value::Null);
    };
    occasion.has_role(name, kind).map(Value::from)
}

/// Calls one of these, or else one of the host's own functions.
pub(crate) fn call(id: u32, args: &[Value], env: &Env) -> Result<Value> {
    match id.checked_sub(FIRST_ID) {
        Some(place) => (FUNCTIONS[place as usize].call)(of(env)?, args),
        None => env.context.host.call(id, args),
    }
}

/// What a policy, and any view beneath it, is bound with.
pub(crate) struct PolicyNames;

impl Extensions for PolicyNames {
    fn table(&self, _: Option<&str>, _: &str, _: Option<usize>) -> Option<VirtualTable> {
        None
    }

    fn function(&self, schema: Option<&str>, name: &str, args: usize) -> Option<HostFunction> {
        let is_it = |(it, _): &(&Function, u32)| it.name == name && it.parameters.len() == args;
        let (found, id) = FUNCTIONS.iter().zip(FIRST_ID..).find(is_it)?;
        matches!(schema, None | Some("pg_catalog")).then(|| HostFunction {
            id,
            parameters: found.parameters.to_vec(),
            result: found.result,
            volatile: false,
        })
    }
}
