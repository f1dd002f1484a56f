//! Choosing among the signatures of one name, by the steps in the chapter "Type Conversion" of
//! PostgreSQL's manual.

use std::collections::BTreeMap;

use crate::{Cast, Coercion, Dependence, Result, SqlError, SqlState, Type, common_type};

/// The declared type of a parameter or result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Param {
    Is(Type),
    /// Anything that has a text form. An unknown literal is text.
    Any,
    /// The same, but not an array.
    Scalar,
    /// All `Element`s, and the elements of all `Array`s, take one common type.
    Element,
    Array,
    /// An `Element` that is an enum.
    Enum,
}

/// Short names for the tables of signatures.
pub(crate) mod params {
    pub(crate) use super::Param::{
        Any as ANY, Array as ARRAY, Element as ELEMENT, Enum as ENUM, Scalar as SCALAR,
    };
    use super::{Param, Type};

    pub const BOOL: Param = Param::Is(Type::Bool);
    pub const INT2: Param = Param::Is(Type::Int2);
    pub const INT4: Param = Param::Is(Type::Int4);
    pub const INT8: Param = Param::Is(Type::Int8);
    pub const FLOAT4: Param = Param::Is(Type::Float4);
    pub const FLOAT8: Param = Param::Is(Type::Float8);
    pub const NUMERIC: Param = Param::Is(Type::NUMERIC);
    pub const TEXT: Param = Param::Is(Type::Text);
    pub const BPCHAR: Param = Param::Is(Type::BPCHAR);
    pub const NAME: Param = Param::Is(Type::Name);
    pub const OID: Param = Param::Is(Type::Oid);
    pub const DATE: Param = Param::Is(Type::Date);
    pub const TIME: Param = Param::Is(Type::TIME);
    pub const TIMESTAMP: Param = Param::Is(Type::TIMESTAMP);
    pub const TIMESTAMPTZ: Param = Param::Is(Type::TIMESTAMPTZ);
    pub const INTERVAL: Param = Param::Is(Type::Interval);
    pub const BYTEA: Param = Param::Is(Type::Bytea);
    pub const JSON: Param = Param::Is(Type::Json);
    pub const JSONB: Param = Param::Is(Type::Jsonb);
    pub const TEXTS: Param = Param::Is(Type::TEXT_ARRAY);
}

impl Param {
    fn category(self) -> char {
        if let Self::Is(ty) = self { ty.category() } else { 'P' }
    }

    fn is_preferred_in(self, category: char) -> bool {
        matches!(self, Self::Is(ty) if ty.is_preferred() && ty.category() == category)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Syntax {
    Function,
    Operator,
}

pub(crate) struct Signature<T> {
    pub name: &'static str,
    params: Vec<Param>,
    /// How many arguments may be given. Any beyond `params` repeat the last.
    arity: std::ops::RangeInclusive<usize>,
    /// The type that the body wants of every argument, if not the declared ones.
    cast_to: Option<Type>,
    result: Param,
    pub strict: bool,
    needs_typed_first: bool,
    dependence: Dependence,
    pub body: T,
}

/// PostgreSQL's limit on a function's arguments.
const MAX_ARGS: usize = 100;

impl<T> Signature<T> {
    /// The body is called with NULLs too.
    pub fn takes_nulls(&mut self) -> &mut Self {
        self.strict = false;
        self
    }

    /// The last `count` parameters may be left out.
    pub fn optional(&mut self, count: usize) -> &mut Self {
        self.arity = self.params.len() - count..=*self.arity.end();
        self
    }

    /// The last parameter may be repeated.
    pub fn variadic(&mut self) -> &mut Self {
        self.arity = *self.arity.start()..=MAX_ARGS;
        self
    }

    /// It is passed over if the first argument is a literal or a parameter with no type.
    pub fn needs_typed_first(&mut self) -> &mut Self {
        self.needs_typed_first = true;
        self
    }

    pub fn casting_to(&mut self, ty: Type) -> &mut Self {
        self.cast_to = Some(ty);
        self
    }

    pub fn reads(&mut self, dependence: Dependence) -> &mut Self {
        self.dependence = dependence;
        self
    }

    fn param(&self, index: usize) -> Param {
        self.params[index.min(self.params.len() - 1)]
    }

    /// The types that a call with these arguments would have, if they convert implicitly.
    fn bind(&self, args: &[Type]) -> Option<Resolved<'_, T>> {
        if self.needs_typed_first && args.first() == Some(&Type::Unknown) {
            return None;
        }
        let mut elements = Vec::new();
        for (index, &arg) in args.iter().enumerate().filter(|(_, arg)| **arg != Type::Unknown) {
            match self.param(index) {
                Param::Element | Param::Enum => elements.push(arg.base()),
                Param::Array => elements.push(arg.element()?),
                _ => {}
            }
        }
        let element = common_type("argument", &elements).ok()?;
        let is_named = |ty: Type| ty.is_oid() && ty != Type::Oid;
        let concrete = |param: Param, arg: Type| match param {
            Param::Is(ty) => Some(ty),
            Param::Element => Some(element),
            Param::Enum => matches!(element, Type::Enum(_)).then_some(element),
            Param::Array if matches!(self.result, Param::Is(Type::Text)) && is_named(element) => {
                Some(Type::TEXT_ARRAY)
            }
            Param::Array => element.array(),
            Param::Scalar if arg.is_array() => None,
            // A `reg` value is a bare number, so it is turned into its name beforehand.
            _ if arg == Type::Unknown || is_named(arg) => Some(Type::Text),
            _ if arg.element().is_some_and(is_named) => Some(Type::TEXT_ARRAY),
            Param::Any | Param::Scalar => Some(arg),
        };
        let bound = args.iter().enumerate().map(|(index, &arg)| {
            concrete(self.param(index), arg).filter(|&to| Cast::exists(arg, to, Coercion::Implicit))
        });
        let args =
            bound.map(|ty| ty.map(|ty| self.cast_to.unwrap_or(ty))).collect::<Option<_>>()?;
        Some(Resolved { signature: self, args, result: concrete(self.result, Type::Unknown)? })
    }
}

pub(crate) struct Resolved<'a, T> {
    pub signature: &'a Signature<T>,
    pub args: Vec<Type>,
    pub result: Type,
}

impl<T> Resolved<'_, T> {
    /// What was declared, and whatever writing an `Any` argument as text may read.
    pub fn dependence(&self) -> Dependence {
        let writes_zone = self.args.iter().enumerate().any(|(index, arg)| {
            matches!(self.signature.param(index), Param::Any | Param::Scalar)
                && matches!(arg.element().unwrap_or(*arg), Type::TimestampTz(_))
        });
        let floor = if writes_zone { Dependence::Settings } else { Dependence::Immutable };
        self.signature.dependence.max(floor)
    }
}

/// Signatures by name, each with a body of type `T`.
pub(crate) struct Registry<T>(BTreeMap<&'static str, Vec<Signature<T>>>);

impl<T> Default for Registry<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Registry<T> {
    /// The most that a signature with this name and number of arguments declares, if there is one.
    pub fn dependence(&self, name: &str, arguments: usize) -> Option<Dependence> {
        let fitting = self.0.get(name)?.iter().filter(|it| it.arity.contains(&arguments));
        fitting.map(|it| it.dependence).max()
    }

    /// Adds a signature that is strict and immutable unless it is then told otherwise.
    pub fn add<const N: usize>(
        &mut self,
        name: &'static str,
        params: [Param; N],
        result: Param,
        body: T,
    ) -> &mut Signature<T> {
        let (params, arity, dependence) = (params.to_vec(), N..=N, Dependence::Immutable);
        let signature = Signature {
            name,
            params,
            arity,
            cast_to: None,
            result,
            strict: true,
            needs_typed_first: false,
            dependence,
            body,
        };
        self.0.entry(name).or_default().push_mut(signature)
    }

    /// Each name with each list of argument types that it takes; `text` stands for any type.
    #[cfg(test)]
    pub fn calls(&self) -> impl Iterator<Item = (&'static str, Vec<Type>)> {
        let built_in = self.0.values().flatten().filter(|it| !it.params.contains(&Param::Enum));
        built_in.flat_map(|signature| {
            let types = signature.params.iter().map(|param| match param {
                Param::Is(ty) => *ty,
                Param::Array => Type::TEXT_ARRAY,
                _ => Type::Text,
            });
            let counts = *signature.arity.start()..=signature.params.len();
            counts.map(move |count| (signature.name, types.clone().take(count).collect()))
        })
    }

    pub fn contains(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    pub fn resolve(&self, name: &str, args: &[Type], syntax: Syntax) -> Result<Resolved<'_, T>> {
        let named = self.0.get(name).map_or(&[][..], Vec::as_slice);
        let fitting = named.iter().filter(|signature| signature.arity.contains(&args.len()));
        let assumed = match (syntax, args) {
            (Syntax::Operator, &[Type::Unknown, known] | &[known, Type::Unknown]) => &[known; 2],
            _ => args,
        };
        let is_exact = |signature: &&Signature<T>| {
            assumed.iter().enumerate().all(|(i, arg)| signature.param(i) == Param::Is(arg.base()))
        };
        if let Some(exact) = fitting.clone().find(is_exact).and_then(|exact| exact.bind(args)) {
            return Ok(exact);
        }
        let mut candidates: Vec<_> = fitting.filter_map(|signature| signature.bind(args)).collect();
        narrow(&mut candidates, args);
        match (candidates.pop(), candidates.is_empty()) {
            (Some(only), true) => Ok(only),
            (found, _) => Err(unresolved(name, args, syntax, found.is_some())),
        }
    }
}

/// Keeps the candidates with the highest score.
fn keep_best<C, S: Ord>(candidates: &mut Vec<C>, score: impl Fn(&C) -> S) {
    let best = candidates.iter().map(&score).max();
    candidates.retain(|candidate| Some(score(candidate)) == best);
}

fn narrow<T>(candidates: &mut Vec<Resolved<'_, T>>, args: &[Type]) {
    let args_at = || args.iter().map(|arg| arg.base()).enumerate();
    let known = || args_at().filter(|(_, arg)| *arg != Type::Unknown);
    keep_best(candidates, |candidate| {
        let pairs = known().map(|(index, arg)| (candidate.signature.param(index), arg));
        let exact = pairs.clone().filter(|&(param, arg)| param == Param::Is(arg));
        let preferred = pairs.filter(|&(param, arg)| {
            param != Param::Is(arg) && param.is_preferred_in(arg.category())
        });
        (exact.count(), preferred.count())
    });

    // An unknown literal is a string if it can be; otherwise the candidates must agree on its kind.
    let categories = args_at().filter(|(_, arg)| *arg == Type::Unknown).map(|(index, _)| {
        let params = candidates.iter().map(|candidate| candidate.signature.param(index));
        let category =
            params.clone().map(Param::category).max_by_key(|&category| category == 'S')?;
        let is_settled =
            category == 'S' || params.clone().all(|param| param.category() == category);
        let prefers = params.clone().any(|param| param.is_preferred_in(category));
        is_settled.then_some((index, category, prefers))
    });
    if let Some(categories) = categories.collect::<Option<Vec<_>>>() {
        keep_best(candidates, |candidate| {
            categories.iter().all(|&(index, category, prefers)| {
                let param = candidate.signature.param(index);
                param.category() == category && param.is_preferred_in(category) == prefers
            })
        });
    }

    // Failing that, it has the type of the other arguments, if they have only one.
    if let Some((_, only)) =
        known().next().filter(|(_, first)| known().all(|(_, arg)| arg == *first))
    {
        keep_best(candidates, |candidate| {
            candidate.signature.bind(&vec![only; args.len()]).is_some()
        });
    }
}

fn unresolved(name: &str, args: &[Type], syntax: Syntax, is_ambiguous: bool) -> SqlError {
    let types: Vec<_> = args.iter().map(|arg| arg.base().to_string()).collect();
    let (code, problem) = match is_ambiguous {
        true => (SqlState::AMBIGUOUS_FUNCTION, "is not unique"),
        false => (SqlState::UNDEFINED_FUNCTION, "does not exist"),
    };
    let message = match (syntax, types.as_slice()) {
        (Syntax::Operator, [left, right]) => format!("operator {problem}: {left} {name} {right}"),
        (Syntax::Operator, _) => format!("operator {problem}: {name} {}", types.join(" ")),
        (Syntax::Function, _) => format!("function {name}({}) {problem}", types.join(", ")),
    };
    SqlError::new(code, message).with_hint(
        "Explicit casts may help. Daybook has only functions that give the same result on every \
         replica; docs/types.md lists them.",
    )
}
