//! Bounds what one read adds to the log, which is kept for ever.

use sha2::{Digest, Sha256};

use super::{Kind, Record, put_parameter};

/// Of a statement, of its parameters, and of their types.
const MAX_KEPT_BYTES: usize = 64 << 10;
/// Each parameter keeps at least this much, while there is room.
const LEAST_SHARE_BYTES: usize = 64;
/// Starts the comment that ends such a record's statement.
const MARK: &str = "\n/* cut from ";

impl Record<'_> {
    /// Gives `then` what the log may keep of this record: no password, and the start and a digest of
    /// what is too long.
    pub fn fit_to_keep<T>(&self, then: impl FnOnce(&Record<'_>) -> T) -> T {
        let types = if self.types.len() <= MAX_KEPT_BYTES { self.types } else { "" };
        Record { types, ..*self }.without_passwords(|record| record.excerpt(then))
    }

    /// Whether any of its parameters may be only the start of a value.
    pub fn is_cut(&self) -> bool {
        self.statement.rfind('\n').is_some_and(|last| self.statement[last..].starts_with(MARK))
    }

    fn excerpt<T>(&self, then: impl FnOnce(&Record<'_>) -> T) -> T {
        let (sql, packed) = (self.statement, self.parameters);
        if sql.len().max(packed.len()) <= MAX_KEPT_BYTES {
            return then(self);
        }
        let (given, mut kept) = (self.parameters().unwrap_or_default(), Vec::new());
        let share = (MAX_KEPT_BYTES / given.len().max(1)).max(LEAST_SHARE_BYTES);
        for text in given {
            if kept.len() >= MAX_KEPT_BYTES {
                break;
            }
            put_parameter(&mut kept, text.map(|text| start(text, share).as_bytes()));
        }
        let digest = Sha256::new().chain_update(sql).chain_update(packed).finalize();
        let digest: String = digest.iter().map(|byte| format!("{byte:02x}")).collect();
        let (text, bytes) = (start(sql, MAX_KEPT_BYTES), sql.len() + packed.len());
        let is_unexplained =
            matches!(self.kind, Kind::Read | Kind::CommittedRead) && text.len() < sql.len();
        then(&Record {
            kind: if is_unexplained { Kind::UnexplainedRead } else { self.kind },
            statement: &format!("{text}{MARK}{bytes} bytes, SHA-256 {digest} */"),
            parameters: if packed.len() <= MAX_KEPT_BYTES { packed } else { &kept },
            ..*self
        })
    }
}

fn start(text: &str, bytes: usize) -> &str {
    &text[..text.floor_char_boundary(bytes)]
}
