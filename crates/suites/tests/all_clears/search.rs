//! Plays many stories, and each beginning that they share only once. Running nodes can't be copied, so the process is.

use std::fs::File;
use std::io::{Read, Seek, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Mutex, PoisonError};

use crate::oracle::{Start, Step};
use crate::stage::{Cue, Stage, cues};

/// A copy has only the thread that made it, so no other search may hold a lock just then.
static SEARCHING: Mutex<()> = Mutex::new(());

const CUT_SHORT: &str = "a crew refused it";

/// A line for each story that ended early, up to the step that ended it. The shortest is first.
pub struct Endings {
    pub faults: Vec<String>,
    pub refusals: Vec<String>,
}

pub fn search(stories: impl IntoIterator<Item = (Start, Vec<Step>)>) -> Endings {
    let mut stories = Vec::from_iter(stories.into_iter().map(|(start, steps)| (start, cues(&steps))));
    stories.sort();
    let _alone = SEARCHING.lock().unwrap_or_else(PoisonError::into_inner);
    let mut log = tempfile::Builder::new().append(true).tempfile().unwrap().into_file();
    let (cores, mut running) = (std::thread::available_parallelism().unwrap().get(), 0);
    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(|| {
        for stories in stories.chunk_by(|one, other| one.0 == other.0) {
            let mut stage = Stage::new(stories[0].0);
            for branch in branches(stories, 0) {
                (running == cores).then(wait_for_a_copy);
                running = cores.min(running + 1);
                in_a_copy(|| play(&mut stage, branch, 0, &log));
            }
        }
        (0..running).for_each(|_| wait_for_a_copy());
    });
    let mut text = String::new();
    log.rewind().and_then(|()| log.read_to_string(&mut text)).unwrap();
    let mut lines = Vec::from_iter(text.lines().map(str::to_owned));
    lines.sort_by_cached_key(|line| (line.split(':').next().map(|story| story.matches(',').count()), line.clone()));
    let (refusals, faults) = lines.into_iter().partition(|line| line.ends_with(CUT_SHORT));
    Endings { faults, refusals }
}

type Story = (Start, Vec<Cue>);

/// Those that have a cue at this place, by that cue.
fn branches(stories: &[Story], place: usize) -> impl Iterator<Item = &[Story]> {
    stories.chunk_by(move |one, other| one.1.get(place) == other.1.get(place)).filter(move |it| it[0].1.len() > place)
}

/// The stories are alike up to `place` and at it, and the stage has come that far.
fn play(stage: &mut Stage, stories: &[Story], place: usize, mut log: &File) {
    let (start, cues) = &stories[0];
    let played = catch_unwind(AssertUnwindSafe(|| stage.follow(cues[place])));
    let played = played.unwrap_or_else(|panic| Err(format!("a panic, {:?}", panic.downcast_ref::<String>())));
    if let Some(ending) = played.map_or_else(Some, |goes_on| (!goes_on).then(|| CUT_SHORT.to_owned())) {
        return log.write_all(format!("{start:?} {:?}: {ending}\n", &cues[..=place]).as_bytes()).unwrap();
    }
    let mut branches = branches(stories, place + 1).peekable();
    while let Some(branch) = branches.next() {
        if branches.peek().is_none() {
            return play(stage, branch, place + 1, log);
        }
        in_a_copy(|| play(stage, branch, place + 1, log));
        wait_for_a_copy();
    }
}

fn in_a_copy(work: impl FnOnce()) {
    // SAFETY: every other thread is waiting for this one, and the C library makes its allocator safe to use in the copy.
    let copy = unsafe { libc::fork() };
    assert!(copy >= 0, "{}", std::io::Error::last_os_error());
    if copy == 0 {
        let has_failed = catch_unwind(AssertUnwindSafe(work)).is_err();
        // SAFETY: the copy owns nothing that must be dropped.
        unsafe { libc::_exit(has_failed.into()) }
    }
}

fn wait_for_a_copy() {
    let mut status = 0;
    // SAFETY: the pointer is to a live integer.
    let copy = unsafe { libc::wait(&mut status) };
    assert!(copy > 0 && status == 0, "a copy ended with the status {status}");
}
