//! Revocations and preimages on their way to the cluster.
//!
//! LDK acts on one channel's revocation by forwarding on another, and gives up an outgoing HTLC for a
//! preimage that earns on another. So no step sets out, on any channel, until the facts that the node knew by then
//! are saved. The cluster may close at a step whose answer the node never gets.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use channel::{ChannelId, Preimage};
use client::{Error, Fact};
use tokio::sync::watch;

use crate::desk::Desk;

#[derive(Default)]
struct Tickets {
    next: u64,
    open: BTreeSet<u64>,
}

/// Tells when every fact sent before some moment is saved.
#[derive(Default)]
pub(crate) struct Barrier(watch::Sender<Tickets>);

impl Barrier {
    fn open(&self) -> u64 {
        let mut ticket = 0;
        self.0.send_if_modified(|tickets| {
            ticket = tickets.next;
            tickets.next += 1;
            tickets.open.insert(ticket);
            false
        });
        ticket
    }

    fn close(&self, ticket: u64) {
        self.0.send_if_modified(|tickets| tickets.open.remove(&ticket));
    }

    /// `step` sends its request when it is called.
    pub async fn after_earlier_facts<F: Future>(&self, step: impl FnOnce() -> F) -> F::Output {
        self.earlier_facts().await;
        step().await
    }

    /// Ends once the facts sent before this call are saved.
    pub fn earlier_facts(&self) -> impl Future<Output = ()> + use<> {
        let mut tickets = self.0.subscribe();
        let mark = tickets.borrow().next;
        async move {
            let _ = tickets.wait_for(|tickets| tickets.open.range(..mark).next().is_none()).await;
        }
    }
}

impl Desk {
    pub fn send_preimages(self: &Arc<Self>, preimages: impl IntoIterator<Item = Preimage>) {
        let mut by_channel = HashMap::<_, Vec<_>>::new();
        // Held until the tickets are open, or a second caller could find neither a waiting HTLC nor a ticket.
        let mut inbound = self.inbound.lock();
        for preimage in preimages {
            for id in inbound.take_waiting(&preimage.hash()) {
                by_channel.entry(id).or_default().push(Fact::Preimage(preimage));
            }
        }
        by_channel.into_iter().for_each(|(id, facts)| self.send_facts(id, facts));
    }

    /// Sends them also to the channels that have had them before.
    pub fn send_preimages_of_claims(self: &Arc<Self>, preimages: impl IntoIterator<Item = Preimage>) {
        for preimage in preimages {
            self.inbound.lock().claim(&preimage.hash());
            self.send_preimages([preimage]);
        }
    }

    /// What is in flight is bounded by the channels' HTLCs, since none moves on until its facts are saved.
    pub fn send_facts(self: &Arc<Self>, id: ChannelId, facts: Vec<Fact>) {
        let (desk, ticket) = (self.clone(), self.barrier.open());
        self.cluster.runtime.spawn(async move {
            match desk.cluster.insist_unless_lost(id, |writer| writer.save_facts(id, facts.clone())).await {
                Ok(()) => {}
                // One preimage whose HTLC has gone spoils the whole request.
                Err(Error::Refused(_)) => {
                    for fact in facts {
                        desk.save_alone(id, fact).await;
                    }
                }
                // The ticket stays open, so nothing more leaves this node.
                Err(error) => return desk.report(id, error),
            }
            desk.barrier.close(ticket);
        });
    }

    async fn save_alone(&self, id: ChannelId, fact: Fact) {
        match (self.cluster.insist_unless_lost(id, |writer| writer.save_facts(id, vec![fact])).await, fact) {
            (Ok(()), _) => {}
            (Err(Error::Refused(_)), Fact::Preimage(preimage)) => {
                self.inbound.lock().wait_again(id, preimage.hash());
            }
            (Err(error), _) => self.report(id, error),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_step_does_not_begin_before_the_earlier_facts_are_saved() {
        let (barrier, has_begun) = (Barrier::default(), std::cell::Cell::new(false));
        let preimage = barrier.open();
        let mut step = Box::pin(barrier.after_earlier_facts(|| std::future::ready(has_begun.replace(true))));
        assert!((&mut step).now_or_never().is_none() && !has_begun.get());
        barrier.close(preimage);
        assert!(step.now_or_never().is_some() && has_begun.get());
    }

    #[test]
    fn the_barrier_waits_for_every_earlier_fact_and_no_later_one() {
        let barrier = Barrier::default();
        let [first, second] = [barrier.open(), barrier.open()];
        let mut passed = Box::pin(barrier.earlier_facts());
        barrier.open();
        barrier.close(second);
        assert_eq!((&mut passed).now_or_never(), None);
        barrier.close(first);
        assert_eq!(passed.now_or_never(), Some(()));
    }
}
