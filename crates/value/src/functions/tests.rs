//! Checks that hold for every function.

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::{Function, SCALARS};
use crate::{Context, Dependence, SqlState, TimeZone, Timestamp, Type, Value, binary, text};

/// Each is used for every type that can read it.
const EXTREMES: &str = "0|1|-1|2|12|0.5|-32768|2147483647|-2147483648|9223372036854775807|\
    -9223372036854775808|1e-300|1e300|1e-2000|1e2000|NaN|infinity|-infinity|t||é|%|\\|{}|[]|{NULL}|\
    {-2147483648}|{a,0}|[1,{\"a\":2}]|{\"a\":[]}|year|week|julian|epoch|hex|Asia/Tokyo|FM9.9|\
    YYYYMMDD US|CCth IDDD|%2$s|4714-11-24 BC|294276-12-31 23:59:59.999999|5874897-12-31|24:00|\
    2026-03-08 02:30|2147483647 months 2147483647 days|-2147483648 months -2147483648 days|\
    9223372036854775807 us|-9223372036854775807 us|a0eebc999c0b4ef8bb6d6bb9bd380a11";

#[test]
fn extreme_arguments_give_an_error_or_a_value_of_the_declared_type() {
    let context = Context { zone: TimeZone::parse("Asia/Tokyo").unwrap(), ..Context::default() };
    let elsewhere = Context { now: Timestamp(1 << 50), ..Context::default() };
    let extremes = |ty| -> Vec<Value> {
        let values = EXTREMES.split('|').filter_map(|text| text::parse(ty, text, &context).ok());
        values.chain([Value::Null]).collect()
    };
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (name, types) in SCALARS.calls() {
        let function = Function::resolve(name, &types).unwrap();
        let choices: Vec<_> = function.args.iter().map(|&ty| extremes(ty)).collect();
        for _ in 0..150 {
            let args: Vec<_> =
                choices.iter().map(|c| c.choose(&mut rng).unwrap().clone()).collect();
            let outcome = function.apply(&args, &context);
            if function.dependence == Dependence::Immutable {
                assert_eq!(outcome, function.apply(&args, &elsewhere), "{name}{args:?}");
            }
            match outcome {
                Err(error) => assert_ne!(error.code, SqlState::INTERNAL_ERROR, "{name}{args:?}"),
                Ok(Value::Null) => {}
                Ok(value) => {
                    let mut bytes = Vec::new();
                    binary::write(&mut bytes, function.result, &value);
                    assert_eq!(binary::parse(function.result, &bytes), Ok(value), "{name}{args:?}");
                }
            }
        }
    }
}

#[test]
fn every_function_is_in_the_manual() {
    let manual = include_str!("../../../../docs/types.md").replace("\\|", "|");
    let words: Vec<_> = manual.split(['`', ' ', '\n']).collect();
    let missing: Vec<_> =
        SCALARS.calls().map(|call| call.0).filter(|n| !words.contains(n)).collect();
    assert!(missing.is_empty(), "{missing:?}");
}

#[test]
fn the_clock_is_the_contexts() {
    let zone = TimeZone::parse("-5").unwrap();
    let context = Context { zone, now: daybook_format::Timestamp(0).into(), ..Context::default() };
    for (name, expected) in [("now", "1969-12-31 19:00:00-05"), ("current_date", "1969-12-31")] {
        let function = Function::resolve(name, &[]).unwrap();
        let value = function.apply(&[], &context).unwrap();
        assert_eq!(text::to_string(function.result, &value, &context), expected);
        assert_eq!(function.dependence, Dependence::Clock);
    }
    let tomorrow = text::parse(Type::Date, "tomorrow", &context).unwrap();
    assert_eq!(text::to_string(Type::Date, &tomorrow, &context), "1970-01-01");
}
