//! Where a place really is, whatever it is called.

use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

use super::{deadline, url_of};
use crate::ArchiveError;

/// A file, folder or prefix.
pub struct Site {
    own: Vec<Identity>,
    /// Of all that it lies in.
    around: Vec<Identity>,
}

#[derive(PartialEq)]
enum Identity {
    /// Links and bind mounts do not change these.
    Local {
        device: u64,
        inode: u64,
    },
    Name(PathBuf),
}

impl Site {
    /// As it is at this moment. A local path must exist.
    pub fn of(place: &Path) -> Result<Self, ArchiveError> {
        Self::find(place, false).map_err(ArchiveError::failed("find", place.display()))
    }

    /// As it would be once it had been created. One that does not answer goes by its name alone.
    pub fn foreseen(place: &Path) -> Self {
        Self::find(place, true).unwrap_or_else(|_| Self::named(place))
    }

    /// By its name alone.
    pub fn named(place: &Path) -> Self {
        let mut names = place.ancestors().map(|it| Identity::Name(it.into()));
        Self { own: names.next().into_iter().collect(), around: names.collect() }
    }

    fn find(place: &Path, may_be_missing: bool) -> io::Result<Self> {
        if url_of(place).is_some() {
            return Ok(Self::named(place));
        }
        let full = std::path::absolute(place)?;
        deadline::watch(place, move |_| {
            let path = if may_be_missing { resolved(&full) } else { full.canonicalize()? };
            let mut site = Self::named(&path);
            for folder in path.ancestors().filter(|it| !may_be_missing || it.exists()) {
                let found = fs::metadata(folder)?;
                let identities = if folder == path { &mut site.own } else { &mut site.around };
                identities.push(Identity::Local { device: found.dev(), inode: found.ino() });
            }
            Ok(site)
        })
    }

    pub fn is(&self, other: &Self) -> bool {
        self.own.iter().any(|it| other.own.contains(it))
    }

    /// Whether this is `other`, or lies in it.
    pub fn is_within(&self, other: &Self) -> bool {
        self.is(other) || self.around.iter().any(|it| other.own.contains(it))
    }

    /// Fails if one of these archives would go with another.
    pub fn check_apart(urls: &[impl AsRef<str>]) -> Result<(), ArchiveError> {
        let mut earlier = Vec::<(&str, Self)>::new();
        for url in urls.iter().map(AsRef::as_ref) {
            let site = Self::of(Path::new(url))?;
            if let Some((other, _)) =
                earlier.iter().find(|(_, it)| it.is_within(&site) || site.is_within(it))
            {
                return Err(ArchiveError::NotApart(other.to_string(), url.into()));
            }
            earlier.push((url, site));
        }
        Ok(())
    }
}

/// With its links followed, as far as it exists.
fn resolved(path: &Path) -> PathBuf {
    path.components().fold(PathBuf::new(), |mut found, step| {
        match step {
            Component::ParentDir => _ = found.pop(),
            step => found.push(step),
        }
        found.canonicalize().unwrap_or(found)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn places_are_apart_unless_one_is_or_holds_the_other() {
        let root = tempfile::tempdir().unwrap();
        let full = |name: &str| match name.contains(':') {
            true => name.to_string(),
            false => root.path().join(name).display().to_string(),
        };
        for folder in ["a/inner", "ab"] {
            fs::create_dir_all(full(folder)).unwrap();
        }
        for (target, link) in [("a", "to-a"), ("a/inner", "to-inner")] {
            std::os::unix::fs::symlink(full(target), full(link)).unwrap();
        }
        for (one, other, are_apart) in [
            ("a", "ab", true),
            ("to-a", "ab", true),
            ("a", "s3://b/a", true),
            ("s3://b/a", "s3://b/ab", true),
            ("s3://b/a", "s3://c/a", true),
            ("a", "to-a", false),
            ("a", "a/inner", false),
            ("to-a", "to-inner", false),
            ("a", "missing", false),
            ("s3://b/a", "s3://b//a/", false),
            ("s3://b/a", "s3://b/a/inner", false),
            ("s3://b", "s3://b/a", false),
        ] {
            for pair in [[one, other], [other, one]] {
                assert_eq!(Site::check_apart(&pair.map(full)).is_ok(), are_apart, "{pair:?}");
            }
        }
    }
}
