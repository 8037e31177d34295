//! Finds the node that a verb is for, and calls it.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use echelon_api::{ErrorCode, RecordQuery, Reply, Request, Status};
use echelon_daemon::folder::{DIR_DEFAULT, IncidentDir, NodeFolder};
use echelon_daemon::{CallError, Client, Doubt};
use echelon_incident::name;
use serde::Serialize;
use tokio::runtime::Runtime;

use crate::doubts;
use crate::{HAS_TEST_BENCH, output};

/// The longest that a verb has the node hold a read, in seconds.
pub const HOLD_S: f64 = 10.0;
const PATIENCE: Duration = Duration::from_secs(HOLD_S as u64 + 10);

#[derive(clap::Args)]
pub struct Target {
    /// The node to call: its name, or the path of its folder [default: ic]
    #[arg(long, env = "ECHELON_NODE")]
    node: Option<PathBuf>,
    /// The incident's folder, in which a name is looked up
    #[arg(long, env = "ECHELON_DIR", default_value = DIR_DEFAULT)]
    pub dir: PathBuf,
    /// Call the API at this address
    #[arg(long, value_name = "IP:PORT", env = "ECHELON_API")]
    api: Option<SocketAddr>,
    /// The API's token, in place of the folder's api.token
    #[arg(long, env = "ECHELON_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Node and output")]
pub struct SessionArgs {
    #[command(flatten)]
    pub target: Target,
    /// Print the API's JSON, one reply on each line
    #[arg(long)]
    json: bool,
}

// For a verb that is about the node itself.
#[derive(clap::Args)]
pub struct NamedNode {
    /// The same as --node
    name: Option<PathBuf>,
    #[command(flatten)]
    session: SessionArgs,
}

impl From<NamedNode> for SessionArgs {
    fn from(NamedNode { name, mut session }: NamedNode) -> Self {
        session.target.node = name.or(session.target.node);
        session
    }
}

impl SessionArgs {
    pub fn open(&self) -> Result<Session> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let session = Session { client: self.target.client()?, runtime, json: self.json };
        self.target.check_named(|| Ok(session.status()?.node))?;
        Ok(session)
    }
}

impl Target {
    /// The node's API, and its token.
    pub fn access(&self) -> Result<(SocketAddr, String)> {
        let api = match self.api {
            Some(api) => api,
            None => self.folder()?.api()?,
        };
        let token = match &self.token {
            Some(token) => token.trim().to_owned(),
            None => self.folder()?.token()?,
        };
        Ok((api, token))
    }

    /// An address and a token leave the name unused, and may be in the environment unnoticed.
    pub fn check_named(&self, found: impl FnOnce() -> Result<String>) -> Result<()> {
        let (Some(named), Some(api), Some(token)) = (&self.node, self.api, &self.token) else { return Ok(()) };
        if self.folder().is_ok_and(|folder| folder.token().is_ok_and(|own| own == token.trim())) {
            return Ok(());
        }
        let (named, found) = (named.to_string_lossy(), found()?);
        ensure!(
            name::fold(&named) == name::fold(&found),
            "the node at {api} is {found}, not {named}; nothing was done. To call {named}, leave out --api and --token, \
             and unset ECHELON_API and ECHELON_TOKEN"
        );
        Ok(())
    }

    /// Whether the folder is only that of the default node, and the token is another node's.
    pub fn is_apart_from_folder(&self) -> bool {
        let (None, Some(token)) = (&self.node, self.token.as_deref().map(str::trim)) else { return false };
        let own = self.folder().ok().and_then(|folder| folder.token().ok());
        own.is_some_and(|own| own != token && echelon_daemon::folder::read_token(&own) != token)
    }

    pub fn client(&self) -> Result<Client> {
        self.access().map(|(api, token)| Client::new(api, &token))
    }

    pub fn folder(&self) -> Result<NodeFolder> {
        let node = self.node.as_deref().unwrap_or(Path::new("ic"));
        let (name, dir) = (node.to_string_lossy(), self.dir.display());
        let named = NodeFolder::named(&self.dir, &name);
        if named.is_none() && name.contains('/') {
            return Ok(NodeFolder::open(node)?);
        }
        named.map_or_else(|| NodeFolder::open(node), Ok).map_err(|_| {
            if IncidentDir::exists(&self.dir) {
                anyhow!("{dir} has no node {name:?}; each has a folder in {dir}/nodes")
            } else {
                let remedy =
                    if HAS_TEST_BENCH { "start one with `echelon up`" } else { "give a node's folder as --node" };
                anyhow!("there is no incident in {dir}; {remedy}, or give --dir, or --api and --token")
            }
        })
    }
}

pub struct Session {
    client: Client,
    runtime: Runtime,
    pub json: bool,
}

/// Makes a call and unwraps the variant of `Reply` that goes with it.
macro_rules! call {
    ($session:expr, $request:expr => $variant:ident) => {
        $session.call($request).map(echelon_api::body_of!($variant))
    };
}
pub(crate) use call;

fn takes_stale(request: &Request) -> bool {
    use Request::*;
    matches!(request, Roster(_) | Summary(_) | Positions(_) | Nearest(_) | Health(_) | Commands(_) | RollCall { .. })
}

impl Session {
    pub fn call(&self, request: Request) -> Result<Reply> {
        self.run(takes_stale(&request), self.client.call_within(PATIENCE, request))
    }

    /// For a caller that tells refusals apart.
    pub fn try_call(&self, request: Request) -> Result<Reply, CallError> {
        self.runtime.block_on(self.client.call_within(PATIENCE, request))
    }

    pub fn status(&self) -> Result<Status> {
        call!(self, Request::Status => Status)
    }

    /// Makes a call and shows its reply, as `show` does. JSON is passed on as it came, since it may be megabytes.
    pub fn call_and_show(&self, request: Request, for_people: impl FnOnce(Reply) -> Result<()>) -> Result<()> {
        if !self.json {
            let reply = self.call(request)?;
            let doubts = doubts::of(&reply)?;
            for_people(reply)?;
            return output::lines(doubts);
        }
        output::json_text(&self.run(takes_stale(&request), self.client.json_within(PATIENCE, request))?)
    }

    /// Hands it on in pieces that end with a line.
    pub fn download_record(&self, query: &RecordQuery, mut take: impl FnMut(&str) -> Result<()>) -> Result<()> {
        let (mut download, mut rest) = (self.run(false, self.client.record(PATIENCE, query))?, Vec::new());
        let cut_short = |error| anyhow!("the record has been cut short, so read it again; {error}");
        while let Some(piece) = self.runtime.block_on(download.piece()).map_err(cut_short)? {
            rest.extend_from_slice(&piece);
            let end = rest.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
            take(str::from_utf8(rest.drain(..end).as_slice())?)?;
        }
        Ok(())
    }

    /// Adds advice to an error.
    fn run<T>(&self, takes_stale: bool, call: impl Future<Output = Result<T, CallError>>) -> Result<T> {
        let result = self.runtime.block_on(call);
        let api = self.client.api();
        let advice = match &result {
            // A node that takes any free port has none until it runs.
            Err(CallError::Unreachable(_)) if api.port() == 0 => "start it with `echelon node`".into(),
            Err(CallError::Unreachable(_)) => {
                format!(
                    "is {}`echelon node` running it at {api}?",
                    if HAS_TEST_BENCH { "`echelon up` or " } else { "" }
                )
            }
            Err(CallError::OutcomeUnknown(Doubt::Unanswered(_))) => {
                format!("the call to {api} may or may not have taken effect")
            }
            Err(CallError::Refused(error)) if error.code == ErrorCode::WrongTier => {
                "choose another node with --node".into()
            }
            Err(CallError::Refused(error)) if error.code == ErrorCode::CatchingUp => {
                format!(
                    "try again{}",
                    if takes_stale { ", or add --stale" } else { " once `echelon status` says ready" }
                )
            }
            _ => return Ok(result?),
        };
        result.map_err(|error| anyhow!("{error} ({advice})"))
    }

    /// Prints a reply as JSON if that was asked for, and otherwise for people.
    pub fn show<T: Serialize>(&self, reply: &T, for_people: impl FnOnce(&T) -> Result<()>) -> Result<()> {
        if self.json {
            return output::json(reply);
        }
        for_people(reply)?;
        output::lines(doubts::of(reply)?)
    }
}
