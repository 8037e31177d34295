//! What a captured crew-mate can't do. It writes its own frames, as `docs/dev/formats.md` describes them.

use echelon_crdt::{CommandId, IdSet, Receipts, StreamId};
use echelon_incident::{Credentials, NodeId, Role};
use echelon_link::{Address, Ask, Endpoint, Incoming, RadioId, Time};
use echelon_node::wire::{Beacon, Gift, Item, Kind, Label, Statement, Talk, decode_samples};
use echelon_sim::SECOND;
use echelon_turns::{Access, Letter};

use super::*;

/// In the place of a role and the bit for a call, which then follow.
const CUT_OFF: u8 = Role::Child as u8 | 4;

struct Thief {
    credentials: Credentials,
    sessions: Endpoint<()>,
    /// Its ears, one for each station that it listens as.
    ears: Vec<Access>,
    /// It then hears only its crew-mates.
    is_in_huddle: bool,
}

impl Thief {
    fn new(cluster: &mut Cluster, credentials: Credentials) -> Self {
        let (incident, net) = (cluster.incident().clone(), cluster.id(CREW));
        let ear = |station| {
            let settings = incident.settings.net.as_ref().unwrap();
            let mut access = Access::new(settings, station, Role::Child, net, SECOND as Time, 1, 0);
            access.set_mark(Self::mark(cluster));
            access.join_crew_mates();
            access
        };
        let ears = vec![ear(credentials.node), ear(cluster.id(DEVICE))];
        Self { sessions: Endpoint::new(incident, &credentials, [7; 32]), credentials, ears, is_in_huddle: false }
    }

    fn of(cluster: &mut Cluster, name: &str) -> Self {
        cluster.kill(name);
        Self::new(cluster, cluster.authority().credentials(cluster.id(name)))
    }

    fn mark(cluster: &Cluster) -> u16 {
        u16::from_be_bytes(*cluster.incident().fingerprint().first_chunk().unwrap())
    }

    /// A child's frame with one letter. With `via` it names a mate, and says whether that is repeating it.
    fn send(&self, cluster: &mut Cluster, to: &str, from: NodeId, via: Option<(NodeId, bool)>, letter: Letter) {
        const WISH_AND_CHILD: u8 = 11 << 4 | (Role::Child as u8) << 1 | 1;
        let first = if via.is_some() { WISH_AND_CHILD | 7 << 1 } else { WISH_AND_CHILD };
        let mut bytes = postcard::to_stdvec(&(first, cluster.id(CREW).0 << 3 | 2 << 1, from, 0u8)).unwrap();
        let via = via.map(|(mate, is_repeat)| mate.0 << 4 | u32::from(is_repeat) << 3 | Role::Child as u32);
        via.into_iter().for_each(|via| bytes.extend(postcard::to_stdvec(&via).unwrap()));
        bytes.extend(postcard::to_stdvec(&((letter.to.map_or(0, |to| to.0 + 1) << 1) + 1, letter.bytes)).unwrap());
        let check = u16::from_be_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().unwrap());
        bytes.extend(check.wrapping_add(Self::mark(cluster)).to_be_bytes());
        cluster.inject_frame(to, if to == CREW { Role::Head } else { Role::Child }, bytes);
    }

    /// The letters of the next few seconds that are for it, for the stray or for all, each with its sender.
    fn listen(&mut self, cluster: &mut Cluster, seconds: u64) -> Vec<(NodeId, Letter)> {
        let (frames, mut all) = (cluster.overhear(|it| it.run_for(seconds * SECOND)), Vec::new());
        // An ear that hears no caller takes part in a huddle.
        let is_heard = |frame: &&Vec<u8>| !self.is_in_huddle || frame[0] >> 1 & 7 == 7 || frame[0] >> 1 & 7 == CUT_OFF;
        let frames = Vec::from_iter(frames.iter().filter(is_heard));
        for (ear, frame) in frames.iter().flat_map(|frame| [(0, frame), (1, frame)]) {
            let heard = self.ears[ear].hear(cluster.now() as Time, frame, |_| false, |_, _| false);
            all.extend(heard.into_iter().flat_map(|it| it.letters.into_iter().map(move |letter| (it.from, letter))));
        }
        all
    }

    /// Whether a session opens, and what is said in any.
    fn read(&mut self, cluster: &Cluster, letters: Vec<(NodeId, Letter)>) -> (bool, Vec<Vec<u8>>) {
        let (mut has_opened, mut payloads) = (false, Vec::new());
        for (from, letter) in letters {
            let now = cluster.now() as Time;
            let incoming = match letter.to {
                Some(_) => self.sessions.receive_letter(now, Address::on_net(RadioId::FIRST, from), &letter.bytes),
                None => self.sessions.receive_broadcast(now, from, &letter.bytes),
            };
            match incoming {
                Incoming::Opened(_) => has_opened = true,
                Incoming::Frame { frame, .. } => payloads.push(frame.payload),
                _ => {}
            }
        }
        (has_opened, payloads)
    }

    fn seal(&mut self, cluster: &Cluster, to: NodeId, payload: &[u8]) -> Letter {
        let bytes = self.sessions.seal_letter(cluster.now() as Time, to, (payload, Ask::Now, ()), 0).unwrap();
        Letter { to: Some(to), bytes }
    }

    fn tell_mate(&self, cluster: &mut Cluster, mate: &str, letter: Letter) {
        let me = self.credentials.node;
        self.send(cluster, mate, me, Some((me, false)), letter);
    }

    /// Dials a mate in a huddle. Gives the labels that it offers, and whether it answers.
    fn dial_mate(&mut self, cluster: &mut Cluster, mate: &str) -> (Vec<Label>, bool) {
        let id = cluster.id(mate);
        self.is_in_huddle = true;
        let beacons = self.listen(cluster, 90).into_iter().filter(|(from, it)| *from == id && it.to == Some(id));
        let mut beacons = beacons.map(|(_, letter)| postcard::from_bytes::<Beacon>(&letter.bytes).unwrap());
        let beacon = beacons.rfind(|beacon| beacon.key.is_some()).expect("it sends beacons");
        let bytes = self.sessions.dial_key(cluster.now() as Time, id, beacon.key.unwrap().0).unwrap();
        self.tell_mate(cluster, mate, Letter { to: Some(id), bytes });
        let letters = self.listen(cluster, 1);
        (beacon.labels, self.read(cluster, letters).0)
    }

    fn talk(&mut self, cluster: &mut Cluster, mate: &str, talk: &Talk) -> Vec<Talk> {
        let letter = self.seal(cluster, cluster.id(mate), &postcard::to_stdvec(talk).unwrap());
        self.tell_mate(cluster, mate, letter);
        let letters = self.listen(cluster, 3);
        self.read(cluster, letters).1.iter().map(|payload| postcard::from_bytes(payload).unwrap()).collect()
    }
}

/// A real mayday of this device's, as another start of it might have called it.
fn mayday_item(cluster: &Cluster, device: &str, text: &str) -> (Item, Statement<'static>) {
    let (catalogue, id) = (&cluster.incident().settings.catalogue, track_of(cluster.id(device)).event(1));
    let mut event = decode_samples(catalogue, 0, &sample_bytes(cluster, text)).unwrap().remove(0);
    event.note.as_mut().unwrap().kind = Some("mayday".into());
    let sample = echelon_node::wire::encode_samples(catalogue, 0, &[&event]);
    let (background, whereabouts, witness, moved) = Default::default();
    let item = Item::Mayday { id, sample, whereabouts, background, witness, moved, wants_confirmation: false };
    (item, Statement::Raised(id, echelon_crdt::Sample { at: None, ..event }))
}

#[test]
fn a_mate_that_claims_to_carry_a_stray_can_neither_confirm_nor_call_mayday_for_it() {
    let mut cluster = crews(2, 0.0, 1);
    let (mut thief, [crew, stray, mate]) =
        (Thief::of(&mut cluster, MATE), [CREW, DEVICE, MATE].map(|it| cluster.id(it)));
    cluster.stray(DEVICE);
    let carry = |thief: &Thief, it: &mut Cluster, letter| thief.send(it, CREW, stray, Some((mate, true)), letter);
    let hello = thief.sessions.dial(cluster.now() as Time, crew).unwrap().0.bytes;
    thief.send(&mut cluster, CREW, mate, None, Letter { to: Some(crew), bytes: hello });
    let letters = thief.listen(&mut cluster, 3);
    assert!(thief.read(&cluster, letters).0, "its own session opens");

    let order = cluster.at("ic").evacuate(CREW);
    let id = order_id(&order);
    cluster.run_for(2 * SECOND);
    let receipt = |device: NodeId| Item::Receipts { id, rung: Receipts::APPLIED, devices: IdSet::of(device.0) };
    for item in [receipt(stray), mayday_item(&cluster, DEVICE, "forged").0] {
        let letter = thief.seal(&cluster, crew, &encode(&item));
        carry(&thief, &mut cluster, letter);
        cluster.run_for(SECOND);
    }
    for guess in 0..200u8 {
        carry(&thief, &mut cluster, Letter { to: None, bytes: vec![guess; 6] });
        cluster.run_for(SECOND / 20);
    }
    assert_eq!(cluster.at("ic").roll_call(&order).pending, [DEVICE, MATE]);
    assert_eq!(maydays(&mut cluster, CREW), []);

    // The same frames are taken for what they are: its own.
    for item in [receipt(mate), mayday_item(&cluster, MATE, "its own").0] {
        let letter = thief.seal(&cluster, crew, &encode(&item));
        carry(&thief, &mut cluster, letter);
    }
    cluster.expect("its own count", |it| {
        it.at("ic").roll_call(&order).pending == [DEVICE] && maydays(it, "ic").len() == 1
    });
    assert_eq!(maydays(&mut cluster, "ic"), [(MATE.into(), "its own".into())]);
}

fn order_id(order: &str) -> CommandId {
    let [_, epoch, start, number] = order.split('.').collect::<Vec<_>>()[..] else { panic!("{order}") };
    let incarnation = u32::from_str_radix(start, 16).unwrap().to_be_bytes();
    StreamId { issuer: NodeId::IC, epoch: epoch.parse().unwrap(), incarnation }.command(number.parse().unwrap())
}

/// A crew out of range of its relays, in which `THIRD` has called mayday.
fn huddle(prepare: impl FnOnce(&mut Cluster)) -> (Cluster, Thief) {
    let mut cluster = crews(3, 0.0, 1);
    let thief = Thief::of(&mut cluster, MATE);
    prepare(&mut cluster);
    cluster.run_for(30 * SECOND);
    [DEVICE, THIRD].into_iter().for_each(|device| _ = cluster.stray(device));
    call_mayday(&mut cluster, THIRD, "pinned down");
    (cluster, thief)
}

#[test]
fn in_a_huddle_a_mate_can_give_no_mayday_but_its_own_and_no_order_of_its_own() {
    let (mut cluster, mut thief) = huddle(|_| {});
    let (labels, has_opened) = thief.dial_mate(&mut cluster, DEVICE);
    assert!(has_opened);
    let Some(Talk::Gives(_, Some(real))) = thief.talk(&mut cluster, DEVICE, &Talk::Wants(labels)).pop() else {
        panic!("it hands on the mayday, with its proof")
    };

    let (forged, statement) = mayday_item(&cluster, THIRD, "forged");
    let own_proof = statement.sign_as_radio(&thief.credentials);
    let renamed = echelon_incident::RadioSignature { radio: cluster.id(THIRD), ..own_proof.clone() };
    let order = Captured::with(&cluster, thief.credentials.clone()).evacuation(cluster.id("ic"), cluster.id(CREW));
    let maydays_of_another = [None, Some(own_proof), Some(renamed), real.proof].map(|proof| (forged.clone(), proof));
    let mut give = |cluster: &mut Cluster, (item, proof)| {
        thief.talk(cluster, DEVICE, &Talk::Gives(Label::new(Kind::Mayday, &0), Some(Box::new(Gift { item, proof }))));
    };
    for gift in maydays_of_another.into_iter().chain([(order, None)]) {
        let before = cluster.at(DEVICE).counter("signatures_refused");
        give(&mut cluster, gift);
        assert_eq!(cluster.at(DEVICE).counter("signatures_refused"), before + 1);
    }
    assert_eq!(maydays(&mut cluster, DEVICE), [(THIRD.into(), "pinned down".into())]);
    assert_eq!(cluster.at(DEVICE).inbox().len(), 0);

    let (own, statement) = mayday_item(&cluster, MATE, "its own");
    let proof = statement.sign_as_radio(&cluster.authority().credentials(cluster.id(MATE)));
    give(&mut cluster, (own, Some(proof)));
    assert_eq!(maydays(&mut cluster, DEVICE).len(), 2);
}

#[test]
fn neither_a_revoked_radio_nor_a_stranger_has_a_session_in_a_huddle() {
    let (mut cluster, mut thief) = huddle(|cluster| revoke(cluster, MATE));
    assert!(!thief.dial_mate(&mut cluster, DEVICE).1);

    let (mut cluster, _) = huddle(|_| {});
    let other_incident = crews(3, 0.0, 2);
    let credentials = other_incident.authority().credentials(cluster.id(MATE));
    assert!(!cluster.incident().owns(&credentials));
    assert!(!Thief::new(&mut cluster, credentials).dial_mate(&mut cluster, DEVICE).1);
}
