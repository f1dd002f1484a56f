//! Commands for what clients do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use daybook_format::KeyRange;
use daybook_projection::ReadAt;

use super::{Command, Story};
use crate::profile::Profile;
use crate::workload::{Outcome, Pace, Program, Question, Receipt, Statement};

impl Story<'_> {
    /// Returns whether the command is one of these.
    pub(super) fn run_client(&mut self, command: &Command<'_>) -> bool {
        match command.name {
            "write" | "attach" | "delete" | "read" | "read-entry" | "slow-queries"
            | "advance-horizon" => {
                self.request(command);
            }
            "outcomes" => {
                let pending = std::mem::take(&mut self.pending);
                self.print_outcomes(&pending);
            }
            "load" => {
                let retained = command.number("retain");
                self.world.profile.moves_horizon = retained.is_some();
                self.world.profile.retained = retained.unwrap_or(self.world.profile.retained);
                self.world.start_load();
            }
            "stream" => {
                let via = self.projection(command.target());
                self.world.start_stream(via, command.required_number("rate"));
            }
            "bulk" => self.bulk(command),
            "stop-load" => (self.world.loaded, self.world.stream) = (false, None),
            "mark" => {
                self.positions.insert(command.target().to_owned(), self.position("commit"));
            }
            _ => return false,
        }
        true
    }

    /// Makes one request or many, and waits for them unless `answer=later`.
    fn request(&mut self, command: &Command<'_>) {
        let index = self.projection(command.target());
        let usual_limit = Profile::calm(1).wait_limit;
        self.world.profile.wait_limit = command.duration("wait").unwrap_or(usual_limit);
        let (first, count): (u32, u32) =
            (command.number("row").unwrap_or(0), command.number("count").unwrap_or(1));
        let receipts: Vec<_> =
            (first..first + count).map(|n| self.start(command, index, n)).collect();
        self.world.profile.wait_limit = usual_limit;
        if command.text("answer") == Some("later") {
            return self.pending.extend(receipts);
        }
        match (command.name, &self.await_outcomes(&receipts)[..]) {
            ("read", [Outcome::Answered(Some(dose))]) => self.print(format!("dose={dose}")),
            ("read", [Outcome::Answered(None)]) => self.print("no row"),
            _ => self.print_outcomes(&receipts),
        }
        if let Some(name) = command.text("as") {
            let last = receipts.last().and_then(Receipt::outcome);
            let Some(Outcome::Acknowledged(position)) = last else { panic!("{name} was {last:?}") };
            self.positions.insert(name.to_owned(), position);
        }
    }

    /// Keeps one writer on each projection named busy with new rows, and prints how any ended.
    fn bulk(&mut self, command: &Command<'_>) {
        let rows: u32 = command.required_number("rows");
        let end = self.world.now + command.duration("for").expect("bulk takes a time");
        let mut writers: Vec<(&str, Option<Receipt>)> =
            command.target().split(',').map(|name| (name, None)).collect();
        let mut endings = BTreeSet::new();
        while self.world.now < end || writers.iter().any(|(_, receipt)| receipt.is_some()) {
            for (name, receipt) in &mut writers {
                if let Some(outcome) = receipt.as_ref().and_then(Receipt::outcome) {
                    endings.insert(format!("{name}: {}", outcome.name()));
                    *receipt = None;
                }
                if receipt.is_none() && self.world.now < end {
                    let first = self.world.profile.keys + self.bulk_rows;
                    let puts = (first..first + rows).flat_map(|row| Program::put(row, 0).0);
                    self.bulk_rows += rows;
                    let index = self.projection(name);
                    *receipt = Some(self.world.transact(index, Program(puts.collect())));
                }
            }
            self.world.run_for(Duration::from_millis(10));
        }
        self.printed.extend(endings);
    }

    fn start(&mut self, command: &Command<'_>, index: usize, row: u32) -> Receipt {
        let statement = match command.name {
            "read" => {
                let at = self.read_at(command);
                let pace = command.duration("within").map_or(Pace::Random, |_| Pace::Prompt);
                return self.world.read(index, at, Question::Row(row), pace);
            }
            "read-entry" => {
                let position = self.position(command.required("at"));
                return self.world.read_log(index, position.previous(), position);
            }
            "slow-queries" => {
                let pause = command.duration("pause").unwrap_or(Duration::from_secs(1));
                let (at, pace) =
                    (self.read_at(command), Pace::PauseAt { step: row as usize, pause });
                return self.world.read(index, at, Question::History(KeyRange::all()), pace);
            }
            "write" => Statement::Put { row, note: command.required_number("dose"), open: true },
            "attach" => {
                Statement::Document { number: row, bytes: command.required_number("bytes") }
            }
            "delete" => Statement::Delete(row),
            _ => Statement::AdvanceHorizon(self.position(command.required("to"))),
        };
        self.world.transact(index, Program(vec![statement]))
    }

    fn read_at(&self, command: &Command<'_>) -> ReadAt {
        let as_of = command.text("as_of").map(|at| ReadAt::AsOf(self.position(at)));
        let at_least = command.text("at_least").map(|at| ReadAt::AtLeast(self.position(at)));
        as_of.or(at_least).unwrap_or(ReadAt::Fresh)
    }

    fn await_outcomes(&mut self, receipts: &[Receipt]) -> Vec<Outcome> {
        for receipt in receipts {
            self.wait_for("an answer", |_| receipt.outcome().is_some());
        }
        receipts.iter().filter_map(Receipt::outcome).collect()
    }

    fn print_outcomes(&mut self, receipts: &[Receipt]) {
        let mut counts = BTreeMap::<_, usize>::new();
        for outcome in self.await_outcomes(receipts) {
            *counts.entry(outcome.name()).or_default() += 1;
        }
        for (name, count) in counts {
            self.print(if receipts.len() == 1 { name.into() } else { format!("{count} {name}") });
        }
    }
}
