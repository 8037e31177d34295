//! Puts all hosts' records into one order. Each lane is parsed on a thread of its own.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, Scope};

use anyhow::Result;
use echelon_checker::history::{Entry, Phase, Record};

use super::{Life, lane};

const BATCH_BYTES: usize = 128 << 10;

type Batch = Vec<Record>;
type ReadLane = fn(&[Life], &mut dyn FnMut(Record, usize) -> bool) -> Result<()>;

struct Lane {
    batches: Receiver<Result<Batch>>,
    /// Freeing a batch costs about as much as judging it, so it goes back to the thread that made it.
    spent: Sender<Batch>,
    batch: Batch,
    next: usize,
    has_checked: bool,
}

impl Lane {
    fn start<'s>(scope: &'s Scope<'s, '_>, lives: &'s [Life], read: ReadLane) -> Self {
        let ((sender, batches), (spent, returned)) = (mpsc::sync_channel(1), mpsc::channel());
        scope.spawn(move || {
            let (mut batch, mut bytes) = (Batch::new(), 0);
            let result = read(lives, &mut |record, length| {
                batch.push(record);
                bytes += length;
                if bytes < BATCH_BYTES {
                    return true;
                }
                bytes = 0;
                returned.try_iter().for_each(drop::<Batch>);
                sender.send(Ok(std::mem::take(&mut batch))).is_ok()
            });
            // The merge may have stopped on an error elsewhere.
            let _ = sender.send(result.map(|()| batch));
        });
        Self { batches, spent, batch: Batch::new(), next: 0, has_checked: false }
    }

    fn peek(&mut self) -> Result<Option<&Record>> {
        while self.next == self.batch.len() {
            let Ok(batch) = self.batches.recv() else { return Ok(None) };
            let _ = self.spent.send(std::mem::replace(&mut self.batch, batch?));
            self.next = 0;
        }
        Ok(Some(&self.batch[self.next]))
    }
}

/// Gives `take` the whole history after its header. A phase begins when the first host says so.
pub fn merge(hosts: &[Vec<Life>], mut take: impl FnMut(&Record) -> Result<()>) -> Result<()> {
    const LANES: [ReadLane; 2] = [|lives, sink| lane::writes(lives, sink), |lives, sink| lane::reads(lives, sink)];
    thread::scope(|scope| {
        let lanes = LANES.into_iter().flat_map(|read| hosts.iter().map(move |lives| Lane::start(scope, lives, read)));
        let mut lanes: Vec<_> = lanes.collect();
        let (mut heads, mut phases) = (BinaryHeap::new(), Vec::new());
        for (index, lane) in lanes.iter_mut().enumerate() {
            heads.extend(lane.peek()?.map(|record| Reverse((record.at_us, index))));
        }
        while let Some(Reverse((_, index))) = heads.pop() {
            let lane = &mut lanes[index];
            let record = &lane.batch[lane.next];
            let counts = match record.entry {
                Entry::Phase(phase) => {
                    lane.has_checked |= phase == Phase::Check;
                    let is_new = !phases.contains(&phase);
                    phases.extend(is_new.then_some(phase));
                    is_new
                }
                // A standing poll of a host that is a moment behind must not pass for a final read.
                Entry::Read { .. } | Entry::RollCall(_) => lane.has_checked || !phases.contains(&Phase::Check),
                _ => true,
            };
            if counts {
                take(record)?;
            }
            lane.next += 1;
            heads.extend(lane.peek()?.map(|record| Reverse((record.at_us, index))));
        }
        Ok(())
    })
}
