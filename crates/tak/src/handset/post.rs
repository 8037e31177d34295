//! What is owed to each handset, on whichever connection it is next.

use std::collections::{BTreeSet, HashSet, VecDeque};

use serde::{Deserialize, Serialize};
use tokio::sync::watch::Sender;

use super::Notes;

const HANDSETS_KEPT: usize = 1024;
const LETTERS_MAX: usize = 64;

/// What became of something that a handset sent.
#[derive(Clone, Serialize, Deserialize)]
pub struct Letter {
    pub id: String,
    pub text: String,
    /// The connection that it has been said on already.
    #[serde(skip)]
    pub said_on: Notes,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Owed {
    /// The orders and maydays that it was told of, and is not known to have heard the end of.
    pub ends: BTreeSet<String>,
    pub letters: VecDeque<Letter>,
}

/// By uid. The most recently served is last.
pub type Addressees = VecDeque<(String, Owed)>;

pub struct Post(pub Sender<Addressees>);

impl Post {
    pub fn owed(&self, uid: &str) -> Owed {
        self.0.borrow().iter().find(|(other, _)| other == uid).map(|(_, owed)| owed.clone()).unwrap_or_default()
    }

    pub fn owed_to_any(&self) -> HashSet<String> {
        self.0.borrow().iter().flat_map(|(_, owed)| &owed.ends).cloned().collect()
    }

    pub fn owe_ends(&self, uid: &str, ids: impl IntoIterator<Item = String>) {
        self.change(uid, |owed| owed.ends.extend(ids));
    }

    pub fn send(&self, uid: &str, text: String, said_on: &Notes) {
        self.change(uid, |Owed { letters, .. }| {
            letters.push_back(Letter { id: format!("{:x}", rand::random::<u128>()), text, said_on: said_on.clone() });
            letters.drain(..letters.len().saturating_sub(LETTERS_MAX));
        });
    }

    /// Each handset that is owed an end gets this letter instead.
    pub fn write_off_ends(&self, text: &str) {
        let owed = self.0.borrow().clone();
        for (uid, _) in owed.iter().filter(|(_, owed)| !owed.ends.is_empty()) {
            self.send(uid, text.to_owned(), &Notes::default());
            self.change(uid, |owed| owed.ends.clear());
        }
    }

    /// The handset has had these ends and letters.
    pub fn settle(&self, uid: &str, ids: &HashSet<String>) {
        self.change(uid, |owed| {
            owed.ends.retain(|id| !ids.contains(id));
            owed.letters.retain(|letter| !ids.contains(&letter.id));
        });
    }

    fn change(&self, uid: &str, change: impl FnOnce(&mut Owed)) {
        self.0.send_modify(|all| {
            let known = all.iter().position(|(other, _)| other == uid).and_then(|index| all.remove(index));
            let (uid, mut owed) = known.unwrap_or_else(|| (uid.to_owned(), Owed::default()));
            change(&mut owed);
            if !(owed.ends.is_empty() && owed.letters.is_empty()) {
                all.push_back((uid, owed));
            }
            all.drain(..all.len().saturating_sub(HANDSETS_KEPT));
        });
    }
}
