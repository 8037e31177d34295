//! The names and encodings of an incident's files.

use std::fmt::Display;
use std::fs;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use echelon_incident::layout::{self, Decode};
use echelon_incident::{Credentials, Incident, Settings, Tree};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const AUTHORITY: &str = "authority.key";
pub const SETTINGS: &str = "settings.toml";
pub const DIRECTORY: &str = "directory.bin";
pub const ADDRESSES: &str = "addresses.txt";
pub const NODES: &str = "nodes";
pub const CONFIG: &str = "node.toml";
pub const KEY: &str = "node.key";
pub const TOKEN: &str = "api.token";
pub const RETIRED: &str = "retired";
pub const DATA: &str = "data";

/// The files that are the same in every folder.
pub const SHARED: [&str; 3] = [SETTINGS, DIRECTORY, ADDRESSES];

pub const SECRET: u32 = 0o600;
const PUBLIC: u32 = 0o644;

/// A binary file is this, a version byte, a BLAKE3 hash of the rest, and the value in postcard's encoding.
const MAGIC: &[u8] = b"echelon";
pub const PLAIN: u8 = 1;
/// A directory that ends in a roster's listings.
const LISTED: u8 = 2;
/// A directory that has the deputy's key, and then one of the other versions and its body.
const WITH_DEPUTY: u8 = 3;
/// A directory with hosted or empty units, which an earlier release would misread. It too has another version and its body.
const UNEVEN: u8 = 4;
/// A directory that has the signed additions of repeaters, and then one of the other versions and its body.
const WITH_REPEATERS: u8 = 5;

/// A file or folder that can't be read, written or used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct FolderError {
    pub path: PathBuf,
    pub problem: String,
}

impl FolderError {
    pub(crate) fn new(path: &Path, problem: impl Display) -> Self {
        Self { path: path.to_owned(), problem: problem.to_string() }
    }
}

/// Names the file that a failure is about.
pub trait At<T> {
    fn at(self, path: &Path) -> Result<T, FolderError>;
}

impl<T, E: Display> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T, FolderError> {
        self.map_err(|problem| FolderError::new(path, problem))
    }
}

/// Never overwrites.
pub fn write_new(path: &Path, mode: u32, bytes: impl AsRef<[u8]>) -> Result<(), FolderError> {
    let mut file = fs::OpenOptions::new().write(true).create_new(true).mode(mode).open(path).at(path)?;
    file.write_all(bytes.as_ref()).at(path)
}

/// Makes a new folder outlast a power cut, with all that is in it. A key that is lost can't be made again.
pub fn sync_folder(path: &Path) -> Result<(), FolderError> {
    fn sync_inside(path: &Path) -> Result<(), FolderError> {
        if path.is_dir() {
            fs::read_dir(path).at(path)?.try_for_each(|entry| sync_inside(&entry.at(path)?.path()))?;
        }
        fs::File::open(path).and_then(|file| file.sync_all()).at(path)
    }
    sync_inside(path)?;
    // The folders above may be new too. One that can't be opened is someone else's, and so is not.
    let whole = fs::canonicalize(path).at(path)?;
    let device = |path: &Path| fs::metadata(path).ok().map(|about| about.dev());
    let above = whole.ancestors().skip(1).take_while(|&above| device(above) == device(path));
    above.flat_map(fs::File::open).try_for_each(|folder| folder.sync_all()).at(path)
}

/// Does as [`sync_folder`], with one wait for the whole disk in place of one for each file.
pub fn sync_disk(path: &Path) -> Result<(), FolderError> {
    rustix::fs::syncfs(fs::File::open(path).at(path)?).at(path)
}

pub fn write_toml(path: &Path, comment: &str, value: &impl Serialize) -> Result<(), FolderError> {
    write_new(path, PUBLIC, format!("{comment}\n{}", toml::to_string(value).at(path)?))
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FolderError> {
    toml::from_str(&fs::read_to_string(path).at(path)?).at(path)
}

pub fn write_binary(path: &Path, mode: u32, version: u8, value: &impl Serialize) -> Result<(), FolderError> {
    write_body(path, mode, version, &postcard::to_stdvec(value).at(path)?)
}

fn write_body(path: &Path, mode: u32, version: u8, body: &[u8]) -> Result<(), FolderError> {
    write_new(path, mode, [MAGIC, &[version], blake3::hash(body).as_bytes(), body].concat())
}

/// `decode` is given the version and the body of a file that is whole.
fn read_versioned<T>(path: &Path, decode: impl FnOnce(u8, &[u8]) -> postcard::Result<T>) -> Result<T, FolderError> {
    let damaged = || FolderError::new(path, "the file is damaged; copy it again from where `echelon init` ran");
    let bytes = fs::read(path).at(path)?;
    let (&version, rest) = bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first).ok_or_else(damaged)?;
    if !(PLAIN..=WITH_REPEATERS).contains(&version) {
        let problem = format!(
            "the file has format {version} and this program reads up to {WITH_REPEATERS}; use the release that made it"
        );
        return Err(FolderError::new(path, problem));
    }
    match rest.split_first_chunk() {
        Some((hash, body)) if blake3::hash(body) == *hash => decode(version, body).map_err(|_| damaged()),
        _ => Err(damaged()),
    }
}

pub fn read_binary<T: DeserializeOwned>(path: &Path) -> Result<T, FolderError> {
    read_versioned(path, |_, body| postcard::from_bytes(body))
}

/// A key that a post gave is text, so that any client of the API can make its folder.
pub fn write_key(path: &Path, credentials: &Credentials) -> Result<(), FolderError> {
    match credentials.enrolment.is_some() || !credentials.tree_changes.is_empty() {
        true => write_new(path, SECRET, credentials.to_text()),
        false => write_binary(path, SECRET, PLAIN, credentials),
    }
}

pub fn read_key(path: &Path) -> Result<Credentials, FolderError> {
    match String::from_utf8(fs::read(path).at(path)?) {
        Ok(text) if Credentials::TEXT_PREFIXES.iter().any(|prefix| text.starts_with(prefix)) => {
            Credentials::from_text(&text).ok_or("the key is damaged; copy all of it again").at(path)
        }
        _ => read_binary(path),
    }
}

pub fn write_directory(folder: &Path, incident: &Incident) -> Result<(), FolderError> {
    write_directory_to(&folder.join(DIRECTORY), incident)
}

/// Gives the roster's capabilities the names that the catalogue has now, in one step. Other folders keep the file that they share.
pub fn name_capabilities(folder: &Path, incident: &Incident) -> Result<(), FolderError> {
    let (path, draft) = (folder.join(DIRECTORY), folder.join(DIRECTORY).with_extension("new"));
    // There may be none, and `write_new` reports one that stays.
    let _ = fs::remove_file(&draft);
    write_directory_to(&draft, incident)?;
    fs::File::open(&draft).and_then(|file| file.sync_all()).and_then(|()| fs::rename(&draft, &path)).at(&path)?;
    fs::File::open(folder).and_then(|folder| folder.sync_all()).at(folder)
}

fn write_directory_to(path: &Path, incident: &Incident) -> Result<(), FolderError> {
    let Incident { tree, founding, keys, settings, first_repeaters, .. } = incident;
    let (mut version, body) = match founding.listings() {
        Some(listings) => {
            let names = &settings.catalogue.capabilities[..listings.places_used()];
            (LISTED, postcard::to_stdvec(&(founding, keys, listings, names)))
        }
        None => (PLAIN, postcard::to_stdvec(&(founding, keys))),
    };
    let is_uneven = founding.units().any(|unit| tree.is_hosted(unit) || tree.began_empty(unit));
    let prefixes = [
        (WITH_DEPUTY, tree.deputy_key().map(Vec::from)),
        (UNEVEN, is_uneven.then(Vec::new)),
        (WITH_REPEATERS, (!first_repeaters.is_empty()).then(|| layout::to_bytes::<()>(first_repeaters))),
    ];
    let mut body = body.at(path)?;
    for (outer, prefix) in prefixes.into_iter().filter_map(|(outer, prefix)| Some((outer, prefix?))) {
        (version, body) = (outer, [prefix, vec![version], body].concat());
    }
    write_body(path, PUBLIC, version, &body)
}

/// Reads the shared files, from an incident's directory or a node's folder alike.
pub fn read_incident(folder: &Path) -> Result<Incident, FolderError> {
    let (mut deputy, mut repeaters) = (None, Vec::new());
    let (tree, keys, names): (_, _, Vec<String>) = read_versioned(&folder.join(DIRECTORY), |mut version, mut body| {
        if version == WITH_REPEATERS {
            repeaters = Decode::<()>::decode(&mut body)?;
            (version, body) = postcard::take_from_bytes(body)?;
        }
        if version == UNEVEN {
            (version, body) = postcard::take_from_bytes(body)?;
        }
        if version == WITH_DEPUTY {
            ((*deputy.insert([0; 32]), version), body) = postcard::take_from_bytes(body)?;
        }
        let ((tree, keys), rest): ((Tree, _), _) = postcard::take_from_bytes(body)?;
        if version != LISTED {
            return Ok((tree, keys, Vec::new()));
        }
        // The listings have capabilities by their place. Earlier releases did not add what those places stood for.
        let (listings, rest) = postcard::take_from_bytes(rest)?;
        Ok((tree.with_listings(listings), keys, if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest)? }))
    })?;
    let path = folder.join(SETTINGS);
    let settings: Settings = read_toml(&path)?;
    settings.validate().and_then(|()| settings.check_units(&tree)).at(&path)?;
    if tree.listings().is_some_and(|listings| !listings.fit(&settings.catalogue)) {
        return Err("the roster has capabilities that this catalogue lacks; put them back, in their order").at(&path);
    }
    if !settings.catalogue.capabilities.starts_with(&names) {
        let names = names.join(", ");
        return Err(format!("the roster needs the capabilities to start with {names}; add others only after those"))
            .at(&path);
    }
    let has_unnamed_capabilities = tree.listings().is_some_and(|listings| listings.places_used() > names.len());
    let mut incident = Incident::from_parts(tree, settings, keys);
    incident.has_unnamed_capabilities = has_unnamed_capabilities;
    let incident = deputy.map(|key| incident.with_tree(incident.tree.with_deputy(key))).unwrap_or(incident);
    Ok(incident.with_first_repeaters(repeaters))
}

pub fn random_bytes() -> [u8; 32] {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the kernel supplies randomness");
    bytes
}
