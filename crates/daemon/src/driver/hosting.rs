//! Starts the units that a node hosts, as its tree gains them. Each is a whole node, with a thread and a store of its own, but no API.

use std::collections::BTreeSet;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use echelon_incident::{NodeId, Topology};
use tracing::error;

use super::{Driver, Modems, Switch};
use crate::boot::Boot;
use crate::folder::AddressBook;
use crate::handle::Handle;
use crate::run::RunError;

/// In the host's `data/`.
const FOLDER: &str = "hosted";

pub struct Hosting {
    boot: Boot,
    handle: Handle,
    /// The tree as it was last looked at.
    tree: Option<Topology>,
    started: BTreeSet<NodeId>,
}

impl Boot {
    /// `None` unless it is a hosted unit's.
    pub(crate) fn hosts_data(&self) -> Option<&Path> {
        let is_hosted = self.incident.as_known_to(&self.credentials)?.tree.is_hosted(self.credentials.node);
        self.data.parent()?.parent().filter(|_| is_hosted)
    }
}

impl Hosting {
    /// Both are the host's.
    pub fn new(boot: Boot, handle: Handle) -> Self {
        Self { boot, handle, tree: None, started: BTreeSet::new() }
    }

    /// None is ever stopped, as a retired radio is still heard.
    pub fn follow(&mut self, tree: &Topology, switch: &Switch, addresses: &AddressBook) -> io::Result<()> {
        if self.tree.as_ref().is_some_and(|last| std::ptr::eq(last.changes(), tree.changes())) {
            return Ok(());
        }
        self.tree = Some(tree.clone());
        let Boot { incident, credentials, data } = &self.boot;
        for unit in tree.hosted_by(credentials.node).into_iter().filter(|&unit| self.started.insert(unit)) {
            let (credentials, data) = (credentials.for_hosted(tree, unit), data.join(FOLDER).join(tree.code(unit)));
            let boot = Boot { incident: incident.clone(), credentials, data };
            let (switch, addresses, messages) = (switch.for_hosted(unit), addresses.clone(), self.handle.add_hosted());
            let serve = async move || -> Result<(), RunError> {
                let (modems, incident) = (Modems::default(), boot.incident.clone());
                let mut driver = Driver::new(switch, modems, Box::new(drop), incident, addresses, messages)?;
                let (mut node, mut storage) = boot.start()?;
                while let Some(damage) = driver.drive(node, storage).await? {
                    (node, storage) = boot.start_again(&damage)?;
                }
                Ok(())
            };
            let run = || tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve());
            std::thread::Builder::new().name(FOLDER.to_owned()).spawn(|| {
                if let Ok(Err(error)) = catch_unwind(AssertUnwindSafe(run)) {
                    error!(%error, "those who work directly for this unit can't be served");
                }
                // Whatever ends it would have ended the host, which must not run on as if all were well.
                std::process::exit(1)
            })?;
        }
        Ok(())
    }
}
