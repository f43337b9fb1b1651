//! When a running store writes to its two witnesses, and when its answers wait for the durable one.
//!
//! A store that has not been admitted writes to neither. So a backup that is started by mistake leaves the real disk
//! all that it needs to prove itself.

use std::sync::Arc;

use quorum::{Change, Incarnation, Meta};

use crate::{
    Result,
    durable_witness::{Anchor, DurableWitness, WitnessId},
    frame::Link,
    witness::{StoreName, Witness},
};

/// Answers stop once one flush of the durable witness has outlasted this many calls of `tend`, which is a second.
const MOST_TENDS_IN_A_FLUSH: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// An empty store that has yet to get its durable witness.
    New,
    /// It has given no vote in this run.
    Waiting,
    /// It has been proven, or its rejoin has had its first pages.
    Admitted,
    /// It is proven to be behind, and has yet to withdraw its witnesses. They would expose the real disk.
    Tripped,
}

pub(crate) struct Witnesses {
    pub memory: Witness,
    pub durable: Arc<DurableWitness>,
    pub name: StoreName,
    /// What the store last knew of a durable witness.
    pub anchor: Anchor,
    pub standing: Standing,
    /// Set while the replica is trusted. An old disk's own `Meta` never sets it.
    pub trusted_in: Option<Incarnation>,
    pub naming: Naming,
    pub pace: Pace,
}

/// When the store logs a new witness's id, which is what makes it whole.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Naming {
    AtOnce,
    /// It may be a backup, and nothing in it says so.
    OnceTrusted,
}

#[derive(Default)]
pub(crate) struct Pace {
    next_answer_waits: bool,
    /// The flush that was under way at the last `tend`, and for how many.
    watched: (Option<usize>, u32),
}

impl Witnesses {
    /// `before` is the replica's record as this change finds it.
    pub fn note(&mut self, change: &Change, before: &Meta, replica: u8) {
        match change {
            Change::Meta(meta) => {
                self.trusted_in = meta.trusted.then(|| meta.vector.of(replica));
                if meta.admitted != before.admitted {
                    self.standing = Standing::Admitted;
                }
                let are_its_own = self.standing == Standing::Admitted || self.durable.anchor().is_some();
                if meta.tripwire != before.tripwire && meta.tripwire.tripped().is_some() && are_its_own {
                    self.standing = Standing::Tripped;
                }
                self.pace.next_answer_waits |= (meta.promised, meta.announced, meta.admitted)
                    != (before.promised, before.announced, before.admitted);
            }
            // A commitment may be broadcast within a millisecond of the vote.
            Change::Seal { .. } => self.pace.next_answer_waits = true,
            Change::Merge { record, .. } => self.pace.next_answer_waits |= record.seal.is_some(),
            _ => {}
        }
    }

    /// Brings both up to a flushed frame. If that takes a new file, its id must be logged and flushed before any answer.
    pub fn testify(&mut self, link: Link, admitted: Incarnation) -> Result<Option<WitnessId>> {
        match (self.trusted_in, self.standing) {
            (Some(incarnation), _) => {
                self.standing = Standing::Admitted;
                self.memory.record(self.name, incarnation, link)?
            }
            (None, Standing::Admitted) => self.memory.spend()?,
            (None, Standing::Waiting) => return Ok(None),
            (None, Standing::Tripped) => {
                self.memory.withdraw()?;
                self.durable.withdraw()?;
                self.standing = Standing::Waiting;
                return Ok(None);
            }
            (None, Standing::New) => {
                let id = self.durable.begin(link, admitted)?;
                self.standing = Standing::Waiting;
                return Ok(Some(id));
            }
        }
        let is_recorded =
            self.durable.record(link, admitted)? && (!self.pace.next_answer_waits || self.durable.flush()?);
        let new_id = if is_recorded { None } else { Some(self.durable.begin(link, admitted)?) };
        self.pace.next_answer_waits = false;
        Ok(match (self.naming, self.trusted_in) {
            (Naming::AtOnce, _) => new_id,
            (Naming::OnceTrusted, None) => None,
            (Naming::OnceTrusted, Some(_)) => {
                self.naming = Naming::AtOnce;
                self.durable.anchor().map(|anchor| anchor.id)
            }
        })
    }

    /// What a checkpoint is to keep, once no power cut can leave the witness behind it. `None` if it must wait.
    pub fn anchor_for_checkpoint(&mut self) -> Result<Option<Anchor>> {
        self.anchor = self.durable.anchor().filter(|_| self.naming == Naming::AtOnce).unwrap_or(self.anchor);
        Ok((self.standing != Standing::Admitted || self.durable.flush()?).then_some(self.anchor))
    }

    /// Says whether the durable witness has to be written again.
    pub fn tend_durable(&mut self) -> bool {
        let (under_way, (before, tends)) = (self.durable.flush_under_way(), self.pace.watched);
        let tends = if under_way.is_some() && under_way == before { tends + 1 } else { 0 };
        self.pace.watched = (under_way, tends);
        self.pace.next_answer_waits |= tends >= MOST_TENDS_IN_A_FLUSH;
        self.standing == Standing::Admitted && !self.durable.is_in_place()
    }
}
