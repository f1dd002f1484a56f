//! One role for each pharmacy. Each has a usual password, and another that a round may change it to.

use rayon::prelude::*;
use sha2::{Digest, Sha256};

use crate::cluster::Cluster;
use crate::error::{Result, code};
use crate::load::sql::Dialect;
use crate::pg::{Connection, Login};

const GROUP: &str = "bench_pharmacies";

#[derive(Clone, Copy)]
pub enum Password {
    Usual,
    Changed,
}

/// The password follows from the URL's, so every load machine knows it and nobody else does.
pub fn of_pharmacy(cluster: &Cluster, pharmacy: u32, which: Password) -> Login {
    let role = format!("bench_pharmacy_{pharmacy}");
    let secret = format!("{role} {} {}", which as u8, cluster.login().password);
    Login { role, password: format!("{:x}", Sha256::digest(secret)) }
}

pub fn set_password(
    cluster: &Cluster,
    admin: &mut Connection,
    pharmacy: u32,
    which: Password,
) -> Result<()> {
    let Login { role, password } = of_pharmacy(cluster, pharmacy, which);
    admin.execute(&format!("ALTER ROLE {role} PASSWORD '{password}'")).map(drop)
}

/// Makes the first `count` pharmacies' roles, each in a transaction of its own, unless they exist.
pub fn create(cluster: &Cluster, count: u32) -> Result<()> {
    const CONNECTIONS: u32 = 8;
    cluster.persistently(|admin| {
        create_role(admin, GROUP, "")?;
        let mut objects = vec!["SELECT, INSERT, UPDATE ON prescriptions, dispensings"];
        if cluster.dialect == Dialect::Postgres {
            objects.extend(["SELECT, INSERT ON prescriptions_history", "USAGE ON bench_position"]);
        }
        objects.iter().try_for_each(|on| admin.execute(&format!("GRANT {on} TO {GROUP}")).map(drop))
    })?;
    let existing = "SELECT count(*) FROM pg_roles WHERE rolname LIKE 'bench_pharmacy_%'";
    if cluster.persistently(|admin| admin.query(existing, &[])?.integer())? >= count.into() {
        return Ok(());
    }
    eprintln!("creating {count} logins");
    (0..CONNECTIONS).into_par_iter().try_for_each(|first| {
        let mut left = (first..count).step_by(CONNECTIONS as usize).peekable();
        cluster.persistently(|admin| {
            while let Some(&pharmacy) = left.peek() {
                let Login { role, password } = of_pharmacy(cluster, pharmacy, Password::Usual);
                create_role(admin, &role, &format!("LOGIN PASSWORD '{password}' IN ROLE {GROUP}"))?;
                left.next();
            }
            Ok(())
        })
    })
}

fn create_role(admin: &mut Connection, role: &str, options: &str) -> Result<()> {
    match admin.execute(&format!("CREATE ROLE {role} {options}")) {
        Err(error) if error.code() == Some(code::ALREADY_EXISTS) => Ok(()),
        result => result.map(drop),
    }
}
