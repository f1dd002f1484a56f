//! Operators and functions. This is an allow-list: nothing here is random or reads the machine.

#[macro_use]
pub(crate) mod call;

mod array;
mod bytes;
mod compare;
pub(crate) mod float;
pub(crate) mod json;
mod json_text;
mod like;
mod math;
mod number_format;
mod pattern;
mod pattern_first;
mod pattern_marks;
mod pattern_steps;
mod pattern_syntax;
mod quote;
pub(crate) mod resolve;
mod set;
mod string;
#[cfg(test)]
mod tests;
mod time;
mod time_format;
mod time_reading;

use std::sync::LazyLock;

pub use self::like::like_prefix;
pub use self::quote::{KEYWORDS, quote_identifier, quote_literal};
use self::resolve::{Registry, Syntax};
pub use self::set::SetFunction;
use crate::value::guarded;
use crate::{Context, Dependence, Reading, Result, Type, Value};

pub type ScalarFn = fn(&[Value], &Context) -> Result<Value>;

type Scalars = Registry<ScalarFn>;

static SCALARS: LazyLock<Scalars> = LazyLock::new(|| {
    let mut registry = Scalars::default();
    let families = [
        array::register,
        bytes::register,
        compare::register,
        float::register,
        json::register,
        like::register,
        math::register,
        number_format::register,
        pattern::register::<false>,
        quote::register,
        string::register,
        time::register,
        time_format::register,
        time_reading::register,
    ];
    families.iter().for_each(|register| register(&mut registry));
    registry
});

/// The functions that differ under [`Reading::First`].
static FIRST_SCALARS: LazyLock<Scalars> = LazyLock::new(|| {
    let mut registry = Scalars::default();
    pattern::register::<true>(&mut registry);
    registry
});

/// A resolved operator or scalar function.
///
/// AND, OR, NOT, IS, CASE, COALESCE, NULLIF, GREATEST, LEAST, IN, ANY and ARRAY[] are the
/// evaluator's. Other special syntax goes by PostgreSQL's own names: LIKE is `~~`, `!~~`, `~~*` or
/// `!~~*` (with `like_escape(pattern, escape)`); SIMILAR TO is `~` with `similar_to_escape`;
/// `extract(text, x)`, `timezone(zone, x)`, `position(haystack, needle)`, `substring`, `overlay`,
/// `btrim`, `ltrim`, `rtrim`; `current_date`, `current_timestamp`, `localtimestamp` and
/// `localtime` take no arguments. Subscripts are the operator `[]`.
#[derive(Clone, Debug)]
pub struct Function {
    /// With `args`, this identifies the function.
    pub name: &'static str,
    /// Cast each argument to its type here, implicitly.
    pub args: Vec<Type>,
    pub result: Type,
    /// If so, any NULL argument makes the result NULL, and `call` must not be called.
    pub strict: bool,
    pub dependence: Dependence,
    pub zone: crate::OwnZone,
    /// The latest, unless `call` is that of an earlier one.
    pub reading: Reading,
    pub call: ScalarFn,
}

impl Function {
    /// `name` is in lower case, without a schema.
    pub fn resolve(name: &str, args: &[Type]) -> Result<Self> {
        Self::find(name, args, Syntax::Function)
    }

    /// Whether there is such a function, and it reads no clock whatever its arguments' types.
    pub fn exists_without_clock(name: &str, arguments: usize) -> bool {
        SCALARS.dependence(name, arguments).is_some_and(|most| most < Dependence::Clock)
    }

    /// A prefix or infix operator, by its symbol (`<>`, not `!=`).
    pub fn operator(symbol: &str, args: &[Type]) -> Result<Self> {
        Self::find(symbol, args, Syntax::Operator)
    }

    fn find(name: &str, args: &[Type], syntax: Syntax) -> Result<Self> {
        let found = SCALARS.resolve(name, args, syntax)?;
        let (name, strict, call) =
            (found.signature.name, found.signature.strict, found.signature.body);
        let dependence = found.dependence();
        Ok(Self {
            name,
            args: found.args,
            result: found.result,
            strict,
            dependence,
            zone: None,
            reading: Reading::LATEST,
            call,
        })
    }

    /// The function that a definition with this reading means.
    #[must_use]
    pub fn under(self, reading: Reading) -> Self {
        if reading.is_first()
            && let Ok(found) = FIRST_SCALARS.resolve(self.name, &self.args, Syntax::Function)
            && found.args == self.args
        {
            return Self { reading, call: found.signature.body, ..self };
        }
        self
    }

    /// Calls the function, minding `strict`.
    #[inline]
    pub fn apply(&self, args: &[Value], context: &Context) -> Result<Value> {
        let mut input_bytes = 0;
        for arg in args {
            if self.strict && arg.is_null() {
                return Ok(Value::Null);
            }
            input_bytes += arg.own_bytes();
        }
        guarded(input_bytes, || (self.call)(args, &context.in_zone(&self.zone)))
    }

    /// Whether a call with short arguments can still take long, or give a large result.
    pub fn may_be_slow(&self) -> bool {
        const ON_TEXT: [&str; 5] = ["repeat", "lpad", "rpad", "replace", "format"];
        const ON_NUMERIC: [&str; 9] =
            ["^", "pow", "power", "exp", "ln", "log", "log10", "sqrt", "factorial"];
        let takes_pattern = self.name.starts_with("regexp_")
            || self.name.contains('~') && self.args.len() == 2
            || self.name == "substring" && self.args.get(1) == Some(&Type::Text);
        // These compare each member of one argument with each of the other.
        let pairs_members = self.args.first() == Some(&Type::Jsonb)
            && (["@>", "<@", "?|", "?&"].contains(&self.name)
                || self.name == "-" && self.args.last().is_some_and(|keys| keys.is_array()));
        takes_pattern
            || pairs_members
            || ON_TEXT.contains(&self.name)
            || ON_NUMERIC.contains(&self.name) && self.result == Type::NUMERIC
    }
}

impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
            && self.args == other.args
            && self.zone == other.zone
            && self.reading == other.reading
    }
}
