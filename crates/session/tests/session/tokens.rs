//! A token never hides what its session has already been told.

use std::time::Duration;

use daybook_format::ProjectionId;
use daybook_runtime::{Simulated, sleep};

use crate::{Cluster, say};

#[tokio::test]
async fn a_read_with_an_old_token_sees_the_sessions_last_write() {
    for (setting, clause) in [("daybook.min_position = 1", ""), ("a.b = 1", "AT LEAST POSITION 1")]
    {
        let cluster = Cluster::start();
        let a = &mut cluster.session(0, "admin").await;
        a.query("CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0)")
            .await
            .unwrap();
        cluster.running.starve(Some(ProjectionId(0)));
        a.query("UPDATE t SET v = 1 WHERE k = 1").await.unwrap();
        a.query(&format!("SET {setting}; SET daybook.wait_limit = 100")).await.unwrap();
        let read = format!("SELECT v FROM t {clause} WHERE k = 1");
        assert_eq!(say(a, &read).await, ["error YD003"]);
        cluster.running.starve(None);
        a.query("RESET daybook.wait_limit").await.unwrap();
        assert_eq!(say(a, &read).await, ["| 1"]);
    }
}

#[test]
fn an_argument_of_execute_sees_every_acknowledged_write() {
    Simulated::run(0, async {
        let cluster = Cluster::start();
        let (mut behind, mut writer) =
            (cluster.session(0, "admin").await, cluster.session(1, "admin").await);
        say(&mut behind, "CREATE TABLE t (k INT); PREPARE p (BOOL) AS SELECT $1").await;
        cluster.running.starve(Some(ProjectionId(0)));
        say(
            &mut writer,
            "BEGIN; SET LOCAL daybook.request_id = 'r'; INSERT INTO t VALUES (1); COMMIT",
        )
        .await;
        let feed = async {
            sleep(Duration::from_millis(100)).await;
            cluster.running.starve(None);
        };
        let (told, ()) =
            tokio::join!(say(&mut behind, "EXECUTE p (daybook.request_succeeded('r'))"), feed);
        assert_eq!(told, ["| t"]);
    });
}
