//! The entries of the record, and their bytes. One entry stands for a line about each of its nodes, so that an order's 40,000
//! receipts take a few sets.

use std::sync::Arc;

use echelon_crdt::{Action, Clearing, CommandId, Detail, Entry, EventId, IdSet, Incarnation, Receipts, Said};
use echelon_incident::layout::layouts;
use echelon_incident::{Act, Amendment, Edit, NodeId, TreeChange};

use crate::disk::layouts::Stored;

/// Milliseconds since 1970, by a clock that may be wrong and may jump.
pub type WallMs = i64;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Noted {
    /// Its place in the record. Some numbers go unused.
    pub number: u64,
    pub start: Incarnation,
    pub ms: u64,
    pub wall: WallMs,
    pub fact: Fact,
    /// The devices or units that it is about.
    pub nodes: IdSet,
}

/// An order without its signature.
#[derive(Debug, PartialEq, Eq)]
pub struct Wording {
    pub id: CommandId,
    pub is_evacuation: bool,
    /// For a reassignment.
    pub to: Option<NodeId>,
    pub expires_s: Option<u32>,
    pub text: String,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Fact {
    /// About its target.
    Order(Arc<Wording>),
    /// They are its targets, or with [`Receipts::MAYBE`] may be.
    Listed(Arc<Wording>, u8),
    /// They stand on this rung of its receipts.
    Receipt(CommandId, u8),
    Answer {
        id: CommandId,
        is_unable: bool,
        text: String,
    },
    /// With `is_details`, an earlier line has the bare answer.
    Safe {
        id: CommandId,
        is_details: bool,
        text: String,
    },
    SafeWithdrawn(CommandId),
    Account {
        id: CommandId,
        is_removal: bool,
        by: NodeId,
        text: String,
    },
    /// One line, which concerns the target and all who may have the order.
    Cancelled {
        id: CommandId,
        target: NodeId,
        by: NodeId,
    },
    Shown {
        order: Arc<Wording>,
        is_cancelled: bool,
    },
    /// An order's polygon, as well-known text.
    Area(CommandId, String),
    /// An evacuation's zone, likewise.
    Zone(CommandId, String),
    /// The leader who gave an order.
    OrderedBy(CommandId, NodeId),
    Leaders {
        by: NodeId,
        radios: Vec<NodeId>,
    },
    /// An evacuation's route was changed by that order.
    Replaced {
        id: CommandId,
        by: CommandId,
    },
    Message {
        to: NodeId,
        text: String,
    },
    Mayday(EventId, String),
    Cleared {
        id: EventId,
        by: NodeId,
        text: String,
    },
    Moved {
        to: NodeId,
    },
    Enrolled,
    Revoked,
    UnitAdded {
        by: NodeId,
        to: NodeId,
    },
    UnitMoved {
        by: NodeId,
        to: NodeId,
    },
    UnitAddress {
        by: NodeId,
        address: String,
    },
    UnitRate {
        by: NodeId,
        kbps: String,
    },
    Retired {
        by: NodeId,
    },
    RelayReplaced {
        by: NodeId,
    },
    RelayDistrusted {
        by: NodeId,
    },
    /// A revoked post had added it, with this name and parent. No other row has those any more.
    Voided {
        name: String,
        parent: NodeId,
    },
    Contact(bool),
    /// The wall clock has jumped by this many ms.
    Clock(i64),
    /// Lines may be missing from that time on.
    Gap {
        cause: GapCause,
        since: WallMs,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum GapCause {
    EmptyDisk,
    Upgrade,
    Restart,
    OldDisk,
    FullDisk,
    Damage,
    /// The entries of the inbox that follow were saved by the last start, which stopped before it could record them.
    Undated,
    Archived,
}

layouts! { Stored:
    struct Noted { number: u64, start: [u8; 4], ms: u64, wall: i64, fact: Fact, nodes: IdSet }
    struct Wording { id: CommandId, is_evacuation: bool, to: Option<NodeId>, expires_s: Option<u32>, text: String }
    enum Fact {
        0 = Order { 0: Arc<Wording> },
        1 = Listed { 0: Arc<Wording>, 1: u8 },
        2 = Receipt { 0: CommandId, 1: u8 },
        3 = Answer { id: CommandId, is_unable: bool, text: String },
        4 = Cancelled { id: CommandId, target: NodeId, by: NodeId },
        5 = Shown { order: Arc<Wording>, is_cancelled: bool },
        6 = Mayday { 0: EventId, 1: String },
        7 = Cleared { id: EventId, by: NodeId, text: String },
        8 = Moved { to: NodeId },
        9 = Enrolled,
        10 = Revoked,
        11 = UnitAdded { by: NodeId, to: NodeId },
        12 = UnitMoved { by: NodeId, to: NodeId },
        13 = UnitAddress { by: NodeId, address: String },
        14 = Retired { by: NodeId },
        15 = RelayReplaced { by: NodeId },
        16 = RelayDistrusted { by: NodeId },
        17 = Contact { 0: bool },
        18 = Clock { 0: i64 },
        19 = Gap { cause: GapCause, since: i64 },
        20 = Area { 0: CommandId, 1: String },
        21 = Message { to: NodeId, text: String },
        22 = UnitRate { by: NodeId, kbps: String },
        23 = Voided { name: String, parent: NodeId },
        32 = Zone { 0: CommandId, 1: String },
        33 = Replaced { id: CommandId, by: CommandId },
        34 = Safe { id: CommandId, is_details: bool, text: String },
        35 = SafeWithdrawn { 0: CommandId },
        36 = Account { id: CommandId, is_removal: bool, by: NodeId, text: String },
        40 = OrderedBy { 0: CommandId, 1: NodeId },
        41 = Leaders { by: NodeId, radios: Vec<NodeId> },
    }
    enum GapCause {
        0 = EmptyDisk, 1 = Upgrade, 2 = Restart, 3 = OldDisk, 4 = FullDisk, 5 = Damage, 6 = Undated, 7 = Archived,
    }
}

impl Wording {
    pub fn new(id: CommandId, action: &Action, text: &str, expires_s: Option<u32>) -> Arc<Self> {
        let (is_evacuation, to) = (action.is_evacuation(), action.destination());
        Arc::new(Self { id, is_evacuation, to, expires_s, text: text.to_owned() })
    }

    pub fn kind(&self) -> &'static str {
        match self.to {
            Some(_) => "reassign",
            None if self.is_evacuation => "evacuate",
            None => "notice",
        }
    }

    /// `None` until its body has come.
    pub fn of(id: CommandId, entry: &Entry) -> Option<Arc<Self>> {
        entry.body.as_ref().map(|body| Self::new(id, &body.action, &body.text, entry.header.expires_s))
    }
}

impl Noted {
    /// The earliest time that it tells of.
    pub fn since(&self) -> WallMs {
        match self.fact {
            Fact::Gap { since, .. } => since.min(self.wall),
            Fact::Clock(by) => self.wall.saturating_sub(by.max(0)),
            _ => self.wall,
        }
    }

    /// About the memory that it takes.
    pub(super) fn weight(&self) -> usize {
        size_of::<Self>() + self.fact.text().map_or(0, str::len) + size_of::<[u32; 2]>() * self.nodes.runs().len()
    }
}

impl Fact {
    /// `None` for a rung that only the protocol cares about, and for a list whose order has yet to come.
    pub fn of_rung(id: CommandId, rung: u8, entry: Option<&Entry>) -> Option<Self> {
        match rung {
            Receipts::MAYBE => Some(Self::Listed(Wording::of(id, entry?)?, rung)),
            Receipts::APPLIED
            | Receipts::ENDED
            | Receipts::OVERRULED
            | Receipts::LATE
            | Receipts::OUTSIDE
            | Receipts::SHOWN => Some(Self::Receipt(id, rung)),
            Receipts::SAFE => Some(Self::Safe { id, is_details: false, text: String::new() }),
            _ => Some(Self::Answer { id, is_unable: Receipts::answer_on(rung)?, text: String::new() }),
        }
    }

    /// `is_details` is for a "safe" whose bare answer has been noted.
    pub fn of_answer(id: CommandId, said: &Said, is_details: bool) -> Self {
        match &said.detail {
            Detail::None => Self::Answer { id, is_unable: said.is_unable, text: said.reason.to_string() },
            Detail::Withdrawn => Self::SafeWithdrawn(id),
            Detail::Safe(safe) => {
                let place = safe.place.filter(|_| !safe.is_place_old).map(geo::Point::from);
                let parts = [
                    Some(said.reason.to_string()).filter(|reason| !reason.is_empty()),
                    safe.people.map(|people| format!("head count {people}")),
                    place.map(|place| format!("at {:.5}, {:.5}", place.y(), place.x())),
                ];
                Self::Safe { id, is_details, text: Vec::from_iter(parts.into_iter().flatten()).join("; ") }
            }
        }
    }

    pub fn of_account(id: CommandId, account: &echelon_crdt::Account) -> Self {
        Self::Account { id, is_removal: account.is_removal, by: account.by(), text: account.text.clone() }
    }

    pub fn of_clearing(id: EventId, clearing: &Clearing) -> Self {
        let (by, text) = clearing.by_unit().unwrap_or((id.device(), ""));
        Self::Cleared { id, by, text: text.to_owned() }
    }

    /// A ban is no part of the record.
    pub fn of_amendment(amendment: &Amendment) -> impl Iterator<Item = (Self, IdSet)> + use<> {
        let retired = amendment.retires().iter().map(|radio| radio.0).collect();
        let enrolled = amendment.newcomer().iter().map(|newcomer| newcomer.device.0).collect();
        let is_ban = matches!(amendment.change, Edit::Ban(_));
        [(Self::Revoked, retired), (Self::Enrolled, enrolled)].into_iter().filter(move |_| !is_ban)
    }

    pub fn of_tree_change(&TreeChange { unit, by, ref act, .. }: &TreeChange) -> Option<(Self, IdSet)> {
        let fact = match act {
            &Act::Add { parent, .. } => Self::UnitAdded { by, to: parent },
            &Act::Move { parent, .. } => Self::UnitMoved { by, to: parent },
            Act::Address(address) => Self::UnitAddress { by, address: address.clone() },
            Act::Retire(retirees) => {
                return Some((Self::Retired { by }, IdSet::union([&retirees.units, &retirees.devices])));
            }
            Act::Replace { .. } => Self::RelayReplaced { by },
            Act::Distrust { .. } => Self::RelayDistrusted { by },
            Act::Leaders(radios) => Self::Leaders { by, radios: radios.clone() },
            Act::Rate { .. } => Self::UnitRate { by, kbps: act.kbps()?.to_string() },
            Act::Claim { .. } | Act::ListGone { .. } => return None,
        };
        Some((fact, IdSet::of(unit.0)))
    }

    /// Whether it is about the record itself, so that every reader gets it.
    pub fn is_caveat(&self) -> bool {
        matches!(self, Self::Gap { .. } | Self::Clock(_))
    }

    pub fn wording(&self) -> Option<&Wording> {
        match self {
            Self::Order(order) | Self::Listed(order, _) | Self::Shown { order, .. } => Some(order),
            _ => None,
        }
    }

    pub fn subject(&self) -> Option<Subject> {
        match *self {
            Self::Receipt(id, _) | Self::Area(id, _) | Self::Answer { id, .. } | Self::Cancelled { id, .. } => {
                Some(Subject::Order(id))
            }
            Self::Zone(id, _) | Self::OrderedBy(id, _) | Self::Replaced { id, .. } => Some(Subject::Order(id)),
            Self::Safe { id, .. } | Self::SafeWithdrawn(id) | Self::Account { id, .. } => Some(Subject::Order(id)),
            Self::Mayday(id, _) | Self::Cleared { id, .. } => Some(Subject::Mayday(id)),
            _ => Some(Subject::Order(self.wording()?.id)),
        }
    }

    pub fn text(&self) -> Option<&str> {
        match self {
            Self::Answer { text, .. } | Self::Mayday(_, text) | Self::Cleared { text, .. } => Some(text),
            Self::UnitAddress { address: text, .. } | Self::UnitRate { kbps: text, .. } => Some(text),
            Self::Area(_, text) | Self::Zone(_, text) | Self::Message { text, .. } => Some(text),
            Self::Safe { text, .. } | Self::Account { text, .. } => Some(text),
            _ => Some(&self.wording()?.text),
        }
    }

    pub fn by(&self) -> Option<NodeId> {
        match *self {
            Self::Cancelled { by, .. }
            | Self::Cleared { by, .. }
            | Self::Account { by, .. }
            | Self::UnitAdded { by, .. }
            | Self::UnitMoved { by, .. }
            | Self::UnitAddress { by, .. }
            | Self::UnitRate { by, .. }
            | Self::OrderedBy(_, by)
            | Self::Leaders { by, .. }
            | Self::Retired { by }
            | Self::RelayReplaced { by }
            | Self::RelayDistrusted { by } => Some(by),
            Self::Replaced { by, .. } => Some(by.issuer()),
            _ => Some(self.wording()?.id.issuer()),
        }
    }

    pub fn to(&self) -> Option<NodeId> {
        match *self {
            Self::Message { to, .. } => Some(to),
            Self::Moved { to } | Self::UnitAdded { to, .. } | Self::UnitMoved { to, .. } => Some(to),
            _ => self.wording()?.to,
        }
    }
}

/// What a line's `id` names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Order(CommandId),
    Mayday(EventId),
}
