//! A PostgreSQL server of a test's own, on loopback.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};
use daybook_client::Target;
use tokio::net::TcpSocket;

/// Stops, and loses its data, when dropped.
pub struct PostgresServer(tempfile::TempDir);

/// `POSTGRES_BIN`, or the newest of Debian's installations.
fn programs() -> Option<PathBuf> {
    let debian = || {
        let folders = std::fs::read_dir("/usr/lib/postgresql")
            .ok()?
            .flatten()
            .map(|entry| entry.path().join("bin"));
        folders.filter(|bin| bin.join("initdb").exists()).max()
    };
    std::env::var_os("POSTGRES_BIN").map(PathBuf::from).or_else(debian)
}

impl PostgresServer {
    /// `None`, after saying so, if PostgreSQL is not installed.
    pub fn start() -> Result<Option<Self>> {
        let Some(programs) = programs() else {
            println!("skipped: PostgreSQL is not installed; set POSTGRES_BIN to its bin folder");
            return Ok(None);
        };
        let server = Self(tempfile::tempdir()?);
        std::fs::set_permissions(server.0.path(), PermissionsExt::from_mode(0o755))?;
        // While it is bound, the system hands the port to nobody else, yet the server may listen.
        let claim = TcpSocket::new_v4()?;
        claim.set_reuseaddr(true)?;
        claim.bind(([127, 0, 0, 1], 0).into())?;
        let port = claim.local_addr()?.port().to_string();
        let options =
            "--standbys 0 --memory-mb 256 --set fsync=off --set timezone=UTC --port".split(' ');
        let started =
            server.peer("primary").args(options).args([&port, "--bin"]).arg(programs).output()?;
        ensure!(started.status.success(), "{}", String::from_utf8_lossy(&started.stderr));
        Ok(Some(server))
    }

    pub fn target(&self) -> Result<Target> {
        Ok(std::fs::read_to_string(self.0.path().join("admin.url"))?.parse()?)
    }

    fn peer(&self, command: &str) -> Command {
        let mut peer =
            Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/postgres-peer"));
        peer.args([command, "--dir"]).arg(self.0.path());
        peer
    }
}

impl Drop for PostgresServer {
    fn drop(&mut self) {
        if let Err(error) = self.peer("down").status() {
            eprintln!("cannot stop PostgreSQL: {error}");
        }
    }
}
