//! COPY of more data than one thread takes at a time.

use daybook_session::{Reply, Session, Then};
use daybook_value::Result;

use crate::{Cluster, say};

const ROWS: usize = 20_000;

async fn start(session: &mut Session, sql: &str) -> Reply {
    let call = session.parse_script(sql).await.unwrap().remove(0);
    session.execute(call, Then::Sync).await.unwrap()
}

/// The error's code and place, if there is one.
async fn copy_in(session: &mut Session, sql: &str, data: &[u8]) -> Option<String> {
    let Reply::CopyIn(mut copy) = start(session, sql).await else { panic!("{sql} takes no data") };
    copy.push(data).unwrap();
    let loaded: Result<()> = async {
        session.execute(copy.finish(), Then::More).await?;
        session.sync().await
    }
    .await;
    let error = match loaded {
        Ok(()) => return session.take_released().last().and(None),
        Err(error) => session.abort(error).await,
    };
    Some(format!("{} {}", error.code, error.context.as_deref().unwrap_or_default()))
}

async fn copy_out(session: &mut Session, sql: &str) -> Vec<u8> {
    let Reply::CopyOut(mut copy) = start(session, sql).await else { panic!("{sql} gives no data") };
    let (mut data, mut count) = (copy.encoder.header(), 0);
    while let Some(rows) = copy.next().await.unwrap() {
        for row in rows {
            data.extend_from_slice(row);
            count += 1;
        }
    }
    assert_eq!(count, ROWS, "{sql}");
    [&data, copy.encoder.trailer()].concat()
}

#[tokio::test]
async fn rows_with_line_breaks_survive_every_format_in_pieces() {
    let cluster = Cluster::start();
    let session = &mut cluster.session(0, "admin").await;
    let filled = say(session, &format!(
        r#"CREATE TABLE a (k INT PRIMARY KEY, v TEXT); CREATE TABLE b (k INT PRIMARY KEY, v TEXT); CREATE INDEX ON b (v);
        INSERT INTO a SELECT n, nullif(repeat(E'\n1,"x""\\\n\\.\n', n % 13), '') FROM generate_series(1, {ROWS}) n"#
    )).await;
    assert_eq!(filled.last().unwrap(), &format!("INSERT 0 {ROWS}"));
    for options in ["", "(FORMAT csv, HEADER)", "(FORMAT csv, ESCAPE '\\')", "(FORMAT binary)"] {
        let out = format!("COPY a TO STDOUT {options}");
        let data = copy_out(session, &out).await;
        // In a transaction, rows are encoded one by one.
        say(session, "BEGIN").await;
        assert!(copy_out(session, &out).await == data, "{options}");
        say(session, "COMMIT; DELETE FROM b").await;
        assert_eq!(copy_in(session, &format!("COPY b FROM STDIN {options}"), &data).await, None);
        let same = "SELECT count(*) FROM a JOIN b USING (k) WHERE a.v IS NOT DISTINCT FROM b.v";
        assert_eq!(say(session, same).await, [format!("| {ROWS}")], "{options}");
        assert_eq!(say(session, "SELECT count(*) FROM b WHERE v > ''").await, ["| 18462"]);
    }
}

#[tokio::test]
async fn a_fault_in_any_piece_loads_nothing_and_names_its_line() {
    let cluster = Cluster::start();
    let session = &mut cluster.session(0, "admin").await;
    say(
        session,
        "CREATE TABLE p (k INT PRIMARY KEY); INSERT INTO p VALUES (1);
        CREATE TABLE t (k INT PRIMARY KEY, p INT REFERENCES p, v TEXT);
        CREATE TABLE counted (n INT GENERATED ALWAYS AS IDENTITY PRIMARY KEY, k INT, p INT, v TEXT);
        CREATE TABLE keyless (k INT, p INT, v TEXT)",
    )
    .await;
    // Lines of 64 bytes, so that line 4,097 ends the first piece.
    let lines: Vec<_> = (1..=ROWS).map(|n| format!("{n:05}\t1\t{:55}\n", "")).collect();
    for (line, text, expected) in [
        (15_000, "7\t1\tagain\n", "23505 COPY t, line 15000"),
        (15_000, "x\t1\t\n", "22P02 COPY t, line 15000, column k"),
        (15_000, "15000\t2\t\n", "23503 COPY t"),
        (4_097, "\\.\n", "22P04 COPY t, line 4097"),
    ] {
        let mut lines = lines.clone();
        lines[line - 1] = text.to_owned();
        let error = copy_in(session, "COPY t FROM STDIN", lines.concat().as_bytes()).await;
        assert_eq!(error.as_deref(), Some(expected));
        assert_eq!(say(session, "SELECT count(*) FROM t").await, ["| 0"]);
    }
    for table in ["counted", "keyless"] {
        let sql = format!("COPY {table} (k, p, v) FROM STDIN");
        assert_eq!(copy_in(session, &sql, lines.concat().as_bytes()).await, None);
        let in_place = format!(
            "SELECT count(*) FROM (SELECT k, row_number() OVER () AS place FROM {table}) t WHERE k = place"
        );
        assert_eq!(say(session, &in_place).await, [format!("| {ROWS}")], "{table}");
    }
}

#[tokio::test]
async fn a_key_that_is_taken_is_found_in_any_part_of_a_load() {
    let cluster = Cluster::start();
    let session = &mut cluster.session(0, "admin").await;
    say(session, "CREATE TABLE t (k INT PRIMARY KEY, u INT UNIQUE)").await;
    let data: String = (1..=50_000).map(|n| format!("{n}\t{n}\n")).collect();
    for (row, line) in [("1, 0", 1), ("50000, 0", 50_000), ("0, 2", 2), ("0, 49999", 49_999)] {
        say(session, &format!("DELETE FROM t; INSERT INTO t VALUES ({row})")).await;
        let error = copy_in(session, "COPY t FROM STDIN", data.as_bytes()).await;
        assert_eq!(error, Some(format!("23505 COPY t, line {line}")));
    }
    // The transaction's own delete frees a key that is still stored.
    say(session, "BEGIN; DELETE FROM t").await;
    assert_eq!(copy_in(session, "COPY t FROM STDIN", data.as_bytes()).await, None);
    say(session, "COMMIT").await;
    assert_eq!(say(session, "SELECT count(*) FROM t WHERE k = u").await, ["| 50000"]);
}
