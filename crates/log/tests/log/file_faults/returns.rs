//! The ways in which a harmed replica comes back, and what must hold then.

use std::sync::Arc;

use daybook_disk::SimDisk;
use daybook_format::Position;
use daybook_log::{LogError, LogReader};

use super::states::Scene;
use crate::cluster::Cluster;
use crate::folders::{Files, disk_of, files_of, frame_edges, overwrite};

/// Whatever an offline reader can read below its commit point must be the committed history.
pub fn check_offline(cluster: &Cluster, files: &Files) {
    let reader = match LogReader::open(Arc::new(disk_of(files))) {
        Err(LogError::ForeignLog) if cluster.refusals.is_some() => return,
        reader => reader.unwrap(),
    };
    if reader.cluster().is_some_and(|id| id != cluster.id) {
        return;
    }
    let committed = reader.committed();
    let mut after = Position::ORIGIN;
    while after < committed {
        after = reader.entries(after, committed).map_or(after.next(), |stretch| {
            cluster.history.assert_committed(stretch.after);
            stretch.after.position
        });
    }
}

#[derive(Clone, Copy, Debug)]
enum Company {
    Everyone,
    /// The victims reach only the laggard, which reaches the others too.
    OnlyLenders,
    /// The victims and the laggard reach only each other.
    OnlyVoters,
    /// Every machine has rebooted, so every vote is needed.
    AllRebooted,
}

#[derive(Clone, Copy, Debug)]
enum Crash {
    Never,
    /// After this many changes to the disk.
    During(u64),
    /// After a second out of reach.
    Alone,
    /// The fault itself comes while the process runs.
    Unnoticed,
}

#[derive(Clone, Copy, Debug)]
pub struct Return {
    harmed: usize,
    has_marker: bool,
    company: Company,
    crash: Crash,
}

pub fn returns(victims: usize) -> Vec<Return> {
    let mut all = Vec::new();
    for (harmed, has_marker) in [(1, true), (1, false), (2, true), (2, false)] {
        for company in
            [Company::Everyone, Company::OnlyLenders, Company::OnlyVoters, Company::AllRebooted]
        {
            for crash in [
                Crash::Never,
                Crash::During(4),
                Crash::During(11),
                Crash::During(30),
                Crash::Alone,
                Crash::Unnoticed,
            ] {
                all.push(Return { harmed, has_marker, company, crash });
            }
        }
    }
    all.retain(|it| it.harmed <= victims);
    all
}

/// `harm` gives a victim's folder after the fault, if that folder can have it.
pub fn run(mut scene: Scene, harm: impl Fn(&Scene, usize) -> Option<Files>, back: Return) {
    let Return { harmed, has_marker, company, crash } = back;
    let (victims, laggard) = (scene.victims.clone(), scene.laggard);
    let all = 0..scene.cluster.replicas;
    for (victim, &machine) in victims.iter().enumerate().take(harmed) {
        let files = harm(&scene, victim);
        let cluster = &mut scene.cluster;
        let old = files_of(&cluster.machines[machine].disk);
        if !has_marker {
            cluster.machines[machine].marker = SimDisk::new(0);
        }
        let Some(new) = files else { continue };
        cluster.machines[machine].has_harmed_files = true;
        if let Crash::Unnoticed = crash {
            cluster.start(machine);
        }
        overwrite(&cluster.machines[machine].disk, &old, &new);
    }
    let (cluster, harmed) = (&mut scene.cluster, &victims[..harmed]);
    cluster.machines.iter_mut().for_each(|it| it.is_upkeep_held = false);
    for &victim in harmed {
        match crash {
            Crash::Never | Crash::Unnoticed => {}
            Crash::During(changes) => cluster.machines[victim].disk.crash_after(changes),
            Crash::Alone => {
                cluster.split(&[victim]);
                describe(&cluster.machines[victim].disk);
                cluster.start(victim);
                cluster.run(1000);
                cluster.kill(victim);
            }
        }
    }
    harmed.iter().for_each(|&victim| describe(&cluster.machines[victim].disk));
    cluster.split(harmed);
    match company {
        Company::Everyone => cluster.split(&[]),
        Company::OnlyLenders => cluster.machines[laggard].sides = 3,
        Company::OnlyVoters => cluster.split(&[&victims[..], &[laggard]].concat()),
        Company::AllRebooted => {
            cluster.split(&[]);
            all.clone().filter(|it| !harmed.contains(it)).for_each(|it| cluster.cut_power(it));
        }
    }
    all.clone().for_each(|machine| cluster.start(machine));
    cluster.is_writing = true;
    cluster.run(400);
    cluster.is_writing = false;
    for &victim in harmed {
        if cluster.machines[victim].disk.has_crashed() {
            cluster.cut_power(victim);
        }
        // Only a start lists the folder, and so removes files that do not belong in it.
        if let Crash::Unnoticed = crash {
            cluster.kill(victim);
        }
        cluster.machines[victim].disk.disarm();
    }
    if cluster.refusals.is_some() {
        empty_refused_folders(cluster, harmed);
    }
    cluster.heal_and_check();
    all.for_each(|it| check_offline(cluster, &files_of(&cluster.machines[it].disk)));
}

/// Does as the error says. Only a replica that has another cluster's file may have given it.
fn empty_refused_folders(cluster: &mut Cluster, harmed: &[usize]) {
    cluster.split(&[]);
    for _ in 0..6 {
        (0..cluster.replicas).for_each(|machine| cluster.start(machine));
        cluster.run(500);
        for (machine, error) in cluster.refusals.replace(Default::default()).unwrap() {
            assert!(harmed.contains(&machine), "sound machine {machine} stopped: {error}");
            cluster.swap_disk(machine, SimDisk::new(0));
        }
    }
    cluster.refusals = None;
}

/// A lone replica refuses to start, or goes on from all that it had committed.
/// It may have damage that nobody can repair, but gives no other entries in its place.
pub fn run_alone(mut scene: Scene, files: &Files, has_marker: bool) {
    let cluster = &mut scene.cluster;
    if !has_marker {
        cluster.machines[0].marker = SimDisk::new(0);
    }
    let (old, tip) = (files_of(&cluster.machines[0].disk), cluster.history.tip());
    overwrite(&cluster.machines[0].disk, &old, files);
    if let Err(error) = cluster.try_start(0) {
        let is_foreign = matches!(error, LogError::ForeignLog | LogError::WrongCluster { .. });
        let is_loss = matches!(error, LogError::Damaged { .. } | LogError::Forgotten { .. });
        assert!(is_loss || (is_foreign && cluster.refusals.is_some()), "{error}");
        // A refusal costs nothing that putting the files back could have saved.
        let disk = &cluster.machines[0].disk;
        let (left, mut mended) = (files_of(disk), old.clone());
        mended.retain(|name, bytes| left.contains_key(name) || files.get(name) != Some(bytes));
        let aside = old.iter().filter(|(name, _)| left.contains_key(&format!("{name}.aside")));
        mended.extend(aside.map(|(name, bytes)| (name.clone(), bytes.clone())));
        overwrite(disk, &left, &mended);
        return cluster.heal_and_check();
    }
    assert!(cluster.replica(0).last().position >= tip.position, "it has forgotten {tip:?}");
    cluster.write(5);
    for at in (1..=tip.position.get()).map(Position::new) {
        if let Ok(stretch) = cluster.replica(0).entries(at.previous(), at) {
            cluster.history.assert_committed(stretch.after);
        }
    }
}

/// Prints each file's frames as `before..after@commit`, when one case is being replayed.
fn describe(disk: &SimDisk) {
    for (name, bytes) in files_of(disk).iter().filter(|_| std::env::var("LOG_FAULT").is_ok()) {
        let word = |at: usize| u64::from_le_bytes(bytes[at..at + 8].try_into().unwrap());
        let edges = frame_edges(bytes);
        let frames = edges[..edges.len() - 1].iter().filter(|&&at| at + 125 <= bytes.len());
        let frames =
            frames.map(|at| format!("{}..{}@{}", word(at + 45), word(at + 85), word(at + 37)));
        println!("{name} {}", frames.collect::<Vec<_>>().join(" "));
    }
}
