//! What a net's caller asks in a roll call, and what a station answers.

use echelon_crdt::{IdSet, Receipts, StreamId};
use echelon_incident::NodeId;
use serde::{Deserialize, Serialize};

use super::Item;

/// Who has these orders, or their cancellations?
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub stream: StreamId,
    pub numbers: IdSet,
    pub is_cancellation: bool,
}

/// The same nodes on one rung of several commands' receipts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmed {
    pub numbers: IdSet,
    pub rung: u8,
    pub nodes: IdSet,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// As [`Item::HeldBack`] says at the start of any other frame.
    pub holds_back: bool,
    /// Whether the station is a unit whose own roll call of these orders is still going on.
    pub is_calling: bool,
    /// The numbers that the station does not hold, and the earlier ones that it waits for.
    pub lacks: IdSet,
    pub receipts: Vec<Confirmed>,
}

/// An answer on the air, after a byte for its two flags. That of a device which has confirmed all that was asked takes no bytes at all.
#[derive(Clone, Serialize, Deserialize)]
enum Form {
    Whole(IdSet, Vec<Confirmed>),
    NoReceipts,
    LacksAll,
    /// The devices that have confirmed all that was asked: the lowest, and a bit for each id after it.
    Devices(u32, u64),
    /// The same, with the receipt of the crew itself.
    DevicesAndCrew(u32, u64),
    OnlyCrew,
}

impl Question {
    /// An answer's bytes stand for an item for each number, so there are no more than these.
    pub const NUMBERS_MAX: usize = 64;

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("numbers serialise")
    }

    pub fn parse(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().filter(|it: &Self| (1..=Self::NUMBERS_MAX as u64).contains(&it.numbers.len()))
    }

    /// The rung on which a device confirms.
    pub fn rung(&self) -> u8 {
        if self.is_cancellation { Receipts::ENDED } else { Receipts::APPLIED }
    }

    /// With that one, all the rungs that answer for devices. A radio that an order has followed says so no later than it confirms it.
    pub fn rungs(&self) -> &'static [u8] {
        match self.is_cancellation {
            true => &[Receipts::ENDED],
            false => &[Receipts::CARRIED_OFF, Receipts::APPLIED, Receipts::OUTSIDE],
        }
    }

    pub fn crews_rung(&self) -> u8 {
        if self.is_cancellation { Receipts::CREWS_ENDED } else { Receipts::CREWS }
    }

    fn confirmed_by(&self, rung: u8, nodes: IdSet) -> Confirmed {
        Confirmed { numbers: self.numbers.clone(), rung, nodes }
    }
}

impl Form {
    fn expand(self, flags: u8, question: &Question, station: NodeId) -> Answer {
        let of_devices = |lowest: u32, bits: u64| {
            let after = (0..u64::BITS).filter(|bit| bits >> bit & 1 == 1).map(|bit| lowest.saturating_add(bit + 1));
            question.confirmed_by(question.rung(), after.chain([lowest]).collect())
        };
        let of_crew = || question.confirmed_by(question.crews_rung(), IdSet::of(station.0));
        let (lacks, receipts) = match self {
            Self::Whole(lacks, receipts) => (lacks, receipts),
            Self::LacksAll => (question.numbers.clone(), Vec::new()),
            Self::NoReceipts => Default::default(),
            Self::OnlyCrew => (IdSet::default(), vec![of_crew()]),
            Self::Devices(lowest, bits) => (IdSet::default(), vec![of_devices(lowest, bits)]),
            Self::DevicesAndCrew(lowest, bits) => (IdSet::default(), vec![of_devices(lowest, bits), of_crew()]),
        };
        Answer { holds_back: flags & 1 != 0, is_calling: flags & 2 != 0, lacks, receipts }
    }
}

impl Answer {
    pub fn add(&mut self, number: u32, rung: u8, nodes: IdSet) {
        match self.receipts.iter_mut().find(|it| it.rung == rung && it.nodes == nodes) {
            _ if nodes.is_empty() => {}
            Some(same) => _ = same.numbers.insert(number),
            None => self.receipts.push(Confirmed { numbers: IdSet::of(number), rung, nodes }),
        }
    }

    /// In the shortest form that says the same.
    pub fn to_bytes(&self, question: &Question, station: NodeId) -> Vec<u8> {
        if Self::parse(&[], question, station).as_ref() == Some(self) {
            return Vec::new();
        }
        let mut devices = self.receipts.iter().take(1).flat_map(|first| first.nodes.iter());
        let lowest = devices.next().unwrap_or(0);
        let bits = devices.map_while(|device| 1u64.checked_shl(device - lowest - 1)).sum();
        let forms = [
            Form::NoReceipts,
            Form::LacksAll,
            Form::OnlyCrew,
            Form::Devices(lowest, bits),
            Form::DevicesAndCrew(lowest, bits),
        ];
        let flags = u8::from(self.holds_back) | u8::from(self.is_calling) << 1;
        let short = forms.into_iter().find(|form| form.clone().expand(flags, question, station) == *self);
        let form = short.unwrap_or_else(|| Form::Whole(self.lacks.clone(), self.receipts.clone()));
        postcard::to_stdvec(&(flags, form)).expect("numbers serialise")
    }

    pub fn parse(bytes: &[u8], question: &Question, station: NodeId) -> Option<Self> {
        let (flags, form) =
            if bytes.is_empty() { (0, Form::Devices(station.0, 0)) } else { postcard::from_bytes(bytes).ok()? };
        Some(form.expand(flags, question, station))
    }

    /// Those of the frame that it stands for. They have only receipts of what was asked.
    pub fn items<'a>(&'a self, question: &'a Question) -> impl Iterator<Item = Item> + 'a {
        let receipts = self.receipts.iter().flat_map(move |Confirmed { numbers, rung, nodes }| {
            let numbers = question.numbers.iter().filter(|&number| numbers.contains(number));
            numbers.map(|number| Item::Receipts {
                id: question.stream.command(number),
                rung: *rung,
                devices: nodes.clone(),
            })
        });
        self.holds_back.then_some(Item::HeldBack).into_iter().chain(receipts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn question() -> Question {
        let stream = StreamId { issuer: NodeId(0), epoch: 0, incarnation: Default::default() };
        Question { stream, numbers: IdSet::from(4..6), is_cancellation: false }
    }

    #[test]
    fn every_answer_reads_back_whole_and_the_usual_ones_are_short() {
        let (question, me) = (question(), NodeId(300));
        let of = |numbers: &[u32], lacks: IdSet, rungs: &[(u8, &[u32])]| {
            let mut answer = Answer { lacks, ..Answer::default() };
            for (&number, &(rung, nodes)) in numbers.iter().flat_map(|number| rungs.iter().map(move |it| (number, it)))
            {
                answer.add(number, rung, nodes.iter().copied().collect());
            }
            let bytes = answer.to_bytes(&question, me);
            assert_eq!(Answer::parse(&bytes, &question, me), Some(answer));
            bytes.len()
        };
        let (none, applied) = (IdSet::default, Receipts::APPLIED);
        assert_eq!(of(&[4, 5], none(), &[(applied, &[300])]), 0);
        assert_eq!(of(&[], none(), &[]), 2);
        assert_eq!(of(&[], IdSet::from(4..6), &[]), 2);
        assert_eq!(of(&[4, 5], none(), &[(applied, &[900, 902, 905, 909]), (Receipts::CREWS, &[300])]), 6);
        assert!(of(&[4], none(), &[(applied, &[300])]) > 0);
        assert!(of(&[4, 5], none(), &[(Receipts::OUTSIDE, &[300])]) > 0);
        assert!(of(&[4, 5], IdSet::of(2), &[(applied, &[300])]) > 0);
        of(&[4, 5], none(), &[(applied, &[900, 964, 965, 20_000])]);
    }

    #[test]
    fn an_answer_confirms_nothing_that_was_not_asked() {
        let all = Confirmed { numbers: IdSet::from(0..u32::MAX - 1), rung: Receipts::APPLIED, nodes: IdSet::of(7) };
        assert_eq!(Answer { receipts: vec![all], ..Answer::default() }.items(&question()).count(), 2);
    }
}
