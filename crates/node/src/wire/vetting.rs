//! The checks that an item passes before anything acts on it. Signatures are checked later, by what takes it.

use echelon_api::{MESSAGE_BYTES_MAX, TEXT_BYTES_MAX};
use echelon_crdt::{Body, Card, EventId, IdSet, Receipts};
use echelon_incident::{Incident, NodeId};

use super::{Advert, Item, Remark, Signed};
use crate::replica::is_sound_clearing;

impl Item {
    /// Whether it names only nodes and catalogue entries that exist, each in a role that it can have.
    pub fn is_well_formed(&self, incident: &Incident) -> bool {
        let (tree, catalogue) = (&incident.tree, &incident.settings.catalogue);
        let are_units = |ids: &IdSet| tree.are_units(ids);
        let are_devices = |ids: &IdSet| tree.are_devices(ids);
        match self {
            Self::Advert { advert: Advert { path, crew, attachment, reach, word, guests, summaries, .. }, .. } => {
                path.len() <= Advert::PATH_MAX
                    && path.iter().all(|&unit| tree.is_unit(unit))
                    && crew.is_none_or(|crew| tree.is_crew(crew))
                    && attachment.as_ref().is_none_or(|attachment| are_units(&attachment.below))
                    && are_units(reach)
                    && are_units(summaries)
                    && are_units(&word.heard)
                    && word.nodes().all(|nodes| tree.are_nodes(nodes))
                    && guests.iter().all(|(&crew, devices)| tree.is_crew(crew) && are_devices(devices))
            }
            Self::Remark { remark: Remark::Probe { ranges, .. }, .. } => ranges.len() <= Remark::RANGES_MAX,
            Self::Remark { serial, remark: Remark::Piece { index, count, .. } } => {
                index < count && u32::from(*index) <= *serial
            }
            Self::Remark { remark: Remark::Missing(stream, _) | Remark::OutOfReach(stream, ..), .. }
            | Self::Gap { stream, .. } => tree.may_issue(stream.issuer),
            Self::Remark { remark: Remark::Doubted(stream, _) | Remark::Standing { stream, .. }, .. } => {
                tree.may_issue(stream.issuer)
            }
            Self::Remark { remark: Remark::LostMove(device, card), .. } => {
                Self::Card { device: *device, card: Card::clone(card), stay: None }.is_well_formed(incident)
            }
            Self::Remark { remark: Remark::SinceWhen(device, _) | Remark::Since(device, ..), .. } => {
                tree.is_device(*device)
            }
            Self::Remark { remark: Remark::HeardAt { to, radio, address }, .. } => {
                tree.is_unit(*to)
                    && tree.is_device(*radio)
                    && address.parse::<std::net::SocketAddr>().is_ok_and(|it| it.to_string() == *address)
            }
            Self::Remark { remark: Remark::Forgery(evidence), .. } => match evidence.forgery.clone() {
                super::Forgery::Command(id, header, signed) => {
                    let (dated, age, slack) = (super::Dating::Unknown, Default::default(), Default::default());
                    Self::Command { id, header, dated, age, slack, signed }.is_well_formed(incident)
                }
                super::Forgery::Clearing(id, clearing) => is_sound_clearing(incident, id, &clearing),
            },
            Self::Remark { remark: Remark::Leader(hop), .. } => hop.fits(tree),
            Self::Remark { .. } | Self::Readings(_) => true,
            Self::Command { id, header, signed, .. } => {
                let is_sound = |body: &Body| {
                    body.text.len() <= TEXT_BYTES_MAX
                        && body.action.fits(tree)
                        && body.departures.is_sorted()
                        && body.shuts_out.len() <= Body::SHUTS_OUT_MAX
                        && body.shuts_out.iter().all(|&radio| tree.is_device(radio))
                };
                let rivals = signed.cancel().map_or(&[][..], |cancel| &cancel.rivals);
                tree.may_issue(id.issuer())
                    && header.fits(tree, *id)
                    && rivals.len() <= echelon_crdt::Route::REPLACES_MAX
                    && rivals.iter().all(|rival| rival.fits(tree))
                    && signed.body().is_none_or(|body| is_sound(body))
                    && !matches!(signed, Signed::KeptFrom(_, listed) if !listed.1.fits(tree))
            }
            // Those of the last rung are proofs of crews' receipts, and not ids.
            Self::Receipts { id, rung: u8::MAX, .. } => tree.may_issue(id.issuer()),
            Self::Receipts { id, rung, devices } => {
                let are_few = *rung != Receipts::EARLIER_DEPARTURES || devices.len() <= Self::RUNS_MAX as u64;
                tree.may_issue(id.issuer()) && Receipts::fits(tree, *rung, devices) && are_few
            }
            Self::Answer { id, device, said } => {
                tree.may_issue(id.issuer())
                    && tree.is_device(*device)
                    && !said.is_first()
                    && said.reason.len() <= MESSAGE_BYTES_MAX
                    && said.is_sound()
            }
            Self::Account { id, account } => {
                tree.may_issue(id.issuer())
                    && tree.may_issue(account.unit)
                    && account.leader.is_none_or(|leader| tree.is_device(leader))
                    && tree.are_devices(&account.devices)
                    && account.text.len() <= MESSAGE_BYTES_MAX
            }
            Self::Critical { track, number: first, .. } | Self::Backfill { track, first, .. } => {
                tree.is_device(track.device) && EventId::NUMBERS.contains(first)
            }
            Self::Start { id, track, .. } => {
                tree.is_device(id.device)
                    && [&track.snapshot.readings, &track.worst]
                        .iter()
                        .all(|values| values.fits(catalogue.readings.len()))
            }
            Self::Mayday { id, background, .. } => {
                id.fits(tree) && background.maybe_cleared_by.is_none_or(|unit| tree.is_unit(unit))
            }
            Self::Message { id, to, is_direct, text, rulings, .. } => {
                let is_addressed = tree.is_unit(*to) && !(*is_direct && tree.is_post(*to));
                rulings.fits(tree) && tree.has(id.from) && is_addressed && text.len() <= MESSAGE_BYTES_MAX
            }
            Self::MessageReceipts(_, nodes, rulings) => tree.are_nodes(nodes) && rulings.fits(tree),
            Self::MessageClosed(_) => true,
            Self::Faults(_, faults) => faults.fits(tree),
            Self::Vias(edition, vias) => edition.fits() && vias.fits(tree),
            Self::AskForMates => true,
            Self::Mates(all) => all.fixes(0).all(|(device, _)| tree.is_device(device)),
            Self::Confirmation(id) => id.fits(tree),
            Self::MaydayAges { first, ages, .. } => {
                tree.is_device(first.device()) && ages.len() <= Self::MAYDAY_AGES_MAX
            }
            Self::MaydayFix { device, .. } => tree.is_device(*device),
            Self::Clearing { id, clearing } => is_sound_clearing(incident, *id, clearing),
            Self::Amendment(amendment) => amendment.is_well_formed(incident),
            Self::TreeChange { change, .. } => change.is_well_formed(tree),
            Self::TreeSaved { nodes, .. } => tree.are_nodes(nodes),
            Self::Departure(departure) => departure.is_well_formed(tree),
            Self::Sweep { stream, .. } | Self::Dates { stream, .. } => tree.may_issue(stream.issuer),
            Self::Holdings { track, .. } => tree.is_device(track.device),
            Self::Card { device, card, .. } => {
                tree.is_device(*device)
                    && card.fits(tree)
                    && card.has_capabilities_within(catalogue.capabilities.len())
                    && card.is_proved_as_needed(incident, *device)
            }
            Self::NextCard(_) | Self::NextItem(_) | Self::HeldBack | Self::HeldBackUnless(_) | Self::Verdict(_) => true,
            Self::Crew { crew, .. } => tree.is_crew(*crew),
            // It could not be expanded.
            Self::DenseReceipts { .. } => false,
            Self::Presence(report) => report.sets().all(are_devices),
            Self::Watermark { units, .. } => are_units(units),
            Self::Summary { unit, totals, .. } => {
                tree.is_unit(*unit)
                    && totals.capabilities.len() == catalogue.capabilities.len()
                    && totals.readings.len() == catalogue.readings.len()
            }
        }
    }

    /// The card that comes with a mayday, as an item that has passed both checks.
    pub fn card_within(&self, incident: &Incident, sender: NodeId) -> Option<Self> {
        let Self::Mayday { id, moved: Some((card, stay)), .. } = self else { return None };
        let card = Self::Card { device: id.device(), card: card.clone(), stay: Some(*stay) };
        (card.is_well_formed(incident) && card.is_authorised(incident, sender)).then_some(card)
    }

    /// Whether the sender may say it. A device speaks only for itself, though it may hand back what a unit signed.
    pub fn is_authorised(&self, incident: &Incident, sender: NodeId) -> bool {
        let tree = &incident.tree;
        let from_unit = tree.is_unit(sender);
        match self {
            Self::Command { signed, .. } => from_unit || *signed != Signed::Nothing,
            _ if from_unit => true,
            Self::Sweep { .. }
            | Self::Amendment(_)
            | Self::TreeChange { .. }
            | Self::HeldBack
            | Self::HeldBackUnless(_)
            | Self::Verdict(_) => true,
            Self::Departure(_) => true,
            // Of its team-mates' maydays it is believed only in what a unit signed.
            Self::Mayday { .. } | Self::Clearing { .. } => true,
            Self::MaydayAges { first, ages, .. } => ages.is_empty() || first.device() == sender,
            Self::Dates { ages, least_ages, .. } => ages.is_empty() && least_ages.is_empty(),
            Self::Advert { advert, .. } => {
                advert.path.is_empty()
                    && advert.word.is_of_device(sender)
                    && advert.guests.is_empty()
                    && advert.summaries.is_empty()
                    && advert.attachment.as_ref().is_none_or(|attachment| attachment.below.is_empty())
            }
            Self::Remark { remark: Remark::OutOfReach(..) | Remark::Since(..), .. } | Self::Gap { .. } => false,
            Self::Remark {
                remark: Remark::Standing { .. } | Remark::HeardAt { .. } | Remark::Revocations(_), ..
            } => false,
            Self::Remark { remark: Remark::SinceWhen(device, _), .. } => *device == sender,
            Self::Remark { remark: Remark::Leader(hop), .. } => {
                hop.path == [sender] && matches!(hop.leg, super::Leg::Out(..))
            }
            // The telemetry receiver checks each entry of the readings.
            Self::Remark { .. } | Self::Readings(_) => true,
            Self::Receipts { devices, .. } | Self::TreeSaved { nodes: devices, .. } => *devices == IdSet::of(sender.0),
            Self::Critical { track, .. } | Self::Holdings { track, .. } | Self::Backfill { track, .. } => {
                track.device == sender
            }
            Self::Message { id, .. } => id.from == sender,
            Self::MessageReceipts(_, nodes, rulings) => *nodes == IdSet::of(sender.0) && *rulings == Default::default(),
            Self::MessageClosed(_) | Self::Account { .. } => false,
            Self::AskForMates | Self::Crew { .. } => true,
            Self::Faults(_, faults) => faults.are_all_of(sender),
            Self::Mates(_) | Self::Vias(..) => false,
            Self::Start { id, .. } => id.device == sender,
            Self::Answer { device, .. } | Self::Card { device, .. } | Self::MaydayFix { device, .. } => {
                *device == sender
            }
            Self::Presence(_)
            | Self::NextCard(_)
            | Self::NextItem(_)
            | Self::DenseReceipts { .. }
            | Self::Summary { .. }
            | Self::Confirmation(_)
            | Self::Watermark { .. } => false,
        }
    }
}
