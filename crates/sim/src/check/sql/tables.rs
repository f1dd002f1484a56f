//! The tables at one position, and what each statement does to them. It shares no code with SQL.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use daybook_format::Position;

use super::views::hour;
use crate::sql::Lines;
use crate::sql::step::{BALLAST, CAP, Change, Name, Role, Rule, TABLES, Values, Write, other};
use crate::sql::views::{AUTHORS_ZONE, Policy, Zone};

/// What a statement gives, or its SQLSTATE.
pub type Answer = Result<Lines, String>;
/// It stays with a table through renames.
pub type TableId = usize;

#[derive(Clone, PartialEq, Eq)]
pub struct Tables {
    by_name: BTreeMap<Name, Rc<Table>>,
    /// The `n` of each, by its key.
    pub charts: Rc<Vec<i64>>,
    pub policy: Policy,
    /// Its author's. The same condition from another zone is another policy.
    pub policy_zone: Zone,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Table {
    pub id: TableId,
    /// Those after `id` and `n`.
    pub columns: [Column; 2],
    pub rows: BTreeMap<i64, Row>,
    rules: BTreeSet<Rule>,
    pub clerk_may_read: bool,
    /// How often a large `TRUNCATE` has moved it. The feed then pairs no old row with a new one.
    pub moves: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Column {
    name: Name,
    /// No other column of its table has ever had the same.
    pub default: i64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Row {
    pub n: i64,
    pub cells: [i64; 2],
    /// `None` until it commits.
    pub position: Option<Position>,
}

impl Table {
    fn place(&self, name: Name) -> usize {
        self.columns.iter().position(|column| column.name == name).expect("it has that column")
    }

    pub fn cell(&self, row: &Row, name: Name) -> i64 {
        row.cells[self.place(name)]
    }

    pub fn sum(&self) -> i64 {
        self.rows.values().map(|row| row.n).sum()
    }

    pub fn defaults(&self) -> [i64; 2] {
        self.columns.map(|column| column.default)
    }

    pub fn insert(&mut self, [id, n, third, fourth]: Values) -> Result<usize, String> {
        match self.rows.insert(id, Row { n, cells: [third, fourth], position: None }) {
            _ if n < 0 => Err("23514".into()),
            Some(_) => Err("23505".into()),
            None => Ok(1),
        }
    }

    /// A row must pass the checks even if it then conflicts.
    pub fn check_proposed(&self, n: i64) -> Result<(), String> {
        if n >= CAP && self.rules.contains(&Rule::Cap) { Err("23514".into()) } else { Ok(()) }
    }

    pub fn insert_if_missing(&mut self, id: i64, n: i64) -> usize {
        let [third, fourth] = self.defaults();
        usize::from(!self.rows.contains_key(&id) && self.insert([id, n, third, fourth]).is_ok())
    }

    fn update(&mut self, id: i64, change: impl FnOnce(&mut Values)) -> Result<usize, String> {
        let Some(Row { n, cells: [third, fourth], .. }) = self.rows.remove(&id) else {
            return Ok(0);
        };
        let mut values = [id, n, third, fourth];
        change(&mut values);
        self.insert(values)
    }
}

impl Tables {
    /// As [`crate::sql::step::SCHEMA`] leaves them.
    pub fn new(charts: i64) -> Self {
        let columns = [Column { name: "x", default: 2 }, Column { name: "y", default: 3 }];
        let table = |id| {
            Rc::new(Table {
                id,
                columns,
                rows: BTreeMap::new(),
                rules: BTreeSet::new(),
                clerk_may_read: true,
                moves: 0,
            })
        };
        let by_name = TABLES.into_iter().zip((0..).map(table)).collect();
        Self {
            by_name,
            charts: Rc::new(vec![0; charts as usize]),
            policy: Policy::FIRST,
            policy_zone: AUTHORS_ZONE,
        }
    }

    pub fn named(&self, name: Name) -> &Table {
        &self.by_name[name]
    }

    pub fn get(&self, name: Name) -> Option<&Rc<Table>> {
        self.by_name.get(name)
    }

    pub fn named_mut(&mut self, name: Name) -> &mut Table {
        Rc::make_mut(self.by_name.get_mut(name).expect("there is such a table"))
    }

    pub fn with_id(&self, id: TableId) -> &Table {
        self.by_name.values().find(|table| table.id == id).expect("no table is dropped")
    }

    pub fn commit_at(&mut self, position: Position) {
        let is_written =
            |table: &&mut Rc<Table>| table.rows.values().any(|it| it.position.is_none());
        for table in self.by_name.values_mut().filter(is_written) {
            Rc::make_mut(table)
                .rows
                .values_mut()
                .for_each(|row| _ = row.position.get_or_insert(position));
        }
    }

    /// After an error, the tables are fit only to be thrown away.
    pub fn write(&mut self, name: Name, write: Write) -> Answer {
        let sum = self.named(other(name)).sum();
        let table = self.named_mut(name);
        let (x_place, y_place) = (2 + table.place("x"), 2 + table.place("y"));
        let (verb, count) = match write {
            Write::Insert(values) => ("INSERT 0", table.insert(values)?),
            Write::Upsert { id, n } => {
                ("INSERT 0", table.update(id, |row| row[1] += n)? + table.insert_if_missing(id, n))
            }
            Write::InsertMissing(id) => {
                ("INSERT 0", table.insert_if_missing(id, 1) + table.insert_if_missing(id + 1, 1))
            }
            Write::AddBallast => (
                "INSERT 0",
                BALLAST.map(|id| table.insert_if_missing(id, id - BALLAST.start())).sum(),
            ),
            Write::Add { id, amount, returns } => {
                let count = table.update(id, |row| row[1] += amount)?;
                if returns {
                    return Ok(Vec::from_iter(table.rows.get(&id).map(|row| row.n.to_string())));
                }
                ("UPDATE", count)
            }
            Write::SetX { id, x } => ("UPDATE", table.update(id, |row| row[x_place] = x)?),
            Write::Stamp(id, zone) => {
                ("UPDATE", table.update(id, |row| row[x_place] = hour(0, zone))?)
            }
            Write::Summarize(id) => ("UPDATE", table.update(id, |row| row[y_place] = sum)?),
            Write::ChangeKey { from, to } => ("UPDATE", table.update(from, |row| row[0] = to)?),
            Write::RaiseMatching(n) => {
                let matching = table.rows.values_mut().filter(|row| row.n == n);
                ("UPDATE", matching.map(|row| (row.n, row.position) = (n + 1, None)).count())
            }
            Write::Delete(id) => ("DELETE", usize::from(table.rows.remove(&id).is_some())),
            Write::Truncate => {
                table.moves += u32::from(table.rows.len() > 1000);
                table.rows.clear();
                return Ok(vec!["TRUNCATE TABLE".into()]);
            }
        };
        Ok(vec![format!("{verb} {count}")])
    }

    /// Call at the end of each statement that writes.
    pub fn check_rules(&self) -> Result<(), String> {
        let tables = self.by_name.values();
        let rules = tables.flat_map(|table| table.rules.iter().map(move |&rule| (rule, table)));
        let broken = rules.filter(|(rule, table)| {
            let mut amounts = table.rows.values().map(|row| row.n);
            match rule {
                Rule::Cap => amounts.any(|n| n >= CAP),
                Rule::Unique => BTreeSet::from_iter(amounts).len() < table.rows.len(),
                Rule::Parent => {
                    table.rows.keys().any(|id| !self.with_id(1 - table.id).rows.contains_key(id))
                }
            }
        });
        match broken.map(|(rule, _)| rule).min() {
            None => Ok(()),
            Some(Rule::Cap) => Err("23514".into()),
            Some(Rule::Unique) => Err("23505".into()),
            Some(Rule::Parent) => Err("23503".into()),
        }
    }

    /// Returns its tag.
    pub fn alter(&mut self, name: Name, change: Change) -> &'static str {
        let table = self.named_mut(name);
        match change {
            Change::ReplaceColumn { name, default } => {
                let kept = 1 - table.place(name);
                table.columns = [table.columns[kept], Column { name, default }];
                table.rows.values_mut().for_each(|row| row.cells = [row.cells[kept], default]);
            }
            Change::RenameColumn { from, to } => table.columns[table.place(from)].name = to,
            Change::Rename(to) => {
                let table = self.by_name.remove(name);
                self.by_name.extend(table.map(|table| (to, table)));
            }
            Change::Grant | Change::GiveTo(Role::Clerk) => table.clerk_may_read = true,
            Change::Revoke | Change::GiveTo(Role::Admin) => table.clerk_may_read = false,
            Change::Impose(rule) => _ = table.rules.insert(rule),
            Change::Lift(Rule::Unique) => {
                self.by_name
                    .values_mut()
                    .for_each(|it| _ = Rc::make_mut(it).rules.remove(&Rule::Unique));
            }
            Change::Lift(rule) => _ = table.rules.remove(&rule),
            Change::CreateIndex | Change::DropIndex | Change::GrantWrites => {}
        }
        match change {
            Change::CreateIndex | Change::Impose(Rule::Unique) => "CREATE INDEX",
            Change::DropIndex | Change::Lift(Rule::Unique) => "DROP INDEX",
            Change::Grant | Change::GrantWrites => "GRANT",
            Change::Revoke => "REVOKE",
            _ => "ALTER TABLE",
        }
    }
}
