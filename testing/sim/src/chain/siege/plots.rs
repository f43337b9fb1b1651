//! The channels that a siege is fought over, and what is at stake in each.

use bitcoin::{OutPoint, Txid};
use channel::{ChannelName, Direction, Step};
use counterparty::{Peer, Published, Routed, State, Target};
use quorum::Fact;
use writer::Operation;

use super::{
    Siege,
    stakes::{Kind, Stake},
};
use crate::{
    chain::funding,
    client::OPERATOR,
    dice::{Mix, ms},
    faults::weighted,
    work::Deed,
};

/// From an HTLC that we offer to the one that pays us for it.
const EXPIRY_DELTA: u32 = 24;
/// Time for the plots to be laid before anything is due.
const LEAD: u32 = 3;
const LARGE_SAT: [u32; 3] = [300_000, 1_000_000, 5_000_000];
const SMALL_SAT: [u32; 3] = [2_000, 20_000, 60_000];
const FAR_OFF: u32 = 1_000;
const ORDER_WITHIN: u32 = 3;

weighted!(Plot {
    /// A revoked commitment with HTLCs confirms.
    Cheat = 4,
    /// We forward payments, and the next hop keeps the preimages to itself until we have refunded the last.
    Forward = 4,
    /// The same, but it takes our signature on its commitment and never signs ours.
    ForwardUnanswered = 2,
    /// We hold the preimages, and the peer will not settle.
    Payment = 3,
    /// The operator closes a channel whose only HTLC is the peer's own money.
    Order = 1,
    /// The peer pays us with an HTLC that is due as it arrives, and the node settles it in good time.
    ShortExpiry = 1,
});

/// One channel, with the two commitments that can close it.
pub struct Front {
    pub id: ChannelName,
    pub funding: OutPoint,
    pub before: State,
    pub ours: Target,
    pub theirs: Target,
    pub published: Published,
    pub is_revoked: bool,
}

impl Front {
    pub fn target(&self, txid: Txid) -> Option<&Target> {
        [&self.ours, &self.theirs].into_iter().find(|target| target.built.txid == txid)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Signed,
    Unanswered,
    Revoked,
    /// As `Revoked`, once the node has saved the preimages and taken its time.
    Settled,
}

impl Siege<'_> {
    pub(super) fn lay_plots(&mut self) {
        for _ in 0..self.world.dice.pick(&[1, 1, 1, 2]) {
            let plot = Mix(Plot::WEIGHTS.to_vec()).draw(&mut self.world.dice).expect("they have weights");
            note!(self.world.record, "PLOT {plot:?}");
            self.world.record.hit("plot", plot.name());
            self.lay(plot);
        }
        // Every replica hears of the HTLCs at this height.
        self.world.run_for(ms(200));
    }

    fn lay(&mut self, plot: Plot) -> Option<()> {
        let height = self.height();
        match plot {
            Plot::Cheat => {
                let mut htlcs = self.draw_htlcs(Direction::Offered, height + FAR_OFF);
                htlcs.iter_mut().skip(2).step_by(3).for_each(|htlc| htlc.direction = Direction::Received);
                let front = self.open(&htlcs, Ending::Revoked)?;
                let outputs = htlcs.into_iter().map(Some).chain([None]);
                self.stakes.extend(outputs.map(|htlc| Stake::new(front, Kind::Penalty(htlc))));
                self.hand_over(front);
            }
            Plot::Forward | Plot::ForwardUnanswered => {
                let outgoing = self.draw_htlcs(Direction::Offered, height + LEAD);
                let pays_for = |htlc: &Routed| Routed {
                    direction: Direction::Received,
                    expiry: htlc.expiry + EXPIRY_DELTA,
                    ..*htlc
                };
                let incoming = Vec::from_iter(outgoing.iter().map(pays_for));
                let upstream = self.open(&incoming, Ending::Signed)?;
                let ending = if plot == Plot::Forward { Ending::Signed } else { Ending::Unanswered };
                let front = self.open(&outgoing, ending)?;
                for (outgoing, incoming) in outgoing.into_iter().zip(incoming) {
                    self.stakes.push(Stake::new(front, Kind::Forward { outgoing, upstream, incoming }));
                }
                if self.world.dice.percent(25) {
                    self.hand_over(front);
                }
            }
            Plot::Payment => {
                let htlcs = self.draw_htlcs(Direction::Received, height + LEAD + 18);
                let front = self.open_paid(&htlcs)?;
                self.stakes.extend(htlcs.into_iter().map(|htlc| Stake::new(front, Kind::Payment(htlc))));
            }
            Plot::ShortExpiry => {
                let expiry = height + self.world.dice.within(1..19);
                let htlcs = self.draw_htlcs(Direction::Received, expiry);
                let front = self.open(&htlcs, Ending::Settled)?;
                self.bystanders.push(self.fronts[front].id);
            }
            Plot::Order => {
                // The deadline counts from the last block that the replicas have read.
                self.world.run_for(ms(1_000));
                let bait = self.htlc(Direction::Received, 20_000_000, height + FAR_OFF);
                let front = self.open(&[bait], Ending::Signed)?;
                let channel = self.fronts[front].id;
                self.ask(OPERATOR, Operation::Close { channel, within_blocks: ORDER_WITHIN, closing: None });
                self.stakes.push(Stake::new(front, Kind::Order { deadline: height + ORDER_WITHIN }));
            }
        }
        Some(())
    }

    /// One large HTLC, and often a crowd of small ones to pad its commitment and its claim.
    fn draw_htlcs(&mut self, direction: Direction, expiry: u32) -> Vec<Routed> {
        let dice = &mut self.world.dice;
        let crowd = if dice.percent(4) { 24 } else { dice.pick(&[0, 1, 2, 5]) };
        let mut amounts = vec![dice.pick(&LARGE_SAT)];
        amounts.extend((0..crowd).map(|_| dice.pick(&SMALL_SAT)));
        self.world.record.path(crowd > 5, "a commitment is crowded with small HTLCs");
        amounts.into_iter().map(|sat| self.htlc(direction, sat, expiry)).collect()
    }

    pub(super) fn htlc(&mut self, direction: Direction, amount_sat: u32, expiry: u32) -> Routed {
        Routed { payment: self.world.dice.bits() as u32, direction, amount_sat, expiry }
    }

    /// Opens a channel with received HTLCs whose preimages we hold.
    pub(super) fn open_paid(&mut self, htlcs: &[Routed]) -> Option<usize> {
        let front = self.open(htlcs, Ending::Signed)?;
        let facts = htlcs.iter().map(|htlc| Fact::Preimage(htlc.preimage())).collect();
        self.ask(self.node(), Operation::Facts { channel: self.fronts[front].id, facts });
        Some(front)
    }

    /// Opens a channel whose state 1 has `htlcs`. `None` if the run has failed.
    fn open(&mut self, htlcs: &[Routed], ending: Ending) -> Option<usize> {
        let world = &mut *self.world;
        let id = ChannelName::of_first_node(world.dice.bits());
        let peer = Peer::named(world.dice.bits(), id, world.signer.basepoints(id), world.dice.percent(50));
        let (before, outpoint) = (peer.state(), funding(&peer.state()));
        world.on_chain().chain.fund([(outpoint, peer.funding_output())]);
        world.channels.push(before.clone());

        let loaded = before.next_with(htlcs);
        self.save(&before, |_| {});
        self.save(&loaded, |step| drop(step.holder.take_if(|_| ending == Ending::Unanswered)));
        let held = match ending {
            Ending::Signed => loaded.clone(),
            Ending::Unanswered => before.clone(),
            Ending::Revoked | Ending::Settled => loaded.next_with(&[]),
        };
        if ending == Ending::Settled {
            let facts = htlcs.iter().map(|htlc| Fact::Preimage(htlc.preimage())).collect();
            self.ask(self.node(), Operation::Facts { channel: id, facts });
            let delay = self.world.dice.up_to(ms(3_000));
            self.world.run_for(delay);
        }
        if matches!(ending, Ending::Revoked | Ending::Settled) {
            self.save(&held, |_| {});
            let facts = vec![Fact::Revocation(loaded.revocation())];
            self.ask(self.node(), Operation::Facts { channel: id, facts });
        }
        let ours = held.holders_target(self.world.signer.commitment_point(id, held.number()));
        let on_chain = self.world.on_chain();
        let Some((_, signatures)) = on_chain.signed.get(&id).and_then(|signed| signed.get(1)) else {
            self.world.record.fail("a majority finishes all work", format!("{id} took no HTLCs"));
            return None;
        };
        let published = loaded.publish(signatures).expect("the oracle has checked our signatures");
        on_chain.published.insert(published.tx.compute_txid(), (loaded, published.clone()));
        let (ours, theirs) = (ours.expect("our points are good"), published.target());
        let is_revoked = ending == Ending::Revoked;
        self.fronts.push(Front { id, funding: outpoint, before, ours, theirs, published, is_revoked });
        Some(self.fronts.len() - 1)
    }

    fn hand_over(&mut self, front: usize) {
        self.world.hand_to_miner(self.fronts[front].published.tx.clone(), "their commitment sent");
    }

    fn save(&mut self, state: &State, edit: impl FnOnce(&mut Step)) {
        let mut step = self.world.step_to(state);
        edit(&mut step);
        self.world.oracle.introduce(&step, state, true);
        let (node, place) = (self.node(), self.world.channels.len() - 1);
        self.world.book(node, state.name()).planned.push_back((step, Some(state.clone())));
        self.world.update(node, place, Deed::Update);
        self.world.wait_for("every request ends", |world| world.all_answered());
    }

    fn ask(&mut self, client: u64, operation: Operation) {
        self.world.submit(client, operation);
        self.world.wait_for("every request ends", |world| world.all_answered());
    }

    /// The client number of our Lightning node.
    pub(super) fn node(&self) -> u64 {
        self.world.clients_started - 1
    }
}
