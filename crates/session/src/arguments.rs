//! A call's arguments, as its client gave them and as the plan that runs reads them.
//!
//! The schema that a statement was prepared under may not be the one that it runs under. So text
//! whose type the client did not declare stays text, as a quoted literal does, until a plan reads
//! it. In the present, any other value keeps its type, and the plan is made for that type.
//!
//! A plan of the past depends on its text and its declared types alone, since another day's type
//! would choose other operators. There every value takes the plan's type, or is refused.

mod computed;
mod past;

use std::borrow::Cow;
use std::sync::OnceLock;

use daybook_query::Limits;
use daybook_value::{
    Cast, Coercion, Context, Dependence, Result, SqlError, SqlState, Type, Value, text,
};

pub(crate) use self::computed::Expression;

/// One argument of a Bind message.
#[derive(Clone, Copy, Debug)]
pub enum Argument<'a> {
    Null,
    Text(&'a [u8]),
    Binary(&'a [u8]),
}

impl<'a> Argument<'a> {
    pub(crate) fn bytes(self) -> &'a [u8] {
        match self {
            Self::Null => &[],
            Self::Text(bytes) | Self::Binary(bytes) => bytes,
        }
    }

    /// One of the same form.
    pub(crate) fn with(self, bytes: &[u8]) -> Argument<'_> {
        match self {
            Self::Null => Argument::Null,
            Self::Text(_) => Argument::Text(bytes),
            Self::Binary(_) => Argument::Binary(bytes),
        }
    }
}

/// Input of this length cannot take long to read, whatever it is.
const SHORT_BYTES: usize = 256;

/// Reads so many bytes of arguments on a shared thread. `None` if that takes too long, as even a
/// short list of numbers such as `1e100000` does.
pub(crate) fn read_briefly<T>(
    limits: &Limits,
    bytes: usize,
    read: impl FnOnce() -> Result<T>,
) -> Option<Result<T>> {
    if bytes <= SHORT_BYTES {
        return Some(read());
    }
    let account = limits.brief_account();
    Some(account.charge(read)).filter(|read| read.is_ok() || !account.is_past_turnover())
}

/// Where a call's arguments came from.
pub(crate) enum Origin {
    /// The statement's own text, or code in this process.
    Literals,
    /// Bind, under this time zone and clock.
    Bind(Context),
    /// `EXECUTE`. Its expressions are assigned to the types that `PREPARE` found, for as long as
    /// the plan wants those.
    Execute(Context),
}

pub(crate) struct Arguments {
    origin: Origin,
    /// `Unknown` stands for text that waits for a plan.
    given: Reading,
    /// What a repeat must have for each expression of `EXECUTE` whose value varies, with its place.
    spellings: Vec<(usize, Value)>,
    expressions: Vec<Expression>,
}

/// The arguments, in one list of types.
struct Reading {
    types: Vec<Type>,
    values: Vec<Value>,
    /// What a later run has made of them, which wanted other types or computed them.
    next: OnceLock<Box<Reading>>,
}

impl Reading {
    fn new(types: Vec<Type>, values: Vec<Value>) -> Self {
        assert_eq!(types.len(), values.len(), "wrong number of arguments");
        Self { types, values, next: OnceLock::new() }
    }

    fn heap_bytes(&self) -> usize {
        self.values.iter().map(|value| size_of::<Value>() + value.heap_bytes()).sum()
    }
}

impl Arguments {
    pub fn new(origin: Origin, types: Vec<Type>, values: Vec<Value>) -> Self {
        Self {
            origin,
            given: Reading::new(types, values),
            spellings: Vec::new(),
            expressions: Vec::new(),
        }
    }

    pub fn with_spellings(self, spellings: Vec<(usize, Value)>) -> Self {
        Self { spellings, ..self }
    }

    /// Whether the client sent its very text, which any type can read. A string's binary form is that.
    fn is_text(&self, place: usize) -> bool {
        let ty = self.given.types[place];
        let is_string = ty.is_string() || matches!(ty, Type::Enum(_));
        ty == Type::Unknown || is_string && matches!(self.origin, Origin::Bind(_))
    }

    /// The same for the items of an array that is wanted as `to`.
    fn are_texts(&self, place: usize, to: Type) -> bool {
        let has_strings = self.given.types[place].element().is_some_and(Type::is_string);
        has_strings && to.is_array() && matches!(self.origin, Origin::Bind(_))
    }

    /// A reading, with the text of each expression that gives another value each time.
    pub fn without_clock<'a>(
        &self,
        types: &'a [Type],
        values: &'a [Value],
    ) -> (Cow<'a, [Type]>, Cow<'a, [Value]>) {
        let (mut types, mut values) = (Cow::from(types), Cow::from(values));
        for (place, text) in &self.spellings {
            (types.to_mut()[*place], values.to_mut()[*place]) = (Type::Text, text.clone());
        }
        (types, values)
    }

    pub fn given(&self) -> (&[Type], &[Value]) {
        (&self.given.types, &self.given.values)
    }

    /// As the latest run has read them, or else as they were given.
    pub fn typed(&self) -> (&[Type], &[Value]) {
        let latest = self.latest();
        (&latest.types, &latest.values)
    }

    fn readings(&self) -> impl Iterator<Item = &Reading> {
        std::iter::successors(Some(&self.given), |it| it.next.get().map(|it| &**it))
    }

    fn latest(&self) -> &Reading {
        self.readings().last().expect("the given ones come first")
    }

    /// Whether reading them as `types` loses nothing. Today's plan would read them as `wanted`.
    pub fn survive(&self, types: &[Type], wanted: &[Type], context: &Context) -> bool {
        let (context, (given, values)) = (self.context(context), self.given());
        let survives = |place: usize| {
            let (from, to, value) = (given[place], types[place], &values[place]);
            let is_open = from == Type::Unknown || self.are_assigned() && wanted[place] == to;
            let meant_as = if is_open { wanted[place] } else { from };
            if from == to || meant_as == to {
                return Ok(true);
            }
            let back = Cast::resolve(to, meant_as, Coercion::Explicit)?;
            let back = back.apply(assign(value, (from, to), &context)?, &context)?;
            Ok::<_, SqlError>(back == assign(value, (from, meant_as), &context)?)
        };
        (0..given.len()).all(|place| survives(place) == Ok(true))
    }

    /// The types by which a repeat of this call must be read, to give the same values. Text such
    /// as `now` gives another value each time, so it stays text.
    pub fn types_to_record(&self) -> Vec<Type> {
        if self.are_literals() {
            return Vec::new();
        }
        let ((given, values), (read, _)) = (self.given(), self.typed());
        let recorded = |((&from, &to), value): ((&Type, &Type), &Value)| {
            let reads_clock = || {
                let cast = Cast::resolve(from, to, Coercion::Assignment);
                cast.is_ok_and(|it| it.dependence_for(value) > Dependence::Settings)
            };
            if from == Type::Unknown && reads_clock() { from } else { to }
        };
        given.iter().zip(read).zip(values).map(recorded).collect()
    }

    pub fn are_literals(&self) -> bool {
        matches!(self.origin, Origin::Literals)
    }

    pub fn are_assigned(&self) -> bool {
        matches!(self.origin, Origin::Execute(_))
    }

    /// What they take as they were given.
    pub fn heap_bytes(&self) -> usize {
        self.given.heap_bytes()
    }

    /// The length of the text that a plan which wants `types` must parse.
    pub fn bytes_to_parse(&self, types: &[Type]) -> usize {
        let (given, values) = self.given();
        let unread = given.iter().zip(types).zip(values).filter(|((from, to), _)| from != to);
        unread.filter_map(|(_, value)| value.as_str()).map(str::len).sum()
    }

    /// What runs have added to that. Text can take many times its length once it is read.
    pub fn read_bytes(&self) -> usize {
        self.readings().skip(1).map(Reading::heap_bytes).sum()
    }

    /// The types to declare, if a plan of the present that inferred `planned` cannot take these arguments.
    pub fn types_to_declare(&self, prepared: &[Type], planned: &[Type]) -> Option<Vec<Type>> {
        if self.given.types == planned {
            return None;
        }
        let kept = self.given.types.iter().zip(planned).zip(prepared).map(
            |((&given, &planned), &prepared)| match given {
                Type::Unknown => Type::Unknown,
                _ if self.are_assigned() && planned == prepared => planned,
                _ => given,
            },
        );
        let fits = kept.clone().zip(planned).all(|(kept, &it)| kept == it || kept == Type::Unknown);
        (!fits).then(|| kept.collect())
    }

    /// The values for a plan that can take them, and wants `types`.
    pub fn read(&self, types: &[Type], context: &Context) -> Result<Cow<'_, [Value]>> {
        let latest = self.latest();
        // The next run may find another object by a name, or the same one under another OID.
        let is_name =
            |ty: &Type| ty.is_object_name() || ty.element().unwrap_or(*ty) == Type::RegType;
        let values = match self.convert(types, context)? {
            // A literal counts as its text, whether or not it was lifted out of its statement.
            Cow::Owned(values) if !self.are_literals() && !types.iter().any(is_name) => values,
            values => return Ok(values),
        };
        let mut reading = Some(Box::new(Reading::new(types.to_vec(), values)));
        let kept = latest.next.get_or_init(|| reading.take().expect("it is taken once"));
        Ok(reading.map_or(Cow::Borrowed(&kept.values), |unkept| unkept.values.into()))
    }

    /// As [`Arguments::read`], but no run goes by it.
    pub fn convert(&self, types: &[Type], context: &Context) -> Result<Cow<'_, [Value]>> {
        if let (latest, values) = self.typed()
            && latest == types
        {
            return Ok(values.into());
        }
        let (given, values) = self.given();
        if given.len() < types.len() {
            let message = format!("there is no parameter ${}", given.len() + 1);
            return Err(SqlError::new(SqlState::UNDEFINED_PARAMETER, message));
        }
        let (context, are_literals) = (self.context(context), self.are_literals());
        let convert = |(place, &to): (usize, &Type)| {
            daybook_memory::check()?;
            let (from, value) = (given[place], &values[place]);
            let read = match value.as_str().filter(|_| from != Type::Unknown && from != to) {
                Some(sent) if self.is_text(place) => text::parse(to, sent, &context),
                None if from != to && self.are_texts(place, to) => {
                    Cast::resolve(from, to, Coercion::Explicit)
                        .and_then(|cast| cast.apply(value.clone(), &context))
                }
                _ => assign(value, (from, to), &context),
            };
            read.map_err(|error| if are_literals { error } else { about_parameter(error, place) })
        };
        types.iter().enumerate().map(convert).collect::<Result<Vec<_>>>().map(Cow::Owned)
    }

    /// What they are read with, in a run that has `context`.
    fn context<'a>(&self, context: &'a Context) -> Cow<'a, Context> {
        match &self.origin {
            Origin::Literals => Cow::Borrowed(context),
            Origin::Bind(bound) | Origin::Execute(bound) => {
                Cow::Owned(Context { names: context.names.clone(), ..bound.clone() })
            }
        }
    }
}

pub(crate) fn assign(value: &Value, (from, to): (Type, Type), context: &Context) -> Result<Value> {
    if from == to {
        return Ok(value.clone());
    }
    let cast = Cast::resolve(from, to, Coercion::Assignment).map_err(|_| {
        let message = format!("a value of type {from} cannot be given for type {to}");
        SqlError::new(SqlState::DATATYPE_MISMATCH, message)
    })?;
    cast.apply(value.clone(), context)
}

pub(crate) fn about_parameter(error: SqlError, place: usize) -> SqlError {
    error.with_context(format!("parameter ${}", place + 1))
}

/// Whether an argument could not be read, so that its statement never ran.
pub(crate) fn is_about_parameter(error: &SqlError) -> bool {
    error.context.as_ref().is_some_and(|context| context.starts_with("parameter $"))
}
