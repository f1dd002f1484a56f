//! Messages and output that a connection holds.

use std::time::Duration;

use daybook_session::Options;
use tokio::time::timeout;

use crate::Cluster;

#[tokio::test]
async fn long_messages_have_a_total_and_short_ones_need_none() {
    let options = Options { message_memory_bytes: 4 << 20, ..Options::default() };
    let cluster = Cluster::with(options).await;
    let (mut one, mut two) = (cluster.client().await, cluster.client().await);
    let mut other = cluster.client().await;
    other.script("SET daybook.wait_limit = '1min'").answer().await;
    for client in [&mut one, &mut two] {
        client.script("SET daybook.wait_limit = '50ms'").answer().await;
    }
    for client in [&mut one, &mut two] {
        client.bytes(b"Q").bytes(&(2u32 << 20).to_be_bytes()).flush().await;
    }
    let refused = async {
        tokio::select! {
            said = one.until("error", 1) => said,
            said = two.until("error", 1) => said,
        }
    };
    assert_eq!(timeout(Duration::from_secs(60), refused).await.unwrap(), "error 54000");
    assert_eq!(other.script("SELECT 1").answer().await, "1 columns, [1], SELECT 1, ready I");
    // A long one waits until there is room, and then gives it back.
    let long = format!("SELECT length('{}')", "x".repeat(2 << 20));
    let (said, ()) = tokio::join!(other.script(&long).answer(), async { drop((one, two)) });
    assert!(said.contains("[2097152]"), "{said}");
    let mut last = cluster.client().await;
    last.script("SET daybook.wait_limit = '1min'").answer().await;
    assert_eq!(last.script(&long).answer().await, said);
}

#[tokio::test]
async fn a_script_sends_its_results_before_they_pile_up() {
    let cluster = Cluster::start().await;
    let mut client = cluster.client().await;
    client.script(&format!("SET app.note = '{}'", "x".repeat(8000))).answer().await;
    let script = "SHOW app.note;".repeat(1200) + "SELECT pg_sleep(600)";
    let first = timeout(Duration::from_secs(60), client.script(&script).until("SHOW", 1)).await;
    assert!(first.expect("nothing was sent").ends_with("SHOW"));
    cluster.engine.terminate_all();
}
