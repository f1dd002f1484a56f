//! Writing a function's body as a closure over Rust types.

use crate::{Date, Interval, Json, Numeric, Result, SqlError, TimeOfDay, Timestamp, Value};

/// Turns `|a: i64, b: &str| body`, or `context, |a: i64| body`, into a function of
/// `(&[Value], &Context)`. The body may use `?`, and gives anything that converts to the result.
macro_rules! f {
    (|$($name:ident: $ty:ty),*| $body:expr) => {
        f!(_context, |$($name: $ty),*| $body)
    };
    ($context:ident, |$($name:ident: $ty:ty),*| $body:expr) => {
        |mut args, $context| {
            $(let $name: $ty = $crate::functions::call::Arg::read(&mut args)?;)*
            Ok($body.into())
        }
    };
}

/// A parameter's Rust type.
pub(crate) trait Arg<'a>: Sized {
    /// Reads from the front of `args`.
    fn read(args: &mut &'a [Value]) -> Result<Self>;
}

impl<'a> Arg<'a> for &'a Value {
    #[inline]
    fn read(args: &mut &'a [Value]) -> Result<Self> {
        args.split_off_first().ok_or_else(|| SqlError::internal("a function lacks an argument"))
    }
}

/// `None` for NULL, and for a trailing argument that was left out.
impl<'a, T: Arg<'a>> Arg<'a> for Option<T> {
    #[inline]
    fn read(args: &mut &'a [Value]) -> Result<Self> {
        if args.first().is_none_or(Value::is_null) {
            args.split_off_first();
            return Ok(None);
        }
        T::read(args).map(Some)
    }
}

/// All the remaining arguments.
pub(crate) struct Rest<'a>(pub &'a [Value]);

impl<'a> Arg<'a> for Rest<'a> {
    fn read(args: &mut &'a [Value]) -> Result<Self> {
        Ok(Self(std::mem::take(args)))
    }
}

macro_rules! args {
    ($($ty:ty { $($pattern:pat => $value:expr),* })*) => {$(
        impl<'a> Arg<'a> for $ty {
            #[inline]
            fn read(args: &mut &'a [Value]) -> Result<Self> {
                match <&Value>::read(args)? {
                    $($pattern => Ok($value),)*
                    other => Err(other.mistyped(stringify!($ty))),
                }
            }
        }
    )*};
}

args! {
    bool { Value::Bool(value) => *value }
    i64 { Value::Int(value) => *value }
    f64 { Value::Float8(value) => *value, Value::Float4(value) => f64::from(*value) }
    &'a Numeric { Value::Numeric(value) => value }
    &'a str { Value::Text(text) => text.as_str(), Value::Padded(text) => &**text }
    &'a [u8] { Value::Bytes(bytes) => &**bytes, Value::Text(text) => text.as_bytes() }
    Date { Value::Date(date) => *date }
    TimeOfDay { Value::Time(time) => *time }
    Timestamp { Value::Timestamp(time) | Value::TimestampTz(time) => *time }
    Interval { Value::Interval(interval) => *interval }
    &'a Json { Value::Jsonb(json) => &**json }
    &'a [Value] { Value::Array(items) => &**items }
}
