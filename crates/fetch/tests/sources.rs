//! A fetch of a growing log, from sources whose paths differ.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use daybook_fetch::{Block, Demand, EntryFetch, Found, Lender};
use daybook_format::pull::{Piece, WantedEntries};
use daybook_format::{LogId, Position, Time, Tip};

const ENTRY: &[u8] = &[7; 500_000];
const ENTRIES_AT_FIRST: u64 = 10;

/// Fetches a log that gains an entry each second, over paths of these bytes a second. The last is
/// the leader's. Returns the entries that it got from each, once it has all or `seconds` have passed.
fn fetch(rates: [f64; 3], seconds: u64) -> [u64; 3] {
    let sources = [0, 1, 2].map(LogId);
    let mut fetch = EntryFetch::new(1);
    let mut lenders: [Lender<(), WantedEntries>; 3] = Default::default();
    let mut paths: [VecDeque<(Time, Piece)>; 3] = Default::default();
    let (mut after, mut got) = (Position::ORIGIN, [0; 3]);
    for ms in 0..seconds * 1000 {
        let (now, last) = (Time(ms * 1000), Position::ORIGIN.plus(ENTRIES_AT_FIRST + ms / 1000));
        if after == last {
            break;
        }
        let demand = Demand { sources: &sources, least_rate: 0.0, has_room: true };
        fetch.advance(now, WantedEntries { after, last, hash: None }, demand);
        fetch.pulls().for_each(|(to, pull)| lenders[to.index()].hear(now, (), pull));
        for (at, (lender, path)) in lenders.iter_mut().zip(&mut paths).enumerate() {
            while let Some((loan, wanted)) = lender.next_read() {
                let (parcel, rest) = next_entry(wanted.after).parcel(wanted);
                lender.supply(loan, parcel, rest);
            }
            lender.send(now, |(), piece| {
                let free_at = path.back().map_or(now, |(due, _)| now.max(*due));
                let time = Duration::from_secs_f64(piece.bytes.len() as f64 / rates[at]);
                path.push_back((free_at + time, piece));
            });
            while let Some((_, piece)) = path.pop_front_if(|(due, _)| *due <= now) {
                let count = fetch.take(now, sources[at], piece).len() as u64;
                (after, got[at]) = (after.plus(count), got[at] + count);
            }
        }
    }
    got
}

fn next_entry(position: Position) -> Found {
    let [before, after] =
        [position, position.next()].map(|position| Tip { position, ..Tip::ORIGIN });
    Found::Blocks(vec![Block { before, bytes: Bytes::from_static(ENTRY), after }])
}

#[test]
fn a_source_that_loses_ground_is_left_for_another_follower() {
    for rate in [50e3, 200e3] {
        let [_, quick, leader] = fetch([rate, 1e8, 1e8], 15);
        assert!(quick >= ENTRIES_AT_FIRST && leader == 0, "{rate}: {quick}, {leader}");
    }
}

#[test]
fn a_source_that_gains_is_kept() {
    assert_eq!(fetch([1e6, 1e8, 1e8], 60)[1..], [0, 0]);
}

#[test]
fn trying_others_wastes_little_when_every_path_is_as_slow() {
    for rate in [50e3, 200e3] {
        let bytes = fetch([rate; 3], 300).iter().sum::<u64>() as usize * ENTRY.len();
        assert!(bytes as f64 > rate * 300.0 * 0.75, "{rate}: {bytes}");
    }
}

#[test]
fn a_stream_that_its_source_has_forgotten_is_opened_again_at_once() {
    let (mut fetch, mut lender) = (EntryFetch::new(1), Lender::<(), WantedEntries>::default());
    let wanted = WantedEntries { after: Position::ORIGIN, last: Position::new(1), hash: None };
    let mut openings = Vec::new();
    for ms in 0..150 {
        let now = Time(ms * 1000);
        if ms == 3 {
            lender = Lender::default();
        }
        fetch.advance(
            now,
            wanted,
            Demand { sources: &[LogId(0)], least_rate: 0.0, has_room: true },
        );
        fetch.pulls().for_each(|(_, pull)| lender.hear(now, (), pull));
        while let Some((loan, wanted)) = lender.next_read() {
            openings.push(ms);
            lender.supply(loan, next_entry(wanted.after).parcel(wanted).0, None);
        }
        let mut found = Vec::new();
        lender.send(now, |(), piece| found.extend(fetch.take(now, LogId(0), piece)));
        if !found.is_empty() {
            break;
        }
    }
    assert_eq!(openings, [0, 4]);
}
