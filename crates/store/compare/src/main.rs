//! Runs one store under one of a node's loads, and prints a row of a table: `compare-stores STORE LOAD DIR`.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

type Batch = Vec<(Vec<u8>, Option<Vec<u8>>)>;
type Commit = Box<dyn FnMut(&Batch)>;

static SYNCS: AtomicU64 = AtomicU64::new(0);

// These take the place of libc's, to count the calls.
#[unsafe(no_mangle)]
extern "C" fn fsync(fd: i32) -> i32 {
    SYNCS.fetch_add(1, Relaxed);
    unsafe { libc::syscall(libc::SYS_fsync, fd) as i32 }
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: i32) -> i32 {
    SYNCS.fetch_add(1, Relaxed);
    unsafe { libc::syscall(libc::SYS_fdatasync, fd) as i32 }
}

fn sqlite(dir: &Path, page: u32, journal: &str, checkpoint_kib: u32) -> Commit {
    let mut db =
        rusqlite::Connection::open_with_flags_and_vfs(dir.join("db"), Default::default(), "unix-excl").unwrap();
    let pages = checkpoint_kib * 1024 / page;
    db.execute_batch(&format!(
        "PRAGMA page_size={page}; PRAGMA journal_mode={journal}; PRAGMA synchronous=FULL; PRAGMA cache_size=-64;
         PRAGMA wal_autocheckpoint={pages}; CREATE TABLE kv(k BLOB PRIMARY KEY, v BLOB) WITHOUT ROWID"
    ))
    .unwrap();
    Box::new(move |batch| {
        let tx = db.transaction().unwrap();
        for (key, value) in batch {
            match value {
                Some(value) => tx.prepare_cached("REPLACE INTO kv VALUES(?, ?)").unwrap().execute((key, value)),
                None => tx.prepare_cached("DELETE FROM kv WHERE k = ?").unwrap().execute([key]),
            }
            .unwrap();
        }
        tx.commit().unwrap();
    })
}

fn redb(dir: &Path) -> Commit {
    let db = redb::Builder::new().set_cache_size(64 << 10).create(dir.join("db")).unwrap();
    Box::new(move |batch| {
        let tx = db.begin_write().unwrap();
        let mut table = tx.open_table(redb::TableDefinition::<&[u8], &[u8]>::new("kv")).unwrap();
        for (key, value) in batch {
            match value {
                Some(value) => table.insert(&key[..], &value[..]).map(drop),
                None => table.remove(&key[..]).map(drop),
            }
            .unwrap();
        }
        drop(table);
        tx.commit().unwrap();
    })
}

fn fjall(dir: &Path, memtable_kib: u64) -> Commit {
    let db = fjall::Database::builder(dir).cache_size(64 << 10).worker_threads(1).open().unwrap();
    let kv =
        db.keyspace("kv", || fjall::KeyspaceCreateOptions::default().max_memtable_size(memtable_kib << 10)).unwrap();
    Box::new(move |batch| {
        let mut tx = db.batch().durability(Some(fjall::PersistMode::SyncData));
        for (key, value) in batch {
            match value {
                Some(value) => tx.insert(&kv, &key[..], &value[..]),
                None => tx.remove(&kv, &key[..]),
            }
        }
        tx.commit().unwrap();
    })
}

fn lmdb(dir: &Path) -> Commit {
    let env = unsafe { heed::EnvOpenOptions::new().map_size(1 << 30).open(dir) }.unwrap();
    let mut tx = env.write_txn().unwrap();
    let kv: heed::Database<heed::types::Bytes, heed::types::Bytes> = env.create_database(&mut tx, None).unwrap();
    tx.commit().unwrap();
    Box::new(move |batch| {
        let mut tx = env.write_txn().unwrap();
        for (key, value) in batch {
            match value {
                Some(value) => kv.put(&mut tx, key, value),
                None => kv.delete(&mut tx, key).map(drop),
            }
            .unwrap();
        }
        tx.commit().unwrap();
    })
}

/// The floor: append and sync, with no way to read.
fn append(dir: &Path) -> Commit {
    let mut file = std::fs::File::create(dir.join("log")).unwrap();
    Box::new(move |batch| {
        let bytes: Vec<u8> =
            batch.iter().flat_map(|(key, value)| key.iter().chain(value.iter().flatten())).copied().collect();
        std::io::Write::write_all(&mut file, &bytes).unwrap();
        file.sync_data().unwrap();
    })
}

fn key(prefix: u8, number: u64) -> Vec<u8> {
    [&[prefix][..], &number.to_be_bytes()].concat()
}

fn put(prefix: u8, number: u64, bytes: usize) -> (Vec<u8>, Option<Vec<u8>>) {
    let mut state = number;
    let noise = |_| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 56) as u8
    };
    (key(prefix, number), Some((0..bytes).map(noise).collect()))
}

/// One event; a quarter of the batches also delete the oldest, and a quarter change a record elsewhere.
fn device(round: u64) -> Batch {
    let extra = match round % 4 {
        1 => Some((key(b't', round / 4), None)),
        3 => Some(put(b'm', round % 7, 24)),
        _ => None,
    };
    [put(b't', 20_000 + round, 60)].into_iter().chain(extra).collect()
}

fn division(round: u64) -> Batch {
    let numbers = round * 2000..(round + 1) * 2000;
    numbers.clone().map(|n| put(b't', 400_000 + n, 60)).chain(numbers.map(|n| (key(b't', n), None))).collect()
}

fn field(file: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok()).unwrap()
}

fn cpu_us() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// Private pages, less the program's own code, which many nodes on a machine share.
fn private_kib() -> u64 {
    let program = std::env::current_exe().unwrap().display().to_string();
    let (mut total, mut in_program) = (0, false);
    for line in std::fs::read_to_string("/proc/self/smaps").unwrap().lines() {
        let words: Vec<_> = line.split_whitespace().collect();
        match words[0] {
            "Private_Clean:" | "Private_Dirty:" if !in_program => total += words[1].parse::<u64>().unwrap(),
            word if !word.ends_with(':') => in_program = line.ends_with(&program),
            _ => {}
        }
    }
    total
}

fn disk_kib(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| disk_kib(&entry.unwrap().path())).sum(),
        Err(_) => path.metadata().map_or(0, |meta| std::os::unix::fs::MetadataExt::blocks(&meta) / 2),
    }
}

fn main() {
    let [_, store, load, dir] = &std::env::args().collect::<Vec<_>>()[..] else { panic!("give STORE LOAD DIR") };
    let dir = Path::new(dir);
    std::fs::create_dir(dir).unwrap();
    let mut commit = match store.split(':').collect::<Vec<_>>()[..] {
        ["sqlite", page, journal, kib] => sqlite(dir, page.parse().unwrap(), journal, kib.parse().unwrap()),
        ["fjall", kib] => fjall(dir, kib.parse().unwrap()),
        ["redb"] => redb(dir),
        ["lmdb"] => lmdb(dir),
        ["append"] => append(dir),
        _ => panic!("unknown store"),
    };
    let (rows, step, rounds, batch): (u64, u64, u64, fn(u64) -> Batch) =
        if load == "device" { (20_000, 20, 2000, device) } else { (400_000, 2000, 300, division) };
    for start in (0..rows).step_by(step as usize) {
        commit(&(start..start + step).map(|n| put(b't', n, 60)).collect());
    }
    let (written, syncs) = (field("io", "write_bytes:"), SYNCS.load(Relaxed));
    let (mut peak, mut cpu) = (0, 0.0);
    for round in 0..rounds {
        let batch = batch(round);
        let before = cpu_us();
        commit(&batch);
        // Background threads get their turn inside the measured span.
        std::thread::sleep(Duration::from_millis(2));
        cpu += cpu_us() - before;
        if round % 10 == 0 {
            peak = peak.max(private_kib());
        }
    }
    let rounds = rounds as f64;
    println!(
        "| {store} | {load} | {:.1} | {:.2} | {:.0} | {peak} | {} | {} |",
        (field("io", "write_bytes:") - written) as f64 / 1024.0 / rounds,
        (SYNCS.load(Relaxed) - syncs) as f64 / rounds,
        cpu / rounds,
        field("status", "Threads:"),
        disk_kib(dir),
    );
}
