//! A node's status and its unit's summary, in Prometheus's text format.

use echelon_api::{ApiError, LinkStatus, NodeState, Request, Status, Summary, UnitQuery, body_of};

use crate::handle::Handle;

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// Its name, type and help, and how to read it. A value that the node can't know has no sample.
type Metric<T> = (&'static str, &'static str, &'static str, fn(&T) -> Option<f64>);

const LINK_METRICS: [Metric<LinkStatus>; 7] = [
    ("link_up", "gauge", "Whether the link carries traffic.", |link| Some(link.up.into())),
    ("link_silent_seconds", "gauge", "Time since the peer was heard.", |link| seconds(link.silent_ms)),
    ("link_rtt_seconds", "gauge", "The link's round trip.", |link| seconds(link.rtt_ms)),
    ("link_loss_out_ratio", "gauge", "Recent frames lost towards the peer.", |link| Some(link.loss_out)),
    ("link_loss_in_ratio", "gauge", "Recent frames lost from the peer.", |link| Some(link.loss_in)),
    ("link_sent_bytes_total", "counter", "Air bytes sent.", |link| Some(link.sent_bytes as f64)),
    ("link_received_bytes_total", "counter", "Air bytes received.", |link| Some(link.received_bytes as f64)),
];

const UNIT_METRICS: [Metric<Summary>; 4] = [
    ("unit_devices", "gauge", "Devices on the unit's roster.", |unit| Some(unit.devices as f64)),
    ("unit_present_devices", "gauge", "Devices of the unit that are in reach.", |unit| Some(unit.present as f64)),
    ("unit_age_seconds", "gauge", "The age of the unit's summary.", |unit| seconds(unit.age_ms)),
    ("unit_oldest_seconds", "gauge", "The longest that a member has gone unheard.", |unit| seconds(unit.oldest_ms)),
];

fn seconds(ms: Option<u64>) -> Option<f64> {
    Some(ms? as f64 / 1000.0)
}

pub async fn scrape(node: &Handle) -> Result<String, ApiError> {
    let status = node.call(Request::Status).await.map(body_of!(Status))?;
    let mut page = Page::default();
    page.status(&status);
    // A node that is catching up has no summary to give.
    if let Ok(summary) = node.call(Request::Summary(UnitQuery::default())).await.map(body_of!(Summary)) {
        page.table(&UNIT_METRICS, &[summary], |summary| vec![("unit", &summary.unit)]);
    }
    Ok(page.0)
}

type Labels<'a> = Vec<(&'static str, &'a str)>;

#[derive(Default)]
struct Page(String);

impl Page {
    fn status(&mut self, status: &Status) {
        self.head("info", "gauge", "Who this node is.");
        let who = [("node", status.node.as_str()), ("tier", &status.tier), ("version", env!("CARGO_PKG_VERSION"))];
        self.sample("info", &who, 1.0);
        self.head("ready", "gauge", "Whether the node has caught up.");
        self.sample("ready", &[], (status.state == NodeState::Ready).into());
        for (name, &count) in &status.counters {
            // Some are sizes, and the status does not say which.
            let metric = name.replace(|c: char| !c.is_ascii_alphanumeric(), "_");
            self.head(&metric, "untyped", &format!("{name} among the counters of /v1/status."));
            self.sample(&metric, &[], count as f64);
        }
        self.table(&LINK_METRICS, &status.links, |link| vec![("peer", &link.peer), ("role", &link.role)]);
    }

    fn table<T>(&mut self, metrics: &[Metric<T>], rows: &[T], labels: fn(&T) -> Labels) {
        for (name, kind, help, value) in metrics {
            self.head(name, kind, help);
            for (row, value) in rows.iter().filter_map(|row| Some((row, value(row)?))) {
                self.sample(name, &labels(row), value);
            }
        }
    }

    fn head(&mut self, name: &str, kind: &str, help: &str) {
        self.0 += &format!("# HELP echelon_{name} {help}\n# TYPE echelon_{name} {kind}\n");
    }

    fn sample(&mut self, name: &str, labels: &[(&str, &str)], value: f64) {
        let escape = |text: &str| text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        let labels: Vec<_> = labels.iter().map(|(key, text)| format!("{key}=\"{}\"", escape(text))).collect();
        let labels = if labels.is_empty() { String::new() } else { format!("{{{}}}", labels.join(",")) };
        self.0 += &format!("echelon_{name}{labels} {value}\n");
    }
}
