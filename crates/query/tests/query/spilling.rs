//! Rows that go to disk come back as they were, or not at all.

use std::sync::Arc;

use daybook_disk::{Disk, WriteFault};
use daybook_query::{Context, Env, Limits, Scratch, ScratchLimits};
use daybook_value::interrupt::Interrupt;
use daybook_value::{Result, Value};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::agreement::{CORPUS, lines};
use crate::database::{Database, answer, answer_with};
use crate::distorted::Distorted;
use crate::random::{Generator, TABLES, seeds};
use crate::same_rows::ODD_VALUES;
use crate::watched_disk::WatchedDisk;

struct Rig {
    database: Database,
    disk: Arc<WatchedDisk>,
    scratch: Scratch,
}

impl Rig {
    fn new(tables: &str, limits: ScratchLimits) -> Self {
        let disk = WatchedDisk::new(1);
        Self { database: Database::new(tables), scratch: Scratch::new(disk.clone(), limits), disk }
    }

    fn assert_nothing_is_left(&self) {
        assert_eq!((self.disk.open_files().len(), self.scratch.used_bytes()), (0, 0));
        assert_eq!(self.disk.list().unwrap(), [""; 0]);
    }

    /// Checks seeded plans of a query against their answers in memory, with seeded threads and sizes of run.
    /// Returns whether it spilled.
    fn compare(&self, sql: &str, tries: u64, run_bytes: std::ops::Range<usize>) -> bool {
        let Ok((plan, _, snapshot)) = self.database.prepare(sql) else { return false };
        let before = self.scratch.written_bytes();
        for seed in (0..tries).map(|seed| seed << 32 | sql.len() as u64) {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let run_bytes = rng.random_range(run_bytes.clone()) >> rng.random_range(0..4);
            let cores = rng.random_range(1..=8);
            let limits = Limits { cores, spill_above_bytes: Some(run_bytes), ..Limits::default() };
            let reader = Distorted { snapshot: snapshot.clone(), seed };
            let expected = answer(&plan, &reader, &[], Limits { cores: 1, ..Limits::default() });
            let found = answer_with(&plan, &reader, &[], limits, Some(&self.scratch));
            assert!(found == expected, "{sql}\n{limits:?}\n{found:.300?}\n{expected:.300?}");
            self.assert_nothing_is_left();
        }
        self.scratch.written_bytes() > before
    }

    /// Runs [`SORT`] from disk. `first` is called with the first row. The rows must be right.
    fn sort(&self, cores: usize, first: impl FnOnce() -> Result<()>) -> Result<()> {
        let (plan, _, snapshot) = self.database.prepare(SORT).unwrap();
        let (settings, mut first, mut n) = (Default::default(), Some(first), SORTED_ROWS);
        let limits = Limits { cores, spill_above_bytes: Some(256 << 10), ..Limits::default() };
        let context = Context { limits, scratch: Some(&self.scratch), ..Context::new(&settings) };
        let outcome = plan.execute(&Env::new(&snapshot, &[], &context), &mut |row| {
            assert_eq!(row, [Value::Int(n), Value::text(format!("oxycodone {n}"))]);
            n -= 1;
            first.take().map_or(Ok(()), |first| first())
        });
        assert_eq!(outcome.is_ok(), n == 0, "{outcome:?} with {n} rows to come");
        self.assert_nothing_is_left();
        outcome.map(drop)
    }
}

const SORTED_ROWS: i64 = 20_000;
const SORT: &str = "SELECT n, drug FROM (SELECT n, 'oxycodone ' || n AS drug
    FROM generate_series(1, 20000) n OFFSET 0) t ORDER BY n DESC, drug";

fn code(outcome: Result<()>) -> String {
    outcome.unwrap_err().code.as_str().to_owned()
}

#[test]
fn generated_queries_give_the_same_bytes_wherever_they_spill() {
    let rig = Rig::new(TABLES, ScratchLimits::default());
    let random = seeds(1_000).map(|seed| Generator::new(seed, true).query());
    let queries = lines(CORPUS).map(str::to_owned).chain(random);
    let spilled = queries.filter(|sql| rig.compare(sql, 4, 8..500)).count();
    assert!(spilled > 300, "only {spilled} queries spilled");
}

const BIG: &str = "CREATE TABLE big (id INT, k INT, n NUMERIC, PRIMARY KEY (id));
    INSERT INTO big SELECT id, id * 7919 % 20011, round(id % 3, id % 4) FROM generate_series(1, 30000) id";

#[test]
fn ties_spellings_and_sums_of_floats_survive_many_runs_and_parts() {
    let rig = Rig::new(BIG, ScratchLimits::default());
    for sql in [
        "SELECT id FROM big ORDER BY k % 100 DESC",
        "SELECT id FROM big ORDER BY repeat('x', 20) || k % 1000, n DESC",
        "SELECT id FROM big ORDER BY k % 100 DESC LIMIT 7000 OFFSET 3",
        "SELECT DISTINCT ON (k % 5000) id FROM big ORDER BY k % 5000, n",
        "SELECT k, count(*), min(n), max(n), sum(n), avg(id), stddev(n) FROM big GROUP BY k",
        "SELECT k % 9000, sum(id * interval '1 day 1 s'), bool_or(id > 9000) FROM big GROUP BY 1",
        "SELECT n + k % 3000, sum(id::float8 / 7), string_agg(id::text, ',') FROM big GROUP BY 1",
        "SELECT n, count(DISTINCT k), sum(DISTINCT k::float8 / 7) FROM big GROUP BY n",
        "SELECT array_agg(DISTINCT n + k), array_agg(id ORDER BY k % 7 DESC) FROM big",
        "SELECT string_agg(DISTINCT k::text, ',' ORDER BY k::text DESC), count(*) FROM big",
        "SELECT DISTINCT k % 5000, n FROM big",
        "SELECT k + n FROM big EXCEPT SELECT id * 2 FROM big",
        "SELECT id, lag(id) OVER (PARTITION BY k % 999 ORDER BY n) FROM big",
        "SELECT id, rank() OVER w, sum(k) OVER w FROM big WINDOW w AS (ORDER BY k % 77)",
        "SELECT id, sum(id) OVER (ORDER BY k RANGE BETWEEN 30 PRECEDING AND 2 FOLLOWING) FROM big WHERE id < 9000",
        "SELECT lead(id, k % 9000) OVER w, ntile(7) OVER w, cume_dist() OVER w,
           last_value(id) OVER (w GROUPS BETWEEN 1 PRECEDING AND 40 FOLLOWING)
         FROM big WINDOW w AS (PARTITION BY id % 10 = 0 ORDER BY k / 3)",
        "SELECT n + k % 3000, sum(id::float8 / 7), max(n), avg(1 / (id - 9)::float8) FROM big GROUP BY 1 LIMIT 2000",
        "SELECT x.id, y.id FROM big x JOIN big y USING (k)",
        "SELECT x.id, y.id FROM big x LEFT JOIN big y USING (k) LIMIT 50000",
        "SELECT x.id, y.id FROM big x LEFT JOIN big y ON repeat('x', 30) || x.k = repeat('x', 30) || y.k / 2 LIMIT 9000",
        "SELECT x.id, y.id FROM big x LEFT JOIN big y ON x.id = y.k",
        "SELECT x.id, y.id FROM (SELECT id, id / 3 AS k FROM big WHERE id < 7 ORDER BY 2) x
         LEFT JOIN (SELECT id, k / 19000 AS k FROM big OFFSET 0) y USING (k)",
        "SELECT id, (SELECT array_agg(y.id) FROM big y WHERE y.k = x.k AND y.n > 0) FROM big x",
        "SELECT x.id, x.n, y.n FROM big x FULL JOIN big y ON nullif(x.k, x.id % 900) = y.k + 5000",
        "SELECT x.id, y.id FROM big x LEFT JOIN big y ON x.k = y.k % 40 AND x.id % 7 = y.id % 7",
        "SELECT id FROM big x WHERE NOT EXISTS (SELECT FROM big y WHERE y.k / 2 = x.k)",
        "SELECT id FROM big x WHERE id < 300 AND EXISTS (SELECT FROM big y WHERE y.k / 400 = x.k / 300 AND y.id > x.id * 101)",
    ] {
        assert!(rig.compare(sql, 6, 50_000..400_000), "{sql} did not spill");
    }
}

#[test]
fn a_join_on_disk_meets_errors_where_one_in_memory_does() {
    let rig = Rig::new(ODD_VALUES, ScratchLimits::default());
    let (rx, fill) = ("(SELECT * FROM rx OFFSET 0) rx", "(SELECT * FROM fill OFFSET 0) f");
    let failing = "(SELECT id, 1 / (200 - id) AS one FROM rx OFFSET 0) rx";
    for from in [
        format!("{rx} JOIN {fill} ON rx.code::int = f.code"),
        format!("{rx} LEFT JOIN {fill} ON rx.id >= f.rx + 5 AND rx.code::int = f.code - 5"),
        format!("{rx} JOIN {fill} ON rx.id > f.rx AND rx.code::int = f.code + 5"),
        format!("{fill} JOIN {rx} ON rx.id >= f.rx AND rx.code::int = f.code"),
        format!(
            "{fill} JOIN {rx} ON rx.id <= f.rx AND rx.id + 3 > f.rx AND rx.code::int = f.days::int"
        ),
        format!("{fill} LEFT JOIN {rx} ON rx.id + f.rx > 12 AND rx.code::int = f.code"),
        format!("{fill} LEFT JOIN {rx} ON rx.id + f.rx <> 5 + f.id AND rx.code::int = f.code"),
        format!("{fill} LEFT JOIN {rx} ON f.rx > 2 AND rx.code::int % 10 = f.days::int + 4"),
        format!("{failing} JOIN {fill} ON rx.id + rx.one = f.rx"),
        format!("{failing} JOIN {fill} ON rx.id = f.rx AND rx.one >= 0"),
    ] {
        for limit in ["1", "3", "4", "6", "150", "250", "ALL"] {
            let sql = format!("SELECT rx.id, f.id FROM {from} LIMIT {limit}");
            assert!(rig.compare(&sql, 8, 8..4_000), "{sql} did not spill");
        }
    }
}

#[test]
fn a_join_on_disk_gives_no_row_from_beyond_an_error() {
    let rig = Rig::new(BIG, ScratchLimits::default());
    let outer = "SELECT n + 0 / (20000 - n) AS id FROM generate_series(1, 20000) n
        UNION ALL SELECT generate_series(1, 100)";
    for limit in [19_999, 20_000] {
        let join = "LEFT JOIN (SELECT id, k FROM big OFFSET 0) y USING (id)";
        let sql = format!("SELECT k FROM (SELECT * FROM ({outer}) x {join}) t LIMIT {limit}");
        assert_eq!(rig.database.run(&sql).is_ok(), limit < 20_000);
        assert!(rig.compare(&sql, 6, 50_000..400_000));
    }
}

#[test]
fn values_of_every_type_come_back_from_disk_as_they_were() {
    let rig = Rig::new(TABLES, ScratchLimits::default());
    for value in [
        "n > 3",
        "nullif(n, 4) * 3000000000",
        "n::float4 / 7",
        "(ARRAY['NaN', '-0', '-Infinity', '1e-320'])[n % 4 + 1]::float8",
        "round(n * 1e40, n % 5)",
        "(n || repeat('9', 100000) || '.' || repeat('0', 16000))::numeric",
        "repeat('é', n * 20)",
        "n::char(9)",
        "sha256(n::text::bytea)",
        "date '2020-01-01' + n",
        "time '10:00' + n * interval '1.5 s'",
        "timestamp '2020-01-01' + n * interval '1 h'",
        "timestamptz '2020-01-01Z' + n * interval '1 h'",
        "n * interval '1 mon -30 days 1 s'",
        "md5(n::text)::uuid",
        r#"('{"b":  1, "b": ' || n || '}')::json"#,
        r#"('{"z": [1.50, 1e30, null, true, {}, []], "aa": "' || repeat('x', n * 20) || '"}')::jsonb"#,
        "ARRAY[n::text, NULL, repeat('x', 300)]",
        "ARRAY[to_jsonb(n)]",
        "'{}'::int[] || nullif(n % 2, 0)",
    ] {
        let sql = format!(
            "SELECT * FROM (SELECT n, {value} AS v, -n AS m FROM generate_series(1, 20) n OFFSET 0) t ORDER BY n % 3"
        );
        rig.database.rows(&sql);
        assert!(rig.compare(&sql, 2, 8..200), "{value} did not spill");
    }
}

#[test]
fn what_passes_the_memory_limit_is_answered_on_any_number_of_cores() {
    let rig = Rig::new(TABLES, ScratchLimits::default());
    let folder = tempfile::tempdir().unwrap();
    // A simulated disk's contents would count as the statement's memory.
    let disk = Arc::new(daybook_disk::RealDisk::new(folder.path()).unwrap());
    let scratch = Scratch::new(disk, ScratchLimits { reserve_bytes: 0, ..Default::default() });
    let arm = |arm| format!("SELECT n * 8 + {arm} AS n FROM generate_series(0, 149999) n");
    let many = format!("({}) t", (0..8).map(arm).collect::<Vec<_>>().join(" UNION ALL "));
    let text = "repeat('x', 40) || n";
    for sql in [
        format!("SELECT n FROM {many} ORDER BY -n, {text} OFFSET 1199999"),
        format!("SELECT n FROM {many} ORDER BY -n, {text} LIMIT 1 OFFSET 1000000"),
        format!(
            "SELECT sum(c) FROM (SELECT count(*) c, max(n) FROM {many} GROUP BY n / 2, {text}) g"
        ),
        format!(
            "SELECT max(m) FROM (SELECT max(repeat('x', 30000) || n) m FROM {many} WHERE n < 4000 GROUP BY n) g"
        ),
        format!("SELECT avg(length({text})::float8 / 7), max({text}) FROM {many} GROUP BY n % 2"),
        format!("SELECT count(DISTINCT n), count(DISTINCT {text}) FROM {many}"),
        format!(
            "SELECT sum(l) FROM (SELECT lag(n) OVER (PARTITION BY n % 999 ORDER BY {text}) l FROM {many}) w"
        ),
        format!("SELECT sum(l) FROM (SELECT lag(n) OVER (ORDER BY {text}) l FROM {many}) w"),
        format!(
            "SELECT max(u.t), sum(t.n) FROM {many} LEFT JOIN (SELECT n, {text} AS t FROM {many} OFFSET 0) u USING (n)"
        ),
    ] {
        let (plan, _, snapshot) = rig.database.prepare(&sql).unwrap();
        let expected = rig.database.run(&sql).unwrap();
        for (memory_bytes, cores) in [(12 << 20, 1), (32 << 20, 2), (32 << 20, 64)] {
            let limits = Limits { memory_bytes, cores, ..Limits::default() };
            let run = |scratch| {
                limits.account().charge(|| answer_with(&plan, &snapshot, &[], limits, scratch))
            };
            assert_eq!(
                run(None).map(drop).map_err(|it| it.code.as_str().to_owned()),
                Err("54000".into()),
                "{sql}"
            );
            assert_eq!(run(Some(&scratch)).as_ref(), Ok(&expected), "{sql}\n{limits:?}");
        }
    }
}

#[test]
fn what_fits_in_memory_never_touches_the_disk() {
    let rig = Rig::new(BIG, ScratchLimits::default());
    let (plan, _, snapshot) =
        rig.database.prepare("SELECT DISTINCT k FROM big ORDER BY k DESC").unwrap();
    let (limits, changes) =
        (Limits { memory_bytes: 16 << 20, ..Limits::default() }, rig.disk.sim.changes());
    limits
        .account()
        .charge(|| answer_with(&plan, &snapshot, &[], limits, Some(&rig.scratch)))
        .unwrap();
    assert_eq!(rig.disk.sim.changes(), changes);
}

#[test]
fn what_nearly_fills_its_memory_is_answered_although_the_disk_has_no_room() {
    let sql = "SELECT n FROM generate_series(100001, 330000) n ORDER BY -n OFFSET 229999";
    let limits = Limits { memory_bytes: 16 << 20, ..Limits::default() };
    for (bytes, reserve_bytes, spills) in
        [(1 << 30, 0, true), (0, 0, false), (1 << 30, 1 << 60, false)]
    {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(daybook_disk::RealDisk::new(folder.path()).unwrap());
        let scratch = Scratch::new(
            disk,
            ScratchLimits { bytes, reserve_bytes, files: 9, cached_bytes: bytes },
        );
        let (plan, _, snapshot) = Database::new(TABLES).prepare(sql).unwrap();
        let found =
            limits.account().charge(|| answer_with(&plan, &snapshot, &[], limits, Some(&scratch)));
        assert_eq!(found.unwrap().rows, ["100001"]);
        assert_eq!(scratch.written_bytes() > 0, spills);
    }
}

fn contents(disk: &WatchedDisk) -> Vec<u8> {
    let [file] = &disk.open_files()[..] else { panic!("a sort has one file") };
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

#[test]
fn a_file_has_no_name_no_plaintext_and_a_key_of_its_own() {
    let (rig, mut seen) = (Rig::new(TABLES, ScratchLimits::default()), Vec::new());
    for _ in 0..2 {
        let look = || {
            assert_eq!(rig.disk.list().unwrap(), [""; 0]);
            seen.push(contents(&rig.disk));
            Ok(())
        };
        rig.sort(1, look).unwrap();
    }
    assert!(seen[0].len() > 500_000 && !seen[0].windows(9).any(|it| it == b"oxycodone"));
    let alike = seen[0].iter().zip(&seen[1]).filter(|(a, b)| a == b).count();
    assert!(alike < seen[0].len() / 200, "{alike} bytes are alike");
}

#[test]
fn a_damaged_file_gives_an_error_and_never_a_wrong_row() {
    let rig = Rig::new(TABLES, ScratchLimits::default());
    for seed in seeds(60) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let damage = || {
            let (bytes, file) = (contents(&rig.disk), &rig.disk.open_files()[0]);
            // The first run has the last rows, and only its first block has been read.
            let at = rng.random_range(10_000..100_000);
            match seed % 4 {
                0 => file.write_at(at as u64, &[bytes[at] ^ 1 << rng.random_range(0..8)]),
                1 => file.write_at(at as u64, &[0; 512]),
                2 => file.write_at(at as u64, &bytes[at + 100_000..][..20_000]),
                _ => file.resize(at as u64),
            }
            .unwrap();
            Ok(())
        };
        assert_eq!(code(rig.sort(1, damage)), "XX001", "seed {seed}");
    }
    rig.disk.sim.spoil_next_write(WriteFault::Lost);
    assert_eq!(code(rig.sort(4, || Ok(()))), "XX001");
    rig.disk.sim.fail_next_read(true);
    assert_eq!(code(rig.sort(4, || Ok(()))), "58030");
    rig.sort(4, || Ok(())).unwrap();
}

#[test]
fn spilling_stops_at_its_limits() {
    let rig = Rig::new(TABLES, ScratchLimits { bytes: 300_000, ..Default::default() });
    assert_eq!(code(rig.sort(4, || Ok(()))), "54000");
    assert!((200_000..=300_000).contains(&rig.scratch.written_bytes()));

    let rig = Rig::new(TABLES, ScratchLimits { files: 1, ..Default::default() });
    let sql = "SELECT a FROM (SELECT a FROM two ORDER BY c OFFSET 1) t ORDER BY -a";
    let (plan, _, snapshot) = rig.database.prepare(sql).unwrap();
    let limits = Limits { spill_above_bytes: Some(500), ..Limits::default() };
    assert_eq!(
        code(answer_with(&plan, &snapshot, &[], limits, Some(&rig.scratch)).map(drop)),
        "54000"
    );
    rig.sort(1, || Ok(())).unwrap();
}

#[test]
fn spilling_leaves_the_reserve_free_and_gives_its_room_back_when_the_store_grows() {
    let rig = Rig::new(TABLES, ScratchLimits { reserve_bytes: 10_000_000, ..Default::default() });
    *rig.disk.room_bytes.lock() = 10_300_000;
    assert_eq!(code(rig.sort(1, || Ok(()))), "53100");
    assert!((200_000..=300_000).contains(&rig.scratch.written_bytes()));

    *rig.disk.room_bytes.lock() = 20_000_000;
    let leave = |room| {
        *rig.disk.room_bytes.lock() = room;
        rig.scratch.give_way();
        assert_eq!(rig.disk.used_bytes() == 0, room == 10_000_000);
        Ok(())
    };
    rig.sort(1, || leave(15_000_000)).unwrap();
    assert_eq!(code(rig.sort(1, || leave(10_000_000))), "53100");
}

#[test]
fn a_disk_that_fills_without_warning_fails_only_the_statement() {
    let rig = Rig::new(TABLES, ScratchLimits::default());
    rig.disk.sim.set_capacity(Some(0));
    assert_eq!(code(rig.sort(4, || Ok(()))), "53100");
    rig.disk.sim.set_capacity(None);
    rig.sort(4, || Ok(())).unwrap();
}

#[test]
fn a_cancel_frees_the_file() {
    let rig = Rig::new(TABLES, ScratchLimits::default());
    for cores in [1, 4] {
        let interrupt = Interrupt::new(None, Default::default());
        let cancel = || {
            assert!(rig.disk.used_bytes() > 0);
            interrupt.cancel();
            Ok(())
        };
        assert_eq!(code(interrupt.watch(|| rig.sort(cores, cancel))), "57014");
    }
}

#[test]
fn nothing_outlives_a_crash_at_any_step() {
    let rig = Rig::new(TABLES, ScratchLimits::default());
    let (plan, _, snapshot) = rig.database.prepare(SORT).unwrap();
    let limits = Limits { spill_above_bytes: Some(256 << 10), ..Limits::default() };
    for changes in 0..20 {
        let scratch = Scratch::new(rig.disk.clone(), ScratchLimits::default());
        rig.assert_nothing_is_left();
        rig.disk.sim.crash_after(changes);
        answer_with(&plan, &snapshot, &[], limits, Some(&scratch)).unwrap_err();
        rig.disk.sim.restart();
        assert_eq!(rig.disk.sim.used_bytes(), 0);
    }
}
