//! The checker and the history file, on a thread of their own, so that a large reply never makes a call late.

use std::fs::File;
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::thread::{self, JoinHandle};

use echelon_checker::history::Record;
use echelon_checker::{Checker, Writer};

use crate::{Error, Micros};

/// Beyond this many batches, the conductor waits for the checker.
const BATCHES_MAX: usize = 8;

pub(super) type Batch = Vec<(Micros, Box<Record>)>;

enum Message {
    Records(Batch),
    QuietUntil(Sender<Micros>),
}

pub(super) struct Judge {
    messages: SyncSender<Message>,
    thread: JoinHandle<Result<Checker, Error>>,
}

impl Judge {
    pub(super) fn start(header: &Record, history: Option<&Path>) -> Result<Self, Error> {
        let open = |path: &Path| {
            let mut writer = Writer::new(BufWriter::new(File::create(path)?));
            writer.write(header)?;
            Ok((path.to_owned(), writer))
        };
        let file = history.map(|path| open(path).map_err(Error::file(path))).transpose()?;
        let checker = Checker::new(header)?;
        let (messages, inbox) = mpsc::sync_channel(BATCHES_MAX);
        Ok(Self { messages, thread: thread::spawn(move || judge(checker, file, &inbox)) })
    }

    /// `None` here and below means that the thread has stopped on an error, which `close` gives.
    pub(super) fn feed(&self, batch: Batch) -> Option<()> {
        self.messages.send(Message::Records(batch)).ok()
    }

    /// Waits for the checker to take in all that it was fed.
    pub(super) fn quiet_until(&self) -> Option<Micros> {
        let (sender, answer) = mpsc::channel();
        self.messages.send(Message::QuietUntil(sender)).ok()?;
        answer.recv().ok()
    }

    pub(super) fn close(self) -> Result<Checker, Error> {
        drop(self.messages);
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

fn judge(
    mut checker: Checker,
    mut file: Option<(PathBuf, Writer<BufWriter<File>>)>,
    inbox: &Receiver<Message>,
) -> Result<Checker, Error> {
    for message in inbox {
        match message {
            Message::Records(batch) => {
                for (_, record) in batch {
                    if let Some((path, writer)) = &mut file {
                        writer.write(&record).map_err(Error::file(path))?;
                    }
                    checker.feed(&record)?;
                }
            }
            Message::QuietUntil(asker) => asker.send(checker.quiet_until_us()).expect("the asker waits"),
        }
    }
    if let Some((path, writer)) = &mut file {
        writer.flush().map_err(Error::file(path))?;
    }
    Ok(checker)
}
