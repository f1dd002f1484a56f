//! `daybook destroy plan`, beside the `daybook up` that runs the cluster.

use crate::archives::{await_archived, keep_keys};
use crate::harness::Cluster;

#[tokio::test]
async fn a_plan_counts_the_expired_versions_and_the_rows_that_stay() {
    let cluster = Cluster::up(3, 3).await;
    cluster.run("archive set one two").await;
    keep_keys(&cluster, "safe");
    cluster.run("archive trim --keep-mib 100 --keys safe").await;
    for sql in [
        "CREATE TABLE rx (id INT PRIMARY KEY, fills INT)",
        "INSERT INTO rx SELECT n, 0 FROM generate_series(1, 10) n",
        "UPDATE rx SET fills = 1 WHERE id <= 5",
        "DELETE FROM rx WHERE id > 7",
    ] {
        cluster.sql("proj1", sql).await;
    }
    let plan = "destroy plan --older-than 1ms";
    cluster.expect_refusal(plan, "nothing has expired").await;

    let mut applied = cluster.sql("proj1", "SELECT position FROM daybook.applied").await.rows;
    let horizon = applied.remove(0).remove(0).unwrap();
    cluster.sql("proj1", &format!("CALL daybook.advance_horizon({horizon})")).await;
    // This ends versions after the horizon, which have not expired.
    cluster.sql("proj1", "DELETE FROM rx WHERE id <= 2").await;
    await_archived(&cluster).await;
    cluster.expect_refusal("destroy plan --older-than 7years", "not yet older").await;

    let said = cluster.run(plan).await;
    assert!(said.contains(&format!("Entries 2 to {horizon} would be destroyed")), "{said}");
    assert!(said.lines().any(|it| it.split_whitespace().eq(["public.rx", "8", "7"])), "{said}");
    assert!(!cluster.dir().join("destroy-scratch").exists());
    assert_eq!(cluster.sql("proj2", "SELECT count(*) FROM rx").await.rows, [[Some("5".into())]]);
}
