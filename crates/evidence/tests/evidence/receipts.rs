//! `tests/examples` holds a real cluster's log, keys and receipts. They pin what a receipt means:
//! if one no longer reproduces, the change has broken every such receipt ever issued.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use daybook_catalog::{CatalogCache, SearchPath};
use daybook_disk::{RealDisk, SimDisk};
use daybook_evidence::receipt::{Question, Receipt, ReceiptError, Testimony};
use daybook_evidence::verify::{Against, check_log};
use daybook_evidence::{LogCopy, LogFolder, Replay};
use daybook_format::protocol::Stretch;
use daybook_format::{ClusterId, Position, ProjectionId};
use daybook_proof::{Checkpoint, Entries, EntriesError, Name, NoteKey, PublicKeys};
use daybook_query::{Context, Edition};
use serde_json::{Value, json};

use crate::forge::{History, at};

fn example(name: &str) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/examples").join(name)
}

fn keys() -> PublicKeys {
    fs::read_to_string(example("keys.txt")).unwrap().parse().unwrap()
}

fn log() -> LogFolder {
    LogFolder::open(Arc::new(RealDisk::read_only(example("log")).unwrap())).unwrap().unwrap()
}

fn receipt(name: &str) -> Receipt {
    Receipt::from_json(&fs::read_to_string(example("receipts").join(name)).unwrap()).unwrap()
}

fn reproduce(receipt: &Receipt) -> Result<(), ReceiptError> {
    receipt.reproduce(&log(), Arc::new(SimDisk::new(1))).map(drop)
}

#[test]
fn every_stored_receipt_verifies_and_is_reproduced_byte_for_byte() {
    let mut checkpoints = Vec::new();
    for file in fs::read_dir(example("receipts")).unwrap() {
        let name = file.unwrap().file_name().into_string().unwrap();
        let receipt = receipt(&name);
        checkpoints.push(receipt.verify(&keys(), 3).expect(&name).checkpoint);
        reproduce(&receipt).unwrap_or_else(|error| panic!("{name}: {error}"));
    }
    assert!(checkpoints.len() >= 10);
    check_log(&log(), Against { checkpoints: &checkpoints, other: None }).unwrap();
}

#[test]
fn an_edit_to_any_field_is_caught_and_named() {
    let (sound, other) = (json!(receipt("lookup.json")), json!(receipt("join.json")));
    let replaced = |field: &str, old: &str, new: &str| {
        json!(sound[field].as_str().unwrap().replacen(old, new, 1))
    };
    let edits = [
        ("/version", json!(2)),
        ("/role", json!("someone")),
        ("/statement", replaced("statement", "=", "<>")),
        ("/parameters/0", json!("88-4411")),
        ("/parameters/0", Value::Null),
        ("/parameters", json!([])),
        ("/position", other["position"].clone()),
        ("/time", other["time"].clone()),
        ("/horizon", json!(1)),
        ("/chain_hash", other["chain_hash"].clone()),
        ("/checkpoint", other["checkpoint"].clone()),
        ("/checkpoint", replaced("checkpoint", "\n", "\n1")),
        ("/answer/rows/0/1", json!("aspirin")),
        ("/answer/rows/0/1", Value::Null),
        ("/answer/rows", json!([])),
        ("/answer/columns/0/name", json!("other")),
        ("/answer/columns/0/type", json!("uuid")),
        ("/answer_digest", other["answer_digest"].clone()),
        ("/signed", replaced("signed", "position ", "position 1")),
        ("/signed", replaced("signed", "\n\n", "\n")),
        ("/signed", json!(sound["signed"].as_str().unwrap().replace("proj2", "proj1"))),
    ];
    let field_of = |pointer: &str| pointer.split('/').nth(1).unwrap().to_owned();
    for field in sound.as_object().unwrap().keys() {
        assert!(edits.iter().any(|(pointer, _)| field_of(pointer) == *field), "{field} is untried");
    }
    for (pointer, value) in edits {
        let mut edited = sound.clone();
        assert_ne!(std::mem::replace(edited.pointer_mut(pointer).unwrap(), value.clone()), value);
        let outcome = Receipt::from_json(&edited.to_string()).and_then(|it| it.verify(&keys(), 3));
        let error = outcome.expect_err(pointer).to_string();
        assert!(error.contains(&format!("`{}`", field_of(pointer))), "{pointer}: {error}");
    }
    let mut added = sound;
    added["remark"] = json!("approved");
    assert!(Receipt::from_json(&added.to_string()).unwrap_err().to_string().contains("`remark`"));
}

#[test]
fn one_signature_repeated_counts_once() {
    let mut receipt = receipt("lookup.json");
    let (text, signatures) = receipt.signed.rsplit_once("\n\n").unwrap();
    receipt.signed =
        format!("{text}\n\n{}", format!("{}\n", signatures.lines().next().unwrap()).repeat(3));
    let outcome = receipt.verify(&keys(), 2);
    assert!(matches!(outcome, Err(ReceiptError::TooFewSigners { found: 1, needed: 2 })));
}

/// As a projection with its own key would sign, after `lie` has been at its testimony.
fn testimony(true_one: &Receipt, signer: u16, lie: fn(&mut Testimony<'_>)) -> Receipt {
    let Replay { view, .. } =
        Replay::run(&log(), true_one.position, Arc::new(SimDisk::new(1))).unwrap();
    let (snapshot, question) = (view.latest(), &true_one.question());
    let catalog = CatalogCache::default().of(&snapshot).unwrap();
    let prepared = &question
        .prepare(&snapshot, (&catalog, SearchPath::PUBLIC), Edition::Interim, None)
        .unwrap();
    let answer = prepared.answer(&Context::new(&prepared.settings), None).unwrap();
    let (tip, checkpoint) = (view.tip(), true_one.checkpoint.clone());
    let mut testimony = Testimony {
        role: &true_one.role,
        question,
        prepared,
        answer,
        policies: None,
        tip,
        checkpoint,
    };
    lie(&mut testimony);
    Receipt::sign(
        testimony,
        &NoteKey::new(Name::of_projection(ClusterId([1; 16]), ProjectionId(signer)), [1; 32]),
    )
}

#[test]
fn a_projection_that_lies_is_contradicted_by_its_peers_and_by_the_log() {
    let true_one = receipt("lookup.json");
    let lies: [(_, fn(&mut Testimony<'_>)); 3] = [
        ("answer", |testimony| testimony.answer.rows.clear()),
        ("chain_hash", |testimony| testimony.tip.hash.0[0] ^= 1),
        ("checkpoint", |testimony| {
            let key = NoteKey::new(Name::of_log(ClusterId([1; 16])), [2; 32]);
            testimony.checkpoint =
                Checkpoint::sign(&key, testimony.tip.position, testimony.tip.hash);
        }),
    ];
    for (field, lie) in lies {
        let (mut honest, liar) = (testimony(&true_one, 0, |_| {}), testimony(&true_one, 2, lie));
        honest.join(&testimony(&true_one, 1, |_| {})).unwrap();
        let error = honest.join(&liar).unwrap_err().to_string();
        assert_eq!(
            error,
            format!("the projections DISAGREE about `{field}`: proj1, proj2 against proj3")
        );
        let complaint = reproduce(&liar).unwrap_err().to_string();
        assert!(complaint.starts_with(&format!("the log does not bear out its `{field}`")));
    }
}

#[test]
fn a_replay_refutes_another_log_and_a_position_that_the_statement_did_not_ask_for() {
    let other_log = History::new(600, 100, 10).log();
    let outcome = receipt("lookup.json").reproduce(&other_log, Arc::new(SimDisk::new(1)));
    assert!(matches!(outcome, Err(ReceiptError::Refuted("chain_hash"))));

    let by_time = receipt("as-of-time.json");
    let moved = Receipt {
        statement: by_time.statement,
        parameters: by_time.parameters,
        ..receipt("join.json")
    };
    assert!(matches!(reproduce(&moved), Err(ReceiptError::Refuted("position"))));
}

#[test]
fn a_replay_that_differs_before_version_four_fails_and_names_the_changelog() {
    let mut receipt = receipt("lookup.json");
    receipt.answer.rows.clear();
    let complaint = reproduce(&receipt).unwrap_err().to_string();
    assert!(complaint.starts_with("the log does not bear out its `answer`. "), "{complaint}");
    assert!(complaint.contains("the changelog lists"), "{complaint}");
}

/// A log that is known to be committed only so far.
struct Partly(LogFolder, u64);

impl Entries for Partly {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        self.0.read(after, last)
    }
}

impl LogCopy for Partly {
    fn last(&self) -> Position {
        self.0.last()
    }

    fn committed(&self) -> Position {
        at(self.1)
    }

    fn check_files(&self) -> Result<(), EntriesError> {
        Ok(())
    }
}

/// A receipt at position 600 with no answer, so one that passes every other check is refuted for that.
fn complaint(history: &History, horizon: u64, log: &dyn LogCopy) -> String {
    let key = NoteKey::new(Name::of_log(ClusterId([1; 16])), [2; 32]);
    let receipt = Receipt {
        statement: "SELECT 1".into(),
        parameters: Vec::new(),
        position: at(600),
        time: "1970-01-01 00:00:00.006+00".into(),
        horizon: at(horizon),
        chain_hash: history.tips()[600].hash.to_string(),
        checkpoint: Checkpoint::sign(&key, at(600), history.checkpoint(600).root),
        ..receipt("lookup.json")
    };
    receipt.reproduce(log, Arc::new(SimDisk::new(1))).unwrap_err().to_string()
}

#[test]
fn a_horizon_passes_only_if_the_log_committed_that_very_one() {
    let history = History::new(600, 100, 10).with_horizon(200).with_horizon(400);
    for (horizon, committed, expected) in [
        (0, 600, "bear out its `answer`"),
        (200, 602, "bear out its `answer`"),
        (400, 602, "bear out its `answer`"),
        (300, 602, "bear out its `horizon`"),
        (400, 601, "only to 200"),
        (600, 602, "only to 400"),
    ] {
        let said = complaint(&history, horizon, &Partly(history.log(), committed));
        assert!(said.contains(expected), "{horizon}: {said}");
    }
}

#[test]
fn an_entry_that_has_not_committed_refutes_nothing() {
    let truth = History::new(600, 100, 10);
    let discarded = truth.edited(|deeds| deeds[599].actor = "deposed");
    for (committed, expected) in [(599, [true; 2]), (600, [false; 2])] {
        let log = Partly(discarded.log(), committed);
        let against = Against { checkpoints: &[truth.checkpoint(600)], other: None };
        let said = [complaint(&truth, 0, &log), check_log(&log, against).unwrap_err().to_string()];
        assert_eq!(said.each_ref().map(|it| it.contains("use a later copy")), expected, "{said:?}");
    }
}

#[test]
fn a_time_that_depends_on_the_clock_has_no_receipt() {
    let point = |time: &str| {
        let statement = "SELECT * FROM rx AS OF TIME $1".into();
        Question { statement, parameters: vec![Some(time.into())] }.read_point()
    };
    for time in ["now", "today", "yesterday 12:00", "tomorrow"] {
        assert!(point(time).unwrap_err().message.contains("depends on the clock"), "{time}");
    }
    point("2026-03-03 12:00").unwrap();
}
