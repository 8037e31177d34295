//! One node's folder.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use echelon_incident::{Credentials, Incident, name};
use serde::{Deserialize, Serialize};

use super::files::{self, At, FolderError};
use crate::driver::ModemAddresses;

const BOUND: &str = "bound.toml";
const BOUND_DRAFT: &str = "bound.new";
const METRICS_TOKEN: &str = "metrics.token";
const READ_TOKEN: &str = "read.token";
const CONFIG_COMMENT: &str =
    "# Where this node listens: `listen` is UDP for the radios, `api` is HTTP. Port 0 is any free one.";

/// Where a node listens.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Endpoints {
    /// UDP, for other nodes.
    pub listen: SocketAddr,
    /// TCP, for the HTTP API.
    pub api: SocketAddr,
}

/// What `node.toml` holds.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Config {
    pub listen: SocketAddr,
    pub api: SocketAddr,
    pub gps: Option<crate::GpsAddress>,
    pub alarm: Option<crate::AlarmCommand>,
    /// The files of the console's map, from the node's folder.
    pub tiles: Option<std::path::PathBuf>,
    pub overlay: Option<std::path::PathBuf>,
    #[serde(default, skip_serializing_if = "ModemAddresses::is_empty")]
    pub radio: ModemAddresses,
}

impl From<Endpoints> for Config {
    fn from(Endpoints { listen, api }: Endpoints) -> Self {
        Self { listen, api, gps: None, alarm: None, tiles: None, overlay: None, radio: ModemAddresses::new() }
    }
}

/// What a running node says of itself in `data/bound.toml`. A node that was killed leaves it behind.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bound {
    pub pid: u32,
    pub listen: SocketAddr,
    pub api: SocketAddr,
}

/// The name itself, with `%XX` for what a path, a command line or a FAT memory card would take for something else.
fn folder_name(name: &str) -> String {
    let spell = |(at, c): (usize, char)| {
        let is_special = "/\\:*?\"<>|%".contains(c) || (at == 0 && ".-".contains(c)) || &name[at..] == ".";
        if is_special { format!("%{:02X}", u32::from(c)) } else { c.to_string() }
    };
    name.char_indices().map(spell).collect()
}

/// Opens `/metrics` and nothing else, so that a monitoring server need not be able to issue orders.
pub fn metrics_token(token: &str) -> String {
    blake3::Hash::from_bytes(blake3::derive_key("echelon 1 metrics token", token.as_bytes())).to_hex().to_string()
}

/// Opens every read and no write. The console knows it by its first word.
pub fn read_token(token: &str) -> String {
    format!("read-{}", blake3::Hash::from_bytes(blake3::derive_key("echelon 1 read token", token.as_bytes())).to_hex())
}

fn keep_token(path: &Path, token: String) -> Result<(), FolderError> {
    if fs::read_to_string(path).is_ok_and(|held| held == token) {
        return Ok(());
    }
    // There may be none, and `write_new` reports one that stays.
    let _ = fs::remove_file(path);
    files::write_new(path, files::SECRET, token)
}

/// Makes a node's `data/`, unless it is there.
pub fn make_data_folder(data: &Path) -> io::Result<()> {
    if !data.is_dir() {
        // A hosted unit's is in a folder that may be new too.
        data.parent().filter(|above| !above.as_os_str().is_empty()).map(make_data_folder).transpose()?;
        fs::DirBuilder::new().recursive(true).mode(0o700).create(data)?;
        File::open(data.join(".."))?.sync_all()?;
    }
    Ok(())
}

/// The path of a node's folder. Each method reads only the files that it needs.
#[derive(Debug, Clone)]
pub struct NodeFolder(pub(super) PathBuf);

impl NodeFolder {
    pub fn open(path: &Path) -> Result<Self, FolderError> {
        if !path.join(files::CONFIG).is_file() {
            let problem =
                "this is not a node's folder, as it has no node.toml; `echelon init DIR` makes DIR/nodes/NAME";
            return Err(FolderError::new(path, problem));
        }
        Ok(Self(path.to_owned()))
    }

    /// The folder that a node of this name has in an incident's directory, whether or not it exists.
    pub fn in_incident(dir: &Path, name: &str) -> Self {
        Self(dir.join(files::NODES).join(folder_name(name)))
    }

    /// The folder of the node that a person means by this name, whatever its case and spacing.
    pub fn named(dir: &Path, name: &str) -> Option<Self> {
        Self::open(Self::in_incident(dir, name).path()).ok().or_else(|| {
            let folders = fs::read_dir(dir.join(files::NODES)).ok()?.flatten();
            let named = folders.map(|folder| (folder.path(), folder.file_name().to_string_lossy().into_owned()));
            Self::open(&name::matching(&folder_name(&name::tidy(name)), named).pop()?).ok()
        })
    }

    pub(super) fn create(
        &self,
        name: &str,
        credentials: &Credentials,
        at: impl Into<Config>,
    ) -> Result<(), FolderError> {
        fs::create_dir(&self.0).at(&self.0)?;
        files::write_toml(&self.0.join(files::CONFIG), &format!("# {name}\n{CONFIG_COMMENT}"), &at.into())?;
        files::write_key(&self.0.join(files::KEY), credentials)?;
        let token = blake3::Hash::from_bytes(files::random_bytes()).to_hex();
        files::write_new(&self.0.join(files::TOKEN), files::SECRET, token.as_bytes())?;
        self.write_read_token()
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Holds everything that the node writes.
    pub fn data(&self) -> PathBuf {
        self.0.join(files::DATA)
    }

    pub fn addresses_path(&self) -> PathBuf {
        self.0.join(files::ADDRESSES)
    }

    pub fn endpoints(&self) -> Result<Endpoints, FolderError> {
        self.config().map(|Config { listen, api, .. }| Endpoints { listen, api })
    }

    pub(crate) fn config(&self) -> Result<Config, FolderError> {
        files::read_toml(&self.0.join(files::CONFIG))
    }

    /// The incident, and who this node is in it.
    pub fn identity(&self) -> Result<(Incident, Credentials), FolderError> {
        let incident = files::read_incident(&self.0)?;
        let path = self.0.join(files::KEY);
        let credentials = files::read_key(&path)?;
        if !incident.owns(&credentials) {
            return Err(FolderError::new(&path, "this key is for another incident; copy the whole folder again"));
        }
        Ok((incident, credentials))
    }

    /// Records that the roster's capabilities have the right names, and gives those.
    pub fn confirm_capabilities(&self) -> Result<Vec<String>, FolderError> {
        let incident = files::read_incident(&self.0)?;
        if incident.has_unnamed_capabilities {
            files::name_capabilities(&self.0, &incident)?;
        }
        let used = incident.founding.listings().map_or(0, |listings| listings.places_used());
        Ok(incident.settings.catalogue.capabilities[..used].to_vec())
    }

    pub fn token(&self) -> Result<String, FolderError> {
        let path = self.0.join(files::TOKEN);
        let token = fs::read_to_string(&path).at(&path)?.trim().to_owned();
        if token.len() < 16 || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(FolderError::new(&path, "the token must be at least 16 ASCII characters, with no spaces"));
        }
        Ok(token)
    }

    /// Where the node last said that it listens. It says so once it is ready for calls.
    pub fn bound(&self) -> Option<Bound> {
        files::read_toml(&self.data().join(BOUND)).ok()
    }

    /// Where to call the node from the same machine.
    pub fn api(&self) -> Result<SocketAddr, FolderError> {
        let mut api = match self.bound() {
            Some(bound) => bound.api,
            None => self.endpoints()?.api,
        };
        if api.ip().is_unspecified() {
            api.set_ip(if api.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
        }
        Ok(api)
    }

    /// Claims the folder until the file is dropped, and makes `data/` if the disk allows. The lock is on the folder itself, so that it
    /// holds even if `data/` is removed.
    pub fn claim(&self) -> Result<File, FolderError> {
        let lock = File::open(&self.0).at(&self.0)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => Err("another process is running this node; stop it first").at(&self.0),
            result => result.at(&self.0),
        }?;
        // Whatever needs it reports the lack of it.
        let _ = make_data_folder(&self.data());
        Ok(lock)
    }

    /// Replaces `data/bound.toml` in one step, so that no reader sees half of it. Also leaves `data/metrics.token`.
    pub fn announce(&self, bound: &Bound) -> Result<(), FolderError> {
        let written =
            self.token().and_then(|token| keep_token(&self.data().join(METRICS_TOKEN), metrics_token(&token)));
        let (path, draft) = (self.data().join(BOUND), self.data().join(BOUND_DRAFT));
        let text = toml::to_string(bound).at(&path)?;
        // Written over in place, the draft that `withdraw` left needs no room on a full disk.
        let mut file = File::options().write(true).create(true).truncate(false).open(&draft).at(&draft)?;
        file.write_all(text.as_bytes()).and_then(|()| file.set_len(text.len() as u64)).at(&draft)?;
        fs::rename(&draft, &path).at(&path).and(written)
    }

    /// A folder of an earlier release lacks the file, and a new `api.token` outdates it.
    pub fn write_read_token(&self) -> Result<(), FolderError> {
        keep_token(&self.0.join(READ_TOKEN), read_token(&self.token()?))
    }

    pub fn withdraw(&self) {
        // It is already gone if `data/` was removed, and a stale one does no more harm than after a crash.
        let _ = fs::rename(self.data().join(BOUND), self.data().join(BOUND_DRAFT));
    }
}
