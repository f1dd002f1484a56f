//! A PostgreSQL server of the test's own, on loopback.

use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use daybook_client::{Client, Target};
use itertools::Itertools;
use tokio::runtime::Runtime;

use crate::database::Answer;

pub struct Postgres {
    client: Client,
    runtime: Runtime,
    _server: Server,
}

struct Server(tempfile::TempDir);

fn peer(command: &str, folder: &Path) -> Command {
    let mut peer =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/postgres-peer"));
    peer.args([command, "--dir"]).arg(folder);
    peer
}

/// `POSTGRES_BIN`, or the newest of Debian's installations.
fn programs() -> Option<PathBuf> {
    let debian = || {
        std::fs::read_dir("/usr/lib/postgresql")
            .ok()?
            .flatten()
            .map(|entry| entry.path().join("bin"))
            .filter(|bin| bin.join("initdb").exists())
            .max()
    };
    std::env::var_os("POSTGRES_BIN").map(PathBuf::from).or_else(debian)
}

impl Postgres {
    /// `None`, after saying so, if PostgreSQL is not installed.
    pub fn start() -> Option<Self> {
        let Some(programs) = programs() else {
            println!("skipped: PostgreSQL is not installed; set POSTGRES_BIN to its bin folder");
            return None;
        };
        let server = Server(tempfile::tempdir().unwrap());
        let folder = server.0.path();
        std::fs::set_permissions(folder, PermissionsExt::from_mode(0o755)).unwrap();
        let port =
            TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port().to_string();
        let options = [
            "--port",
            &port,
            "--standbys",
            "0",
            "--memory-mb",
            "256",
            "--set",
            "fsync=off",
            "--set",
            "timezone=UTC",
        ];
        let started =
            peer("primary", folder).args(options).arg("--bin").arg(programs).output().unwrap();
        assert!(started.status.success(), "{}", String::from_utf8_lossy(&started.stderr));
        let target: Target =
            std::fs::read_to_string(folder.join("admin.url")).unwrap().parse().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        Some(Self { client: runtime.block_on(target.connect()).unwrap(), runtime, _server: server })
    }

    /// The last statement's answer, or a SQLSTATE.
    pub fn run(&self, sql: &str) -> Result<Answer, String> {
        let results = self.runtime.block_on(daybook_client::run(&self.client, sql));
        let last = results
            .map_err(|error| error.code().expect("the server is up").to_owned())?
            .pop()
            .unwrap();
        let rows = last
            .rows
            .iter()
            .map(|row| row.iter().map(|value| value.as_deref().unwrap_or("NULL")).join("|"));
        Ok(Answer { rows: rows.collect(), columns: last.columns })
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Err(error) = peer("down", self.0.path()).status() {
            eprintln!("cannot stop PostgreSQL: {error}");
        }
    }
}
