//! Random writes and changes of schema, and the names that they leave.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;

const TABLES: [&str; 3] = ["t", "u", "v"];
const COLUMNS: [&str; 4] = ["a", "b", "c", "d"];
pub const KEYS: u32 = 6;
pub const VALUES: u32 = 4;

/// Stands for a table or a column through its renames.
pub type Id = u32;

#[derive(Clone, Debug, PartialEq)]
pub struct Table {
    pub id: Id,
    /// Besides the key `k`, in the order of `*`.
    pub columns: Vec<(&'static str, Id)>,
}

#[derive(Clone, Debug, Default)]
pub struct Schema {
    pub tables: BTreeMap<&'static str, Table>,
    last_id: Id,
}

impl Schema {
    fn new_id(&mut self) -> Id {
        self.last_id += 1;
        self.last_id
    }

    /// One or more statements. The schema is changed as they would change it.
    pub fn statement(&mut self, random: &mut ChaCha8Rng) -> String {
        let name = *TABLES.choose(random).unwrap();
        let Some(mut table) = self.tables.remove(name) else { return self.create(name, random) };
        let free = TABLES.into_iter().find(|it| *it != name && !self.tables.contains_key(it));
        match (random.random_range(0..50), free) {
            (0, _) => format!("DROP TABLE {name}"),
            (1, _) => format!("DROP TABLE {name}; {}", self.create(name, random)),
            (2, Some(free)) => {
                self.tables.insert(free, table);
                format!("ALTER TABLE {name} RENAME TO {free}")
            }
            (3, _) if let Some(&other) = self.tables.keys().choose(random) => {
                let second = self.tables.insert(other, table).unwrap();
                self.tables.insert(name, second);
                let moves = [(name, "spare"), (other, name), ("spare", other)];
                moves.map(|(from, to)| format!("ALTER TABLE {from} RENAME TO {to}")).join("; ")
            }
            (kind, _) => {
                let sql = match kind {
                    ..16 => self.alter(name, &mut table, random),
                    _ => write(name, &table, random),
                };
                self.tables.insert(name, table);
                sql
            }
        }
    }

    fn create(&mut self, name: &'static str, random: &mut ChaCha8Rng) -> String {
        let columns = vec![("a", self.new_id()), ("b", self.new_id())];
        let table = Table { id: self.new_id(), columns };
        let fill = insert(name, &table, random);
        self.tables.insert(name, table);
        let key = format!("CONSTRAINT key{} PRIMARY KEY (k)", self.last_id);
        match random.random() {
            true => format!("CREATE TABLE {name} (k INT, a INT, b INT, {key}); {fill}"),
            false => format!(
                "CREATE TABLE {name} (k INT, a INT, b INT); {fill}; ALTER TABLE {name} ADD {key}"
            ),
        }
    }

    fn alter(&mut self, name: &str, table: &mut Table, random: &mut ChaCha8Rng) -> String {
        let place = random.random_range(0..table.columns.len());
        let column = table.columns[place].0;
        let is_free = |new: &&str| table.columns.iter().all(|(name, _)| name != new);
        match (random.random_range(0..8), COLUMNS.into_iter().filter(is_free).choose(random)) {
            (0..3, Some(new)) => {
                table.columns.push((new, self.new_id()));
                let default = ["", "DEFAULT 1", "DEFAULT 2"].choose(random).unwrap();
                format!("ALTER TABLE {name} ADD {new} INT {default}")
            }
            (3, Some(new)) => {
                table.columns[place].0 = new;
                format!("ALTER TABLE {name} RENAME {column} TO {new}")
            }
            (..5, _) if table.columns.len() > 1 => {
                table.columns.remove(place);
                format!("ALTER TABLE {name} DROP {column}")
            }
            (5, _) => {
                let ty = ["BIGINT", "NUMERIC(22,1)", "TEXT"].choose(random).unwrap();
                format!("ALTER TABLE {name} ALTER {column} TYPE {ty}")
            }
            _ => format!("CREATE INDEX index{} ON {name} ({column})", self.new_id()),
        }
    }
}

/// A literal that reads the same in each type that a column may have.
fn value(random: &mut ChaCha8Rng) -> String {
    match random.random_range(0..=VALUES) {
        VALUES => "NULL".to_owned(),
        value => format!("'{value}'"),
    }
}

fn insert(name: &str, table: &Table, random: &mut ChaCha8Rng) -> String {
    let rows = (0..KEYS).choose_multiple(random, 3).into_iter().map(|key| {
        let values: Vec<_> = table.columns.iter().map(|_| value(random)).collect();
        format!("({key}, {})", values.join(", "))
    });
    format!("INSERT INTO {name} VALUES {} ON CONFLICT DO NOTHING", Vec::from_iter(rows).join(", "))
}

fn write(name: &str, table: &Table, random: &mut ChaCha8Rng) -> String {
    let (column, key) = (table.columns.choose(random).unwrap().0, random.random_range(0..KEYS));
    let op = ["=", "=", "<"].choose(random).unwrap();
    match random.random_range(0..16) {
        0 => format!("TRUNCATE {name}"),
        // Enough rows for the table to be moved. No position has them.
        15 => format!("INSERT INTO {name} (k) SELECT generate_series(100, 1100); TRUNCATE {name}"),
        1 => format!("UPDATE {name} SET k = {} WHERE k = {key}", random.random_range(0..KEYS)),
        2..5 => format!("DELETE FROM {name} WHERE k {op} {key}"),
        5..10 => insert(name, table, random),
        _ => format!("UPDATE {name} SET {column} = {} WHERE k {op} {key}", value(random)),
    }
}
