//! The one signer that stands in front of a peer's servers.

use std::sync::Arc;

use anyhow::{Context, Result};
use bitcoin::ScriptBuf;
use channel::{Basepoints, ChannelId, ChannelState, CommitmentSignatures, Digest, Point, Secret, Update};
use signer::{Attempt, LockedSignatures, Release, Seed, Signer};
use tokio::sync::oneshot;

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
        let update = Update::after(request.state.id(), previous.as_deref(), request.step.clone());
        let state = Arc::new(ChannelState::apply(previous.as_deref(), &update, update.digest())?);
        Ok(Self { previous, update, state })
    }
}

/// A replica's own signer, doing each piece of curve arithmetic once. It gives out a secret only
/// under a lock, so two more signers lend their shares, which cost a hash each.
pub struct ValidatingSigner {
    signers: [Signer; 3],
    /// Holds at most two jobs for each channel, which has one update in flight.
    jobs: crossbeam_channel::Sender<Box<dyn FnOnce() + Send>>,
}

impl ValidatingSigner {
    /// Starts a thread for each core. They end when this is dropped.
    pub fn new() -> Self {
        let (jobs, queue) = crossbeam_channel::unbounded::<Box<dyn FnOnce() + Send>>();
        for _ in 0..std::thread::available_parallelism().map_or(0, usize::from).max(2) {
            let queue = queue.clone();
            std::thread::spawn(move || queue.iter().for_each(|job| job()));
        }
        Self {
            signers: [0, 1, 2].map(|replica| Signer::new(&Seed([7; 32]), replica, ScriptBuf::new())),
            jobs,
        }
    }

    pub fn basepoints(&self, channel: ChannelId) -> Basepoints {
        self.signers[0].basepoints(channel)
    }

    pub fn point(&self, channel: ChannelId, number: u64) -> Point {
        self.signers[0].commitment_point(channel, number)
    }

    pub fn check(&self, Applied { previous, update, state }: &Applied) -> Result<Release> {
        self.signers[0].check(previous.as_deref(), update, state)?;
        let attempt = Attempt { channel: state.id, update: state.digest, context: Digest::NONE };
        let shares = [0, 1, 2].map(|replica| (replica, self.signers[usize::from(replica)].share(&attempt)));
        self.signers[0]
            .lock_release(&attempt, state)
            .open(shares)
            .context("the shares do not open the release")
    }

    pub fn sign(&self, applied: &Applied) -> Result<LockedSignatures> {
        Ok(self.signers[0].lock_signatures(&applied.state)?)
    }

    /// Checks and signs on two threads at once, as two replicas would.
    pub async fn answer(self: &Arc<Self>, applied: &Arc<Applied>) -> Result<Answer> {
        let (checking, signing) = (self.start(Self::check, applied), self.start(Self::sign, applied));
        let release = checking.await??;
        let signatures =
            signing.await??.open(&release.receipt).context("the receipt does not open the signatures")?;
        Ok(Answer { secret: release.secret, signatures })
    }

    fn start<T: Send + 'static>(
        self: &Arc<Self>,
        work: fn(&Self, &Applied) -> T,
        applied: &Arc<Applied>,
    ) -> oneshot::Receiver<T> {
        let (signer, applied, (done, result)) = (self.clone(), applied.clone(), oneshot::channel());
        let job = Box::new(move || drop(done.send(work(&signer, &applied))));
        self.jobs.send(job).expect("the threads outlive the signer");
        result
    }
}
