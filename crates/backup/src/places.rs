//! Which places may be a cluster's archives, and claiming them.

use std::path::{Path, PathBuf};

use daybook_archive::{Archive, ArchiveError, Keyring, Place, Settings, Site, blocking, claim};
use daybook_format::Position;

use crate::{Archiving, BackupError};

pub struct Chosen {
    /// The full names of the archives that were found in order, or begun.
    pub working: Vec<String>,
    /// Those that were not, and stay because log replicas have left entries to them.
    pub failing: Vec<(String, BackupError)>,
}

/// The archive that `url` names, if it is listed. It keeps that name, wherever that has come to lead.
fn listed_name(settings: &Settings, url: &Path) -> Option<String> {
    let full = std::path::absolute(url).ok()?;
    let is_it = |name: &&String| [url, &full].contains(&Path::new(name));
    let by_site = || {
        let site = Site::foreseen(url);
        settings.places.iter().find(|name| site.is(&Site::named(Path::new(name))))
    };
    settings.places.iter().find(is_it).or_else(by_site).cloned()
}

/// Fails if `inner` is `outer`, or would go with it.
fn check_outside(inner: &(&Path, Site), outer: &(&Path, Site)) -> Result<(), ArchiveError> {
    let [inner_name, outer_name] = [inner, outer].map(|it| it.0.display().to_string());
    (!inner.1.is_within(&outer.1))
        .then_some(())
        .ok_or(ArchiveError::NotApart(outer_name, inner_name))
}

fn sited(urls: &[impl AsRef<Path>]) -> Vec<(&Path, Site)> {
    urls.iter().map(|url| (url.as_ref(), Site::foreseen(url.as_ref()))).collect()
}

impl Archiving {
    /// The archive that this cluster was restored from may be deleted once it is no longer needed,
    /// so no place may lie in it. That archive itself is refused when it is claimed.
    pub(crate) fn check_outside_parents(
        &self,
        urls: &[impl AsRef<Path>],
    ) -> Result<(), BackupError> {
        let survey = self.survey();
        let replicas: Vec<_> = survey.nodes.iter().filter_map(|it| it.log()).collect();
        if replicas.is_empty() {
            let (wanted, reasons) = ("its status".into(), "none answers".into());
            return Err(BackupError::Unanswered { wanted, reasons });
        }
        let mut parents: Vec<_> = replicas.iter().flat_map(|it| &it.trim.parent_archive).collect();
        parents.dedup();
        for parent in sited(&parents) {
            for place in sited(urls).iter().filter(|it| !it.1.is(&parent.1)) {
                check_outside(place, &parent)?;
            }
        }
        Ok(())
    }

    /// Compares each new place with all the others, working or not, before anything is written.
    fn check_new(&self, urls: &[PathBuf], old: Option<&Settings>) -> Result<(), BackupError> {
        let (kept, new): (Vec<_>, Vec<_>) =
            urls.iter().partition(|url| old.is_some_and(|old| listed_name(old, url).is_some()));
        self.check_outside_parents(&new)?;
        let (kept, new, listed) = (sited(&kept), sited(&new), old.map(|it| sited(&it.places)));
        for (at, place) in new.iter().enumerate() {
            for other in new[..at].iter().chain(&kept) {
                if place.1.is(&other.1) {
                    return Err(BackupError::SameArchive(place.0.display().to_string()));
                }
                check_outside(place, other).and(check_outside(other, place))?;
            }
            // One that is left may well be deleted. Or it may only be given another name.
            for other in listed.iter().flatten().filter(|it| !it.1.is(&place.1)) {
                check_outside(place, other)?;
            }
        }
        Ok(())
    }

    /// Claims each place. Returns all their names too, in order.
    ///
    /// An archive that log replicas have left entries to may stay whatever is wrong with it, since
    /// it cannot be left until its successor has been added.
    pub(crate) fn choose(
        &self,
        (urls, starts_again): (&[PathBuf], bool),
        old: Option<&Settings>,
        keys: &Keyring,
    ) -> Result<(Vec<String>, Chosen), BackupError> {
        self.check_new(urls, old)?;
        let is_relied_on = |name: &String| {
            old.is_some_and(|it| it.keep_bytes.is_some() && it.places.contains(name))
        };
        let (mut names, mut working, mut failing) = (Vec::new(), Vec::new(), Vec::new());
        for url in urls {
            let listed = old.and_then(|old| listed_name(old, url));
            let claimed = self.claim(url, keys, listed.is_none() || starts_again);
            let (name, mut problem) = match (listed, claimed) {
                (Some(name), Err(error)) if is_relied_on(&name) => (name, Some(error)),
                (listed, claimed) => (listed.unwrap_or(claimed?), None),
            };
            if names.contains(&name) {
                return Err(BackupError::SameArchive(name));
            }
            let is_claimed = problem.is_none();
            for other in working.iter().filter(|_| is_claimed) {
                match Site::check_apart(&[other, &name]) {
                    Err(error) if is_relied_on(other) && is_relied_on(&name) => {
                        problem = Some(error.into());
                    }
                    checked => checked?,
                }
            }
            names.push(name.clone());
            match problem {
                Some(error) => failing.push((name, error)),
                None => working.push(name),
            }
        }
        Ok((names, Chosen { working, failing }))
    }

    /// Returns the place's full name. A listed place that is empty may be what a lost mount leaves,
    /// so keeping it in the list does not begin it.
    fn claim(&self, url: &Path, keys: &Keyring, may_begin: bool) -> Result<String, BackupError> {
        match Place::open(url).and_then(|place| Archive::open(place, keys.clone())) {
            Ok(archive) if archive.cluster() == self.operator.cluster() => {
                check_contents(&archive, url)?
            }
            Err(ArchiveError::Empty(name)) if !may_begin => return Err(BackupError::Gone(name)),
            // Claiming it names the other cluster, or the damage.
            Ok(_) | Err(ArchiveError::Empty(_) | ArchiveError::Damaged { .. }) => {}
            Err(error) => return Err(error.into()),
        }
        let place = Place::create(url)?;
        blocking(claim(&place, self.operator.cluster()))?;
        Ok(place.full_name()?)
    }
}

/// A place may hold this cluster's earlier archive or backup, if that is encrypted with its keys.
fn check_contents(archive: &Archive, url: &Path) -> Result<(), BackupError> {
    // Either end tells, so damage to one hides nothing. The projections mend that.
    let last = archive.last().and_then(|last| archive.holding(last.after.position));
    for part in [last, archive.load(Position::ORIGIN)] {
        use ArchiveError::{Cold, Damaged, Empty};
        match part {
            Ok(part) if part.header.has_plain_parts() => {
                return Err(BackupError::PlainBackup(url.display().to_string()));
            }
            Ok(_) | Err(Empty(_) | Damaged { .. } | Cold(_)) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
