//! Checks a unit's account of who is safe, or its removal, and adds it to a draft.

use std::sync::Arc;

use echelon_api::{AccountSaved, ApiError, ErrorCode, MESSAGE_BYTES_MAX, NewAccount, TARGETS_MAX};
use echelon_crdt::{Account, Answers, CommandId, Entry, IdSet, Join, Receipts, SECOND};
use echelon_incident::{NodeId, name};

use super::{Draft, Drafting};
use crate::client::{Outcome, bad_request, check_length};
use crate::disk::{Effect, put_receipts};
use crate::leading::Asker;
use crate::replica::ACCOUNTS_MAX;
use crate::signing::Statement;
use crate::wire::Item;

/// It leaves room for the rest of its item.
const ACCOUNT_BYTES_MAX: usize = Item::BYTES_MAX / 2;

fn check_account(asked: &NewAccount) -> Outcome<()> {
    check_length("text", &asked.text, MESSAGE_BYTES_MAX)?;
    if asked.names.is_empty() && asked.kind.is_none() {
        return Err(bad_request("the account is of no one; give `names` or `kind`"));
    }
    if asked.text.trim().is_empty() && !asked.remove {
        return Err(bad_request("the account has no text; say how it is known, such as \"by voice\""));
    }
    if asked.names.len() > TARGETS_MAX {
        let message = format!("`names` has {}, and the most is {TARGETS_MAX}; give them in parts", asked.names.len());
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    Ok(())
}

impl Drafting<'_> {
    /// `leader` is the person who has asked this relay for it.
    pub(super) fn draft_account(
        &self,
        draft: &mut Draft,
        name: &str,
        asked: &NewAccount,
        leader: Option<Asker>,
    ) -> Outcome<AccountSaved> {
        if self.is_device {
            let message = "a device can't account for anyone; call the node of a unit above them";
            return Err(ApiError::new(ErrorCode::WrongTier, message));
        }
        check_account(asked)?;
        let (id, entry, _) = self.find_command(name)?;
        if !entry.is_evacuation() {
            return Err(bad_request(format!("{name} is no evacuation, so no one is accounted for in it")));
        }
        if let Some(new) = self.replica.routes().replaced_by(id).next() {
            let message =
                format!("{name} has been replaced, and accounts start afresh; give it for {}", self.command_name(new));
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        let known = self.replica.answers_with(id, &draft.receipts);
        let cover =
            self.cover(draft, (id, entry), asked, |asked| self.named_in_account(id, entry, &known.own, asked))?;
        let account = Arc::new(self.signed_account(id, &known, cover.devices, asked, leader)?);

        let receipts =
            draft.receipts.entry(id).or_insert_with(|| self.replica.receipts.get(&id).cloned().unwrap_or_default());
        receipts.add_account(&account);
        draft.own.writes.push(put_receipts(id, receipts));
        draft.own.effects.push(Effect::Account(id, account.clone()));
        let callers = self.replica.maydays.callers().map(|caller| self.replica.amendments.current_radio(caller).0);
        let callers = account.devices.intersection(&callers.filter(|_| !asked.remove).collect());
        Ok(AccountSaved {
            id: self.command_name(id),
            by: self.name(account.by()),
            devices: self.sorted_names(&account.devices),
            removed: asked.remove,
            maydays: self.sorted_names(&callers),
            unable: cover.unable,
            left_out: cover.left_out,
        })
    }

    fn named_in_account(&self, id: CommandId, entry: &Entry, known: &Receipts, asked: &NewAccount) -> Outcome<IdSet> {
        let (replica, targets, order) = (self.replica, self.roll(id, entry).targets, self.command_name(id));
        let is_ours = |device| {
            [id.issuer(), replica.crew_of(device)].iter().any(|&unit| self.incident.tree.may_command(self.me, unit))
        };
        let accounts = known.accounts().iter().filter(|account| !account.is_removal);
        let accounted = replica.with_heirs(IdSet::union(accounts.map(|account| &account.devices)));
        let refuse = |code, message: String| Err(ApiError::new(code, message + "; nothing was saved"));
        let mut devices = IdSet::default();
        for given in &asked.names {
            let found = self.find(given)?;
            let radios = replica.namesakes(&name::tidy(given)).into_iter().chain([found]);
            let radios = IdSet::from_iter(radios.map(|radio| radio.0)).intersection(&targets);
            let Some(device) = radios.iter().next().map(NodeId) else {
                return match self.incident.tree.is_unit(found) {
                    true => {
                        refuse(ErrorCode::BadRequest, format!("{given} is a unit, and an account names each device"))
                    }
                    false if !is_ours(found) => Err(self.outside_unit(found)),
                    false if self.staleness_of_order(id, entry).0 => {
                        Err(self.cannot_tell(&format!("whether the order is for {given}"), "ask a unit above"))
                    }
                    false => refuse(ErrorCode::BadRequest, format!("{given} is no target of {order}")),
                };
            };
            if radios.len() > 1 || replica.amendments.contested().contains(device.0) {
                return refuse(
                    ErrorCode::Conflict,
                    format!("two radios share the name or id of {given}, so revoke one first"),
                );
            } else if !is_ours(device) {
                return Err(self.outside_unit(device));
            } else if asked.remove && !accounted.contains(device.0) {
                return refuse(ErrorCode::Conflict, format!("{} holds no account of {given}", self.name(self.me)));
            }
            devices.insert(device.0);
        }
        if let Some(kind) = &asked.kind {
            let is_of_kind = |device| {
                replica.listing(device).is_some_and(|it| !it.kind.is_empty() && name::fold(it.kind) == name::fold(kind))
            };
            let among = if asked.remove { targets.intersection(&accounted) } else { targets };
            let all = IdSet::from_iter(among.iter().filter(|&it| is_of_kind(NodeId(it)) && is_ours(NodeId(it))));
            if all.is_empty() {
                let (which, me) = (if asked.remove { "accounted for" } else { "a target" }, self.name(self.me));
                return refuse(
                    ErrorCode::NotFound,
                    format!("no device of the kind {kind:?} under {me} is {which} in {order}"),
                );
            }
            devices.join(&all);
        }
        Ok(devices)
    }

    fn outside_unit(&self, device: NodeId) -> ApiError {
        let message = format!("{} is not under {}; call a unit above it", self.name(device), self.name(self.me));
        ApiError::new(ErrorCode::Forbidden, message)
    }

    fn unread_setback(&self, radio: NodeId) -> ApiError {
        let message = format!(
            "{} has answered \"unable\" or had an account taken back, and this radio had not read the latest roll call, so nothing \
             was saved; read the roll call, and account for them again if they are safe",
            self.name(radio)
        );
        ApiError::new(ErrorCode::Conflict, message)
    }

    fn signed_account(
        &self,
        id: CommandId,
        known: &Answers,
        devices: IdSet,
        asked: &NewAccount,
        leader: Option<Asker>,
    ) -> Outcome<Account> {
        let radios = IdSet::union([&self.replica.amendments.predecessors_of(&devices), &devices]);
        let accounts = known.own.accounts().iter().map(|account| &**account).filter(|it| !it.is_removal);
        let is_followed = |other: &&Account| other.is_removal != asked.remove && other.devices.meets(&radios);
        let followed = Vec::from_iter(accounts.chain(known.removals()).filter(is_followed));
        let waited_s = leader.map_or(0, |it| ((self.now - it.asked_at + SECOND - 1) / SECOND) as u32);
        let mut account = Account {
            unit: self.me,
            leader: leader.map(|it| it.leader),
            is_removal: asked.remove,
            devices,
            text: asked.text.clone(),
            after_s: self.seconds_since_issue(id).map(|after_s| after_s.saturating_sub(waited_s)),
            knew: known.unables_of(radios.iter().map(NodeId).filter(|_| !asked.remove)).collect(),
            follows: followed.iter().map(|other| other.id()).collect(),
            signature: [0; 64].into(),
        };
        // The account names what this relay knows, so a leader must have known the same.
        let is_behind = |asker: Asker| asker.has_read.is_none() || asker.has_read != self.setback_mark(known);
        if !asked.remove && leader.is_some_and(is_behind) {
            let removed = followed.iter().flat_map(|it| it.devices.iter().map(NodeId));
            let unable = account.knew.iter().map(|&(radio, _)| radio);
            let set_back = removed.filter(|it| radios.contains(it.0)).chain(unable).next();
            set_back.map_or(Ok(()), |radio| Err(self.unread_setback(radio)))?;
        }
        // A removal is the safe side, and others have room for it.
        let most = if asked.remove { ACCOUNTS_MAX * 3 / 2 } else { ACCOUNTS_MAX };
        if known.own.accounts().iter().filter(|other| other.unit == self.me).count() >= most {
            let message =
                format!("{} has given {most} accounts for this order; use another unit above them", self.name(self.me));
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        if !postcard::to_stdvec(&account).is_ok_and(|bytes| bytes.len() <= ACCOUNT_BYTES_MAX) {
            return Err(ApiError::new(ErrorCode::TooLarge, "the account is too long; name fewer devices at a time"));
        }
        account.signature = Statement::Account(id, &account).sign(self.signing_key);
        Ok(account)
    }
}
