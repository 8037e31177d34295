//! `order`, `cancel` and `orders`

mod audience;
mod stray_names;

use std::process::ExitCode;
use std::slice;

use anyhow::{Context, Result};
use audience::AudienceArgs;
use echelon_api::{
    Command, CommandKind, CommandState, CommandsQuery, Issued, NewCommand, Position, Request, StateFilter,
};

use super::caveats::{ORDERS_MAY_BE_MISSING, warn_if_isolated, warn_if_partial, warn_if_stale, within};
use super::roll_call::{self, Goal, WaitArgs};
use super::{KeyArg, StaleArg, TextArg, order_text, route_text};
use crate::output::{line, table, word};
use crate::parse;
use crate::session::{SessionArgs, call};

#[derive(clap::Args)]
pub struct OrderArgs {
    #[arg(value_parser = parse::one_of::<CommandKind>(&["evacuate", "reassign", "notice"]))]
    kind: CommandKind,
    /// The issuing unit, or a unit or device below it. `ic` is everyone. Leave it out with --replaces
    #[arg(required_unless_present = "replaces")]
    target: Option<String>,
    #[command(flatten)]
    layout: stray_names::Layout,
    #[command(flatten)]
    text: TextArg,
    #[command(flatten)]
    audience: AudienceArgs,
    /// Change the route of this evacuation, for those whom it binds. Give it once for each of two rival routes
    #[arg(long, value_name = "ID", conflicts_with_all = ["and", "area"])]
    replaces: Vec<String>,
    /// The point to make for, in an evacuation
    #[arg(long, value_name = "LAT,LON", value_parser = |text: &str| parse::position(text, false))]
    zone: Option<Position>,
    /// The crew to join, for reassign
    #[arg(long, value_name = "CREW", required_if_eq("kind", "reassign"))]
    to: Option<String>,
    /// How long it stands [default: until cancelled]
    #[arg(long, value_name = "SECONDS")]
    expires: Option<u32>,
    #[command(flatten)]
    wait: WaitArgs,
    #[command(flatten)]
    key: KeyArg,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn order(mut args: OrderArgs) -> Result<ExitCode> {
    // A replacement has no target, so its first word stands where that would.
    args.text.words.splice(..0, args.target.take_if(|_| !args.replaces.is_empty()));
    stray_names::refuse_misplaced(&args.layout, &args.text.words)?;
    anyhow::ensure!(
        args.wait.goal() != Goal::Safety || args.kind == CommandKind::Evacuate,
        "only an evacuation takes `--wait safe`, so no order was given"
    );
    let session = args.session.open()?;
    let (kind, target, text) = (args.kind, args.target.unwrap_or_default(), args.text.text());
    let (replaces, zone) = (args.replaces, args.zone);
    let command =
        NewCommand { to: args.to, expires_s: args.expires, replaces, zone, ..NewCommand::new(kind, &target, text) };
    let command = args.audience.narrow(command)?;
    if command.area.is_some() {
        stray_names::refuse_more_areas(&args.text.words)?;
    }
    stray_names::refuse(&session, &command, &args.text.words)?;
    if args.audience.preview {
        let preview = call!(session, Request::Preview(command.clone()) => Preview)?;
        session.show(&preview, |preview| audience::show(preview, &command))?;
        return Ok(ExitCode::SUCCESS);
    }
    let whom = match command.replaces.is_empty() {
        true => echelon_api::audience_in_words(&target, &command.targets, command.area.is_some()),
        false => "the old order's target".to_owned(),
    };
    let issued = call!(session, Request::Issue { command, key: args.key.key } => Issued)?;
    let id = &issued.id;
    // A program that waits gets one JSON value: the roll call, which has the id too.
    if !(args.wait.is_asked() && session.json) {
        session.show(&issued, |Issued { issuer, devices, others_inside, rivals, .. }| {
            line(format_args!("{issuer} issued {id}"))?;
            if *devices == Some(0) {
                line(format_args!("NO ONE gets it now: {issuer} knows of no device in {whom}."))?;
            }
            for rival in rivals {
                line(format_args!("TWO ROUTES STAND: {rival} does too. Replace both, or cancel one."))?;
            }
            audience::warn_of_others(others_inside.as_deref().unwrap_or_default(), &target)
        })?;
    }
    if !args.wait.is_asked() {
        return Ok(ExitCode::SUCCESS);
    }
    roll_call::follow(&session, id, args.wait.goal(), &args.wait).with_context(|| {
        format!("the order is saved, but its roll call broke off; go on with `echelon orders {id} --wait`")
    })
}

#[derive(clap::Args)]
#[command(mut_arg("wait", |wait| wait.num_args(0).require_equals(false)))]
pub struct CancelArgs {
    /// The order, as `order` or `orders` names it
    id: String,
    #[command(flatten)]
    wait: WaitArgs,
    #[command(flatten)]
    key: KeyArg,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn cancel(args: CancelArgs) -> Result<ExitCode> {
    let session = args.session.open()?;
    let command = call!(session, Request::Cancel { id: args.id, key: args.key.key } => Cancelled)?;
    let id = &command.id;
    if !(args.wait.is_asked() && session.json) {
        session.show(&command, |command| list(slice::from_ref(command)))?;
    }
    if args.wait.is_asked() {
        return roll_call::follow(&session, id, Goal::End, &args.wait).with_context(|| {
            format!("the cancellation is saved, but its roll call broke off; go on with `echelon cancel {id} --wait`")
        });
    }
    if !session.json && command.state == CommandState::Cancelled {
        line("A device shows the order until the cancellation reaches it. Add --wait to see who has confirmed.")?;
    }
    Ok(ExitCode::SUCCESS)
}

#[derive(clap::Args)]
#[command(mut_arg("wait", |wait| wait.requires("id")))]
pub struct OrdersArgs {
    /// Show this order's roll call
    id: Option<String>,
    /// List the orders that bind this unit or anything in it [default: the node itself, or a device's crew]
    #[arg(long, conflicts_with = "id")]
    unit: Option<String>,
    /// Also list recent orders that were cancelled, have expired or were replaced
    #[arg(long, conflicts_with = "id")]
    all: bool,
    /// On a leader's radio, if the roll call is abridged: give positions and reasons from this name on
    #[arg(long, value_name = "NAME", requires = "id", conflicts_with = "wait")]
    from: Option<String>,
    #[command(flatten)]
    wait: WaitArgs,
    #[command(flatten)]
    stale: StaleArg,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn orders(args: OrdersArgs) -> Result<ExitCode> {
    let session = args.session.open()?;
    match args.id {
        Some(id) if args.wait.is_asked() => return roll_call::follow(&session, &id, args.wait.goal(), &args.wait),
        Some(id) => session.show(&roll_call::read(&session, &id, args.stale.query(), args.from)?, |roll_call| {
            list(slice::from_ref(&roll_call.command))?;
            line("")?;
            roll_call::report(roll_call, &session.status()?)
        })?,
        None => {
            let state = args.all.then_some(StateFilter::All);
            let query = CommandsQuery {
                unit: super::leaders::or_unit_led(&session, args.unit.clone())?,
                state,
                stale: args.stale.query(),
            };
            session.show(&call!(session, Request::Commands(query) => Commands)?, |found| {
                let status = session.status()?;
                let within = within("for", &found.unit);
                match found.commands.is_empty() {
                    true if found.stale || found.partial.is_some() => line("This node knows of no standing order.")?,
                    true => line(format_args!("No order stands{within}."))?,
                    false => list(&found.commands)?,
                }
                for id in &found.unordered {
                    line(format_args!(
                        "OUT OF ORDER: an order of the same issuer that is listed above {id} may be the later."
                    ))?;
                }
                warn_if_isolated(&status, ORDERS_MAY_BE_MISSING)?;
                warn_if_partial(found.partial.as_ref(), "orders", Some(&status))?;
                warn_if_stale(found.stale, &found.unheard)
            })?
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn list(commands: &[Command]) -> Result<()> {
    let rows = commands.iter().map(|command @ Command { id, issuer, kind, text, to, state, note, .. }| {
        let replaced =
            (*state == CommandState::Replaced).then(|| format!("Replaced by {}.", command.replaced_by.join(" and ")));
        let text = route_text(text, &command.replaces, command.zone);
        let text = order_text(&text, to.as_deref(), note.as_deref().or(replaced.as_deref()));
        [id.clone(), word(state), super::sender(issuer, command.by.as_ref()), word(kind), command.audience(), text]
    });
    table(["ID", "STATE", "FROM", "KIND", "TARGET", "TEXT"], rows)
}
