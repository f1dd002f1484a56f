//! Evaluates the small part of SQL that the cases are written in:
//! `term [FROM function(...) x]`, where every operator stands in its own brackets.

use daybook_value::{
    Aggregate, Cast, Coercion, Context, Function, Result, SetFunction, Type, Value,
};

pub type Typed = (Value, Type);

pub fn evaluate(case: &str, context: &Context) -> Result<Typed> {
    let parser = |rest, x| Parser { rest, x, context };
    let Some((select, from)) = case.rsplit_once(" FROM ").filter(|_| case.ends_with(") x")) else {
        return parser(case, None).term();
    };
    let (name, args) = parser(from, None).call()?;
    let function = SetFunction::resolve(name, &types(&args), daybook_value::Reading::LATEST)?;
    let values = function.rows(&coerce(args, &function.args, context)?, context)?;

    let (name, args) = parser(select, Some((Value::Null, function.result))).call()?;
    let aggregate = Aggregate::resolve(name, &types(&args))?;
    let (mut whole, mut halves) = (aggregate.start(), [aggregate.start(), aggregate.start()]);
    for (index, value) in values.enumerate() {
        let (_, args) = parser(select, Some((value?, function.result))).call()?;
        let args = coerce(args, &aggregate.args, context)?;
        whole.update(&args, context)?;
        halves[usize::from(index >= 2)].update(&args, context)?;
    }
    let result = whole.finish()?;
    if !aggregate.order_dependent {
        halves.reverse();
    }
    if !aggregate.order_dependent || !matches!(aggregate.result, Type::Float4 | Type::Float8) {
        let [mut merged, later] = halves;
        merged.merge(later)?;
        assert!(merged.finish()?.is_identical(&result), "merging changes {case}");
    }
    Ok((result, aggregate.result))
}

fn types(args: &[Typed]) -> Vec<Type> {
    args.iter().map(|arg| arg.1).collect()
}

fn cast((value, from): Typed, to: Type, coercion: Coercion, context: &Context) -> Result<Value> {
    let cast = Cast::resolve(from, to, coercion)?;
    let result = cast.apply(value.clone(), context)?;
    assert!(!cast.is_noop() || result.is_identical(&value), "{cast:?} changed {value:?}");
    Ok(result)
}

fn coerce(args: Vec<Typed>, types: &[Type], context: &Context) -> Result<Vec<Value>> {
    args.into_iter()
        .zip(types)
        .map(|(arg, &to)| cast(arg, to, Coercion::Implicit, context))
        .collect()
}

struct Parser<'a> {
    rest: &'a str,
    x: Option<Typed>,
    context: &'a Context,
}

impl<'a> Parser<'a> {
    fn eat(&mut self, token: &str) -> bool {
        self.rest.trim_start().strip_prefix(token).map(|rest| self.rest = rest).is_some()
    }

    fn run(&mut self, mut accept: impl FnMut(char) -> bool) -> &'a str {
        let rest = self.rest.trim_start();
        let (run, rest) = rest.split_at(rest.find(|c| !accept(c)).unwrap_or(rest.len()));
        self.rest = rest;
        run
    }

    fn term(&mut self) -> Result<Typed> {
        let mut term = self.primary()?;
        while self.eat("::") {
            let mut depth = 0;
            let to = Type::parse(self.run(|c| {
                depth += i32::from(c == '(') - i32::from(c == ')');
                depth > 0 || depth == 0 && !", :".contains(c)
            }))?;
            term = (cast(term, to, Coercion::Explicit, self.context)?, to);
        }
        Ok(term)
    }

    fn primary(&mut self) -> Result<Typed> {
        if self.eat("'") {
            let mut parts = Vec::new();
            loop {
                let (part, rest) = self.rest.split_once('\'').expect("a closing quote");
                parts.push(part);
                self.rest = rest.strip_prefix('\'').unwrap_or(rest);
                if !rest.starts_with('\'') {
                    return Ok((parts.join("'").into(), Type::Unknown));
                }
            }
        }
        if self.eat("(") {
            let symbol = |parser: &mut Self| parser.run(|c| "+-*/<>=~!@#%^&|?".contains(c));
            let (mut name, mut args) = (symbol(self), vec![self.term()?]);
            if name.is_empty() {
                name = symbol(self);
                args.push(self.term()?);
            }
            assert!(self.eat(")"), "a closing bracket at {}", self.rest);
            return self.apply(Function::operator(name, &types(&args))?, args);
        }
        match self.run(|c| c.is_ascii_digit() || c == '.') {
            "" if self.eat("NULL") => Ok((Value::Null, Type::Unknown)),
            "" if self.eat("x") => Ok(self.x.clone().expect("a FROM clause")),
            "" => {
                let (name, args) = self.call()?;
                self.apply(Function::resolve(name, &types(&args))?, args)
            }
            digits => Value::number_literal(digits),
        }
    }

    fn call(&mut self) -> Result<(&'a str, Vec<Typed>)> {
        let (name, mut args) = (self.run(|c| c != '(').trim_matches('"'), Vec::new());
        assert!(self.eat("("), "a call of {name}");
        while !self.eat(")") {
            args.push(self.term()?);
            self.eat(",");
        }
        Ok((name, args))
    }

    fn apply(&self, function: Function, args: Vec<Typed>) -> Result<Typed> {
        let args = coerce(args, &function.args, self.context)?;
        Ok((function.apply(&args, self.context)?, function.result))
    }
}
