//! The named scenarios, and some hundreds of fixed seeds.

use daybook_format::Position;
use daybook_sim::{
    EXCUSED_SEEDS, FIRST_SQL_SEED, FIRST_WITNESSED_SEED, OLD_READS_SEEDS, SCENARIOS, Tally,
    campaign, run, run_script,
};

const FIXED_SEEDS: u64 = 600;

const SQL_SEEDS: u64 = 250;

/// Each scenario runs on seeds 1 to this.
const SCENARIO_SEEDS: u64 = 5;

/// Paths that those seeds never reach.
const UNREACHED: &[&str] = &[
    // These three need a cut, which no seed makes. `projection/tests/base.rs` rebuilds from one.
    "base-load-begun",
    "base-piece-refused",
    "donor-has-an-earlier-base",
    "batch-waits-at-witnesses",
    "log-hole-left-to-peers",
    "reads-dropped-from-table",
    "run-mended",
    "store-survey-paused",
    "tree-tile-mended",
];

/// At most one seed in 60 reaches each of these, so any change to the code may leave some out.
/// If over [`MOST_LEFT_OUT`] are, pin further seeds that reach them.
const SELDOM_REACHED: &[&str] = &[
    "donor-cannot-read",
    "donor-has-another-history",
    "donor-silent",
    "log-copy-does-not-chain",
    "log-hole-never-committed",
    "log-leader-cannot-vouch",
    "log-refill-disk-full",
    "log-repair-postponed",
    "log-replaced-while-writing",
    "log-slow-machine-shown",
    "log-slowness-put-down-to-load",
    "log-torn-write",
    "rebuild-has-no-room",
    "rebuild-stalled",
];
const MOST_LEFT_OUT: usize = 2;
const PINNED_SEEDS: [std::ops::Range<u64>; 6] = [
    665..666,
    745..746,
    770..780,
    910..920,
    1197..1198,
    EXCUSED_SEEDS.start..EXCUSED_SEEDS.start + 10,
];

#[test]
fn fixed_seeds_keep_every_promise() {
    let mut tally = Tally::default();
    for seeds in std::iter::once(0..FIXED_SEEDS).chain(PINNED_SEEDS) {
        campaign(
            seeds,
            |seed| run(seed, false),
            |seed, report| {
                assert_eq!(report.violation, None, "replay: daybook sim --seed {seed} --verbose");
                tally.add(&report.tally);
                true
            },
        );
    }
    let mut never = tally.never_reached();
    never.retain(|path| {
        !["witness-", "trim-", "cache-", "repair-"].iter().any(|it| path.starts_with(it))
    });
    never.retain(|path| !UNREACHED.contains(path));
    let are_seldom = never.iter().all(|path| SELDOM_REACHED.contains(path));
    assert!(are_seldom && never.len() <= MOST_LEFT_OUT, "the faults no longer reach {never:?}");
}

#[test]
fn witnessed_seeds_log_every_answered_read_once() {
    let mut tally = Tally::default();
    campaign(
        FIRST_WITNESSED_SEED..FIRST_WITNESSED_SEED + 100,
        |seed| run(seed, false),
        |seed, report| {
            assert_eq!(report.violation, None, "replay: daybook sim --seed {seed} --verbose");
            tally.add(&report.tally);
            true
        },
    );
    let mut never = tally.never_reached();
    // Only an excuse reaches these two, and the test of its seeds requires them.
    let of_excuses = ["witness-opening-outdated", "witness-recovery-excused"];
    never.retain(|path| path.starts_with("witness-") && !of_excuses.contains(path));
    assert_eq!(never, [""; 0], "the faults no longer reach these");
    assert!(tally.work["record-witnessed"] > 10_000 && tally.work["barrier"] > 100, "{tally:?}");
}

#[test]
fn sql_sessions_keep_every_promise() {
    let mut tally = Tally::default();
    campaign(
        FIRST_SQL_SEED..FIRST_SQL_SEED + SQL_SEEDS,
        |seed| run(seed, false),
        |seed, report| {
            assert_eq!(report.violation, None, "replay: daybook sim --seed {seed} --verbose");
            tally.add(&report.tally);
            true
        },
    );
    let endings = [
        "committed",
        "repeated",
        "conflict",
        "in-doubt",
        "denied",
        "canceled",
        "expired",
        "id-closed",
        "prepared-whole",
        "prepared-part",
        "straight",
        "straight-refused",
        "straight-in-doubt",
        "straight-failed",
        "straight-repeated",
        "stale",
        "cut-off",
        "hung-up",
        "bad-cast",
        "part",
        "work-done",
    ];
    for ending in endings.map(|ending| format!("sql-{ending}")) {
        assert!(tally.work.get(&*ending) > Some(&10), "{ending} is rare: {:?}", tally.work);
    }
    assert!(tally.rare_paths.contains_key("batch-waits-at-witnesses"));
}

#[test]
fn sql_sessions_keep_every_promise_while_records_of_reads_leave() {
    let mut tally = Tally::default();
    campaign(
        OLD_READS_SEEDS.start..OLD_READS_SEEDS.start + SQL_SEEDS / 2,
        |seed| run(seed, false),
        |seed, report| {
            assert_eq!(report.violation, None, "replay: daybook sim --seed {seed} --verbose");
            tally.add(&report.tally);
            true
        },
    );
    assert!(tally.rare_paths.contains_key("reads-dropped-from-table"));
    assert!(tally.work.contains_key("sql-old-reads-searched"), "{:?}", tally.work);
}

#[test]
fn a_seed_with_sql_and_faults_has_one_trace() {
    let traces = [(); 2].map(|()| {
        let mut traces = Vec::new();
        campaign(
            FIRST_SQL_SEED..FIRST_SQL_SEED + 40,
            |seed| run(seed, false),
            |_, report| {
                traces.push(report.trace);
                true
            },
        );
        traces
    });
    assert_eq!(traces[0], traces[1]);
}

#[test]
#[cfg_attr(not(feature = "late-origin"), ignore = "needs the feature late-origin")]
fn seeds_cross_position_two_to_the_thirty_second() {
    let (entries_below, mut crossed) = (Position::new(1 << 32).since(Position::ORIGIN), 0);
    campaign(
        0..100,
        |seed| run(seed, false),
        |seed, report| {
            assert_eq!(report.violation, None, "seed {seed}");
            crossed += u32::from(report.tally.work["entries"] > entries_below);
            true
        },
    );
    assert!(crossed >= 50, "only {crossed} seeds crossed it");
}

#[test]
fn every_scenario_prints_what_its_script_says() {
    let scenario = |number: u64| SCENARIOS[(number / SCENARIO_SEEDS) as usize];
    let seed = |number: u64| 1 + number % SCENARIO_SEEDS;
    campaign(
        0..SCENARIOS.len() as u64 * SCENARIO_SEEDS,
        |number| run_script(scenario(number).1, seed(number), false),
        |number, report| {
            let ((name, script), seed, violation) =
                (scenario(number), seed(number), report.violation);
            // The scenario of an open bug must fail, and in just the way that it says.
            let shows = script.lines().find_map(|line| line.strip_prefix("# Shows: "));
            assert_eq!(shows.is_some(), name.starts_with("open-"), "{name}");
            let is_as_expected = match shows {
                Some(shows) => violation.as_ref().is_some_and(|it| it.contains(shows)),
                None => violation.is_none(),
            };
            assert!(
                is_as_expected,
                "{violation:?}; replay: daybook sim --scenario {name} --seed {seed}"
            );
            true
        },
    );
}

#[test]
fn the_script_in_the_manual_passes() {
    let manual = include_str!("../README.md");
    let script = manual.split("```text\n").nth(1).and_then(|rest| rest.split("```").next());
    assert_eq!(run_script(script.unwrap(), 1, false).violation, None);
}

#[test]
fn a_script_fails_on_other_output_and_on_unknown_words() {
    let violation = |rest| run_script(&format!("cluster\n{rest}"), 1, false).violation.unwrap();
    assert!(violation("read proj1\n---\ndose=1").contains(r#"printed ["no row"]"#));
    assert!(violation("dance proj1").contains("is not a command"));
    assert!(violation("kill log1 gently=yes").contains("does not take"));
}
