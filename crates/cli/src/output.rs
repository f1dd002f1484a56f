//! Where a command's output goes. None exits with 0 unless that was kept.

use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{fmt, path};

use anyhow::Context;

/// As many as Linux follows.
const MAX_LINKS: usize = 40;

static LOST: OnceLock<io::Error> = OnceLock::new();

/// Like `println!`, but a failure does not stop the work. [`check_said`] reports it.
macro_rules! say {
    ($($argument:tt)*) => {
        $crate::output::say_line(format_args!($($argument)*))
    };
}

/// Like `eprintln!`, but a remark that cannot be written changes neither the work nor the exit code.
macro_rules! remark {
    ($($argument:tt)*) => {{
        use std::io::Write;
        _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}

pub(crate) use {remark, say};

pub fn say_line(line: fmt::Arguments<'_>) {
    note(writeln!(io::stdout(), "{line}"));
}

pub fn say_bytes(bytes: &[u8]) {
    note(io::stdout().write_all(bytes).and_then(|()| io::stdout().flush()));
}

/// A reader that has gone away wants no more.
pub fn note(written: io::Result<()>) {
    if let Some(error) = written.err().filter(|it| it.kind() != io::ErrorKind::BrokenPipe) {
        _ = LOST.set(error);
    }
}

pub fn check_said() -> anyhow::Result<()> {
    match LOST.get() {
        Some(error) => anyhow::bail!("the work was done, but its output was lost: {error}"),
        None => Ok(()),
    }
}

/// Replaces a file, or the one that a link names, once `fill` has made it whole and it is on the
/// disk. Only its owner can read it. A device or a pipe is written through.
pub fn to_file<T>(path: &Path, fill: impl FnOnce(&File) -> anyhow::Result<T>) -> anyhow::Result<T> {
    let failure = || format!("cannot write {}", path.display());
    let is_link = path.is_symlink();
    let Some(path) = replaceable(path).with_context(failure)? else {
        return fill(&File::options().append(true).open(path).with_context(failure)?);
    };
    let folder = path.with_file_name("");
    let draft = match tempfile::NamedTempFile::with_prefix_in(".daybook-draft-", &folder) {
        Err(error) if is_link && error.kind() == io::ErrorKind::PermissionDenied => {
            let file = File::options().write(true).open(&path).with_context(failure)?;
            let draft = tempfile::tempfile().with_context(failure)?;
            let filled = fill(&draft)?;
            return overwrite(&file, &draft).with_context(failure).map(|()| filled);
        }
        draft => draft.with_context(failure)?,
    };
    let filled = fill(draft.as_file())?;
    draft.as_file().sync_all().with_context(failure)?;
    let file = draft.persist(&path).with_context(failure)?;
    sync_name(&file, &folder).with_context(failure)?;
    Ok(filled)
}

/// For a file that cannot be replaced. If the copy fails, it is left empty.
fn overwrite(mut file: &File, mut draft: &File) -> io::Result<()> {
    file.set_permissions(fs::Permissions::from_mode(0o600))?;
    draft.rewind()?;
    file.set_len(0)?;
    io::copy(&mut draft, &mut file)
        .and_then(|_| file.sync_all())
        .inspect_err(|_| _ = file.set_len(0))
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn sync_name(file: &File, folder: &Path) -> io::Result<()> {
    match File::open(folder) {
        // A folder may take files, and not be read.
        #[cfg(target_os = "linux")]
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            Ok(rustix::fs::syncfs(file)?)
        }
        folder => folder?.sync_all(),
    }
}

/// The plain file, or the free name, that `path` leads to.
fn replaceable(path: &Path) -> io::Result<Option<PathBuf>> {
    let mut path = path::absolute(path)?;
    for _ in 0..MAX_LINKS {
        let folder = fs::canonicalize(path.with_file_name(""))?;
        match fs::symlink_metadata(&path) {
            // A link such as /dev/stdout stands for a file that is open already.
            Ok(found) if found.is_symlink() && !folder.starts_with("/proc") => {
                path = folder.join(fs::read_link(&path)?);
            }
            Ok(found) => return Ok(found.is_file().then_some(path)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Some(path)),
            Err(error) => return Err(error),
        }
    }
    Err(io::Error::other("too many symbolic links"))
}
