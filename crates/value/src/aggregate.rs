//! Aggregates.
#![allow(unused)]
use crate::*;
/// A resolved aggregate. `count(*)` is `count` with no arguments.
#[derive(Clone, Debug, PartialEq)]
pub struct Aggregate {
    pub name: &'static str,
    /// Cast each argument to its type here, implicitly.
    pub args: Vec<Type>,
    pub result: Type,
    /// The result depends on the order of the rows, so feed one accumulator in a fixed order.
    /// Otherwise any split into accumulators, merged in any order, gives the same bytes.
    pub order_dependent: bool,
}
impl Aggregate {
    pub fn exists(name: &str) -> bool {
        todo!()
    }
    pub fn resolve(name: &str, args: &[Type]) -> Result<Self> {
        todo!()
    }
    pub fn start(&self) -> Accumulator {
        todo!()
    }
}
/// One group's running state.
#[derive(Clone, Debug)]
pub struct Accumulator(());
impl Accumulator {
    /// Adds one row's arguments. NULLs are handled here.
    pub fn update(&mut self, args: &[Value], context: &Context) -> Result<()> {
        todo!()
    }
    /// Adds the rows that `later` saw.
    pub fn merge(&mut self, later: Self) -> Result<()> {
        todo!()
    }
    /// The result so far; a window may go on updating afterwards.
    pub fn finish(&self) -> Result<Value> {
        todo!()
    }
    /// Roughly the memory held outside the accumulator. Takes constant time.
    pub fn heap_bytes(&self) -> usize {
        todo!()
    }
}
