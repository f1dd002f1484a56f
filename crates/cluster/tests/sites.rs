//! A roster's sites, as they are signed, sent and joined.

use daybook_cluster::{Authority, Config, Home, Layout, Member, Peer, Roster, Site, frame};
use serde::Serialize;
use tempfile::TempDir;

fn found(logs: usize, sites: &str) -> (TempDir, Authority, Config) {
    let folder = tempfile::tempdir().unwrap();
    let home = Home::in_folder(folder.path()).unwrap();
    let sites = Vec::from_iter(sites.split_whitespace().map(site));
    let layout = Layout::loopback(logs, 4, 7400).unwrap().spread_over(&sites);
    let config = Authority::found(&home, &layout, None).unwrap();
    (folder, Authority::open(&home, config.cluster).unwrap(), config)
}

fn site(name: &str) -> Site {
    name.parse().unwrap()
}

fn peer(name: &str) -> Peer {
    name.parse().unwrap()
}

/// Each member's site, in order.
fn labels(roster: &Roster) -> String {
    let label = |it: &Member| roster.sites.of(it.name).map_or("-".into(), Site::to_string);
    roster.node.iter().map(label).collect()
}

fn sent(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).unwrap()
}

#[test]
fn log_replicas_are_dealt_out_in_blocks_and_projections_in_turn() {
    for (logs, expected) in [(1, "eenwe"), (3, "enwenwe"), (5, "eennwenwe"), (7, "eeennwwenwe")] {
        assert_eq!(labels(&found(logs, "e n w").2.roster), expected);
    }
}

#[test]
fn a_roster_without_sites_is_signed_sent_and_saved_as_before() {
    let (_folder, _, config) = found(3, "");
    let Roster { generation, signature, node, retired, .. } = &config.roster;
    assert_eq!(sent(&config.roster), sent(&(generation, hex::encode(signature), node, retired)));
    let signed = sent(&("daybook roster 1", config.cluster, generation, node, retired));
    assert!(config.operator_key.verifies(&signed, signature));
    assert!(!config.to_text().contains("sites"));
}

#[test]
fn sites_cross_the_network_and_cannot_be_changed_without_the_operator() {
    let (_folder, authority, Config { cluster, operator_key, mut roster, .. }) = found(3, "e n w");
    roster.sites.preferred = vec![site("n"), site("e")];
    authority.seal(&mut roster).unwrap();
    let plain = Roster { sites: Default::default(), ..roster.clone() };
    let lists = vec![roster.clone(), plain.clone(), roster.clone()];
    assert_eq!(frame::decode::<Vec<Roster>>(&sent(&lists)).unwrap(), lists);

    let (mut moved, mut reordered) = (roster.clone(), roster.clone());
    moved.sites.set(peer("proj1"), Some(site("w")));
    reordered.sites.preferred.reverse();
    let sealed = [roster, plain, moved, reordered].map(|it| it.is_sealed_by(cluster, operator_key));
    assert_eq!(sealed, [true, false, false, false]);
}

#[test]
fn a_label_leaves_with_its_node_and_a_preference_with_the_last_replica_of_its_site() {
    let (_folder, authority, Config { mut roster, .. }) = found(3, "e n w");
    roster.sites.preferred = vec![site("w"), site("e")];
    roster.retire(peer("proj2"));
    roster.sites.set(peer("log3"), Some(site("s")));
    authority.seal(&mut roster).unwrap();
    assert_eq!((roster.sites.node.len(), roster.sites.preferred), (6, vec![site("e")]));
}

#[test]
fn a_joined_list_labels_each_machine_as_the_list_that_it_came_from() {
    let (_folder, authority, Config { roster, .. }) = found(3, "e n w");
    let (mut ours, mut rival) = (roster.clone(), roster);
    ours.sites.set(peer("proj1"), Some(site("x")));
    rival.admit(authority.enrol(peer("log3"), "new:1".parse().unwrap()).unwrap());
    rival.sites.set(peer("log3"), Some(site("y")));
    rival.sites.preferred = vec![site("y")];
    ours.join(&rival);
    assert_eq!((labels(&ours), ours.sites.preferred), ("enyxnwe".into(), vec![site("y")]));
}
