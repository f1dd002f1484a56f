//! A write uses up the request id and the reason, at whatever step it fails.

use crate::Cluster;
use crate::client::Client;

/// The start of a request, and whether it is a write.
type Failing = (fn(&mut Client) -> &mut Client, bool);

const FAILING: &[Failing] = &[
    (|a| a.run("UPDATE t SET absent = 1").sync(), true),
    (|a| a.run("UPDAT t SET k = 1").sync(), true),
    (|a| a.script("WITH w AS (SELECT) UPDATE t SET"), true),
    (|a| a.parse("", "UPDATE t SET k = $1").bind("", &["x"]).execute(0).sync(), true),
    (|a| a.parse("", "UPDATE t SET k = $1").bind("", &[]).execute(0).sync(), true),
    (|a| a.script("PREPARE p AS UPDATE t SET k = $1; EXECUTE p (1 / 0)"), true),
    (|a| a.script("COPY t FROM STDIN").raw(b'f', b"given up\0"), true),
    (|a| a.script("COPY absent FROM STDIN"), true),
    (|a| a.script("SET TRANSACTION READ ONLY; DELETE FROM t"), true),
    (|a| a.script("SELECT 1 / 0; DELETE FROM t"), true),
    (|a| a.run("SELECT 1 / 0").run("DELETE FROM t").sync(), true),
    (|a| a.parse("w", "DELETE FROM t").run("SELECT 1 / 0").bind("w", &[]).execute(0).sync(), true),
    (|a| a.script("SELECT 1 / 0; SELECT 1"), false),
    (|a| a.parse("", "DELETE FROM t").bind("absent", &[]).run("SELECT 1").sync(), false),
    // A driver may prepare that one, and send both again.
    (|a| a.bind("absent", &[]).execute(0).run("DELETE FROM t").sync(), false),
    (|a| a.run("SELECT absent FROM t").sync(), false),
    (|a| a.script("SELECT FROM"), false),
    (|a| a.script("SET daybook.person"), false),
    (|a| a.script("LISTEN news"), false),
];

#[tokio::test]
async fn a_failed_writes_label_never_passes_to_the_next() {
    let cluster = Cluster::start().await;
    let mut a = cluster.client().await;
    a.script("CREATE TABLE t (k INT)").answer().await;
    for (number, (fail, is_write)) in FAILING.iter().enumerate() {
        let label = format!("SET daybook.request_id = 'r{number}'; SET daybook.reason = 'why'");
        a.script(&label).answer().await;
        assert!(fail(&mut a).answer().await.contains("error"), "{number}");
        let left = a.script("SHOW daybook.request_id; SHOW daybook.reason").answer().await;
        let kept = [format!("[r{number}]"), "[why]".into()].map(|value| left.contains(&value));
        assert_eq!(kept, [!is_write; 2], "{number}");
    }
}
