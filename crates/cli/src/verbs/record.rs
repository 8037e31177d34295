//! `record` and `archive`

use std::fs::{self, File};
use std::io::Write;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use echelon_api::{Archiving, RecordFormat, RecordQuery, Request};
use jiff::{SignedDuration, Timestamp};

use crate::output::{file_text, line};
use crate::session::{SessionArgs, call};

#[derive(clap::Args)]
#[command(mut_arg("json", |json| json.help("Print JSON Lines in place of CSV")))]
pub struct RecordArgs {
    /// Only this unit, and each unit and device that has ever been in it
    #[arg(long)]
    unit: Option<String>,
    /// Only the radios that have had this name
    #[arg(long)]
    device: Option<String>,
    /// Only this order or mayday
    #[arg(long)]
    id: Option<String>,
    /// From this time on, such as 2027-08-14, 2027-08-14T15:30Z or 2027-08-14T08:30-07:00. Without an offset it is in UTC
    #[arg(long, value_name = "TIME")]
    from: Option<String>,
    /// Before this time. A date alone includes that whole day
    #[arg(long, value_name = "TIME")]
    to: Option<String>,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn record(RecordArgs { unit, device, id, from, to, session }: RecordArgs) -> Result<()> {
    let session = session.open()?;
    let format = session.json.then_some(RecordFormat::Jsonl);
    session.download_record(&RecordQuery { unit, device, id, from, to, after: None, format }, |text| {
        file_text(text, session.json)
    })
}

#[derive(clap::Args)]
#[command(mut_arg("json", |json| json.help("Write JSON Lines in place of CSV, and print the API's JSON")))]
pub struct ArchiveArgs {
    /// A new file, best on another disk
    file: PathBuf,
    /// The lines before this time, which must be over a day ago. A date alone includes that whole day
    #[arg(long, value_name = "TIME")]
    to: String,
    #[command(flatten)]
    session: SessionArgs,
}

/// Takes over the draft of a run that was killed, but not that of one which goes on.
fn claim(draft: &Path, path: &Path) -> Result<File> {
    ensure!(!path.exists(), "it exists");
    let file = File::options().append(true).create(true).open(draft)?;
    ensure!(file.try_lock().is_ok() && draft.exists() && !path.exists(), "another run is making it");
    file.set_len(0)?;
    Ok(file)
}

pub fn archive(ArchiveArgs { file: path, to, session }: ArchiveArgs) -> Result<()> {
    let (session, name) = (session.open()?, path.display());
    let format = session.json.then_some(RecordFormat::Jsonl);
    let query = RecordQuery { to: Some(to.clone()), format, ..RecordQuery::default() };
    let from = Some((Timestamp::now() + SignedDuration::from_hours(24)).to_string());
    let draft = path.with_added_extension("unfinished");
    let mut file = claim(&draft, &path).with_context(|| format!("can't make the new file {name}"))?;
    let mut copy = || {
        let no_lines = RecordQuery { to: Some(Timestamp::UNIX_EPOCH.to_string()), ..RecordQuery::default() };
        let start = call!(session, Request::Record(no_lines) => Record)?.start;
        let doubts = call!(session, Request::Status => Status)?.doubts;
        if let Some(doubt) = doubts.iter().find(|doubt| ["store_unread", "store_unchecked"].contains(&&*doubt.code)) {
            bail!("{}", doubt.text);
        }
        session.download_record(&query, |text| Ok(file.write_all(text.as_bytes())?))?;
        // Lines that a wrong clock has put in the future would otherwise hold up all that come after them.
        let mut has_header = !session.json;
        session.download_record(&RecordQuery { from: from.clone(), to: None, ..query.clone() }, |text| {
            let lines = text.split_inclusive('\n').skip_while(|_| std::mem::take(&mut has_header));
            Ok(file.write_all(String::from_iter(lines).as_bytes())?)
        })?;
        file.sync_all()?;
        fs::rename(&draft, &path)?;
        File::open(path::absolute(&path)?.with_file_name("."))?.sync_all()?;
        Ok(start)
    };
    let start = copy().inspect_err(|_| _ = fs::remove_file(&draft)).context("nothing has been archived")?;
    let archived = call!(session, Request::Archive(Archiving { to, from, start }) => Archived);
    let archived = archived
        .with_context(|| format!("{name} has the lines that were read, but the node may still have them too"))?;
    session.show(&archived, |archived| match &archived.through {
        Some(time) => line(format_args!("Saved {name}. The node has dropped its lines up to {time}.")),
        None => {
            line(format_args!("Saved {name}. The node keeps its lines, as its first block of them has a later one."))
        }
    })
}
