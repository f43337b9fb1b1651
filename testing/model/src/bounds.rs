//! How far a search goes. No one search can hold everything at once, so each has a focus.

use crate::disks::{MAX_BOOTSTRAPS, MAX_REBUILDS};
use crate::exclusion::MAX_RETIREMENTS;
use crate::record::{MAX_ATTEMPTS, MAX_EPOCHS, MAX_SEQ};
use crate::state::{MAX_BALLOTS, MAX_RESTARTS};

/// Each counts over a whole run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bounds {
    /// The run starts with no state, so its first update is the opening, and a freeze may leave a tombstone.
    pub is_unopened: bool,
    /// Updates saved.
    pub updates: u8,
    /// Writers, all running at once.
    pub epochs: u8,
    /// Proposals by each writer.
    pub attempts: u8,
    /// Proposals whose signatures are wrong.
    pub invalid: u8,
    /// Freezes, all running at once.
    pub ballots: u8,
    /// Copies, lone receipts, certificates and verdicts that reach a replica, beyond what an update needs.
    pub copies: u8,
    /// Starts without a witness: with a good disk, an old one or an empty one.
    pub restarts: u8,
    /// How many of those may be with a good disk.
    pub reboots: u8,
    /// Times that a writer drops an update in flight and reads again, or sends a saved one again.
    pub retries: u8,
    /// Records that a rejoin fetches some time after a peer listed them.
    pub late_fetches: u8,
    /// Looks that settle a tail.
    pub looks: u8,
    /// One writer answers a read of its node, or refuses a step.
    pub has_read: bool,
    /// Incarnations that are retired, so as to exclude their replica. With any, only `restarts` and `slow_polls` apply.
    pub retirements: u8,
    /// Rejoins and exclusions whose pages come one at a time.
    pub slow_polls: u8,
    /// Disks are wiped and swapped without limit. Only `updates` and the bounds below apply.
    pub is_past_fault_model: bool,
    /// Lost stores that are rebuilt and trusted.
    pub rebuilds: u8,
    /// Disks put back to a copy of themselves.
    pub rollbacks: u8,
    /// Bootstraps by mistake.
    pub bootstraps: u8,
}

impl Bounds {
    /// Sets one bound from text such as `copies=2`.
    pub fn set(&mut self, setting: &str) -> Result<(), String> {
        let (name, value) = setting.split_once('=').ok_or(format!("{setting} is not NAME=NUMBER"))?;
        let (bound, limit) = match name {
            "updates" => (&mut self.updates, MAX_SEQ),
            "epochs" => (&mut self.epochs, MAX_EPOCHS),
            "attempts" => (&mut self.attempts, MAX_ATTEMPTS),
            "invalid" => (&mut self.invalid, u8::MAX),
            "ballots" => (&mut self.ballots, MAX_BALLOTS),
            "copies" => (&mut self.copies, u8::MAX),
            "restarts" => (&mut self.restarts, MAX_RESTARTS),
            "reboots" => (&mut self.reboots, MAX_RESTARTS),
            "retries" => (&mut self.retries, u8::MAX),
            "late_fetches" => (&mut self.late_fetches, u8::MAX),
            "looks" => (&mut self.looks, u8::MAX),
            "retirements" => (&mut self.retirements, MAX_RETIREMENTS),
            "slow_polls" => (&mut self.slow_polls, u8::MAX),
            "rebuilds" => (&mut self.rebuilds, MAX_REBUILDS),
            "rollbacks" => (&mut self.rollbacks, u8::MAX),
            "bootstraps" => (&mut self.bootstraps, MAX_BOOTSTRAPS),
            _ => return Err(format!("there is no bound named {name}")),
        };
        *bound = value
            .parse()
            .ok()
            .filter(|value| *value <= limit)
            .ok_or(format!("{name} goes from 0 to {limit}"))?;
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Focus {
    /// Three rival writers
    Writers,
    /// Invalid tails from rival writers, against a freeze
    OneChecker,
    /// One writer's invalid tails, receipts and retries, against a freeze
    Retries,
    /// Rival freezes against an update
    Freezes,
    /// Rival freezes against rival openings
    Openings,
    /// Looks that settle copied tails, against rival writers and a freeze
    Looks,
    /// A node's read, against an earlier writer's tails and a freeze
    Reads,
    /// A node's read, against an earlier writer's tail and a later writer
    ReadsAndWriters,
    /// Reboots and lost disks
    Rejoins,
    /// Rejoins that fetch late, among invalid tails
    LateFetches,
    /// Lost disks among rival writers
    RejoinAndWriters,
    /// Lost disks during a freeze
    RejoinAndFreezes,
    /// A lost disk among rival freezes
    RejoinAndRivalFreezes,
    /// A lost disk among rival freezes of an opening
    RejoinAndOpenings,
    /// A lost disk among looks and rival writers
    RejoinAndLooks,
    /// A little of everything
    Mixed,
    /// An excluded replica, among reboots and lost disks
    Exclusion,
    /// The same, with pages that come one at a time
    SlowExclusion,
    /// Several exclusions, of one replica or of different ones
    RivalExclusions,
    /// Any number of wiped and swapped disks, and a second bootstrap
    Births,
    /// Any number of wiped and swapped disks, among rebuilt and rolled-back ones
    ReturningDisks,
    /// Rolled-back disks beside lost stores, and the operator's `replace`
    Replacements,
}

const LEAST: Bounds = Bounds {
    is_unopened: false,
    updates: 1,
    epochs: 1,
    attempts: 1,
    invalid: 0,
    ballots: 0,
    copies: 0,
    restarts: 0,
    reboots: 0,
    retries: 0,
    late_fetches: 0,
    looks: 0,
    has_read: false,
    retirements: 0,
    slow_polls: 0,
    is_past_fault_model: false,
    rebuilds: 0,
    rollbacks: 0,
    bootstraps: 0,
};

impl Focus {
    /// Bounds that take a second or two.
    pub fn small(self) -> Bounds {
        match self {
            Focus::Writers => Bounds { epochs: 3, copies: 1, ..LEAST },
            Focus::OneChecker => Bounds { epochs: 2, invalid: 1, ballots: 1, copies: 1, ..LEAST },
            Focus::Retries => Bounds { updates: 2, attempts: 3, invalid: 1, ballots: 1, copies: 1, ..LEAST },
            Focus::Freezes => Bounds { ballots: 2, copies: 1, ..LEAST },
            Focus::Openings => Bounds { is_unopened: true, ..Focus::Freezes.small() },
            Focus::Looks => Bounds { epochs: 2, ballots: 1, copies: 1, looks: 1, ..LEAST },
            Focus::Reads => {
                Bounds { updates: 2, epochs: 2, attempts: 2, ballots: 1, has_read: true, ..LEAST }
            }
            Focus::ReadsAndWriters => Bounds { epochs: 3, has_read: true, ..LEAST },
            Focus::Rejoins => Bounds { restarts: 2, reboots: 1, ..LEAST },
            Focus::LateFetches => Bounds { attempts: 2, invalid: 1, restarts: 1, late_fetches: 1, ..LEAST },
            Focus::RejoinAndWriters => Bounds { epochs: 2, restarts: 1, ..LEAST },
            Focus::RejoinAndFreezes => Bounds { ballots: 1, restarts: 1, ..LEAST },
            Focus::RejoinAndRivalFreezes => Bounds { updates: 0, ballots: 2, restarts: 1, ..LEAST },
            Focus::RejoinAndOpenings => Bounds { is_unopened: true, ..Focus::RejoinAndFreezes.small() },
            Focus::RejoinAndLooks => Bounds { looks: 1, ..Focus::RejoinAndWriters.small() },
            Focus::Mixed => Bounds { epochs: 2, attempts: 2, ballots: 1, retries: 1, ..LEAST },
            Focus::Exclusion => Bounds { retirements: 1, restarts: 2, ..LEAST },
            Focus::SlowExclusion => Bounds { retirements: 1, restarts: 1, slow_polls: 3, ..LEAST },
            Focus::RivalExclusions => Bounds { retirements: 2, restarts: 1, ..LEAST },
            Focus::Births => Bounds { is_past_fault_model: true, bootstraps: 1, ..LEAST },
            Focus::ReturningDisks => Bounds { is_past_fault_model: true, rebuilds: 1, ..LEAST },
            Focus::Replacements => Bounds { is_past_fault_model: true, rollbacks: 1, ..LEAST },
        }
    }

    /// Bounds that take up to a few minutes on eight cores.
    pub fn large(self) -> Bounds {
        let small = self.small();
        match self {
            Focus::Writers => Bounds { updates: 3, attempts: 3, copies: 3, ..small },
            Focus::OneChecker => Bounds { updates: 2, attempts: 3, invalid: 2, ..small },
            Focus::Retries => Bounds { updates: 3, attempts: 4, invalid: 2, copies: 2, retries: 1, ..small },
            Focus::Freezes => Bounds { updates: 2, attempts: 2, ballots: 3, ..small },
            Focus::Openings => Bounds { epochs: 2, invalid: 1, copies: 2, ..small },
            Focus::Looks => Bounds { attempts: 2, invalid: 1, copies: 2, retries: 1, ..small },
            Focus::Reads => Bounds { copies: 1, ..small },
            Focus::ReadsAndWriters => Bounds { invalid: 1, copies: 1, ..small },
            Focus::Rejoins => Bounds { restarts: 3, reboots: 3, ..small },
            Focus::LateFetches => Bounds { copies: 1, restarts: 2, reboots: 1, ..small },
            Focus::RejoinAndWriters => Bounds { updates: 2, attempts: 2, restarts: 2, reboots: 1, ..small },
            Focus::RejoinAndFreezes => Bounds { copies: 1, restarts: 2, reboots: 1, ..small },
            Focus::RejoinAndRivalFreezes => Bounds { updates: 1, copies: 1, reboots: 1, ..small },
            Focus::RejoinAndOpenings => Bounds { ballots: 2, copies: 1, ..small },
            Focus::RejoinAndLooks => Bounds { copies: 2, reboots: 1, ..small },
            Focus::Mixed => Bounds { attempts: 1, invalid: 1, restarts: 1, reboots: 1, retries: 0, ..small },
            Focus::Exclusion => Bounds { restarts: 3, ..small },
            Focus::SlowExclusion => Bounds { restarts: 2, slow_polls: 2, ..small },
            Focus::RivalExclusions => Bounds { restarts: 2, ..small },
            Focus::Births => Bounds { rebuilds: 1, ..small },
            Focus::ReturningDisks => Bounds { rebuilds: 2, rollbacks: 1, ..small },
            Focus::Replacements => Bounds { rebuilds: 1, rollbacks: 3, ..small },
        }
    }
}
