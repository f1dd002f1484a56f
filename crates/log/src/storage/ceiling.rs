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

/// The ceiling to write before `term` is saved, unless the one that is `synced` will do.
pub fn wanted(synced: Option<Term>, term: Term) -> Option<Term> {
    (synced < Some(Term(term.0 + MARGIN_TERMS))).then_some(Term(term.0 + 2 * MARGIN_TERMS))
}

/// Writes in place, which a full disk allows. One that cannot even so goes without, and gets `None`.
pub fn raise(disk: &dyn Disk, cluster: ClusterId, to: Term) -> Result<Option<Term>, LogError> {
    let file = disk.overwrite(FILE, 0, &record::encode(&(cluster, to)));
    let is_raised = file.and_then(|file| file.sync()).is_ok();
    if !is_raised {
        remove_if_present(disk, FILE)?;
    }
    sync_folder(disk).map(|()| is_raised.then_some(to))
}
