//! Fixed seeds with snapshots, and projections that cache them.

use daybook_sim::{CACHED_SEEDS, TRIMMED_SQL_SEEDS, Tally, campaign, run};

#[test]
#[cfg_attr(feature = "late-origin", ignore = "an archive's tree needs every position from 1")]
fn caches_answer_exactly_and_no_snapshot_is_deleted_under_one() {
    let mut tally = Tally::default();
    campaign(
        CACHED_SEEDS.start..CACHED_SEEDS.start + 40,
        |seed| run(seed, false),
        |seed, report| {
            assert_eq!(report.violation, None, "replay: daybook sim --seed {seed} --verbose");
            tally.add(&report.tally);
            true
        },
    );
    let mut never = tally.never_reached();
    never.retain(|path| path.starts_with("cache-"));
    assert_eq!(never, [""; 0], "the faults no longer reach these");
    assert!(tally.work["snapshot deleted"] > 100, "{tally:?}");
}

#[test]
#[cfg_attr(feature = "late-origin", ignore = "an archive's tree needs every position from 1")]
fn sql_sessions_keep_every_promise_on_caches_and_a_trimmed_log() {
    let mut tally = Tally::default();
    campaign(
        TRIMMED_SQL_SEEDS.start..TRIMMED_SQL_SEEDS.start + 60,
        |seed| run(seed, false),
        |seed, report| {
            assert_eq!(report.violation, None, "replay: daybook sim --seed {seed} --verbose");
            tally.add(&report.tally);
            true
        },
    );
    for path in ["trim-floor-raised", "trim-archive-read", "cache-takes-advance"] {
        assert!(tally.rare_paths.get(path) > Some(&5), "{path} is rare: {tally:?}");
    }
}
