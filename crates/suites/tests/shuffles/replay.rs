//! A real node that hears one neighbour, which sends only what the test gives it.

use std::fmt::Debug;

use echelon_incident::{Credentials, NodeId};
use echelon_link::{Ask, Endpoint, Incoming, Time};
use echelon_node::wire::Item;
use echelon_sim::{Cluster, Datagram, MILLISECOND, Micros, SECOND, address};
use echelon_suites::*;

use crate::records::Step;

/// A node that missed a history.
pub struct Subject {
    pub name: &'static str,
    /// The neighbour that gives it the records.
    pub source: &'static str,
    pub disk: Image,
}

pub struct Replay<'a> {
    cluster: &'a Cluster,
    subject: &'a Subject,
    pub node: Guest,
    now: Micros,
}

/// One end of a link to the node.
struct Neighbour {
    id: NodeId,
    endpoint: Endpoint<()>,
}

impl Subject {
    /// Plays the steps. A node may refuse a record that comes before one which it needs, and a comparison would bring that again. So
    /// the records are then offered twice more, in the same order.
    pub fn replay<'a>(&'a self, cluster: &'a Cluster, steps: &[Step]) -> Replay<'a> {
        let mut replay = Replay::start(cluster, self, self.disk.clone(), 0);
        let again = steps.iter().filter(|step| matches!(step, Step::Merge(_)));
        let mut source = replay.link_to_source();
        for step in steps.iter().chain(again.clone()).chain(again) {
            match step {
                Step::Merge(item) => replay.merge(&mut source, item),
                Step::Restart => {
                    replay.restart();
                    source = replay.link_to_source();
                }
            }
        }
        replay.wait_until_ready();
        replay
    }

    /// Requires the same answers after each of the orders, and after one more restart. Gives those answers.
    #[track_caller]
    pub fn answers<A: PartialEq + Debug>(
        &self,
        cluster: &Cluster,
        orders: impl Iterator<Item = Vec<Step>>,
        ask: impl Fn(&mut Replay) -> A,
    ) -> A {
        let mut first: Option<(A, Vec<Step>)> = None;
        for steps in orders {
            let mut replay = self.replay(cluster, &steps);
            let answers = ask(&mut replay);
            replay.restart();
            replay.wait_until_ready();
            assert_eq!(answers, ask(&mut replay), "a restart of {} changed its answers, after {steps:#?}", self.name);
            match &first {
                Some((expected, earlier)) => {
                    assert_eq!(*expected, answers, "{} had {earlier:#?}, and then {steps:#?}", self.name);
                }
                None => first = Some((answers, steps)),
            }
        }
        first.unwrap().0
    }
}

impl<'a> Replay<'a> {
    /// Each start has another clock, from which it also draws its name.
    fn start(cluster: &'a Cluster, subject: &'a Subject, disk: Image, clock: Micros) -> Self {
        let node = Guest::start(cluster, subject.name, cluster.id(subject.name), disk, clock).unwrap();
        Self { cluster, subject, node, now: cluster.now() }
    }

    /// It first has time to save what it holds.
    fn restart(&mut self) {
        self.wait(3 * SECOND);
        let disk = self.node.image();
        let clock =
            u32::from_le_bytes(*blake3::hash(&postcard::to_stdvec(&disk).unwrap()).as_bytes().first_chunk().unwrap());
        *self = Self::start(self.cluster, self.subject, disk, clock.into());
    }

    fn wait(&mut self, span: Micros) {
        self.now += span;
        self.node.exchange(self.now, Vec::new());
    }

    /// With no one in reach, it becomes ready by itself.
    fn wait_until_ready(&mut self) {
        let is_ready = (0..60).any(|_| {
            self.wait(2 * SECOND);
            self.node.is_ready()
        });
        assert!(is_ready, "{} is still catching up", self.subject.name);
    }

    fn link_to_source(&mut self) -> Neighbour {
        let credentials = self.cluster.authority().credentials(self.cluster.id(self.subject.source));
        self.link(&credentials).expect("the source has a session")
    }

    /// Whether a unit with these keys gets a session.
    pub fn lets_in(&mut self, credentials: &Credentials) -> bool {
        self.link(credentials).is_some()
    }

    fn link(&mut self, credentials: &Credentials) -> Option<Neighbour> {
        let endpoint = Endpoint::new(
            self.cluster.incident().clone(),
            credentials,
            *blake3::hash(&self.now.to_le_bytes()).as_bytes(),
        );
        let (mut neighbour, node) = (Neighbour { id: credentials.node, endpoint }, self.node.seat());
        let (hello, _) = neighbour.endpoint.dial(self.now as Time, node)?;
        self.send(&mut neighbour, hello.bytes);
        neighbour.endpoint.session(node).is_some().then_some(neighbour)
    }

    fn merge(&mut self, source: &mut Neighbour, item: &Item) {
        let frame = source.endpoint.seal(self.now as Time, self.node.seat(), &encode(item), Ask::Now, ());
        self.send(source, frame.expect("there is a session").bytes);
    }

    /// Gives the node a datagram, and passes on what each then says to the other, until both are silent.
    fn send(&mut self, neighbour: &mut Neighbour, bytes: Vec<u8>) {
        let (seat, mut outgoing) = (self.node.seat(), vec![bytes]);
        while !outgoing.is_empty() {
            self.now += MILLISECOND;
            let heard = outgoing
                .drain(..)
                .map(|bytes| Datagram { at: self.now, from: neighbour.id, to: seat, bytes })
                .collect();
            for (_, bytes) in self.node.exchange(self.now, heard).into_iter().filter(|(to, _)| *to == neighbour.id) {
                if let Incoming::Answer(reply) = neighbour.endpoint.receive(self.now as Time, address(seat), &bytes) {
                    outgoing.push(reply.bytes);
                }
            }
        }
    }

    /// Its disk, once it has saved what it holds.
    pub fn into_disk(mut self) -> Image {
        self.wait(3 * SECOND);
        self.node.image()
    }
}
