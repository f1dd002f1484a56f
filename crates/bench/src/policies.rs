//! Row security for the pharmacies' logins.
//!
//! Each login's range of pharmacies is looked up for every row that it writes. Any connection may
//! send any of the load's writes, so each range has them all. That costs the same as a narrow one.

use crate::cluster::Cluster;
use crate::error::Result;

const TABLES: [&str; 2] = ["prescriptions", "dispensings"];
const CONDITION: &str = "EXISTS (SELECT FROM bench_staff \
    WHERE login = current_user AND pharmacy_id BETWEEN first_pharmacy AND last_pharmacy)";

/// Puts the first `count` logins under the policy, or takes all from under it.
pub fn set(cluster: &Cluster, count: Option<u32>) -> Result<()> {
    let is_on = "SELECT count(*) FROM pg_class WHERE relname = 'prescriptions' AND relrowsecurity";
    let mut statements = Vec::new();
    if let Some(count) = count {
        statements.extend([
            "DROP TABLE IF EXISTS bench_staff CASCADE".to_owned(),
            "CREATE TABLE bench_staff (login TEXT PRIMARY KEY, first_pharmacy INT, last_pharmacy INT)".to_owned(),
            "GRANT SELECT ON bench_staff TO PUBLIC".to_owned(),
            format!(
                "INSERT INTO bench_staff SELECT 'bench_pharmacy_' || n, 1, {} \
                 FROM generate_series(0, {count} - 1) n",
                i32::MAX
            ),
        ]);
        statements
            .extend(TABLES.map(|it| format!("CREATE POLICY own ON {it} USING ({CONDITION})")));
    } else if cluster.persistently(|admin| admin.query(is_on, &[])?.integer())? == 0 {
        return Ok(());
    }
    let verb = if count.is_some() { "ENABLE" } else { "DISABLE" };
    statements.extend(TABLES.map(|it| format!("ALTER TABLE {it} {verb} ROW LEVEL SECURITY")));
    cluster.persistently(|admin| statements.iter().try_for_each(|sql| admin.execute(sql).map(drop)))
}
