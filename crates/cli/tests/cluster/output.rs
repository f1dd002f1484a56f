//! A command exits with 0 only for work that was done, and output that was kept.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::fs::symlink;
use std::time::{Duration, SystemTime};

use daybook_cluster::{Membership, Peer};
use rustix::process::kill_process;

use crate::harness::{Cluster, Signal};

#[tokio::test]
async fn a_script_that_lacks_its_commit_is_not_sent() {
    let cluster = Cluster::up(1, 1).await;
    cluster.sql("proj1", "CREATE TABLE rx (id INT)").await;
    for (script, is_sent) in [
        ("BEGIN; INSERT INTO rx VALUES (1)", false),
        ("INSERT INTO rx VALUES (2); BEGIN", false),
        ("BEGIN; INSERT INTO rx VALUES (3); COMMIT AND CHAIN; INSERT INTO rx VALUES (4)", false),
        ("BEGIN; SAVEPOINT s; ROLLBACK TO s; INSERT INTO rx VALUES (5)", false),
        ("BEGIN; INSERT INTO rx VALUES (6); COMMIT; INSERT INTO rx VALUES (7)", true),
        ("INSERT INTO rx VALUES (8); BEGIN READ ONLY; SELECT 1", false),
        ("SELECT 'BEGIN'", true),
    ] {
        let done = cluster.command("sql").arg(script).output().await.unwrap();
        assert_eq!(done.status.success(), is_sent, "{script}: {done:?}");
    }
    let saved = cluster.sql("proj1", "SELECT sum(id) FROM rx").await;
    assert_eq!(saved.rows, [[Some("13".into())]]);
}

#[tokio::test]
async fn output_that_is_lost_fails_the_command() {
    let cluster = Cluster::up(1, 1).await;
    for words in ["receipt keys", "status --json", "member list", "sql VALUES(1)"] {
        let mut command = cluster.command(words);
        let full = File::options().write(true).open("/dev/full").unwrap();
        let child = command.stdout(full).stderr(std::process::Stdio::piped()).spawn().unwrap();
        let done = child.wait_with_output().await.unwrap();
        let said = String::from_utf8_lossy(&done.stderr);
        assert!(!done.status.success() && said.contains("output was lost"), "{words}: {said}");
    }
}

#[tokio::test]
async fn a_full_standard_error_changes_no_exit_code_and_lost_help_is_a_failure() {
    let cluster = Cluster::up(1, 1).await;
    let full = || File::options().write(true).open("/dev/full").unwrap();
    for (words, code) in [
        ("sql VALUES(1)", 0),
        ("export --output rows.csv VALUES(1)", 0),
        ("receipt --signers 1 --out receipt VALUES(1)", 0),
        ("sql VALUES(1/0)", 1),
        ("sql --unknown", 2),
    ] {
        let status = cluster.command(words).stderr(full()).status().await.unwrap();
        assert_eq!(status.code(), Some(code), "{words}");
    }
    assert_eq!(cluster.command("--help").stdout(full()).status().await.unwrap().code(), Some(1));
}

#[tokio::test]
async fn a_link_is_kept_and_its_file_is_replaced_only_when_whole() {
    let cluster = Cluster::up(1, 1).await;
    let (file, link) = (cluster.scratch().join("monday"), cluster.scratch().join("latest"));
    fs::write(&file, "old").unwrap();
    symlink("monday", &link).unwrap();
    cluster.expect_refusal("export --output latest --table absent", "42P01").await;
    assert_eq!(fs::read_to_string(&file).unwrap(), "old");
    for (words, text) in [
        ("export --output latest VALUES(77)", "77"),
        ("receipt --signers 1 --out latest VALUES(1)", "answer"),
    ] {
        cluster.run(words).await;
        assert!(link.is_symlink() && fs::read_to_string(&file).unwrap().contains(text), "{words}");
    }

    fs::write(&file, "earlier\n").unwrap();
    let mut command = cluster.command("export --output /dev/stdout VALUES(5)");
    command.stdout(File::options().append(true).open(&file).unwrap());
    assert!(command.status().await.unwrap().success());
    assert_eq!(fs::read_to_string(&file).unwrap(), "earlier\ncolumn1\n5\n");
}

#[tokio::test]
async fn a_dry_run_does_not_claim_to_have_checked_the_rows_of_a_dump() {
    let cluster = Cluster::up(1, 1).await;
    let dump = "--\n-- PostgreSQL database dump\n--\n\nCREATE TABLE public.doses (mg numeric);\n\n\
                COPY public.doses (mg) FROM stdin;\nno number\n\\.\n\n\
                --\n-- PostgreSQL database dump complete\n--\n\n";
    fs::write(cluster.scratch().join("old.sql"), dump).unwrap();
    assert!(cluster.run("import --dry-run old.sql").await.contains("not the values"));
}

#[tokio::test]
async fn up_renews_the_certificates_if_any_is_due() {
    let mut cluster = Cluster::up(1, 1).await;
    let own = cluster.home().keys_folder(Peer::Operator).join("tls.crt");
    let lasting = fs::read(&own).unwrap();
    cluster.run("renew --days 5").await;
    fs::write(&own, lasting).unwrap();
    cluster.kill_everything().await;
    cluster.start_up("").await;
    let node = Membership::load(&cluster.home(), "proj1".parse().unwrap()).unwrap();
    assert!(node.credentials().expires > SystemTime::now() + Duration::from_secs(100 * 86_400));
}

#[tokio::test]
async fn a_command_passes_a_frozen_projection() {
    let cluster = Cluster::up(1, 2).await;
    let url = fs::read_to_string(cluster.home().admin_url_path()).unwrap();
    let frozen = cluster.pid("proj1").await;
    kill_process(frozen, Signal::STOP).unwrap();
    let said = cluster.run(&format!("sql --url {} VALUES(41+1)", url.trim())).await;
    kill_process(frozen, Signal::CONT).unwrap();
    assert!(said.contains("42"), "{said}");

    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let url =
        format!("postgresql://a:b@{}/daybook?connect_timeout=1", silent.local_addr().unwrap());
    cluster.expect_refusal(&format!("sql --url {url} VALUES(1)"), "did not finish the login").await;
}

#[tokio::test]
async fn a_founding_that_stops_at_the_bundles_can_run_again() {
    let cluster = Cluster::up(1, 1).await;
    cluster.run("backup --to backup").await;
    let layout = "--log localhost:1 --projection localhost:2";
    for (folder, words) in [("a", "init"), ("b", "restore --from backup --keys daybook-data")] {
        let words = format!("{words} --dir {folder} {layout}");
        // No folder can be made under this name.
        let bundles = cluster.scratch().join(folder).join("bundles");
        fs::create_dir(bundles.parent().unwrap()).unwrap();
        symlink("absent", &bundles).unwrap();
        cluster.expect_refusal(&words, "bundles").await;
        fs::create_dir(bundles.with_file_name("absent")).unwrap();
        cluster.run(&words).await;
        assert!(bundles.is_symlink());
        assert!(bundles.join("log1.tar.gz").exists() && bundles.join("proj1.tar.gz").exists());
    }
}
