//! One real process for each tier, from `ic` down to a device.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use echelon_daemon::folder::NodeFolder;
use serde_json::Value;

pub const CHAIN: [&str; 5] = ["ic", "d1", "d1-s1", "d1-s1-c1", "d1-s1-c1-u1"];
pub const ANY_PORT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
const READY_WITHIN: Duration = Duration::from_secs(120);

/// Ends the process when dropped.
pub struct Running {
    process: Child,
    agent: ureq::Agent,
    api: SocketAddr,
    bearer: String,
    /// The option by which a child finds it.
    as_peer: String,
}

/// Returns once all are ready.
pub fn start_chain(binary: &Path, dir: &Path) -> Result<Vec<Running>> {
    let (mut chain, began) = (Vec::new(), Instant::now());
    for name in CHAIN {
        let node = Running::start(binary, &NodeFolder::in_incident(dir, name), chain.last())?;
        while node.json("/v1/status")?["state"] != "ready" {
            pause(began, name)?;
        }
        chain.push(node);
    }
    Ok(chain)
}

fn pause(began: Instant, name: &str) -> Result<()> {
    ensure!(began.elapsed() < READY_WITHIN, "{name} is not ready");
    std::thread::sleep(Duration::from_millis(10));
    Ok(())
}

impl Running {
    /// Returns once it listens.
    pub fn start(binary: &Path, folder: &NodeFolder, parent: Option<&Self>) -> Result<Self> {
        let (began, name) = (Instant::now(), folder.path().file_name().unwrap_or_default().to_string_lossy());
        let peer = parent.map(|parent| &parent.as_peer);
        let process = Command::new(binary).arg("node").arg(folder.path()).arg("--log=error").args(peer).spawn()?;
        let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
        let bearer = format!("Bearer {}", folder.token()?);
        let mut node = Self { process, agent, api: ANY_PORT, bearer, as_peer: String::new() };
        loop {
            if let Some(bound) = folder.bound().filter(|bound| bound.pid == node.process.id()) {
                (node.api, node.as_peer) = (bound.api, format!("--peer={name}={}", bound.listen));
                return Ok(node);
            }
            pause(began, &name)?;
        }
    }

    pub fn get(&self, path: &str) -> Result<Vec<u8>> {
        let request = self.agent.get(format!("http://{}{path}", self.api)).header("authorization", &self.bearer);
        Ok(request.call()?.body_mut().with_config().read_to_vec()?)
    }

    pub fn json(&self, path: &str) -> Result<Value> {
        Ok(serde_json::from_slice(&self.get(path)?)?)
    }

    pub fn post(&self, path: &str, body: &Value) -> Result<Value> {
        let request = self.agent.post(format!("http://{}{path}", self.api)).header("authorization", &self.bearer);
        Ok(serde_json::from_slice(&request.send(body.to_string())?.body_mut().read_to_vec()?)?)
    }

    /// Of all its present threads.
    pub fn cpu_time(&self) -> Result<Duration> {
        let of_thread = |thread: std::io::Result<std::fs::DirEntry>| {
            let stat = std::fs::read_to_string(thread?.path().join("schedstat"))?;
            Ok(Duration::from_nanos(stat.split(' ').next().unwrap_or_default().parse()?))
        };
        std::fs::read_dir(format!("/proc/{}/task", self.process.id()))?.map(of_thread).sum()
    }

    pub fn peak_memory(&self) -> Result<String> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        Ok(status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim().to_owned())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        // It may have ended already.
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
