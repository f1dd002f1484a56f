//! A fetch may fail only if every source of its bytes has.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use daybook_archive::blocking;
use daybook_archive::snapshot::{Excerpts, Loan};
use daybook_snapshots::Supply;
use daybook_store::{Care, Chunk, FileId, StoreError, Supplier};

use super::reach::Outside;
use crate::archives::keys;

/// The files of which a fetch has failed with cause, or has been garbled even when repeated.
#[derive(Clone, Default)]
pub struct FailedFetches(Arc<Mutex<BTreeSet<FileId>>>);

impl FailedFetches {
    pub fn explain(&self, error: &StoreError) -> bool {
        let files = self.0.lock().expect("one thread");
        matches!(error, StoreError::Unfetched { file, .. } if files.contains(file))
    }
}

/// A cache's own supplier, with each failure judged.
pub struct Judged {
    pub supply: Arc<Supply<Outside>>,
    pub outside: Arc<Outside>,
    pub failed: FailedFetches,
    pub has_failed: Arc<AtomicBool>,
    /// Without faults, no failure may reach a client.
    pub may_fail: bool,
}

impl Supplier for Judged {
    fn fetch(&self, label: &[u8], chunk: Chunk, care: Care) -> Result<Bytes, String> {
        let loan = Loan::decode(label).expect("it is one");
        let link = self.outside.links.to(&loan.place);
        let faults = link.faults_so_far();
        self.outside.routes().let_down_by.clear();
        let outcome = self.supply.fetch(label, chunk, care);
        let routes = self.outside.routes();
        if let Err(problem) = &outcome {
            // Bytes that were wrong are asked of the archive or the lender, and not of the publisher.
            let publisher = loan.publisher.filter(|_| care == Care::Quick);
            let owner = loan.advance.map(|it| it.lender).or(publisher);
            let has_owner = routes
                .lenders
                .iter()
                .any(|it| Some(it.id) == owner && !routes.let_down_by.contains(&it.id));
            let has_archive = !link.is_out() && link.faults_so_far() == faults && {
                let (name, span) = (chunk.file.to_string(), (chunk.offset, chunk.length));
                let excerpts = blocking(Excerpts::open(link.faultless(), keys(), &loan.named));
                excerpts.is_ok_and(|it| blocking(it.read(&name, span, true)).is_ok())
            };
            assert!(!has_owner, "a fetch failed without asking its lender: {problem}");
            assert!(!has_archive, "a fetch failed beside a sound archive: {problem}");
        }
        let is_garbled = care == Care::Sure && !routes.let_down_by.is_empty();
        if self.may_fail && (outcome.is_err() || is_garbled) {
            self.failed.0.lock().expect("one thread").insert(chunk.file);
            self.has_failed.store(true, Relaxed);
        }
        outcome
    }
}
