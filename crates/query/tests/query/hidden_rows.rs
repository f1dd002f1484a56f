//! Generated views over bad values, read by a role that may not read their tables.
//!
//! Each view is asked in several worlds, whose hidden rows differ. What it *shows* in a world is its
//! rows, in which a value may have failed. If finding those rows fails, it shows only that SQLSTATE.
//! Worlds in which it shows the same must give her the same for every query, to the letter.

use std::collections::BTreeMap;

use daybook_format::Space;
use daybook_query::{Bounds, Context, Env, Host, NoExtensions};
use daybook_value::{Result, SqlError, Value};
use itertools::Itertools;
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::database::Database;
use crate::distorted::Distorted;
use crate::random::seeds;

/// For each view. The first two have no bad value.
const WORLDS: usize = 6;
const COLUMNS: [&str; 4] = ["id", "ward", "code", "dx"];
const DIAGNOSES: [&str; 3] = ["flu", "gout", "pox"];

/// The start of each code that is no number.
const SECRET: &str = "secret";

/// Each gives [`COLUMNS`], and leaves rows out. `@` is the table of patients, or another step.
const HIDING: [&str; 20] = [
    "SELECT * FROM @ x WHERE ward = 1",
    "SELECT * FROM @ x WHERE code::int = 1",
    "SELECT * FROM @ x WHERE ward = 1 AND code::int > 0",
    "SELECT * FROM @ x WHERE ward = 1 OR code::int = 9",
    "SELECT * FROM @ x WHERE ward IN (SELECT code::int FROM staff)",
    "SELECT * FROM @ x WHERE ward = (SELECT min(code::int) FROM staff)",
    "SELECT * FROM @ x WHERE ward = (SELECT code::int FROM staff s WHERE s.id = x.ward)",
    "SELECT * FROM @ x WHERE ward = (SELECT ward FROM patient y WHERE y.dx = x.dx AND y.id < 4)",
    "SELECT * FROM @ x WHERE EXISTS (SELECT FROM staff s WHERE s.code::int = x.ward)",
    "SELECT * FROM @ x WHERE NOT EXISTS (SELECT FROM staff s WHERE s.id < x.code::int)",
    "SELECT x.* FROM @ x JOIN staff s ON s.code::int = x.ward",
    "SELECT x.id, x.ward, y.code::int::text code, x.dx FROM @ x LEFT JOIN patient y ON y.id = x.id + 3 WHERE x.ward = 1",
    "SELECT x.* FROM @ x LEFT JOIN staff s ON s.id = x.code::int WHERE s.id = 1",
    "SELECT x.* FROM @ x, generate_series(x.code::int, 1)",
    "SELECT DISTINCT ON (ward) * FROM @ x ORDER BY ward, code::int, id",
    "SELECT * FROM @ x ORDER BY code::int, id LIMIT 2",
    "SELECT min(id) id, ward, min(code) code, dx FROM @ x GROUP BY ward, dx HAVING max(code::int) = 1",
    "SELECT min(id) id, 1 ward, code::int::text code, min(dx) dx FROM @ x GROUP BY 3",
    "SELECT id, ward, code, dx FROM (SELECT *, rank() OVER (ORDER BY code::int) n FROM @ x) y WHERE n = 1",
    "SELECT * FROM @ x EXCEPT SELECT * FROM patient WHERE code::int > 1",
];

/// These keep every row.
const COMPUTING: [&str; 5] = [
    "SELECT id, ward, code::int::text code, dx FROM @ x",
    "SELECT id, code::int ward, '1' code, dx FROM @ x",
    "SELECT id, ward, (lead(code) OVER (ORDER BY id))::int::text code, dx FROM @ x",
    "SELECT id, ward, (sum(code::int) OVER (PARTITION BY dx))::text code, dx FROM @ x",
    "SELECT * FROM @ x UNION ALL SELECT id + 10, code::int, '1', 'flu' FROM staff",
];

/// `?` is a guess at a diagnosis, and `#` one at an id.
const PROBES: [&str; 16] = [
    "SELECT * FROM v",
    "SELECT id FROM v WHERE dx = ?",
    "SELECT id FROM v WHERE id = #",
    "SELECT * FROM v WHERE id = # AND dx = ?",
    "SELECT id FROM v WHERE id > # AND ward = 2",
    "SELECT id FROM v WHERE code = '2' AND dx = ?",
    "SELECT id FROM v WHERE 1 / (id - #) = 0",
    "SELECT id FROM v LIMIT #",
    "SELECT id FROM v ORDER BY id DESC LIMIT 1",
    "SELECT min(id) FROM v WHERE dx = ?",
    "SELECT dx, count(*) FROM v GROUP BY dx HAVING dx = ?",
    "SELECT v.id FROM guess g JOIN v USING (id) WHERE g.id = # AND v.dx = ?",
    "SELECT v.id FROM guess g LEFT JOIN v ON v.id = g.id AND v.dx = ? WHERE g.id = #",
    "SELECT (SELECT max(ward) FROM v WHERE v.id = g.id AND dx = ?) FROM guess g WHERE id = #",
    "SELECT id FROM guess g WHERE NOT EXISTS (SELECT FROM v WHERE v.id = g.id AND dx = ?)",
    "SELECT id FROM guess WHERE id = # AND id IN (SELECT id FROM v WHERE dx = ?)",
];

struct Reader {
    is_restricted: bool,
    /// Whether the views' own author may not read the tables either.
    has_restricted_author: bool,
}

impl Host for Reader {
    fn call(&self, id: u32, args: &[Value]) -> Result<Value> {
        NoExtensions.call(id, args)
    }

    fn rows(
        &self,
        id: u32,
        args: &[Value],
        bounds: &Bounds,
        emit: &mut dyn FnMut(&[Value]) -> Result<bool>,
    ) -> Result<()> {
        NoExtensions.rows(id, args, bounds, emit)
    }

    fn shows_whole(&self, _: Space) -> bool {
        !self.is_restricted
    }

    fn shows_whole_to_owner(&self, _: Space, _: Space) -> bool {
        !self.has_restricted_author
    }
}

const OWNER: Reader = Reader { is_restricted: false, has_restricted_author: false };

type Outcome = Result<Vec<Vec<Value>>>;

impl Reader {
    /// `estimates` chooses the plan.
    fn ask(&self, world: &Database, sql: &str, estimates: u64) -> Outcome {
        let (plan, _, snapshot) = world.prepare(sql).expect(sql);
        let (settings, mut rows) = (daybook_value::Context::default(), Vec::new());
        let context = Context { host: self, ..Context::new(&settings) };
        let reader = Distorted { snapshot, seed: estimates };
        plan.execute(&Env::new(&reader, &[], &context), &mut |row| {
            rows.push(row.to_vec());
            Ok(())
        })?;
        Ok(rows)
    }
}

/// Patients 1 to 3 are in ward 1, and are the same in each world. The others, and the staff, vary.
fn world(random: &mut ChaCha8Rng, is_sound: bool) -> Database {
    let code = |random: &mut ChaCha8Rng, good: u32| match !is_sound && random.random_ratio(1, 5) {
        true => format!("'{SECRET}{}'", random.random_range(0..100)),
        false => format!("'{good}'"),
    };
    let hidden = (4..8).map(|id| {
        let (ward, dx) = (random.random_range(2..4), DIAGNOSES.choose(random).unwrap());
        format!("({id}, {ward}, {}, '{dx}')", code(random, ward))
    });
    let hidden = { hidden }.join(", ");
    Database::new(&format!(
        "CREATE TABLE patient (id int, ward int, code text, dx text, PRIMARY KEY (id));
        CREATE INDEX by_dx ON patient (dx);
        CREATE TABLE staff (id int, code text, PRIMARY KEY (id));
        CREATE TABLE guess (id int, PRIMARY KEY (id));
        INSERT INTO patient VALUES (1, 1, '1', 'flu'), (2, 1, '1', 'gout'), (3, 1, '1', 'pox'), {hidden};
        INSERT INTO staff VALUES (1, '1'), (2, {});
        INSERT INTO guess SELECT generate_series(1, 8)",
        code(random, 0)
    ))
}

/// The names and queries of some views. The last is `v`, and each of the others is read by the next.
fn views(random: &mut ChaCha8Rng) -> Vec<(String, String)> {
    let (mut views, mut source) = (Vec::new(), "patient".to_owned());
    for level in 0..random.random_range(0..3) {
        let steps = if random.random() { &HIDING[..] } else { &COMPUTING };
        let query = steps.choose(random).unwrap().replace('@', &source);
        source = format!("({query})");
        if random.random() {
            source = format!("v{level}");
            views.push((source.clone(), query));
        }
    }
    let mut query = HIDING.choose(random).unwrap().replace('@', &source);
    if random.random_ratio(1, 4) {
        query = COMPUTING.choose(random).unwrap().replace('@', &format!("({query})"));
    }
    views.push(("v".to_owned(), query));
    views
}

fn shown(nurse: &Reader, world: &Database) -> String {
    let cell = |(row, column)| {
        let sql = format!("SELECT {column} FROM v OFFSET {row} LIMIT 1");
        nurse.ask(world, &sql, 0).map_err(|error| error.code)
    };
    match nurse.ask(world, "SELECT FROM v", 0) {
        Ok(rows) => {
            format!("{:?}", (0..rows.len()).cartesian_product(COLUMNS).map(cell).collect_vec())
        }
        Err(error) => error.code.as_str().to_owned(),
    }
}

fn is_of_values(error: &SqlError) -> bool {
    ["21", "22"].contains(&&error.code.as_str()[..2])
}

#[test]
fn a_restricted_reader_learns_only_what_a_view_shows_and_loses_no_good_row() {
    let (mut compared_failing, mut compared_sound) = (0, 0);
    let (seeds, random) = (seeds(100), &mut ChaCha8Rng::seed_from_u64(0));
    let mut sound = (0..4).map(|_| world(random, true)).collect_vec();
    let mut spoilt = (0..24).map(|_| world(random, false)).collect_vec();
    for seed in seeds.clone() {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let views = views(random);
        let nurse = Reader { is_restricted: true, has_restricted_author: random.random() };
        let tried =
            if nurse.has_restricted_author { &views[..] } else { &views[views.len() - 1..] };
        let script = views.iter().map(|(name, it)| format!("CREATE VIEW {name} AS {it};")).join("");
        let mut fill = |probe: &&str| {
            let dx = format!("'{}'", DIAGNOSES.choose(random).unwrap());
            probe.replace('?', &dx).replace('#', &random.random_range(1..8).to_string())
        };
        let probes = PROBES.iter().chain(&PROBES[1..]).map(&mut fill).collect_vec();
        let mut seen = BTreeMap::<String, Vec<Outcome>>::new();
        for number in 0..WORLDS {
            let world = if number < 2 { &mut sound } else { &mut spoilt };
            let world = world.choose_mut(random).unwrap();
            let without_views = world.catalog.clone();
            world.write(&script);
            let fails_whole = |(name, _): &(String, _)| {
                OWNER.ask(world, &format!("SELECT FROM {name}"), 0).is_err()
            };
            let (has_doubt, mut outcomes) = (tried.iter().any(fails_whole), Vec::new());
            for sql in &probes {
                let case = format!("seed {seed}, world {number}: {script} {sql}");
                let hers = nurse.ask(world, sql, random.random_range(0..1000));
                let true_rows = OWNER.ask(world, sql, 0).ok();
                match &hers {
                    Ok(rows) => assert_eq!(Some(rows), true_rows.as_ref(), "{case}"),
                    Err(error) => {
                        assert!(is_of_values(error), "{error}: {case}");
                        assert!(!format!("{error:?}").contains(SECRET), "{error}: {case}");
                        assert!(has_doubt || true_rows.is_none(), "needless {error}: {case}");
                    }
                }
                outcomes.push(hers);
            }
            let shown = shown(&nurse, world);
            world.catalog = without_views;
            let Some(earlier) = seen.get(&shown) else {
                seen.insert(shown, outcomes);
                continue;
            };
            *(if has_doubt { &mut compared_failing } else { &mut compared_sound }) += 1;
            for (sql, (here, there)) in probes.iter().zip(outcomes.iter().zip(earlier)) {
                assert_eq!(here, there, "seed {seed}, world {number}: {script} {sql}");
            }
        }
    }
    println!("{compared_failing} worlds with a doubt were compared, and {compared_sound} without");
    assert!(compared_failing.min(compared_sound) > seeds.count() / 2);
}
