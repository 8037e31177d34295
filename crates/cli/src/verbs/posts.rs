//! The verbs that add, replace and revoke a command post. They sign with `authority.key`, which no node has.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, anyhow, ensure};
use echelon_api::{Deed, Deeds, DeedsQuery, ErrorCode, Request, UnitAdded, UnitChange, Warrant};
use echelon_daemon::CallError;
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

/// A person's ruling on which deeds are the thief's.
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
    /// What to do with every other deed that is earlier only by its own date, which a thief can fake
    #[arg(long, value_name = "FATE")]
    earlier: Option<Fate>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Fate {
    Keep,
    Void,
}

impl Ruling {
    /// One for each deed. None is guessed, as a wrong guess takes someone off the roster or keeps a thief's deed.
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
            Some(last) if deed.is_dated_before(last) => self.earlier.or(self.unsure.filter(|&it| it == Fate::Keep)),
            Some(last) if !last.is_dated_before(deed) => self.unsure,
            _ => Some(Fate::Void),
        };
        let unsettled = deeds.iter().enumerate().filter(|&it| fate(it).is_none()).map(|(_, deed)| deed);
        let is_said_earlier = |deed: &&Deed| last.is_some_and(|last| deed.is_dated_before(&deeds[last]));
        let (earlier, unsure): (Vec<_>, Vec<_>) = unsettled.partition(is_said_earlier);
        ensure!(
            unsure.is_empty(),
            "that post can't tell whether these came before {}: {}. Nothing was changed. \
             Name each with --keep or --void, or settle the rest with --unsure keep or --unsure void",
            self.after,
            in_words(&unsure)
        );
        ensure!(
            earlier.is_empty(),
            "these are dated before {}, but that post did not see them come, and a thief can fake a date: {}. \
             Nothing was changed. Name any that was not yours with --void, and add --earlier keep",
            self.after,
            in_words(&earlier)
        );
        Ok(deeds.iter().enumerate().filter_map(fate).collect())
    }
}

fn in_words(deeds: &[&Deed]) -> String {
    Vec::from_iter(deeds.iter().map(|deed| format!("{} ({})", deed.id, deed.what))).join(", ")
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
                relay.name_the_one_before(&session)?;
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

    /// A relay that was replaced as burnt may turn out to have been stolen.
    fn name_the_one_before(&self, session: &Session) -> Result<()> {
        let back = self.back.saturating_add(1);
        match session.try_call(Request::Deeds { name: self.name.clone(), query: DeedsQuery { back, after: None } }) {
            Ok(_) => line(format_args!(
                "{} had another relay before this one. If that is the one that was stolen, give --back {back}.",
                self.name
            )),
            Err(_) => Ok(()),
        }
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

fn hand_in(session: &Session, warrant: Arc<TreeChange>) -> Result<()> {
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

/// It has an empty file for each relay that was made for the post, named by its serial.
fn serials_of(path: &Path, post: &str) -> PathBuf {
    path.join(format!("{post}.serials"))
}

fn last_serial(path: &Path, post: &str) -> Result<Option<u32>> {
    let folder = serials_of(path, post);
    let files = folder.exists().then(|| fs::read_dir(&folder)).transpose()?.into_iter().flatten().flatten();
    Ok(files.filter_map(|file| file.file_name().to_str()?.parse().ok()).max())
}

fn note_serial(path: &Path, post: &str, serial: u32) -> std::io::Result<()> {
    let folder = serials_of(path, post);
    fs::create_dir_all(&folder)?;
    File::create(folder.join(serial.to_string()))?;
    [&folder, path].into_iter().try_for_each(|folder| File::open(folder)?.sync_all())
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
    let made = last.last_replacement(post).map(|last| last.version().generation).max(last_serial(path, &name)?);
    let serial = made.unwrap_or(0).saturating_add(1).max(now);
    // Its resets must be told from the last relay's, by the first byte of its key.
    let initial = |serial| dir.authority().replace_post(post, serial, None).public_key()[0];
    let is_distinct = |&serial: &u32| Some(initial(serial)) != made.map(initial);
    let serial = (serial..u32::MAX).find(is_distinct).unwrap_or(serial);
    let address = read_address(&relay)?.or_else(|| last.address(post).map(str::to_owned));
    let spare = SpareFolder::prepare(path, &name, relay.out.as_deref(), None)?;
    // The authority's folder may be write-protected, and a stolen post can't wait.
    if let Err(error) = note_serial(path, &name, serial) {
        line(format_args!(
            "{} can't be written ({error}), so the next replacement must be made on a clock that is later.",
            path.display()
        ))?;
    }
    let folder = spare.fill_relay(&added(&dir, &dir.authority().replace_post(post, serial, address)), relay.listen)?;
    line(format_args!("Made a new relay for {name}. The old one is shut out wherever the new one's word reaches."))?;
    say_how_to_start(folder)?;
    line(format_args!(
        "If the old one was stolen, then see what it has signed: {}",
        command(&["post", "deeds", &name])?
    ))
}

const UNFINISHED: &str = "the revocation is not complete; run this again";

/// A post that will refuse the warrant would still make the moves that come before it.
fn require_fit_post(session: &Session, dir: &IncidentDir, relay: &RelayOfPost, list: &Deeds) -> Result<()> {
    let status = session.status()?;
    ensure!(
        status.fingerprint == dir.incident().fingerprint_text(),
        "{} is of another incident than the called post, or has another catalogue; nothing was changed",
        dir.path().display()
    );
    ensure!(
        relay.back > 0 || status.node != list.post,
        "a revoked post could not pass that on; call the other post. Nothing was changed"
    );
    Ok(())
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
    let kept = Vec::from_iter(void.iter().filter(|deed| deed.kept));
    ensure!(
        kept.is_empty(),
        "an earlier revocation has kept these, so they stay valid for good: {}. Nothing was changed. Name each with --keep, and undo it by an ordinary verb",
        in_words(&kept)
    );
    // Voiding alone would put a unit back at once. A move that is signed before the warrant keeps it in both chains until it has heard.
    // Until then, a name that the thief has given again finds the thief's unit.
    let is_thiefs = |name: &String| additions(&void).any(|it| it.name().map(name::fold) == Some(name::fold(name)));
    let (mut moves, now): (Vec<_>, Vec<_>) =
        ways_back(&list.deeds, &void).into_iter().partition(|way| way.iter().any(is_thiefs));
    if !now.is_empty() {
        require_fit_post(&session, &dir, relay, &list)?;
    }
    moves.append(&mut move_back(&session, now).context(UNFINISHED)?);
    // No node lists those after the warrant, so a run that stops must leave them to the next.
    let note = dir.path().join(format!("{}.{}.moves", list.post, list.serial));
    if !moves.is_empty() {
        fs::write(&note, serde_json::to_vec(&moves)?)
            .with_context(|| format!("nothing is revoked, as {} can't be written", note.display()))?;
    }
    let noted: Vec<[String; 2]> = if note.exists() { serde_json::from_slice(&fs::read(&note)?)? } else { Vec::new() };
    let moves = Vec::from_iter(&noted);
    for warrant in dir.authority().revoke_post(post, list.serial, &valid) {
        hand_in(&session, warrant).context(UNFINISHED)?;
    }
    // The thief may have retired a unit or its parent.
    let moves = move_back(&session, moves).context(UNFINISHED)?;
    _ = fs::remove_file(note);
    session.show(&Deeds { deeds: void.clone(), ..list }, |void| {
        line(format_args!(
            "Revoked that relay of {}. Deeds that stay valid: {}. Void: {}.",
            void.post,
            valid.len(),
            void.deeds.len()
        ))?;
        relay.name_the_one_before(&session)?;
        if void.deeds.is_empty() {
            return Ok(());
        }
        show_deeds(&void.deeds)?;
        line("People may have acted on its orders. Cancel each that it gave, and issue again each that it cancelled.")
    })?;
    ensure!(
        moves.is_empty(),
        "that relay is revoked, but not all of its moves could be undone; look at `echelon units`{}",
        then_move(&moves)
    );
    Ok(())
}

fn change(deed: &Deed) -> Option<Arc<TreeChange>> {
    echelon_incident::Deed::from_text(&deed.record)?.into_change()
}

fn additions(deeds: &[Deed]) -> impl Iterator<Item = Arc<TreeChange>> {
    deeds.iter().filter_map(change).filter(|it| it.name().is_some())
}

/// Each unit whose last move is void, with the parent that it had before the void moves that led up to that one.
fn ways_back<'a>(all: &[Deed], void: &'a [Deed]) -> Vec<&'a [String; 2]> {
    let is_last = |deed: &&Deed| deed.moved.is_some() && all.iter().all(|it| it.earlier.as_ref() != Some(&deed.id));
    let earlier = |deed: &&Deed| void.iter().find(|it| deed.earlier.as_ref() == Some(&it.id));
    let never_added = Vec::from_iter(additions(void).map(|it| it.unit));
    let stays = |deed: &&Deed| change(deed).is_some_and(|it| !never_added.contains(&it.unit));
    let last_moves = void.iter().filter(is_last).filter(stays);
    last_moves.filter_map(|last| std::iter::successors(Some(last), earlier).last()?.moved.as_ref()).collect()
}

/// Gives those that the tree does not allow.
fn move_back<'a>(session: &Session, moves: Vec<&'a [String; 2]>) -> Result<Vec<&'a [String; 2]>> {
    let mut refused = Vec::new();
    for way @ [name, parent] in moves {
        let change = UnitChange { parent: Some(parent.clone()), direct: true, ..UnitChange::default() };
        match session.try_call(Request::ChangeUnit { name: name.clone(), change, key: None }) {
            Err(CallError::Refused(it))
                if matches!(it.code, ErrorCode::NotFound | ErrorCode::Conflict | ErrorCode::BadRequest) =>
            {
                refused.push(way)
            }
            outcome => _ = outcome?,
        }
    }
    Ok(refused)
}

fn then_move(moves: &[&[String; 2]]) -> String {
    moves.iter().map(|[name, parent]| format!(", and move {name} back under {parent}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2360.
    #[test]
    fn a_deed_that_is_earlier_only_by_its_own_date_is_neither_kept_nor_voided_unasked() {
        let deed = |id: &str, age, held_ms| Deed {
            id: id.to_owned(),
            age_ms: Some(age),
            min_age_ms: age,
            held_ms,
            ..Deed::default()
        };
        let deeds = [deed("seen", 9, 9), deed("dated", 8, 1), deed("last", 5, 1), deed("later", 2, 1)];
        let fates = |unsure, earlier| {
            Ruling { after: "last".to_owned(), void: vec![], keep: vec![], unsure, earlier }.fates(&deeds)
        };
        for unsure in [None, Some(Fate::Void)] {
            assert!(fates(unsure, None).is_err_and(|error| error.to_string().contains("a date: dated ().")));
        }
        assert!(fates(None, Some(Fate::Keep)).unwrap() == [Fate::Keep, Fate::Keep, Fate::Keep, Fate::Void]);
    }
}
