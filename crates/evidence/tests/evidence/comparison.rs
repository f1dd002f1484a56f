use std::time::Duration;

use daybook_evidence::compare::{Comparer, Finding, Message, Place, Surroundings};
use daybook_format::{Position, ProjectionId, Time};
use daybook_proof::Entries;
use daybook_store::{Options, Store};

use crate::blocks::with_blocks;
use crate::forge::{History, at, row_forgeries, row_key, settle};

/// Projections on one virtual clock. One that is found wrong stops serving.
pub struct Peers {
    now: Time,
    log: Box<dyn Entries>,
    stores: Vec<Store>,
    comparers: Vec<Comparer>,
    is_connected: bool,
    may_pass: bool,
    /// What each claims as durable, if not all that it has.
    durable: Option<Position>,
    /// Their horizon, if it is above the stores' own.
    horizon: Option<Position>,
}

impl Peers {
    /// Each is flushed and merged differently.
    fn new(truth: &History, held: &[&History]) -> Self {
        let store = |(index, history): (usize, &&History)| {
            let (store, _) = history.store(truth, 97 + 211 * index, Options::default());
            if index % 2 == 0 {
                settle(&store);
            }
            store
        };
        Self::of(held.iter().enumerate().map(store).collect(), truth.log())
    }

    pub fn of(stores: Vec<Store>, log: impl Entries + 'static) -> Self {
        let comparers = (0..stores.len() as u64).map(Comparer::new).collect();
        Self {
            now: Time::default(),
            log: Box::new(log),
            stores,
            comparers,
            is_connected: true,
            may_pass: true,
            durable: None,
            horizon: None,
        }
    }

    fn findings(&self) -> Vec<Finding> {
        self.comparers.iter().map(|comparer| comparer.finding(self.now)).collect()
    }

    fn act(&mut self, me: usize, heard: Option<(usize, Message)>) {
        let (view, id) = (self.stores[me].view(), |index| ProjectionId(index as u16));
        let view = self.horizon.map_or(view.clone(), |it| view.with_horizon(it).unwrap());
        let peers: Vec<_> = (0..self.stores.len()).filter(|&other| other != me).map(id).collect();
        let is_serving = !matches!(self.findings()[me], Finding::Wrong { .. });
        let (now, durable) = (self.now, self.durable.unwrap_or(self.stores[me].durable().position));
        let around = Surroundings {
            now,
            view: is_serving.then_some(&view),
            durable,
            peers: &peers,
            log: &*self.log,
            may_pass: self.may_pass,
        };
        match heard {
            Some((from, message)) => self.comparers[me].hear(&around, id(from), message),
            None => self.comparers[me].step(&around),
        }
        for (to, message) in std::mem::take(&mut self.comparers[me].outbox) {
            if self.is_connected {
                self.act(to.index(), Some((me, message)));
            }
        }
    }

    pub fn run(&mut self, seconds: u64) -> Vec<Finding> {
        for _ in 0..seconds * 4 {
            self.now = self.now + Duration::from_millis(250);
            (0..self.stores.len()).for_each(|me| self.act(me, None));
        }
        self.findings()
    }
}

#[test]
fn stores_at_different_stages_of_cleanup_agree_on_every_item_once_a_pass() {
    // Slices end in the middle of a key's versions, and among the stamps.
    let truth = History::new(30_000, 3, 100).with_horizon(9000);
    let mut peers = Peers::new(&truth, &[&truth, &truth]);
    assert_eq!(peers.findings(), [Finding::default(), Finding::default()]);
    let mut items_at_pass = Vec::new();
    while items_at_pass.len() < 2 {
        peers.run(1);
        if peers.comparers[0].passes > items_at_pass.len() as u64 {
            items_at_pass.push(peers.comparers[0].items);
        }
    }
    assert_eq!(items_at_pass[1] - items_at_pass[0], 3 + 21_001 + 30_001);
    assert_eq!(peers.findings(), vec![Finding::Agreed { position: at(30_001) }; 2]);
}

#[test]
fn the_log_puts_the_wrong_one_out_of_service_even_if_it_is_the_majority() {
    let truth = History::new(600, 100, 10).with_horizon(250);
    for (forged, position) in row_forgeries(&truth) {
        let (agreed, wrong) =
            (Finding::Agreed { position: at(601) }, Finding::Wrong { position: at(position) });
        let findings = Peers::new(&truth, &[&truth, &forged, &truth]).run(30);
        assert_eq!(findings, [agreed.clone(), wrong.clone(), agreed]);

        let findings = Peers::new(&truth, &[&forged, &forged, &truth]).run(60);
        assert_eq!(findings[..2], [wrong.clone(), wrong]);
        assert!(matches!(findings[2], Finding::Unable { .. }), "{findings:?}");
    }
}

#[test]
fn a_false_accusation_changes_nothing() {
    let truth = History::new(600, 100, 10).with_horizon(250);
    let mut peers = Peers::new(&truth, &[&truth, &truth]);
    for position in [0, 7, 33, 233, 250, 333, 334, 590, 601, 9999] {
        let places =
            [33, 90, 777].map(|row| Place::Version { key: row_key(row), position: at(position) });
        for place in places.into_iter().chain([Place::Stamp(at(position))]) {
            peers.act(0, Some((1, Message::Dispute { place, horizon: at(250) })));
            peers.run(3);
        }
    }
    assert_eq!(peers.run(20), vec![Finding::Agreed { position: at(601) }; 2]);
}

#[test]
fn could_not_compare_is_never_a_pass() {
    let truth = History::new(600, 100, 10);
    let unable = |reason: &str| Finding::Unable { reason: reason.into() };
    assert_eq!(Peers::new(&truth, &[&truth]).run(10), [unable("no other projection is in reach")]);

    let behind = truth.edited(|deeds| deeds.truncate(300));
    let findings = Peers::new(&truth, &[&truth, &behind]).run(10);
    assert!(
        matches!(&findings[0], Finding::Unable { reason } if reason.starts_with("proj2 cannot"))
    );

    let mut peers = Peers::new(&truth, &[&truth, &truth]);
    assert_eq!(peers.run(5)[0], Finding::Agreed { position: at(600) });
    peers.is_connected = false;
    assert_eq!(peers.run(30)[0], unable("proj2 did not answer"));
    peers.is_connected = true;
    assert_eq!(peers.run(60)[0], Finding::Agreed { position: at(600) });
}

/// 100,000 old entries of a kilobyte, which a pass needs half a minute for, and then 3,000 that
/// come 100 a second.
fn long_history() -> History {
    let mut history = History::new(103_000, 50_000, 1000);
    history.0.iter_mut().for_each(|deed| deed.time *= 1000);
    history
}

/// Lets the new entries become durable at their own rate, and returns the findings each second.
fn follow(peers: &mut Peers) -> Vec<Vec<Finding>> {
    let second = |second: u64| {
        peers.durable = Some(at(100_000 + 100 * second.min(30)));
        peers.run(1)
    };
    (0..=40).map(second).collect()
}

#[test]
fn new_entries_are_compared_within_seconds_however_long_a_pass_takes() {
    let truth = long_history();
    let mut peers = Peers::new(&truth, &[&truth, &truth]);
    let findings = follow(&mut peers);
    let mut seconds = (0..).zip(&findings).filter_map(|(second, all)| match all[0] {
        Finding::Comparing { since, position } => Some((second, since, position)),
        _ => None,
    });
    assert!(seconds.clone().count() > 20, "the pass was too quick to show anything");
    assert!(seconds.all(|(second, since, position): (u64, _, _)| {
        since == at(100_000) && position.get() + 800 >= 100_000 + 100 * second.min(30)
    }));
    assert_eq!(peers.run(60), vec![Finding::Agreed { position: at(103_000) }; 2]);

    let forged = truth.edited(|deeds| deeds[100_549].writes[0].2[0] = b'!');
    let findings = follow(&mut Peers::new(&truth, &[&truth, &forged]));
    assert_eq!(findings[15][1], Finding::Wrong { position: at(100_550) });
}

#[test]
fn projections_that_are_behind_by_different_times_cut_the_same_slices() {
    let truth = long_history();
    let mut peers = Peers::new(&truth, &[&truth, &truth]);
    (peers.durable, peers.may_pass) = (Some(at(100_000)), false);
    peers.run(1);
    let [early, late] = [(0, 101_000), (1, 103_000)].map(|(me, durable)| {
        peers.durable = Some(at(durable));
        let mut reached = Vec::new();
        for _ in 0..10 {
            peers.act(me, None);
            let Finding::Comparing { position, .. } = peers.findings()[me] else { panic!() };
            reached.push(position.get() - 100_000);
        }
        reached.dedup();
        reached
    });
    assert_eq!(early, [399, 799]);
    assert_eq!(late, [399, 799, 1199, 1599, 1999, 2399, 2799]);
}

#[test]
fn a_backlog_keeps_its_age_until_it_has_been_compared() {
    let truth = long_history();
    let mut peers = Peers::new(&truth, &[&truth, &truth]);
    (peers.durable, peers.may_pass) = (Some(at(100_000)), false);
    peers.run(1);
    (peers.durable, peers.now) = (None, peers.now + Duration::from_secs(30));
    let ages = [(); 3].map(|()| {
        peers.act(0, None);
        peers.comparers[0].uncompared_for(peers.now).as_secs()
    });
    assert_eq!(ages, [24, 20, 16]);
}

#[test]
fn a_pass_that_is_held_back_holds_up_no_new_entry_and_goes_on_later() {
    let truth = History::new(600, 100, 10);
    let mut peers = Peers::new(&truth, &[&truth, &truth]);
    (peers.durable, peers.may_pass) = (Some(at(300)), false);
    peers.run(1);
    peers.durable = None;
    assert_eq!(peers.run(10)[0], Finding::Comparing { since: at(300), position: at(600) });
    peers.may_pass = true;
    assert_eq!(peers.run(5)[0], Finding::Agreed { position: at(600) });
}

#[test]
fn entries_that_wait_for_over_a_minute_are_reported() {
    let truth = History::new(600, 100, 10);
    let mut peers = Peers::new(&truth, &[&truth, &truth]);
    peers.durable = Some(at(300));
    assert_eq!(peers.run(5)[0], Finding::Agreed { position: at(300) });
    // Its thread gets no time.
    (peers.durable, peers.now) = (None, peers.now + Duration::from_secs(61));
    assert_eq!(peers.findings()[0], Finding::Behind { position: at(300) });
    assert_eq!(peers.run(2)[0], Finding::Agreed { position: at(600) });
}

#[test]
fn a_horizon_that_keeps_overtaking_a_backlog_does_not_hold_up_new_entries() {
    let truth = long_history();
    let mut peers = Peers::new(&truth, &[&truth, &truth]);
    peers.durable = Some(at(10_000));
    peers.run(1);
    for second in 1..=20 {
        peers.horizon = Some(at(10_000 + 100 * second));
        peers.durable = Some(at(100_000 + 100 * second));
        peers.run(1);
    }
    let finding = &peers.findings()[0];
    assert!(
        matches!(finding, Finding::Comparing { position, .. } if *position > at(101_000)),
        "{finding:?}"
    );
}

#[test]
fn stores_agree_whether_or_not_old_reads_have_left_and_a_kept_one_is_still_compared() {
    let truth = with_blocks(400);
    let agreed = Finding::Agreed { position: at(truth.0.len() as u64) };
    assert_eq!(Peers::new(&truth, &[&truth, &truth]).run(30), [agreed.clone(), agreed.clone()]);

    let last = truth.0.iter().rposition(|deed| deed.writes.len() == 1).unwrap();
    let forged = truth.edited(|deeds| deeds[last].writes.clear());
    let findings = Peers::new(&truth, &[&truth, &forged, &truth]).run(30);
    assert_eq!(
        findings,
        [agreed.clone(), Finding::Wrong { position: at(last as u64 + 1) }, agreed]
    );
}

#[test]
fn a_peer_that_has_let_more_reads_go_disputes_nothing() {
    let truth = with_blocks(400);
    let (start, tips) = (truth.edited(|deeds| deeds.truncate(100)), truth.tips());
    let mut peers = Peers::new(&truth, &[&start, &start]);
    for first in (100..truth.0.len()).step_by(80) {
        let end = truth.0.len().min(first + 80);
        for me in 0..2 {
            peers.stores[me].apply(&truth.batch(first..end), tips[end]).unwrap();
            peers.stores[me].flush().unwrap();
            settle(&peers.stores[me]);
            for finding in (0..10).flat_map(|_| peers.run(1)) {
                assert!(!matches!(finding, Finding::Wrong { .. } | Finding::Disputed { .. }));
            }
        }
    }
    assert_eq!(peers.run(60), vec![Finding::Agreed { position: at(truth.0.len() as u64) }; 2]);
}
