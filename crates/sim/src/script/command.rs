//! Reading a script. A mistake in one is a panic, as in any test.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;
use std::time::Duration;

#[derive(Default)]
pub struct Block<'a> {
    /// Where it starts, counted from 1.
    pub line: usize,
    pub commands: Vec<Command<'a>>,
    pub expected: Vec<&'a str>,
}

/// `name target key=value ... : text`
pub struct Command<'a> {
    pub line: &'a str,
    pub name: &'a str,
    /// The target has the empty key.
    arguments: BTreeMap<&'a str, &'a str>,
    unused: RefCell<BTreeSet<&'a str>>,
}

pub fn blocks(script: &str) -> Vec<Block<'_>> {
    let (mut blocks, mut block, mut in_output) = (Vec::new(), Block::default(), false);
    for (line, number) in script.lines().map(str::trim).chain([""]).zip(1..) {
        match line {
            "" if block.commands.is_empty() => {}
            "" => {
                blocks.push(std::mem::take(&mut block));
                in_output = false;
            }
            "---" => in_output = true,
            _ if line.starts_with('#') => {}
            _ if in_output => block.expected.push(line),
            _ => {
                block.line = if block.commands.is_empty() { number } else { block.line };
                block.commands.push(Command::parse(line));
            }
        }
    }
    blocks
}

impl<'a> Command<'a> {
    /// The key of all that follows it.
    pub const TEXT: &'static str = " : ";

    fn parse(line: &'a str) -> Self {
        let (words, text) = line.split_once(Self::TEXT).unzip();
        let mut words = words.unwrap_or(line).split_whitespace();
        let name = words.next().unwrap_or_default();
        let mut arguments = BTreeMap::from_iter(text.map(|text| (Self::TEXT, text)));
        for (key, value) in words.map(|word| word.split_once('=').unwrap_or(("", word))) {
            assert!(arguments.insert(key, value).is_none(), "`{line}` repeats an argument");
        }
        Self { line, name, unused: RefCell::new(arguments.keys().copied().collect()), arguments }
    }

    pub fn text(&self, key: &str) -> Option<&'a str> {
        self.unused.borrow_mut().remove(key);
        self.arguments.get(key).copied()
    }

    pub fn required(&self, key: &str) -> &'a str {
        self.text(key).unwrap_or_else(|| panic!("`{}` lacks an argument: {key}", self.line))
    }

    pub fn target(&self) -> &'a str {
        self.required("")
    }

    pub fn number<T: FromStr>(&self, key: &str) -> Option<T> {
        self.text(key).map(|text| self.parsed(text))
    }

    pub fn required_number<T: FromStr>(&self, key: &str) -> T {
        self.parsed(self.required(key))
    }

    /// `250ms` or `3s`.
    pub fn duration(&self, key: &str) -> Option<Duration> {
        self.text(key).map(|text| match text.strip_suffix("ms") {
            Some(millis) => Duration::from_millis(self.parsed(millis)),
            None => Duration::from_secs(self.parsed(text.strip_suffix('s').unwrap_or_default())),
        })
    }

    fn parsed<T: FromStr>(&self, text: &str) -> T {
        text.parse().unwrap_or_else(|_| panic!("`{}` has a bad number or time", self.line))
    }

    pub fn expect_all_used(&self) {
        let unused = self.unused.borrow();
        assert!(unused.is_empty(), "`{}` does not take {unused:?}", self.line);
    }
}
