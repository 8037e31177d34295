//! Tells data that can't be trusted from a disk that can't be used just now.

use rusqlite::{ErrorCode, ffi};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// Close the store and open it again. If that keeps failing, salvage it.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// The data may be sound. Nothing changed.
    #[error("the store has format {found} and this program reads {known}; run the release that wrote it")]
    Format { found: i32, known: i32 },
    /// Nothing changed. A vital batch may still succeed.
    #[error("the disk is full")]
    Full,
    /// The data may be sound. Nothing changed.
    #[error("the disk fails to read the store; check the disk")]
    Unreadable,
    /// Nothing changed.
    #[error("the disk is read-only")]
    ReadOnly,
    /// Nothing changed, and the same call may succeed later.
    #[error("{0}; check that the disk has room and can be written")]
    Disk(String),
    /// No read or restart will find the batch. But the disk may have it, and a power cut before the next commit would bring it back.
    #[error("{0}")]
    Unsure(String),
}

impl From<std::io::Error> for StoreError {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            std::io::ErrorKind::ReadOnlyFilesystem => Self::ReadOnly,
            _ => Self::Disk(error.to_string()),
        }
    }
}

impl From<rusqlite::Error> for StoreError {
    fn from(error: rusqlite::Error) -> Self {
        use ErrorCode::*;
        // Most reads that fail or come up short are reported as spoilt pages. Those of a long row's last part are not.
        let failed_reads = [ffi::SQLITE_IOERR_SHORT_READ, ffi::SQLITE_IOERR_READ, ffi::SQLITE_IOERR_CORRUPTFS];
        if error.sqlite_error().is_some_and(|error| failed_reads.contains(&error.extended_code.get())) {
            return Self::Damaged(format!("a page is missing or can't be read ({error})"));
        }
        match error.sqlite_error_code() {
            // The statements are fixed, so an unknown table or a value of the wrong type is damage too. `connect` has
            // made sure that the file can be written, which leaves a spoilt header as the cause of `ReadOnly`.
            None | Some(DatabaseCorrupt | NotADatabase | Unknown | ConstraintViolation | ReadOnly) => {
                Self::Damaged(error.to_string())
            }
            Some(DiskFull) => Self::Full,
            Some(_) => Self::Disk(error.to_string()),
        }
    }
}
