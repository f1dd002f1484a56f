//! Taking the literals out of a statement never changes what it means.

use crate::{Cluster, say};

#[tokio::test]
async fn a_columns_number_stays_one_wherever_its_query_stands() {
    let cluster = Cluster::start();
    let session = &mut cluster.session(0, "admin").await;
    say(session, "CREATE TABLE t (id INT PRIMARY KEY, due INT, n INT)").await;
    say(session, "INSERT INTO t VALUES (1, 9), (2, 5), (3, 5)").await;
    let rows = "(VALUES (3, 5), (2, 5), (1, 9))";
    for query in [
        format!("{rows} ORDER BY 2, 1 LIMIT 1"),
        format!("{rows} UNION ALL {rows} ORDER BY 2, 1 LIMIT 1"),
        "VALUES (3, 5), (2, 5), (1, 9) ORDER BY 2, 1 LIMIT 1".into(),
        format!("SELECT * FROM {rows} v (a, values) ORDER BY v.values, (1) LIMIT 1"),
    ] {
        let update = format!("UPDATE t SET n = 1 WHERE (id, due) IN ({query}) RETURNING id");
        assert_eq!(say(session, &update).await, ["| 2"], "{query}");
    }
    let distinct = format!("SELECT DISTINCT ON (v.values, (1)) * FROM {rows} v (a, values)");
    let update = format!("UPDATE t SET n = 1 WHERE (id, due) IN ({distinct})");
    assert_eq!(say(session, &update).await, ["UPDATE 3"]);
}
