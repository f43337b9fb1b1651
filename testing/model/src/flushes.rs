//! One store's log and durable witness, flushed side by side, under kills, power cuts and a backup.
//!
//! A frame is drawn once, and what a log holds is the set of its frames. Each file has one content in the page cache and
//! one on its disk. A start may not reach the witness, and then writes frames on which no vote rests.

use std::fmt::Arguments;

use crate::search::{Model, visit_all};
use crate::{Outcome, Property};

const FRAMES: u8 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FlushRule {
    /// An answer waits for the log's flush.
    AwaitLog,
    /// It waits for the witness's too.
    AwaitWitness,
    /// The witness holds a copy of a frame that it names before the log's flush has returned.
    HoldCopy,
    /// It does that only once the frame before is durable in the log.
    OneFrameAhead,
    /// A start takes the copy only if the log has the frame before it.
    CopyMustFollow,
    /// It takes the copy too if other frames were written while the witness was away.
    CopyMayComeLate,
    /// It keeps those frames.
    KeepLaterFrames,
    /// A witness gives its copy up only once the log has that frame durably.
    ConfirmAfterLog,
}

type Frames = u8;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct File<T> {
    cached: T,
    durable: T,
}

impl<T: Copy> File<T> {
    fn flushed(self) -> Self {
        Self { durable: self.cached, ..self }
    }

    fn dropped(self) -> Self {
        Self { cached: self.durable, ..self }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Testimony {
    named: Frames,
    has_copy: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Process {
    #[default]
    Down,
    /// It could not reach the witness.
    Unwitnessed,
    Idle,
    Flushing(Frames),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Machine {
    log: File<Frames>,
    witness: File<Testimony>,
    process: Process,
    drawn: u8,
    answered: Frames,
    backup: Frames,
    was_restored: bool,
    /// What a store has told while it could not reach its witness. No witness guards that against a restore.
    told: Frames,
    broken: Option<Property>,
}

struct Flushes(Option<FlushRule>);

type Visit<'a> = &'a mut dyn FnMut(Machine, Arguments);

pub fn explore_flushes(without: Option<FlushRule>) -> Outcome {
    visit_all(&Flushes(without))
}

impl Model for Flushes {
    type State = Machine;

    fn first(&self) -> Machine {
        Machine::default()
    }

    fn successors(&self, now: &Machine, visit: Visit) {
        let mut step = |next, what: &str| visit(next, format_args!("{what}"));
        let (Machine { log, witness, .. }, down) = (*now, Machine { process: Process::Down, ..*now });
        step(Machine { log: log.flushed(), ..*now }, "the log reaches its disk");
        step(Machine { witness: witness.flushed(), ..*now }, "the witness reaches its disk");
        step(down, "the process is killed");
        step(Machine { log: log.dropped(), witness: witness.dropped(), ..down }, "the power goes");
        step(Machine { backup: log.cached, ..*now }, "the store is backed up");
        let with_new_frame = (now.drawn < FRAMES).then(|| (log.cached | 1 << now.drawn, now.drawn + 1));
        match (now.process, with_new_frame) {
            (Process::Down, _) => self.start(now, &mut step),
            (Process::Flushing(frames), _) => self.flush(now, frames, &mut step),
            (_, None) => {}
            (Process::Unwitnessed, Some((frames, drawn))) => {
                let log = File { cached: frames, durable: frames };
                step(Machine { log, drawn, told: frames, ..*now }, "a frame is written with no witness");
            }
            (Process::Idle, Some((frames, drawn))) => {
                if log.durable == log.cached || !self.holds(FlushRule::OneFrameAhead) {
                    step(Machine { process: Process::Flushing(frames), drawn, ..*now }, "a frame is begun");
                }
            }
        }
        if now.process == Process::Idle
            && (log.durable == log.cached || !self.holds(FlushRule::ConfirmAfterLog))
        {
            let cached = Testimony { named: log.cached, has_copy: false };
            step(
                Machine { witness: File { cached, ..witness }, ..*now },
                "the witness is written with no copy",
            );
        }
    }

    fn broken_property(&self, machine: &Machine) -> Option<Property> {
        let answers = machine.answered | machine.told;
        let lacks_an_answer = machine.log.durable & answers != answers;
        // So it may lose its power and its witness at once.
        machine.broken.or((lacks_an_answer && !machine.was_restored).then_some(Property::SavedNeverLost))
    }

    fn is_complete(&self, machine: &Machine) -> bool {
        machine.was_restored
            && machine.process == Process::Idle
            && machine.backup & machine.answered != machine.answered
    }
}

impl Flushes {
    fn holds(&self, rule: FlushRule) -> bool {
        self.0 != Some(rule)
    }

    fn flush(&self, now: &Machine, frames: Frames, step: &mut dyn FnMut(Machine, &str)) {
        let cached = Testimony { named: frames, has_copy: self.holds(FlushRule::HoldCopy) };
        step(Machine { log: File { cached: frames, ..now.log }, ..*now }, "the log is written");
        step(Machine { witness: File { cached, ..now.witness }, ..*now }, "the witness is written");
        let is_logged =
            if self.holds(FlushRule::AwaitLog) { now.log.durable } else { now.log.cached } == frames;
        if is_logged && (now.witness.durable == cached || !self.holds(FlushRule::AwaitWitness)) {
            step(Machine { answered: frames, process: Process::Idle, ..*now }, "the replica answers");
        }
    }

    fn start(&self, now: &Machine, step: &mut dyn FnMut(Machine, &str)) {
        let log = File { cached: now.backup, durable: now.backup };
        step(Machine { log, was_restored: true, ..*now }, "the backup is put back");
        step(Machine { process: Process::Unwitnessed, ..*now }, "a start cannot reach the witness");

        let (found, Testimony { named, has_copy }) = (now.log.cached, now.witness.cached);
        let newest = named.checked_ilog2().map_or(0, |place| 1 << place);
        let earlier = found & (newest.max(1) - 1);
        let follows = earlier == named - newest || !self.holds(FlushRule::CopyMustFollow);
        let cached = if earlier | (found & newest) == named {
            found
        } else if has_copy && follows && (found == earlier || self.holds(FlushRule::CopyMayComeLate)) {
            newest | if self.holds(FlushRule::KeepLaterFrames) { found } else { earlier }
        } else {
            return step(
                Machine { broken: (!now.was_restored).then_some(Property::RealDisksResume), ..*now },
                "a start is refused",
            );
        };
        let broken = (cached & now.answered != now.answered).then_some(Property::SavedNeverLost);
        step(
            Machine { log: File { cached, ..now.log }, process: Process::Idle, broken, ..*now },
            "the store starts as whole",
        );
    }
}
