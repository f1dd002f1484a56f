//! A gentle load: one pharmacy on each projection, writing and dispensing prescriptions.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use daybook_client::{Client, Target};
use tokio::task::JoinSet;

/// From all the pharmacies together.
pub const WRITES_PER_SECOND: u32 = 120;
const DRUGS: [&str; 5] = [
    "amlodipine 5 mg",
    "atorvastatin 20 mg",
    "levothyroxine 50 mcg",
    "lisinopril 10 mg",
    "metformin 500 mg",
];
/// Each prescription is written, and then dispensed, in this many transactions.
const WRITES_PER_PRESCRIPTION: u64 = 4;

#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub writes: u64,
    pub errors: u64,
    pub longest_wait: Duration,
}

/// Stops when it is dropped.
pub struct Load {
    tally: Arc<Mutex<Tally>>,
    _pharmacies: JoinSet<()>,
}

impl Load {
    pub async fn start(projections: &[Target]) -> anyhow::Result<Self> {
        let (tally, mut pharmacies) = (Arc::default(), JoinSet::new());
        let gap = Duration::from_secs(projections.len() as u64) / WRITES_PER_SECOND;
        for (id, target) in (1..).zip(projections) {
            let client = target.connect().await?;
            let opened = super::fresh_number(&client).await?;
            let pharmacy = Pharmacy { id, opened, target: target.clone(), client };
            pharmacies.spawn(pharmacy.work(gap, Arc::clone(&tally)));
        }
        Ok(Self { tally, _pharmacies: pharmacies })
    }

    /// What has happened since the last call.
    pub fn take_tally(&self) -> Tally {
        std::mem::take(&mut self.tally.lock().expect("no holder panics"))
    }
}

struct Pharmacy {
    id: u64,
    /// Keeps its prescriptions apart from those of an earlier demo.
    opened: u64,
    target: Target,
    client: Client,
}

impl Pharmacy {
    async fn work(mut self, gap: Duration, tally: Arc<Mutex<Tally>>) {
        for step in 0.. {
            tokio::time::sleep(gap).await;
            if self.client.is_closed()
                && let Ok(client) = self.target.connect().await
            {
                self.client = client;
            }
            let began = Instant::now();
            let outcome = self.client.batch_execute(&self.transaction(step)).await;
            let mut tally = tally.lock().expect("no holder panics");
            tally.longest_wait = tally.longest_wait.max(began.elapsed());
            *if outcome.is_ok() { &mut tally.writes } else { &mut tally.errors } += 1;
        }
    }

    fn transaction(&self, step: u64) -> String {
        let (number, fill) = (step / WRITES_PER_PRESCRIPTION, step % WRITES_PER_PRESCRIPTION);
        let (id, rx) = (self.id, format!("{:02}-{}-{number}", self.id, self.opened));
        if fill == 0 {
            let (patient, drug) =
                (1000 + (number * 37 + id) % 500, DRUGS[number as usize % DRUGS.len()]);
            format!(
                "INSERT INTO prescriptions VALUES ('{rx}', {patient}, {id}, 'clinic {id}', \
                 '{drug}', 30, 0, 'active', 'once a day', now())"
            )
        } else {
            format!(
                "INSERT INTO dispensings VALUES ('{rx}', {fill}, {id}, 'counter {id}', 'L{step}', 30, now()); \
                 UPDATE prescriptions SET fills = fills + 1 WHERE rx_id = '{rx}'"
            )
        }
    }
}
