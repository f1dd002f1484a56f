//! The `ceiling` file: a term above every one that this disk has voted in.
//!
//! A replica may enter a later term at any time. So one that cannot open its `vote` breaks no
//! promise by going on from there.

use daybook_disk::Disk;
use daybook_format::{ClusterId, Term};

use super::segment::{remove_if_present, sync_folder};
use crate::{LogError, record};

const FILE: &str = "ceiling";
/// It is kept between one and two such margins ahead, so few elections wait for it.
const MARGIN_TERMS: u64 = 2048;

/// `None` unless the file is sound and this cluster's.
pub fn load(disk: &dyn Disk, cluster: ClusterId) -> Option<Term> {
    let bytes = disk.read(FILE).ok()??;
    let (owner, term) = record::decode::<(ClusterId, Term)>(&bytes, FILE).ok()??;
    (owner == cluster).then_some(term)
}

/// Must come before `term` is saved. A disk that cannot raise its ceiling goes without one.
pub fn keep_above(disk: &dyn Disk, cluster: ClusterId, term: Term) -> Result<(), LogError> {
    let raised = record::encode(&(cluster, Term(term.0 + 2 * MARGIN_TERMS)));
    let is_ahead = load(disk, cluster) >= Some(Term(term.0 + MARGIN_TERMS));
    if is_ahead || disk.replace(FILE, &raised).is_ok() {
        return Ok(());
    }
    remove_if_present(disk, FILE)?;
    sync_folder(disk)
}
