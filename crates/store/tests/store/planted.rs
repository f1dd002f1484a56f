//! Showing that a test catches a planted bug.

use std::panic::catch_unwind;

use daybook_format::probe::plant;

/// The first seed that fails must say one of `words`.
pub fn expect_caught_by(scenario: fn(u64), bug: &'static str, words: &[&str]) {
    plant(bug);
    let failure = (0..150).find_map(|seed| Some((seed, catch_unwind(|| scenario(seed)).err()?)));
    let (seed, panic) = failure.expect("it was not caught");
    let said = panic.downcast_ref::<String>().map(|it| &**it).or(panic.downcast_ref().copied());
    let said = said.unwrap();
    assert!(words.iter().any(|it| said.contains(it)), "seed {seed} failed otherwise: {said}");
    println!("{bug} was caught by seed {seed}");
}
