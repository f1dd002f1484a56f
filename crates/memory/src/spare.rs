//! Freed memory that a thread's own heap keeps. Only that thread can give it back.

use std::sync::OnceLock;

static RELEASE: OnceLock<fn()> = OnceLock::new();

/// Names the allocator's part of [`release_spare`]. Only the first call counts.
pub fn release_spare_by(release: fn()) {
    RELEASE.get_or_init(|| release);
}

/// Call when this thread has ended some large work, and may rest for long.
pub fn release_spare() {
    RELEASE.get().inspect(|release| release());
}
