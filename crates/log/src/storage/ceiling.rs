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

/// Returns the ceiling that is now synced. A disk that cannot raise it goes without, and gets `None`.
///
/// It is written in place, which most full disks allow. One that copies on write does not, so a
/// ceiling within a margin of `to` is only synced.
pub fn raise(disk: &dyn Disk, cluster: ClusterId, to: Term) -> Result<Option<Term>, LogError> {
    let (term, file) = match load(disk, cluster).filter(|it| it.0 + MARGIN_TERMS >= to.0) {
        Some(found) => (found, disk.open(FILE)),
        None => (to, disk.overwrite(FILE, 0, &record::encode(&(cluster, to)))),
    };
    let is_synced = file.and_then(|file| file.sync()).is_ok();
    if !is_synced {
        remove_if_present(disk, FILE)?;
    }
    sync_folder(disk).map(|()| is_synced.then_some(term))
}

#[cfg(test)]
mod tests {
    use daybook_disk::SimDisk;

    use super::*;

    #[test]
    fn a_start_writes_only_a_ceiling_that_is_too_low() {
        let (disk, cluster) = (SimDisk::new(0), ClusterId([7; 16]));
        let start = |term| raise(&disk, cluster, wanted(None, Term(term)).unwrap()).unwrap();
        assert_eq!([0, 2048, 2049].map(start), [4096, 4096, 6145].map(|it| Some(Term(it))));
        disk.lose_power();
        assert_eq!(load(&disk, cluster), Some(Term(6145)));
    }
}
