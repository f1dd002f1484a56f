//! Fixed seeds whose projections' tables keep decaying.

use daybook_sim::{REPAIR_SEEDS, Tally, campaign, run};

#[test]
fn no_answer_is_wrong_during_or_after_the_repair_of_a_file() {
    let mut tally = Tally::default();
    campaign(
        REPAIR_SEEDS.start..REPAIR_SEEDS.start + 40,
        |seed| run(seed, false),
        |seed, report| {
            assert_eq!(report.violation, None, "replay: daybook sim --seed {seed} --verbose");
            tally.add(&report.tally);
            true
        },
    );
    let mut never = tally.never_reached();
    never.retain(|path| path.starts_with("repair-"));
    // The store's own tests have a donor with other versions, and a dictionary that decays.
    never.retain(|path| !["repair-tally-differs", "repair-rewrote-dictionary"].contains(path));
    assert_eq!(never, [""; 0], "the faults no longer reach these");
    assert!(tally.rare_paths["repair-installed"] > 400, "{tally:?}");
}
