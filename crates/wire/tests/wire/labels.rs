//! An error uses up the request id and the reason, at whatever step it comes.

use crate::Cluster;
use crate::client::Client;

type Failing = fn(&mut Client) -> &mut Client;

const FAILING: &[Failing] = &[
    |a| a.run("UPDATE t SET absent = 1").sync(),
    |a| a.run("UPDAT t SET k = 1").sync(),
    |a| a.script("WITH w AS (SELECT) UPDATE t SET"),
    |a| a.parse("", "UPDATE t SET k = $1").bind("", &["x"]).execute(0).sync(),
    |a| a.parse("", "UPDATE t SET k = $1").bind("", &[]).execute(0).sync(),
    |a| a.script("PREPARE p AS UPDATE t SET k = $1; EXECUTE p (1 / 0)"),
    |a| a.script("COPY t FROM STDIN").raw(b'f', b"given up\0"),
    |a| a.script("COPY absent FROM STDIN"),
    |a| a.script("SET TRANSACTION READ ONLY; DELETE FROM t"),
    |a| a.script("SELECT 1 / 0; DELETE FROM t"),
    |a| a.run("SELECT 1 / 0").run("DELETE FROM t").sync(),
    |a| a.parse("w", "DELETE FROM t").run("SELECT 1 / 0").bind("w", &[]).execute(0).sync(),
    |a| a.script("SELECT 1 / 0; SELECT 1"),
    |a| a.parse("", "DELETE FROM t").bind("absent", &[]).run("SELECT 1").sync(),
    |a| a.bind("absent", &[]).execute(0).run("DELETE FROM t").sync(),
    |a| a.run("SELECT absent FROM t").sync(),
    |a| a.script("SELECT FROM"),
    |a| a.script("SET daybook.person"),
    |a| a.script("LISTEN news"),
];

#[tokio::test]
async fn a_failed_transactions_label_is_neither_passed_on_nor_dropped() {
    let cluster = Cluster::start().await;
    let mut a = cluster.client().await;
    a.script("CREATE TABLE t (k INT)").answer().await;
    for (number, fail) in FAILING.iter().enumerate() {
        let label = format!("SET daybook.request_id = 'r{number}'; SET daybook.reason = 'why'");
        a.script(&label).answer().await;
        assert!(fail(&mut a).answer().await.contains("error"), "{number}");
        let left = a.script("SHOW daybook.request_id; SHOW daybook.reason").answer().await;
        let kept = [format!("[r{number}]"), "[why]".into()].map(|value| left.contains(&value));
        assert_eq!(kept, [false; 2], "{number}");
        let next = a.script("INSERT INTO t VALUES (1)").answer().await;
        assert_eq!(next, "error 55000, ready I", "{number}");
        let next = a.script("RESET ALL; INSERT INTO t VALUES (1)").answer().await;
        assert!(next.ends_with("INSERT 0 1, ready I"), "{number}: {next}");
    }
    let saved = a.script("SELECT count(*), count(_reason) FROM t").answer().await;
    assert!(saved.contains(&format!("[{} 0]", FAILING.len())), "{saved}");
}
