//! One copy of each change for all the nodes of a process. A simulator's nodes would otherwise each keep the one that they decoded.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use crate::{TreeChange, TreeChangeId};

#[derive(Debug, Default)]
pub(super) struct Pool(Mutex<BTreeMap<TreeChangeId, Weak<TreeChange>>>);

impl Pool {
    pub fn share(&self, change: Arc<TreeChange>) -> Arc<TreeChange> {
        let (mut pool, id) = (self.0.lock().expect("nothing panics under this lock"), change.id());
        if let Some(same) = pool.get(&id).and_then(Weak::upgrade).filter(|known| *known == change) {
            return same;
        }
        let of_unit = TreeChangeId { tag: [0; 4], ..id }..=TreeChangeId { tag: [u8::MAX; 4], ..id };
        pool.extract_if(of_unit, |_, known| known.strong_count() == 0).for_each(drop);
        pool.insert(id, Arc::downgrade(&change));
        change
    }
}

/// It is no part of a tree's value.
impl PartialEq for Pool {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Pool {}
