//! Becoming the one writer, and noticing that another has.

use std::time::Duration;

use quorum::{Answer, Epoch, Refusal, Request, Time, Vector, doubled};
use rand::Rng;

use super::{
    Error, GIVE_UP,
    call::{Call, Ending},
    link::Link,
};

/// Time for a rival that holds promises to announce itself before it is taken for dead.
const GRACE: Duration = Duration::from_millis(100);

/// Tells a restart from a takeover, for a program that its supervisor starts again whether or not it was fenced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Succession {
    /// Goes into each of this writer's epochs. The program draws it at random, and keeps it.
    pub mark: u32,
    /// This writer is fenced, and disturbs nobody, unless the last one had one of these marks. `None` allows any.
    pub only_after: Option<Vec<u32>>,
    /// Also allows the writer of this epoch, which an operator has named.
    pub or_after: Option<Epoch>,
}

impl Succession {
    /// The mark of every writer that has no succession.
    pub const UNMARKED: u32 = 0;

    pub fn allows(&self, rival: Epoch) -> bool {
        let mark = if rival.random as u32 == 0 { Self::UNMARKED } else { (rival.random >> 32) as u32 };
        self.or_after.is_some_and(|named| named.random == rival.random)
            || self.only_after.as_ref().is_none_or(|marks| marks.contains(&mark))
    }
}

/// A change that the writer must act on.
pub(super) enum Turn {
    Began(Epoch),
    /// The epoch was outbid by a writer that never announced itself, and a new one is being taken.
    Lapsed,
    Fenced,
}

enum Stage {
    Idle,
    /// The next round starts at this time.
    Pausing(Time),
    Asking(u64, Box<Call>),
    /// With the error for every later call.
    Fenced(Error),
}

pub(super) struct Takeover {
    stage: Stage,
    /// The epoch held or being taken. Its random half is the same in all of this writer's epochs.
    epoch: Epoch,
    highest_seen: Epoch,
    /// The random half of the last rival that was taken for dead, and how often. Each time doubles its grace.
    outbid: (u64, u8),
    succession: Option<Succession>,
    turn: Option<Turn>,
}

impl Takeover {
    pub fn new(link: &mut Link, wanted: bool, succession: Option<Succession>) -> Self {
        let fresh = (link.random.random::<u64>() >> 32).max(1);
        // The upper half alone must rank two writers, since a read of values gives out only that.
        let random = succession.as_ref().map_or(fresh << 32, |own| u64::from(own.mark) << 32 | fresh);
        let epoch = Epoch { counter: 0, random };
        let stage = if wanted { Stage::Pausing(link.now) } else { Stage::Idle };
        Self { stage, epoch, highest_seen: epoch, outbid: (0, 0), succession, turn: None }
    }

    /// Whether it has yet to be told to begin.
    pub fn is_held(&self) -> bool {
        matches!(self.stage, Stage::Idle) && self.epoch.counter == 0
    }

    pub fn is_fenced(&self) -> bool {
        matches!(self.stage, Stage::Fenced(_))
    }

    pub fn ending(&self) -> Option<Error> {
        if let Stage::Fenced(error) = &self.stage { Some(error.clone()) } else { None }
    }

    pub fn is_removed(&self) -> bool {
        self.highest_seen == Epoch::LAST || self.ending() == Some(Refusal::NodeRemoved.into())
    }

    pub fn awaits(&self, id: u64) -> bool {
        matches!(self.stage, Stage::Asking(asked, _) if asked == id)
    }

    pub fn next_due(&self, link: &Link) -> Time {
        match &self.stage {
            Stage::Pausing(until) => *until,
            Stage::Asking(_, call) => call.next_due(link),
            Stage::Idle | Stage::Fenced(_) => Time::MAX,
        }
    }

    pub fn take_turn(&mut self) -> Option<Turn> {
        self.turn.take()
    }

    pub fn ask_again(&mut self, replica: u8) {
        if let Stage::Asking(_, call) = &mut self.stage {
            call.ask_again(replica);
        }
    }

    pub fn hear_of_writer(&mut self, link: &Link, announced: Epoch) {
        match link.epoch {
            _ if self.is_fenced() => {}
            Some(mine) if mine.is_fenced_by(announced) => {
                self.highest_seen = self.highest_seen.max(announced);
                self.fence(Error::Fenced)
            }
            None if announced == Epoch::LAST => self.fence(Refusal::NodeRemoved.into()),
            // A replica may have heard of a writer whose epoch it has not promised.
            None => self.highest_seen = self.highest_seen.max(announced),
            Some(_) => {}
        }
    }

    fn fence(&mut self, error: Error) {
        (self.stage, self.turn) = (Stage::Fenced(error), Some(Turn::Fenced));
    }

    pub fn superseded(&mut self, link: &mut Link, promised: Epoch, announced: Epoch) {
        self.observe(link, promised, announced);
        if matches!(self.stage, Stage::Idle) && link.epoch.is_some() {
            self.pause(link);
        }
    }

    pub fn hear(&mut self, link: &mut Link, from: u8, vector: &Vector, answer: Answer) {
        if let Answer::Epochs { promised, announced } = answer {
            link.peers.set_serving(from, true);
            self.observe(link, promised, announced);
        }
        if let Stage::Asking(_, call) = &mut self.stage {
            call.hear(link, from, vector, answer);
        }
        self.tick(link);
    }

    pub fn tick(&mut self, link: &mut Link) {
        match &mut self.stage {
            // Asking again for the epoch held changes nothing, and shows what a majority has heard.
            Stage::Pausing(until) if *until <= link.now && link.epoch == Some(self.epoch) => {
                self.ask(link, Request::Promise(self.epoch));
            }
            // So does asking for the lowest epoch, while a bid would make the rightful writer read every channel again.
            Stage::Pausing(_) if self.epoch.counter == 0 && self.succession.is_some() => {
                self.ask(link, Request::Promise(Epoch::default()));
            }
            Stage::Pausing(until) if *until <= link.now => self.outbid(link),
            Stage::Asking(id, call) => match call.ending(link) {
                Some(Ending::Agreed) if !may_follow(self.succession.as_ref(), self.epoch, call) => {
                    self.fence(Error::Fenced)
                }
                Some(Ending::Agreed) if self.epoch.counter == 0 => self.outbid(link),
                Some(Ending::Agreed) => {
                    let announcing = matches!(call.request, Request::Announce(_));
                    self.agreed(link, announcing);
                }
                _ => call.ask(link, *id),
            },
            _ => {}
        }
    }

    fn observe(&mut self, link: &Link, promised: Epoch, announced: Epoch) {
        self.highest_seen = self.highest_seen.max(promised);
        self.hear_of_writer(link, announced);
    }

    fn agreed(&mut self, link: &mut Link, announcing: bool) {
        let held = link.epoch == Some(self.epoch);
        // With no higher promise seen, each of the majority has promised exactly this epoch.
        match (self.highest_seen > self.epoch, held) {
            (true, true) => {
                self.turn = Some(Turn::Lapsed);
                self.outbid = (self.highest_seen.random, self.times_outbid().saturating_add(1));
                self.outbid(link);
            }
            // The first bid is made blind, so losing it shows no rival.
            (true, false) if self.epoch.counter == 1 => self.outbid(link),
            (true, false) => self.pause(link),
            (false, true) => self.stage = Stage::Idle,
            (false, false) if announcing => {
                (self.stage, link.epoch, self.turn) =
                    (Stage::Idle, Some(self.epoch), Some(Turn::Began(self.epoch)));
            }
            (false, false) => self.ask(link, Request::Announce(self.epoch)),
        }
    }

    fn outbid(&mut self, link: &mut Link) {
        self.epoch = self.highest_seen.max(self.epoch).next(self.epoch.random);
        self.ask(link, Request::Promise(self.epoch));
    }

    fn pause(&mut self, link: &mut Link) {
        let grace = doubled(GRACE, self.times_outbid(), GIVE_UP);
        self.stage = Stage::Pausing(link.now + link.random.random_range(grace..2 * grace));
    }

    fn times_outbid(&self) -> u8 {
        let (rival, times) = self.outbid;
        if rival == self.highest_seen.random && self.highest_seen > self.epoch { times } else { 0 }
    }

    fn ask(&mut self, link: &mut Link, request: Request) {
        let (id, mut call) = (link.next_id(), Call::new(link, request));
        call.ask(link, id);
        self.stage = Stage::Asking(id, Box::new(call));
    }
}

/// The newest epoch that the call's majority has heard announced.
pub(super) fn last_writer(call: &Call) -> Epoch {
    let announced = call.poll.answers().filter_map(|(_, answer)| match answer {
        Answer::Epochs { announced, .. } => Some(*announced),
        _ => None,
    });
    announced.max().unwrap_or_default()
}

fn may_follow(succession: Option<&Succession>, own: Epoch, call: &Call) -> bool {
    let last = last_writer(call);
    last == Epoch::default() || last.random == own.random || succession.is_none_or(|own| own.allows(last))
}
