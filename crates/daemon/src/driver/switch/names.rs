//! Looks up the DNS names of units, and never makes the node wait for that.
//!
//! A unit that answers is sent to where it was last heard. So a name is asked for only while its unit is silent, and is then looked
//! up again and again. A lookup that fails leaves the last answer in place, as the name server may be what is out of reach.
//! That answer is also kept on the disk, for the next start. It may be old by then, or never have been asked for, so the disk also has
//! the address at which each unit with a name was last heard.

use std::collections::HashMap;
use std::fs;
use std::io::{self, Write};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use echelon_incident::NodeId;
use echelon_incident::address::{self, Addresses, Dialled};
use echelon_node::Micros;
use tempfile::NamedTempFile;
use tracing::debug;

const LOOK_UP_EVERY: Micros = 5_000_000;
/// A lost device hails every crew.
const AT_ONCE_MAX: usize = 8;

type Found = io::Result<Vec<SocketAddr>>;

#[derive(Default)]
struct Entry {
    addresses: Vec<SocketAddr>,
    problem: Option<String>,
    due: Micros,
    lookup: Option<JoinHandle<Found>>,
}

fn usable(all: Vec<SocketAddr>) -> Found {
    let can_work = |at: &SocketAddr| !at.ip().is_unspecified() && address::check(*at).is_ok();
    let mut addresses = Vec::from_iter(all.into_iter().filter(can_work));
    addresses.sort_unstable();
    Some(addresses).filter(|it| !it.is_empty()).ok_or_else(|| io::Error::other("it has no address that can be dialled"))
}

/// A folder with a file for each name and each such unit, which has an address on each line.
#[derive(Clone)]
struct Kept(PathBuf);

impl Kept {
    fn file_of((name, port): &(String, u16)) -> String {
        format!("{port}@{name}")
    }

    /// A file that is missing or damaged only leaves the name to be looked up.
    fn read(&self, name: &str) -> Vec<SocketAddr> {
        fs::read_to_string(self.0.join(name)).unwrap_or_default().lines().flat_map(str::parse).collect()
    }

    fn write(&self, name: &str, addresses: &[SocketAddr]) -> io::Result<()> {
        if self.read(name) != addresses {
            fs::create_dir_all(&self.0)?;
            let mut draft = NamedTempFile::new_in(&self.0)?;
            addresses.iter().try_for_each(|address| writeln!(draft, "{address}"))?;
            draft.as_file().sync_all()?;
            draft.persist(self.0.join(name))?;
        }
        Ok(())
    }
}

#[derive(Default)]
struct Unit {
    has_name: bool,
    heard_at: Option<SocketAddr>,
    /// When its address is next looked at.
    due: Micros,
    saving: Option<JoinHandle<io::Result<()>>>,
}

pub struct Names {
    units: HashMap<NodeId, Unit>,
    entries: HashMap<(String, u16), Entry>,
    look_up: fn((String, u16)) -> Found,
    kept: Option<Kept>,
}

impl Default for Names {
    fn default() -> Self {
        Self {
            units: HashMap::new(),
            entries: HashMap::new(),
            look_up: |name| name.to_socket_addrs().map(Vec::from_iter),
            kept: None,
        }
    }
}

impl Names {
    pub fn kept_in(data: &Path) -> Self {
        Self { kept: Some(Kept(data.join("names"))), ..Self::default() }
    }

    /// For a unit that has a name among these addresses, or has had: where this start or an earlier one last heard it.
    pub fn last_heard_at(&mut self, unit: NodeId, listed: Option<&Addresses>) -> Option<SocketAddr> {
        if listed.into_iter().flat_map(Addresses::each).any(|it| matches!(it, Dialled::Name(..))) {
            let known = self.units.entry(unit).or_default();
            if !std::mem::replace(&mut known.has_name, true) {
                known.heard_at = self.kept.as_ref().and_then(|kept| kept.read(&unit.0.to_string()).pop());
            }
        }
        self.units.get(&unit)?.heard_at
    }

    /// For each datagram that goes to where a unit was heard. `given` is the address that a post has given it.
    pub fn note_heard(&mut self, now: Micros, unit: NodeId, at: SocketAddr, given: impl FnOnce() -> Option<Addresses>) {
        let known = self.units.entry(unit).or_default();
        if now < known.due || known.saving.as_ref().is_some_and(|saving| !saving.is_finished()) {
            return;
        }
        known.due = now + LOOK_UP_EVERY;
        let has_failed = known.saving.take().is_some_and(|saving| !matches!(saving.join(), Ok(Ok(()))));
        let is_new = self.last_heard_at(unit, given().as_ref()) != Some(at);
        let known = self.units.entry(unit).or_default();
        if let Some(kept) = self.kept.clone().filter(|_| known.has_name && (is_new || has_failed)) {
            let save = move || kept.write(&unit.0.to_string(), &[at]);
            known.saving = thread::Builder::new().name("address".to_owned()).spawn(save).ok();
            known.heard_at = Some(at);
        }
    }

    /// `None` until a name's first lookup has ended. One with several addresses gives any, so that each is soon tried.
    pub fn resolve(&mut self, now: Micros, dialled: Dialled) -> io::Result<Option<SocketAddr>> {
        let name = match dialled {
            Dialled::Ip(address) => return Ok(Some(address)),
            Dialled::Name(name, port) => (name, port),
        };
        let entry = self.entries.entry(name.clone()).or_insert_with(|| Entry {
            addresses: self.kept.iter().flat_map(|kept| kept.read(&Kept::file_of(&name))).collect(),
            ..Entry::default()
        });
        if let Some(Ok(found)) = entry.lookup.take_if(|lookup| lookup.is_finished()).map(JoinHandle::join) {
            match found {
                Ok(addresses) => entry.addresses = addresses,
                Err(error) => entry.problem = Some(error.to_string()),
            }
        }
        let outcome = match (&entry.addresses[..], &entry.problem) {
            ([], Some(problem)) => Err(io::Error::other(format!("the name {} can't be used: {problem}", name.0))),
            ([], None) => Ok(None),
            (addresses, _) => Ok(Some(addresses[now as usize % addresses.len()])),
        };
        if entry.lookup.is_none() && entry.due <= now {
            self.begin_lookup(now, name);
        }
        outcome
    }

    fn begin_lookup(&mut self, now: Micros, name: (String, u16)) {
        let under_way = self.entries.values().flat_map(|entry| &entry.lookup).filter(|lookup| !lookup.is_finished());
        let (has_room, look_up) = (under_way.count() < AT_ONCE_MAX, self.look_up);
        if let Some(entry) = self.entries.get_mut(&name).filter(|_| has_room) {
            let kept = self.kept.clone();
            let work = move || {
                let addresses = look_up(name.clone()).and_then(usable)?;
                if let Some(Err(error)) = kept.map(|kept| kept.write(&Kept::file_of(&name), &addresses)) {
                    debug!(%error, name = name.0, "this name's addresses could not be saved");
                }
                Ok(addresses)
            };
            entry.lookup = thread::Builder::new().name("lookup".to_owned()).spawn(work).ok();
            entry.due = now + LOOK_UP_EVERY;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[test]
    fn a_name_is_looked_up_again_and_keeps_its_last_answer_through_a_failure() {
        static ASKED: AtomicUsize = AtomicUsize::new(0);
        const ANSWERS: [&[&str]; 5] =
            [&["0.0.0.0:1"], &["192.0.2.1:1"], &[], &["0.0.0.0:1"], &["192.0.2.2:1", "192.0.2.3:1"]];
        let look_up = |_| match ANSWERS[ASKED.fetch_add(1, Ordering::Relaxed)] {
            [] => Err(io::Error::other("no server")),
            answer => Ok(answer.iter().map(|address| address.parse().unwrap()).collect()),
        };
        let (mut names, name) = (Names { look_up, ..Names::default() }, Dialled::Name("d1.example".into(), 1));
        let mut resolve = |now| {
            let _ = names.resolve(now, name.clone());
            while names.entries.values().flat_map(|entry| &entry.lookup).any(|lookup| !lookup.is_finished()) {
                thread::yield_now();
            }
            names.resolve(now, name.clone()).map_or_else(|error| error.to_string(), |found| found.unwrap().to_string())
        };
        assert!(resolve(0).contains("d1.example can't be used"));
        assert_eq!([1, 2, 3].map(|round| resolve(round * LOOK_UP_EVERY)), ["192.0.2.1:1"; 3]);
        assert_eq!([0, 1].map(|later| resolve(4 * LOOK_UP_EVERY + later)), ANSWERS[4]);
    }

    #[test]
    fn a_start_with_no_name_server_has_the_last_answer_of_the_start_before() {
        let (data, name) = (tempfile::tempdir().unwrap(), Dialled::Name("ash.example".into(), 1));
        let mut first = Names { look_up: |_| Ok(vec![([192, 0, 2, 1], 1).into()]), ..Names::kept_in(data.path()) };
        while first.resolve(0, name.clone()).unwrap().is_none() {
            thread::yield_now();
        }
        let mut second = Names { look_up: |_| Err(io::Error::other("no server")), ..Names::kept_in(data.path()) };
        assert_eq!(second.resolve(0, name).unwrap(), Some(([192, 0, 2, 1], 1).into()), "bug 2028");
    }

    #[test]
    fn a_start_knows_where_the_last_heard_a_unit_whose_name_it_never_looked_up() {
        let (data, listed) = (tempfile::tempdir().unwrap(), || "ash.example:1".parse().ok());
        let (mut first, unit) = (Names::kept_in(data.path()), NodeId(3));
        for (now, at) in [(0, ([192, 0, 2, 1], 1).into()), (LOOK_UP_EVERY, ([192, 0, 2, 2], 1).into())] {
            first.note_heard(now, unit, at, listed);
            while first.units[&unit].saving.as_ref().is_some_and(|saving| !saving.is_finished()) {
                thread::yield_now();
            }
            assert_eq!(Names::kept_in(data.path()).last_heard_at(unit, listed().as_ref()), Some(at), "bug 2346");
        }
    }
}
