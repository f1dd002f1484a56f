//! One transaction, run alone at one position.

use std::collections::VecDeque;

use daybook_format::Position;

use super::refusals::is_modelled;
use super::tables::{Answer, TableId, Tables};
use super::timeline::Timeline;
use super::views::Sight;
use crate::sql::INVITED;
use crate::sql::step::{BALLAST, FIRST_CHARTS, Name, Query, Role, Step, When, Write, other};
use crate::sql::views::is_derived;

pub struct Replay<'a> {
    timeline: &'a Timeline,
    at: Position,
    pub tables: Tables,
    pub sight: Sight,
    savepoints: Vec<Tables>,
    /// The rows that are left, and the tables that they came from.
    cursor: (VecDeque<String>, Vec<TableId>),
}

impl<'a> Replay<'a> {
    pub fn new(timeline: &'a Timeline, at: Position, role: Role) -> Self {
        let tables = timeline.at(at).clone();
        let sight = Sight::of(role, &tables);
        Self { timeline, at, tables, sight, savepoints: Vec::new(), cursor: Default::default() }
    }

    pub fn run(&mut self, step: &Step) -> Answer {
        let lines = self.perform(step)?;
        if step.writes() {
            self.tables.check_rules()?;
        }
        Ok(lines)
    }

    /// Whether the tables give this step a broken constraint or a bad cast, both of which quote a row.
    /// They stay as they are.
    pub fn would_fail(&mut self, step: &Step) -> bool {
        let tables = self.tables.clone();
        let fails = (step.writes() || matches!(step, Step::Select(..)))
            && self.run(step).is_err_and(|code| is_modelled(&code));
        self.tables = tables;
        fails
    }

    fn perform(&mut self, step: &Step) -> Answer {
        let tag = match *step {
            Step::Begin => "BEGIN",
            Step::Commit => "COMMIT",
            Step::End => "",
            Step::SetLocal(..) => "SET",
            Step::LookUpType => "int4",
            Step::Prepare => "PREPARE",
            Step::Execute | Step::WhoLooked(_) => "t",
            Step::LockTable(_) => "LOCK TABLE",
            Step::CopyIn(_) => INVITED,
            Step::AdvanceHorizon(_) => "CALL",
            Step::Alter(table, change) => self.tables.alter(table, change),
            Step::InParts(_) => &self.tables.charts.len().to_string(),
            Step::SetPolicy(policy, zone) => {
                (self.tables.policy, self.tables.policy_zone) = (policy, zone);
                "ALTER POLICY"
            }
            Step::RaiseCharts(key) => {
                let keys = key.map_or(0..FIRST_CHARTS, |key| key..key + 1);
                &format!("UPDATE {}", self.sight.raise_charts(keys, &mut self.tables))
            }
            Step::Savepoint => {
                self.savepoints.push(self.tables.clone());
                "SAVEPOINT"
            }
            Step::Release => {
                self.savepoints.pop();
                "RELEASE"
            }
            Step::RollbackTo => {
                self.tables = self.savepoints.last().expect("there is a savepoint").clone();
                "ROLLBACK"
            }
            Step::Declare { table, query, .. } => {
                self.cursor = (self.select(table, query, When::Now)?.into(), self.reads(step));
                "DECLARE CURSOR"
            }
            Step::Fetch(count) => {
                return Ok(self.cursor.0.drain(..count.min(self.cursor.0.len())).collect());
            }
            Step::Select(table, query, when) => return self.select(table, query, when),
            Step::CopyOut(table) => return self.select(table, Query::All, When::Now),
            Step::LockRow(table, id) => {
                let row = self.tables.named(table).rows.get(&id);
                return Ok(Vec::from_iter(row.map(|row| row.n.to_string())));
            }
            Step::CopyData(table, ref rows) => {
                rows.iter()
                    .try_for_each(|&row| self.tables.named_mut(table).insert(row).map(drop))?;
                &format!("COPY {}", rows.len())
            }
            Step::Restore(table, position) => {
                let past =
                    self.timeline.at(position).named(other(table)).rows.range(..BALLAST.start());
                let table = self.tables.named_mut(table);
                past.clone().try_for_each(|(_, row)| table.check_proposed(row.n))?;
                let count: usize = past.map(|(&id, row)| table.insert_if_missing(id, row.n)).sum();
                &format!("INSERT 0 {count}")
            }
            Step::Write(table, write) => return self.tables.write(table, write),
        };
        Ok(vec![tag.into()])
    }

    fn seen(&self, when: When) -> (&Tables, Position) {
        match when {
            When::AsOf(position) => (self.timeline.at(position), position),
            When::Now | When::AtLeast(_) => (&self.tables, self.at),
        }
    }

    fn select(&self, table: Name, query: Query, when: When) -> Answer {
        let (tables, at) = self.seen(when);
        if is_derived(table) {
            return self.sight.select(table, query, tables, &self.tables);
        }
        Ok(self.timeline.answer(table, query, tables, at))
    }

    /// The tables on which the next step needs `SELECT`.
    pub fn reads(&self, step: &Step) -> Vec<TableId> {
        let (name, query, when) = match *step {
            Step::Fetch(_) => return self.cursor.1.clone(),
            Step::Select(name, ..) if is_derived(name) => return Vec::new(),
            Step::Select(table, query, when) => (table, query, when),
            Step::Declare { table, query, .. } => (table, query, When::Now),
            Step::Write(_, Write::Insert(_) | Write::Truncate) => return Vec::new(),
            Step::Restore(table, position) => {
                let source = self.timeline.at(position).named(other(table));
                return vec![self.tables.named(table).id, source.id];
            }
            Step::Write(table, Write::Summarize(_)) => (table, Query::Join, When::Now),
            Step::Write(table, _) | Step::LockRow(table, _) | Step::CopyOut(table) => {
                (table, Query::All, When::Now)
            }
            _ => return Vec::new(),
        };
        let (tables, at) = self.seen(when);
        match query {
            Query::Join => vec![tables.named(name).id, tables.named(other(name)).id],
            Query::Feed(from) => {
                self.timeline.span(from, at).iter().map(|(_, it)| it.named(name).id).collect()
            }
            _ => vec![tables.named(name).id],
        }
    }
}
