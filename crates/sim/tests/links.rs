//! Fixed seeds with broken links between sites.

use daybook_sim::{BROKEN_LINK_SEEDS, Tally, campaign, run};

#[test]
fn every_site_serves_if_some_replica_reaches_all_and_the_lead_comes_to_rest() {
    let mut tally = Tally::default();
    campaign(
        BROKEN_LINK_SEEDS.start..BROKEN_LINK_SEEDS.start + 60,
        |seed| run(seed, false),
        |seed, report| {
            assert_eq!(report.violation, None, "replay: daybook sim --seed {seed} --verbose");
            tally.add(&report.tally);
            true
        },
    );
    assert!(tally.rare_paths.get("log-leader-outdone") > Some(&10), "{tally:?}");
}
