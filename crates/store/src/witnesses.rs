//! When a running store writes to its two witnesses. No answer leaves before the durable one is flushed.
//!
//! A store that has not been admitted writes to neither, but for the token of a claim. So a backup that is started by mistake leaves the real disk
//! all that it needs to prove itself.

use quorum::{Change, Incarnation, Meta};

use crate::{
    Result,
    durable_witness::{Anchor, DurableWitness, WitnessId},
    frame::Link,
    log::Log,
    witness::{StoreName, Witness},
};

/// What becomes of a whole store after a reboot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AfterReboot {
    #[default]
    Rejoin,
    /// The durable witness and a claim of its mark prove the store. That ends nearly all stalls after reboots, and a
    /// blackout needs only three machines back.
    ///
    /// It is off because one image from just before its machine's last mark can then have a revoked state signed. Turn
    /// it on for hosts that are never restored from images. See journal/durable-witness.md.
    Trust,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// An empty store that has yet to get its durable witness.
    New,
    /// It has given no vote in this run.
    Waiting,
    /// It has been proven, or its rejoin has had its first pages.
    Admitted,
}

pub(crate) struct Witnesses {
    pub memory: Witness,
    pub durable: DurableWitness,
    pub name: StoreName,
    /// What the store last knew of a durable witness.
    pub anchor: Anchor,
    pub standing: Standing,
    /// Set while the replica is trusted. An old disk's own `Meta` never sets it.
    pub trusted_in: Option<Incarnation>,
    pub naming: Naming,
    pub after_reboot: AfterReboot,
    /// The witness of which the folder has been told whether it is exact.
    pub declared: Option<WitnessId>,
}

/// When the store logs a new witness's id, which is what makes it whole.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Naming {
    AtOnce,
    /// It may be a backup, and nothing in it says so.
    OnceTrusted,
}

impl Witnesses {
    /// `before` is the replica's record as this change finds it.
    pub fn note(&mut self, change: &Change, before: &Meta, replica: u8) {
        if let Change::Tokens(tokens) = change {
            self.durable.tokens = *tokens;
        }
        let Change::Meta(meta) = change else { return };
        self.trusted_in = meta.trusted.then(|| meta.vector.of(replica));
        if meta.admitted != before.admitted {
            self.standing = Standing::Admitted;
        }
    }

    /// Flushes the log, and returns the bytes written. A trusted store flushes its durable witness meanwhile if it can,
    /// and then also returns how that went.
    pub fn flush_log(&mut self, log: &mut Log, admitted: Incarnation) -> Result<(u64, Option<Result<()>>)> {
        let (before, may_vote) =
            (log.end().link, self.trusted_in.is_some() && self.standing == Standing::Admitted);
        let frame = log.finish_only_frame()?.filter(|_| may_vote);
        let Some(slot) = frame.and_then(|frame| self.durable.slot_for(before, frame, admitted)) else {
            return Ok((log.flush()?, None));
        };
        let mut flushed = Ok(0);
        let recorded = self.durable.record_beside(slot, &mut || flushed = log.flush());
        Ok((flushed?, Some(recorded)))
    }

    /// Brings both up to a flushed frame. If that takes a new file, its id must be logged and flushed before any answer.
    pub fn testify(
        &mut self,
        link: Link,
        admitted: Incarnation,
        beside: Option<Result<()>>,
    ) -> Result<Option<WitnessId>> {
        match (self.trusted_in, self.standing) {
            (Some(incarnation), _) => {
                self.standing = Standing::Admitted;
                self.memory.record(self.name, incarnation, link)?
            }
            (None, Standing::Admitted) => self.memory.spend()?,
            (None, Standing::Waiting) => match self.durable.record_tokens() {
                Ok(()) => return Ok(None),
                // The file is given up, and only a new one can keep the claim's token.
                Err(_) => self.standing = Standing::Admitted,
            },
            (None, Standing::New) => {
                self.durable.record(link, admitted)?;
                self.standing = Standing::Waiting;
                return Ok(self.id_to_log());
            }
        }
        beside.unwrap_or_else(|| self.durable.record(link, admitted))?;
        let id = self.durable.anchor().map(|anchor| anchor.id);
        if self.declared != id {
            self.durable.declare(self.after_reboot == AfterReboot::Trust)?;
            self.declared = id;
        }
        if self.trusted_in.is_some() {
            self.naming = Naming::AtOnce;
        }
        Ok(self.id_to_log())
    }

    fn id_to_log(&mut self) -> Option<WitnessId> {
        let is_due = |anchor: &Anchor| anchor.id != self.anchor.id && self.naming == Naming::AtOnce;
        self.anchor = self.durable.anchor().filter(is_due)?;
        Some(self.anchor.id)
    }

    /// Whether a witness that the start did not find may hold a frame that the log lacks. It could follow no checkpoint.
    pub fn may_be_ahead(&self) -> bool {
        self.standing == Standing::Waiting && self.naming == Naming::OnceTrusted
    }

    /// What a checkpoint is to keep, once no power cut can leave the witness behind it.
    pub fn anchor_for_checkpoint(&mut self) -> Result<Anchor> {
        self.durable.flush_as_found()?;
        self.anchor =
            self.durable.anchor().filter(|anchor| anchor.id == self.anchor.id).unwrap_or(self.anchor);
        Ok(self.anchor)
    }

    /// Says whether the durable witness has to be written again.
    pub fn tend_durable(&mut self) -> bool {
        self.standing == Standing::Admitted && !self.durable.is_in_place()
    }
}
