//! Fixed seeds in which log replicas trim.

use daybook_sim::{FIRST_ARCHIVED_SEED, Tally, campaign, run};

#[test]
#[cfg_attr(feature = "late-origin", ignore = "an archive's tree needs every position from 1")]
fn archived_seeds_unlink_only_what_two_archives_hold() {
    let mut tally = Tally::default();
    campaign(
        FIRST_ARCHIVED_SEED..FIRST_ARCHIVED_SEED + 100,
        |seed| run(seed, false),
        |seed, report| {
            assert_eq!(report.violation, None, "replay: daybook sim --seed {seed} --verbose");
            tally.add(&report.tally);
            true
        },
    );
    let mut never = tally.never_reached();
    never.retain(|path| path.starts_with("trim-"));
    assert_eq!(never, [""; 0], "the faults no longer reach these");
    assert!(tally.rare_paths["trim-floor-raised"] > 500, "{tally:?}");
}
