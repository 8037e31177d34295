//! The task that looks after one node. It takes orders one at a time, so a slow one holds up that node alone.

use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use echelon_api::Request;
use echelon_checker::history::STOLEN_SUFFIX;
use echelon_daemon::Client;
use echelon_incident::NodeId;
use echelon_scenario::{CallId, Outcome, SnapshotId, StartDisk};
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;

use super::caller::{Caller, Unreachable};
use super::process::Process;
use super::{Common, NodePlan, Order, disk};
use crate::event::Stopped;

const TAIL_LINES: usize = 20;

struct Running {
    process: Process,
    output: UnixStream,
    paused: watch::Sender<bool>,
    caller: Arc<Caller>,
}

pub(super) struct Keeper {
    plan: NodePlan,
    common: Arc<Common>,
    running: Option<Running>,
    disk_full: bool,
}

impl Keeper {
    pub fn new(plan: NodePlan, common: Arc<Common>) -> Self {
        Self { plan, common, running: None, disk_full: false }
    }

    pub async fn run(mut self, orders: mpsc::UnboundedReceiver<Order>) {
        if let Err(error) = self.serve(orders).await {
            self.common.fail(&self.plan.name, error);
        }
    }

    async fn serve(&mut self, mut orders: mpsc::UnboundedReceiver<Order>) -> Result<()> {
        let mut output = [0; 1024];
        loop {
            tokio::select! {
                // Output first, so that a crash just before a kill is still seen.
                biased;
                Some(read) = async { Some(self.running.as_mut()?.output.read(&mut output).await) } => match read? {
                    0 => {
                        let stopped = Stopped(self.post_mortem().await?);
                        self.common.fail(&self.plan.name, anyhow!(stopped));
                    }
                    length => self.log(&output[..length])?,
                },
                order = orders.recv() => match order {
                    Some(order) => self.obey(order).await?,
                    None => return Ok(()),
                },
            }
        }
    }

    async fn obey(&mut self, order: Order) -> Result<()> {
        match order {
            Order::Call(id, request) => self.call(id, *request),
            Order::Start(disk) => self.start(disk).await?,
            Order::Kill => drop(self.kill().await?),
            Order::Snapshot(snapshot) => self.snapshot(snapshot).await.context("can't copy its data")?,
            Order::Paused(paused) => {
                let running = self.running.as_ref().context("it can't pause or resume, as it isn't running")?;
                running.paused.send_replace(paused);
                if paused { running.process.pause().await } else { running.process.resume() }?;
            }
            Order::DiskFull(full) => {
                self.disk_full = full;
                self.running.iter().try_for_each(|running| running.process.set_disk_full(full))?;
            }
            Order::NewKey(key) => {
                let (folder, name) = (self.plan.folder.clone(), self.plan.name.clone());
                spawn_blocking(move || disk::give_key(&folder, &name, key))
                    .await?
                    .context("can't give it its new key")?;
            }
            Order::Steal(slot, orders, api) => self.lose_to_thief(slot, orders, api).context("can't steal it")?,
            Order::Clock(offset_s) => self.plan.clock.as_ref().context("its clock can't be set")?.set(offset_s)?,
        }
        Ok(())
    }

    /// The thief keeps the folder, so the unit goes on in a new one.
    fn lose_to_thief(&mut self, slot: NodeId, orders: mpsc::UnboundedReceiver<Order>, api: SocketAddr) -> Result<()> {
        let mut running = self.running.take().context("it isn't running")?;
        self.common.meter.detach(self.plan.node);
        running.caller.hang_up();
        running.paused.send_replace(false);
        running.caller = self.caller(&running.paused)?;
        running.process.resume()?;
        running.process.set_disk_full(false)?;
        let folder = disk::sibling(&self.plan.folder, slot.0)?;
        let plan = NodePlan {
            node: slot,
            name: format!("{}{STOLEN_SUFFIX}", self.plan.name),
            is_device: false,
            folder: std::mem::replace(&mut self.plan.folder, folder),
            args: Vec::new(),
            api: std::mem::replace(&mut self.plan.api, api),
            log: self.plan.log.with_extension("stolen.log"),
            clock: None,
        };
        tokio::spawn(Self { running: Some(running), ..Self::new(plan, self.common.clone()) }.run(orders));
        Ok(())
    }

    fn caller(&self, paused: &watch::Sender<bool>) -> Result<Arc<Caller>> {
        let client = Client::new(self.plan.api, &self.plan.folder.token()?);
        Ok(Arc::new(Caller::new(client, paused.subscribe(), self.common.emits_at_once)))
    }

    fn call(&self, id: CallId, request: Request) {
        let Some(running) = &self.running else { return self.common.report(id, Outcome::NotSent) };
        let (caller, common, name) = (running.caller.clone(), self.common.clone(), self.plan.name.clone());
        tokio::spawn(async move {
            match caller.call(request).await {
                Ok(outcome) => common.report(id, outcome),
                Err(Unreachable(cause)) => {
                    common.report(id, Outcome::NotSent);
                    // To carry on would be to judge the node under less load than the scenario asks for.
                    if caller.runs_on().await {
                        common.fail(&name, anyhow!("it is running, but can't be connected to: {cause}"));
                    }
                }
            }
        });
    }

    async fn start(&mut self, start_disk: StartDisk) -> Result<()> {
        if start_disk != StartDisk::Kept {
            let folder = self.plan.folder.clone();
            spawn_blocking(move || disk::prepare(&folder, start_disk)).await?.context("can't replace its data")?;
        }
        let executable = &self.common.executable;
        let mut command = Command::new(executable);
        command.arg("node").arg(self.plan.folder.path()).args(&self.plan.args);
        command.args(["listen", "api"].map(|option| format!("--{option}={}", self.plan.api)));
        self.plan.clock.iter().for_each(|clock| clock.impose(&mut command));
        let started = Process::start(&self.common.spawner, command, self.disk_full).await;
        let (process, output) = started.with_context(|| format!("can't start {}", executable.display()))?;
        self.common.meter.attach(self.plan.node, process.id());
        // A new client, as the last process's connections are dead.
        let paused = watch::Sender::new(false);
        let caller = self.caller(&paused)?;
        self.running = Some(Running { process, output: UnixStream::from_std(output)?, paused, caller });
        Ok(())
    }

    async fn kill(&mut self) -> Result<String> {
        let running = self.running.take().context("it can't be killed, as it isn't running")?;
        self.common.meter.detach(self.plan.node);
        Ok(running.process.kill().await?)
    }

    /// The process stands still during the copy, which makes it what a crash at that moment would leave.
    async fn snapshot(&self, snapshot: SnapshotId) -> Result<()> {
        if let Some(running) = &self.running {
            running.process.pause().await?;
        }
        let folder = self.plan.folder.clone();
        spawn_blocking(move || disk::snapshot(&folder, snapshot)).await??;
        let mut to_resume = self.running.iter().filter(|running| !*running.paused.borrow());
        Ok(to_resume.try_for_each(|running| running.process.resume())?)
    }

    /// Nodes say little, so the file is opened each time, which saves a descriptor for each.
    fn log(&self, output: &[u8]) -> Result<()> {
        let written =
            File::options().create(true).append(true).open(&self.plan.log).and_then(|mut log| log.write_all(output));
        written.with_context(|| format!("can't write {}", self.plan.log.display()))
    }

    async fn post_mortem(&mut self) -> Result<String> {
        let status = self.kill().await?;
        let log = std::fs::read(&self.plan.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let skipped = log.lines().count().saturating_sub(TAIL_LINES);
        let tail: String = log.lines().skip(skipped).flat_map(|line| ["\n    ", line]).collect();
        let said = if tail.is_empty() { "its log is empty" } else { "its log ends:" };
        Ok(format!("it stopped by itself ({status}); {said}{tail}"))
    }
}
