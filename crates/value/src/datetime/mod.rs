#![allow(unused)]
use crate::*;
/// Days since 2000-01-01. The extremes of `i32` are the infinities.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Date(pub i32);
/// Microseconds since midnight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimeOfDay(pub i64);
/// Microseconds since 2000-01-01 (not 1970: convert with `From`). The extremes are the infinities.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Timestamp(pub i64);
impl From<daybook_format::Timestamp> for Timestamp {
    fn from(time: daybook_format::Timestamp) -> Self {
        todo!()
    }
}
impl From<Timestamp> for daybook_format::Timestamp {
    fn from(time: Timestamp) -> Self {
        todo!()
    }
}
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}
impl Interval {
    /// `INTERVAL '3' DAY`: reads `text`, taking a bare number in `unit` and dropping smaller fields.
    pub fn parse_in(text: &str, unit: &str) -> Result<Self> {
        todo!()
    }
}
impl Timestamp {
    /// Calendar arithmetic in `zone`, as `timestamptz + interval` does it.
    pub fn plus_in(self, interval: Interval, zone: &TimeZone) -> Result<Self> {
        todo!()
    }
    pub fn minus_in(self, interval: Interval, zone: &TimeZone) -> Result<Self> {
        todo!()
    }
}
/// Cheap to clone. The default is UTC.
#[derive(Clone, Debug, Default)]
pub struct TimeZone(());
impl TimeZone {
    /// Reads the value of `SET TimeZone`.
    pub fn parse(name: &str) -> Result<Self> {
        todo!()
    }
    /// What `SHOW TimeZone` gives.
    pub fn name(&self) -> &str {
        todo!()
    }
}
