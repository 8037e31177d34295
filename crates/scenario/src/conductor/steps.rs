//! Plays the scenario's steps.

use std::collections::BTreeMap;

use echelon_api::{NewCommand, Request};
use echelon_checker::chart::{Chart, TOP, TreeChange};
use echelon_checker::history::STOLEN_SUFFIX;
use echelon_incident::{NodeId, Tier, Topology};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::disks::Snapshot;
use super::routes::RouteChange;
use super::writes::{Desk, Write};
use super::{Conductor, Task};
use crate::load::Wish;
use crate::step::TEXT_BYTES;
use crate::{
    ANY, BurstStep, CommandStep, Deed, DiskFate, Fault, Generator, Micros, Nodes, Step, TreeVerb, generator, micros,
};

pub(super) struct Script {
    pub(super) seed: u64,
    pub(super) duration: Micros,
    pub(super) quiet_min: Micros,
    /// Set if other hosts play the script too.
    pub(super) fixed_quiet: Option<Micros>,
    /// Each has its own random numbers, so that adding a step changes no other's.
    pub(super) steps: Vec<(Step, Generator)>,
    /// The changes to the tree, by step and round.
    pub(super) changes: BTreeMap<(usize, u32), Vec<TreeChange>>,
    /// It gives the code of an added unit's id.
    pub(super) founding: Topology,
    pub(super) changes_tree: bool,
    pub(super) has_messages: bool,
    /// Whether any step answers or accounts, so that who is safe has to be watched.
    pub(super) has_answers: bool,
    pub(super) polls_telemetry: bool,
}

/// One round of a step, with its nodes drawn.
pub(super) struct Round {
    step: usize,
    number: u32,
    nodes: Vec<(NodeId, Option<Snapshot>)>,
}

/// The next event of one device's burst.
pub(super) struct Burst {
    step: usize,
    device: NodeId,
    began: Micros,
    sent: u32,
}

impl Step {
    /// How long before a kill its nodes' disks are copied, if they are.
    fn snapshot_lead(&self) -> Option<Micros> {
        match self.deed {
            Deed::Fault { fault: Fault::Kill { disk: DiskFate::Old, old_by_s }, .. } => Some(micros(old_by_s)),
            _ => None,
        }
    }
}

fn find(tree: &Chart, name: &str) -> NodeId {
    tree.find(name.strip_suffix(STOLEN_SUFFIX).unwrap_or(name)).expect("the scenario's names were validated")
}

fn desk(tree: &Chart, name: &str) -> Desk {
    Desk { node: find(tree, name), is_stolen: name.ends_with(STOLEN_SUFFIX), by: None }
}

impl Conductor {
    pub(super) fn script(&mut self) -> &mut Script {
        self.script.as_mut().expect("only a scenario has steps")
    }

    /// Lends out a step and its random numbers beside the conductor.
    fn with_step(&mut self, index: usize, work: impl FnOnce(&mut Self, &Step, &mut Generator)) {
        let (step, mut rng) = self.script().steps[index].clone();
        work(self, &step, &mut rng);
        self.script().steps[index].1 = rng;
    }

    pub(super) fn begin_steps(&mut self) {
        (0..self.script().steps.len()).for_each(|step| self.schedule_draw(step, 0));
    }

    /// A disk has to be copied before its node is killed, so those nodes are drawn early.
    fn schedule_draw(&mut self, index: usize, round: u32) {
        let script = self.script();
        let (step, _) = &script.steps[index];
        if round < step.times && step.round_at(round) <= script.duration {
            let at = step.round_at(round).saturating_sub(step.snapshot_lead().unwrap_or(0));
            self.schedule(self.stage_began + at, Task::Draw { step: index, round });
        }
    }

    pub(super) fn draw(&mut self, index: usize, round: u32) {
        self.with_step(index, |this, step, rng| {
            // Each host draws a burst's events for its own devices alone, which would put the hosts out of step.
            if !this.share().is_whole() {
                *rng = generator(this.script().seed, "round", (index as u64) << 32 | u64::from(round));
            }
            let nodes = this.choose(step, rng).into_iter();
            let nodes = nodes
                .map(|node| (node, step.snapshot_lead().filter(|_| this.is_there(node)).map(|_| this.snapshot(node))))
                .collect();
            this.schedule(
                this.stage_began + step.round_at(round),
                Task::Play(Round { step: index, number: round, nodes }),
            );
        });
        self.schedule_draw(index, round + 1);
    }

    fn choose(&self, step: &Step, rng: &mut Generator) -> Vec<NodeId> {
        let draw = match &step.nodes {
            // The plan has drawn these.
            _ if matches!(step.deed, Deed::Tree(_)) => return Vec::new(),
            Nodes::Named(names) => return names.iter().map(|name| find(self.tree(), name)).collect(),
            Nodes::Drawn(draw) => draw,
        };
        let under = match (&draw.under, &step.deed) {
            (Some(name), _) | (None, Deed::Command(CommandStep { issuer: name, .. })) => find(self.tree(), name),
            (None, _) => TOP,
        };
        let ground = self.graph.planned();
        let units = draw.in_each.filter(|&tier| tier > self.tree().tier(under)).map(|tier| ground.below(under, tier));
        let drawn = |unit| Vec::from_iter(ground.below(unit, draw.tier).choose_multiple(rng, draw.count).copied());
        units.unwrap_or(vec![under]).into_iter().flat_map(drawn).collect()
    }

    pub(super) fn play(&mut self, due: Micros, round: Round) {
        let nodes = round.nodes.iter().map(|&(node, _)| node);
        self.with_step(round.step, |this, step, rng| match &step.deed {
            &Deed::Fault { fault, for_s } => {
                this.begin_fault(fault, &round.nodes, for_s.map(|s| due + micros(s)));
            }
            Deed::Bridge(bridge) => {
                let to = find(this.tree(), &bridge.to);
                this.begin_fault(Fault::Bridge { to }, &round.nodes, bridge.for_s.map(|s| due + micros(s)));
            }
            &Deed::Partition { first_side, for_s } => {
                let earlier = this.script().steps[..round.step].iter().filter(|(step, _)| step.is_partition());
                let (partition, (first, second)) = (earlier.count() as u32, round.nodes.split_at(first_side));
                for (side, nodes) in [first, second].into_iter().enumerate() {
                    this.begin_fault(Fault::Side { partition, side }, nodes, for_s.map(|s| due + micros(s)));
                }
            }
            Deed::Clear(clear) => match &step.nodes {
                Nodes::Named(names) => names.iter().for_each(|name| this.clear(desk(this.tree(), name), clear.count)),
                Nodes::Drawn(_) => nodes.for_each(|node| this.clear(node.into(), clear.count)),
            },
            Deed::Tree(step) => {
                let changes =
                    this.script().changes.remove(&(round.step, round.number)).expect("each round was planned");
                let post = find(this.tree(), &step.issuer);
                for change in changes {
                    if step.verb == (TreeVerb::Retire { gone: true }) {
                        this.write_offs.insert((post, find(this.tree(), change.unit())));
                    }
                    this.change_tree(post, change);
                }
            }
            Deed::Replace(step) => nodes.for_each(|device| this.replace(due, device, step.revoked_for_s.map(micros))),
            Deed::Command(command) if command.together => this.command(due, command, &Vec::from_iter(nodes), rng),
            Deed::Command(command) => nodes.for_each(|target| this.command(due, command, &[target], rng)),
            Deed::Move(step) => nodes.for_each(|device| {
                let crew = this.destination(&step.to, TOP, device, rng);
                this.graph.plan_move(device, crew);
                this.grant(due, device, Wish::Move { crew }, None);
            }),
            Deed::Say(step) => nodes.for_each(|sender| {
                let words = this.traffic().command_text(rng, TEXT_BYTES);
                this.say(due, sender, step.to, format!("{}.{}: {words}", round.step + 1, round.number + 1));
            }),
            Deed::Answer(step) => this.begin_answers(due, step, nodes, rng),
            Deed::Account(step) => {
                let unit = step.by.as_ref().map_or(TOP, |unit| find(this.tree(), unit));
                let by = step.leader.as_ref().map(|leader| find(this.tree(), leader));
                this.account(due, Desk { by, ..unit.into() }, step.remove, nodes);
            }
            Deed::Duty(duty) => nodes.for_each(|device| this.grant(due, device, Wish::SetDuty(*duty), None)),
            Deed::Burst(step) => {
                let mut devices: Vec<_> = nodes.flat_map(|node| this.whereabouts().below(node, Tier::Device)).collect();
                devices.retain(|&device| this.share().has(device));
                devices.sort_unstable();
                devices.dedup();
                for device in devices {
                    this.schedule_burst(step, Burst { step: round.step, device, began: due, sent: 0 }, rng);
                }
            }
        });
    }

    fn command(&mut self, due: Micros, step: &CommandStep, targets: &[NodeId], rng: &mut Generator) {
        let Some(&target) = targets.first() else { return };
        let issuer =
            Desk { by: step.by.as_ref().map(|leader| find(self.tree(), leader)), ..desk(self.tree(), &step.issuer) };
        let text = self.traffic().command_text(rng, step.text_bytes);
        let to = step.to.as_ref().map(|to| self.destination(to, issuer.node, target, rng));
        if let Some(crew) = to {
            self.graph.plan_move(target, crew);
        }
        let mut command = NewCommand {
            to: to.map(|crew| self.name(crew)),
            expires_s: Some(step.expires_s),
            ..NewCommand::new(step.kind, "", text)
        };
        let name = |&node: &NodeId| self.name(self.tree().scope(node));
        match step.together {
            true => command.targets = targets.iter().map(name).collect(),
            false => command.target = name(&target),
        }
        if let Some(share) = step.area_share {
            let devices = self.whereabouts().below(self.tree().scope(target), Tier::Device);
            command.area = Some(self.traffic().area_around(rng, &devices, share));
        }
        let by = step.cancel_by.as_ref().map_or(issuer, |unit| desk(self.tree(), unit));
        let mut cancel = step.cancel_after_s.map(|after_s| (due + micros(after_s), by));
        let mut changes = Vec::new();
        if let Some(at) = step.replace_after_s.map(|after_s| due + micros(after_s)) {
            let units = Vec::from_iter(step.replace_by.iter().map(|unit| desk(self.tree(), unit)));
            for by in units.iter().copied().chain(units.is_empty().then_some(issuer)) {
                let text = self.traffic().command_text(rng, step.text_bytes);
                let expires_s = step.replace_expires_s.unwrap_or(step.expires_s);
                changes.push(RouteChange::new(at, by, text, expires_s, step.label.as_deref()));
            }
            let first = &mut changes[0];
            let later = cancel.take_if(|(cancel_at, _)| *cancel_at > at);
            first.cancel = later.map(|(at, by)| (at, if step.cancel_by.is_some() { by } else { first.by }));
        }
        let watched_on = step.watched_on.as_ref().map(|unit| find(self.tree(), unit));
        self.write(
            due,
            issuer,
            Request::Issue { command, key: None },
            step.label.clone(),
            Write::Issue { cancel, changes, watched_on, is_stolen: issuer.is_stolen },
        );
    }

    /// The crew named, or one drawn from `under`: another than the mover's own, if there is one.
    fn destination(&self, to: &str, under: NodeId, mover: NodeId, rng: &mut Generator) -> NodeId {
        if to != ANY {
            return find(self.tree(), to);
        }
        let own = self.graph.planned().unit(mover);
        let others: Vec<_> = self.tree().below(under, Tier::Crew).into_iter().filter(|&crew| crew != own).collect();
        others.choose(rng).copied().unwrap_or(own)
    }

    /// Each event comes at a random moment of its own share of the burst's span.
    fn schedule_burst(&mut self, step: &BurstStep, burst: Burst, rng: &mut Generator) {
        if burst.sent < step.count {
            let share = (f64::from(burst.sent) + rng.random::<f64>()) / f64::from(step.count);
            self.schedule(burst.began + micros(step.over_s * share), Task::Burst(burst));
        }
    }

    pub(super) fn burst(&mut self, due: Micros, burst: Burst) {
        self.with_step(burst.step, |this, step, rng| {
            let Deed::Burst(step) = &step.deed else { unreachable!("only a burst step makes bursts") };
            let at = due - this.stage_began;
            let mut event = this.traffic().event(rng, burst.device, at, step.class, step.text_bytes);
            event.kind = step.kind.clone().or(event.kind);
            this.grant(due, burst.device, Wish::Emit(event), step.label.clone());
            this.schedule_burst(step, Burst { sent: burst.sent + 1, ..burst }, rng);
        });
    }
}
