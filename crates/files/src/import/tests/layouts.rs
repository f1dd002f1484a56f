//! Random tables, written in every layout. Each loads exactly or is refused. An ordinary one must
//! load, and so must any sound one once the options say how it was written.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::try_read_plain;

const SEEDS: u64 = 20_000;

/// A type and its values. Some have another separator in every value.
const COLUMNS: [(&str, &[&str]); 10] = [
    ("int8", &["1001", "7", "-30", "45"]),
    ("int8", &["1", "2", "3"]),
    ("numeric", &["12.5", "0.25", "-7.75"]),
    ("date", &["2024-01-31", "1980-12-25"]),
    ("text", &["warfarin", "Ann Lee", "é"]),
    ("text", &["Ruiz, Ana", "Chen, Bo", "Diaz,Cy"]),
    ("text", &["427.31;V58.61", "250.00;272.4", "red;blue"]),
    ("text", &["day|night", "am|5"]),
    ("text", &["York", "Hull, East", "a;b;c", "x|y", "one, two, three"]),
    ("text", &["5\" pad", "two\nlines", "p;1\nq;2", "tab\there", "plain"]),
];
const NAMES: [&str; 5] = ["id", "drug", "town", "note", "amount"];
const ODD_NAMES: [&str; 5] = ["2023", "2024", "last, first", "in;out", "price, eur"];
const TITLES: [&str; 4] = ["Refills", "Refills, March", "Ward 3; all patients", "Stock | 2024"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Top {
    Header,
    /// So many of its first names are blank, as pandas and R leave those of an index.
    Indexed(usize),
    NoHeader,
    Title(&'static str),
    /// Some rows come before the header: with so many columns, and perhaps a header of their own.
    Joined {
        rows: usize,
        columns: usize,
        has_header: bool,
    },
}

#[derive(Clone, Debug)]
struct Case {
    names: Vec<&'static str>,
    types: Vec<&'static str>,
    rows: Vec<Vec<Option<&'static str>>>,
    top: Top,
    /// An empty row comes right before the header.
    has_gap: bool,
    /// As a spreadsheet saves it, with every row as wide as the widest.
    is_padded: bool,
    separator: char,
    ending: &'static str,
    has_mark: bool,
    has_decimal_comma: bool,
    quotes_text: bool,
    is_new: bool,
}

impl Case {
    fn generate(random: &mut ChaCha8Rng) -> Self {
        let width = random.random_range(1..=NAMES.len());
        let columns = Vec::from_iter((0..width).map(|_| *COLUMNS.choose(random).unwrap()));
        let name = |place| if random.random_bool(0.1) { ODD_NAMES[place] } else { NAMES[place] };
        let names = (0..width).map(name).collect();
        let (count, nulls) = (random.random_range(1..7), *[0.0, 0.0, 0.3].choose(random).unwrap());
        let mut value = |all: &[&'static str]| {
            all.choose(random).copied().filter(|_| !random.random_bool(nulls))
        };
        let rows: Vec<Vec<_>> =
            (0..count).map(|_| columns.iter().map(|it| value(it.1)).collect()).collect();
        let top = match random.random_range(0..4) {
            0 => Top::NoHeader,
            1 => Top::Title(TITLES.choose(random).unwrap()),
            2 if count > 1 => Top::Joined {
                rows: random.random_range(1..count),
                columns: random.random_range(1..=width),
                has_header: random.random(),
            },
            _ => Top::Header,
        };
        let separator = if width > 1 { *b",;\t|".choose(random).unwrap() } else { b',' };
        Self {
            names,
            types: columns.iter().map(|it| it.0).collect(),
            rows,
            top,
            has_gap: random.random(),
            is_padded: random.random(),
            separator: separator.into(),
            ending: ["\n", "\r\n", "\r"].choose(random).unwrap(),
            has_mark: random.random_bool(0.2),
            has_decimal_comma: separator != b',' && random.random(),
            quotes_text: random.random_bool(0.2),
            is_new: random.random(),
        }
    }

    /// The same table with blank names, and a last column whose first value alone is a word.
    fn indexed(&self, random: &mut ChaCha8Rng) -> Option<Self> {
        let last = self.names.len() - 1;
        let mut case = (self.top == Top::Header && last > 0).then(|| self.clone())?;
        (case.top, case.types[last]) = (Top::Indexed(random.random_range(1..=last)), "text");
        for (place, row) in case.rows.iter_mut().enumerate() {
            row[last] = Some(if place == 0 { "negative" } else { "6" });
        }
        Some(case)
    }

    fn field(&self, text: &str, ty: &str) -> String {
        if ty == "numeric" && self.has_decimal_comma {
            text.replace('.', ",")
        } else if text.contains([self.separator, '"', '\n', '\t'])
            || (self.quotes_text && ty == "text")
        {
            format!("\"{}\"", text.replace('"', "\"\""))
        } else {
            text.into()
        }
    }

    fn line(&self, mut fields: Vec<String>) -> String {
        if self.is_padded {
            fields.resize(self.names.len(), String::new());
        }
        fields.join(&self.separator.to_string()) + self.ending
    }

    fn header(&self, columns: usize) -> String {
        self.line(self.names[..columns].iter().map(|it| self.field(it, "text")).collect())
    }

    fn data(&self, rows: &[Vec<Option<&str>>], columns: usize) -> String {
        let line = |row: &Vec<Option<&str>>| {
            let cells = row[..columns].iter().zip(&self.types);
            self.line(
                cells.map(|(it, ty)| it.map(|it| self.field(it, ty)).unwrap_or_default()).collect(),
            )
        };
        rows.iter().map(line).collect()
    }

    fn file(&self) -> String {
        let width = self.names.len();
        let gap = if self.has_gap { self.line(Vec::new()) } else { String::new() };
        let (top, rest) = match self.top {
            Top::NoHeader => (String::new(), 0),
            Top::Header => (self.header(width), 0),
            Top::Indexed(blanks) => {
                let name = |at| self.field(if at < blanks { "" } else { self.names[at] }, "text");
                (self.line((0..width).map(name).collect()), 0)
            }
            Top::Title(text) => {
                let title = if self.is_padded { self.field(text, "text") } else { text.into() };
                (self.line(vec![title]) + &gap + &self.header(width), 0)
            }
            Top::Joined { rows, columns, has_header } => {
                let header = if has_header { self.header(columns) } else { String::new() };
                (
                    header + &self.data(&self.rows[..rows], columns) + &gap + &self.header(width),
                    rows,
                )
            }
        };
        let mark = if self.has_mark { "\u{feff}" } else { "" };
        format!("{mark}{top}{}", self.data(&self.rows[rest..], width))
    }

    fn read(&self, flags: &str) -> Result<Vec<String>, String> {
        let names =
            Vec::from_iter(self.names.iter().map(|it| crate::import::mapping::simplified(it)));
        let columns = names.iter().zip(&self.types).map(|(name, ty)| format!("{name} {ty}"));
        let table = Vec::from_iter(columns.filter(|_| !self.is_new)).join(", ");
        let flags = match self.top {
            Top::NoHeader => format!("{flags} --columns {}", names.join(",")),
            Top::Indexed(blanks) => (0..blanks).fold(flags.into(), |flags, at| {
                format!("{flags} --rename {}={}", at + 1, names[at])
            }),
            _ => flags.into(),
        };
        let lines =
            try_read_plain(self.file(), &table, &flags).map_err(|error| error.to_string())?;
        Ok(lines[1..].to_vec())
    }

    /// The options that say how it was written, unless it is two files.
    fn options(&self) -> Option<String> {
        let header = match self.top {
            Top::Joined { .. } => return None,
            Top::NoHeader => String::new(),
            Top::Indexed(_) if self.is_new => {
                let last = crate::import::mapping::simplified(self.names.last().unwrap());
                format!("--header-line 1 --type {last}=text")
            }
            Top::Header | Top::Indexed(_) => "--header-line 1".into(),
            Top::Title(_) => format!("--header-line {}", 2 + u8::from(self.has_gap)),
        };
        let separator = self.separator.to_string().replace('\t', "tab");
        Some(format!("{header} --separator {separator} --quotes csv --empty-rows null"))
    }

    fn wanted(&self) -> Vec<String> {
        let mut rows = self.rows.clone();
        if let Top::Joined { rows: count, columns, .. } = self.top {
            rows[..count].iter_mut().for_each(|row| row[columns..].fill(None));
        }
        let line = |row: &Vec<Option<&str>>| {
            Vec::from_iter(row.iter().map(|it| it.unwrap_or("NULL"))).join("|")
        };
        rows.iter().map(line).collect()
    }

    /// Whether it has the very bytes of an ordinary file with other rows.
    fn has_ordinary_twin(&self) -> bool {
        match self.top {
            // The title is the name of a column of text.
            Top::Title(_) => {
                let has_no_type =
                    self.types[0] == "text" || self.rows.iter().all(|it| it[0].is_none());
                self.names.len() == 1 && !self.has_gap && (has_no_type || self.names[0] != NAMES[0])
            }
            // Its first row of words is the header.
            Top::Joined { has_header: false, .. } if self.is_new && self.starts_with_words() => {
                true
            }
            Top::Joined { rows, columns, .. } if self.has_sparse_data(rows, columns) => false,
            // Each early row is empty or one phrase, so together they are a title.
            Top::Joined { rows, columns, has_header } => self.rows[..rows].iter().all(|row| {
                match Vec::from_iter((0..columns).filter(|&place| row[place].is_some()))[..] {
                    [] => true,
                    [place] => !has_header && self.types[place] == "text",
                    // Or it is like `Exported by,Jane,,,` above an empty line.
                    ref places => {
                        let is_narrower = columns < self.names.len() && !self.is_padded;
                        (self.has_gap && !has_header)
                            && (is_narrower || places.len() * 2 <= self.names.len())
                            && places.iter().all(|&place| self.types[place] == "text")
                    }
                }
            }),
            Top::Indexed(_) => false,
            // It is blank.
            Top::NoHeader => self.rows.iter().flatten().all(Option::is_none),
            // A NULL parts its one name from values that have a separator, so the name is a title.
            Top::Header => self.is_new && self.rows[0] == [None] && self.types[0] == "text",
        }
    }

    /// Whether the rows before the header are as wide as it, with no empty one among them or after
    /// them, and are several or have their NULLs where a later row does.
    fn has_sparse_data(&self, rows: usize, columns: usize) -> bool {
        let (early, late) = self.rows.split_at(rows);
        let nulls = |row: &[Option<&str>]| Vec::from_iter(row.iter().map(Option::is_none));
        columns == self.names.len()
            && !self.has_gap
            && early.iter().all(|row| row.iter().any(Option::is_some))
            && (rows > 1 || late.iter().any(|row| nulls(row) == nulls(&early[0])))
    }

    fn starts_with_words(&self) -> bool {
        let first = self.rows.iter().find(|row| row.iter().any(Option::is_some));
        self.types.iter().all(|&ty| ty == "text") && first.is_some_and(|row| !row.contains(&None))
    }

    fn is_ordinary(&self) -> bool {
        let values = || self.rows.iter().flatten().flatten();
        let has_plain_names = self.names.iter().all(|it| NAMES.contains(it));
        let has_plain_values = !values().any(|it| it.contains([',', ';', '|', '\t']));
        let is_plain = match self.top {
            Top::Header => has_plain_names || !self.is_new,
            Top::NoHeader => has_plain_values && !self.has_decimal_comma && !self.quotes_text,
            Top::Title(text) => {
                // Then it has the very bytes of a file that was sorted with its header.
                let is_like_row = (self.is_padded && !self.has_gap)
                    && (self.types[0] == "text" || self.rows.iter().all(|row| row[0].is_none()))
                    && self.rows.iter().any(|row| row[1..].iter().all(Option::is_none));
                has_plain_names
                    && !is_like_row
                    && self.names.len() > 2
                    && (!self.is_new || (self.has_gap && text == TITLES[0]))
            }
            Top::Indexed(_) => has_plain_names && has_plain_values && !self.is_new,
            Top::Joined { .. } => false,
        };
        is_plain
            && (has_plain_values || self.names.len() > 1)
            && self.rows.iter().all(|row| row.iter().any(Option::is_some))
    }
}

#[test]
fn a_table_in_any_layout_loads_exactly_or_is_refused() {
    let (mut ordinary, mut wrong) = (0, Vec::new());
    let cases = |seed| {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let case = Case::generate(random);
        case.indexed(random).into_iter().chain([case]).map(move |case| (seed, case))
    };
    for (seed, case) in (0..SEEDS).flat_map(cases) {
        ordinary += u64::from(case.is_ordinary() && !matches!(case.top, Top::Indexed(_)));
        let untold = (!case.has_ordinary_twin()).then(|| (String::new(), case.is_ordinary()));
        for (flags, must_load) in untold.into_iter().chain(case.options().map(|it| (it, true))) {
            let read = case.read(&flags);
            if read.as_ref().map_or(must_load, |rows| *rows != case.wanted()) {
                let (file, is_new) = (case.file(), case.is_new);
                wrong.push(format!("seed {seed}, new: {is_new}, {flags} {file:?}: {read:?}"));
            }
        }
    }
    assert!(
        wrong.is_empty(),
        "{} files:\n{}",
        wrong.len(),
        wrong[..wrong.len().min(30)].join("\n")
    );
    assert!(ordinary * 4 > SEEDS, "only {ordinary} files had to load");
}

#[test]
fn a_header_with_any_blank_names_is_never_passed_over() {
    let rows = ["Ana,negative,call back,urgent", "Bob,6,,", "Cy,7,no,"];
    for width in 2..=4 {
        let data = rows.map(|row| Vec::from_iter(row.split(',').take(width)).join(",")).join("\n");
        for (named, gap) in (1..1 << width).flat_map(|it| [(it, ""), (it, "\n")]) {
            let name = |at: usize| if (named >> at) & 1 == 1 { NAMES[at] } else { "" };
            // It has the very bytes of a title that is set apart.
            if !gap.is_empty() && !name(0).is_empty() && name(width - 1).is_empty() {
                continue;
            }
            let file = format!("{}\n{gap}{data}\n", Vec::from_iter((0..width).map(name)).join(","));
            let is_whole = named + 1 == 1 << width && gap.is_empty();
            let read = try_read_plain(&file, "", if is_whole { "--type drug=text" } else { "" });
            assert!(read.as_ref().map_or(!is_whole, |it| it.len() == 4), "{file}{read:?}");
        }
    }
}

#[test]
fn an_amount_beside_any_other_number_loads_exactly_or_is_refused() {
    // Programs write these with a point in a file of either mark.
    let fixed = [
        ("float8", "1.234E-05"),
        ("float8", "1.5e3"),
        ("numeric", "-0.25E+02"),
        ("numeric[]", "{1.5}"),
        ("interval", "1.5 days"),
    ];
    for (mark, wanted) in [(",", ["1.250", "1250"]), (".", ["1250", "1.250"])] {
        let local = ["12.5", "1.234E-05"].map(|it| ("float8", it.replace('.', mark)));
        for (ty, other) in fixed.map(|(ty, it)| (ty, it.to_owned())).into_iter().chain(local) {
            for (amount, wanted) in ["1,250", "1.250"].into_iter().zip(wanted) {
                let file = format!("a;b\n{amount};{other}\n");
                match try_read_plain(&file, &format!("a numeric, b {ty}"), "") {
                    Ok(rows) => assert_eq!(rows[1].split('|').next(), Some(wanted), "{file}"),
                    Err(error) => assert!(!other.starts_with("12"), "{file}: {error}"),
                }
            }
        }
    }
}
