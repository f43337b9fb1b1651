//! What the replicas' engines tell each other. It steers work, and no safety rule rests on it.

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelName, Preimage};
use quorum::Intent;

use crate::Command;
use crate::broadcaster::peers::Heartbeat;
use crate::broadcaster::shared::{Sent, Spent};
use crate::engine::Engine;
use crate::tracker::expiries::lateness::Opinion;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Gossip {
    Beat(Heartbeat),
    Opinion(Opinion),
    Sent(Vec<Sent>),
    Preimages(ChannelName, Vec<Preimage>),
    /// Blocks pass over the batch with these outputs, which the others cannot see in their mempools.
    Divided(ChannelName, Vec<Spent>),
    /// From a replica that has found the reason on three trusted peers, and may not freeze by itself.
    Freeze(ChannelName, Intent),
    /// From a replica whose scan for the fee coins has not ended.
    WantCoins {
        height: u32,
    },
    Coins(Vec<Spent>),
}

impl Gossip {
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("encoding to memory cannot fail")
    }
}

impl Engine {
    pub(crate) fn tell(&mut self, gossip: &Gossip) {
        self.command(Command::Tell(gossip.encode()));
    }

    pub(crate) fn hear(&mut self, from: u8, bytes: &[u8]) {
        let Ok(gossip) = borsh::from_slice(bytes) else { return };
        match gossip {
            Gossip::Beat(beat) => {
                self.tracker.hear(self.now, from, beat.chain);
                if self.peers.hear(self.now, from, beat, self.tracker.height()) {
                    // It may hold what some claim lacks, or complete a majority.
                    self.review_doubtful_cases();
                    self.retry_claims();
                }
            }
            Gossip::WantCoins { height } => self.tell_coins(from, height),
            Gossip::Coins(coins) => self.hear_coins(&coins),
            Gossip::Opinion(opinion) => self.hear_opinion(from, opinion),
            Gossip::Sent(sent) => sent.iter().for_each(|sent| self.hear_of(sent)),
            Gossip::Preimages(channel, preimages) => self.hear_preimages(channel, &preimages),
            Gossip::Divided(channel, outputs) => {
                self.record_passed_over(channel, outputs.iter().map(Into::into).collect())
            }
            Gossip::Freeze(channel, intent) => self.freeze_for_peer(channel, intent),
        }
    }
}
