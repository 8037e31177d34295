//! The verbs that add, replace and revoke a command post. They sign with `authority.key`, which no node has.

use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, anyhow, ensure};
use echelon_api::{Deed, Deeds, Request, UnitAdded, UnitChange, Warrant};
use echelon_daemon::folder::{DIR_DEFAULT, IncidentDir, NodeFolder, SpareFolder};
use echelon_incident::{Credentials, DEPUTY_NAME, NodeId, Tier, TreeChange, address, name};

use super::enrol::require_same_incident;
use super::units::{RelayArgs, choose_address};
use crate::output::{age, command, line, table};
use crate::session::{Session, SessionArgs, call};

#[derive(clap::Subcommand)]
pub enum PostVerb {
    /// Make the folder of a new relay for a post. Once that runs, it shuts the old one out
    Replace {
        /// ic or ic2
        name: String,
        #[command(flatten)]
        relay: RelayArgs,
        /// The incident's folder, which has authority.key
        #[arg(long, env = "ECHELON_DIR", default_value = DIR_DEFAULT)]
        dir: PathBuf,
    },
    /// List what a post's replaced relay has signed
    Deeds(RelayOfPost),
    /// Void what a post's replaced relay signed after its theft
    Revoke {
        #[command(flatten)]
        ruling: Ruling,
        /// Go on though the called post has not heard every unit. Whatever only those hold is voided
        #[arg(long)]
        stale: bool,
        #[command(flatten)]
        relay: RelayOfPost,
    },
}

/// A person's word on which deeds are the thief's.
#[derive(clap::Args)]
pub struct Ruling {
    /// Its last valid deed, as `post deeds` lists it, or `none`
    #[arg(long, value_name = "DEED")]
    after: String,
    /// Void these, wherever they are listed
    #[arg(long, value_name = "DEED", value_delimiter = ',')]
    void: Vec<String>,
    /// Keep these valid, wherever they are listed
    #[arg(long, value_name = "DEED", value_delimiter = ',')]
    keep: Vec<String>,
    /// What to do with every other deed that may have come before or after the last valid one
    #[arg(long, value_name = "FATE")]
    unsure: Option<Fate>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Fate {
    Keep,
    Void,
}

impl Ruling {
    /// One for each deed. None is guessed, as a wrong guess takes someone off the roster or keeps a thief's word.
    fn fates(&self, deeds: &[Deed]) -> Result<Vec<Fate>> {
        let place = |id: &str| {
            let place = deeds.iter().position(|deed| deed.id.eq_ignore_ascii_case(id.trim()));
            place.ok_or_else(|| {
                anyhow!("that relay has no deed {id:?}; nothing was changed. Give one from `echelon post deeds`")
            })
        };
        let places = |ids: &[String]| ids.iter().map(|id| place(id)).collect::<Result<Vec<_>>>();
        let last = (self.after != "none").then(|| place(&self.after)).transpose()?;
        let (void, keep) = (places(&self.void)?, places(&self.keep)?);
        ensure!(!void.iter().any(|it| keep.contains(it)), "--keep and --void name the same deed; nothing was changed");
        let fate = |(place, deed): (usize, &Deed)| match last.map(|last| &deeds[last]) {
            _ if void.contains(&place) => Some(Fate::Void),
            _ if deed.harmless || keep.contains(&place) || last == Some(place) => Some(Fate::Keep),
            Some(last) if deed.is_surely_before(last) => Some(Fate::Keep),
            Some(last) if !last.is_surely_before(deed) => self.unsure,
            _ => Some(Fate::Void),
        };
        let unsure = deeds.iter().enumerate().filter(|&it| fate(it).is_none());
        let unsure = Vec::from_iter(unsure.map(|(_, deed)| format!("{} ({})", deed.id, deed.what)));
        ensure!(
            unsure.is_empty(),
            "that post can't tell whether these came before {}: {}. Nothing was changed. \
             Name each with --keep or --void, or settle the rest with --unsure keep or --unsure void",
            self.after,
            unsure.join(", ")
        );
        Ok(deeds.iter().enumerate().filter_map(fate).collect())
    }
}

#[derive(clap::Args)]
pub struct RelayOfPost {
    /// ic or ic2
    name: String,
    /// Which relay: 1 is the one that was last replaced, and 0 the present one
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    back: u32,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn post(verb: PostVerb) -> Result<()> {
    match verb {
        PostVerb::Replace { name, relay, dir } => replace(&name, relay, &dir),
        PostVerb::Deeds(relay) => {
            let session = relay.session.open()?;
            session.show(&relay.deeds(&session)?, |list| {
                show_deeds(&list.deeds)?;
                if list.stale { line(format_args!("STALE: {}.", lack_of(list))) } else { Ok(()) }
            })
        }
        PostVerb::Revoke { ruling, stale, relay } => revoke(&relay, &ruling, stale),
    }
}

impl RelayOfPost {
    fn deeds(&self, session: &Session) -> Result<Deeds> {
        Deeds::read_whole(self.back, |query| call!(session, Request::Deeds { name: self.name.clone(), query } => Deeds))
    }
}

fn show_deeds(deeds: &[Deed]) -> Result<()> {
    let row = |deed: &Deed| [deed.id.clone(), age(Some(deed.min_age_ms)), age(deed.age_ms), deed.what.clone()];
    table(["DEED", "MIN AGE", "MAX AGE", "WHAT"], deeds.iter().map(row))
}

fn lack_of(list: &Deeds) -> String {
    match list.unheard.join(", ") {
        unheard if unheard.is_empty() => "this post is catching up".to_owned(),
        unheard => format!("this post has not heard {unheard}, which may hold more deeds"),
    }
}

fn open(dir: &Path) -> Result<IncidentDir> {
    IncidentDir::open(dir)
        .context("only authority.key adds, replaces or revokes a post; give the folder that `init` made as --dir")
}

fn find_post(dir: &IncidentDir, name: &str) -> Result<NodeId> {
    let tree = &dir.incident().tree;
    let post =
        [tree.top(), tree.deputy_id()].into_iter().find(|&post| name::fold(&tree.name(post)) == name::fold(name));
    post.ok_or_else(|| anyhow!("{name:?} is no command post; give ic or {DEPUTY_NAME}, or use `echelon unit replace`"))
}

fn read_address(relay: &RelayArgs) -> Result<Option<String>> {
    let Some(text) = &relay.address else { return Ok(None) };
    let address = text.trim().parse::<address::Addresses>();
    Ok(Some(address.map_err(|problem| anyhow!("{text:?} is no address of a post; {problem}"))?.to_string()))
}

fn hand_in(session: &Session, warrant: std::sync::Arc<TreeChange>) -> Result<()> {
    let warrant = echelon_incident::Deed::Tree(warrant).to_text();
    call!(session, Request::Warrant(Warrant { warrant }) => Warranted).map(drop)
}

fn added(dir: &IncidentDir, post: &Credentials) -> UnitAdded {
    let [unit, parent] = [post.node, NodeId::IC].map(|node| dir.incident().tree.name(node));
    UnitAdded { unit, tier: Tier::Ic.name().to_owned(), parent, key: post.to_text(), doubts: Vec::new() }
}

fn say_how_to_start(folder: &NodeFolder) -> Result<()> {
    let start = command(&["node", &folder.path().to_string_lossy()])?;
    line(format_args!("Copy its folder to its machine, and start it: {start}"))
}

/// A repeat signs the same warrant, and so needs no idempotency key.
pub(super) fn add_deputy(name: &str, relay: RelayArgs, args: &SessionArgs) -> Result<()> {
    ensure!(name::fold(name) == DEPUTY_NAME, "the deputy is named {DEPUTY_NAME}; give that name");
    let (dir, session, refusal) = (open(&args.target.dir)?, args.open()?, "the deputy was not added");
    let spare = SpareFolder::prepare(dir.path(), DEPUTY_NAME, relay.out.as_deref(), None).context(refusal)?;
    require_same_incident(&session, spare.shared(), dir.path(), refusal)?;
    let units = call!(session, Request::Units => Units)?.units;
    let address = match (read_address(&relay)?, units.iter().find(|unit| unit.name == DEPUTY_NAME)) {
        (Some(address), _) => Some(address),
        (None, Some(first_try)) => first_try.address.clone(),
        (None, None) => choose_address(spare.shared(), &units, relay.listen).context(refusal)?.map(|at| at.to_string()),
    };
    let deputy = dir.authority().add_deputy(&dir.incident().tree, address);
    deputy.tree_changes.iter().try_for_each(|warrant| hand_in(&session, warrant.clone()))?;
    let added = added(&dir, &deputy);
    let folder =
        spare.fill_relay(&added, relay.listen).context("the deputy was added, but has no folder; repeat this")?;
    session.show(&added, |_| {
        line(format_args!("Added {DEPUTY_NAME} as the deputy.")).and_then(|()| say_how_to_start(folder))
    })
}

/// It calls no node, as there may be no post left. The new relay brings its own warrant.
fn replace(name: &str, relay: RelayArgs, path: &Path) -> Result<()> {
    let dir = open(path)?;
    let post = find_post(&dir, name)?;
    let name = dir.incident().tree.name(post);
    let last = NodeFolder::named(path, &name).and_then(|folder| dir.incident().as_known_to(&folder.identity().ok()?.1));
    let last = &last.as_ref().unwrap_or(dir.incident()).tree;
    // The time orders the relays that this folder has not seen.
    let now = u32::try_from(UNIX_EPOCH.elapsed()?.as_secs()).context("this machine's clock is wrong")?;
    let serial = last.last_replacement(post).map_or(0, |last| last.version().generation).saturating_add(1).max(now);
    // Its resets must be told from the last relay's, by the first byte of its key.
    let taken = last.last_replacement(post).and_then(|last| last.key()).map(|key| key[0]);
    let is_distinct = |&serial: &u32| Some(dir.authority().replace_post(post, serial, None).public_key()[0]) != taken;
    let serial = (serial..u32::MAX).find(is_distinct).unwrap_or(serial);
    let address = read_address(&relay)?.or_else(|| last.address(post).map(str::to_owned));
    let spare = SpareFolder::prepare(path, &name, relay.out.as_deref(), None)?;
    let folder = spare.fill_relay(&added(&dir, &dir.authority().replace_post(post, serial, address)), relay.listen)?;
    line(format_args!("Made a new relay for {name}. The old one is shut out wherever the new one's word reaches."))?;
    say_how_to_start(folder)?;
    line(format_args!(
        "If the old one was stolen, then see what it has signed: {}",
        command(&["post", "deeds", &name])?
    ))
}

fn revoke(relay: &RelayOfPost, ruling: &Ruling, takes_stale: bool) -> Result<()> {
    let (dir, session) = (open(&relay.session.target.dir)?, relay.session.open()?);
    let (post, list) = (find_post(&dir, &relay.name)?, relay.deeds(&session)?);
    ensure!(
        takes_stale || !list.stale,
        "{}; nothing was changed. Wait, or add --stale to void whatever it lacks",
        lack_of(&list)
    );
    let (mut valid, mut void) = (Vec::new(), Vec::new());
    for (deed, fate) in list.deeds.iter().zip(ruling.fates(&list.deeds)?) {
        if fate == Fate::Keep {
            valid.push(echelon_incident::Deed::from_text(&deed.record).context("that post runs another release")?);
        } else {
            void.push(deed.clone());
        }
    }
    for warrant in dir.authority().revoke_post(post, list.serial, &valid) {
        hand_in(&session, warrant).context("the revocation is not complete")?;
    }
    // A move has taken the place of the one before it, so the unit would otherwise go back to its first parent.
    for [name, parent] in void.iter().filter_map(|deed| deed.moved.clone()) {
        let change = UnitChange { parent: Some(parent.clone()), ..UnitChange::default() };
        if let Err(error) = session.call(Request::ChangeUnit { name: name.clone(), change, key: None }) {
            eprintln!("{}", crate::output::harmless(&format!("{name} was not moved back under {parent}: {error}")));
        }
    }
    session.show(&Deeds { deeds: void, ..list }, |void| {
        line(format_args!(
            "Revoked that relay of {}. Deeds that stay valid: {}. Void: {}.",
            void.post,
            valid.len(),
            void.deeds.len()
        ))?;
        if void.deeds.is_empty() {
            return Ok(());
        }
        show_deeds(&void.deeds)?;
        line("People may have acted on its orders. Cancel each that it gave, and issue again each that it cancelled.")
    })
}
