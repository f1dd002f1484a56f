//! Policies beside other writers: whatever the leader rebases, the outcome is a serial one.

use crate::{Cluster, say};

/// Each lets a clerk have rows whose `n` is under 3.
const UNDER_THREE: [&str; 5] = [
    "n < 3",
    "n + other < 3",
    "n < (SELECT most FROM limits WHERE who = current_user)",
    "EXISTS (SELECT FROM limits WHERE who = current_user AND most > n)",
    "n IN (SELECT generate_series(0, most - 1) FROM limits)",
];

#[tokio::test]
async fn each_cell_that_a_policy_reads_is_raced_against_increments() {
    let cluster = Cluster::start();
    let admin = &mut cluster.session(0, "admin").await;
    let setup =
        "CREATE ROLE clerk LOGIN; CREATE TABLE rx (id int PRIMARY KEY, n int, other int, free int);
        CREATE TABLE limits (who text PRIMARY KEY, most int); GRANT ALL ON rx, limits TO clerk;
        INSERT INTO rx VALUES (1); INSERT INTO limits VALUES ('clerk');
        ALTER TABLE rx ENABLE ROW LEVEL SECURITY;
        CREATE POLICY seen ON rx FOR SELECT USING (true); CREATE POLICY p ON rx FOR UPDATE";
    admin.query(setup).await.unwrap();
    let clerk = &mut cluster.session(1, "clerk").await;
    let reset = "UPDATE rx SET n = 1, other = 0, free = 0; UPDATE limits SET most = 3";
    let add = |column, amount| format!("UPDATE rx SET {column} = {column} + {amount} WHERE id = 1");
    let lower = "UPDATE limits SET most = most - 2 WHERE who = 'clerk'".to_owned();
    let quick = [add("n", 1), add("n", 2), add("other", 2), add("free", 5), lower];
    let (mut kept, mut lost) = (0, 0);
    for (using, check) in UNDER_THREE.into_iter().flat_map(|it| [(it, "true"), ("true", it)]) {
        let policy = format!("ALTER POLICY p ON rx USING ({using}) WITH CHECK ({check})");
        admin.query(&policy).await.unwrap();
        for (slow, quick) in
            ["n", "free"].iter().flat_map(|it| quick.iter().map(|q| (add(it, 1), q)))
        {
            let story = format!("{policy}; {slow}; {quick}");
            admin.query(&format!("{reset}; {quick}")).await.unwrap();
            let is_allowed = say(clerk, &slow).await == ["UPDATE 1"];
            let serial = say(admin, "SELECT * FROM rx").await;

            admin.query(reset).await.unwrap();
            assert_eq!(
                say(clerk, &format!("BEGIN; {slow}")).await,
                ["BEGIN", "UPDATE 1"],
                "{story}"
            );
            admin.query(quick).await.unwrap();
            let end = say(clerk, "COMMIT").await;
            assert_eq!(end, [if is_allowed { "COMMIT" } else { "error 40001" }], "{story}");
            assert_eq!(say(admin, "SELECT * FROM rx").await, serial, "{story}");
            *if is_allowed { &mut kept } else { &mut lost } += 1;
        }
    }
    assert!(kept > 30 && lost > 30, "{kept} kept, {lost} lost");
}
