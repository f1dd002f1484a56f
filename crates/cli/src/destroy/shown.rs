//! What `daybook destroy` prints.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use daybook_format::destruction::Count;

use crate::common::say;
use crate::output::remark;
use crate::table;

/// Between two lines about one piece of work.
const PROGRESS_GAP: Duration = Duration::from_secs(10);

/// What comes before a line's first colon names the work, and the rest says how far it has got.
pub fn progress() -> impl Fn(&str) + Sync {
    let last = Mutex::new((String::new(), Instant::now()));
    move |line| {
        let (shown, at) = &mut *last.lock().expect("printing does not panic");
        let is_same_work = shown.split(": ").next() == line.split(": ").next();
        if !is_same_work || shown != line && at.elapsed() >= PROGRESS_GAP {
            remark!("{line}");
            (*shown, *at) = (line.into(), Instant::now());
        }
    }
}

pub fn counts(counts: &[Count]) {
    let heading = ["table", "versions destroyed", "rows that stay"].map(String::from).into();
    let row = |it: &Count| vec![it.name.clone(), it.destroyed.to_string(), it.kept.to_string()];
    say!("{}", table::render(&Vec::from_iter([heading].into_iter().chain(counts.iter().map(row)))));
    say!("A row stays, however old it is, if it was still current at that entry.");
    for Count { name, with_dropped_column: rows, .. } in counts {
        if *rows > 0 {
            say!(
                "{rows} rows of {name} keep the value of a dropped column, until they are updated."
            );
        }
    }
}
