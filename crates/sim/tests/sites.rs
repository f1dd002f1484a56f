//! Fixed seeds whose nodes know their sites.

use daybook_sim::{SITE_SEEDS, Tally, campaign, run};

#[test]
fn the_feeds_and_the_lead_go_home_after_the_faults_of_whole_sites() {
    let mut tally = Tally::default();
    campaign(
        SITE_SEEDS.start..SITE_SEEDS.start + 40,
        |seed| run(seed, false),
        |seed, report| {
            assert_eq!(report.violation, None, "replay: daybook sim --seed {seed} --verbose");
            tally.add(&report.tally);
            true
        },
    );
    assert!(tally.faults["site-fault"] > 10 && tally.faults["crowd"] > 1, "{tally:?}");
}
