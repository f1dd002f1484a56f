//! Where a place really is, whatever it is called.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::url_of;
use crate::ArchiveError;

/// A file, folder or prefix, and then each that it lies in.
pub struct Site(Vec<Identity>);

#[derive(PartialEq)]
enum Identity {
    /// Links and bind mounts do not change these.
    Local {
        device: u64,
        inode: u64,
    },
    Prefix(PathBuf),
}

impl Site {
    /// As it is at this moment. A local path must exist.
    pub fn of(place: &Path) -> Result<Self, ArchiveError> {
        if url_of(place).is_some() {
            return Ok(Self(place.ancestors().map(|it| Identity::Prefix(it.into())).collect()));
        }
        let identify = |path: &Path| {
            fs::metadata(path).map(|it| Identity::Local { device: it.dev(), inode: it.ino() })
        };
        let found: io::Result<_> =
            place.canonicalize().and_then(|path| path.ancestors().map(identify).collect());
        found.map(Self).map_err(ArchiveError::failed("find", place.display()))
    }

    /// Whether this is `other`, or lies in it.
    pub fn is_within(&self, other: &Self) -> bool {
        self.0.contains(&other.0[0])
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
