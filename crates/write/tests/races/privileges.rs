//! Every role against every operation, and grants that change under a transaction.

use daybook_value::SqlState;

use crate::cluster::Cluster;

/// Most roles hold only the privilege that they are named for.
const SETUP: &str = "
    CREATE ROLE owner; GRANT CREATE ON SCHEMA public TO owner; CREATE ROLE nobody;
    CREATE TABLE t (id INT PRIMARY KEY, a INT); CREATE INDEX t_a ON t (a);
    INSERT INTO t VALUES (1, 1); ALTER TABLE t OWNER TO owner;
    CREATE VIEW v AS SELECT a FROM t; ALTER VIEW v OWNER TO owner;
    CALL daybook.place_hold('case', 1);
    CREATE ROLE reader; GRANT SELECT ON t TO reader;
    CREATE ROLE inserter; GRANT INSERT ON t TO inserter;
    CREATE ROLE updater; GRANT UPDATE ON t TO updater;
    CREATE ROLE deleter; GRANT DELETE ON t TO deleter;
    CREATE ROLE truncater; GRANT TRUNCATE ON t TO truncater;
    CREATE ROLE viewer; GRANT SELECT ON v TO viewer;
    CREATE ROLE creator; GRANT CREATE ON SCHEMA public TO creator;
    CREATE ROLE referrer IN ROLE creator; GRANT REFERENCES ON t TO referrer;
    CREATE ROLE editor IN ROLE reader, inserter, updater, deleter;
    CREATE ROLE deputy IN ROLE admin";

const ROLES: [&str; 13] = [
    "admin",
    "owner",
    "nobody",
    "reader",
    "inserter",
    "updater",
    "deleter",
    "truncater",
    "viewer",
    "creator",
    "referrer",
    "editor",
    "deputy",
];

/// Who may do each, besides the administrator.
const OPERATIONS: [(&str, &str); 39] = [
    ("SELECT * FROM t", "owner reader editor"),
    ("SELECT count(*) FROM history('t')", "owner reader editor"),
    ("SELECT count(*) FROM diff('t', 1, 2)", "owner reader editor"),
    ("SELECT * FROM v", "owner viewer"),
    ("INSERT INTO t VALUES (2) RETURNING _position", "owner inserter editor"),
    ("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING", "owner inserter editor"),
    ("INSERT INTO t VALUES (2) RETURNING a", "owner editor"),
    ("INSERT INTO t SELECT id + 1 FROM t", "owner editor"),
    ("INSERT INTO t VALUES (2, (SELECT a FROM v))", "owner"),
    ("INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET a = 2", "owner editor"),
    ("UPDATE t SET a = 2", "owner updater editor"),
    ("UPDATE t SET a = a + 1", "owner editor"),
    ("UPDATE t SET a = _position", "owner editor"),
    ("UPDATE t SET a = 2 WHERE id = 1", "owner editor"),
    ("UPDATE t SET a = 2 RETURNING id", "owner editor"),
    ("DELETE FROM t", "owner deleter editor"),
    ("DELETE FROM t WHERE a = 1", "owner editor"),
    ("DELETE FROM t RETURNING *", "owner editor"),
    ("TRUNCATE t", "owner truncater"),
    ("CREATE TABLE n (id INT)", "owner creator referrer deputy"),
    ("CREATE TABLE n (id INT REFERENCES t)", "owner referrer"),
    ("CREATE OR REPLACE VIEW v AS SELECT 1 AS a", "owner"),
    ("CREATE INDEX ON t (a, id)", "owner"),
    ("ALTER INDEX t_a RENAME TO other", "owner"),
    ("DROP INDEX t_a", "owner"),
    ("ALTER TABLE t ADD b INT", "owner"),
    ("ALTER TABLE t OWNER TO nobody", ""),
    ("DROP VIEW v", "owner"),
    ("DROP TABLE t CASCADE", "owner"),
    ("DROP SCHEMA public CASCADE", ""),
    ("GRANT SELECT ON t TO nobody", "owner"),
    ("REVOKE SELECT ON t FROM reader", "owner"),
    ("GRANT SELECT ON daybook.log TO nobody", "deputy"),
    ("GRANT reader TO nobody", ""),
    ("CREATE ROLE other", ""),
    ("ALTER ROLE admin PASSWORD 'taken over'", ""),
    ("DROP ROLE viewer", ""),
    ("CALL daybook.advance_horizon(1)", ""),
    ("CALL daybook.release_hold('case')", ""),
];

#[test]
fn each_role_may_do_exactly_what_it_was_granted() {
    let cluster = Cluster::with(SETUP);
    for (sql, allowed) in OPERATIONS {
        for role in ROLES {
            let may = role == "admin" || allowed.split(' ').any(|name| name == role);
            let refusal = cluster.nodes[0].begin(role).run(sql).err().map(|error| error.code);
            assert_eq!(
                refusal,
                (!may).then_some(SqlState::INSUFFICIENT_PRIVILEGE),
                "{role}: {sql}"
            );
        }
    }
}

#[test]
fn a_write_begun_before_a_revoke_cannot_commit_after_it() {
    let cluster = Cluster::with(SETUP);
    let mut open = cluster.nodes[1].begin("inserter");
    open.run("INSERT INTO t VALUES (2)").unwrap();
    cluster.ok("REVOKE INSERT ON t FROM inserter");
    assert_eq!(open.try_commit(), None);
}
