//! Draws statements that must succeed, and says which events each one makes. It knows nothing of
//! how the catalog is stored. Whatever could be a patient's value is written as [`MARK`].

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::MARK;

const FLAGS: [&str; 3] = ["login", "superuser", "bypassrls"];
/// In the order in which an event lists them.
const PRIVILEGES: [&str; 3] = ["SELECT", "INSERT", "UPDATE"];
const SET: [Option<&str>; 2] = [None, Some("withheld")];

pub struct Model {
    random: ChaCha8Rng,
    names: u32,
    roles: BTreeMap<String, Role>,
    tables: Vec<Table>,
    /// The position that each keeps, and the one that placed it.
    holds: BTreeMap<String, (u64, u64)>,
    period: Option<&'static str>,
    /// Each is a kind, an object and a detail.
    expected: Vec<Value>,
}

#[derive(Default)]
struct Role {
    flags: [bool; 3],
    groups: BTreeSet<String>,
    has_setting: bool,
}

#[derive(Clone, Default)]
struct Table {
    name: String,
    is_dropped: bool,
    owner: String,
    /// Those beside its key, each with the name of its index.
    columns: Vec<(String, Option<String>)>,
    /// By grantee and column, as places in [`PRIVILEGES`].
    grants: BTreeMap<(String, Option<String>), BTreeSet<usize>>,
    is_guarded: bool,
    has_comment: bool,
    policies: BTreeSet<String>,
}

impl Model {
    pub fn new(seed: u64) -> Self {
        let (names, roles, tables, holds, period, expected) = Default::default();
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            names,
            roles,
            tables,
            holds,
            period,
            expected,
        }
    }

    /// A statement for the administrator, who last wrote at `last`, and its events in any order.
    pub fn next(&mut self, last: u64) -> (String, Vec<Value>) {
        loop {
            let sql = match self.random.random_range(0..10) {
                0..3 => self.on_roles(),
                3..6 => self.on_tables(),
                6..9 => self.on_grants(),
                _ => self.on_retention(last),
            };
            if let Some(sql) = sql {
                return (sql, std::mem::take(&mut self.expected));
            }
        }
    }

    /// The last statement has committed at `position`.
    pub fn committed(&mut self, position: u64) {
        self.holds.values_mut().filter(|it| it.1 == 0).for_each(|it| it.1 = position);
    }

    fn expect(&mut self, kind: &str, object: impl Into<Value>, detail: Value) {
        self.expected.push(json!([kind, object.into(), detail]));
    }

    fn new_name(&mut self, start: &str) -> String {
        self.names += 1;
        format!("{start}{}", self.names)
    }

    fn some_role(&mut self) -> Option<String> {
        self.roles.keys().choose(&mut self.random).cloned()
    }

    fn some_table(&mut self) -> Option<(usize, Table)> {
        let live = self.tables.iter().cloned().enumerate().filter(|it| !it.1.is_dropped);
        live.choose(&mut self.random)
    }

    fn on_roles(&mut self) -> Option<String> {
        let choice = self.random.random_range(0..8);
        if choice == 0 {
            let name = self.new_name("role");
            self.roles
                .insert(name.clone(), Role { flags: [true, false, false], ..Role::default() });
            self.expect("create role", &*name, json!({"login": [false, true], "password": SET}));
            return Some(format!("CREATE ROLE {name} LOGIN PASSWORD '{MARK}'"));
        }
        let (name, other) = (self.some_role()?, self.some_role()?);
        let role = self.roles.get_mut(&name)?;
        Some(match choice {
            1 => {
                let (flag, is_on) =
                    (self.random.random_range(0..FLAGS.len()), self.random.random());
                if std::mem::replace(&mut role.flags[flag], is_on) != is_on {
                    self.expect("alter role", &*name, json!({FLAGS[flag]: [!is_on, is_on]}));
                }
                format!("ALTER ROLE {name} {}{}", if is_on { "" } else { "NO" }, FLAGS[flag])
            }
            2 => {
                let (kind, given) = match self.random.random() {
                    true => ("set password", format!("'{MARK}'")),
                    false => ("remove password", "NULL".into()),
                };
                self.expect(kind, &*name, json!({}));
                format!("ALTER ROLE {name} PASSWORD {given}")
            }
            // Members' names sort after their groups', so there is no cycle.
            3 | 4 if other < name => {
                let was_member = role.groups.remove(&other);
                role.groups.extend((!was_member).then(|| other.clone()));
                let (verb, way) = if was_member { ("revoke", "FROM") } else { ("grant", "TO") };
                self.expect(&format!("{verb} role"), &*other, json!({"member": name}));
                format!("{verb} {other} {way} {name}")
            }
            5 => {
                let was = std::mem::replace(&mut role.has_setting, true).then_some("withheld");
                self.expect("alter role", &*name, json!({"app.patient": [was, "withheld"]}));
                format!("ALTER ROLE {name} SET app.patient = '{}'", self.new_name(MARK))
            }
            6 if self.tables.iter().all(|it| it.is_dropped || it.owner != name) => {
                self.drop_role(&name);
                format!("DROP ROLE {name}")
            }
            _ => return None,
        })
    }

    fn drop_role(&mut self, name: &str) {
        self.expect("drop role", name, json!({}));
        for group in self.roles.remove(name).unwrap().groups {
            self.expect("revoke role", group, json!({"member": name}));
        }
        for member in Vec::from_iter(self.roles.keys().cloned()) {
            if self.roles.get_mut(&member).unwrap().groups.remove(name) {
                self.expect("revoke role", name, json!({"member": member}));
            }
        }
        (0..self.tables.len()).for_each(|at| self.revoke(at, |it| it.0 == name, &[0, 1, 2].into()));
    }

    fn revoke(
        &mut self,
        table: usize,
        is_hit: impl Fn(&(String, Option<String>)) -> bool,
        taken: &BTreeSet<usize>,
    ) {
        for (key, held) in self.tables[table].grants.clone().into_iter().filter(|it| is_hit(&it.0))
        {
            self.expect_grant("revoke", table, &key, &held & taken);
            self.tables[table].grants.insert(key, &held - taken);
        }
    }

    fn expect_grant(
        &mut self,
        kind: &str,
        table: usize,
        (grantee, column): &(String, Option<String>),
        changed: BTreeSet<usize>,
    ) {
        let Table { name, is_dropped, .. } = self.tables[table].clone();
        let privileges = Vec::from_iter(changed.iter().map(|&it| PRIVILEGES[it]));
        let mut detail = json!({"on": "table", "grantee": grantee, "privileges": privileges});
        if let Some(column) = column {
            detail["column"] = json!((!is_dropped).then_some(column));
        }
        if !changed.is_empty() {
            self.expect(kind, name, detail);
        }
    }

    fn on_grants(&mut self) -> Option<String> {
        let ((at, table), role) = (self.some_table()?, self.some_role()?);
        let name = &table.name;
        let grantee = if self.random.random_ratio(1, 5) { "public".into() } else { role.clone() };
        let chosen = BTreeSet::from_iter((0..2).map(|_| self.random.random_range(0..3)));
        let listed = |suffix: &str| {
            Vec::from_iter(chosen.iter().map(|&it| format!("{}{suffix}", PRIVILEGES[it])))
                .join(", ")
        };
        Some(match self.random.random_range(0..9) {
            0..4 if grantee != table.owner => {
                let column = table.columns.choose(&mut self.random).map(|it| it.0.clone());
                let column = column.filter(|_| self.random.random());
                let listed =
                    listed(&column.as_ref().map_or(String::new(), |it| format!(" ({it})")));
                let key = (grantee.clone(), column);
                let held = table.grants.get(&key).cloned().unwrap_or_default();
                self.expect_grant("grant", at, &key, &chosen - &held);
                self.tables[at].grants.insert(key, &chosen | &held);
                format!("GRANT {listed} ON {name} TO {grantee}")
            }
            4 | 5 if grantee != table.owner => {
                self.revoke(at, |it| it.0 == grantee, &chosen);
                format!("REVOKE {} ON {name} FROM {grantee}", listed(""))
            }
            6 if role != table.owner => {
                self.expect(
                    "alter owner",
                    &**name,
                    json!({"on": "table", "owner": [table.owner, role]}),
                );
                self.revoke(at, |it| it.0 == table.owner, &[0, 1, 2].into());
                self.tables[at].owner = role.clone();
                format!("ALTER TABLE {name} OWNER TO {role}")
            }
            7 => {
                let was = table.is_guarded;
                self.tables[at].is_guarded = !was;
                self.expect("alter row security", &**name, json!({"enabled": [was, !was]}));
                let verb = if was { "DISABLE" } else { "ENABLE" };
                format!("ALTER TABLE {name} {verb} ROW LEVEL SECURITY")
            }
            8 if let Some(policy) = table.policies.first().filter(|_| self.random.random()) => {
                self.tables[at].policies.remove(policy);
                self.expect("drop policy", &**name, json!({"policy": policy}));
                format!("DROP POLICY {policy} ON {name}")
            }
            8 => {
                let policy = self.new_name("policy");
                self.tables[at].policies.insert(policy.clone());
                let (command, roles) = (json!([null, "SELECT"]), json!([null, ["public"]]));
                let detail =
                    json!({"policy": policy, "command": command, "roles": roles, "using": SET});
                self.expect("create policy", &**name, detail);
                format!("CREATE POLICY {policy} ON {name} FOR SELECT USING (id = '{MARK}')")
            }
            _ => return None,
        })
    }

    fn create_table(&mut self) -> String {
        let (name, text) = (self.new_name("table"), json!([null, "text"]));
        self.tables.push(Table { name: name.clone(), owner: "admin".into(), ..Table::default() });
        self.expect("create table", &*name, json!({"owner": [null, "admin"]}));
        let column = json!({"column": "id", "type": text, "not_null": [false, true]});
        self.expect("create column", &*name, column);
        let (key, ty) = (format!("{name}_pkey"), json!([null, "primary key"]));
        let key = json!({"constraint": key, "type": ty, "columns": [null, ["id"]]});
        self.expect("create constraint", &*name, key);
        format!("CREATE TABLE {name} (id TEXT PRIMARY KEY)")
    }

    fn on_tables(&mut self) -> Option<String> {
        let choice = self.random.random_range(0..12);
        if choice == 0 {
            return Some(self.create_table());
        }
        let (at, Table { name, columns, has_comment, .. }) = self.some_table()?;
        let place = (0..columns.len()).choose(&mut self.random);
        let (column, index) = place.map(|it| columns[it].clone()).unwrap_or_default();
        Some(match (choice, place) {
            (1 | 2, _) => {
                let (column, text) = (self.new_name("column"), json!([null, "text"]));
                self.tables[at].columns.push((column.clone(), None));
                let detail = json!({"column": column, "type": text, "default": SET});
                self.expect("create column", &*name, detail);
                format!("ALTER TABLE {name} ADD {column} TEXT DEFAULT '{MARK}'")
            }
            (3, Some(place)) => {
                self.expect("drop column", &*name, json!({"column": column}));
                if let Some(index) = index {
                    self.expect("drop index", &*name, json!({"index": index}));
                }
                self.revoke(at, |it| it.1.as_ref() == Some(&column), &[0, 1, 2].into());
                self.tables[at].columns.remove(place);
                format!("ALTER TABLE {name} DROP {column}")
            }
            (4, Some(place)) => {
                let new = self.new_name("column");
                self.expect("alter column", &*name, json!({"column": new, "name": [column, new]}));
                let Table { columns, grants, .. } = &mut self.tables[at];
                columns[place].0 = new.clone();
                let moved =
                    Vec::from_iter(grants.extract_if(.., |it, _| it.1.as_ref() == Some(&column)));
                grants.extend(
                    moved.into_iter().map(|(key, held)| ((key.0, Some(new.clone())), held)),
                );
                format!("ALTER TABLE {name} RENAME {column} TO {new}")
            }
            (5 | 6, Some(place)) if let Some(index) = index => {
                self.tables[at].columns[place].1 = None;
                self.expect("drop index", &*name, json!({"index": index}));
                format!("DROP INDEX {index}")
            }
            (5 | 6, Some(place)) => {
                let index = self.new_name("index");
                self.tables[at].columns[place].1 = Some(index.clone());
                self.expect(
                    "create index",
                    &*name,
                    json!({"index": index, "columns": [null, [column]]}),
                );
                format!("BEGIN; CREATE INDEX {index} ON {name} ({column}); COMMIT")
            }
            (7, _) => {
                let new = self.new_name("table");
                self.tables[at].name = new.clone();
                self.expect("alter table", &*new, json!({"name": [name, new]}));
                format!("ALTER TABLE {name} RENAME TO {new}")
            }
            (8, _) => {
                self.tables[at].has_comment = true;
                let was = has_comment.then_some("withheld");
                self.expect("alter table", &*name, json!({"comment": [was, "withheld"]}));
                format!("COMMENT ON TABLE {name} IS '{}'", self.new_name(MARK))
            }
            (9, _) => format!("INSERT INTO {name} (id) VALUES ('{}')", self.new_name(MARK)),
            (10, _) => format!("BEGIN; DROP TABLE {name}; CREATE ROLE undone; ROLLBACK"),
            (11, _) if self.random.random() => {
                self.tables[at].is_dropped = true;
                self.expect("drop table", &*name, json!({}));
                format!("DROP TABLE {name}")
            }
            _ => return None,
        })
    }

    fn on_retention(&mut self, last: u64) -> Option<String> {
        Some(match self.random.random_range(0..3) {
            0 => {
                let name = self.new_name(MARK);
                self.holds.insert(name.clone(), (last, 0));
                self.expect("place hold", Value::Null, json!({"keeps": last}));
                format!("CALL daybook.place_hold('{name}', {last})")
            }
            1 => {
                let (name, (keeps, placed)) = self.holds.pop_first()?;
                self.expect(
                    "release hold",
                    Value::Null,
                    json!({"keeps": keeps, "placed_at": placed}),
                );
                format!("CALL daybook.release_hold('{name}')")
            }
            _ => {
                let new = *[None, Some("7 years"), Some("30 days")].choose(&mut self.random)?;
                let old = std::mem::replace(&mut self.period, new);
                self.expect("set retention", Value::Null, json!({"period": [old, new]}));
                let given = new.map_or("NULL".into(), |it| format!("'{it}'"));
                format!("CALL daybook.set_retention({given})")
            }
        })
    }
}
