//! A command post's changes to the roster. A batch holds one at most, so each is checked against all before it.
//!
//! A change waits until the post has caught up with those in reach, but for no unit beyond. Such a unit may know of an enrolment that
//! this disk has lost, so an id or a name can be given out twice. The replica then shows the clash.

use std::sync::Arc;

use echelon_api::{ApiError, Enrolled, ErrorCode, NewDevice, Reply, Revocation, Revoked, UnitAdded};
use echelon_crdt::{IdSet, Receipts, fingerprint};
use echelon_incident::layout::Tail;
use echelon_incident::{Amendment, AmendmentId, Credentials, Edit, Newcomer, NodeId, Tier, name};

use super::Draft;
use super::Drafting;
use crate::DiskError;
use crate::client::{Outcome, bad_request};
use crate::disk::{Effect, OpenRevocation, Row, Table, put, put_receipts};
use crate::replica::Replica;
use crate::sync::to_list_on_release;

pub(super) fn conflict(message: String) -> ApiError {
    ApiError::new(ErrorCode::Conflict, message)
}

fn open_revocation(radio: NodeId) -> Vec<u8> {
    Table::OpenRevocations.nth(radio.0.into())
}

pub(super) fn tidy(what: &str, text: &str) -> Outcome<String> {
    let text = name::tidy(text);
    name::check(&text).map_err(|problem| bad_request(format!("the {what} {problem}")))?;
    Ok(text)
}

fn stand_in(AmendmentId { device, tag }: AmendmentId) -> String {
    format!("{} {tag}", device.0)
}

/// For the disk, which keeps the reply in case the request comes again. The amendment's id stands in for the key.
pub(super) fn without_secret(draft: &Draft, reply: &Reply) -> Reply {
    match (reply.clone(), draft.own.effects.last()) {
        (Reply::Enrolled(enrolled), Some(Effect::Amendment(enrolment))) => {
            Reply::Enrolled(Enrolled { key: stand_in(enrolment.id()), ..enrolled })
        }
        (Reply::UnitAdded(added), Some(Effect::TreeChange(change))) => {
            Reply::UnitAdded(UnitAdded { key: super::relays::stand_in(change), ..added })
        }
        (reply, _) => reply,
    }
}

impl Drafting<'_> {
    /// What an enrolment was answered with, [`without_secret`].
    pub(super) fn reply_to(&self, enrolment: &Amendment) -> Option<Reply> {
        let Newcomer { device, name, replaces, .. } = enrolment.newcomer()?;
        let (crew, key) = (self.name(self.incident.tree.parent(*device)?), stand_in(enrolment.id()));
        Some(Reply::Enrolled(Enrolled {
            device: name.clone(),
            crew,
            replaced: !replaces.is_empty(),
            key,
            doubts: Vec::new(),
        }))
    }

    /// The reverse of [`without_secret`]. A key follows from `ic`'s own and the enrolment.
    pub(super) fn with_secret(&self, mut reply: Reply) -> Outcome<Reply> {
        let find = |text: &str| {
            let (device, tag) = text.split_once(' ')?;
            self.replica
                .amendments
                .records()
                .get(&AmendmentId { device: NodeId(device.parse().ok()?), tag: tag.parse().ok()? })
        };
        if let Reply::UnitAdded(added) = &reply {
            return self.added_again(added).map(Reply::UnitAdded);
        }
        if let Reply::Enrolled(enrolled) = &mut reply {
            let Enrolled { device, key, .. } = enrolled;
            self.require_caught_up()?;
            // An earlier release kept the key itself.
            let kept = Credentials::from_text(key).and_then(|credentials| credentials.enrolment);
            let enrolment = kept.as_ref().or_else(|| find(key)).ok_or_else(|| {
                conflict(format!(
                    "{device:?} was enrolled by this request, but that record is lost; enrol it under a new key"
                ))
            })?;
            // Whoever repeats the request would put a dead key in the place of the live one.
            if self.replica.amendments.retired().contains(enrolment.id().device.0) {
                let fate = "but that radio has been replaced or revoked since; nothing was changed";
                return Err(conflict(format!("{device:?} was enrolled by this request, {fate}")));
            }
            if kept.is_none() {
                *key = self.credentials.for_newcomer(enrolment.clone()).to_start_in(&self.incident.tree).to_text();
            }
            if self.replica.amendments.enrolled_here.iter().all(|&(_, radio)| radio != enrolment.id().device) {
                enrolled.doubt_key(self.unheard(self.me));
            }
        }
        Ok(reply)
    }

    pub(super) fn require_caught_up(&self) -> Outcome<()> {
        let message = "this node is catching up, and may not know the whole roster yet; nothing was changed";
        if self.progress.ready { Ok(()) } else { Err(ApiError::new(ErrorCode::CatchingUp, message)) }
    }

    /// For a change to a radio of which this node has no record. Its enrolment may be known only to a unit that is not heard.
    fn unknown_radio(&self, name: &str) -> ApiError {
        let unheard = self.unheard(self.me).join(", ");
        if unheard.is_empty() {
            return self.unknown_name(name);
        }
        let message = format!(
            "this node knows no device named {name:?}, but has not heard from {unheard} since it started, which may know of one; \
             nothing was changed. Check the name. A new radio can be enrolled under it at once, as a new device"
        );
        ApiError::new(ErrorCode::CatchingUp, message)
    }

    /// Every radio that has had a name, with the latest last.
    fn radios_named(&self, name: &str) -> Outcome<Vec<NodeId>> {
        if !self.incident.tree.is_post(self.me) {
            return Err(ApiError::new(ErrorCode::WrongTier, "only incident command changes the roster; call `ic`"));
        }
        self.require_caught_up()?;
        let (tree, mut radios) = (&self.incident.tree, self.replica.namesakes(name));
        radios.retain(|&node| !(tree.is_unit(node) && tree.is_retired(node)));
        if radios.iter().any(|&node| self.incident.tree.is_unit(node)) {
            return Err(conflict(format!("{name:?} is a unit, and only devices are enrolled and revoked")));
        }
        Ok(radios)
    }

    pub(super) fn draft_enrolment(&self, draft: &mut Draft, new: &NewDevice) -> Outcome<Enrolled> {
        let name = tidy("name", &new.device)?;
        let replaces = self.radios_named(&name)?;
        let last = replaces.last().copied();
        let name = last.map_or(name.clone(), |last| self.name_as(last, &name));
        match last {
            _ if name.is_empty() => return Err(bad_request("the name is empty; give the device's call sign")),
            Some(last) if self.replica.is_on_roster(last) && !new.replace => {
                let crew = self.name(self.replica.crew_of(last));
                let advice = "choose another name, or ask to replace its radio";
                return Err(conflict(format!("{name:?} is on the roster already, in {crew}; {advice}")));
            }
            Some(_) if !new.replace => self.require_no_lingering_radio(&name)?,
            None if new.replace => return Err(self.unknown_radio(&name)),
            _ => {}
        }
        let has_room = |crew| self.free_id(crew).is_ok();
        let berth = match (&new.crew, last) {
            (Some(crew), _) => self.find_crew_berth(crew, has_room)?,
            (None, Some(last)) if !self.incident.tree.is_retired(self.replica.crew_of(last)) => {
                self.find_berth(self.incident.tree.host_of(self.replica.crew_of(last)), Tier::Crew, has_room)?
            }
            (None, _) => {
                return Err(bad_request(
                    "a new device needs a crew; name the one that it joins, or the unit that it works directly for",
                ));
            }
        };
        let kind = new.kind.as_deref().or_else(|| Some(self.replica.listing_as(last?, &name)?.kind));
        let capabilities = match &new.capabilities {
            Some(capabilities) => self.parse_capabilities(capabilities)?,
            None => last.map(|last| self.replica.capabilities(last)).unwrap_or_default(),
        };
        let radio = self.free_id(berth.unit)?;
        let (moves, mut heritage) = self.replica.bequeath(&replaces, radio, new.crew.is_some(), self.now);
        if last.is_some() && new.capabilities.is_some() {
            Replica::overrule_capabilities(&mut heritage, radio);
        }
        // A backup may bring one of these back as open, and it must then spare this radio.
        heritage.overruled.extend(replaces.iter().flat_map(|&radio| self.revocations_of(radio)));
        let newcomer = Newcomer {
            device: radio,
            name: name.clone(),
            kind: tidy("kind", kind.unwrap_or_default())?,
            capabilities: capabilities.iter().collect(),
            moves,
            replaces,
        };
        let change =
            Edit::enrol(newcomer, heritage, self.incarnation, self.incident.tree.last_departures_of(berth.unit));
        let tree = self.draft_berth(draft, &berth);
        let enrolment = self.draft_amendment(draft, change, &draft.mark.clone());
        let key = self.credentials.for_newcomer(enrolment).to_start_in(&tree).to_text();
        Ok(Enrolled { device: name, crew: self.name(berth.named), replaced: last.is_some(), key, doubts: Vec::new() })
    }

    /// A radio's name, as it was spelled when the radio got it.
    fn name_as(&self, radio: NodeId, name: &str) -> String {
        self.replica.listing_as(radio, name).map_or_else(|| self.name(radio), |listing| listing.name.to_owned())
    }

    /// Their tags.
    fn revocations_of(&self, radio: NodeId) -> impl Iterator<Item = [u8; 4]> {
        let revocations = self.replica.amendments.of(radio).filter(|each| each.newcomer().is_none());
        revocations.map(|revocation| revocation.id().tag.to_be_bytes())
    }

    /// Each start of a signer counts from a place of its own. An id that only others know to be taken is then unlikely to be given again.
    fn free_id(&self, crew: NodeId) -> Outcome<NodeId> {
        let (tree, amendments) = (&self.incident.tree, &self.replica.amendments);
        let ids = tree.share_of(self.me, &tree.spares_in(crew));
        let first = fingerprint(&self.incarnation) as usize % ids.len() as usize;
        let mut candidates = ids.iter().skip(first).chain(ids.iter().take(first));
        // A voided radio's receipts and events stay.
        let voided = IdSet::union(self.own_record()?.voided()?.into_iter().map(|entry| entry.nodes));
        let has_traces = |id| {
            self.replica.cards().get(&NodeId(id)).is_some()
                || self.replica.receipts.values().flat_map(|all| all.rungs()).any(|(_, nodes)| nodes.contains(id))
        };
        let taken = [amendments.retired(), &voided];
        let is_named = |id| !self.replica.lacks_name(NodeId(id));
        let free = candidates.find(|&id| taken.iter().all(|ids| !ids.contains(id)) && !is_named(id) && !has_traces(id));
        free.map(NodeId).ok_or_else(|| {
            let (crew, most) = (self.name(crew), ids.len());
            conflict(format!("{crew} has had its {most} enrolments; enrol the device in another crew, and move it"))
        })
    }

    /// Revoking a name again in one start signs the same record, and so changes nothing. One that has a key is a record of its own.
    /// So is each with a deputy, as the other post may have given the name a radio that overrules the last.
    pub(super) fn draft_revocation(&self, draft: &mut Draft, Revocation { device }: &Revocation) -> Outcome<Revoked> {
        let radios = self.radios_named(device)?;
        let last = *radios.last().ok_or_else(|| self.unknown_radio(device))?;
        let name = self.name_as(last, device);
        let last = self.draft_stand_in(draft, &name, radios.clone()).unwrap_or(last);
        // What another relay has signed may yet be voided as a thief's.
        let amendments = radios.iter().flat_map(|&radio| self.replica.amendments.of(radio));
        let own = amendments.filter(|amendment| amendment.is_under(&self.credentials.public_key()));
        let ended = Vec::from_iter(own.flat_map(|amendment| amendment.retires()).copied().chain([last]));
        let is_shared = |radio: NodeId| self.replica.amendments.contested().contains(radio.0);
        let may_work = |&radio: &NodeId| self.replica.is_on_roster(radio) || !is_shared(radio);
        for radio in radios.iter().copied().filter(|radio| !ended.contains(radio)).filter(may_work) {
            self.draft_amendment(draft, Edit::Revoke(radio), &[]);
        }
        // It stays open for good. A lost disk's enrolment may be in that radio's folder alone, so to hear every unit proves nothing.
        let time = self.incident.tree.deputy().into_iter().flat_map(|_| self.now.to_be_bytes());
        let mark =
            if draft.mark.is_empty() { self.incarnation.into_iter().chain(time).collect() } else { draft.mark.clone() };
        let revocation = self.draft_amendment(draft, Edit::RevokeName(last, name.clone()), &mark);
        let starts = Tail(Some((self.incarnation, Vec::new())));
        let open = OpenRevocation { radio: last, tag: revocation.id().tag.to_be_bytes(), starts };
        draft.own.writes.push(put(open_revocation(last), &open));
        Ok(Revoked { device: name, only_here: false })
    }

    /// A revocation names only an id. If two names share that, this name first passes to an id of its own, whose key no one gets.
    fn draft_stand_in(&self, draft: &mut Draft, name: &str, replaces: Vec<NodeId>) -> Option<NodeId> {
        let last = *replaces.last().filter(|last| self.replica.amendments.contested().contains(last.0))?;
        let (tree, home) = (&self.incident.tree, self.replica.crew_of(last));
        let device = tree.lineage(home).find_map(|unit| self.free_id(unit).ok())?;
        let (name, kind, capabilities, moves) = (name.to_owned(), String::new(), Default::default(), Vec::new());
        let newcomer = Newcomer { device, name, kind, capabilities, replaces, moves };
        self.draft_amendment(draft, Edit::Enrol(Box::new(newcomer)), &[]);
        Some(device)
    }

    fn open_revocations(&self) -> Result<Vec<OpenRevocation>, DiskError> {
        let mut radios = Vec::new();
        self.saver.scan(Table::OpenRevocations, 0, u64::MAX, |radio| {
            radios.push(radio);
            true
        })?;
        Ok(radios)
    }

    /// An enrolment names the revocations of its call sign that its signer knew of. So a radio of this post's that turns up under the
    /// name of an open revocation, and does not name that, was meant, unless a unit has heard that its start came later. The other
    /// post's needs its age.
    pub(super) fn review_open_revocations(&mut self, draft: &mut Draft) {
        let Ok(all) = self.open_revocations() else { return };
        self.own.starts_to_order.clear();
        for mut open @ OpenRevocation { radio, tag, .. } in all {
            let amendments = &self.replica.amendments;
            let revoked_at = amendments.revoked_at.get(&AmendmentId { device: radio, tag: u32::from_be_bytes(tag) });
            let is_dated_earlier =
                |heir| amendments.enrolled_there_by.get(&heir).is_some_and(|by| Some(by) < revoked_at);
            let may_be_later =
                |heir| amendments.came_after(heir, tag) || (self.is_other_posts(heir) && !is_dated_earlier(heir));
            let heirs = self.replica.amendments.named(&self.name(radio));
            for heir in Vec::from_iter(heirs.filter(|&heir| self.replica.is_on_roster(heir) && !may_be_later(heir))) {
                self.shut_out_unless_of_later_start(draft, &mut open, heir);
            }
        }
        // What it has drafted may be refused, so only a review that finds nothing counts.
        if !draft.amends {
            self.own.amendments_reviewed = self.replica.amendments.records().len();
        }
        // Clients' writes need not wait for these, as no enrolment is among them.
        draft.amends = false;
    }

    fn shut_out_unless_of_later_start(&mut self, draft: &mut Draft, open: &mut OpenRevocation, heir: NodeId) {
        let enrolled_in = self.replica.amendments.of(heir).find_map(|enrolment| enrolment.start());
        let earlier_start = open.starts.0.as_mut().filter(|(revoked_in, _)| *revoked_in != self.incarnation);
        if let Some(((revoked_in, later), enrolled_in)) = earlier_start.zip(enrolled_in) {
            match self.replicator.roster.post_starts.are_in_order([*revoked_in, enrolled_in]) {
                _ if later.contains(&enrolled_in) => return,
                None => {
                    return self.own.starts_to_order.extend([[*revoked_in, enrolled_in], [enrolled_in, *revoked_in]]);
                }
                Some(true) => {
                    later.push(enrolled_in);
                    return draft.own.writes.push(put(open_revocation(open.radio), open));
                }
                Some(false) => {}
            }
        }
        self.draft_amendment(draft, Edit::Revoke(heir), &[]);
    }

    fn is_other_posts(&self, radio: NodeId) -> bool {
        let is_by = |post| self.replica.amendments.of(radio).any(|enrolment| enrolment.is_by(self.incident, post));
        self.incident.tree.other_post(self.me).is_some_and(is_by)
    }

    fn draft_amendment(&self, draft: &mut Draft, change: Edit, mark: &[u8]) -> Arc<Amendment> {
        let amendment = Arc::new(Amendment::sign_marked(change, self.credentials, mark));
        draft.own.writes.push(put(Row::Amendment(amendment.id()).key(), &amendment));
        draft.own.effects.push(Effect::Amendment(amendment.clone()));
        if let Edit::Revoke(radio) | Edit::RevokeName(radio, _) = amendment.change {
            self.keep_on_roll_calls(draft, &IdSet::of(radio.0));
        }
        draft.amends = true;
        amendment
    }

    /// In the batch that takes them off the roster, so that no crash can drop their names.
    pub(super) fn keep_on_roll_calls(&self, draft: &mut Draft, radios: &IdSet) {
        for (id, radios) in to_list_on_release(self.replica, radios) {
            let held = || self.replica.receipts.get(&id).cloned().unwrap_or_default();
            let receipts = draft.receipts.entry(id).or_insert_with(held);
            receipts.add(Receipts::LISTED, &radios);
            draft.own.writes.push(put_receipts(id, receipts));
            draft.own.effects.push(Effect::Listed(id, radios));
        }
    }
}
