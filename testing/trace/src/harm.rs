//! What a trace's faults have left of a host or a process.

use crate::HostOp;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Life {
    #[default]
    Running,
    Paused,
    Stopped,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Harm {
    pub life: Life,
    pub is_off_chain: bool,
}

impl Harm {
    /// A process's own together with its host's.
    pub fn and(self, other: Self) -> Self {
        Self { life: self.life.max(other.life), is_off_chain: self.is_off_chain || other.is_off_chain }
    }

    pub fn suffer(&mut self, op: HostOp) {
        match (op, self.life) {
            (HostOp::Kill | HostOp::PowerOff | HostOp::Destroy, _) => self.life = Life::Stopped,
            (HostOp::Start, Life::Stopped) | (HostOp::Resume, Life::Paused) => self.life = Life::Running,
            (HostOp::Pause, Life::Running) => self.life = Life::Paused,
            (HostOp::ChainOff | HostOp::ChainOn, _) => self.is_off_chain = op == HostOp::ChainOff,
            _ => {}
        }
    }
}
