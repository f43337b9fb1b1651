//! How far the log had come when the replica last answered, kept where no disk restore can reach.

use borsh::{BorshDeserialize, BorshSerialize};
use quorum::Incarnation;

use crate::{
    Result,
    frame::Link,
    medium::WitnessMemory,
    sealed::{seal, unseal},
};

/// Not the disk's version: a replica that is upgraded must be trusted at once.
const WITNESS_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Testimony {
    version: u32,
    boot_id: [u8; 16],
    pub incarnation: Incarnation,
    pub link: Link,
}

pub(crate) struct Witness {
    memory: Box<dyn WitnessMemory>,
    /// False once it is known to be absent, which saves removing it at every flush.
    may_exist: bool,
    /// What this process last recorded.
    recorded: Option<Vec<u8>>,
}

impl Witness {
    pub fn new(memory: Box<dyn WitnessMemory>) -> Self {
        Self { memory, may_exist: true, recorded: None }
    }

    /// What was recorded during this boot, if anything.
    pub fn read(&mut self) -> Result<Option<Testimony>> {
        let bytes = self.memory.read()?;
        let testimony = bytes.and_then(|bytes| Testimony::try_from_slice(unseal(&bytes)?).ok());
        Ok(testimony
            .filter(|found| found.version == WITNESS_VERSION && found.boot_id == self.memory.boot_id()))
    }

    pub fn record(&mut self, incarnation: Incarnation, link: Link) -> Result<()> {
        self.may_exist = true;
        let boot_id = self.memory.boot_id();
        let testimony = Testimony { version: WITNESS_VERSION, boot_id, incarnation, link };
        self.memory.write(self.recorded.insert(seal(&testimony)))
    }

    /// Writes the last testimony again, if something has removed or changed it.
    pub fn restore(&mut self) -> Result<()> {
        self.recorded.as_ref().map_or(Ok(()), |bytes| self.memory.restore(bytes))
    }

    pub fn remove(&mut self) -> Result<()> {
        self.recorded = None;
        if self.may_exist {
            self.memory.remove()?;
            self.may_exist = false;
        }
        Ok(())
    }
}
