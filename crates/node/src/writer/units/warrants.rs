//! A post takes a warrant from the holder of the authority's key, and spreads it like a change of its own.

use echelon_api::{ApiError, ErrorCode, Unit, Warrant};
use echelon_incident::{Act, DEPUTY_NAME, Deed, TreeChange};

use super::{Draft, Drafting, conflict, noun};
use crate::client::{Outcome, bad_request};

impl Drafting<'_> {
    /// A warrant that is given again changes nothing.
    pub(in crate::writer) fn draft_warrant(&self, draft: &mut Draft, Warrant { warrant }: &Warrant) -> Outcome<Unit> {
        self.require_post()?;
        let (tree, change) = (&self.incident.tree, Deed::from_text(warrant.trim()).and_then(Deed::into_change));
        let change = change.filter(|change| change.gives_post_a_key(tree) || change.revokes_post(tree));
        let change = change.ok_or_else(|| bad_request("that is no warrant; `echelon post` makes them"))?;
        if !change.is_genuine(self.incident) {
            let message = "this incident's authority.key has not signed that warrant; nothing was changed";
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        match &change.act {
            Act::Add { .. } => self.require_no_deputy(&change)?,
            Act::Distrust { key, .. } if *key == self.credentials.public_key() => {
                return Err(conflict("a revoked post could not pass that on; call the other post".to_owned()));
            }
            _ => {}
        }
        if !change.is_well_formed(tree) {
            return Err(bad_request("that warrant does not fit this incident; nothing was changed"));
        }
        draft.add_tree_change(&change);
        Ok(self.unit_row(&tree.with_changes([change.clone()]), change.unit))
    }

    fn require_no_deputy(&self, addition: &TreeChange) -> Outcome<()> {
        let (tree, deputy) = (&self.incident.tree, addition.unit);
        let is_live = tree.last_replacement(deputy).is_none() && !tree.was_robbed(deputy);
        match self.replica.find(DEPUTY_NAME) {
            None => Ok(()),
            Some(_) if is_live && tree.change(addition.id()).is_some() => Ok(()),
            Some(node) if node == deputy => Err(conflict(
                "this incident has a deputy already; `echelon post replace` gives it a new relay".to_owned(),
            )),
            Some(node) => {
                let noun = noun(tree.tier(node));
                Err(conflict(format!("a {noun} has been named {DEPUTY_NAME}, so this incident can have no deputy")))
            }
        }
    }
}
