//! A disk that holds up writes costs readers a commit, and takes no thread from them.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use daybook_disk::{Disk, File, SimDisk};
use daybook_lock::Mutex;
use daybook_session::{Engine, Options};

use crate::{Cluster, KEY, say};

/// Making a file of records takes until the test ends.
struct Stalled {
    disk: SimDisk,
    end: Mutex<mpsc::Receiver<()>>,
    has_given_up: AtomicBool,
}

impl std::fmt::Debug for Stalled {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.disk.fmt(out)
    }
}

impl Disk for Stalled {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if !name.contains("custody") && !self.has_given_up.load(SeqCst) {
            _ = self.end.lock().recv_timeout(Duration::from_secs(120));
            self.has_given_up.store(true, SeqCst);
        }
        self.disk.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }
}

#[test]
fn everything_is_answered_while_the_disk_holds_up_writes() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().max_blocking_threads(8).build().unwrap();
    let (_until_the_end, end) = mpsc::channel();
    let disk = Arc::new(Stalled {
        disk: SimDisk::new(0),
        end: Mutex::new(end),
        has_given_up: false.into(),
    });
    runtime.block_on(async {
        let cluster = Cluster::start();
        let role = "CREATE ROLE ann LOGIN; ALTER ROLE ann SET daybook.read_log = batched";
        cluster.session(1, "admin").await.query(role).await.unwrap();
        let options = Options { disk: Some(disk.clone()), ..Options::default() };
        let engine = Engine::new(cluster.running.projection(1), KEY, options);
        tokio::spawn(engine.clone().housekeep());
        let login = engine.begin_login("ann", None).await.unwrap();
        let mut ann = login.accept(&[("daybook.wait_limit".into(), "1min".into())]).unwrap();

        engine.begin_login("ann", None).await.unwrap().refuse();
        assert_eq!(
            say(&mut ann, "SELECT * FROM daybook.holds AS OF POSITION 99999").await,
            ["error YD001"]
        );
        // Each has a batch of its own, which is large enough to be compressed.
        for _ in 0..20 {
            ann.query_with("SELECT $1::text", &[Some(&"x".repeat(5000))]).await.unwrap();
        }
    });
    assert!(!disk.has_given_up.load(SeqCst));
}
