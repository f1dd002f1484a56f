//! The auditors' questions get the same answers as from PostgreSQL holding the same history.

use daybook_questions::{PostgresServer, ask, load};

use crate::harness::Cluster;

#[tokio::test]
async fn all_thirteen_agree_with_postgresql_after_corrections_and_deletes() {
    let Some(server) = PostgresServer::start().unwrap() else { return };
    let cluster = Cluster::up(1, 1).await;
    let (daybook, postgres) = (cluster.target(&["proj1"]), server.target().unwrap());
    let loaded = load(&daybook, &postgres, 20_000).await.unwrap();
    for number in 1..=13 {
        let timing = ask(&daybook, &postgres, &loaded, number, 1, &[0]).await.unwrap();
        assert!(timing.rows > 0, "question {number} found nothing to compare");
    }
}
