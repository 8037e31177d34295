//! The folder of a device that is enrolled in a running incident, or of the relay of a unit that is added to it.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use echelon_api::{Enrolled, UnitAdded};
use echelon_incident::{Credentials, Tier};

use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use super::files::{self, At, FolderError};
use super::node_folder::Config;
use super::room::Room;
use super::staging::Staging;
use super::{Endpoints, NodeFolder, SharedFiles};

/// In a folder whose enrolment had an idempotency key, the request and its reply.
const RECEIPT: &str = "enrolment.json";

/// Made before the device is enrolled, so that what can go wrong does so before any key has been killed.
pub struct SpareFolder {
    dir: PathBuf,
    shared: SharedFiles,
    folder: NodeFolder,
    /// The lock on the folder of the radio that had the name, if this one takes its place.
    predecessor: Option<File>,
    /// That radio's folder, which a killed verb may have set aside already.
    former: Option<NodeFolder>,
    request: Option<String>,
    room: Option<Room>,
}

/// Where the folders that have had this place are kept, the oldest first.
fn places_aside(dir: &Path, place: &Path) -> impl Iterator<Item = PathBuf> {
    (1..).map(move |number| {
        dir.join(files::RETIRED).join(number.to_string()).join(place.file_name().unwrap_or_default())
    })
}

impl SpareFolder {
    /// `dir` has the shared files. Without `out`, the folder takes its place among the nodes of `dir`. `request` spells out an
    /// enrolment that has an idempotency key.
    pub fn prepare(dir: &Path, name: &str, out: Option<&Path>, request: Option<String>) -> Result<Self, FolderError> {
        let shared = SharedFiles::read(dir)?;
        let old = NodeFolder::named(dir, name).filter(|_| out.is_none());
        let has_predecessor = old.is_some();
        let folder =
            old.or(out.map(|out| NodeFolder(out.to_owned()))).unwrap_or_else(|| NodeFolder::in_incident(dir, name));
        let last_aside = || places_aside(dir, folder.path()).take_while(|aside| out.is_none() && aside.exists()).last();
        let former = has_predecessor.then(|| folder.path().to_owned()).or_else(last_aside).map(NodeFolder);
        let mut spare = Self { dir: dir.to_owned(), shared, folder, predecessor: None, former, request, room: None };
        let path = spare.folder.path();
        if spare.first_reply::<IgnoredAny>().is_some() {
            return Ok(spare);
        } else if has_predecessor {
            let busy = "a node of this name is running; give a new one another name, or to replace that radio, \
                        stop it or name another folder with --out";
            spare.predecessor = Some(spare.folder.claim().map_err(|_| busy).at(path)?);
        } else {
            // Each step leaves nothing behind if the verb is killed.
            if out.is_none() {
                _ = fs::remove_dir(path);
            }
            match path.symlink_metadata() {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                found => return found.and(Err(ErrorKind::AlreadyExists.into())).at(path),
            }
        }
        spare.room = Some(Room::hold(dir, path)?);
        Ok(spare)
    }

    pub fn shared(&self) -> &SharedFiles {
        &self.shared
    }

    /// If this very request has made the folder. `ic` must then not be asked: a restored one would take the request for a new
    /// one, and revoke that folder's radio.
    pub fn first_result(&self) -> Option<Enrolled> {
        self.first_reply()
    }

    /// The same, for any kind of request.
    pub fn first_reply<R: DeserializeOwned>(&self) -> Option<R> {
        let (request, enrolled): (String, R) =
            serde_json::from_slice(&fs::read(self.folder.path().join(RECEIPT)).ok()?).ok()?;
        (Some(request) == self.request).then_some(enrolled)
    }

    /// That of the radio or unit which has this key.
    pub fn code(&self, key: &str) -> Option<String> {
        Credentials::from_text(key).map(|credentials| self.shared.incident.tree.code(credentials.node))
    }

    /// A folder that takes that of another of its kind keeps its addresses. It appears whole or
    /// not at all.
    pub fn fill(&self, enrolled: &Enrolled, listen: Option<SocketAddr>) -> Result<&NodeFolder, FolderError> {
        self.fill_with(&enrolled.key, enrolled, listen)
    }

    /// Without `listen`, it listens on the port at which it is dialled. That address may be a gateway's, so it takes all of its own.
    pub fn fill_relay(&self, added: &UnitAdded, listen: Option<SocketAddr>) -> Result<&NodeFolder, FolderError> {
        let by_its_address = || {
            let credentials = Credentials::from_text(&added.key)?;
            let (incident, unit) = (self.shared.incident.as_known_to(&credentials)?, credentials.node);
            if self.former.is_some() && incident.tree.address(unit).is_none() {
                return None;
            }
            Some(self.shared.book.to_dial(&incident.tree, unit)?.listening())
        };
        self.fill_with(&added.key, added, listen.or_else(by_its_address))
    }

    fn fill_with(
        &self,
        key: &str,
        reply: &impl Serialize,
        listen: Option<SocketAddr>,
    ) -> Result<&NodeFolder, FolderError> {
        let credentials = Credentials::from_text(key).filter(|credentials| self.shared.incident.owns(credentials));
        let credentials = credentials.ok_or("the node that was called is of another incident").at(&self.dir)?;
        let path = self.folder.path();
        // The enrolment was a repeat, and its folder may have a disk by now.
        let held = files::read_key(&path.join(files::KEY)).ok();
        if held.as_ref().is_some_and(|held| held.certificate == credentials.certificate) {
            return files::sync_folder(path).map(|()| &self.folder);
        }
        let any = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let mut endpoints =
            Config::from(Endpoints { listen: self.shared.book.roaming_address().unwrap_or(any), api: any });
        let is_device = |key: &Credentials| self.shared.incident.tree.is_device(key.node);
        if let Some(former) = &self.former
            && files::read_key(&former.path().join(files::KEY))
                .ok()
                .is_none_or(|held| is_device(&held) == is_device(&credentials))
        {
            endpoints = former.config().unwrap_or(endpoints);
        }
        endpoints.listen = listen.unwrap_or(endpoints.listen);

        self.room.iter().try_for_each(Room::release).at(path)?;
        let staging = Staging::beside(path).at(path)?;
        let draft = NodeFolder(staging.path.join("node"));
        draft.create(&credentials.name(&self.shared.incident.founding), &credentials, endpoints)?;
        for name in files::SHARED {
            fs::copy(self.dir.join(name), draft.path().join(name)).at(&path.join(name))?;
        }
        if let Some(request) = &self.request {
            let receipt = serde_json::to_vec(&(request, reply)).expect("a reply serialises");
            files::write_new(&draft.path().join(RECEIPT), files::SECRET, receipt)?;
        }
        files::sync_folder(draft.path())?;
        if self.predecessor.is_some() {
            self.set_predecessor_aside()?;
        }
        fs::rename(draft.path(), path).at(path)?;
        files::sync_folder(path).map(|()| &self.folder)
    }

    fn set_predecessor_aside(&self) -> Result<(), FolderError> {
        let path = self.folder.path();
        let aside = places_aside(&self.dir, path).find(|aside| !aside.exists()).expect("the numbers don't run out");
        fs::create_dir_all(&aside).and_then(|()| fs::rename(path, &aside)).at(&aside)?;
        files::sync_folder(&aside)
    }

    /// The crews near `crew` that are running on this machine, but not where the address book says, as under `up`.
    pub fn displaced_crews(&self, crew: &str) -> Vec<(String, SocketAddr)> {
        let tree = &self.shared.incident.founding;
        let strike = tree.find(crew).and_then(|crew| tree.ancestor(crew, Tier::Strike));
        let displaced = |crew| {
            let (name, listed) = (tree.name(crew), self.shared.book.get(crew));
            let listen = NodeFolder::in_incident(&self.dir, &name).bound()?.listen;
            (listen.ip().is_loopback() && listed != Some(listen)).then_some((name, listen))
        };
        let crews = strike.into_iter().flat_map(|strike| tree.children(strike)).filter(|&crew| !tree.is_hosted(crew));
        crews.chain(tree.find(crew).filter(|&host| !tree.is_crew(host))).filter_map(displaced).collect()
    }
}
