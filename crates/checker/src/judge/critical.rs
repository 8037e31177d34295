//! That critical events reached the post in charge in time and ended up at every ancestor, and how long they took.

use std::collections::BTreeMap;
use std::sync::Arc;

use echelon_api::EventClass;
use echelon_incident::NodeId;

use super::{Passage, passage, wait_via, when};
use crate::chart::TOP;
use crate::facts::Fate;
use crate::facts::events::{Log, Sample};
use crate::facts::shown::EventKey;
use crate::findings::{Breach, Findings};
use crate::history::Micros;
use crate::report::{Promise, Report};
use crate::spans::{NEVER, Spans};
use crate::time::Secs;
use crate::truth::Truth;
use crate::truth::latest::is_durable;
use crate::truth::turns::Flow;
use crate::waits::Waits;

struct Critical<'a> {
    truth: &'a Truth<'a>,
    device: NodeId,
    log: &'a Log,
    number: u64,
    sample: Sample,
    flow: Flow,
    /// Who showed it, and when.
    sightings: &'a [(NodeId, Micros)],
    key: EventKey,
}

pub fn judge(truth: &Truth, findings: &mut Findings, report: &mut Report) {
    let [mut direct, mut late, mut via]: [Waits; 3] = Default::default();
    let mut labelled: BTreeMap<&str, Waits> = BTreeMap::new();
    for device in truth.devices() {
        let emissions = truth.facts.events.of(device);
        for (place, log) in emissions.logs.iter().enumerate().filter(|(_, log)| log.class == EventClass::Critical) {
            for (number, index) in log.numbered() {
                let sightings = truth.facts.shown.critical.get(&(device, place, number)).map_or(&[][..], Vec::as_slice);
                let (sample, key) = (emissions.sample(index), (device, place, number));
                let detail = &emissions.details[&index];
                let flow = Flow::of(device, detail.is_mayday());
                let event = Critical { truth, device, log, number, sample, flow, sightings, key };
                truth.tree.posts().for_each(|post| event.judge_arrival(post, findings));
                event.judge_holders(findings);

                let path = truth.while_in_charge(|post| event.path(post));
                let (seen, until) = (truth.seen_in_command(key), event.lost().min(truth.facts.now));
                if detail.is_mayday()
                    && let Some(reached) =
                        truth.first_reached_via(device, truth.post_in_charge(sample.sent), &path, detail.due)
                {
                    wait_via(reached, seen, until).into_iter().for_each(|wait| via.push(wait));
                }
                match passage(&path, detail.due, seen, until) {
                    Passage::Direct(wait) => {
                        direct.push(wait);
                        detail.label.iter().for_each(|label| labelled.entry(label).or_default().push(wait));
                    }
                    Passage::Late { wait, .. } => late.push(wait),
                    Passage::Unmeasured => {}
                }
            }
        }
    }
    (report.critical_ms, report.rejoin.critical_ms) = (direct.spread(), late.spread());
    report.via_mayday_ms = via.spread();
    report.labelled_critical_ms =
        labelled.into_iter().map(|(label, waits)| (label.to_owned(), waits.spread())).collect();
}

impl Critical<'_> {
    fn describe(&self) -> String {
        let (number, log, device, sent) =
            (self.number, &self.log.name, self.truth.name(self.device), Secs(self.sample.sent));
        format!("critical event {number} of {device}'s log {log}, sent at {sent},")
    }

    /// Mates carry only maydays.
    fn path(&self, post: NodeId) -> Arc<Spans> {
        match self.flow {
            Flow::Maydays(_) => self.truth.urgent_path(self.device, post),
            _ => self.truth.path(self.device, post),
        }
    }

    fn lost(&self) -> Micros {
        let faults = self.truth.facts.faults.of(self.device);
        faults.lost_at(faults.over_by(self.sample.sent, self.sample.done()))
    }

    /// The deputy is owed only what is sent while it is in charge.
    fn judge_arrival(&self, post: NodeId, findings: &mut Findings) {
        let (truth, seen) = (self.truth, self.truth.facts.shown.seen_at(post, self.key));
        let path = match post {
            TOP => Spans::clone(&self.path(TOP)),
            _ if post == truth.post_in_charge(self.sample.sent) => {
                self.path(post).and(&truth.facts.faults.of(TOP).dead)
            }
            _ => return,
        };
        let able = path.minus(&truth.facts.faults.of(post).disk_full);
        let windows = able.within(self.sample.done(), self.lost());
        if let Some(deadline) = truth.event_deadline(&windows, self.flow, self.device, post) {
            let breach = Breach::unsettled_if(seen == NEVER && self.lost() == NEVER && post == TOP);
            findings.check_as(breach, Promise::Critical, seen <= deadline, || {
                format!(
                    "{} was due at {} by {}, and came {}",
                    self.describe(),
                    truth.name(post),
                    Secs(deadline),
                    when(seen)
                )
            });
        }
    }

    fn judge_holders(&self, findings: &mut Findings) {
        let Self { truth, device, log, number, sample, .. } = *self;
        let faults = &truth.facts.faults;
        // A node that gave no events at the check is reported once, elsewhere.
        let holds =
            |node| log.ends_with(node, number) || !truth.facts.shown.read_out.contains(&(node, EventClass::Critical));
        let durable = is_durable(&sample, faults.of(device));
        if durable {
            findings
                .check(Promise::Saved, holds(device), || format!("{} is gone from its own device", self.describe()));
        } else if !self.sightings.iter().any(|&(node, at)| faults.of(node).keeps(at)) {
            return;
        }
        let eras = truth.facts.tree.eras().filter(|&(_, end, _)| end > sample.sent);
        let crews = || truth.placements.of(device).crews_within(sample.sent, NEVER);
        let mut chains: Vec<Vec<_>> =
            eras.flat_map(|(.., tree)| crews().map(|crew| tree.lineage(crew).collect())).collect();
        // No one watches a retired unit for the saving of its move, which is then in none of those trees.
        for chain in chains.clone() {
            for (tier, &unit) in chain.iter().enumerate().filter(|&(_, &unit)| !truth.tree.exists(unit)) {
                let unseen = truth.chains().transfers(unit).iter().filter(|moved| moved.saved == NEVER);
                chains.extend(
                    unseen.map(|moved| chain[..=tier].iter().copied().chain(truth.tree.lineage(moved.to)).collect()),
                );
            }
        }
        chains.sort_unstable();
        chains.dedup();
        // Nothing brings it back to a unit that lost its disk after the device had left.
        let excused =
            |unit| !truth.placements.ends_in(device, unit) && faults.of(unit).lost_disk_within(sample.sent, NEVER);
        let lacks = |&unit: &NodeId| !holds(unit) && !excused(unit);
        let promise = if durable || sample.fate != Fate::Saved { Promise::Critical } else { Promise::CaughtUp };
        findings.check_settled(promise, chains.iter().any(|chain| !chain.iter().any(lacks)), || {
            let names = |chain: &Vec<NodeId>| {
                chain.iter().copied().filter(lacks).map(|unit| truth.name(unit)).collect::<Vec<_>>().join(", ")
            };
            let chains: Vec<_> = chains.iter().map(names).collect();
            format!(
                "{} is missing at the check from {}",
                self.describe(),
                chains.join("; and by another of its crews, from ")
            )
        });
    }
}
