//! What is wrong with a cluster and what to do about it, in plain words.

use daybook_cluster::Peer;
use daybook_evidence::compare::Finding;
use serde::Serialize;

pub use self::archive::archives;
pub use self::excuse::records_out_of_reach;
use self::version::{is_older_build, older_builds, unfinished_upgrade};
use crate::Survey;
use crate::report::{LogReport, NodeState, Process, Report};

mod archive;
mod excuse;
mod version;

const DAY: u64 = 24 * 60 * 60;
/// Certificates are due for renewal this long before they expire.
pub const RENEW_WITHIN_SECONDS: u64 = 30 * DAY;
const LOW_DISK_BYTES: u64 = 2 << 30;
const LAGGING_MS: u64 = 3000;
const CLOCK_SKEW_SECONDS: u64 = 30;
/// A replica is not called behind for fewer entries than this.
const MANY_ENTRIES: u64 = 100_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Advice {
    pub wrong: String,
    pub remedy: String,
}

fn advice(wrong: impl Into<String>, remedy: impl Into<String>) -> Advice {
    Advice { wrong: wrong.into(), remedy: remedy.into() }
}

/// The most serious comes first. If there is none, [`all_clear`] says on what grounds.
pub fn advise(survey: &Survey, generation: u64) -> Vec<Advice> {
    if survey.nodes.iter().all(|node| node.state == NodeState::Down) {
        return vec![advice(
            "No node answers.",
            "Start them with `daybook up`, or with `daybook node` on each machine.",
        )];
    }
    let mut found = Vec::from_iter(expiry(survey));
    found.extend(older_builds(survey));
    found.extend(quorum(survey));
    found.extend(entry_times(survey));
    found.extend(rival_lists(survey));
    found.extend(survey.nodes.iter().filter_map(|node| condition(node, survey)));
    found.extend(down(survey));
    found.extend(survey.nodes.iter().filter_map(wrong_tree));
    found.extend(survey.nodes.iter().filter_map(|node| comparison(node, survey)));
    for node in &survey.nodes {
        found.extend(node.process.iter().flat_map(|process| links(node.name, process, survey)));
    }
    found.extend(archives(survey));
    found.extend(survey.nodes.iter().filter_map(stuck_files));
    found.extend(survey.nodes.iter().filter_map(store_aside));
    found.extend(unfinished_upgrade(survey));
    found.extend(upkeep(survey, generation));
    found
}

/// What to say when there is no advice. It claims no more than has been checked.
pub fn all_clear(survey: &Survey) -> String {
    match compared_up_to(survey) {
        Some(0) => "Nothing is known to be wrong, but not all rows have been compared yet.".into(),
        Some(position) => format!("All is well. Rows agree up to position {position}."),
        None => {
            "Nothing is known to be wrong. One projection has no peer to compare rows with.".into()
        }
    }
}

/// A risk of the cluster's layout, which is no fault of any node.
pub fn caution(survey: &Survey) -> Option<&'static str> {
    (survey.logs().count() == 1).then_some(
        "One log replica cannot detect a rollback: an old copy of this cluster's folder starts \
         without its later writes. Keep real records on three or five.",
    )
}

/// How far every serving full projection's rows have agreed with a peer's. `None` with fewer than two.
fn compared_up_to(survey: &Survey) -> Option<u64> {
    let serving =
        survey.nodes.iter().filter(|node| node.is_serving()).filter_map(Report::projection);
    let agreed =
        serving.filter(|it| it.cache.is_none()).map(|projection| match projection.comparison {
            Some(Finding::Agreed { position }) => position.get(),
            _ => 0,
        });
    agreed.clone().min().filter(|_| agreed.count() > 1)
}

pub fn list(names: &[Peer]) -> String {
    match names {
        [rest @ .., last] if !rest.is_empty() => {
            let rest: Vec<_> = rest.iter().map(Peer::to_string).collect();
            format!("{} and {last}", rest.join(", "))
        }
        _ => names.iter().map(Peer::to_string).collect(),
    }
}

fn names(survey: &Survey, test: impl Fn(&Report) -> bool) -> Vec<Peer> {
    survey.nodes.iter().filter(|node| test(node)).map(|node| node.name).collect()
}

fn is_running(node: &Report) -> bool {
    matches!(node.state, NodeState::Serving | NodeState::Recovering | NodeState::Unavailable)
}

fn expiry(survey: &Survey) -> Option<Advice> {
    let expired = names(survey, |node| node.process.iter().any(Process::has_expired_certificate));
    let remedy = "Run `daybook renew`, unless the clock there is wrong.";
    let wrong =
        format!("A certificate has expired, so no connection opens, on {}.", list(&expired));
    (!expired.is_empty()).then(|| advice(wrong, remedy))
}

fn quorum(survey: &Survey) -> Option<Advice> {
    let all = survey.logs().count();
    let majority = all / 2 + 1;
    let absent = names(survey, |node| node.name.is_log() && !is_running(node));
    let confirmed = survey.logs().filter(|(node, log)| is_running(node) && log.confirmed).count();
    let empty = survey.logs().filter(|(_, log)| log.last_position == Some(0)).count();
    let blank = survey.logs().map(|(_, log)| log.blank_disks).fold(empty, usize::max);
    let mending = names(survey, |node| {
        is_running(node) && node.log().is_some_and(|it| it.last_position.is_none())
    });
    if all == 1 && !absent.is_empty() {
        Some(advice(
            "Writes are stopped: the only log replica does not run.",
            "Start it with the data left as it is. If that is gone for good, make a new cluster with \
             `daybook restore`.",
        ))
    } else if !absent.is_empty() && confirmed < majority {
        let running = all - absent.len();
        let wrong = if running < majority {
            format!("Writes are stopped: {running} of {all} log replicas run, and {majority} must.")
        } else {
            format!(
                "Writes are stopped: only {confirmed} of the running log replicas can vouch for \
                 their disks. The others' machines restarted, or their data changed, or their disks \
                 were full or hung, so all {all} must take part."
            )
        };
        let remedy = format!(
            "Start {} with the data left as it is.{} If a disk is gone for good, start that replica \
             with an empty folder, or use `daybook member replace NAME ADDRESS --disk-is-lost`. Do \
             that only for a disk that is really lost: it may hold the last copy of an \
             acknowledged write.",
            list(&absent),
            excuse::offer(survey)
        );
        Some(advice(wrong, remedy))
    } else if survey.leader().is_some() {
        None
    } else if blank >= majority {
        Some(advice(
            format!(
                "Writes are stopped: {blank} of {all} log replicas have empty disks, or only what \
                 their bundles hold."
            ),
            "Run `daybook backup` at once, before another machine reboots: it saves what the others \
             know to be committed. Then put the data folders back, or make a new cluster with \
             `daybook restore`. Keep the projections' data: it shows what had been acknowledged.",
        ))
    } else if !mending.is_empty() && confirmed < majority {
        Some(advice(
            format!(
                "Writes are stopped: some entries could not be read at the start on {}.",
                list(&mending)
            ),
            "If this lasts, check each disk and restart its replica with the data left as it is. \
             The error may have passed, and one good copy of each entry is enough.",
        ))
    } else if let Some(advice) = excuse::cut_off(survey) {
        Some(advice)
    } else {
        Some(advice(
            "Writes are waiting: the log replicas have no leader.",
            "An election takes a second or two. If this lasts, check the network between them.",
        ))
    }
}

fn rival_lists(survey: &Survey) -> Option<Advice> {
    // An older build does not say which list it has.
    let processes =
        || survey.nodes.iter().flat_map(|node| &node.process).filter(|it| !it.roster.is_empty());
    let has_rival = |one: &Process| {
        one.has_rival_roster
            || processes().any(|it| it.generation == one.generation && it.roster != one.roster)
    };
    processes().any(has_rival).then(|| {
        advice(
            "The nodes go by different lists of members, made by two copies of the operator's folder.",
            "Run `daybook member join`. Until then, a key that either list revokes is refused.",
        )
    })
}

fn entry_times(survey: &Survey) -> Option<Advice> {
    let (node, problem) =
        survey.logs().find_map(|(node, log)| Some((node, log.clock_problem.as_ref()?)))?;
    Some(advice(
        format!("{}: {problem}.", node.name),
        "Set every log replica's clock by NTP, and start any that is down. No write is lost.",
    ))
}

fn wrong_tree(node: &Report) -> Option<Advice> {
    let (name, tree) = (node.name, node.log()?.tree?);
    let wrong_size = tree.wrong_size?;
    let mending = match tree.size < wrong_size {
        true => format!("It is making the tree again, and is at position {}", tree.size),
        false => "It has made the tree again".into(),
    };
    Some(advice(
        format!("{name}'s Merkle tree was wrong by position {wrong_size}. {mending}."),
        "Nothing false was signed. Test that machine's memory. A restart clears this notice.",
    ))
}

/// With no other projection serving, "could not compare" is shown but adds nothing to do.
fn comparison(node: &Report, survey: &Survey) -> Option<Advice> {
    let name = node.name;
    let is_full = |node: &Report| node.projection().is_some_and(|it| it.cache.is_none());
    let serving = names(survey, |node| node.is_serving() && is_full(node)).len();
    match node.projection().filter(|_| node.is_serving())?.comparison.as_ref()? {
        Finding::Disputed { position } => Some(advice(
            format!("{name}'s rows and a peer's differ at position {position}."),
            "Both are checking theirs against the log, and the one that is wrong will stop.",
        )),
        Finding::Behind { position } => Some(advice(
            format!(
                "{name}'s rows after position {position} have waited over a minute to be compared."
            ),
            "Until they are, they are unchecked. If this outlasts the load, raise compare_percent.",
        )),
        Finding::Unable { reason } if serving > 1 => Some(advice(
            format!("{name} could not compare its rows with a peer's: {reason}."),
            "Until it can, they are unchecked. Check the network between the projections.",
        )),
        _ => None,
    }
}

/// What one running node says of itself.
fn condition(node: &Report, survey: &Survey) -> Option<Advice> {
    let name = node.name;
    let commit = survey.commit_position().unwrap_or(0);
    let problem = node.problem.as_deref().filter(|_| node.state != NodeState::Down);
    if node.state == NodeState::Failed {
        return Some(advice(
            format!("{name} has stopped answering: {}.", problem.unwrap_or("it has failed")),
            "Its data is kept as evidence. Stop it, move its data folder aside, and check that \
             folder and a log replica's with `daybook verify`. If the log is sound, copy its \
             read-log-* files, which hold records of reads, into a new data folder. Then start it \
             again and it refills itself.",
        ));
    }
    if let Some(problem) = problem {
        let remedy = match name.is_log() && survey.logs().count() == 1 {
            true => "Check its disk. It has the only copy of the log, so damage needs a backup.",
            false => "Check its disk. No write is lost.",
        };
        return Some(advice(format!("{name}: {problem}."), remedy));
    }
    let recovering = node.state == NodeState::Recovering;
    let wait = "Nothing, as long as the figure rises.";
    match (node.log(), node.projection()) {
        (_, Some(_)) if recovering && node.process.iter().any(|it| it.is_stopping) => Some(advice(
            format!("{name} is stopping, and takes no new clients."),
            "Nothing. It ends once its clients have finished.",
        )),
        (Some(log), _) if recovering && survey.leader().is_some() => Some(advice(
            format!(
                "{name} is catching up, at position {} of {commit}, and does not count yet.",
                log.last_position?
            ),
            format!("{wait} Stop no other log replica until it is serving."),
        )),
        // `expiry` says it.
        _ if node.process.iter().any(Process::has_expired_certificate) => None,
        (Some(log), _) if node.is_serving() && survey.leader().is_some() => {
            hindrance(name, log, commit).or_else(|| unsoundness(node, survey))
        }
        (_, Some(projection)) if node.state == NodeState::Unavailable => Some(advice(
            format!(
                "{name} has not been level with the log for {} s, and refuses clients.",
                projection.staleness_ms? / 1000
            ),
            "If the log takes writes, check its network to the log replicas, its processor and its disk.",
        )),
        (_, Some(projection)) if projection.sheds_clients => Some(advice(
            format!("{name} cannot answer in time, and sends its clients to other projections."),
            "Check its disk, its processor and its network. It takes clients again by itself.",
        )),
        // Level with the log, and yet not serving: the cluster's version is still to be raised.
        (_, Some(projection)) if recovering && projection.applied_position.is_some() => {
            survey.leader().map(|_| advice(
                format!("{name} is upgrading the cluster, and refuses clients until it is done."),
                "Wait. It may have to read the log from the start, and its log lines say how far it \
                 has got. A restart begins that again.",
            ))
        }
        (_, Some(projection)) if recovering && survey.leader().is_some() => {
            let progress = match &projection.rebuild {
                Some(copy) => format!(
                    "is copying {}'s files: {} of {} MiB{}",
                    copy.donor,
                    copy.copied_bytes >> 20,
                    copy.total_bytes >> 20,
                    copy.seconds_left
                        .map_or(String::new(), |left| format!(", about {left} s left")),
                ),
                None => format!("is at position {} of {commit}", projection.replayed_position?),
            };
            Some(advice(format!("{name} {progress}, and refuses clients until it is done."), wait))
        }
        (_, Some(projection)) if survey.leader().is_some() => {
            let behind = projection.staleness_ms.filter(|&ms| ms > LAGGING_MS)? / 1000;
            Some(advice(
                format!("{name} is {behind} s behind the log."),
                "Check its processor, its disk and its network to the log replicas.",
            ))
        }
        _ => None,
    }
}

/// What keeps a serving log replica from doing its share.
fn hindrance(name: Peer, log: &LogReport, commit: u64) -> Option<Advice> {
    let behind = commit.saturating_sub(log.last_position?);
    let wrong = match log.quorum_round_trip_us {
        _ if log.slow_disk => format!("{name}'s disk has lately taken seconds over one write."),
        None => format!("{name} runs, but hears too few of the other log replicas for a quorum."),
        Some(micros) if log.slow => {
            format!("{name} is slow: its round trips to the others take {} ms.", micros / 1000)
        }
        // Reports are taken a moment apart, and a busy log grows meanwhile.
        Some(_) if behind > MANY_ENTRIES * 5 => format!("{name} is {behind} entries behind."),
        Some(_) => return None,
    };
    Some(advice(wrong, "Check its network, its processor and its disk. No write is lost."))
}

fn unsoundness(node: &Report, survey: &Survey) -> Option<Advice> {
    if node.log().is_some_and(|log| log.doubted_witness) {
        return Some(advice(
            format!("{} may have lost records of reads that the log still lacks.", node.name),
            format!(
                "A projection commits them from the other log replicas within seconds. If this \
                 lasts, start every log replica and a projection, and check this one's disk.{} Stop \
                 no other log replica until `daybook status --wait` passes.",
                excuse::offer_for_records(survey)
            ),
        ));
    }
    let wrong = format!("{} runs, but the leader cannot count on it to commit.", node.name);
    let remedy = "If this lasts, check its network and its disk, and that it has its newest \
                  bundle. Stop no other log replica until `daybook status --wait` passes.";
    (!survey.is_sound(node) && !is_older_build(node)).then(|| advice(wrong, remedy))
}

fn down(survey: &Survey) -> Option<Advice> {
    let down = names(survey, |node| node.state == NodeState::Down);
    let first = *down.first()?;
    let counting = survey.logs().filter(|(node, log)| is_running(node) && log.confirmed).count();
    let margin = match counting.checked_sub(survey.logs().count() / 2 + 1) {
        Some(0) if first.is_log() => " Writes stop if one more log replica does.",
        _ => "",
    };
    // After a false excuse, a replica that returns may discard the only copy without a word.
    let if_forked = match first.is_log() && survey.leader().is_some() {
        true => {
            " If a log replica was excused, copy its folder first. If one exits, saying that the \
             leader's log differs from its own, keep its folder. Either may have the only copy of \
             some writes."
        }
        false => "",
    };
    Some(advice(
        format!("{} {} down.{margin}", list(&down), if down.len() == 1 { "is" } else { "are" }),
        format!("Start each again, as in `{}`.{if_forked}", start_command(first)),
    ))
}

pub fn start_command(node: Peer) -> String {
    format!("daybook node --config cluster.toml --name {node}")
}

/// Connections that are missing between two running nodes, told from the dialler's side.
fn links(name: Peer, process: &Process, survey: &Survey) -> Vec<Advice> {
    let mut found = Vec::new();
    for (peer, reason) in &process.refusals {
        found.push(advice(
            format!("{name} cannot connect to {peer}: {reason}."),
            "Give both the same version, and files from this cluster's bundles.",
        ));
    }
    let mut cut_off = process.unreachable.clone();
    cut_off.retain(|peer| *peer < name && !process.refusals.contains_key(peer));
    cut_off.retain(|peer| survey.node(*peer).is_some_and(|peer| peer.process.is_some()));
    if !cut_off.is_empty() {
        found.push(advice(
            format!("{name} runs, but cannot reach {}.", list(&cut_off)),
            "If it has not just started, check the network and firewalls between them.",
        ));
    }
    found
}

fn store_aside(node: &Report) -> Option<Advice> {
    node.projection()?.has_store_aside.then(|| {
        advice(
            format!("{} has set aside a store that it could not compare with the log.", node.name),
            "Check its disk. Unless the log has lost writes that only that store may hold, delete \
             the files in its folder whose names end in .aside. It need not be stopped.",
        )
    })
}

fn stuck_files(node: &Report) -> Option<Advice> {
    let files = &node.process.as_ref()?.stuck_files;
    (!files.is_empty()).then(|| {
        advice(
            format!(
                "{} does without files that its disk cannot remove: {}.",
                node.name,
                files.join(", ")
            ),
            "Stop it and check its file system. Then delete just those files, and keep any whose \
             names end in .stuck or .again.",
        )
    })
}

/// What will go wrong later.
fn upkeep(survey: &Survey, generation: u64) -> Vec<Advice> {
    let mut clocks: Vec<_> =
        survey.nodes.iter().flat_map(|n| &n.process).map(|p| p.clock).collect();
    clocks.sort_unstable();
    let now = clocks[clocks.len() / 2];
    let having = |test: &dyn Fn(&Process) -> bool| {
        names(survey, |node| node.process.as_ref().is_some_and(test))
    };
    let checks = [
        (
            having(&|p| p.disk_free_bytes < LOW_DISK_BYTES.min(p.disk_total_bytes / 10)),
            "Little disk space is left on",
            "Free some or enlarge the disk. A full node stops writing, and loses nothing.",
        ),
        (
            having(&|p| {
                p.certificate_expires < now + RENEW_WITHIN_SECONDS && !p.has_expired_certificate()
            }),
            "A certificate expires within 30 days on",
            "Run `daybook renew`. No node needs to stop.",
        ),
        (
            having(&|p| {
                p.clients_certificate_expires.is_some_and(|it| it < now + RENEW_WITHIN_SECONDS)
            }),
            "The certificate for clients has expired, or does within 30 days, on",
            "Replace the files that [clients] names in its cluster.toml. No node needs to stop.",
        ),
        (
            having(&|p| p.has_unused_clients_certificate),
            "The files that [clients] names cannot be used, so an earlier certificate is shown on",
            "The node's log says why. Mend them before it restarts, since it may then not start.",
        ),
        (
            names(survey, |node| {
                survey.logs().any(|(_, log)| log.leader && log.wrong_clocks.contains(&node.name))
            }),
            "The clock is too far from the other log replicas' to help date entries on",
            "Set it by NTP, before you stop another log replica. Writes need a majority of clocks that agree.",
        ),
        (
            having(&|p| p.clock.abs_diff(now) > CLOCK_SKEW_SECONDS),
            "The clock is more than 30 s from the others' on",
            "Set it by NTP. Entries take their time from a majority of the log replicas' clocks.",
        ),
        (
            having(&|p| p.generation < generation),
            "The list of members is out of date on",
            "It spreads from any node that has it. If none does, run the last `daybook member` \
             command again, or copy this cluster.toml over theirs.",
        ),
        (
            having(&|p| p.generation > generation),
            "This cluster.toml is older than the one on",
            "Copy that node's cluster.toml here. The operator's own is older too, if a \
             `daybook member` command was interrupted.",
        ),
        (
            names(survey, |node| is_running(node) && node.log().is_some_and(|l| !l.keeps_marker)),
            "A restart of the process will count as a lost disk on",
            "If its marker was deleted, restart one replica at a time, waiting for each to serve. \
             Otherwise give it a folder on tmpfs with `--marker-dir`; its log says what is in the way.",
        ),
    ];
    let failing = checks.into_iter().filter(|(nodes, ..)| !nodes.is_empty());
    failing
        .map(|(nodes, what, remedy)| advice(format!("{what} {}.", list(&nodes)), remedy))
        .collect()
}

#[cfg(test)]
mod tests;
