//! Fixed seeds in which an operator excuses a lost site.

use daybook_sim::{EXCUSED_SEEDS, Tally, campaign, run};

#[test]
fn a_true_excuse_loses_nothing_and_soon_brings_service_back() {
    let mut tally = Tally::default();
    campaign(
        EXCUSED_SEEDS.start..EXCUSED_SEEDS.start + 80,
        |seed| run(seed, false),
        |seed, report| {
            assert_eq!(report.violation, None, "replay: daybook sim --seed {seed} --verbose");
            tally.add(&report.tally);
            true
        },
    );
    assert!(tally.work.get("commit-by-excuse") > Some(&30), "{tally:?}");
    for path in ["witness-opening-outdated", "witness-recovery-excused"] {
        assert!(tally.rare_paths.get(path) > Some(&5), "{path}: {tally:?}");
    }
}
