//! The keys and values on disk. A key is a table's letter and a big-endian id; `layouts` has the bytes of values.

use echelon_api::{EntryType, RepeatReason};
use echelon_crdt::{
    Action, CommandId, EventId, IdSet, Incarnation, Receipts, Register, Sample, StreamId, Time, TrackId, Values,
};
use echelon_incident::layout::{self, Decode, Encode};
use echelon_incident::{AmendmentId, DepartureKey, NodeId, TreeChangeId};
use ed25519_dalek::Signature;

pub use super::history::Logged;
use super::layouts::Stored;
use super::tokens::put_token;
use crate::{Disk, DiskError, Write};

/// Each version only adds variants, tables and the ends of rows to the one before, so all are read alike.
pub const FORMAT_VERSION: u32 = 7;

/// `G`, `H` and `U` are taken: older disks have rows there that nothing reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Table {
    /// The format's version, under this letter alone in every format.
    Format = b'!',
    Meta = b'M',
    /// One row: the catalogue that the values were saved under, and how much of it neighbours have accepted.
    Catalogue = b'L',
    /// By their own keys, the rows that lost a value when they were converted to another catalogue.
    Originals = b'l',
    /// For each earlier start, the [`Counts`] that it left.
    Starts = b'B',
    /// Each with those who are known to have saved it.
    TreeChanges = b'N',
    Departures = b'F',
    /// One row, on a crew, from its upgrade to a release that has departures until it has signed one.
    PredatesDepartures = b'f',
    Amendments = b'A',
    /// The radios that `ic` revoked before it had heard every unit. A lost disk may have replaced them.
    OpenRevocations = b'V',
    /// On a unit, by start of a post: a time at which it heard that.
    PostStarts = b'b',
    /// One row, on a post: the radios that its orders are to shut out.
    JustShutOut = b'x',
    /// One row, on a unit: the orders that it keeps from radios whose revocations have yet to come.
    Bars = b'X',
    Cards = b'C',
    /// One row, while a device asks its holder about another disk's crew or capabilities.
    Questions = b'Q',
    /// One row, on a device that has moved: the stays on its card of which every unit above the crew has had time to hear.
    HeardStays = b'v',
    Commands = b'O',
    Receipts = b'R',
    /// One row, on a unit: when each of its absent devices, and each crew out of reach, was last heard.
    Silences = b's',
    /// On a unit, by retired radio: the newest of its own commands when it heard of that.
    Retirements = b'r',
    /// On a unit, by radio: how many of its cancellations were swept unconfirmed.
    Unconfirmed = b'u',
    /// On a crew that was added, or given a new relay or address, by radio: where it was last heard.
    HeardAt = b'@',
    Summaries = b'S',
    Sweeps = b'W',
    Tracks = b'T',
    /// The next four are the attic: the tracks that no start reads, and by device their sum.
    OldTracks = b't',
    Pasts = b'P',
    /// The enrolments of radios that have gone home, and in blocks what memory keeps of those radios.
    OldEnrolments = b'a',
    Resting = b'p',
    /// By track and number: the start that saved it, and the event.
    Criticals = b'K',
    /// The critical events in order of arrival.
    CriticalOrder = b'k',
    /// On a witness, where in that order it hides each ward's events.
    HiddenPlaces = b'w',
    /// By device, token and place in that order, the critical events that have a token.
    Tokens = b'j',
    /// The maydays that are open.
    Maydays = b'Y',
    /// The clearing of each mayday that has one.
    Clearings = b'y',
    /// One row, once the maydays of older releases are in those two tables.
    MaydaysAdopted = b'Z',
    /// How many critical events the disk had under records 2. After a salvage, those of them that only look like maydays.
    PlainEvents = b'z',
    /// Telemetry history in order of arrival, in chunks: the start that saved each, and its entries.
    History = b'h',
    Inbox = b'I',
    Messages = b'm',
    /// The ids of those that are still being passed on.
    OpenMessages = b'o',
    /// Their ids in order of arrival.
    MessageLog = b'n',
    /// One row: the commands whose entries may have been shown only after they had ended.
    LateEntries = b'i',
    /// By the hash of an idempotency key: the hash of its request, and the reply as JSON.
    Replies = b'D',
    /// Those hashes in order of use, so that the oldest can go.
    ReplyOrder = b'd',
    /// The log of who was told what, and then its head.
    Record = b'E',
    RecordIndex = b'e',
}

impl Table {
    pub fn key(self, id: &[u8]) -> Vec<u8> {
        [&[self as u8], id].concat()
    }

    pub fn nth(self, index: u64) -> Vec<u8> {
        self.key(&index.to_be_bytes())
    }

    /// Visits each value from the key `from` to the table's end, with its size, until `visit` returns false.
    pub fn scan<T: Decode<Stored>>(
        self,
        disk: &dyn Disk,
        from: &[u8],
        mut visit: impl FnMut(T, usize) -> bool,
    ) -> Result<(), DiskError> {
        let mut outcome = Ok(());
        disk.scan(from, &[self as u8 + 1], &mut |_, bytes| match decode(bytes) {
            Ok(value) => visit(value, bytes.len()),
            Err(error) => {
                outcome = Err(DiskError(format!("a record of the table {self:?} can't be read: {error}")));
                false
            }
        })?;
        outcome
    }

    /// Fails at the first value that is not sound.
    pub fn each<T: Decode<Stored>>(
        self,
        disk: &dyn Disk,
        is_sound: impl Fn(&T) -> bool,
        mut visit: impl FnMut(T),
    ) -> Result<(), DiskError> {
        let mut all_sound = true;
        self.scan(disk, &self.key(&[]), |value, _| {
            all_sound = is_sound(&value);
            if all_sound {
                visit(value);
            }
            all_sound
        })?;
        if all_sound {
            Ok(())
        } else {
            Err(DiskError(format!("a record of the table {self:?} doesn't fit this incident")))
        }
    }
}

pub fn get<T: Decode<Stored>>(disk: &dyn Disk, key: &[u8]) -> Result<Option<T>, DiskError> {
    let mut found = None;
    disk.scan(key, &[key, &[0]].concat(), &mut |_, bytes| {
        found = Some(decode(bytes));
        false
    })?;
    found.transpose().map_err(|error| DiskError(format!("the record {key:02x?} can't be read: {error}")))
}

pub fn put(key: Vec<u8>, value: &impl Encode<Stored>) -> Write {
    let mut value = layout::to_bytes(value);
    // A batch holds all its values at once.
    value.shrink_to_fit();
    Write::Put { key, value }
}

pub fn decode<T: Decode<Stored>>(bytes: &[u8]) -> layout::Result<T> {
    layout::from_bytes(bytes)
}

pub fn put_receipts(id: CommandId, receipts: &Receipts) -> Write {
    put(Row::Receipts(id).key(), &(id, Some(receipts), None::<IdSet>))
}

fn track_bytes(id: TrackId) -> Vec<u8> {
    [id.device.0.to_be_bytes(), id.incarnation].concat()
}

fn event_bytes(id: EventId) -> Vec<u8> {
    [track_bytes(id.track), id.number.to_be_bytes().to_vec()].concat()
}

pub fn critical_key(id: EventId) -> Vec<u8> {
    Table::Criticals.key(&event_bytes(id))
}

/// A record of the replica. Its value is its id followed by the record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Row {
    /// Its value is the record alone.
    Amendment(AmendmentId),
    Card(NodeId),
    Command(CommandId),
    /// Then, in version 1, the devices seen to leave.
    Receipts(CommandId),
    Summary(NodeId),
    Track(TrackId),
    /// Marking it says that the sum of the device's old tracks is unknown.
    Past(NodeId),
    /// The block of resting radios that has this one.
    Resting(NodeId),
    /// Marking it deletes it.
    OldEnrolment(AmendmentId),
    Mayday(EventId),
    Clearing(EventId),
    MaydaysAdopted,
    PredatesDepartures,
    Message(echelon_crdt::MessageId, super::MessageRow),
    Sweep(StreamId),
    Catalogue,
    Silences,
    HiddenPlaces,
    Retirement(NodeId),
    Unconfirmed(NodeId),
    HeardAt(NodeId),
    PostStart(Incarnation),
    JustShutOut,
    Bars,
    /// Its value has no id.
    TreeChange(TreeChangeId),
    /// Likewise.
    Departure(DepartureKey),
}

impl Row {
    pub fn is_of_mayday(self) -> bool {
        matches!(self, Self::Mayday(_) | Self::Clearing(_))
    }

    pub fn key(self) -> Vec<u8> {
        let command = |CommandId { stream, number }| {
            [stream.issuer.0.to_be_bytes(), stream.epoch.to_be_bytes(), stream.incarnation, number.to_be_bytes()]
                .concat()
        };
        match self {
            Self::Amendment(id) => Table::Amendments.key([id.device.0, id.tag].map(u32::to_be_bytes).as_flattened()),
            Self::TreeChange(id) => Table::TreeChanges.key([id.unit.0.to_be_bytes(), id.tag].as_flattened()),
            Self::Departure((id, copy)) => {
                Table::Departures.key([id.crew.0.to_be_bytes(), id.tag, copy].as_flattened())
            }
            Self::Card(node) => Table::Cards.key(&node.0.to_be_bytes()),
            Self::Summary(node) => Table::Summaries.key(&node.0.to_be_bytes()),
            Self::Command(id) => Table::Commands.key(&command(id)),
            Self::Receipts(id) => Table::Receipts.key(&command(id)),
            Self::Sweep(stream) => Table::Sweeps.key(&command(stream.command(0))),

            Self::Track(id) => Table::Tracks.key(&track_bytes(id)),
            Self::Resting(radio) => Table::Resting.key(&crate::replica::Resting::block_of(radio).to_be_bytes()),
            Self::OldEnrolment(id) => Table::OldEnrolments.key(&Self::Amendment(id).key()[1..]),
            Self::Past(device) => Table::Pasts.key(&device.0.to_be_bytes()),
            Self::Mayday(id) => Table::Maydays.key(&event_bytes(id)),
            Self::Clearing(id) => Table::Clearings.key(&event_bytes(id)),
            Self::Message(id, row) => row.key(id),
            Self::MaydaysAdopted => Table::MaydaysAdopted.key(&[]),
            Self::Catalogue => Table::Catalogue.key(&[]),
            Self::PredatesDepartures => Table::PredatesDepartures.key(&[]),
            Self::HiddenPlaces => Table::HiddenPlaces.key(&[]),
            Self::Silences => Table::Silences.key(&[]),
            Self::Retirement(radio) => Table::Retirements.key(&radio.0.to_be_bytes()),
            Self::JustShutOut => Table::JustShutOut.key(&[]),
            Self::Bars => Table::Bars.key(&[]),
            Self::PostStart(start) => Table::PostStarts.key(&start),
            Self::HeardAt(radio) => Table::HeardAt.key(&radio.0.to_be_bytes()),
            Self::Unconfirmed(radio) => Table::Unconfirmed.key(&radio.0.to_be_bytes()),
        }
    }
}

/// How many entries each of the numbered tables has ever had.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts {
    pub inbox: u64,
    pub criticals: u64,
    pub chunks: u64,
    pub replies: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Ledger {
    /// The start that last wrote to this disk.
    pub incarnation: Incarnation,
    /// A device's event is saved without the meta record, to spare its flash, so the tables may run past these.
    pub counts: Counts,
    /// The oldest chunk of history still kept, and the bytes from there on.
    pub first_chunk: u64,
    pub history_bytes: u64,
}

impl Ledger {
    pub fn append_history(&mut self, by: Incarnation, entries: &[Logged]) -> Write {
        let write = put(Table::History.nth(self.counts.chunks), &(by, entries));
        if let Write::Put { value, .. } = &write {
            self.history_bytes += value.len() as u64;
        }
        self.counts.chunks += 1;
        write
    }

    pub fn append_critical(
        &mut self,
        by: Incarnation,
        id: EventId,
        sample: &Sample,
    ) -> impl Iterator<Item = Write> + use<> {
        let place = self.counts.criticals;
        self.counts.criticals += 1;
        let rows = [put(critical_key(id), &(by, sample)), put(Table::CriticalOrder.nth(place), &id)];
        rows.into_iter().chain(put_token(id, sample.stamp().token, place))
    }
}

/// The other crew and the other capabilities, each with the card's version. Any write to that register ends the question.
pub type Questions = (Option<Register<NodeId>>, Option<Register<Values>>);

/// A flag for each of a card's two registers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CardParts {
    pub crew: bool,
    pub capabilities: bool,
}

impl CardParts {
    pub fn any(self) -> bool {
        self.crew || self.capabilities
    }

    pub fn or(self, other: Self) -> Self {
        Self { crew: self.crew || other.crew, capabilities: self.capabilities || other.capabilities }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Meta {
    /// Says whose disk this is, and of which incident.
    pub certificate: Signature,
    pub clock: Time,
    /// Whether this disk has ever caught up.
    pub filled: bool,
    /// Only version 1 set this.
    pub unused: Option<Time>,
    /// What of its card the device wrote before it had heard from any neighbour.
    pub unsettled: CardParts,
    pub ledger: Ledger,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LineKind {
    Applied,
    /// Version 1 kept no reason.
    Repeat,
    Cancelled,
    BeforeStart,
    OrderUnknown,
    AgeUnknown,
    /// The place of an entry whose order ended before it could be shown, or that damage has taken. Cursors count it, and no reader gets it.
    Void,
    /// The cancellation of an order that this inbox lacks, and that an earlier start may have shown.
    CancelledAlone,
    /// The place of an order whose twin has an entry. No reader gets it.
    Twin,
}

impl LineKind {
    /// Whether it tells its holder to obey.
    pub fn is_order(self) -> bool {
        self.shown().0 != EntryType::Cancelled
    }

    pub fn shown(self) -> (EntryType, Option<RepeatReason>) {
        match self {
            Self::Applied => (EntryType::Applied, None),
            Self::Cancelled | Self::CancelledAlone | Self::Void => (EntryType::Cancelled, None),
            Self::Repeat | Self::Twin => (EntryType::Repeat, None),
            Self::BeforeStart => (EntryType::Repeat, Some(RepeatReason::BeforeStart)),
            Self::OrderUnknown => (EntryType::Repeat, Some(RepeatReason::OrderUnknown)),
            Self::AgeUnknown => (EntryType::Repeat, Some(RepeatReason::AgeUnknown)),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct InboxLine {
    pub kind: LineKind,
    pub id: CommandId,
    /// The command had been issued by then.
    pub at: Time,
    pub action: Action,
    pub text: String,
}

impl Meta {
    pub fn of_empty_disk(certificate: Signature) -> Self {
        let (unsettled, ledger) = Default::default();
        Self { certificate, clock: 0, filled: false, unused: None, unsettled, ledger }
    }

    /// Once these parts of the card have been written. A device that has compared with a neighbour leaves none unsettled.
    pub fn unsettled_after(&self, written: CardParts, has_compared: bool) -> CardParts {
        if has_compared { self.unsettled } else { self.unsettled.or(written) }
    }
}
