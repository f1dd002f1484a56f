//! `import` against the server's reader for `COPY`, on generated files under each option.
//!
//! Each file has a twin for COPY. The two have the same bytes, but where the manual's tables
//! promise a reading: there the twin has what is promised. `import` must refuse, or give COPY's rows.

use std::collections::BTreeMap;

use daybook_copy::{CopyOptions, Decoder, Direction, OptionValue};
use daybook_value::{Column, Context, Type, Value};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::{line_of, try_read_plain};

const SEEDS: u64 = 20_000;

/// Types, and fields that both read without being told. `~` is the separator.
const SHARED: [(&str, &[&str]); 6] = [
    (
        "text",
        &[
            "x",
            "Ann Lee",
            "é",
            "NA",
            "7",
            "a\\b",
            "\"\"",
            "\"NA\"",
            "\"\\N\"",
            "\" x \"",
            "\"a~b\"",
            "\"a\nb\"",
            "\"a\r\nb\"",
            "\"5\"\" pad\"",
            "\"\"\"\"",
            "'=x",
            "\"x\"",
            "",
        ],
    ),
    ("int8", &["7", "-30", "\"12\"", "0", ""]),
    ("numeric(6,2)", &["7", "-2.50", "\"0.25\"", "1e2", ""]),
    ("date", &["2024-01-31", "0001-01-01", "99991231", "0044-03-15 BC", "12345-06-07", ""]),
    ("timestamptz", &["2024-01-31 14:05:00+02", "\"2024-01-31T14:05:00.5Z\"", ""]),
    ("bool", &["t", "false", "\"yes\"", ""]),
];

/// The manual's "Values": a type, the option if one is needed, a field, and how it is read.
const PROMISES: [(&str, &str, &str, &str); 23] = [
    ("text", "", "  x ", "x"),
    ("text", "", " \"a~b\" ", "\"a~b\""),
    ("text", "", "\\N", ""),
    ("text", "--quotes csv", "\"'=x\"", "=x"),
    ("text", "--keep-apostrophes", "\"'=x\"", "\"'=x\""),
    ("text", "--quotes outer", "5\" x 7\"", "\"5\"\" x 7\"\"\""),
    ("text", "--quotes none", "\"A\" pad", "\"\"\"A\"\" pad\""),
    ("int8", "", "\"\"", ""),
    ("int8", "", "(7)", "-7"),
    ("int8", "--null NA", "NA", ""),
    ("int8", "--drop-zeros", "007", "007"),
    ("int8", "--decimal point", "\"1,200\"", "1200"),
    ("numeric(6,2)", "", "$12.50", "12.50"),
    ("numeric(6,2)", "--round", "0.255", "0.255"),
    ("date", "", "31 Jan 2024", "2024-01-31"),
    ("date", "", "15 Mar 44 BC", "0044-03-15 BC"),
    ("date", "--dates dmy", "01/02/2024", "2024-02-01"),
    ("date", "--dates mdy", "01/02/12024", "01/02/12024"),
    ("date", "--dates serial", "45322", "2024-01-31"),
    ("date", "--years-from 1950", "Jan 31 55", "1955-01-31"),
    ("timestamptz", "--time-zone UTC", "2024-01-31 14:05", "2024-01-31 14:05"),
    ("timestamptz", "--time-zone Europe/Paris", "2024-01-31 2:05 PM", "2024-01-31 13:05Z"),
    ("bool", "--null NA", "\"NA\"", "\"NA\""),
];

/// What a careless writer puts in place of one field, or of two. `¶` ends a line.
const SLIPS: [&[&str]; 12] = [
    &["1~200"],
    &["1~"],
    &["~"],
    &["a\\~b"],
    &["a¶b"],
    &["\"a"],
    &["\"a\"b"],
    &["a\"b\""],
    &["a\"~\"b"],
    &["5\"", "7\""],
    &["\"a", "b\""],
    &["a\"\"b"],
];

const OPTIONS: [&str; 28] = [
    "",
    "--quotes csv",
    "--quotes outer",
    "--quotes all",
    "--quotes none",
    "--null NA",
    "--separator",
    "--encoding windows-1252",
    "--header-line 3",
    "--columns",
    "--skip-lines",
    "--rename 1=c0",
    "--ignore extra",
    "--empty-rows null",
    "--empty-rows skip",
    "--keep-last-row",
    "--keep-apostrophes",
    "--create",
    "--part-rows 2",
    "--decimal point",
    "--dates dmy",
    "--dates mdy",
    "--dates serial",
    "--years-from 1950",
    "--time-zone UTC",
    "--time-zone Europe/Paris",
    "--round",
    "--drop-zeros",
];

/// A field as `import` gets it, and as COPY does.
type Twins = [&'static str; 2];

struct Case {
    options: Vec<&'static str>,
    separator: char,
    ending: &'static str,
    /// Names and types, in the file's order.
    columns: Vec<(String, &'static str)>,
    rows: Vec<Vec<Twins>>,
}

impl Case {
    fn generate(random: &mut ChaCha8Rng) -> Self {
        let mut options: Vec<_> = OPTIONS.choose_multiple(random, 3).copied().collect();
        let kind = |option: &str| match option.split(' ').next() {
            Some("--columns" | "--rename") => "--header-line".to_owned(),
            word => word.unwrap_or_default().to_owned(),
        };
        options.sort_by_key(|it| kind(it));
        options.dedup_by_key(|it| kind(it));
        let types: Vec<_> = (0..random.random_range(1..5))
            .map(|_| SHARED[random.random_range(0..SHARED.len() + 4).saturating_sub(4)])
            .collect();
        // Under these, a mark in a field is promised to be text.
        let has_own_quotes = ["outer", "all", "none"].map(|it| format!("--quotes {it}"));
        let has_own_quotes = options.iter().any(|it| has_own_quotes.iter().any(|own| own == it));
        let slip = SLIPS.choose(random).filter(|slip| {
            random.random_bool(0.3) && !(has_own_quotes && slip.iter().any(|it| it.contains('"')))
        });
        let is_unquoted = options.contains(&"--quotes none");
        let mut field = |(ty, shared): &(&str, &[&'static str])| {
            let promised = PROMISES.iter().filter(|(of, needs, ..)| {
                of == ty && slip.is_none() && (needs.is_empty() || options.contains(needs))
            });
            let all = shared.iter().map(|&it| [it, it]).chain(promised.map(|it| [it.2, it.3]));
            let fits = |[written, _]: &Twins| match *written {
                "\"A\" pad" => true,
                "\"'=x\"" => !is_unquoted && options.contains(&"--keep-apostrophes"),
                _ => !is_unquoted || !written.contains('"'),
            };
            let guarded = ["\"'=x\"", "=x"];
            let keeps = options.contains(&"--keep-apostrophes");
            let all = all.filter(|it| if *it == guarded { !keeps } else { fits(it) });
            all.choose(random).expect("every type has a plain field")
        };
        let mut rows: Vec<Vec<_>> =
            (0..6).map(|_| types.iter().map(&mut field).collect()).collect();
        rows.truncate(random.random_range(1..=6));
        if let Some(slip) = slip {
            let places = (0..rows.len() * types.len()).choose_multiple(random, slip.len());
            for (place, text) in places.iter().zip(*slip).filter(|_| places.len() == slip.len()) {
                rows[place / types.len()][place % types.len()] = [text, text];
            }
        }
        let columns = types.iter().enumerate().map(|(n, it)| (format!("c{n}"), it.0)).collect();
        let separator = if types.len() > 1 { *b",,;\t|".choose(random).unwrap() } else { b',' };
        let ending = *["\n", "\r\n", "\r"].choose(random).unwrap();
        Self { options, separator: separator.into(), ending, columns, rows }
    }

    fn has(&self, option: &str) -> bool {
        self.options.contains(&option)
    }

    fn line(&self, fields: impl Iterator<Item = impl AsRef<str>>) -> String {
        let fields: Vec<_> = fields.map(|it| it.as_ref().to_owned()).collect();
        fields.join("~").replace('~', &self.separator.to_string()).replace('¶', self.ending)
    }

    /// The file, and the command's options. Here are the manual's promises under "Layout".
    fn for_import(&self, random: &mut ChaCha8Rng) -> (Vec<u8>, String) {
        let quote = if !self.has("--quotes none") && random.random_bool(0.2) { "\"" } else { "" };
        let mut names: Vec<_> = self.columns.iter().map(|it| it.0.clone()).collect();
        let extra = self.has("--ignore extra").then_some("extra");
        names.extend(extra.map(String::from));
        let (mut flags, mut lines) = (Vec::new(), Vec::new());
        for &option in &self.options {
            flags.push(match option {
                "--separator" if self.separator == '\t' => "--separator tab".into(),
                "--separator" => format!("--separator {}", self.separator),
                "--columns" => format!("--columns {}", names.join(",")),
                "--skip-lines" => continue,
                _ => option.to_owned(),
            });
        }
        if self.has("--header-line 3") {
            lines.extend(["Refills, \"March".to_owned(), "7".to_owned()]);
        }
        if self.has("--rename 1=c0") {
            names[0] = "Other".into();
        }
        if !self.has("--columns") {
            lines.push(self.line(names.iter().map(|name| format!("{quote}{name}{quote}"))));
        }
        if self.has("--skip-lines") {
            lines.push("units".into());
            flags.push(format!("--skip-lines {}", lines.len()));
        }
        for row in &self.rows {
            lines.push(self.line(row.iter().map(|it| it[0]).chain(extra.map(|_| "y"))));
        }
        let text = lines.join(self.ending) + self.ending;
        let encoded = encoding_rs::WINDOWS_1252.encode(&text).0.into_owned();
        (if self.has("--encoding windows-1252") { encoded } else { text.into() }, flags.join(" "))
    }

    /// COPY's rows, or `None` if it refuses.
    fn copy(&self) -> Option<Vec<String>> {
        let all_quoted = self.has("--quotes all");
        let is_gap = |row: &[Twins]| {
            let is_blank =
                |it: &Twins| ["", "~"].contains(&it[0]) || (all_quoted && it[0] == "\"\"");
            let is_of_nulls = self.has("--empty-rows null") && row.iter().all(|it| it[0] != "~");
            row.iter().all(is_blank) && !is_of_nulls && !self.has("--ignore extra")
        };
        // COPY takes one spelling of NULL, and `--null` adds a second.
        let respelt = |it: &Twins| match it[1] {
            "NA" if self.has("--null NA") => "",
            "\"NA\"" if self.has("--null NA") && all_quoted => "",
            other => other,
        };
        let rows = self.rows.iter().filter(|row| !is_gap(row));
        let data: String =
            rows.map(|row| self.line(row.iter().map(respelt)) + self.ending).collect();
        let word = |name: &str, text: &str| (name.to_owned(), OptionValue::Text(text.into()));
        let mut given = vec![word("format", "csv"), word("delimiter", &self.separator.to_string())];
        given.extend(all_quoted.then(|| ("force_null".to_owned(), OptionValue::AllColumns)));
        let options = CopyOptions::new(given, Direction::In).unwrap();
        let types: Vec<_> = self.columns.iter().map(|it| Type::parse(it.1).unwrap()).collect();
        let columns: Vec<_> = self
            .columns
            .iter()
            .zip(&types)
            .map(|(it, &ty)| Column { name: it.0.clone(), ty })
            .collect();
        let context = Context::default();
        let mut decoder = Decoder::new(data.as_bytes(), &options, &columns, &context).unwrap();
        let rows: Result<Vec<Vec<Value>>, _> =
            std::iter::from_fn(|| decoder.next_row().transpose()).collect();
        Some(rows.ok()?.iter().map(|row| line_of(row, types.iter().copied())).collect())
    }
}

#[test]
fn import_gives_the_rows_of_copy_or_refuses() {
    // For each option, how many files COPY took, and how many of those `import` took.
    let mut taken = BTreeMap::<&str, (u32, u32)>::new();
    for seed in 0..SEEDS {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let case = Case::generate(random);
        let (file, flags) = case.for_import(random);
        let mut table: Vec<_> =
            case.columns.iter().map(|it| format!("{} {}", it.0, it.1)).collect();
        table.shuffle(random);
        let (imported, copied) = (try_read_plain(&file, &table.join(", "), &flags), case.copy());
        if let Ok(lines) = &imported {
            let file = String::from_utf8_lossy(&file);
            assert_eq!(Some(&lines[1..]), copied.as_deref(), "seed {seed}: {flags} {file:?}");
        }
        for option in case.options.iter().filter(|_| copied.is_some()) {
            let (by_copy, by_both) = taken.entry(option).or_default();
            (*by_copy, *by_both) = (*by_copy + 1, *by_both + u32::from(imported.is_ok()));
        }
    }
    for option in OPTIONS {
        let (by_copy, by_both) = taken[option];
        assert!(by_both * 3 > by_copy * 2, "{option}: only {by_both} of {by_copy} files were read");
    }
}
