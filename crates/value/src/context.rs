//! What a function may read besides its arguments.

use std::borrow::Cow;
use std::sync::Arc;

use crate::{Result, TimeZone, Timestamp, Type};

/// One statement's surroundings. The default is UTC, with the clock at 2000-01-01.
#[derive(Clone, Default)]
pub struct Context {
    pub zone: TimeZone,
    /// What `now()` returns. The caller fixes it, so that a statement can be run again.
    pub now: Timestamp,
    /// Without it, `regclass` and its like are read and written as numbers.
    pub names: Option<Arc<dyn ObjectNames>>,
    /// `IntervalStyle = iso_8601`. Only [`crate::text::write_for_client`] heeds it, so that no cast,
    /// stored value or receipt depends on it.
    pub sends_iso_intervals: bool,
}

/// The zone that one cast or call works in, whatever the session's is. `None` follows the session.
pub type OwnZone = Option<TimeZone>;

impl Context {
    pub(crate) fn name_of(&self, ty: Type, oid: u32) -> Option<String> {
        self.names.as_ref()?.name_of(ty, oid)
    }

    #[inline]
    pub(crate) fn in_zone(&self, zone: &OwnZone) -> Cow<'_, Self> {
        match zone {
            None => Cow::Borrowed(self),
            Some(zone) => Cow::Owned(Self { zone: zone.clone(), ..self.clone() }),
        }
    }
}

/// The catalog's part in reading and writing `regclass`, `regnamespace`, `regproc`, and the `regtype`
/// of a type that is not built in.
pub trait ObjectNames: Send + Sync {
    fn oid_of(&self, ty: Type, name: &str) -> Result<u32>;
    fn name_of(&self, ty: Type, oid: u32) -> Option<String>;
}

/// How much of the [`Context`] a result may depend on. Combine two with `max`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dependence {
    /// Nothing: the call may be folded when it is bound, or used in an index.
    #[default]
    Immutable,
    /// The time zone or the catalog's names.
    Settings,
    /// [`Context::now`] as well.
    Clock,
}
