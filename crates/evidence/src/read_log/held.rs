//! A value that the record holds, and whether a read asked for it.

use daybook_catalog::{Catalog, Column};
use daybook_value::{Cast, Coercion, Context, Result, Type, Value, key, text};

use super::blocks::{Filter, Groups};
use super::reach::Operand;

pub struct Held {
    pub column: Column,
    /// As the type writes it.
    pub text: String,
    pub encoded: Vec<u8>,
}

fn encoded(value: &Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    key::put(&mut bytes, value);
    bytes
}

impl Held {
    pub fn new(column: &Column, value: &Value) -> Self {
        let text = text::to_string(column.ty.base(), value, &Context::default());
        Self { column: column.clone(), text, encoded: encoded(value) }
    }

    pub fn parse(catalog: &Catalog, column: &Column, given: &str) -> Result<Self> {
        let value = match catalog.labels(column.ty) {
            Some(labels) => labels.resolve(given.into())?,
            None => text::parse(column.ty.base(), given, &Context::default())?,
        };
        Ok(Self::new(column, &value))
    }

    /// `None` if that cannot be told.
    pub fn is_among(&self, operands: &[Operand], parameters: &[Option<&str>]) -> Option<bool> {
        any(operands.iter().map(|operand| {
            let mut answer = Some(false);
            let take = |given: &str| answer = any([answer, self.is(given)].into_iter());
            operand.for_each_value(parameters, take).then_some(answer)?
        }))
    }

    /// Outside these groups, [`Self::is_among`] is false for every record of the shape.
    pub fn groups(&self, operands: &[Operand], filter: &Filter<'_>, shape: usize) -> Groups {
        let groups = |operand: &Operand| match operand {
            Operand::Literal(given) if self.is(given) == Some(false) => 0,
            _ if matches!(&*self.text, "true" | "false") => Groups::MAX,
            _ => filter.groups(shape, operand, (self.column.ty, &self.text)),
        };
        operands.iter().fold(0, |all, operand| all | groups(operand))
    }

    /// An early record has neither its parameters' types nor its time zone. So this says no only
    /// where none of them could have made `given` equal to the key.
    fn is(&self, given: &str) -> Option<bool> {
        if given == self.text {
            return Some(true);
        }
        let (ty, context) = (self.column.ty.base(), Context::default());
        let value = text::parse(ty, given, &context).ok()?;
        let is_equal = encoded(&value) == self.encoded;
        let is_sure = match ty {
            Type::Int2 | Type::Int4 | Type::Int8 | Type::Uuid | Type::Bool | Type::Bytea => true,
            // A CHAR(n) is compared without its padding, and a boolean is recorded as one letter.
            Type::Text | Type::Varchar(_) | Type::Bpchar(_) => {
                let is_boolean = matches!((given, &*self.text), ("t", "true") | ("f", "false"));
                is_equal || (given.trim_end() != self.text.trim_end() && !is_boolean)
            }
            // A label has one spelling.
            Type::Enum(_) => true,
            Type::Numeric(_) => is_equal || !self.may_be_float(given),
            Type::Date | Type::Timestamp(_) => text::to_string(ty, &value, &context) == given,
            _ => false,
        };
        is_sure.then_some(is_equal)
    }

    /// Whether a float that is written so could find this number: as a float, or once a cast has
    /// rounded it.
    fn may_be_float(&self, given: &str) -> bool {
        let (context, own) = (&Context::default(), self.text.parse().ok());
        let finds = |ty| -> Result<bool> {
            let float = text::parse(ty, given, context)?;
            let cast =
                |to| Cast::resolve(ty, to, Coercion::Explicit)?.apply(float.clone(), context);
            Ok(text::to_string(ty, &float, context) == given
                && (encoded(&cast(self.column.ty.base())?) == self.encoded
                    || Some(cast(Type::Float8)?) == own.map(Value::Float8)))
        };
        given.parse().ok() == own
            || [Type::Float4, Type::Float8].into_iter().any(|ty| finds(ty) == Ok(true))
    }
}

/// Puts unknown between false and true, so that `AND` is the least and `OR` the greatest.
fn truth(answer: &Option<bool>) -> u8 {
    answer.map_or(1, |is| 2 * u8::from(is))
}

fn any(answers: impl Iterator<Item = Option<bool>>) -> Option<bool> {
    answers.max_by_key(truth).unwrap_or(Some(false))
}

pub fn all(answers: impl Iterator<Item = Option<bool>>) -> Option<bool> {
    answers.min_by_key(truth).flatten()
}
