//! When `ic` counts itself ready, with its one division's state given by hand.

use std::sync::Arc;

use echelon_crdt::{SECOND, Time};
use echelon_incident::{Authority, Incident, Settings, Tier, Tree};

use super::{Progress, Recovering};
use crate::change::Changes;
use crate::disk::{Meta, Saver};
use crate::peer::{Exchange, Peer, Peers};
use crate::replica::Replica;
use crate::router::Route;
use crate::wire::{Advert, Attachment};
use crate::{Disk, DiskError, Visit};

struct NoRows;

impl Disk for NoRows {
    fn scan(&self, _: &[u8], _: &[u8], _: Visit<'_>) -> Result<(), DiskError> {
        Ok(())
    }
}

struct Command {
    progress: Progress,
    saver: Saver,
    peers: Peers,
    replica: Replica,
}

impl Command {
    /// `filled` is whether its disk has ever caught up.
    fn start(filled: bool) -> Self {
        let authority = Authority::from_seed([1; 32]);
        let tree = Tree::from_shape("1x1x1x1".parse().unwrap());
        let incident = Arc::new(Incident::new(tree, Settings::default(), &authority).unwrap());
        let me = incident.tree.top();
        let meta = Meta { filled, ..Meta::of_empty_disk(authority.credentials(me).certificate) };
        Self {
            progress: Progress::new(&incident.tree, me),
            saver: Saver::new(Box::new(NoRows), [2; 4], meta, Tier::Ic),
            peers: Peers::default(),
            replica: Replica::new(incident, me, 0),
        }
    }

    fn division_attaches(&mut self, has_given_all: bool) {
        let attachment = Some(Attachment { has_given_all, ..Attachment::default() });
        let exchange =
            Exchange { theirs: Some((1, Advert { attachment, ..Advert::default() })), ..Exchange::default() };
        let peer = Peer { is_alive: true, exchange: Some(Box::new(exchange)), ..Peer::default() };
        self.peers.insert(self.replica.tree().find("d1").unwrap(), peer);
    }

    /// Reviews at each of these seconds, and gives the first at which it is ready.
    fn ready_at(&mut self, seconds: impl IntoIterator<Item = Time>) -> Option<Time> {
        seconds.into_iter().find(|second| {
            let mut recovery = Recovering {
                progress: &mut self.progress,
                saver: &mut self.saver,
                changes: &mut Changes::new(),
                peers: &mut self.peers,
                route: &Route::default(),
                replica: &self.replica,
                incident: &self.replica.incident,
                me: self.replica.tree().top(),
                is_device: false,
                started_at: 0,
                now: second * SECOND,
            };
            recovery.review_progress();
            self.progress.ready
        })
    }
}

#[test]
fn a_silent_child_is_awaited_for_fifteen_seconds() {
    assert_eq!(Command::start(true).ready_at(0..100), Some(16));
}

#[test]
fn a_pause_starts_the_wait_afresh() {
    assert_eq!(Command::start(true).ready_at((0..10).chain(40..100)), Some(56));
}

#[test]
fn an_attached_child_is_awaited_until_it_has_given_all() {
    let mut command = Command::start(true);
    command.division_attaches(false);
    assert_eq!(command.ready_at(0..100), None);
    command.division_attaches(true);
    assert_eq!(command.ready_at(100..200), Some(100));
}

#[test]
fn an_empty_disk_waits_longer_and_counts_as_filled_only_with_help() {
    let mut command = Command::start(false);
    assert_eq!(command.ready_at(0..100), Some(46));
    assert!(!command.saver.meta.filled);
    command.division_attaches(true);
    command.ready_at([47]);
    assert!(command.saver.meta.filled);

    let mut helped = Command::start(false);
    assert_eq!(helped.ready_at(0..20), None);
    helped.division_attaches(true);
    assert_eq!(helped.ready_at(20..100), Some(20));
    assert!(helped.saver.meta.filled);
}
