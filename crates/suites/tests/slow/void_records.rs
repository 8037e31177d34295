//! One node gets three deeds of two posts and two revocations, in every order, with and without restarts. It must always end with the
//! tree, the names and the trust of a node that got only the deeds which stand.

use std::sync::Arc;

use echelon_api::*;
use echelon_incident::{
    Act, Amendment, Credentials, Deed, Edit, Newcomer, NodeId, Settings, Topology, Tree, TreeChange,
};
use echelon_node::wire::Item;
use echelon_sim::{Cluster, SECOND, StartDisk};
use echelon_suites::*;

const NODE: &str = "d1";
const SHAPE: &str = "1x3x1x2";
const MOVER: &str = "d1-s2-c1";
/// It brings the records, and no deed concerns it.
const CARRIER: &str = "d1-s3";

/// Only the node under test runs.
fn lone_node() -> Cluster {
    let shape = SHAPE.parse().unwrap();
    let chart = echelon_scenario::Chart::new(shape, true, &[]).unwrap();
    let link = echelon_radio::LinkConditions { loss: 0.0, ..Default::default() };
    let mut cluster = Cluster::charted(Tree::from_shape(shape), chart.clone(), Settings::default(), link, 1);
    chart.nodes().map(|node| chart.name(node)).filter(|name| name != NODE).for_each(|name| cluster.kill(&name));
    // Their first hellos are still on their way.
    cluster.run_for(2 * SECOND);
    cluster
}

/// Returns whether the node has refused any signature.
fn bring(cluster: &mut Cluster, items: &[Item]) -> bool {
    let mut carrier = Captured::with(cluster, cluster.authority().credentials(cluster.id(CARRIER)));
    carrier.link(cluster, NODE);
    let refused = cluster.at(NODE).counter("signatures_refused");
    carrier.say(cluster, NODE, items);
    cluster.at(NODE).counter("signatures_refused") > refused
}

fn item_of(deed: &Deed) -> Item {
    match deed.clone() {
        Deed::Tree(change) => Item::TreeChange { change, age: None },
        Deed::Roster(amendment) => Item::Amendment(amendment),
        Deed::Other(_) => unreachable!("these tests make none"),
    }
}

/// The deeds, each made with all before it known.
struct Plot {
    cluster: Cluster,
    tree: Topology,
    deeds: Vec<(NodeId, Deed)>,
    /// The relays that the deeds make.
    relays: Vec<Credentials>,
}

impl Plot {
    fn new() -> Self {
        let cluster = lone_node();
        Self { tree: cluster.incident().tree.clone(), cluster, deeds: Vec::new(), relays: Vec::new() }
    }

    fn post(&self, name: &str) -> Credentials {
        self.cluster.authority().credentials(self.cluster.id(name))
    }

    fn change(mut self, post: &str, unit: &str, act: impl FnOnce(&Self, NodeId) -> Act) -> Self {
        let (unit, post) = (self.cluster.id(unit), self.post(post));
        let change = Arc::new(TreeChange::sign(&self.tree, unit, act(&self, unit), &post, &[]));
        self.tree = self.tree.with_changes([change.clone()]);
        self.deeds.push((post.node, Deed::Tree(change)));
        self
    }

    fn new_relay(mut self, post: &str, unit: &str) -> Self {
        let (act, relay) = self.post(post).for_new_relay(self.cluster.id(unit), [self.deeds.len() as u8; 8], false);
        self.relays.push(relay);
        self.change(post, unit, |_, _| act)
    }

    fn transfer(self, post: &str, parent: &str) -> Self {
        self.change(post, MOVER, |it, unit| it.tree.act_to_move(unit, it.cluster.id(parent)))
    }

    fn address(self, post: &str, address: &str) -> Self {
        self.change(post, MOVER, |_, _| Act::Address(address.to_owned()))
    }

    fn retire(self, post: &str, unit: &str) -> Self {
        let act = |it: &Self, unit| it.tree.act_to_retire(it.tree.units_in(unit), it.tree.listed_in(unit), true);
        self.change(post, unit, act)
    }

    fn amend(mut self, post: &str, edit: Edit) -> Self {
        let post = self.post(post);
        self.deeds.push((post.node, Deed::Roster(Arc::new(Amendment::sign(edit, &post)))));
        self
    }

    fn revoke(self, post: &str, device: &str) -> Self {
        let edit = Edit::Revoke(self.cluster.id(device));
        self.amend(post, edit)
    }

    /// The next radio of `DEVICE`.
    fn new_radio(self, post: &str) -> Self {
        let replaces = Vec::from_iter([self.cluster.id(DEVICE)].into_iter().chain(self.radios()));
        let device = NodeId(self.tree.spares_in(self.cluster.id(CREW)).iter().nth(self.deeds.len()).unwrap());
        let (name, kind, capabilities, moves) =
            (DEVICE.to_owned(), String::new(), Default::default(), vec![0; replaces.len()]);
        self.amend(post, Edit::Enrol(Box::new(Newcomer { device, name, kind, capabilities, replaces, moves })))
    }

    fn radios(&self) -> impl Iterator<Item = NodeId> {
        self.deeds.iter().filter_map(|(_, deed)| match deed {
            Deed::Roster(amendment) => amendment.newcomer().map(|newcomer| newcomer.device),
            _ => None,
        })
    }

    /// What the node makes of these records, and the targets that it shows for an order to each new radio. It gets again each that it has refused, as it would in a comparison.
    fn outcome(&self, records: &[&Vec<Item>], restarts: bool) -> (String, Vec<String>) {
        let (mut cluster, mut refused) = (lone_node(), Vec::new());
        let team = Captured::with(&cluster, cluster.authority().credentials(cluster.id(STRIKE)));
        let to_radios = Vec::from_iter(self.radios().map(|radio| team.evacuation(team.id(), radio)));
        bring(&mut cluster, &to_radios);
        for &items in records {
            refused.extend(bring(&mut cluster, items).then_some(items));
            if restarts {
                cluster.run_for(MINUTE);
                cluster.restart(NODE, StartDisk::Kept);
            }
        }
        refused.into_iter().for_each(|items| _ = bring(&mut cluster, items));

        let is_trusted = |relay: &Credentials| {
            let order = Captured::with(&cluster, relay.clone()).evacuation(relay.node, relay.node);
            let Item::Command { mut id, header, .. } = order else { unreachable!() };
            id.stream.incarnation = *relay.public_key().first_chunk().unwrap();
            let signed = Captured::with(&cluster, relay.clone()).body(id, &header, echelon_crdt::Action::Notice, "");
            !bring(&mut cluster, &[command_item(id, header, signed)])
        };
        let trust = Vec::from_iter(self.relays.iter().map(is_trusted));
        let roster = Request::Roster(UnitQuery { stale: Some(Stale::Ok), ..unit(NODE) });
        let members = cluster.call(NODE, roster).map(body_of!(Roster)).unwrap().members;
        let members = Vec::from_iter(members.into_iter().map(|member| (member.device, member.crew, member.radio)));
        let orders = Request::Commands(CommandsQuery {
            unit: Some(STRIKE.to_owned()),
            stale: Some(Stale::Ok),
            ..CommandsQuery::default()
        });
        let orders = cluster.call(NODE, orders).map(body_of!(Commands)).unwrap().commands;
        let evacuations = orders.into_iter().filter(|order| order.kind == CommandKind::Evacuate);
        let targets = Vec::from_iter(evacuations.map(|order| order.target));
        let units = units_at(&mut cluster, NODE).units.into_iter();
        let units = Vec::from_iter(units.map(|it| (it.name, it.parent, it.relays, it.address, it.also_under)));
        (format!("{units:?} {members:?} {trust:?}"), targets)
    }

    /// The second revocation keeps nothing, and the first each choice of its post's deeds in turn.
    fn assert_same_in_every_order(self, revoked: [&str; 2]) {
        let ([first, second], authority) = (revoked.map(|post| self.cluster.id(post)), self.cluster.authority());
        let own = Vec::from_iter(self.deeds.iter().filter(|(post, _)| *post == first).map(|(_, deed)| deed.clone()));
        let mut outcomes = std::collections::BTreeSet::new();
        for choice in 0..1 << own.len() {
            let kept = Vec::from_iter((0..own.len()).filter(|bit| choice >> bit & 1 == 1).map(|bit| own[bit].clone()));
            let revocation = |post, kept: &[Deed]| {
                Vec::from_iter(authority.revoke_post(post, 0, kept).into_iter().map(|it| item_of(&Deed::Tree(it))))
            };
            let deeds = self.deeds.iter().map(|(_, deed)| vec![item_of(deed)]);
            let records = Vec::from_iter(deeds.chain([revocation(first, &kept), revocation(second, &[])]));
            let stands = |(post, deed): &(NodeId, Deed)| kept.contains(deed) || ![first, second].contains(post);
            let standing = records.iter().zip(&self.deeds).filter(|(_, deed)| stands(deed)).map(|(items, _)| items);
            let names = vec![DEVICE.to_owned(); self.radios().count()];
            let expected = (self.outcome(&Vec::from_iter(standing), false).0, names);
            outcomes.insert(expected.clone());
            for order in orders_of(records.len()) {
                for restarts in [false, true] {
                    let outcome = self.outcome(&Vec::from_iter(order.iter().map(|&it| &records[it])), restarts);
                    assert_eq!(outcome, expected, "kept {choice:b}, order {order:?}, restarts: {restarts}");
                }
            }
        }
        assert!(outcomes.len() > 1, "to keep a deed makes no difference");
    }
}

fn orders_of(count: usize) -> Vec<Vec<usize>> {
    let longer = |order: Vec<usize>| (0..count).map(move |at| [&order[..at], &[count - 1], &order[at..]].concat());
    if count == 0 { vec![Vec::new()] } else { orders_of(count - 1).into_iter().flat_map(longer).collect() }
}

#[test]
#[ignore = "slow"]
fn relays_are_trusted_alike() {
    let plot = Plot::new().new_relay("ic", MOVER).new_relay("ic2", MOVER).new_relay("ic", "d1-s2");
    plot.assert_same_in_every_order(["ic", "ic"]);
}

#[test]
#[ignore = "slow"]
fn radios_are_named_alike() {
    Plot::new().new_radio("ic").new_radio("ic2").revoke("ic", MATE).assert_same_in_every_order(["ic", "ic"]);
}

#[test]
#[ignore = "slow"]
fn a_unit_is_placed_alike() {
    let plot = Plot::new().transfer("ic", STRIKE).transfer("ic2", "d1-s3").transfer("ic", "d1-s2");
    plot.assert_same_in_every_order(["ic", "ic"]);
}

#[test]
#[ignore = "slow"]
fn a_unit_is_dialled_alike() {
    let plot = Plot::new().address("ic2", "192.0.2.1:1").address("ic", "192.0.2.2:1").address("ic", "192.0.2.3:1");
    plot.assert_same_in_every_order(["ic", "ic"]);
}

#[test]
#[ignore = "slow"]
fn both_posts_can_be_revoked() {
    Plot::new()
        .new_radio("ic")
        .retire("ic2", MOVER)
        .new_relay("ic2", "d1-s2")
        .assert_same_in_every_order(["ic2", "ic"]);
}

/// Teams and crews have had time to drop the history of units that have gone home from other divisions.
fn with_a_clearing_by_a_forgotten_relay() -> Cluster {
    const ADDED: &str = "d2-s1-c2";
    let mut cluster = Cluster::changing("2x1x1x1", true, &[("d2-s1", "1")], 1);
    let id = cluster.at(DEVICE).emit(NewEvent { kind: Some("mayday".to_owned()), ..event(EventClass::Critical, None) });
    let key = key_from(&mut cluster, "ic", addition(ADDED, "d2-s1"));
    cluster.arrive(ADDED);
    cluster.start_new(ADDED, &key);
    let walk_to = |cluster: &mut Cluster, crew| {
        cluster.run_for(MINUTE);
        cluster.walk(DEVICE, crew);
        cluster.call(DEVICE, place(crew)).unwrap();
        cluster.run_for(MINUTE);
    };
    walk_to(&mut cluster, ADDED);
    cluster.call(ADDED, Request::ClearMayday { id, clearing: Clearing::default(), key: None }).unwrap();
    walk_to(&mut cluster, CREW);
    // Until the notice of the clearing has expired, and has been swept.
    cluster.run_for(14 * 60 * MINUTE);
    cluster.call("ic", retirement(ADDED, true)).unwrap();
    cluster.kill(ADDED);
    cluster.run_for(30 * MINUTE);
    cluster
}

fn void_all_of_ic(cluster: &mut Cluster) {
    cluster.kill("ic");
    for part in cluster.authority().revoke_post(NodeId::IC, 0, &[]) {
        cluster.call("ic2", warrant(&part)).unwrap();
    }
    cluster.run_for(2 * MINUTE);
}

fn open_maydays(cluster: &mut Cluster) -> [u64; 5] {
    ["ic2", "d1", STRIKE, CREW, DEVICE]
        .map(|node| cluster.call(node, Request::Maydays(Default::default())).map(body_of!(Maydays)).unwrap().total)
}

/// An earlier release kept no change for the sake of a clearing.
#[test]
#[ignore = "slow"]
fn a_void_relays_clearing_is_undone_where_that_relay_has_been_forgotten() {
    let mut cluster = with_a_clearing_by_a_forgotten_relay();
    cluster.kill(DEVICE);
    let mut image = cluster.disk(DEVICE);
    assert_eq!(image.extract_if(.., |key, _| key[0] == b'N').count(), 2);
    void_all_of_ic(&mut cluster);
    for node in ["ic2", "d1", STRIKE, CREW] {
        let maydays = cluster.call(node, Request::Maydays(Default::default())).map(body_of!(Maydays));
        assert_eq!(maydays.unwrap().total, 1, "{node}");
    }
    let mut radio = Guest::start(&cluster, DEVICE, cluster.id(DEVICE), image, 0).unwrap();
    radio.run_for(&mut cluster, 2 * MINUTE);
    assert_eq!(radio.call(Request::Maydays(Default::default())).map(body_of!(Maydays)).unwrap().total, 1);
}

#[test]
#[ignore = "slow"]
fn it_is_undone_below_a_relay_that_has_lost_its_disk() {
    let mut cluster = with_a_clearing_by_a_forgotten_relay();
    cluster.kill(STRIKE);
    void_all_of_ic(&mut cluster);
    cluster.start(STRIKE, StartDisk::Empty);
    cluster.run_for(15 * MINUTE);
    assert_eq!(open_maydays(&mut cluster), [1; 5], "bug 3300");
}
