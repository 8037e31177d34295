//! The items that fill a frame, one after another in postcard's encoding.

use std::sync::Arc;

use echelon_crdt::{
    Body, Cancel, Card, Clearing, CommandId, EventId, Fix, Gap, Header, IdSet, Incarnation, MILLISECOND, Point, Said,
    Sample, Sighting, StreamId, Sweep, Time, Totals, Track, TrackId, Witness,
};
use echelon_incident::{Amendment, NodeId, TreeChange, TreeChangeId};
use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use super::Beyond;
use super::{NextCard, NextItem, Report, Word};
use crate::replica::Guests;

/// A span of time in eighths of a second.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Age(u32);

impl Age {
    const STEP: Time = 125 * MILLISECOND;
    /// The most that `at_least` adds.
    pub const ROUNDING: Self = Self(1);

    pub fn at_least(span: Time) -> Self {
        Self::at_most(span + Self::STEP - 1)
    }

    pub fn at_most(span: Time) -> Self {
        Self((span / Self::STEP).clamp(0, u32::MAX.into()) as u32)
    }

    pub fn span(self) -> Time {
        Time::from(self.0) * Self::STEP
    }

    /// The least that the true age can be, if this is up to `slack` too high.
    pub fn least(self, slack: Self) -> Time {
        (self.span() - slack.span()).max(0)
    }
}

/// When a device came to its crew.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stay {
    /// It has been there for at least this long.
    pub length: Age,
    /// How much longer it can have been. A restart on the way loses that.
    pub slack: Option<Age>,
}

/// Where a node stands, as told to one neighbour. It lasts only as long as the session.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advert {
    /// From a unit: the chain from the top of what it reaches down to itself. A device is told only the top.
    pub path: Vec<NodeId>,
    pub beyond: Beyond,
    /// From a crew that can't reach the top, to a device: whether it has a mayday of its strike team open.
    pub has_maydays: bool,
    /// To a neighbour that has chosen it: whether the roster's capabilities are known to have the catalogue's names.
    pub has_named_roster: bool,
    /// From a device: its crew.
    pub crew: Option<NodeId>,
    /// To the neighbour that it has chosen as its upstream.
    pub attachment: Option<Attachment>,
    /// To a neighbour that has chosen it: the other units that it reaches in that neighbour's divisions.
    pub reach: IdSet,
    /// To such a neighbour too.
    pub readiness: Readiness,
    pub word: Word,
    /// To its upstream: the devices that are served through its side although their crews are not on it.
    pub guests: Guests,
    /// The units whose summaries it asks of this neighbour, as a detour keeps them from coming unasked.
    pub summaries: IdSet,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// The units on the sender's side of the link.
    pub below: IdSet,
    /// Whether the upstream now has that side's roster and commands.
    pub has_given_all: bool,
}

/// How far those below a node can rely on its answers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct Readiness {
    /// Whether it has the orders, and the roster, of the nodes above it, or none is in reach.
    pub(crate) informed: [bool; 2],
}

impl From<u8> for Readiness {
    fn from(byte: u8) -> Self {
        Self { informed: [byte & 1 != 0, byte & 2 != 0] }
    }
}

impl From<Readiness> for u8 {
    fn from(Readiness { informed: [orders, roster] }: Readiness) -> Self {
        Self::from(orders) | Self::from(roster) << 1
    }
}

impl Readiness {
    pub fn can_answer(self, section: Section) -> bool {
        self.informed.get(section as usize).is_none_or(|&informed| informed)
    }
}

/// Compared in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Section {
    /// Commands and receipts, and a device's own card.
    Orders,
    /// Cards, amendments, and maydays.
    Roster,
    /// Critical events.
    History,
    /// Devices' starts.
    Tracks,
    /// Where there are nets, the cards of those who have always been in another strike team. They have a round of their own.
    OtherTeams,
}

impl Section {
    /// Those of an ordinary round.
    pub const ROUND: [Self; 4] = [Self::Orders, Self::Roster, Self::History, Self::Tracks];
    /// A link is level once these agree.
    pub const PICTURE: [Self; 2] = [Self::Orders, Self::Roster];
}

/// The numbers of one stream for which a node has the body, and the cancellation. Those that it has swept count as both.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    pub(crate) bodies: IdSet,
    pub(crate) cancels: IdSet,
}

/// The answer to a probe. Bit n of a mask is for the probe's range or print n.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub probe: u32,
    /// In a leaf or a list, this means that the sender lacks that record.
    pub differs: u64,
    /// The ranges in which the sender holds nothing. For a list, it is the digest of the places that seem to agree.
    pub detail: u32,
    /// The sender has yet to catch up on that section, so this proves nothing. A `Mark` follows once it has.
    pub is_early: bool,
}

/// How a probe describes its sender's records.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    Digests,
    /// Each range holds one of the sender's places at most, and the receiver sends whatever else it holds there.
    Leaf,
    /// It has no ranges, but a print of each place in a span of this width.
    List {
        width: u64,
        salt: u8,
        prints: Vec<u8>,
    },
}

/// What a probe says of its sender.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asker {
    /// The version of the advert that says what its side needs. The answer waits for that, or for a later one.
    pub advert: u32,
    /// Whether its disk has ever caught up, so that it is likely to hold most of what it should.
    pub is_filled: bool,
}

/// A [`Sighting`] on the wire.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    /// Left out if it is that of the mayday that it comes with.
    pub start: Option<Incarnation>,
    /// That start's rank, and its count of events.
    pub version: (u32, u64),
    /// Likewise left out.
    pub fix: Option<(Point, Option<Age>)>,
}

impl Whereabouts {
    pub fn new(now: Time, Sighting { start, rank, events, fix }: Sighting, call: Option<(EventId, &Sample)>) -> Self {
        // A caller may have called from the point of an old fix.
        let is_as_new = |event: &Sample| event.at == fix.at || (event.at > fix.at && !event.may_have_old_point());
        let is_the_events = call.is_some_and(|(_, event)| event.point == Some(fix.point) && is_as_new(event));
        Self {
            start: Some(start).filter(|&start| call.is_none_or(|(id, _)| id.track.incarnation != start)),
            version: (rank, events),
            fix: (!is_the_events).then(|| (fix.point, fix.at.map(|at| Age::at_least(now - at)))),
        }
    }

    pub fn sighting(self, built_at: Time, call: Option<(EventId, &Sample)>) -> Option<Sighting> {
        let fix = match self.fix {
            Some((point, age)) => Fix { point, at: age.map(|age| built_at - age.span()) },
            None => Fix { point: call?.1.point?, at: call?.1.at },
        };
        let start = self.start.or(call.map(|(id, _)| id.track.incarnation))?;
        Some(Sighting { start, rank: self.version.0, events: self.version.1, fix })
    }
}

/// What the sender knows of a mayday, beside its event. No signature covers it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Background {
    /// The rank of the start that raised it, or 0.
    pub rank: u32,
    /// The issuer of a notice with which release 0.2 cleared it.
    pub maybe_cleared_by: Option<NodeId>,
}

/// What is sent once, rather than read from the replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remark {
    /// The digests of adjoining ranges of a section, each given by its width.
    Probe {
        section: Section,
        form: Form,
        from: u64,
        ranges: Vec<(u64, [u8; 4])>,
        asker: Asker,
    },
    Verdict(Verdict),
    /// The sender has caught up on a section in which it gave early verdicts, and this is its digest of it.
    Mark(Section, [u8; 8]),
    /// Part of an item too long for a frame. `held` is how long ago that item was encoded.
    Piece {
        index: u8,
        count: u8,
        held: Age,
        bytes: Vec<u8>,
    },
    /// Asks for these numbers of a stream, which a command waits for.
    Missing(StreamId, IdSet),
    /// No node on the way to their issuer has them. With `true`, the issuer has lost them too.
    OutOfReach(StreamId, IdSet, bool),
    /// Asks for a radio's enrolment. A device is also sent its card. For a unit, it asks what is needed to dial that.
    WhoIs(NodeId),
    /// From a device that has joined this crew: the last command that it has of each unit above.
    Arrival {
        from: NodeId,
        lasts: Vec<CommandId>,
    },
    /// Asks what the upstream holds of a stream, of which the sender has strays.
    AskStock(StreamId),
    Stock(StreamId, Stock),
    /// For a device with an open mayday: a card of its own that a team-mate has, and that team-mate's crew lacks.
    LostMove(NodeId, Box<Card>),
    /// Asks whether these numbers of a stream stand, which the sender has only as hearsay. An end is its own answer.
    Doubted(StreamId, IdSet),
    /// Asks each unit above a device since when it has been in its crew, which has this version.
    SinceWhen(NodeId, u64),
    /// For at least this long.
    Since(NodeId, u64, Age),
    /// The answer to `Doubted`.
    Standing {
        stream: StreamId,
        numbers: IdSet,
        backing: Backing,
    },
    /// Asks whether the revocation of this radio, with this tag, is on the receiver's disk. No answer means not yet.
    IsSaved(NodeId, u32),
    Saved(NodeId, u32),
    /// The sender has shut this radio out, and so has each unit below it that is in reach and in that radio's team.
    ShutOut(NodeId),
    Forgery(Box<super::Evidence>),
    /// Asks for the body of a cancelled command.
    AskWords(CommandId),
    /// For one unit: the IP address and port at which a crew has heard a radio.
    HeardAt {
        to: NodeId,
        radio: NodeId,
        address: String,
    },
    /// From one post to the other: it enrolled this radio at least so long ago.
    EnrolledAgo(NodeId, Age),
    /// A post asks whether the receiver has heard these two of its starts, in this order.
    AskStartOrder([Incarnation; 2]),
    StartOrder([Incarnation; 2], bool),
    /// An item of readings could not be read, so the next ones must rest on no earlier one.
    ForgetBases,
    /// From the frame with this number on, these devices' readings rest on no earlier ones, so those need not be kept.
    BasesForgotten(IdSet, u64),
    Leader(Box<super::Hop>),
    /// A mayday that a device was given in a huddle, under the signature of its caller.
    Carried(Box<super::Gift>),
    /// From one unit to another. The highest serial holds.
    Revocations(super::Revocations),
}

/// Who says that a command stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Backing {
    /// No one in reach has more than hearsay.
    NoOne,
    Unit,
    /// No unit can say, but another radio of the crew has it in its inbox.
    Mate,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signed {
    Nothing,
    Body(#[serde(with = "packed_body")] Arc<Body>),
    Cancel(Arc<Cancel>),
    /// A body whose end may not have reached the sender.
    Hearsay(#[serde(with = "packed_body")] Arc<Body>),
    /// A cancelled command's body, for its roll call. It never goes alone, as it would stand.
    Ended(Arc<Cancel>, #[serde(with = "packed_body")] Arc<Body>),
    /// A body that has expired by a device's claim alone.
    SaidExpired(#[serde(with = "packed_body")] Arc<Body>),
    /// One of the others, with revoked radios that are not to have it.
    KeptFrom(#[serde(with = "packed_body")] Arc<Body>, Box<(super::Unlisted, super::RadioList)>),
}

impl Signed {
    pub fn body(&self) -> Option<&Arc<Body>> {
        match self {
            Self::Body(body) | Self::Hearsay(body) | Self::Ended(_, body) | Self::SaidExpired(body) => Some(body),
            Self::KeptFrom(body, ..) => Some(body),
            Self::Nothing | Self::Cancel(_) => None,
        }
    }

    pub fn cancel(&self) -> Option<&Arc<Cancel>> {
        match self {
            Self::Cancel(cancel) | Self::Ended(cancel, _) => Some(cancel),
            Self::KeptFrom(_, listed) if let super::Unlisted::Ended(cancel) = &listed.0 => Some(cancel),
            _ => None,
        }
    }
}

/// How far a command's age can be taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dating {
    /// It may be any amount older.
    Unknown,
    /// It is no older, and not much younger.
    Close,
    /// It is no older.
    Loose,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item {
    Advert {
        version: u32,
        advert: Advert,
    },
    Remark {
        serial: u32,
        remark: Remark,
    },
    /// The command is younger than `age` by `slack` at most.
    Command {
        id: CommandId,
        header: Header,
        dated: Dating,
        age: Age,
        slack: Age,
        signed: Signed,
    },
    Receipts {
        id: CommandId,
        rung: u8,
        devices: IdSet,
    },
    Critical {
        track: TrackId,
        number: u32,
        sample: Vec<u8>,
    },
    Card {
        device: NodeId,
        card: Card,
        /// `None` if it has never moved.
        stay: Option<Stay>,
    },
    Presence(Report),
    /// With `Item::RUNS_MAX` runs, it says nothing of the events after them.
    Holdings {
        track: TrackId,
        criticals: IdSet,
        is_answer: bool,
    },
    Summary {
        unit: NodeId,
        age: Option<Age>,
        oldest: Option<Age>,
        totals: Totals,
        members: u32,
        is_settled: bool,
    },
    Readings(Vec<u8>),
    Backfill {
        track: TrackId,
        first: u32,
        samples: Vec<u8>,
    },
    Sweep {
        stream: StreamId,
        sweep: Arc<Sweep>,
    },
    Amendment(Arc<Amendment>),
    /// The receiver has all the readings that these units held this long ago.
    Watermark {
        units: IdSet,
        age: Age,
    },
    /// For each standing command whose age the sender knows, its number's distance from the last, and that age.
    Dates {
        stream: StreamId,
        ages: Vec<(u32, Age)>,
        /// For the reassignments among them, the number and the least that the age can be.
        least_ages: Vec<(u32, Age)>,
        is_question: bool,
    },
    /// It is checked once it has been made whole again.
    NextItem(NextItem),
    Gap {
        stream: StreamId,
        gap: Gap,
    },
    /// An open one.
    Mayday {
        id: EventId,
        sample: Vec<u8>,
        whereabouts: Option<Whereabouts>,
        background: Background,
        witness: Option<Witness>,
        /// If the caller has ever moved, its card and stay, as in `Card`. They decide whose lists the mayday is on.
        moved: Option<(Card, Stay)>,
        wants_confirmation: bool,
    },
    /// An earlier start, with no times and no holdings.
    Start {
        id: TrackId,
        track: Track,
        /// Whether a release that did not record their names saved its values.
        is_unnamed: bool,
    },
    MaydayFix {
        device: NodeId,
        source: Option<echelon_crdt::SourceId>,
        whereabouts: Whereabouts,
    },
    Clearing {
        id: EventId,
        clearing: Clearing,
    },
    /// `ic` has this mayday.
    Confirmation(EventId),
    /// For each open mayday from `first` on whose age the sender knows, its number's distance from that, and its age.
    MaydayAges {
        first: EventId,
        ages: Vec<(u8, Age)>,
        is_question: bool,
    },
    /// It is checked as a `Card`.
    NextCard(NextCard),
    Answer {
        id: CommandId,
        device: NodeId,
        said: Said,
    },
    /// First in every frame, for as long as maydays that an outage held back are still to come this way.
    HeldBack,
    /// It was made at most `age` ago.
    TreeChange {
        change: Arc<TreeChange>,
        age: Option<Age>,
    },
    /// These have saved a move or a retirement of their own.
    TreeSaved {
        id: TreeChangeId,
        nodes: IdSet,
    },
    /// A copy that rides on the last of the records that it vouches for. It follows as a remark too.
    Verdict(Verdict),
    /// It is checked as `Receipts`.
    DenseReceipts {
        id: CommandId,
        rung: u8,
        devices: super::dense::DenseSet,
    },
    Message {
        id: echelon_crdt::MessageId,
        to: NodeId,
        is_direct: bool,
        #[serde(with = "crate::coding::text::packed")]
        text: String,
        age: Option<Age>,
        rulings: echelon_crdt::Rulings,
    },
    MessageReceipts(echelon_crdt::MessageId, IdSet, echelon_crdt::Rulings),
    MessageClosed(echelon_crdt::MessageId),
    /// A device asks where the rest of its crew are.
    AskForMates,
    Mates(super::MateFixes),
    Departure(Arc<echelon_incident::Departure>),
    /// The crew that a device names in this version of its advert. After a move it leads every frame, until one is acknowledged.
    Crew {
        version: u32,
        crew: NodeId,
    },
    /// A device sends it in place of `HeldBack`. Nothing is held back from a unit whose open maydays of that device have this digest.
    HeldBackUnless([u8; 4]),
    Account {
        id: CommandId,
        account: Arc<echelon_crdt::Account>,
    },
    /// All the faults of equipment on the sender's side. The highest version holds.
    Faults(u32, super::Faults),
    /// A page of who is reached through whom, of those that the receiver may show. Its highest version holds.
    Vias(super::Edition, super::Vias),
}

/// On disk and under its signature, a command's text is plain.
mod packed_body {
    use echelon_crdt::{Action, OrderToken};
    use echelon_incident::DepartureId;
    use serde::{Deserializer, Serializer};

    use super::*;

    /// The action, so that an order with no token spends no byte on saying so.
    #[derive(Serialize, Deserialize)]
    enum Head {
        Evacuate,
        Notice,
        Other(Action),
        Keyed(OrderToken, Action),
        Full(Box<[NodeId]>, Box<[DepartureId]>, Option<OrderToken>, Action),
    }

    #[derive(Serialize, Deserialize)]
    struct Packed {
        head: Head,
        #[serde(with = "crate::coding::text::packed")]
        text: String,
        signature: Signature,
    }

    pub fn serialize<S: Serializer>(body: &Body, serializer: S) -> Result<S::Ok, S::Error> {
        let Body { action, text, token, shuts_out, departures, signature } = body.clone();
        let head = match (token, action) {
            (token, action) if !(shuts_out.is_empty() && departures.is_empty()) => {
                Head::Full(shuts_out, departures, token, action)
            }
            (None, Action::Evacuate) => Head::Evacuate,
            (None, Action::Notice) => Head::Notice,
            (None, action) => Head::Other(action),
            (Some(token), action) => Head::Keyed(token, action),
        };
        Packed { head, text, signature }.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<Body>, D::Error> {
        let Packed { head, text, signature } = Packed::deserialize(deserializer)?;
        let ((shuts_out, departures), token, action) = match head {
            Head::Evacuate => (Default::default(), None, Action::Evacuate),
            Head::Notice => (Default::default(), None, Action::Notice),
            Head::Other(action) => (Default::default(), None, action),
            Head::Keyed(token, action) => (Default::default(), Some(token), action),
            Head::Full(radios, departures, token, action) => ((radios, departures), token, action),
        };
        Ok(Arc::new(Body { action, text, token, shuts_out, departures, signature }))
    }
}

impl Advert {
    /// The longest chain of units: far round a ring, when every uplink on the way is dead.
    pub const PATH_MAX: usize = 128;
}

impl Remark {
    pub const RANGES_MAX: usize = 16;
}

impl Item {
    /// No honest item comes near this. One within it can be passed on in 255 pieces, over any radio.
    pub const BYTES_MAX: usize = 32 << 10;
    /// The most runs of numbers that an item lists. They fit, at ten bytes each.
    pub const RUNS_MAX: usize = 3_000;
    pub const MAYDAY_AGES_MAX: usize = 32;
}
