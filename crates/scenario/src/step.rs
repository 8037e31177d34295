//! A `[[step]]`: something that happens during the load.

use echelon_api::{CommandKind, EventClass, TEXT_BYTES_MAX};
use echelon_incident::{NodeId, Tier};
use echelon_radio::{LinkOverride, Voice};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use toml::{Table, Value};

use crate::file::{SECONDS, within};
use crate::nets::validate_fault;
use crate::plan::Plan;
use crate::{Micros, Nets, TreeStep, micros};

/// In place of a unit's name: one drawn at random.
pub const ANY: &str = "any";

#[derive(Debug, Clone, PartialEq)]
pub struct Step {
    /// From the start of the load.
    pub at_s: f64,
    pub every_s: f64,
    /// Repeats that would come after the load are left out.
    pub times: u32,
    pub nodes: Nodes,
    pub deed: Deed,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Nodes {
    Named(Vec<String>),
    Drawn(Draw),
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Draw {
    pub tier: Tier,
    #[serde(default = "one")]
    pub count: usize,
    /// Devices go by where they are at the time.
    pub under: Option<String>,
    /// The count is then drawn from each unit of this tier.
    pub in_each: Option<Tier>,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Deed {
    /// Without `for_s`, it lasts until the heal.
    Fault {
        fault: Fault,
        for_s: Option<f64>,
    },
    /// The step's nodes are those of both sides, and this many of them are on the first.
    Partition {
        first_side: usize,
        for_s: Option<f64>,
    },
    Bridge(BridgeStep),
    Command(CommandStep),
    Move(MoveStep),
    Burst(BurstStep),
    Duty(echelon_api::Duty),
    Say(SayStep),
    Answer(AnswerStep),
    Account(AccountStep),
    Clear(ClearStep),
    Replace(ReplaceStep),
    Tree(TreeStep),
}

impl Deed {
    /// If it is made on a leader's radio: the unit, and that radio.
    pub(crate) fn leader(&self) -> Option<(&String, &String)> {
        match self {
            Self::Command(step) => Some((&step.issuer, step.by.as_ref()?)),
            Self::Account(step) => step.by.as_ref().zip(step.leader.as_ref()),
            _ => None,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Fault {
    Cut {},
    CutUplink {
        #[serde(default)]
        direction: CutDirection,
    },
    /// The node is on this side, 0 or 1, of the scenario's partition of this number.
    #[serde(skip)]
    Side {
        partition: u32,
        side: usize,
    },
    Link(LinkOverride),
    /// The nets that the step's nodes head are on one channel.
    ShareChannel {},
    /// People talk on the net that the node heads.
    Busy(Voice),
    /// The radio stays where it stands, whichever crew it joins.
    Stay {},
    /// The radio hears neither its net's head nor the standby.
    Stray {},
    /// The node has a link to this relay or repeater, whatever lies between them.
    #[serde(skip)]
    Bridge {
        to: NodeId,
    },
    Kill {
        #[serde(default)]
        disk: DiskFate,
        #[serde(default = "minute")]
        old_by_s: f64,
    },
    Pause {},
    Clock {
        offset_s: i64,
    },
    DiskFull {},
    DiskUnreadable {
        /// Of the node's reads.
        #[serde(default = "half")]
        share: f64,
    },
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CutDirection {
    #[default]
    Both,
    Up,
    Down,
}

impl CutDirection {
    pub(crate) fn cuts_up(self) -> bool {
        self != Self::Down
    }

    pub(crate) fn cuts_down(self) -> bool {
        self != Self::Up
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskFate {
    #[default]
    Kept,
    Empty,
    Old,
    /// It is put away, and the node starts on the one that was last put away, or else on an empty one.
    Swapped,
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CommandStep {
    pub issuer: String,
    /// A device that leads the issuer, and gives the order from its own radio.
    pub by: Option<String>,
    pub kind: CommandKind,
    pub to: Option<String>,
    /// Whether all its nodes get one order, as a list.
    pub together: bool,
    /// The order is then for an area that has this share of its target's devices in it.
    pub area_share: Option<f64>,
    pub text_bytes: usize,
    pub expires_s: u32,
    pub cancel_after_s: Option<f64>,
    /// By default the issuer.
    pub cancel_by: Option<String>,
    /// Its route is changed then. A later cancellation is of the first replacement.
    pub replace_after_s: Option<f64>,
    /// How long a replacement stands, by default `expires_s`.
    pub replace_expires_s: Option<u32>,
    /// The units that each replace it, by default the issuer.
    pub replace_by: Vec<String>,
    /// Another unit on which its roll call is read, until that is whole with no one pending.
    pub watched_on: Option<String>,
    pub label: Option<String>,
}

impl Default for CommandStep {
    fn default() -> Self {
        Self {
            issuer: "ic".to_owned(),
            by: None,
            kind: CommandKind::Evacuate,
            to: None,
            together: false,
            area_share: None,
            text_bytes: TEXT_BYTES,
            expires_s: 3600,
            cancel_after_s: None,
            cancel_by: None,
            replace_after_s: None,
            replace_expires_s: None,
            replace_by: Vec::new(),
            watched_on: None,
            label: None,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BridgeStep {
    pub to: String,
    pub for_s: Option<f64>,
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MoveStep {
    pub to: String,
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BurstStep {
    pub class: EventClass,
    /// Without one, each critical event has one drawn at random.
    pub kind: Option<String>,
    /// For each device.
    pub count: u32,
    pub over_s: f64,
    pub text_bytes: usize,
    pub label: Option<String>,
}

impl Default for BurstStep {
    fn default() -> Self {
        Self { class: EventClass::Critical, kind: None, count: 1, over_s: 1.0, text_bytes: TEXT_BYTES, label: None }
    }
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClearStep {
    /// The most maydays that each node clears.
    #[serde(default = "one")]
    pub count: usize,
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SayStep {
    /// Each node sends a message to the unit of this tier that it is in.
    pub to: Tier,
}

/// Each device at or below the step's nodes answers the newest evacuation in its inbox.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnswerStep {
    pub reply: echelon_api::Answer,
    #[serde(default = "ten")]
    pub over_s: f64,
}

/// A unit accounts for each device at or below the step's nodes.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountStep {
    /// By default `ic`.
    pub by: Option<String>,
    /// A device that leads that unit, and gives the account from its own radio.
    pub leader: Option<String>,
    #[serde(default)]
    pub remove: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PartitionStep {
    sides: [Vec<String>; 2],
    for_s: Option<f64>,
}

/// Each device's radio breaks, and `ic` enrols another under its name.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplaceStep {
    /// If given, `ic` first revokes the radio, and the name has none for this long or until the load ends.
    pub revoked_for_s: Option<f64>,
}

/// The length of a text, unless a step gives another.
pub(crate) const TEXT_BYTES: usize = 40;

fn one() -> usize {
    1
}

fn half() -> f64 {
    0.5
}

fn ten() -> f64 {
    10.0
}

fn minute() -> f64 {
    60.0
}

pub(crate) fn parse<T: DeserializeOwned>(value: impl Into<Value>) -> Result<T, String> {
    value.into().try_into().map_err(|error: toml::de::Error| error.to_string().trim().replace('\n', " "))
}

pub(crate) fn take<T: DeserializeOwned>(keys: &mut Table, key: &str) -> Result<Option<T>, String> {
    keys.remove(key).map(|value| parse(value).map_err(|error| format!("{key}: {error}"))).transpose()
}

fn require<T: DeserializeOwned>(keys: &mut Table, key: &str) -> Result<T, String> {
    take(keys, key)?.ok_or_else(|| format!("it has no `{key}`; every step needs `at_s`, `do` and `nodes`"))
}

impl Step {
    /// Serde's flattened and internally tagged forms would lose the name of a bad key, so the shared keys are taken
    /// out first, and the rest go to the deed.
    pub(crate) fn from_keys(mut keys: Table) -> Result<Self, String> {
        let at_s = require(&mut keys, "at_s")?;
        let verb: String = require(&mut keys, "do")?;
        let (every_s, times) = match (take(&mut keys, "every_s")?, take(&mut keys, "times")?) {
            (Some(every_s), Some(times)) => (every_s, times),
            (None, None | Some(1)) => (0.0, 1),
            _ => return Err("`every_s` and `times` go together; give both or neither".to_owned()),
        };
        if verb == "partition" {
            let PartitionStep { sides: [first, second], for_s } = parse(keys)?;
            let deed = Deed::Partition { first_side: first.len(), for_s };
            return Ok(Self { at_s, every_s, times, nodes: Nodes::Named([first, second].concat()), deed });
        }
        let nodes = match require(&mut keys, "nodes")? {
            Value::String(name) => Ok(Nodes::Named(vec![name])),
            Value::Table(draw) => parse(draw).map(Nodes::Drawn),
            names => parse(names).map(Nodes::Named),
        };
        let nodes = nodes
            .map_err(|error| format!("nodes: {error}; give a name, a list, or {{ tier, count, under, in_each }}"))?;
        let deed = match verb.as_str() {
            "bridge" => Deed::Bridge(parse(keys)?),
            "command" => Deed::Command(parse(keys)?),
            "move" => Deed::Move(parse(keys)?),
            "burst" => Deed::Burst(parse(keys)?),
            "duty" => Deed::Duty(parse(keys)?),
            "say" => Deed::Say(parse(keys)?),
            "answer" => Deed::Answer(parse(keys)?),
            "account" => Deed::Account(parse(keys)?),
            "clear" => Deed::Clear(parse(keys)?),
            "replace" => Deed::Replace(parse(keys)?),
            "add_unit" | "move_unit" | "replace_relay" | "retire" => Deed::Tree(TreeStep::from_keys(verb, keys)?),
            "cut" | "cut_uplink" | "link" | "share_channel" | "busy" | "stay" | "stray" | "kill" | "pause"
            | "clock" | "disk_full" | "disk_unreadable" => {
                let for_s = take(&mut keys, "for_s")?;
                Deed::Fault { fault: parse(Table::from_iter([(verb, keys.into())]))?, for_s }
            }
            _ => {
                return Err(format!(
                    "do = {verb:?} is unknown; give cut, cut_uplink, partition, link, share_channel, busy, stay, stray, bridge, kill, pause, clock, \
                     disk_full, disk_unreadable, command, move, burst, duty, say, answer, account, clear, replace, add_unit, move_unit, replace_relay or retire"
                ));
            }
        };
        Ok(Self { at_s, every_s, times, nodes, deed })
    }

    pub(crate) fn is_partition(&self) -> bool {
        matches!(self.deed, Deed::Partition { .. })
    }

    pub fn fault(&self) -> Option<Fault> {
        if let Deed::Fault { fault, .. } = self.deed { Some(fault) } else { None }
    }

    /// From the start of the load.
    pub(crate) fn round_at(&self, round: u32) -> Micros {
        micros(self.at_s + self.every_s * f64::from(round))
    }

    /// Each round that falls within the load, with its time.
    pub(crate) fn rounds(&self, duration: Micros) -> impl Iterator<Item = (u32, Micros)> + '_ {
        (0..self.times).map(|round| (round, self.round_at(round))).take_while(move |&(_, at)| at <= duration)
    }

    pub(crate) fn validate_times(&self, duration_s: f64) -> Result<(), String> {
        within("at_s", self.at_s, 0.0..=duration_s).map_err(|error| error + ", which is duration_s")?;
        within("every_s", self.every_s, SECONDS)?;
        within("times", self.times.into(), 1.0..=1e6)
    }

    /// A name will do if it does so in the step's last round.
    pub(crate) fn validate(&self, plan: &Plan, nets: Option<&Nets>, duration_s: f64) -> Result<(), String> {
        let names = Names { plan, at: self.rounds(micros(duration_s)).last().map_or(0, |(_, at)| at) };
        let tiers = self.nodes.tiers(names, matches!(self.deed, Deed::Clear(_)))?;
        self.validate_repeaters(names)?;
        match &self.deed {
            Deed::Bridge(bridge) => bridge.validate(names, nets, &tiers),
            Deed::Fault { fault, for_s } => {
                for_s.iter().try_for_each(|&for_s| within("for_s", for_s, SECONDS))?;
                tiers.iter().try_for_each(|&tier| validate_fault(nets, fault, tier))?;
                fault.validate(&tiers)
            }
            &Deed::Partition { first_side, for_s } => {
                for_s.iter().try_for_each(|&for_s| within("for_s", for_s, SECONDS))?;
                self.nodes.validate_sides(first_side)
            }
            Deed::Command(command) => command.validate(names),
            Deed::Move(MoveStep { to }) => only_devices(&tiers, "move").and_then(|()| validate_crew(names, to)),
            Deed::Burst(burst) => burst.validate(),
            Deed::Duty(_) => only_devices(&tiers, "go on or off shift"),
            Deed::Say(SayStep { to }) => match tiers.iter().find(|&tier| tier <= to) {
                Some(tier) => Err(format!("nodes has one of tier {}, so `to` must be a higher tier", tier.name())),
                None => Ok(()),
            },
            Deed::Answer(answer) => within("over_s", answer.over_s, SECONDS),
            Deed::Account(AccountStep { by, leader, .. }) => match (by, leader) {
                (Some(by), _) if names.refuse_repeater("by", by).and(names.tier("by", by))? == Tier::Device => {
                    Err(format!("by {by} is a device; give a unit"))
                }
                (None, Some(leader)) => Err(format!("give `by`, the unit that {leader} leads")),
                (_, Some(leader)) if names.tier("leader", leader)? != Tier::Device => {
                    Err(format!("leader {leader} is a unit; name the leader's radio"))
                }
                _ => Ok(()),
            },
            // Making the plan has tried each change.
            Deed::Clear(_) | Deed::Tree(_) => Ok(()),
            Deed::Replace(ReplaceStep { revoked_for_s }) => {
                revoked_for_s.iter().try_for_each(|&for_s| within("revoked_for_s", for_s, SECONDS))?;
                only_devices(&tiers, "are replaced")
            }
        }
    }
}

impl Step {
    /// A repeater has no members, no uplink and no clients.
    fn validate_repeaters(&self, names: Names) -> Result<(), String> {
        let Nodes::Named(all) = &self.nodes else { return Ok(()) };
        let may_name_one = match self.deed {
            Deed::Fault { fault, .. } => !matches!(fault, Fault::CutUplink { .. } | Fault::Link(_)),
            _ => matches!(self.deed, Deed::Partition { .. } | Deed::Bridge(_)),
        };
        all.iter().filter(|_| !may_name_one).try_for_each(|name| names.refuse_repeater("nodes", name))
    }
}

impl BridgeStep {
    fn validate(&self, names: Names, nets: Option<&Nets>, tiers: &[Tier]) -> Result<(), String> {
        let Self { to, for_s } = self;
        for_s.iter().try_for_each(|&for_s| within("for_s", for_s, SECONDS))?;
        let is_on_net = tiers.contains(&Tier::Device) && nets.is_some_and(|nets| nets.carries(Tier::Device));
        if names.tier("to", to)? == Tier::Device {
            Err(format!("to: {to} is a device; give a relay or a repeater"))
        } else if is_on_net && !names.is_repeater(to) {
            Err(format!("to: {to} is no repeater, and only a repeater's radio can join the net of these devices"))
        } else {
            Ok(())
        }
    }
}

impl Nodes {
    fn validate_sides(&self, first_side: usize) -> Result<(), String> {
        let Self::Named(names) = self else { return Err("sides must name their nodes".to_owned()) };
        match names.split_at_checked(first_side) {
            None | Some(([], _) | (_, [])) => Err("sides must be two lists, each with a name in it".to_owned()),
            Some((first, second)) => match first.iter().find(|name| second.contains(name)) {
                Some(name) => Err(format!("sides has {name} in both lists; give it one side, or none")),
                None => Ok(()),
            },
        }
    }

    /// Checks the names, and gives the tiers of the nodes that may be chosen.
    fn tiers(&self, names: Names, may_be_stolen: bool) -> Result<Vec<Tier>, String> {
        match self {
            Self::Named(all) if may_be_stolen => all.iter().map(|name| names.tier_of_writer("nodes", name)).collect(),
            Self::Named(all) => all.iter().map(|name| names.tier("nodes", name)).collect(),
            Self::Drawn(Draw { tier, under: Some(under), .. }) if names.tier("under", under)? > *tier => {
                Err(format!("there is no {} under {under}; give a lower tier or a higher unit", tier.name()))
            }
            Self::Drawn(Draw { tier, in_each: Some(each), .. }) if each >= tier => {
                Err(format!("in_each must be a tier above {}", tier.name()))
            }
            Self::Drawn(draw) => Ok(vec![draw.tier]),
        }
    }
}

impl Fault {
    fn validate(&self, tiers: &[Tier]) -> Result<(), String> {
        match *self {
            Self::CutUplink { .. } | Self::Link(_) if tiers.contains(&Tier::Ic) => {
                Err("nodes has ic, which has no uplink; name the divisions instead".to_owned())
            }
            Self::Link(changes) => changes.validate().map_err(|error| error.0),
            Self::Busy(voice) => voice.validate().map_err(|error| error.0),
            Self::Kill { old_by_s, .. } => within("old_by_s", old_by_s, SECONDS),
            Self::Stray {} => only_devices(tiers, "stray"),
            Self::Stay {} => only_devices(tiers, "stay"),
            Self::DiskUnreadable { share } => within("share", share, 0.0..=1.0),
            Self::Clock { offset_s } => within("offset_s", offset_s as f64, -1e10..=1e10),
            Self::Cut {}
            | Self::CutUplink { .. }
            | Self::Side { .. }
            | Self::Bridge { .. }
            | Self::ShareChannel {}
            | Self::Pause {}
            | Self::DiskFull {} => Ok(()),
        }
    }
}

impl BurstStep {
    fn validate(&self) -> Result<(), String> {
        if self.kind.is_some() && self.class != EventClass::Critical {
            return Err("`kind` is only for class = \"critical\"".to_owned());
        }
        within("count", self.count.into(), 0.0..=1e6)?;
        within("over_s", self.over_s, SECONDS)?;
        validate_text_bytes(self.text_bytes)
    }
}

impl CommandStep {
    fn validate(&self, names: Names) -> Result<(), String> {
        if names.tier_of_writer("issuer", &self.issuer)? == Tier::Device {
            return Err(format!("issuer {} is a device; only units issue commands", self.issuer));
        }
        match (self.kind == CommandKind::Reassign, &self.to) {
            (true, Some(to)) => validate_crew(names, to)?,
            (true, None) => return Err(format!("a reassign needs `to`: a crew, or {ANY:?}")),
            (false, Some(_)) => return Err("`to` is only for kind = \"reassign\"".to_owned()),
            (false, None) => {}
        }
        if [self.together, self.area_share.is_some(), self.to.is_some()].into_iter().filter(|&it| it).count() > 1 {
            return Err("`together`, `area_share` and kind = \"reassign\" each rule out the others".to_owned());
        }
        self.area_share.iter().try_for_each(|&share| within("area_share", share, 0.0..=1.0))?;
        self.cancel_after_s.iter().try_for_each(|&after_s| within("cancel_after_s", after_s, SECONDS))?;
        let later = Names { at: names.at + self.cancel_after_s.map_or(0, micros), ..names };
        match &self.cancel_by {
            Some(_) if self.cancel_after_s.is_none() => return Err("`cancel_by` needs `cancel_after_s`".to_owned()),
            Some(unit) if later.tier_of_writer("cancel_by", unit)? == Tier::Device => {
                return Err(format!("cancel_by {unit} is a device; only units cancel commands"));
            }
            _ => {}
        }
        if let Some(leader) = &self.by {
            if names.tier("by", leader)? != Tier::Device {
                return Err(format!("by {leader} is a unit; name the radio of the issuer's leader"));
            } else if self.kind == CommandKind::Reassign {
                return Err("a leader gives no reassign; leave out `by`".to_owned());
            }
        }
        match self.replace_after_s {
            Some(_) if self.kind != CommandKind::Evacuate => {
                return Err("`replace_after_s` is only for kind = \"evacuate\"".to_owned());
            }
            Some(after_s) => within("replace_after_s", after_s, SECONDS)?,
            None if self.replace_expires_s.is_some() => {
                return Err("`replace_expires_s` needs `replace_after_s`".to_owned());
            }
            None if !self.replace_by.is_empty() => return Err("`replace_by` needs `replace_after_s`".to_owned()),
            None => {}
        }
        for unit in &self.replace_by {
            let later = Names { at: names.at + self.replace_after_s.map_or(0, micros), ..names };
            if later.tier_of_writer("replace_by", unit)? == Tier::Device {
                return Err(format!("replace_by {unit} is a device; only units replace commands"));
            }
        }
        if let Some(unit) = &self.watched_on
            && names.refuse_repeater("watched_on", unit).and(names.tier("watched_on", unit))? == Tier::Device
        {
            return Err(format!("watched_on {unit} is a device; only units have roll calls"));
        }
        if self.label.as_deref() == Some("all") {
            return Err("label \"all\" is the report's name for every command; choose another".to_owned());
        }
        within("expires_s", self.expires_s.into(), 1.0..=*SECONDS.end())?;

        validate_text_bytes(self.text_bytes)
    }
}

/// The names that there are at one time of the load.
#[derive(Clone, Copy)]
struct Names<'a> {
    plan: &'a Plan,
    at: Micros,
}

impl Names<'_> {
    fn tier(self, key: &str, name: &str) -> Result<Tier, String> {
        Ok(self.plan.chart.tier(self.plan.find(key, name, self.at)?))
    }

    fn tier_of_writer(self, key: &str, name: &str) -> Result<Tier, String> {
        self.refuse_repeater(key, name)?;
        Ok(self.plan.chart.tier(self.plan.find_writer(key, name, self.at)?))
    }

    fn is_repeater(self, name: &str) -> bool {
        self.plan.chart.find(name).is_some_and(|node| self.plan.chart.is_repeater(node))
    }

    fn refuse_repeater(self, key: &str, name: &str) -> Result<(), String> {
        match self.is_repeater(name) {
            true => Err(format!(
                "{key}: {name} is a repeater, which can only be bridged, cut off or given a fault of its machine"
            )),
            false => Ok(()),
        }
    }
}

fn only_devices(tiers: &[Tier], deed: &str) -> Result<(), String> {
    match tiers.iter().find(|&&tier| tier != Tier::Device) {
        Some(tier) => Err(format!("nodes has one of tier {}; only devices {deed}", tier.name())),
        None => Ok(()),
    }
}

fn validate_crew(names: Names, to: &str) -> Result<(), String> {
    if to == ANY || names.tier("to", to)? == Tier::Crew {
        return Ok(());
    }
    Err(format!("to: {to} is not a crew; give one such as d1-s1-c1, or {ANY:?}"))
}

fn validate_text_bytes(text_bytes: usize) -> Result<(), String> {
    within("text_bytes", text_bytes as f64, 0.0..=TEXT_BYTES_MAX as f64)
}
