//! The folder of a device that is enrolled in a running incident.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use echelon_incident::{Credentials, Incident, Tier};

use super::files::{self, At, FolderError};
use super::{AddressBook, Endpoints, NodeFolder};

/// In a folder whose enrolment had an idempotency key, so that a repeat can tell the folder for its own.
const REQUEST_KEY: &str = "enrolment.id";

/// Made before the device is enrolled, so that what can go wrong does so before any key has been killed.
pub struct SpareFolder {
    dir: PathBuf,
    incident: Incident,
    book: AddressBook,
    folder: NodeFolder,
    /// The lock on the folder of the radio that had the name, if this one takes its place.
    predecessor: Option<File>,
    request_key: Option<String>,
}

impl SpareFolder {
    /// `dir` has the shared files. Without `out`, the folder takes its place among the nodes of `dir`. `request_key` is the
    /// enrolment's idempotency key.
    pub fn prepare(dir: &Path, name: &str, out: Option<&Path>, request_key: Option<&str>) -> Result<Self, FolderError> {
        let incident = files::read_incident(dir)?;
        let book = AddressBook::read(&dir.join(files::ADDRESSES), &incident.founding)?;
        let old = NodeFolder::named(dir, name).filter(|_| out.is_none());
        let has_predecessor = old.is_some();
        let folder =
            old.or(out.map(|out| NodeFolder(out.to_owned()))).unwrap_or_else(|| NodeFolder::in_incident(dir, name));
        let is_repeat =
            request_key.is_some() && fs::read_to_string(folder.path().join(REQUEST_KEY)).ok().as_deref() == request_key;
        let mut predecessor = None;
        if has_predecessor {
            let busy = "a node of this name is running; give a new device another name, or to replace that radio, \
                        stop it or name another folder with --out";
            predecessor =
                folder.claim().map(Some).or_else(|_| if is_repeat { Ok(None) } else { Err(busy) }).at(folder.path())?;
        } else if !is_repeat {
            fs::create_dir(folder.path()).and_then(|()| fs::remove_dir(folder.path())).at(folder.path())?;
        }
        let request_key = request_key.map(str::to_owned);
        Ok(Self { dir: dir.to_owned(), incident, book, folder, predecessor, request_key })
    }

    /// `key` is what the enrolment returned. A folder that takes another's place keeps its addresses. It appears whole or
    /// not at all.
    pub fn fill(&self, key: &str, listen: Option<SocketAddr>) -> Result<&NodeFolder, FolderError> {
        let credentials = Credentials::from_text(key).filter(|credentials| self.incident.owns(credentials));
        let credentials = credentials.ok_or("the node that was called is of another incident").at(&self.dir)?;
        let path = self.folder.path();
        // The enrolment was a repeat, and its folder may have a disk by now.
        if files::read_key(&path.join(files::KEY)).is_ok_and(|held| held.certificate == credentials.certificate) {
            return files::sync_folder(path).map(|()| &self.folder);
        }
        let any = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let mut endpoints = Endpoints { listen: self.book.roaming_address().unwrap_or(any), api: any };
        if self.predecessor.is_some() {
            endpoints = self.folder.endpoints().unwrap_or(endpoints);
        }
        endpoints.listen = listen.unwrap_or(endpoints.listen);

        let staging = tempfile::tempdir_in(path.with_file_name(".")).at(path)?;
        let draft = NodeFolder(staging.path().join("node"));
        draft.create(&credentials.name(&self.incident.founding), &credentials, endpoints)?;
        for name in files::SHARED {
            fs::copy(self.dir.join(name), draft.path().join(name)).at(&path.join(name))?;
        }
        if let Some(request_key) = &self.request_key {
            files::write_new(&draft.path().join(REQUEST_KEY), files::SECRET, request_key)?;
        }
        files::sync_folder(draft.path())?;
        if self.predecessor.is_some() {
            self.set_predecessor_aside()?;
        }
        fs::rename(draft.path(), path).at(path)?;
        files::sync_folder(path).map(|()| &self.folder)
    }

    fn set_predecessor_aside(&self) -> Result<(), FolderError> {
        let (path, retired) = (self.folder.path(), self.dir.join(files::RETIRED));
        let mut places =
            (1..).map(|number| retired.join(number.to_string()).join(path.file_name().unwrap_or_default()));
        let aside = places.find(|aside| !aside.exists()).expect("the numbers don't run out");
        fs::create_dir_all(&aside).and_then(|()| fs::rename(path, &aside)).at(&aside)?;
        files::sync_folder(&aside)
    }

    /// The crews near `crew` that are running on this machine, but not where the address book says, as under `up`.
    pub fn displaced_crews(&self, crew: &str) -> Vec<(String, SocketAddr)> {
        let tree = &self.incident.founding;
        let strike = tree.find(crew).and_then(|crew| tree.ancestor(crew, Tier::Strike));
        let displaced = |crew| {
            let (name, listed) = (tree.name(crew), self.book.get(crew));
            let listen = NodeFolder::in_incident(&self.dir, &name).bound()?.listen;
            (listen.ip().is_loopback() && listed != Some(listen)).then_some((name, listen))
        };
        strike.into_iter().flat_map(|strike| tree.children(strike)).filter_map(displaced).collect()
    }
}
