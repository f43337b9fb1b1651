//! The one signer that stands in front of a peer's servers.

use std::sync::Arc;

use anyhow::{Context, Result};
use bitcoin::ScriptBuf;
use channel::{
    Basepoints, ChannelId, ChannelState, CommitmentSignatures, Digest, NodeId, Point, Secret, Update,
};
use signer::{Attempt, LockedSignatures, Release, Seed, Signer};
use tokio::task::spawn_blocking;

use crate::workload::Request;

pub struct Answer {
    pub secret: Option<(u64, Secret)>,
    pub signatures: CommitmentSignatures,
}

/// An update that has passed the rules that need no curve arithmetic.
pub struct Applied {
    previous: Option<Arc<ChannelState>>,
    pub update: Update,
    pub state: Arc<ChannelState>,
}

impl Applied {
    pub fn new(previous: Option<Arc<ChannelState>>, request: &Request) -> Result<Self> {
        let update = Update::after(request.state.name(), previous.as_deref(), request.step.clone());
        let state = Arc::new(ChannelState::apply(previous.as_deref(), &update, update.digest())?);
        Ok(Self { previous, update, state })
    }
}

/// A replica's own signer, doing each piece of curve arithmetic once. It gives out a secret only
/// under a lock, so two more signers lend their shares, which cost a hash each.
pub struct ValidatingSigner([Signer; 3]);

impl ValidatingSigner {
    pub fn new() -> Self {
        Self([0, 1, 2].map(|replica| Signer::new(&Seed([7; 32]), replica, ScriptBuf::new())))
    }

    pub fn basepoints(&self, channel: ChannelId) -> Basepoints {
        self.0[0].basepoints(NodeId::FIRST.channel(channel))
    }

    pub fn point(&self, channel: ChannelId, number: u64) -> Point {
        self.0[0].commitment_point(NodeId::FIRST.channel(channel), number)
    }

    pub fn check(&self, Applied { previous, update, state }: &Applied) -> Result<Release> {
        self.0[0].check(previous.as_deref(), update, state)?;
        let attempt = Attempt { channel: state.id, update: state.digest, context: Digest::NONE };
        let shares =
            [0, 1, 2].map(|replica| (replica, self.0[usize::from(replica)].share(&attempt).after_flush()));
        self.0[0].lock_release(&attempt, state).open(shares).context("the shares do not open the release")
    }

    pub fn sign(&self, applied: &Applied) -> Result<LockedSignatures> {
        Ok(self.0[0].lock_signatures(&applied.state)?)
    }

    /// Checks and signs on two threads at once, as two replicas would.
    pub async fn answer(self: &Arc<Self>, applied: &Arc<Applied>) -> Result<Answer> {
        let (signer, update) = (self.clone(), applied.clone());
        let checking = spawn_blocking(move || signer.check(&update));
        let (signer, update) = (self.clone(), applied.clone());
        let signing = spawn_blocking(move || signer.sign(&update));
        let release = checking.await??;
        let signatures =
            signing.await??.open(&release).context("the release does not open the signatures")?;
        Ok(Answer { secret: release.secret, signatures })
    }
}
