//! Runs a program, such as a buzzer's, while a device's holder must be roused. It needs no phone.
//!
//! `causes` says when that is, and `runner` runs the program where it can't hold up the node.

mod causes;
mod runner;

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use echelon_api::{ApiError, CommandsQuery, CursorQuery, MaydaysQuery, Request, Stale, body_of};
use serde::{Deserialize, Serialize};

use self::causes::Causes;
pub use self::runner::{Fault, Runner};
use crate::clock;
use crate::handle::Handle;

/// A mayday stops being new with time alone, so the node is read this often even if nothing changes.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A program and its arguments. Quotes keep words together, and nothing else that a shell knows has a meaning.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct AlarmCommand {
    program: PathBuf,
    arguments: Vec<String>,
}

impl AlarmCommand {
    /// Takes a relative path from this folder. A bare name is still looked for on `PATH`.
    pub fn from_folder(mut self, folder: &Path) -> Self {
        if self.program.components().count() > 1 {
            self.program = folder.join(self.program);
        }
        self
    }
}

impl FromStr for AlarmCommand {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut words = shlex::split(text).ok_or("the alarm's command has a quote that is not closed")?.into_iter();
        let program = words.next().filter(|word| !word.is_empty()).ok_or("the alarm's command names no program")?;
        Ok(Self { program: program.into(), arguments: words.collect() })
    }
}

impl TryFrom<String> for AlarmCommand {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<AlarmCommand> for String {
    fn from(AlarmCommand { program, arguments }: AlarmCommand) -> Self {
        let program = program.to_string_lossy();
        let words = [&*program].into_iter().chain(arguments.iter().map(String::as_str));
        shlex::Quoter::new().allow_nul(true).join(words).expect("every character is allowed")
    }
}

/// Tells the runner what to sound for, for as long as the node runs.
pub async fn follow(node: Handle, runner: runner::Remote) {
    let (mut causes, mut after) = (Causes::default(), None);
    loop {
        // While the node starts again it refuses every read, and the alarm goes on as it was.
        if look(&node, &mut causes, &mut after, &runner).await.is_err() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}

async fn look(
    node: &Handle,
    causes: &mut Causes,
    after: &mut Option<String>,
    runner: &runner::Remote,
) -> Result<(), ApiError> {
    let wait = after.is_some().then_some(LOOK_EVERY.as_secs_f64());
    let news = node.call(Request::Revisions(CursorQuery { after: after.take(), wait })).await?;
    *after = Some(body_of!(Revisions)(news).next);
    let status = node.call(Request::Status).await.map(body_of!(Status))?;
    // An alert that has gone by the time of this read is in the list that follows.
    let inbox = node.call(Request::Inbox(CursorQuery { after: Some("now".into()), wait: None })).await;
    let alerts = inbox.map(|reply| body_of!(Inbox)(reply).alerts).unwrap_or_default();
    let query = CommandsQuery { stale: Some(Stale::Ok), ..CommandsQuery::default() };
    let orders = node.call(Request::Tallies(query)).await.map(body_of!(Tallies))?;
    // Like the inbox, a list of maydays that can't be read must not silence an evacuation.
    let maydays = node.call(Request::Maydays(MaydaysQuery::default())).await.map(body_of!(Maydays)).unwrap_or_default();
    runner.sound_for(causes.at(clock::now(), &status, &alerts, &orders.tallies, &maydays.maydays));
    Ok(())
}
