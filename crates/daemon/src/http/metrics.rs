//! A node's status in Prometheus's text format.

use echelon_api::{LinkStatus, NodeState, Status};

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

type LinkValue = fn(&LinkStatus) -> Option<f64>;

const LINK_METRICS: [(&str, &str, LinkValue); 7] = [
    ("up", "gauge", |link| Some(link.up.into())),
    ("silent_seconds", "gauge", |link| Some(link.silent_ms? as f64 / 1000.0)),
    ("rtt_seconds", "gauge", |link| Some(link.rtt_ms? as f64 / 1000.0)),
    ("loss_out_ratio", "gauge", |link| Some(link.loss_out)),
    ("loss_in_ratio", "gauge", |link| Some(link.loss_in)),
    ("sent_bytes_total", "counter", |link| Some(link.sent_bytes as f64)),
    ("received_bytes_total", "counter", |link| Some(link.received_bytes as f64)),
];

pub fn render(status: &Status) -> String {
    let ready = u8::from(status.state == NodeState::Ready);
    let mut text = format!("# TYPE echelon_ready gauge\nechelon_ready {ready}\n");
    for (name, count) in &status.counters {
        text += &format!("echelon_{} {count}\n", name.replace(|c: char| !c.is_ascii_alphanumeric(), "_"));
    }
    for (name, kind, value) in LINK_METRICS {
        text += &format!("# TYPE echelon_link_{name} {kind}\n");
        for (link, value) in status.links.iter().filter_map(|link| Some((link, value(link)?))) {
            text += &format!("echelon_link_{name}{{peer={},role={}}} {value}\n", label(&link.peer), label(&link.role));
        }
    }
    text
}

fn label(value: &str) -> String {
    format!("\"{}\"", value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n"))
}
