//! `up`, `demo`, `node`, `status` and `sql`, as a person uses them.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use daybook_node::report::NodeState;
use rustix::process::{Pid, kill_process};
use serde_json::{Value, json};

use crate::harness::{Cluster, Signal, until};

#[tokio::test]
async fn the_demo_gives_its_tour_twice_in_one_folder() {
    let cluster = Cluster::empty();
    let demo = format!("demo --exit --logs 3 --projections 2 --base-port {}", cluster.base_port);
    for _ in 0..2 {
        let tour = cluster.run(&demo).await;
        for line in ["the dose was mistyped", "2 of 2 projections", " 0 errors", "(YD001)"] {
            assert!(tour.contains(line), "{line:?} is missing from {tour}");
        }
    }
}

#[tokio::test]
async fn up_reports_a_death_stops_on_sigterm_and_reopens_elsewhere() {
    let mut cluster = Cluster::empty();
    let port = cluster.base_port;
    let output = cluster.start_up(&format!("--logs 1 --projections 2 --base-port {port}")).await;
    cluster.sql("proj1", "CREATE TABLE t (k INTEGER PRIMARY KEY, v TEXT)").await;
    cluster.sql("proj2", "INSERT INTO t VALUES (1, 'one, \"two\"'), (2, NULL)").await;
    cluster.signal("proj1", Signal::KILL).await;
    let reported = || fs::read_to_string(&output).unwrap().contains("proj1 died");
    until("the death to be reported", async || reported().then_some(())).await;

    let up = cluster.last_spawned();
    kill_process(Pid::from_raw(up.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert!(up.wait().await.unwrap().success());
    assert!(cluster.survey().await.nodes.iter().all(|node| node.state == NodeState::Down));
    assert!(cluster.run("status").await.contains("No node answers"));

    cluster.expect_refusal("up --logs 3", "has 1 log replicas and 2 projections").await;
    cluster.start_up(&format!("--base-port {}", port + 10)).await;
    assert_eq!(cluster.config().layout().projections[0].port(), port + 10);
    let csv = cluster.command("sql --csv").arg("SELECT * FROM t").output().await.unwrap();
    assert_eq!(String::from_utf8(csv.stdout).unwrap(), "k,v\n1,\"one, \"\"two\"\"\"\n2,\n");
    for (command, values, line) in [
        ("sql --csv", "'=1+1', -2.5", r#""'=1+1",-2.5"#),
        ("sql --csv", "'x;=y', 1", r#""x;=y",1"#),
        ("sql --csv --raw-text", "'=1+1', 'x;=y'", r#"=1+1,"x;=y""#),
        ("sql --csv", "NULL, ''", r#","""#),
    ] {
        let csv = cluster.command(command).arg(format!("SELECT {values}")).output().await.unwrap();
        assert_eq!(String::from_utf8(csv.stdout).unwrap().lines().nth(1), Some(line));
    }
    cluster.expect_refusal("sql SELEKT", "42601").await;
}

#[tokio::test]
async fn status_has_the_documented_fields() {
    let cluster = Cluster::up(1, 2).await;
    cluster.signal("proj2", Signal::KILL).await;
    let status: Value = serde_json::from_str(&cluster.run("status --json").await).unwrap();
    let [log, serving, down] = &status["nodes"].as_array().unwrap()[..] else { panic!("{status}") };
    let fields =
        |node: &Value, names: &str| json!(names.split(' ').map(|n| &node[n]).collect::<Vec<_>>());
    let port = cluster.base_port;

    assert_eq!(fields(log, "name role state leader"), json!(["log1", "log", "serving", true]));
    assert_eq!(log["http"], format!("http://127.0.0.1:{}", port + 100));
    assert!(log["pid"].is_u64() && log["commit_position"].as_u64() > Some(0));
    assert_eq!(
        fields(serving, "role sql horizon"),
        json!(["projection", format!("127.0.0.1:{port}"), 0])
    );
    assert!(serving["applied_position"].as_u64() >= serving["durable_position"].as_u64());
    for hash in ["applied_hash", "durable_hash"] {
        assert_eq!(serving[hash].as_str().unwrap().len(), 64);
    }
    assert_eq!(fields(down, "state pid applied_position"), json!(["down", null, null]));
}

#[tokio::test]
async fn a_folder_is_never_shared_overwritten_or_mistaken() {
    let (cluster, other) = (Cluster::up(1, 1).await, Cluster::empty());
    cluster.expect_refusal("node --name log1", "another process is using").await;
    cluster.expect_refusal("up", "another `daybook up`").await;
    cluster.expect_refusal("demo", "not the demo's").await;
    cluster.expect_refusal("node --name proj2", "not a member").await;
    let port = other.base_port;
    let init = format!(
        "init --dir daybook-data --log localhost:{port} --projection localhost:{}",
        port + 1
    );
    cluster.expect_refusal(&init, "already exists").await;

    other.run(&init).await;
    let foreign = format!("node --name log1 --data {}", other.dir().join("log1").display());
    cluster.expect_refusal(&foreign, &other.config().cluster.to_string()).await;
    fs::remove_file(other.home().config_path()).unwrap();
    other.expect_refusal(&init, "already exists").await;

    for secret in ["admin.url", "keys/operator/ca.key", "keys/log1/tls.key"] {
        assert_eq!(
            fs::metadata(cluster.dir().join(secret)).unwrap().permissions().mode() & 0o777,
            0o600
        );
    }
    let key = cluster.dir().join("keys/log1/tls.key");
    fs::set_permissions(key, fs::Permissions::from_mode(0o644)).unwrap();
    cluster.expect_refusal("node --name log1", "can be read by other users").await;
}
