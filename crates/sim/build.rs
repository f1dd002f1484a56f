//! Lists the scenarios, and the probes in the code under test, so that no list can fall behind.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

const UNDER_TEST: &[&str] = &[
    "../fetch/src",
    "../log/src",
    "../archive/src/tail",
    "../snapshots/src",
    "../store/src",
    "../projection/src",
    "../proof/src",
    "../witness/src",
    "../wire/src",
    "../session/src",
    "../query/src",
    "../write/src",
    "../system/src",
    "../evidence/src/read_log",
    "../read-log/src",
];

/// The tests of the store and the archive plant the other bugs of caches and snapshots.
const OF_CACHES: &[&str] = &[
    "cache-advance-not-kept",
    "cache-borrows-dictionary",
    "cache-drops-unpublished",
    "cache-forgets-readers",
    "cache-merges-under-adoption",
    "cache-miss-is-damage",
    "cache-takes-no-lease",
    "cache-trusts-fetch",
    "lease-ignored",
    "names-reused",
    "unlisted-uploads-collected",
];

fn main() -> io::Result<()> {
    let mut source = String::new();
    for folder in UNDER_TEST {
        for file in files(Path::new(folder))? {
            source += &fs::read_to_string(file)?;
        }
    }
    let mut scenarios = Vec::new();
    for file in files(Path::new("scenarios"))? {
        let name = file.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let script = fs::read_to_string(file)?;
        // What holds during an upgrade must hold after it too.
        if script.contains(" version=7") {
            scenarios.push((format!("{name}-upgraded"), script.replace(" version=7", "")));
        }
        scenarios.push((name, script));
    }
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    fs::write(out.join("rare_paths.rs"), format!("{:?}", arguments(&source, "reached(")))?;
    // The fetch's bugs cost only time, which its own tests measure. A ring's lose a record only if a
    // restart falls within one recovery, which seeds seldom draw, so its own tests plant those.
    let mut bugs = arguments(&source, "planted(");
    bugs.retain(|bug| !["fetch-", "ring-", "cache-"].iter().any(|it| bug.starts_with(it)));
    bugs.extend(OF_CACHES);
    // The store's own tests plant these. No seed makes a cut, or a donor with wrong rows, and a
    // projection applies a fresh commit point before it repairs, which hides the last.
    let of_store = ["repair-from-any-base", "repair-ignores-tally", "repair-ahead-of-horizon"];
    bugs.retain(|bug| !of_store.contains(bug));
    fs::write(out.join("planted_bugs.rs"), format!("{bugs:?}"))?;
    fs::write(out.join("bugs_of_caches.rs"), format!("{OF_CACHES:?}"))?;
    fs::write(out.join("scenarios.rs"), format!("{scenarios:?}"))
}

/// Every file under a folder, sorted.
fn files(folder: &Path) -> io::Result<BTreeSet<PathBuf>> {
    println!("cargo::rerun-if-changed={}", folder.display());
    let mut found = BTreeSet::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        found.extend(if path.is_dir() { files(&path)? } else { BTreeSet::from([path]) });
    }
    Ok(found)
}

/// The string literals between the brackets of each `call`, sorted.
fn arguments<'a>(source: &'a str, call: &str) -> Vec<&'a str> {
    let inside = source.split(call).skip(1).filter_map(|rest| {
        let mut depth = 1;
        let end = rest.find(|letter| {
            depth += i32::from(letter == '(') - i32::from(letter == ')');
            depth == 0
        });
        Some(&rest[..end?])
    });
    let literals = inside.flat_map(|inside| inside.split('"').skip(1).step_by(2));
    literals.collect::<BTreeSet<_>>().into_iter().collect()
}
