//! COPY in both directions.

use crate::Cluster;
use crate::client::Client;

const TABLE: &str = "CREATE TABLE t (k INT PRIMARY KEY, s TEXT)";

/// Sends the data a few bytes at a time, since a message may end anywhere.
async fn load(client: &mut Client, options: &str, data: &[u8]) -> String {
    client.script(&format!("COPY t FROM STDIN {options}"));
    data.chunks(3).for_each(|piece| _ = client.raw(b'd', piece));
    client.raw(b'c', &[]).answer().await
}

async fn dump(client: &mut Client, options: &str) -> Vec<u8> {
    let answer = client.script(&format!("COPY t TO STDOUT {options}")).answer().await;
    assert!(answer.starts_with("copy out, copy done, COPY "), "{answer}");
    std::mem::take(&mut client.copied)
}

#[tokio::test]
async fn awkward_values_survive_every_format() {
    let cluster = Cluster::start().await;
    let mut client = cluster.client().await;
    client.script(TABLE).answer().await;
    let text = b"1\t\\N\n2\t\n3\ta,\"b\"\\n\\t\\\\N\n4\t\\\\.\n";
    assert_eq!(load(&mut client, "", text).await, "copy in, COPY 4, ready I");
    assert_eq!(
        dump(&mut client, "CSV HEADER").await,
        b"k,s\n1,\n2,\"\"\n3,\"a,\"\"b\"\"\n\t\\N\"\n4,\\.\n"
    );
    let odd = "(FORMAT csv, DELIMITER ';', QUOTE '''', ESCAPE '\\', NULL 'none', HEADER)";
    for options in ["", "CSV", odd, "BINARY", "WITH DELIMITER AS E'\\b' NULL AS '-'"] {
        let data = dump(&mut client, options).await;
        client.script("DELETE FROM t").answer().await;
        assert_eq!(
            load(&mut client, options, &data).await,
            "copy in, COPY 4, ready I",
            "{options}"
        );
        assert_eq!(dump(&mut client, "").await, text, "{options}");
    }
}

#[tokio::test]
async fn a_bad_file_loads_nothing_and_names_its_line() {
    let cluster = Cluster::start().await;
    let mut client = cluster.client().await;
    client.script(TABLE).answer().await;
    for (options, data, error) in [
        ("CSV", &b"1,\"a\r\nb\"\r\nx,c\r\n"[..], "22P02 (COPY t, line 3, column k)"),
        ("CSV", b"1,a\n1,b\n", "23505 (COPY t, line 2)"),
        ("CSV", b"1,a\n2\n", "22P04 (COPY t, line 2)"),
        ("CSV", b"1,a,b\n", "22P04 (COPY t, line 1)"),
        ("CSV", b"1,\"a\n", "22P04 (COPY t, line 1)"),
        ("(FORMAT csv, HEADER match)", b"s,k\n", "22P04 (COPY t, line 1)"),
        ("", b"1\t\xff\n", "22021 (COPY t, line 1, column s)"),
        ("", b"1\ta\n\\.\n2\tb\n", "22P04 (COPY t, line 2)"),
        (
            "BINARY",
            b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\0\0",
            "22P04 (COPY t, line 1, column k)",
        ),
    ] {
        let answer = load(&mut client, options, data).await;
        assert_eq!(answer, format!("copy in, error {error}, ready I"));
    }
    client.script("COPY t FROM STDIN").raw(b'd', b"1\ta\n").raw(b'f', b"changed my mind\0");
    assert_eq!(client.answer().await, "copy in, error 57014, ready I");
    assert_eq!(client.script("COPY t FROM '/etc/passwd'").answer().await, "error 0A000, ready I");
    assert_eq!(dump(&mut client, "").await, b"");
}

#[tokio::test]
async fn copy_works_inside_a_script_and_by_the_extended_protocol() {
    let cluster = Cluster::start().await;
    let mut client = cluster.client().await;
    client.script(&format!("{TABLE}; COPY t (k) FROM STDIN; SELECT count(*) FROM t"));
    let answer = client.raw(b'd', b"1\n2\n").raw(b'c', &[]).answer().await;
    assert_eq!(answer, "CREATE TABLE, copy in, COPY 2, 1 columns, [2], SELECT 1, ready I");
    client.run("COPY t (k) FROM STDIN").sync().raw(b'd', b"3").raw(b'c', &[]).sync();
    assert_eq!(client.answer().await, "copy in, COPY 1, ready I");
    client.run("COPY (SELECT k FROM t WHERE k > 1) TO STDOUT").sync().answer().await;
    assert_eq!(client.copied, b"2\n3\n");
}
