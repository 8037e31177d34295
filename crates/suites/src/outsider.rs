//! Carries datagrams between a cluster and a party that the test runs itself. That link loses and limits nothing.

use echelon_incident::NodeId;
use echelon_sim::{Cluster, Datagram, MILLISECOND, Micros, node_at};

const STEP: Micros = 20 * MILLISECOND;

/// The address of a radio that is no node of the tree.
pub const ELSEWHERE: NodeId = NodeId(9_000);

/// Where a datagram goes, given the peer that it is for and where that was last heard.
pub(super) fn destination(peer: NodeId, heard_at: Option<echelon_link::Address>) -> NodeId {
    heard_at.map_or(peer, node_at)
}

pub trait Outsider {
    /// It sends from this node's address, and hears what is sent there.
    fn seat(&self) -> NodeId;

    /// Takes what has come, and gives what it has to send.
    fn exchange(&mut self, now: Micros, heard: Vec<Datagram>) -> Vec<(NodeId, Vec<u8>)>;

    /// It hears nothing while the cluster is run in any other way.
    fn run_for(&mut self, cluster: &mut Cluster, span: Micros) {
        for _ in 0..span.div_ceil(STEP) {
            let mut heard = cluster.capture(|cluster| cluster.run_for(STEP));
            heard.retain(|datagram| datagram.to == self.seat());
            for (to, bytes) in self.exchange(cluster.now(), heard) {
                cluster.inject(self.seat(), to, bytes);
            }
        }
    }

    /// Fails the test unless `holds` within a minute.
    #[track_caller]
    fn expect(&mut self, cluster: &mut Cluster, what: &str, mut holds: impl FnMut(&mut Self, &mut Cluster) -> bool) {
        let end = cluster.now() + super::MINUTE;
        while !holds(self, cluster) {
            assert!(cluster.now() < end, "not within a minute: {what}");
            self.run_for(cluster, 10 * STEP);
        }
    }
}
