//! The `echelon` command.

mod doubts;
mod heap;
mod init;
mod logging;
mod nets;
mod node;
mod output;
mod parse;
mod roster_file;
mod session;
mod tak;
mod verbs;

use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::LazyLock;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};

use crate::session::NamedNode;
use crate::verbs::{device, enrol, events, maydays, orders, picture, record, units};

macro_rules! examples {
    ($($line:literal),*) => { concat!("Examples:", $("\n  echelon ", $line),*) };
}

/// The program with the test bench starts a whole incident at once. The build for radios starts one node.
const HAS_TEST_BENCH: bool = cfg!(feature = "test-bench");

/// Only programs with the same wire format can link.
static VERSION: LazyLock<String> = LazyLock::new(|| {
    let (release, commit) = (env!("CARGO_PKG_VERSION"), env!("ECHELON_COMMIT"));
    format!("{release} (commit {commit}, wire format {})", echelon_daemon::WIRE_VERSION)
});

macro_rules! first_examples {
    ($start:literal) => {
        examples!($start, "order evacuate ic \"Leave by the south road\" --wait", "inbox --node d1-s1-c1-u1")
    };
}

#[derive(Parser)]
#[command(name = "echelon", version = VERSION.as_str(), about)]
#[command(after_help = if HAS_TEST_BENCH { first_examples!("up") } else { first_examples!("node incident/nodes/ic") })]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

// Only the chosen verb's options are built, as all would take longer than a small read does.
#[derive(Subcommand)]
#[command(defer = true)]
enum Command {
    /// Start a whole incident on this machine, behind emulated radios, until Ctrl-C
    #[command(after_help = examples!("up", "up small --shape 1x1x2x3 --no-traffic"))]
    #[cfg(feature = "test-bench")]
    Up {
        #[command(flatten)]
        args: echelon_drill::UpArgs,
        #[command(flatten)]
        nets: nets::NetArgs,
    },
    /// Make an incident: its keys, and a folder to copy to each node
    #[command(after_help = examples!(
        "init incident --shape 2x2x5x10",
        "init incident --roster check-in.csv",
        "init ridge --shape 1x4x5x10 --kbps 9.6 --duplex half --reading smoke_ppm=1:highest --capability dozer"
    ))]
    Init(init::InitArgs),
    /// Run one node
    #[command(after_help = examples!(
        "node incident/nodes/ic",
        "node d1-s1 --listen 0.0.0.0:17000 --peer d1=192.0.2.7:17000"
    ))]
    Node(node::NodeArgs),
    /// Print the link that opens a node's web console. It holds the node's token, so keep it private
    #[command(after_help = examples!("console", "console d1-s1-c1-u1", "console d1-s1-c1-u1 --qr"))]
    Console(verbs::console::ConsoleArgs),
    /// Show a node's state, links and counters
    #[command(after_help = examples!("status", "status d1-s2"))]
    Status(NamedNode),
    /// List what is wrong with a unit's radios and relays, and exit with 3 if anything is
    #[command(after_help = examples!("health", "health d1-s2 --json"))]
    Health(picture::UnitArgs),
    /// List a unit's devices, whether they are present, and what they can do
    #[command(after_help = examples!("roster", "roster d1-s2 --json"))]
    Roster(picture::UnitArgs),
    /// Show a unit's totals and readings, and how old they are
    #[command(after_help = examples!("summary", "summary d1 --node d1"))]
    Summary(picture::UnitArgs),
    /// List where a unit's devices last were
    #[command(after_help = examples!("positions d1-s1-c1", "positions --json > map.geojson"))]
    Positions(picture::UnitArgs),
    /// List the nearest medics, or devices with any other capability
    #[command(after_help = examples!("nearest medic --to d1-s1-c1-u1", "nearest pump_lpm --position 39.1,-120.9 --limit 3"))]
    Nearest(verbs::nearest::NearestArgs),
    /// Save an event on a device
    #[command(after_help = examples!(
        "emit --node d1-s1-c1-u1 --position 39.1,-120.9 --reading wind_kph=32",
        "emit --node d1-s1-c1-u1 --critical --kind mayday --text \"Trapped at the saddle\""
    ))]
    Emit(events::EmitArgs),
    /// List the events that a node holds, oldest first
    #[command(after_help = examples!("events --class critical --follow", "events --follow --after now", "events --node d1 --origin d1-s1-c1-u1"))]
    Events(events::EventsArgs),
    /// Print who was told what and when, as CSV, from a command post, a division or a device
    #[command(after_help = examples!("record --device d1-s1-c1-u1", "record --node d1 --unit d1-s1 --from 2027-08-14T15:00Z --json"))]
    Record(record::RecordArgs),
    /// Move old lines of a node's record to a file
    #[command(after_help = examples!("archive june.csv --to 2026-06-30"))]
    Archive(record::ArchiveArgs),
    /// Call for help from a device
    #[command(after_help = examples!("mayday \"Trapped at the saddle\" --node d1-s1-c1-u1"))]
    Mayday(maydays::MaydayArgs),
    /// List the maydays that no one has cleared
    #[command(after_help = examples!("maydays", "maydays --node d1-s1"))]
    Maydays(maydays::MaydaysArgs),
    /// Clear a mayday, on its device or a unit above it
    #[command(after_help = examples!("clear ID \"Found safe at the drop point\"", "clear ID --node d1-s1-c1-u1"))]
    Clear(maydays::ClearArgs),
    /// Issue an order from a unit
    #[command(after_help = examples!(
        "order evacuate ic \"Leave by the south road\" --wait",
        "order evacuate ic \"Leave the drainage\" --area drainage.geojson --wait accepted",
        "order evacuate d1-s1 --and d2-s3-c1 --and d2-s4-c2-u7",
        "order reassign d1-s1-c1-u3 --to d1-s1-c2 --node d1-s1",
        "order notice d2 \"Wind shift at 15:00\" --expires 3600"
    ))]
    Order(orders::OrderArgs),
    /// Cancel an order, on its issuer or a unit above it
    #[command(after_help = examples!("cancel ID", "cancel ID --wait"))]
    Cancel(orders::CancelArgs),
    /// List the standing orders, or show who has one of them
    #[command(after_help = examples!("orders --unit d1 --all", "orders ID --wait"))]
    Orders(orders::OrdersArgs),
    /// List the orders that have reached a device, and their cancellations
    #[command(after_help = examples!("inbox --node d1-s1-c1-u1 --follow"))]
    Inbox(device::InboxArgs),
    /// Answer an order on a device
    #[command(after_help = examples!("reply ID accepted --node d1-s1-c1-u1", "reply ID unable \"Road is cut\" --node d1-s1-c1-u1", "reply ID safe \"Zone 3\" --people 20 --node d1-s1-c1-u1"))]
    Reply(device::ReplyArgs),
    /// Say that some of an evacuation's targets are safe, as when their radios have died
    #[command(after_help = examples!("account ID d1-s1-c1-u1 d1-s1-c1-u2 --text \"by voice\"", "account ID --kind drone --text \"no one aboard\"", "account ID d1-s1-c1-u1 --remove"))]
    Account(verbs::safety::AccountArgs),
    /// Send word to a unit above, or from a device to its whole crew or strike team
    #[command(after_help = examples!("say d1-s1-c1 \"Spot fire below you\" --node d1-s1-c1-u1 --wait", "say ic \"Road is blocked\" --node d1"))]
    Say(verbs::messages::SayArgs),
    /// List the messages that a node holds, oldest first
    #[command(after_help = examples!("messages --node d1-s1-c1-u2", "messages --follow --after now"))]
    Messages(verbs::messages::MessagesArgs),
    /// Move a device to another crew
    #[command(after_help = examples!("move d1-s1-c2 --node d1-s1-c1-u1"))]
    Move(device::MoveArgs),
    /// Replace the list of what a device can do
    #[command(after_help = examples!("capabilities medic=1 pump_lpm=190 --node d1-s1-c1-u1"))]
    Capabilities(device::CapabilitiesArgs),
    /// Say that a device's holder is on shift or off
    #[command(after_help = examples!("duty off --node d1-s1-c1-u1"))]
    Duty(device::DutyArgs),
    /// Serve a node's picture, maydays and orders to ATAK and other TAK apps
    #[command(after_help = examples!("tak --node d1-s1-c1-u1", "tak --node ic --unit d1 --listen 0.0.0.0:8089"))]
    Tak(tak::TakArgs),
    /// Make the data package with which a TAK app connects over TLS, or revoke one
    #[command(after_help = examples!(
        "tak-cert engine-7 --host 192.0.2.7 --node d1-s1-c1-u1",
        "tak-cert engine-7 --revoke --node d1-s1-c1-u1"
    ))]
    TakCert(tak::CertArgs),
    /// Print the script with which a shell completes commands and options
    #[command(after_help = examples!("completions bash > ~/.local/share/bash-completion/completions/echelon"))]
    Completions {
        /// The shell to write it for
        shell: clap_complete::Shell,
    },
    /// Add a device to the running incident, or replace a lost radio, and make its folder. Or apply the day's roster
    #[command(after_help = examples!(
        "enrol \"Engine 12\" --crew d1-s1-c2 --kind engine --capability pump_lpm=1900",
        "enrol d1-s1-c1-u1 --replace --out spare",
        "enrol --roster today.csv --apply"
    ))]
    Enrol(enrol::EnrolArgs),
    /// Shut a stolen radio out, and take it off the roster
    #[command(after_help = examples!("revoke d1-s1-c1-u1"))]
    Revoke(enrol::RevokeArgs),
    /// Add, move, re-address or retire a unit, on a command post
    #[command(subcommand, after_help = examples!(
        "unit add \"Engines 9\" --under d2 --address 192.0.2.7:17000",
        "unit move d1-s2 --under d2",
        "unit retire d1-s1-c2"
    ))]
    Unit(units::UnitVerb),
    /// Let a device's holder order and count a unit from that radio
    #[command(after_help = examples!("lead d1-s1-c1-u1 --of d1", "lead d1-s1-c1-u1 --of d1 --remove"))]
    Lead(verbs::leaders::LeadArgs),
    /// Replace or revoke a command post, with authority.key
    #[command(subcommand, after_help = examples!(
        "post replace ic --address 192.0.2.8:17000",
        "post deeds ic --node ic2",
        "post revoke ic --after 3fa95c01d2e7 --node ic2"
    ))]
    Post(verbs::posts::PostVerb),
    /// List the units, and whom each is under
    #[command(after_help = examples!("units", "units d1-s2"))]
    Units(NamedNode),
    /// Say that an earlier release's roster shows the right capabilities, once you have checked them
    #[command(after_help = examples!("confirm-capabilities incident/nodes/ic"))]
    ConfirmCapabilities {
        /// The folder of `ic`. The nodes below take its word
        folder: std::path::PathBuf,
    },
    /// Run a scenario on real processes, and check its history against the promises
    #[command(after_help = examples!("drill scenarios/ridge.toml", "drill scenarios/division.toml --report report.json"))]
    #[cfg(feature = "test-bench")]
    Drill(echelon_drill::DrillArgs),
    /// Check the histories that a drill wrote against the promises
    #[command(after_help = examples!("check histories --report report.json", "check history.jsonl"))]
    #[cfg(feature = "test-bench")]
    Check(echelon_drill::CheckArgs),
    /// Run a scenario in virtual time, and check its history against the promises
    #[command(after_help = examples!("sim scenarios/faults.toml --seed 7 --history history.jsonl", "sim --swarm 1..100"))]
    #[cfg(feature = "test-bench")]
    Sim(echelon_sim::Args),
    // The docs name these verbs, so a build without them says where they are.
    #[cfg(not(feature = "test-bench"))]
    #[command(name = "up", aliases = ["drill", "check", "sim"], hide = true, disable_help_flag = true)]
    TestBench {
        #[arg(allow_hyphen_values = true)]
        ignored: Vec<std::ffi::OsString>,
    },
}

impl Command {
    fn run(self) -> Result<ExitCode> {
        match self {
            #[cfg(feature = "test-bench")]
            Self::Sim(_) | Self::Drill(_) => heap::prefer_speed(),
            Self::Orders(_) | Self::Roster(_) | Self::Positions(_) => heap::prefer_speed(),
            _ => {}
        }
        match self {
            #[cfg(feature = "test-bench")]
            Self::Up { args, nets } => {
                return echelon_drill::up::run(&args, nets.settings(echelon_incident::Radio::default().kbps)?);
            }
            #[cfg(feature = "test-bench")]
            Self::Drill(args) => return echelon_drill::drill::run(&args),
            #[cfg(feature = "test-bench")]
            Self::Check(args) => return echelon_drill::check::run(&args),
            #[cfg(feature = "test-bench")]
            Self::Sim(args) => return Ok(echelon_sim::command(&args)?),
            #[cfg(not(feature = "test-bench"))]
            Self::TestBench { .. } => anyhow::bail!(
                "this is the build for radios, which has no `up`, `drill`, `check` or `sim`; \
                 run one node with `echelon node`, or install the whole program as docs/operations.md says"
            ),
            Self::Order(args) => return orders::order(args),
            Self::Cancel(args) => return orders::cancel(args),
            Self::Orders(args) => return orders::orders(args),
            Self::Health(args) => return verbs::health::health(args),
            Self::Init(args) => init::run(args),
            Self::Node(args) => node::run(args),
            Self::ConfirmCapabilities { folder } => node::confirm_capabilities(&folder),
            Self::Tak(args) => tak::serve(args),
            Self::TakCert(args) => tak::cert(args),
            Self::Completions { shell } => completions(shell),
            Self::Console(args) => verbs::console::console(args),
            Self::Mayday(args) => maydays::mayday(args),
            Self::Maydays(args) => maydays::maydays(args),
            Self::Clear(args) => maydays::clear(args),
            Self::Status(args) => picture::status(args.into()),
            Self::Roster(args) => picture::roster(args),
            Self::Summary(args) => picture::summary(args),
            Self::Nearest(args) => verbs::nearest::nearest(args),
            Self::Positions(args) => picture::positions(args),
            Self::Emit(args) => events::emit(args),
            Self::Events(args) => events::events(args),
            Self::Record(args) => record::record(args),
            Self::Archive(args) => record::archive(args),
            Self::Inbox(args) => device::inbox(args),
            Self::Say(args) => return verbs::messages::say(args),
            Self::Messages(args) => verbs::messages::messages(args),
            Self::Reply(args) => device::reply(args),
            Self::Account(args) => verbs::safety::account(args),
            Self::Move(args) => device::move_to(args),
            Self::Enrol(args) => enrol::enrol(args),
            Self::Revoke(args) => enrol::revoke(args),
            Self::Unit(verb) => units::unit(verb),
            Self::Lead(args) => verbs::leaders::lead(args),
            Self::Post(verb) => verbs::posts::post(verb),
            Self::Units(node) => units::units(node.into()),
            Self::Duty(args) => device::duty(args),
            Self::Capabilities(args) => device::capabilities(args),
        }
        .map(|()| ExitCode::SUCCESS)
    }
}

fn completions(shell: clap_complete::Shell) -> Result<()> {
    // It would panic if it wrote to a closed pipe itself.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "echelon", &mut script);
    Ok(io::stdout().write_all(&script)?)
}

fn main() -> ExitCode {
    let arguments = parse::marking_texts(Cli::command, parse::joining_wait(std::env::args_os().collect()));
    Cli::parse_from(arguments).command.run().unwrap_or_else(|error| {
        // A reader such as `head` that has seen enough needs no message.
        if error.downcast_ref::<io::Error>().is_none_or(|error| error.kind() != io::ErrorKind::BrokenPipe) {
            let message = format!("{error:#}");
            let lines: Vec<_> = message.lines().map(output::harmless).collect();
            let _ = writeln!(io::stderr(), "error: {}", lines.join("\n"));
        }
        ExitCode::FAILURE
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Options are added late, and a doc comment on their struct would then replace the verb's description.
    #[test]
    fn every_command_keeps_its_description() {
        for mut command in Cli::command().get_subcommands().cloned() {
            let listed = command.get_about().cloned();
            command.build();
            assert_eq!((command.get_about(), command.get_long_about()), (listed.as_ref(), None));
        }
    }

    #[test]
    fn every_command_has_examples_and_they_parse() {
        let cli = Cli::command();
        for command in cli.get_subcommands().filter(|command| !command.is_hide_set()).chain([&cli]) {
            for example in command.get_after_help().expect("examples").to_string().lines().skip(1) {
                let parts = example.split(" > ").next().unwrap().split('"').zip([false, true].into_iter().cycle());
                let words = parts
                    .flat_map(|(part, quoted)| if quoted { vec![part] } else { part.split_whitespace().collect() });
                if let Err(error) = Cli::try_parse_from(words) {
                    panic!("{example}: {error}");
                }
            }
        }
    }
}
