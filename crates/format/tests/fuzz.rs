//! Mangled entries, batches and rows.

use daybook_format::{
    Batch, BatchBuilder, Body, ClusterId, Entry, Header, Incarnation, KeyHash, Kind, Label,
    LinkName, Op, Position, Proposal, Proposals, Reads, Rebase, Step, Term, Timestamp, Tip, Write,
    key, row,
};
use daybook_fuzz::{mangle, mangle_message, with_seeds};
use rand::seq::IndexedRandom;

fn image() -> Vec<u8> {
    let mut image = Vec::new();
    row::put_integer(&mut image, 300);
    row::put_cell(&mut image, None);
    row::put_cell(&mut image, Some(b"warfarin"));
    image
}

/// One of each kind, from position 1.
fn entries() -> Vec<Vec<u8>> {
    let kinds = [
        Kind::Genesis { cluster: ClusterId([7; 16]), incarnations: vec![Incarnation(1); 3] },
        Kind::Incarnations(vec![None, Some(Incarnation(2))]),
        Kind::Link(LinkName { process: 9, count: 1 }),
        Kind::Transaction { link: Position::new(3), sequence: 200 },
        Kind::Mark,
    ];
    let (label, value) = (Label { actor: "zoë", request_id: "r1", reason: "typo" }, &image());
    let writes = [(Op::Insert, b"\0\0\0\x09a"), (Op::Delete, b"\0\0\0\x09b")];
    let encode = |(position, kind)| {
        let (position, mut entry) = (Position::new(position), Vec::new());
        Header { position, term: Term(1), time: Timestamp(5), kind }.encode(&mut entry);
        Body::encode(label, writes.map(|(op, key)| Write { op, key, value }), &mut entry);
        entry
    };
    (1..).zip(kinds).map(encode).collect()
}

#[test]
fn a_mangled_entry_is_refused_or_is_a_sound_entry() {
    let (entries, mut refused) = (entries(), 0);
    with_seeds(50_000, |random| {
        let sound = entries.choose(random).unwrap();
        let bytes = mangle(random, sound);
        let Ok(entry) = Entry::decode(&bytes) else { return refused += 1 };
        let (writes, mut again) = (entry.body.writes().collect::<Vec<_>>(), Vec::new());
        assert!(writes.is_sorted_by(|a, b| a.key < b.key));
        entry.header.encode(&mut again);
        Body::encode(entry.body.label, writes.clone(), &mut again);
        let again = Entry::decode(&again).unwrap();
        assert_eq!((&again.header, again.body.label), (&entry.header, entry.body.label));
        assert!(again.body.writes().eq(writes));
    });
    assert!(refused > 0);
}

#[test]
fn a_mangled_batch_has_another_chain_or_the_same_entries() {
    let (entries, mut builder) = (entries(), BatchBuilder::default());
    entries.iter().for_each(|entry| builder.push(entry));
    let sound = builder.finish();
    let tip = sound.chain(Tip::ORIGIN).unwrap();
    with_seeds(20_000, |random| {
        let batch = Batch::new(mangle(random, sound.bytes()).into());
        assert!(batch.chain(Tip::ORIGIN) != Ok(tip) || batch.entries().eq(sound.entries()));
    });
}

#[test]
fn a_mangled_rebase_or_row_gives_a_conflict_or_a_sound_row() {
    let steps = vec![
        Step::Add { column: 0, delta: 1, min: 0, max: i64::MAX },
        Step::Expect { column: 1, cell: None },
        Step::Set { column: 2 },
    ];
    let (rebase, sound) = (Rebase { write: 0, steps }, image());
    with_seeds(50_000, |random| {
        let (other, row) = (mangle_message(random, &rebase), mangle(random, &sound));
        let images = [
            other.and_then(|other| other.apply(&sound, &sound)),
            rebase.apply(&row, &sound),
            rebase.apply(&sound, &row),
        ];
        for image in images.into_iter().flatten() {
            assert_eq!(row::cells(&image).collect::<Result<Vec<_>, _>>().unwrap().len(), 3);
        }
    });
}

#[test]
fn mangled_proposals_are_lost_or_malformed_or_sound() {
    let (key, value, mut body) = (&b"\0\0\0\x09a"[..], &image(), Vec::new());
    Body::encode(Label::default(), [Write { op: Op::Update, key, value }], &mut body);
    let reads = Reads { keys: vec![KeyHash::of(b"b")], live: vec![key.into()], ..Reads::default() };
    let rebases = vec![Rebase { write: 0, steps: vec![Step::Set { column: 2 }] }];
    let (snapshot, place, body) = (Position::new(7), Some(u64::MAX), body.into());
    let proposal = Proposal { sequence: 300, snapshot, place, reads, rebases, body };
    let sound = Proposals::of([&proposal; 2]);
    let second = sound.iter().nth(1).unwrap();
    assert_eq!((second.sequence, second.snapshot, second.place), (300, snapshot, place));
    assert_eq!((second.keys, second.body), (&proposal.reads.keys[..], &proposal.body[..]));
    assert_eq!(second.other_reads.unwrap().live, [key]);
    assert_eq!(second.rebase(&second.rebases[0]).as_ref(), proposal.rebases.first());
    with_seeds(50_000, |random| {
        let Some(mangled) = mangle_message(random, &sound) else { return };
        for it in mangled.iter().filter(|it| !it.is_malformed) {
            let writes: Vec<_> = Body::decode(it.body).unwrap().writes().collect();
            assert!(it.writes.iter().map(|at| at.key(it.body)).eq(writes.iter().map(|it| it.key)));
            assert!(it.rebases.iter().all(|at| writes[at.write as usize].op == Op::Update));
        }
    });
}

#[test]
fn a_body_that_no_projection_could_apply_does_not_decode() {
    let decodes = |key, value| {
        let mut body = Vec::new();
        Body::encode(Label::default(), [Write { op: Op::Insert, key, value }], &mut body);
        Body::decode(&body).is_ok()
    };
    assert!(decodes(key::HORIZON, &[0; 8]) && !decodes(key::HORIZON, &[0; 7]));
    assert!(decodes(b"\xff\xff\xff\xfea", &[]) && !decodes(b"\xff\xff\xff\xffa", &[]));
}
