//! Which settings may follow which, so that nothing that has been trimmed is left behind.

use daybook_format::Position;
use daybook_format::probe::planted;
use serde::{Deserialize, Serialize};

use crate::{KeyId, Settings};

/// Archives that have just been read from their first entry to `upto`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadBack {
    pub places: Vec<String>,
    pub upto: Position,
}

/// Why settings may not be replaced.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsafe {
    #[error(
        "the archives are encrypted with key {0}, which keys/operator/archive.key here lacks. Copy \
         that file from where `archive set` or `rotate-key` was run. If it is lost, run `daybook \
         archive stop` and `archive rotate-key`, and then set new places; or, if log replicas trim, \
         restore a new `daybook backup`"
    )]
    LosesKey(KeyId),

    #[error(
        "caching projections rest on the archives' snapshots; `daybook member remove` them first, or set other places"
    )]
    HasCaches,

    #[error("trimming needs two archives; name them with `daybook archive set`")]
    TooFew,

    #[error(
        "log replicas trim, so only the archives have the oldest entries, and two must stay. To \
         leave one, first add its successor with `daybook archive set`, and let that catch up"
    )]
    LosesEntries,
}

impl Settings {
    /// Whether `new` leaves an archive that log replicas rely on.
    pub fn is_left_by(&self, new: &Self) -> bool {
        self.keep_bytes.is_some() && self.places.iter().any(|it| !new.places.contains(it))
    }

    /// Whether `new` may replace these, which the entry at `written` made.
    ///
    /// Whatever a replica unlinks from that entry on, it has read back from all these archives or
    /// all of later settings. So those that stay need only be shown to hold what came before.
    pub fn check_successor(
        &self,
        written: Position,
        new: &Self,
        read: &ReadBack,
    ) -> Result<(), Unsafe> {
        let is_whole = |it: &&String| {
            (read.places.contains(it) && read.upto >= written) || planted("trim-drops-unread")
        };
        let staying = self.places.iter().filter(|it| new.places.contains(it)).filter(is_whole);
        if self.keep_bytes.is_some() && new.keep_bytes.is_none()
            || self.is_left_by(new) && staying.count() < Self::COPIES
        {
            return Err(Unsafe::LosesEntries);
        }
        if new.keep_bytes != new.trims_to() {
            return Err(Unsafe::TooFew);
        }
        let lost = self.key_ids.iter().find(|it| !new.key_ids.contains(it));
        let is_in_use = !self.places.is_empty() && !new.places.is_empty();
        lost.filter(|_| is_in_use).map_or(Ok(()), |&key| Err(Unsafe::LosesKey(key)))
    }
}

#[cfg(test)]
mod tests {
    use daybook_format::ClusterId;

    use super::*;
    use crate::Keyring;

    #[test]
    fn an_archive_is_left_only_for_two_that_were_listed_and_have_been_read_back() {
        let (keys, written) = (Keyring::generate(), Position::new(9));
        let names = |letters: &str| letters.chars().map(String::from).collect::<Vec<_>>();
        let settings = |places, keep_bytes| {
            let mut settings = Settings::new(ClusterId([1; 16]), names(places), &keys, (0, []));
            settings.keep_bytes = keep_bytes;
            settings
        };
        let check = |old, new, read, upto| {
            let read = ReadBack { places: names(read), upto: Position::new(upto) };
            settings(old, Some(1)).check_successor(written, &settings(new, Some(1)), &read)
        };
        assert_eq!([check("ab", "abc", "", 0), check("abc", "bc", "bc", 9)], [Ok(()), Ok(())]);
        for (old, new, read, upto) in [
            ("abc", "bc", "bc", 8),
            ("abc", "bc", "ab", 9),
            ("ab", "bc", "bc", 9),
            ("ab", "b", "ab", 9),
            ("ab", "", "ab", 9),
        ] {
            assert_eq!(check(old, new, read, upto), Err(Unsafe::LosesEntries), "{old} to {new}");
        }
        let unread = |old: Settings, new| old.check_successor(written, &new, &ReadBack::default());
        assert_eq!(
            unread(settings("ab", Some(1)), settings("ab", None)),
            Err(Unsafe::LosesEntries)
        );
        assert_eq!(unread(settings("a", None), settings("a", Some(1))), Err(Unsafe::TooFew));
        assert_eq!(unread(settings("ab", None), settings("c", None)), Ok(()));
    }
}
