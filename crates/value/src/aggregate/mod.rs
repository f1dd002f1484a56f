//! Aggregates: their signatures here, their running state in the submodules.

mod accumulator;
mod collection;
mod moments;

use std::sync::LazyLock;

pub use self::accumulator::Accumulator;
use self::collection::Shape;
use self::moments::Statistic;
use crate::functions::resolve::params::*;
use crate::functions::resolve::{Registry, Syntax};
use crate::{Result, Type};

/// Which state an aggregate keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Count,
    Min,
    Max,
    BitAnd,
    BitOr,
    /// Of integers, as a `bigint`.
    SmallSum,
    Exact(Statistic),
    Float(Statistic),
    Float4Sum,
    IntervalSum,
    IntervalMean,
    Collect(Shape),
}

static AGGREGATES: LazyLock<Registry<Kind>> = LazyLock::new(|| {
    let mut r = Registry::default();
    r.add("count", [ANY], INT8, Kind::Count).optional(1);
    let numbers = [INT2, INT4, INT8, NUMERIC, FLOAT4, FLOAT8];
    let others = [TEXT, BPCHAR, OID, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL, ARRAY, ENUM];
    for param in numbers.into_iter().chain(others) {
        r.add("min", [param], param, Kind::Min);
        r.add("max", [param], param, Kind::Max);
    }
    for (name, kind) in [("bool_and", Kind::Min), ("every", Kind::Min), ("bool_or", Kind::Max)] {
        r.add(name, [BOOL], BOOL, kind);
    }
    for int in [INT2, INT4, INT8] {
        r.add("bit_and", [int], int, Kind::BitAnd);
        r.add("bit_or", [int], int, Kind::BitOr);
    }
    let statistics = [
        ("sum", Statistic::Sum),
        ("avg", Statistic::Mean),
        ("variance", Statistic::Spread { is_sample: true, is_root: false }),
        ("var_samp", Statistic::Spread { is_sample: true, is_root: false }),
        ("var_pop", Statistic::Spread { is_sample: false, is_root: false }),
        ("stddev", Statistic::Spread { is_sample: true, is_root: true }),
        ("stddev_samp", Statistic::Spread { is_sample: true, is_root: true }),
        ("stddev_pop", Statistic::Spread { is_sample: false, is_root: true }),
    ];
    for (name, statistic) in statistics {
        for param in numbers {
            let (result, kind) = match (statistic, param) {
                (Statistic::Sum, INT2 | INT4) => (INT8, Kind::SmallSum),
                (Statistic::Sum, FLOAT4) => (FLOAT4, Kind::Float4Sum),
                (_, FLOAT4 | FLOAT8) => (FLOAT8, Kind::Float(statistic)),
                _ => (NUMERIC, Kind::Exact(statistic)),
            };
            r.add(name, [param], result, kind);
        }
    }
    r.add("sum", [INTERVAL], INTERVAL, Kind::IntervalSum);
    r.add("avg", [INTERVAL], INTERVAL, Kind::IntervalMean);
    r.add("string_agg", [TEXT; 2], TEXT, Kind::Collect(Shape::Text));
    r.add("string_agg", [BYTEA; 2], BYTEA, Kind::Collect(Shape::Bytes));
    r.add("array_agg", [ELEMENT], ARRAY, Kind::Collect(Shape::Array));
    r.add("json_agg", [ANY], JSON, Kind::Collect(Shape::Json));
    r.add("jsonb_agg", [ANY], JSONB, Kind::Collect(Shape::Jsonb));
    r.add("jsonb_object_agg", [ANY; 2], JSONB, Kind::Collect(Shape::JsonbObject));
    r
});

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
    pub zone: crate::OwnZone,
    kind: Kind,
}

impl Aggregate {
    pub fn exists(name: &str) -> bool {
        AGGREGATES.contains(name)
    }

    pub fn resolve(name: &str, args: &[Type]) -> Result<Self> {
        let found = AGGREGATES.resolve(name, args, Syntax::Function)?;
        let (name, kind) = (found.signature.name, found.signature.body);
        let order_dependent = matches!(kind, Kind::Float(_) | Kind::Float4Sum | Kind::Collect(_));
        Ok(Self { name, args: found.args, result: found.result, order_dependent, zone: None, kind })
    }

    pub fn start(&self) -> Accumulator {
        Accumulator::new(self.kind, &self.zone)
    }
}
