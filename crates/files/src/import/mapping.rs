//! Which of a file's columns goes to which of a table's.

use std::collections::HashSet;

use unicode_normalization::UnicodeNormalization;

use super::error::{ImportError, LineProblem};
use super::layout::Layout;
use super::options::Options;
use crate::{Column, shown};

const MAX_NAME_BYTES: usize = 63;

/// A name in lower case, with one underscore for each run of spaces and punctuation.
pub fn simplified(name: &str) -> String {
    let lower = name.nfc().collect::<String>().to_lowercase();
    let is_gap = |c: char| !c.is_alphanumeric() && (c.is_ascii() || c.is_whitespace());
    lower.split(is_gap).filter(|word| !word.is_empty()).collect::<Vec<_>>().join("_")
}

/// A column of the file that is to be loaded.
#[derive(Debug)]
pub struct Mapped {
    /// Its place in the file.
    pub place: usize,
    /// Its name in the table.
    pub name: String,
}

/// The place of the name that `wanted` means: the same, or the only one that is alike.
pub fn find<'a>(names: impl Iterator<Item = &'a str> + Clone, wanted: &str) -> Option<usize> {
    names.clone().position(|name| name == wanted).or_else(|| {
        let wanted = simplified(wanted);
        let mut alike = names.enumerate().filter(|(_, name)| simplified(name) == wanted);
        alike.next().filter(|_| alike.next().is_none()).map(|(place, _)| place)
    })
}

/// `table` is empty for a new table.
pub fn map(
    layout: &Layout,
    options: &Options,
    table: &[Column],
) -> Result<Vec<Mapped>, ImportError> {
    let place_of = |option, name: &String| {
        let numbered =
            || name.parse::<usize>().ok()?.checked_sub(1).filter(|&p| p < layout.names.len());
        find(layout.names.iter().map(String::as_str), name)
            .or_else(numbered)
            .ok_or_else(|| ImportError::UnknownColumn { option, name: name.clone() })
    };
    let mut names: Vec<_> = layout.names.iter().map(Some).collect();
    for (from, to) in &options.rename {
        names[place_of("--rename", from)?] = Some(to);
    }
    for name in &options.ignore {
        names[place_of("--ignore", name)?] = None;
    }
    let refuse = |problem: LineProblem| problem.at(layout.header_line.max(1));
    let (mut mapped, mut taken) = (Vec::new(), HashSet::new());
    for (place, written) in names.into_iter().enumerate() {
        let (Some(written), number) = (written, place + 1) else { continue };
        let name = match find(table.iter().map(|column| column.name.as_str()), written) {
            Some(found) => table[found].name.clone(),
            None if table.is_empty() => simplified(written),
            None => {
                let known: Vec<_> = table.iter().map(|column| shown(&column.name)).collect();
                let (name, known) = (written.clone(), known.join(", "));
                return Err(refuse(LineProblem::NoSuchColumn { name, number, known }));
            }
        };
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !taken.insert(name.clone()) {
            return Err(refuse(LineProblem::BadName { name: written.clone(), number }));
        }
        mapped.push(Mapped { place, name });
    }
    if mapped.is_empty() { Err(refuse(LineProblem::NoColumns)) } else { Ok(mapped) }
}
