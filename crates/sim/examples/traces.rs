//! Prints what `daybook sim --seed FIRST --seeds 24` does, from a program that is quick to build.

fn main() {
    let first: u64 = std::env::args().nth(1).and_then(|it| it.parse().ok()).expect("a first seed");
    let one = |seed| daybook_sim::run(seed, false);
    daybook_sim::campaign(first..first + 24, one, |seed, report| {
        println!("seed {seed} trace {:016x}", report.trace);
        true
    });
}
