//! The check of every row at a start. On a season's store it takes minutes, so there it goes on behind a running node.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use echelon_node::LONG_READS_AT_START;
use rusqlite::{Connection, InterruptHandle};

use crate::{StoreError, rows};

/// A smaller store is checked sooner than a thread is worth.
pub const STORE_BYTES_MIN: u64 = 8 << 20;
/// The check of a larger one takes over a second from a cold cache, and no order should wait for that.
pub const AWAITED_BYTES_MAX: u64 = 32 << 20;

/// Dropping it ends the check.
pub struct Audit {
    interrupt: InterruptHandle,
    /// It keeps its connection, as closing a handle of a file can give up all of a process's locks on it.
    thread: JoinHandle<Connection>,
    has_passed: Arc<AtomicBool>,
}

impl Audit {
    /// Gives the verdict if it comes within `patience`. A later one that is bad makes the store suspect.
    pub fn begin(
        connect: impl Fn() -> Result<Connection, StoreError>,
        patience: Duration,
        is_suspect: Arc<AtomicBool>,
    ) -> Result<Self, StoreError> {
        let db = connect()?;
        let tables = LONG_READS_AT_START.into_iter().filter(|_| patience.is_zero());
        let scouts = Result::<Vec<_>, StoreError>::from_iter(tables.map(|table| Ok((table, connect()?))))?;
        let (interrupt, (sender, verdict)) = (db.get_interrupt_handle(), mpsc::channel());
        let has_passed = Arc::<AtomicBool>::default();
        let passes = has_passed.clone();
        let thread = thread::Builder::new().name("audit".into()).spawn(move || {
            read_ahead(scouts);
            let result = rows::verify(&db);
            is_suspect.fetch_or(matches!(result, Err(StoreError::Damaged(_))), Ordering::Relaxed);
            passes.fetch_or(result.is_ok(), Ordering::Relaxed);
            // No one may be waiting any more.
            let _ = sender.send(result);
            db
        })?;
        let audit = Self { interrupt, thread, has_passed };
        if !patience.is_zero() {
            verdict.recv_timeout(patience).unwrap_or(Ok(()))?;
        }
        Ok(audit)
    }
}

/// With no audit, the check passed before the store was opened.
pub fn has_passed(audit: Option<&Audit>) -> Arc<AtomicBool> {
    audit.map_or_else(|| Arc::new(true.into()), |audit| audit.has_passed.clone())
}

/// Brings each table into the kernel's cache before the node comes to it. Their pages are scattered, so one reader would wait for each in turn.
fn read_ahead(scouts: Vec<(u8, Connection)>) {
    thread::scope(|scope| {
        for (table, db) in scouts {
            // Only speed is at stake.
            let _ = thread::Builder::new()
                .spawn_scoped(scope, move || rows::scan(&db, &mut vec![table], &[table + 1], &mut |_, _| true));
        }
    });
}

impl Drop for Audit {
    fn drop(&mut self) {
        // An interruption between two statements is lost.
        while !self.thread.is_finished() {
            self.interrupt.interrupt();
            thread::sleep(Duration::from_millis(1));
        }
    }
}
