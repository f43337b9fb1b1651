use std::sync::Arc;

use bitcoin::{ScriptBuf, Transaction, TxOut, WPubkeyHash, hashes::Hash};
use channel::{
    ChannelName, ChannelState, Commitment, CounterpartyCommitment, Digest, Invalid, Point, Step, Update,
};
use counterparty::Peer;
use quorumwatch_signer::{Attempt, Certificate, Motion, Seed, Signer};

pub const EXPIRY: u32 = 1000;

/// No point has 0 as its x coordinate.
pub const JUNK_POINT: Point = {
    let mut bytes = [0; 33];
    bytes[0] = 2;
    Point(bytes)
};

pub fn sweep_script() -> ScriptBuf {
    ScriptBuf::new_p2wpkh(&WPubkeyHash::from_byte_array([9; 20]))
}

pub fn signers(seed: u8) -> [Signer; 5] {
    [0, 1, 2, 3, 4].map(|replica| Signer::new(&Seed([seed; 32]), replica, sweep_script()))
}

/// One channel of a cluster. The holder funds those with an even id.
pub struct Channel {
    pub signers: [Signer; 5],
    pub peer: Peer,
    pub saved: Option<ChannelState>,
}

impl Channel {
    pub fn unopened(id: u64) -> Self {
        let signers = signers(1);
        let peer = Peer::named(
            id,
            ChannelName::of_first_node(id),
            signers[0].basepoints(ChannelName::of_first_node(id)),
            id.is_multiple_of(2),
        );
        Self { signers, peer, saved: None }
    }

    /// An open channel that went through a state for each of these HTLC counts.
    pub fn after(id: u64, htlc_counts: &[usize]) -> Self {
        let mut channel = Self::unopened(id);
        channel.save(channel.step());
        for &htlcs in htlc_counts {
            let step = channel.next_step(htlcs);
            channel.save(step);
        }
        channel
    }

    pub fn state(&self) -> &ChannelState {
        self.saved.as_ref().unwrap()
    }

    pub fn point(&self, number: u64) -> Point {
        self.signers[0].commitment_point(self.peer.name(), number)
    }

    /// The step to the peer's newest state.
    pub fn step(&self) -> Step {
        self.peer.state().step(self.point(self.peer.number()))
    }

    pub fn next_step(&mut self, htlcs: usize) -> Step {
        self.peer.advance(htlcs, EXPIRY);
        self.step()
    }

    /// A step with only a commitment of the holder's, properly signed.
    pub fn holder_step(&self, commitment: Commitment) -> Step {
        Step {
            holder: Some(self.peer.state().sign(self.point(commitment.number), commitment)),
            ..Step::default()
        }
    }

    pub fn update(&self, step: Step) -> Update {
        Update::after(self.peer.name(), self.saved.as_ref(), step)
    }

    pub fn apply(&self, update: &Update) -> Result<ChannelState, Invalid> {
        ChannelState::apply(self.saved.as_ref(), update, update.digest())
    }

    pub fn check(&self, step: Step) -> Result<ChannelState, Invalid> {
        let update = self.update(step);
        let state = self.apply(&update)?;
        self.signers[0].check(self.saved.as_ref(), &update, &state)?;
        Ok(state)
    }

    #[track_caller]
    pub fn save(&mut self, step: Step) {
        self.saved = Some(self.check(step).unwrap());
    }

    #[track_caller]
    pub fn refuses(&self, step: Step, cause: Invalid) {
        assert_eq!(self.check(step).err(), Some(cause));
    }

    pub fn attempt(&self) -> Attempt {
        Attempt { channel: self.state().id, update: self.state().digest, context: Digest([7; 32]) }
    }

    pub fn certificate(&self) -> Certificate {
        let motion = Motion { state: Digest::of(self.state()), context: Digest([8; 32]) };
        Certificate {
            motion,
            votes: [4, 0, 2]
                .map(|replica| (replica, self.signers[replica as usize].vote(&motion).after_flush())),
        }
    }
}

/// A step with only the counterparty's commitment of `step`, edited.
pub fn counterparty_step(step: &Step, edit: impl FnOnce(&mut CounterpartyCommitment)) -> Step {
    let mut counterparty = step.counterparty.clone();
    edit(Arc::make_mut(counterparty.as_mut().unwrap()));
    Step { counterparty, ..Step::default() }
}

/// Runs the scripts with Bitcoin Core's interpreter.
#[track_caller]
pub fn assert_spends(tx: &Transaction, spent: TxOut) {
    tx.verify(|_| Some(spent.clone())).unwrap();
}
