//! An incident on disk: [`IncidentDir`] makes the folders, and [`NodeFolder`] reads one.
//!
//! ```text
//! DIR/authority.key      secret; stays here
//! DIR/settings.toml      radios and catalogue  \
//! DIR/directory.bin      tree and public keys   > hard-linked into each node's folder
//! DIR/addresses.txt      where units are dialled /
//! DIR/nodes/NAME/        node.toml, node.key, api.token, read.token, those three, and data/
//! DIR/retired/N/NAME/    the folders of radios that were replaced
//! ```

mod addresses;
mod files;
mod incident_dir;
mod node_folder;
mod room;
mod shared;
mod spare;
mod staging;

pub use addresses::AddressBook;
pub use files::FolderError;
pub(crate) use files::{At, random_bytes};
pub use incident_dir::{BASE_PORT_DEFAULT, DIR_DEFAULT, IncidentDir, fresh_authority, local_deputy};
pub use node_folder::read_token;
pub use node_folder::{Bound, Endpoints, NodeFolder};
pub(crate) use node_folder::{make_data_folder, metrics_token};
pub use room::require_room;
pub use shared::SharedFiles;
pub use spare::SpareFolder;

#[cfg(test)]
mod tests;
