use daybook_format::ClusterVersion;

use super::*;
use crate::report::{ProjectionReport, Rebuild, RoleReport};

/// Five log replicas led by `log1`, and `proj1` at index 5.
fn healthy() -> Survey {
    let process = Process {
        generation: 1,
        build_version: ClusterVersion::NEWEST.0,
        certificate_expires: 100 * DAY,
        disk_free_bytes: 50 << 30,
        disk_total_bytes: 100 << 30,
        ..Process::default()
    };
    let report = |name: &str, role| Report {
        name: name.parse().unwrap(),
        state: NodeState::Serving,
        problem: None,
        role,
        process: Some(process.clone()),
    };
    let log = |number| {
        let (commit_position, last_position) = (Some(900), Some(900));
        let (leader, term) = (number == 1, Some(1));
        let log = LogReport {
            draining: false,
            undrained: None,
            clock_problem: None,
            clocks_disagree: false,
            wrong_clocks: Vec::new(),
            sound: (1..=5).filter(|_| leader).map(|n| format!("log{n}").parse().unwrap()).collect(),
            tree: None,
            trim: Default::default(),
            quorum_round_trip_us: Some(900),
            slow: false,
            slow_disk: false,
            doubted_witness: false,
            lost_records: false,
            old_disk: false,
            dropped_write: false,
            blank_disks: 0,
            leader,
            commit_position,
            last_position,
            term,
            confirmed: true,
            keeps_marker: true,
        };
        report(&format!("log{number}"), RoleReport::Log(log))
    };
    let projection = report("proj1", RoleReport::Projection(ProjectionReport::default()));
    Survey { nodes: (1..=5).map(log).chain([projection]).collect() }
}

fn stop(node: &mut Report) {
    (node.state, node.process) = (NodeState::Down, None);
    node.role = RoleReport::Log(LogReport::default());
}

#[test]
fn the_leaders_trouble_with_the_time_is_passed_on() {
    let mut survey = healthy();
    let RoleReport::Log(log) = &mut survey.nodes[0].role else { unreachable!() };
    log.clock_problem = Some("writes are refused".into());
    assert_eq!(advise(&survey, 1)[0].wrong, "log1: writes are refused.");
}

fn leaders_report(survey: &mut Survey) -> &mut LogReport {
    let RoleReport::Log(log) = &mut survey.nodes[0].role else { unreachable!() };
    log
}

#[test]
fn a_replica_is_sound_only_on_the_leaders_word() {
    let mut survey = healthy();
    assert!(survey.is_whole());
    leaders_report(&mut survey).sound.pop();
    assert!(!survey.is_whole() && survey.is_sound(&survey.nodes[3]));
    assert_eq!(wrongs(&survey), ["log5 runs, but the leader cannot count on it to commit."]);

    let mut survey = healthy();
    survey.nodes[0].process.as_mut().unwrap().unreachable = vec!["log5".parse().unwrap()];
    assert!(!survey.is_whole());
}

#[test]
fn one_wrong_clock_is_named_and_clocks_that_stop_writes_leave_the_cluster_not_whole() {
    let mut survey = healthy();
    leaders_report(&mut survey).wrong_clocks = vec!["log2".parse().unwrap()];
    assert!(survey.is_whole() && wrongs(&survey)[0].ends_with("to help date entries on log2."));
    leaders_report(&mut survey).clocks_disagree = true;
    assert!(!survey.is_whole());
}

#[test]
fn an_expired_certificate_is_not_said_to_expire_soon() {
    let mut survey = healthy();
    survey.nodes.iter_mut().flat_map(|node| &mut node.process).for_each(|it| it.clock = DAY);
    survey.nodes[5].state = NodeState::Unavailable;
    survey.nodes[5].process.as_mut().unwrap().certificate_expires = DAY - 1;
    assert_eq!(wrongs(&survey), ["A certificate has expired, so no connection opens, on proj1."]);
}

fn unconfirm(node: &mut Report, last: u64) {
    node.state = NodeState::Recovering;
    node.role = RoleReport::Log(LogReport {
        last_position: Some(last),
        keeps_marker: true,
        ..LogReport::default()
    });
}

fn wrongs(survey: &Survey) -> Vec<String> {
    advise(survey, 1).into_iter().map(|advice| advice.wrong).collect()
}

#[test]
fn each_lost_log_replica_makes_the_advice_more_urgent() {
    let mut survey = healthy();
    assert_eq!(wrongs(&survey), [""; 0]);
    stop(&mut survey.nodes[4]);
    assert_eq!(wrongs(&survey), ["log5 is down."]);
    stop(&mut survey.nodes[3]);
    assert_eq!(
        wrongs(&survey),
        ["log4 and log5 are down. Writes stop if one more log replica does."]
    );
    stop(&mut survey.nodes[2]);
    assert_eq!(wrongs(&survey)[0], "Writes are stopped: 2 of 5 log replicas run, and 3 must.");
}

#[test]
fn after_reboots_it_asks_for_the_missing_replica_and_warns_against_a_blank() {
    let mut survey = healthy();
    survey.nodes[..4].iter_mut().for_each(|node| unconfirm(node, 900));
    stop(&mut survey.nodes[4]);
    let Advice { wrong, remedy } = advise(&survey, 1).remove(0);
    assert!(wrong.contains("all 5 must take part"), "{wrong}");
    assert!(remedy.starts_with("Start log5") && remedy.contains("really lost"), "{remedy}");
}

#[test]
fn an_excuse_is_offered_only_where_it_could_be_true() {
    let offers = |survey: &Survey| {
        advise(survey, 1).iter().any(|it| it.remedy.contains("`daybook excuse log4 log5 --reason"))
    };
    let mut survey = healthy();
    survey.nodes[3..5].iter_mut().for_each(stop);
    assert!(!offers(&survey));
    for (last, is_offered) in [(0, false), (900, true)] {
        unconfirm(&mut survey.nodes[0], last);
        assert_eq!(offers(&survey), is_offered);
    }
    let mut with_old_disk = survey.clone();
    let RoleReport::Log(log) = &mut with_old_disk.nodes[0].role else { unreachable!() };
    log.old_disk = true;
    assert!(!offers(&with_old_disk));
    let RoleReport::Log(log) = &mut with_old_disk.nodes[0].role else { unreachable!() };
    (log.old_disk, log.dropped_write) = (false, true);
    let warns = |it: &Advice| it.remedy.contains("last write was dropped on log1");
    assert!(!offers(&with_old_disk) && advise(&with_old_disk, 1).iter().any(warns));
    let RoleReport::Projection(projection) = &mut survey.nodes[5].role else { unreachable!() };
    projection.cluster_version = Some(ClusterVersion::SEVENTH.0);
    assert!(!offers(&survey));

    let mut survey = healthy();
    survey.nodes[3..5].iter_mut().for_each(stop);
    let RoleReport::Log(log) = &mut survey.nodes[1].role else { unreachable!() };
    log.doubted_witness = true;
    assert!(offers(&survey));
    let RoleReport::Log(log) = &mut survey.nodes[1].role else { unreachable!() };
    log.lost_records = true;
    assert!(!offers(&survey));
    let says = |words| advise(&survey, 1).iter().any(|it| it.remedy.contains(words));
    assert!(says("log4 and log5 may have the only copies") && says("copy its folder"));

    // The two answer the operator, and are cut off from the rest.
    let mut survey = healthy();
    let logs: Vec<_> = survey.logs().map(|(node, _)| node.name).collect();
    for (index, node) in survey.nodes[..5].iter_mut().enumerate() {
        let far = if index < 3 { &logs[3..] } else { &logs[..3] };
        node.process.as_mut().unwrap().unreachable = far.to_vec();
    }
    unconfirm(&mut survey.nodes[0], 900);
    assert!(offers(&survey));
    let RoleReport::Projection(projection) = &mut survey.nodes[5].role else { unreachable!() };
    projection.replayed_position = Some(901);
    assert!(!offers(&survey));
}

#[test]
fn three_blank_disks_call_for_a_restore() {
    let mut survey = healthy();
    survey.nodes[..3].iter_mut().for_each(|node| unconfirm(node, 0));
    assert!(advise(&survey, 1)[0].remedy.contains("daybook restore"));
}

#[test]
fn a_rebuild_shows_its_progress() {
    let mut survey = healthy();
    let donor = "proj2".parse().unwrap();
    let rebuild = Some(Rebuild {
        donor,
        copied_bytes: 5 << 20,
        total_bytes: 80 << 20,
        seconds_left: Some(9),
    });
    survey.nodes[5].state = NodeState::Recovering;
    survey.nodes[5].role =
        RoleReport::Projection(ProjectionReport { rebuild, ..Default::default() });
    assert!(
        wrongs(&survey)[0].starts_with("proj1 is copying proj2's files: 5 of 80 MiB, about 9 s")
    );
}

#[test]
fn an_upgrade_promises_no_rising_figure() {
    let mut survey = healthy();
    let (applied_position, replayed_position) = (Some(900), Some(900));
    let report = ProjectionReport { applied_position, replayed_position, ..Default::default() };
    survey.nodes[5].state = NodeState::Recovering;
    survey.nodes[5].role = RoleReport::Projection(report);
    let Advice { wrong, remedy } = &advise(&survey, 1)[0];
    assert!(wrong.starts_with("proj1 is upgrading") && remedy.contains("log lines"), "{wrong}");
}

#[test]
fn trouble_that_is_still_to_come_is_named() {
    let mut survey = healthy();
    let mut processes = survey.nodes.iter_mut().flat_map(|node| &mut node.process);
    processes.next().unwrap().disk_free_bytes = 1 << 20;
    processes.next().unwrap().certificate_expires = 29 * DAY;
    processes.next().unwrap().clock = 600;
    processes.next().unwrap().unreachable = vec!["log1".parse().unwrap()];
    let expected = [
        "log4 runs, but cannot reach log1.",
        "Little disk space is left on log1.",
        "A certificate expires within 30 days on log2.",
        "The clock is more than 30 s from the others' on log3.",
    ];
    assert_eq!(wrongs(&survey), expected);
}

#[test]
fn slow_and_cut_off_nodes_are_named() {
    let mut survey = healthy();
    for (index, node) in survey.nodes.iter_mut().enumerate() {
        match (index, &mut node.role) {
            (1, RoleReport::Log(log)) => {
                (log.slow, log.quorum_round_trip_us) = (true, Some(31_400))
            }
            (2, RoleReport::Log(log)) => log.quorum_round_trip_us = None,
            (_, RoleReport::Projection(projection)) => projection.sheds_clients = true,
            _ => {}
        }
    }
    let expected = [
        "log2 is slow: its round trips to the others take 31 ms.",
        "log3 runs, but hears too few of the other log replicas for a quorum.",
        "proj1 cannot answer in time, and sends its clients to other projections.",
    ];
    assert_eq!(wrongs(&survey), expected);
}

#[test]
fn all_is_well_only_as_far_as_rows_have_been_compared() {
    let with = |finding: Finding| {
        let mut survey = healthy();
        survey.nodes.push(survey.nodes[5].clone());
        let commit = Some(78_000_000);
        for node in &mut survey.nodes {
            match &mut node.role {
                RoleReport::Log(log) => (log.commit_position, log.last_position) = (commit, commit),
                RoleReport::Projection(projection) => {
                    projection.comparison = Some(finding.clone());
                }
            }
        }
        wrongs(&survey).pop().unwrap_or_else(|| all_clear(&survey))
    };
    let [since, position] = [1421, 77_999_000].map(daybook_format::Position::new);
    assert_eq!(
        with(Finding::Agreed { position }),
        "All is well. Rows agree up to position 77999000."
    );
    let begun = with(Finding::Comparing { since, position });
    assert!(begun.starts_with("Nothing is known to be wrong, but not all rows"));
    assert!(with(Finding::Behind { position: since }).contains("after position 1421 have waited"));
    assert!(all_clear(&healthy()).ends_with("no peer to compare rows with."));
}

#[test]
fn disks_from_bundles_are_named_as_the_reason_for_no_leader() {
    let mut survey = healthy();
    survey.nodes[..5].iter_mut().for_each(|node| unconfirm(node, 1));
    let RoleReport::Log(log) = &mut survey.nodes[4].role else { unreachable!() };
    log.blank_disks = 3;
    assert!(wrongs(&survey)[0].starts_with("Writes are stopped: 3 of 5 log replicas have empty"));
}

#[test]
fn damage_is_called_harmless_only_where_another_replica_has_a_copy() {
    let mut survey = healthy();
    survey.nodes[0].problem = Some("entries after position 7 are damaged".into());
    assert!(advise(&survey, 1)[0].remedy.contains("No write is lost"));
    survey.nodes.drain(1..5);
    assert!(advise(&survey, 1)[0].remedy.contains("only copy"));
}

#[test]
fn a_backup_comes_before_a_restore() {
    let mut survey = healthy();
    survey.nodes[..3].iter_mut().for_each(|node| unconfirm(node, 0));
    assert!(advise(&survey, 1)[0].remedy.starts_with("Run `daybook backup` at once"));
}

#[test]
fn replicas_that_mend_at_their_start_need_a_restart_and_no_restore() {
    let mut survey = healthy();
    for node in &mut survey.nodes[..5] {
        (node.state, node.role) = (NodeState::Recovering, RoleReport::Log(LogReport::default()));
    }
    let Advice { wrong, remedy } = advise(&survey, 1).remove(0);
    assert!(wrong.contains("could not be read") && remedy.contains("restart"), "{wrong} {remedy}");
}

#[test]
fn a_lone_replica_is_not_to_be_emptied() {
    let mut survey = healthy();
    survey.nodes.drain(1..5);
    stop(&mut survey.nodes[0]);
    assert!(!advise(&survey, 1)[0].remedy.contains("empty folder"));
}

#[test]
fn rival_lists_of_members_are_named() {
    let changes: [fn(&mut Process); 2] =
        [|it| it.roster = "other".into(), |it| it.has_rival_roster = true];
    let advises_join = |change: fn(&mut Process)| {
        let mut survey = healthy();
        let processes = survey.nodes.iter_mut().flat_map(|node| &mut node.process);
        processes.for_each(|it| it.roster = "ours".into());
        change(survey.nodes[2].process.as_mut().unwrap());
        advise(&survey, 1).first().is_some_and(|it| it.remedy.contains("daybook member join"))
    };
    assert!(changes.into_iter().all(advises_join));
    assert!(!advises_join(|it| it.roster.clear()), "an older build names no list");
}

#[test]
fn a_newer_list_of_members_is_to_be_copied_from_the_node_that_has_it() {
    let mut survey = healthy();
    survey.nodes[2].process.as_mut().unwrap().generation = 2;
    assert!(advise(&survey, 1)[0].remedy.starts_with("Copy that node's cluster.toml"));
}

#[test]
fn a_stuck_file_is_named() {
    let mut survey = healthy();
    survey.nodes[1].process.as_mut().unwrap().stuck_files = vec!["spare".into()];
    assert_eq!(wrongs(&survey), ["log2 does without files that its disk cannot remove: spare."]);
}

#[test]
fn a_cluster_is_whole_only_if_any_one_log_replica_may_stop() {
    let of_three = || {
        let mut survey = healthy();
        survey.nodes.drain(3..5);
        assert!(survey.is_whole());
        survey
    };
    let [log1, log2, log3] = ["log1", "log2", "log3"].map(|name| name.parse().unwrap());
    let mut survey = of_three();
    leaders_report(&mut survey).wrong_clocks = vec![log2];
    assert!(!survey.is_whole() && survey.sound_without(log2) == 2);

    let mut survey = of_three();
    survey.nodes[2].process.as_mut().unwrap().unreachable = vec![log2];
    assert!(!survey.is_whole());
    assert_eq!([log1, log2].map(|away| survey.sound_without(away)), [1, 2]);

    let mut survey = of_three();
    survey.nodes[3].process.as_mut().unwrap().unreachable = vec![log2, log3];
    assert!(!survey.is_whole());

    let mut survey = of_three();
    leaders_report(&mut survey).slow_disk = true;
    assert!(!survey.is_whole());
    assert_eq!(wrongs(&survey), ["log1's disk has lately taken seconds over one write."]);
}

#[test]
fn a_replica_is_not_relied_on_while_streams_name_its_earlier_life() {
    let mut survey = healthy();
    leaders_report(&mut survey).doubted_witness = true;
    assert!(!survey.is_whole());
    assert_eq!(wrongs(&survey), ["log1 may have lost records of reads that the log still lacks."]);
}

#[test]
fn an_older_build_is_named_and_not_called_unsound() {
    let mut survey = healthy();
    survey.nodes.iter_mut().flat_map(|it| &mut it.process).for_each(|it| it.build_version = 6);
    leaders_report(&mut survey).sound.clear();
    assert!(matches!(&wrongs(&survey)[..], [only] if only.starts_with("A release before 0.6.0")));
}
