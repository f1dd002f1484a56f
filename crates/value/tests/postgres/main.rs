//! Compares with answers recorded from PostgreSQL 15 by `record.sh`.
//!
//! A line of a `.tsv` file is an expression, then `ERROR` and a SQLSTATE, or else its type, its
//! text (`∅` for NULL) and, for a literal, its binary form. `DAYBOOK_CASES=FILE` checks another
//! file too, such as one from `generate.py`; refusals are then counted, not failed.

mod expression;

use std::path::Path;

use daybook_value::{Context, Result, SqlState, TimeZone, binary, text};

fn answer(case: &str, context: &Context) -> Result<String> {
    let (value, ty) = expression::evaluate(case, context)?;
    let written = text::to_string(ty, &value, context);
    let shown = if value.is_null() {
        "∅".into()
    } else {
        written.replace('\n', "↵").replace('\t', "→")
    };
    let mut answer = format!("{}\t{shown}", ty.base());
    if !value.is_null() {
        let mut bytes = Vec::new();
        binary::write(&mut bytes, ty, &value);
        for read_back in [binary::parse(ty, &bytes), text::parse(ty, &written, context)] {
            if !read_back.as_ref().is_ok_and(|read| read.is_identical(&value)) {
                answer += &format!("\tread back as {read_back:?}");
            }
        }
        if case.starts_with('\'') {
            answer += &format!("\t{}", hex::encode(bytes));
        }
    }
    Ok(answer)
}

/// How closely SQLSTATEs must agree.
#[derive(Clone, Copy, PartialEq)]
enum Errors {
    Exactly,
    /// Text that is wrong in two ways may be blamed for either.
    ByClass,
}

/// The cases that differ from PostgreSQL: those that are refused, and the others.
fn differences(path: &Path, errors: Errors) -> (Vec<String>, Vec<String>) {
    let zone = TimeZone::parse("America/New_York").unwrap();
    let context = Context { zone, ..Context::default() };
    let (mut refused, mut wrong) = (Vec::new(), Vec::new());
    let cases = std::fs::read_to_string(path).unwrap();
    for line in cases.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let (case, expected) = line.split_once('\t').expect("a recorded answer");
        let outcome = answer(case, &context);
        let is_refused = outcome.as_ref().is_err_and(|e| e.code == SqlState::FEATURE_NOT_SUPPORTED);
        let found = outcome.unwrap_or_else(|error| format!("ERROR\t{}", error.code));
        let is_bad_data =
            |answer: &str| errors == Errors::ByClass && answer.starts_with("ERROR\t22");
        if found != expected && !(is_bad_data(&found) && is_bad_data(expected)) {
            let list = if is_refused { &mut refused } else { &mut wrong };
            list.push(format!("{case}\n  PostgreSQL: {expected}\n  Daybook:    {found}"));
        }
    }
    (refused, wrong)
}

fn recorded(name: &str) -> std::path::PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/postgres").join(name)
}

#[test]
fn answers_agree() {
    let files = [
        ("types.tsv", Errors::Exactly),
        ("functions.tsv", Errors::Exactly),
        ("generated.tsv", Errors::ByClass),
    ];
    for (name, errors) in files {
        let (refused, wrong) = differences(&recorded(name), errors);
        assert!(
            refused.is_empty() && wrong.is_empty(),
            "{name}:\n{}",
            [refused, wrong].concat().join("\n")
        );
    }
    if let Some(path) = std::env::var_os("DAYBOOK_CASES") {
        let (refused, wrong) = differences(path.as_ref(), Errors::ByClass);
        println!("{} refused, {} differ", refused.len(), wrong.len());
        assert!(wrong.is_empty(), "\n{}", wrong.join("\n"));
    }
}

#[test]
fn what_is_missing_is_refused() {
    let path = recorded("refused.tsv");
    let (refused, wrong) = differences(&path, Errors::Exactly);
    assert!(wrong.is_empty(), "\n{}", wrong.join("\n"));
    assert_eq!(refused.len(), std::fs::read_to_string(path).unwrap().lines().count());
}
