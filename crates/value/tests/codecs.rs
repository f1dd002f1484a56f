//! The stored encodings, and what the readers do with bad input.

use std::hash::{BuildHasher, RandomState};

use daybook_format::row;
use daybook_value::cell::{self, IntegerCell};
use daybook_value::{
    Cast, Coercion, Context, Json, SqlError, SqlState, Type, Value, binary, common_type, key, text,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Values of each type, in rising order. Those joined by `=` are equal.
const LADDERS: &[(&str, &str)] = &[
    ("bool", "f|t"),
    (
        "int8",
        "-9223372036854775808|-65537|-65536|-257|-256|-17|-16|-1|0|207|208|255|256|9223372036854775807",
    ),
    (
        "numeric",
        "-1e300|-10.5|-10|-1.01|-1=-1.00|-1e-20|0=0.000|1e-300|0.1|0.101|0.11|1=1.0|100|9223372036854775807|9223372036854775808=9223372036854775808.00|1e300",
    ),
    ("numeric(8,2)", "-999999.99|-1|0|0.01|30|999999.99"),
    ("numeric(30,2)", "-1e27|0|0.5|1e27"),
    ("text", "|\u{1}|\u{1}a|\u{2}|A|a|a\u{1}|a b|ab|ab, and more than fits inline|é|\u{10ffff}"),
    ("bpchar", "|a=a  |a b"),
    ("bytea", r"\x|\x00|\x0000|\x0001|\x01|\x02|\xff|\xff00|\xffff"),
    ("uuid", "00000000000000000000000000000000|ffffffffffffffffffffffffffffffff"),
    ("date", "-infinity|0044-03-15 BC|1999-12-31|2000-01-01|2026-03-03|infinity"),
    ("timestamp", "-infinity|1970-01-01|2026-03-03 14:05:06.000001|infinity"),
    ("timestamptz", "2026-03-03 14:05Z=2026-03-03 09:05-05|2026-03-03 14:06Z"),
    ("interval", "-1 day|0|1 day=24 hours|1 mon=30 days"),
    ("float8", "-inf|-1|-0=0|5e-324|1|inf|NaN"),
    (
        "jsonb",
        r#"[]|null|""|"a"|-1|1=1.0|false|true|[null]|[[]]|[1,2]|{}|{"aa":1}|{"b":0}|{"a":1,"b":1}"#,
    ),
    ("int4[]", "{}|{1}|{1,2}|{1,NULL}|{2}|{NULL}"),
];

fn ty(name: &str) -> Type {
    Type::parse(name).unwrap()
}

fn parse(name: &str, literal: &str) -> Value {
    text::parse(ty(name), literal, &Context::default()).unwrap()
}

/// Each value with its rung, NULL last.
fn ladder(name: &str, rungs: &str) -> Vec<(usize, Value)> {
    let rungs = rungs.split('|').enumerate();
    let values = rungs.flat_map(|(i, equal)| equal.split('=').map(move |t| (i, parse(name, t))));
    values.chain([(usize::MAX, Value::Null)]).collect()
}

fn key_of(value: &Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    key::put(&mut bytes, value);
    bytes
}

fn row_of(ty: Type, value: &Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    cell::put(&mut bytes, ty, value).unwrap();
    bytes
}

fn first_cell(ty: Type, image: &[u8]) -> Value {
    cell::get(ty, row::cells(image).next().unwrap().unwrap()).unwrap()
}

#[test]
fn values_keys_and_hashes_agree_on_order() {
    let hasher = RandomState::new();
    for (name, rungs) in LADDERS {
        let values = ladder(name, rungs);
        for ((i, a), (j, b)) in values.iter().flat_map(|a| values.iter().map(move |b| (a, b))) {
            assert_eq!(a.cmp(b), i.cmp(j), "{a:?} and {b:?}");
            assert_eq!(key_of(a).cmp(&key_of(b)), i.cmp(j), "keys of {a:?} and {b:?}");
            assert_eq!(key_of(a).starts_with(&key_of(b)), i == j, "prefix of {a:?} and {b:?}");
            assert!(i != j || hasher.hash_one(a) == hasher.hash_one(b), "{a:?} and {b:?}");
            assert_eq!(key_of(a)[0] == key::NULL, a.is_null());
        }
    }
}

#[test]
fn cells_and_keys_read_back() {
    for (name, rungs) in LADDERS {
        let ty = ty(name);
        for (_, value) in ladder(name, rungs) {
            assert!(first_cell(ty, &row_of(ty, &value)).is_identical(&value), "{value:?}");
            if ty.is_keyable() {
                let bytes = key_of(&value).repeat(2);
                let mut rest = bytes.as_slice();
                key::skip(&mut rest, ty).unwrap();
                let read = key::take(&mut rest, ty).unwrap();
                assert_eq!((&read, rest), (&value, &[][..]));
                assert!(read.is_identical(&value) || !key::round_trips(ty), "{value:?}");
            }
        }
    }
}

#[test]
fn stored_bytes_never_change() {
    let cases = [
        ("bool", "t", "0201", "21"),
        ("int4", "7", "0207", "27"),
        ("int8", "-300", "03d4fe", "0efed4"),
        ("int8", "70000", "04701101", "f2011170"),
        ("text", "rx", "037278", "727800"),
        ("numeric(8,2)", "30", "03b80b", "81213c"),
        ("numeric", "-12.50", "04021efb", "7fdee69b"),
        ("date", "2000-01-02", "0201", "21"),
        ("timestamptz", "2000-01-01 00:00:01Z", "0440420f", "f20f4240"),
        ("bytea", r"\x00ff", "0300ff", "010101ff00"),
        ("jsonb", "[true]", "075b747275655d", "0105210401"),
    ];
    for (name, literal, cell, key) in cases {
        let value = parse(name, literal);
        assert_eq!(hex::encode(row_of(ty(name), &value)), cell, "cell of {literal}");
        assert_eq!(hex::encode(key_of(&value)), key, "key of {literal}");
    }
}

#[test]
fn only_harmless_widenings_are_in_place() {
    let harmless = "int2>int8 varchar(3)>varchar(4) varchar(3)>text numeric(8,2)>numeric(18,2) \
        numeric(20,2)>numeric(30,2) timestamp(0)>timestamp";
    for (from, to) in harmless.split(' ').filter_map(|pair| pair.split_once('>')) {
        assert!(cell::widens_in_place(ty(from), ty(to)), "{from} to {to}");
        let value = parse(from, if from.starts_with("time") { "2026-03-03" } else { "12" });
        assert!(first_cell(ty(to), &row_of(ty(from), &value)).is_identical(&value));
    }
    let others = "int8>int4 text>varchar(9) numeric(8,2)>numeric(9,3) numeric(8,2)>numeric(19,2) \
        numeric(8,2)>numeric numeric(20,2)>numeric int4>numeric timestamp>timestamptz";
    for (from, to) in others.split(' ').filter_map(|pair| pair.split_once('>')) {
        assert!(!cell::widens_in_place(ty(from), ty(to)), "{from} to {to}");
    }
}

#[test]
fn a_delta_is_exact_or_absent() {
    let money = IntegerCell::of(ty("numeric(8,2)")).unwrap();
    assert_eq!((money.min, money.max), (-99_999_999, 99_999_999));
    assert_eq!(money.delta(&Value::Int(30)), Some(3000));
    assert_eq!(money.delta(&parse("numeric", "-0.500")), Some(-50));
    for value in [parse("numeric", "0.005"), Value::Int(i64::MAX), Value::Null] {
        assert_eq!(money.delta(&value), None);
    }
    assert_eq!(IntegerCell::of(Type::Int2).map(|cell| cell.max), Some(32_767));
    for name in ["numeric", "numeric(19)", "date", "oid"] {
        assert_eq!(IntegerCell::of(ty(name)), None);
    }
}

#[test]
fn mangled_input_is_refused_or_read_as_a_sound_value() {
    let (mut rng, context) = (ChaCha8Rng::seed_from_u64(1), Context::default());
    for (name, rungs) in LADDERS {
        let (ty, values) = (ty(name), ladder(name, rungs));
        for _ in 0..3000 {
            let value = &values.choose(&mut rng).unwrap().1;
            let mut forms =
                [Vec::new(), Vec::new(), row_of(ty, value)[1..].to_vec(), key_of(value)];
            text::write(&mut forms[0], ty, value, &context);
            binary::write(&mut forms[1], ty, value);
            for bytes in &mut forms {
                let at = rng.random_range(0..=bytes.len());
                let new = [*b"-+:./ \"\\{,e9T".choose(&mut rng).unwrap(), rng.random()];
                bytes.splice(
                    at..bytes.len().min(at + rng.random_range(0..3)),
                    new[..rng.random_range(0..3)].to_vec(),
                );
            }
            let from_text =
                text::parse(ty, &String::from_utf8_lossy(&forms[0]).replace('\0', "é"), &context);
            for read in [from_text, binary::parse(ty, &forms[1])] {
                match read {
                    Ok(read) => assert!(first_cell(ty, &row_of(ty, &read)).is_identical(&read)),
                    Err(error) => assert_ne!(error.code, SqlState::INTERNAL_ERROR),
                }
            }
            for read in [cell::get(ty, Some(&forms[2])), key::take(&mut &forms[3][..], ty)] {
                assert!(!read.is_err_and(|error| error.code == SqlState::INTERNAL_ERROR));
            }
        }
    }
}

#[test]
fn limits_are_refused() {
    let code = |error: SqlError| error.code;
    let nested = |depth| format!("{}{}", "[".repeat(depth), "]".repeat(depth)).parse::<Json>();
    assert!(nested(200).is_ok());
    assert_eq!(nested(1_000_000).map_err(code), Err(SqlState::PROGRAM_LIMIT_EXCEEDED));
    let inflating = format!("[{}0]", "1e-16000,".repeat(5000)).parse::<Json>();
    assert_eq!(inflating.map_err(code), Err(SqlState::PROGRAM_LIMIT_EXCEEDED));
    assert_eq!(text::utf8(b"a\0").map_err(code), Err(SqlState::CHARACTER_NOT_IN_REPERTOIRE));
}

#[test]
fn only_an_explicit_cast_truncates() {
    let cast = |coercion| {
        Cast::resolve(Type::Text, ty("varchar(2)"), coercion)?
            .apply("abc".into(), &Context::default())
    };
    assert_eq!(cast(Coercion::Explicit), Ok("ab".into()));
    assert_eq!(
        cast(Coercion::Assignment).unwrap_err().code,
        SqlState::STRING_DATA_RIGHT_TRUNCATION
    );
}

#[test]
fn common_types() {
    let cases = [
        ("int2 int8 unknown", Some("int8")),
        ("int4 numeric(8,2)", Some("numeric")),
        ("numeric(8,2) numeric(8,2)", Some("numeric(8,2)")),
        ("numeric float4", Some("float4")),
        ("date timestamptz timestamp", Some("timestamptz")),
        ("unknown unknown", Some("text")),
        ("int4 text", None),
        ("uuid bytea", None),
    ];
    for (names, expected) in cases {
        let types: Vec<_> = names.split(' ').map(ty).collect();
        assert_eq!(common_type("UNION", &types).ok(), expected.map(ty), "{names}");
    }
}

#[test]
fn types_survive_their_names_and_numbers() {
    let modified = ["NUMERIC(8, 2)", "character varying(5)", "char", "timestamp(3) with time zone"];
    for original in Type::all().chain(modified.map(ty)) {
        assert_eq!(Type::try_from(<(u32, i32)>::from(original)), Ok(original));
        if original.element().unwrap_or(original) != Type::BPCHAR {
            assert_eq!(ty(&original.to_string()), original);
        }
    }
    assert_eq!((size_of::<Value>(), size_of::<SqlError>()), (24, 8));
}
