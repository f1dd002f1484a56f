//! A finished result that has waited for over a second leaves only under today's privileges.

use std::time::Duration;

use crate::Cluster;
use crate::client::Client;

const REVOKE: &str = "REVOKE SELECT ON t FROM ann";

struct Ward {
    cluster: Cluster,
    admin: Client,
    ann: Client,
    /// A query of a past position, which gives `old`.
    past: String,
    /// Moves the horizon beyond that position.
    expire: String,
}

impl Ward {
    async fn start() -> Self {
        let cluster = Cluster::start().await;
        let mut admin = cluster.client().await;
        let setup =
            "CREATE ROLE ann LOGIN PASSWORD 'p'; CREATE TABLE t (k INT PRIMARY KEY, v TEXT);
            CREATE TABLE u (k INT PRIMARY KEY); GRANT ALL ON t, u TO ann;
            INSERT INTO t VALUES (1, 'old'), (2, 'other')";
        admin.script(setup).answer().await;
        let position = admin.positions.last().unwrap();
        let past = format!("SELECT v FROM t AS OF POSITION {position} WHERE k = 1");
        admin.script("UPDATE t SET v = 'new' WHERE k = 1").answer().await;
        let expire = format!("CALL daybook.advance_horizon({})", admin.positions.last().unwrap());
        let mut ann = Client::connect(&cluster, false).await;
        ann.log_in("ann", "p", None).await;
        Self { cluster, admin, ann, past, expire }
    }

    /// Sends what Ann has written, which reads once. Then `change` is made, and her Sync comes late.
    async fn sync_after(&mut self, change: &str) -> String {
        let before = self.cluster.engine.stats().reads;
        self.ann.flush().await;
        while self.cluster.engine.stats().reads == before {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let changed = self.admin.script(change).answer().await;
        assert!(!changed.contains("error"), "{changed}");
        tokio::time::sleep(Duration::from_millis(1100)).await;
        self.ann.sync().answer().await
    }
}

#[tokio::test]
async fn a_result_that_waits_for_a_sync_is_withheld() {
    for (change, expected) in [
        (Some(REVOKE), "error 42501, ready I"),
        (None, "error YD002, ready I"),
        (Some("REVOKE SELECT ON u FROM ann"), "[old], SELECT 1, ready I"),
    ] {
        let mut ward = Ward::start().await;
        ward.ann.run(&ward.past);
        let change = change.unwrap_or(&ward.expire).to_owned();
        assert_eq!(ward.sync_after(&change).await, expected, "{change}");
        assert!(ward.ann.script("SELECT 1").answer().await.ends_with("SELECT 1, ready I"));
    }
}

#[tokio::test]
async fn so_is_one_of_a_role_that_may_no_longer_log_in() {
    let mut ward = Ward::start().await;
    ward.ann.run(&ward.past);
    assert_eq!(ward.sync_after("ALTER ROLE ann NOLOGIN").await, "error 42501, ready I");
}

#[tokio::test]
async fn so_are_the_rows_of_a_copy() {
    let mut ward = Ward::start().await;
    ward.ann.run("COPY t TO STDOUT");
    assert_eq!(ward.sync_after(REVOKE).await, "copy out, error 42501, ready I");
    assert_eq!(ward.ann.copied, b"");
}

#[tokio::test]
async fn a_portal_does_not_go_on_past_rows_that_were_withheld() {
    let mut ward = Ward::start().await;
    ward.ann.script("BEGIN").answer().await;
    ward.ann.parse("all", "SELECT v FROM t").bind_portal(("rows", "all"), false, &[]);
    ward.ann.sync().answer().await;
    ward.ann.script("SAVEPOINT s").answer().await;
    ward.ann.execute_portal("rows", 1);
    assert_eq!(ward.sync_after(REVOKE).await, "error 42501, ready E");
    ward.admin.script("GRANT SELECT ON t TO ann").answer().await;
    ward.ann.script("ROLLBACK TO s").answer().await;
    assert_eq!(ward.ann.execute_portal("rows", 1).sync().answer().await, "error 55000, ready E");
}

#[tokio::test]
async fn later_answers_end_the_connection_and_a_commit_among_them_gives_40003() {
    for (later, expected) in
        [("SET TimeZone = 'UTC'", "42501"), ("INSERT INTO u VALUES (1)", "40003")]
    {
        let mut ward = Ward::start().await;
        ward.ann.run(&ward.past).run(later);
        assert_eq!(ward.sync_after(REVOKE).await, format!("error {expected}"));
    }
}

#[tokio::test]
async fn a_result_is_not_withheld_for_what_its_own_request_takes_away() {
    let mut ward = Ward::start().await;
    let own = "CREATE VIEW v AS SELECT v FROM t WHERE k = 1";
    ward.admin.script(own).answer().await;
    ward.admin.run(&ward.past).run("SELECT * FROM v");
    ward.admin.run("CREATE OR REPLACE VIEW v AS SELECT v FROM t WHERE k = 2").run("COMMIT");
    ward.admin.run(&ward.expire).run("COMMIT");
    ward.admin.flush().await;
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let answer = ward.admin.sync().answer().await;
    assert!(answer.starts_with("[old], SELECT 1, [new], SELECT 1"), "{answer}");
    assert!(!answer.contains("error"), "{answer}");
}
