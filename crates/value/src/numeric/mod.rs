#![allow(unused)]
use crate::*;
/// An exact decimal number. `Display` and `FromStr` are PostgreSQL's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Numeric(i64);
impl Numeric {
    /// `coefficient` / 10^`scale`.
    pub fn new(coefficient: i64, scale: u16) -> Self {
        todo!()
    }
    pub fn scale(&self) -> u16 {
        todo!()
    }
    pub(crate) fn heap_bytes(&self) -> usize {
        todo!()
    }
}
impl From<i64> for Numeric {
    fn from(n: i64) -> Self {
        todo!()
    }
}
impl std::str::FromStr for Numeric {
    type Err = SqlError;
    fn from_str(text: &str) -> Result<Self> {
        todo!()
    }
}
impl std::fmt::Display for Numeric {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        todo!()
    }
}
