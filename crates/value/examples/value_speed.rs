//! Times the operations of the write path: `cargo run --release --example value_speed`.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use daybook_format::row;
use daybook_value::{Context, Function, Numeric, Result, Type, Value, cell, key, text};
use num_bigint::BigInt;

const PRESCRIPTION: [(&str, &str); 9] = [
    ("bigint", "81234567"),
    ("integer", "2041"),
    ("text", "Dr Okafor, Adaeze"),
    ("text", "warfarin sodium 5 mg oral tablet"),
    ("numeric(8,2)", "30"),
    ("integer", "2"),
    ("text", "active"),
    ("text", "Take one tablet by mouth every evening, with or without food"),
    ("timestamptz", "2026-03-03 14:05:06.123456-05"),
];

/// Prints the best of several rounds, which discounts other work on the machine.
fn time<T>(name: &str, mut work: impl FnMut() -> T) {
    const CALLS: u32 = 100_000;
    let round = |_| {
        let start = Instant::now();
        (0..CALLS).for_each(|_| drop(black_box(work())));
        start.elapsed().as_secs_f64() * 1e9 / f64::from(CALLS)
    };
    println!("{:7.1} ns  {name}", (0..15).map(round).fold(f64::MAX, f64::min));
}

fn main() -> Result<()> {
    let context = Context::default();
    let mut columns = Vec::new();
    for (name, literal) in PRESCRIPTION {
        let ty = Type::parse(name)?;
        columns.push((ty, text::parse(ty, literal, &context)?));
    }
    let mut image = Vec::new();
    time("write a row", || {
        image.clear();
        columns.iter().try_for_each(|(ty, value)| cell::put(&mut image, *ty, value))
    });
    time("read a row", || {
        for (cell, (ty, _)) in row::cells(&image).flatten().zip(&columns) {
            drop(black_box(cell::get(*ty, cell)));
        }
    });
    let (mut bytes, parts) = (Vec::new(), [Value::text("88-4410"), Value::Int(81_234_567)]);
    time("write a key", || {
        bytes.clear();
        black_box(&parts).iter().for_each(|part| key::put(&mut bytes, part));
    });
    time("read a timestamptz's text", || {
        text::parse(Type::TIMESTAMPTZ, PRESCRIPTION[8].1, &context)
    });

    let types = [Type::NUMERIC; 2];
    let (plus, amounts) =
        (Function::operator("+", &types)?, [columns[4].1.clone(), columns[4].1.clone()]);
    time("numeric + numeric", || plus.apply(black_box(&amounts), &context));
    let big = BigInt::from(3000);
    time("the same sum in bare big integers", || black_box(&big) + &big);
    time("the same, shared as a value must be", || Arc::new(black_box(&big) + &big));
    let small = Numeric::new(3000, 2);
    time("the same sum in bare numerics", || black_box(&small).plus(&small));
    time("resolve numeric + numeric", || Function::operator("+", &types));
    Ok(())
}
