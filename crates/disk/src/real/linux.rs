//! The calls that only Linux has. Elsewhere each does what is safe without it.

pub use calls::{forget, is_open_elsewhere, read_cached, write_back};

#[cfg(target_os = "linux")]
mod calls {
    use std::fs::File;
    use std::io;
    use std::ops::Range;
    use std::os::fd::AsRawFd;

    /// Reads as much as the system's cache has, without waiting for the disk.
    pub fn read_cached(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let part = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
        // SAFETY: the descriptor is open, and `part` describes memory that is ours to write.
        let length =
            unsafe { libc::preadv2(file.as_raw_fd(), &part, 1, offset as _, libc::RWF_NOWAIT) };
        usize::try_from(length).map_err(|_| io::Error::last_os_error())
    }

    /// Waits for the write-back of one range, and starts that of another. Neither becomes durable.
    pub fn write_back(file: &File, finish: Range<u64>, start: Range<u64>) -> io::Result<()> {
        let steps =
            [(finish, libc::SYNC_FILE_RANGE_WAIT_BEFORE), (start, libc::SYNC_FILE_RANGE_WRITE)];
        // A length of zero would mean the rest of the file.
        for (range, flags) in steps.into_iter().filter(|(range, _)| !range.is_empty()) {
            let (offset, length) = (range.start as _, (range.end - range.start) as _);
            // SAFETY: the descriptor is open, and no memory is passed.
            if unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) } != 0 {
                let error = io::Error::last_os_error();
                // A sandbox may lack or forbid the call, and then nothing was tried.
                if !matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM)) {
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Drops the clean pages of a range from the system's cache.
    pub fn forget(file: &File, range: Range<u64>) {
        let (offset, length) = (range.start as _, (range.end - range.start) as _);
        if !range.is_empty() {
            // SAFETY: the descriptor is open, and no memory is passed.
            unsafe {
                libc::posix_fadvise(file.as_raw_fd(), offset, length, libc::POSIX_FADV_DONTNEED)
            };
        }
    }

    /// Whether any process has another handle to a file that has no name left.
    pub fn is_open_elsewhere(file: &File) -> io::Result<bool> {
        const F_SETSIG: i32 = 10;
        // SAFETY: the descriptor is open, and these commands take an integer.
        let control =
            |command, value: i32| match unsafe { libc::fcntl(file.as_raw_fd(), command, value) } {
                -1 => Err(io::Error::last_os_error()),
                _ => Ok(()),
            };
        // Only a file's one holder gets a write lease. Opening it through /proc during the lease
        // would signal us, so choose a signal that is ignored.
        match control(F_SETSIG, libc::SIGURG)
            .and_then(|()| control(libc::F_SETLEASE, libc::F_WRLCK))
        {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(true),
            leased => {
                leased.and_then(|()| control(libc::F_SETLEASE, libc::F_UNLCK)).map(|()| false)
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod calls {
    use std::fs::File;
    use std::io;
    use std::ops::Range;

    pub fn read_cached(_: &File, _: u64, _: &mut [u8]) -> io::Result<usize> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn write_back(_: &File, _: Range<u64>, _: Range<u64>) -> io::Result<()> {
        Ok(())
    }

    pub fn forget(_: &File, _: Range<u64>) {}

    pub fn is_open_elsewhere(_: &File) -> io::Result<bool> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
