//! Prints what `daybook sim --seed 0 --seeds 24` does, from a program that is quick to build.

fn main() {
    let one = |seed| daybook_sim::run(seed, false);
    daybook_sim::campaign(0..24, one, |seed, report| {
        println!("seed {seed} trace {:016x}", report.trace);
        true
    });
}
