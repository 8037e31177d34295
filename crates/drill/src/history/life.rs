//! Finds the lives of a run's hosts, and reads their notes.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use echelon_scenario::Micros;
use walkdir::WalkDir;

use super::{Machine, NOTES, Note, Opening};

/// One host, from a start until it ended or was stopped.
pub struct Life {
    pub folder: PathBuf,
    pub opening: Opening,
    pub notes: Vec<Note>,
}

impl Life {
    fn read(path: &Path) -> Result<Self> {
        let text = std::fs::read(path).with_context(|| format!("can't read {}", path.display()))?;
        // A crash may tear the last line. Damage anywhere else shows as a host that did not finish.
        let mut notes = text.split(|&byte| byte == b'\n').map_while(|line| serde_json::from_slice(line).ok());
        let Some(Note::Opening(opening)) = notes.next() else {
            bail!("{} is not a host's notes, or is damaged; copy it again", path.display());
        };
        Ok(Self { folder: path.with_file_name(""), opening: *opening, notes: notes.collect() })
    }

    /// Only a life that played to the end has one.
    pub fn machine(&self) -> Option<&Machine> {
        if let Some(Note::Closing(machine)) = self.notes.last() { Some(machine) } else { None }
    }

    pub fn last_alive(&self) -> Micros {
        let mut times =
            self.notes.iter().filter_map(|note| if let Note::Alive { at_us } = note { Some(*at_us) } else { None });
        times.next_back().unwrap_or(0).max(self.opening.at_us)
    }
}

/// For each host, its lives in order. They are all of one run, and each host's last one finished.
pub fn find_lives(folders: &[PathBuf]) -> Result<Vec<Vec<Life>>> {
    let mut lives = Vec::new();
    for entry in folders.iter().flat_map(WalkDir::new) {
        // Its message has the path and the cause, which as a source would be told twice.
        let entry = entry.map_err(|error| anyhow!("{error}"))?;
        if entry.file_name() == NOTES {
            lives.push(Life::read(entry.path())?);
        }
    }
    lives.sort_by_key(|life| (life.opening.host, life.opening.at_us));
    let first = lives.first().context("there is no history there; name the folders that `drill --history` wrote")?;
    let (run, hosts, example) = (first.opening.run, first.opening.hosts, first.folder.clone());
    let mut by_host: Vec<Vec<Life>> = (0..hosts).map(|_| Vec::new()).collect();
    for life in lives {
        let (folder, example) = (life.folder.display(), example.display());
        let earlier = by_host.get_mut(usize::from(life.opening.host)).filter(|_| life.opening.run == run);
        let earlier =
            earlier.with_context(|| format!("{folder} and {example} are of different runs; name one run's folders"))?;
        match earlier.last() {
            Some(last) => ensure!(
                last.machine().is_none() && last.last_alive() < life.opening.at_us,
                "{folder} overlaps {}; leave out a copy, or run one process for each host",
                last.folder.display()
            ),
            None => ensure!(
                !life.opening.rejoined,
                "{folder} rejoined the run, and what that host did before is missing; add its earlier folder"
            ),
        }
        earlier.push(life);
    }
    for (host, lives) in by_host.iter().enumerate() {
        let last = lives.last().with_context(|| format!("the history of host {host} is missing; add its folder"))?;
        ensure!(
            last.machine().is_some(),
            "host {host} did not finish in {}, so there is no verdict; if it was started again, add that folder",
            last.folder.display()
        );
    }
    Ok(by_host)
}
