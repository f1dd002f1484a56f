//! A hash join's keys.

use std::borrow::Cow;
use std::hash::{BuildHasher, Hash, Hasher};

use daybook_value::{Result, Value, key};
use foldhash::quality::FixedState;
use smallvec::SmallVec;

use crate::limits::RowBytes;
use crate::{Env, Expr};

/// The values of a row's keys. Most are columns, which need no copy.
pub(in crate::exec) type Keys<'a> = SmallVec<[Cow<'a, Value>; 2]>;

/// Appends the keys' values, and hashes them. `None` if one is NULL, which matches nothing.
#[inline]
pub(in crate::exec) fn hash_keys<'a>(
    values: &mut Keys<'a>,
    keys: &'a [Expr],
    row: &'a [Value],
    env: &Env,
) -> Result<Option<u64>> {
    let (mut hasher, mut bytes) = (FixedState::default().build_hasher(), RowBytes::default());
    for expr in keys {
        let value = expr.value(row, env)?;
        match &*value {
            Value::Null => return Ok(None),
            Value::Int(_) => {}
            other => bytes.count(other)?,
        }
        value.hash(&mut hasher);
        values.push(value);
    }
    Ok(Some(hasher.finish()))
}

#[inline]
pub(in crate::exec) fn put_keys(key: &mut Vec<u8>, values: &Keys) {
    key.clear();
    values.iter().for_each(|value| key::put(key, value));
}
