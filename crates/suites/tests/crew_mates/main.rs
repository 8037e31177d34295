//! Radios that hear only their crew-mates.

mod captured;
mod huddles;
mod strays;
mod unheard;

use echelon_api::*;
use echelon_sim::Cluster;
use echelon_suites::*;

const THIRD: &str = "d1-s1-c1-u3";

/// Two crews of so many on nets, with this share of pairs hidden from each other.
fn crews(size: usize, hidden: f64, seed: u64) -> Cluster {
    Cluster::ready_on_nets(&format!("1x1x2x{size}"), &format!("tiers = ['crew']\nhidden = {hidden:?}"), seed)
}

fn members(size: usize) -> Vec<String> {
    (1..=size).map(|number| format!("{CREW}-u{number}")).collect()
}

fn call_mayday(cluster: &mut Cluster, device: &str, text: &str) -> String {
    cluster.at(device).emit(critical("mayday", text))
}

/// Who has called each of the open maydays that a node lists, and what they said.
fn maydays(cluster: &mut Cluster, node: &str) -> Vec<(String, String)> {
    list(cluster, node).maydays.into_iter().map(|mayday| (mayday.device, mayday.text)).collect()
}

fn say(cluster: &mut Cluster, from: &str, text: &str) {
    let message = NewMessage { to: CREW.into(), text: text.into() };
    cluster.call(from, Request::Say { message, key: None }).unwrap();
}

fn messages(cluster: &mut Cluster, node: &str) -> Vec<String> {
    let page = cluster.call(node, Request::Messages(CursorQuery { after: None, wait: None })).unwrap();
    echelon_api::body_of!(Messages)(page).messages.into_iter().map(|message| message.text).collect()
}
