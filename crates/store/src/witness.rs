//! How far the log had come when the replica last answered, kept where no disk restore can reach.

use borsh::{BorshDeserialize, BorshSerialize};
use quorum::Incarnation;

use crate::{
    Result,
    frame::Link,
    identity::Salt,
    medium::WitnessMemory,
    sealed::{seal, unseal},
};

/// Not the disk's version: a replica that is upgraded must be trusted at once.
const WITNESS_VERSION: u32 = 1;

/// Tells one store from another, and gives away no salt.
pub(crate) type StoreName = [u8; 32];

pub(crate) fn name_of(salt: &Salt) -> StoreName {
    blake3::derive_key("quorumwatch store name", salt)
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Testimony {
    version: u32,
    boot_id: [u8; 16],
    pub incarnation: Incarnation,
    link: Link,
    /// Releases before 0.3.0 wrote neither this nor the next, which then read as zeros.
    store: StoreName,
    /// The replica has been doubted since. The testimony can still show that a disk is old, but not that it is current.
    pub is_spent: bool,
}

impl Testimony {
    pub fn vouches_for(&self, chain: &[Link]) -> bool {
        !self.is_spent && chain.contains(&self.link)
    }

    pub fn is_past(&self, salt: &Salt, end: Link) -> bool {
        self.store == name_of(salt) && self.link.number > end.number
    }

    /// Whether it speaks of this store, and of a frame that the store's log stops short of.
    pub fn shows_old(&self, salt: &Salt, incarnation: Incarnation, end: Link) -> bool {
        self.is_past(salt, end) || (self.incarnation == incarnation && self.link.number > end.number)
    }
}

pub(crate) struct Witness {
    memory: Box<dyn WitnessMemory>,
    /// What the memory should hold.
    testimony: Option<Testimony>,
    /// The memory holds nothing, and only `restore` tries it again, so that flushes do not.
    has_no_room: bool,
}

impl Witness {
    pub fn new(memory: Box<dyn WitnessMemory>) -> Self {
        Self { memory, testimony: None, has_no_room: false }
    }

    /// What was recorded during this boot, if anything.
    pub fn read(&mut self) -> Result<Option<Testimony>> {
        let parse = |bytes: Vec<u8>| {
            let padded = [unseal(&bytes)?, &[0; size_of::<StoreName>() + 1]].concat();
            Testimony::deserialize(&mut &padded[..]).ok()
        };
        let testimony = self.memory.read()?.and_then(parse);
        self.testimony = testimony
            .filter(|found| found.version == WITNESS_VERSION && found.boot_id == self.memory.boot_id());
        Ok(self.testimony)
    }

    pub fn record(&mut self, store: StoreName, incarnation: Incarnation, link: Link) -> Result<()> {
        let boot_id = self.memory.boot_id();
        self.write(Testimony { version: WITNESS_VERSION, boot_id, incarnation, link, store, is_spent: false })
    }

    /// What it knows stays until a trusted store testifies, whichever disks come and go meanwhile.
    pub fn spend(&mut self) -> Result<()> {
        match self.testimony {
            Some(testimony) if !testimony.is_spent => self.write(Testimony { is_spent: true, ..testimony }),
            _ => Ok(()),
        }
    }

    /// Writes the last testimony again, if something has removed or changed it.
    pub fn restore(&mut self) -> Result<()> {
        self.testimony.map_or(Ok(()), |testimony| self.memory.restore(&seal(&testimony)))?;
        self.has_no_room = false;
        Ok(())
    }

    fn write(&mut self, testimony: Testimony) -> Result<()> {
        self.testimony = Some(testimony);
        if self.has_no_room {
            return Ok(());
        }
        match self.memory.write(&seal(&testimony)) {
            // No witness is safe, and an outdated one is not.
            Err(error) if error.is_no_room() => self.memory.remove().map(|()| self.has_no_room = true),
            written => written,
        }
    }
}
