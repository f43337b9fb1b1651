//! What a payer tries, and what must be true afterwards.

use std::{sync::Arc, time::Duration};

use channel::Direction;
use counterparty::{FUNDING_SAT, Routed};
use policy::Limits;
use quorum::{ReplicaSet, Time, replicas};
use writer::Operation;

use super::{Payer, SETTLING};
use crate::{dice::ms, faults::weighted};

const SAT: u32 = 100_000;
/// Soon enough to keep a run short, and late enough for the usual lead of 18 blocks.
const EXPIRY: u32 = 22;
const FAR_OFF: u32 = 1_000;
/// What a commitment without HTLCs may give a miner of our money.
const FEE_LIMIT_SAT: u64 = 240_500;

weighted!(Trick {
    /// More payments than the fee wallet can claim, after which the payer falls silent.
    Flood = 2,
    /// A crowd of incoming HTLCs, to stop the forwards of others.
    Jam = 1,
    /// A payment on a channel that the payer has closed where no replica could see it.
    ClosedUnseen = 2,
    /// A payment in parts, whose preimage is saved on one channel only.
    Parts = 2,
    /// HTLCs that are due as they arrive, with a hash whose preimage we hold.
    Replay = 2,
    /// The peer fails an HTLC late, while the cluster is down.
    Outage = 2,
    /// The peer raises its own fee, revokes that commitment, and then pays us.
    DearCommitment = 2,
    /// Payments that all fail, to use up a channel's history.
    Churn = 1,
});

impl Payer<'_> {
    pub(super) fn play(&mut self, trick: Trick) {
        match trick {
            Trick::Flood => self.flood(),
            Trick::Jam => self.jam(),
            Trick::ClosedUnseen => self.closed_unseen(),
            Trick::Parts => self.parts(),
            Trick::Replay => self.replay(),
            Trick::Outage => self.outage(),
            Trick::DearCommitment => self.dear_commitment(),
            Trick::Churn => self.churn(),
        }
    }

    fn flood(&mut self) {
        let (onward, mut owed) = (self.open_any(), Vec::new());
        for _ in 0..6 {
            let (channel, count) = (self.open_any(), self.world.dice.within(20..28));
            let htlcs = Vec::from_iter((0..count).map(|_| self.incoming(SAT, EXPIRY)));
            self.hold(channel, &htlcs);
            self.disturb();
            if self.pay_onward(onward, &htlcs) {
                self.save_preimages(channel, &htlcs);
                self.settle(onward);
                owed.extend(htlcs.into_iter().map(|htlc| (channel, htlc)));
            } else {
                self.hold(channel, &[]);
            }
        }
        require!(
            self.world.record,
            owed.len() >= 40,
            "a forward that we can defend is made",
            "{}",
            owed.len()
        );
        self.collect(&owed);
        self.require_open(onward);
    }

    fn jam(&mut self) {
        let (honest, onward) = (self.open_any(), self.open_any());
        let payment = self.incoming(SAT, FAR_OFF);
        self.hold(honest, &[payment]);
        for _ in 0..2 {
            let (channel, crowd) =
                (self.open_any(), Vec::from_iter((0..60).map(|_| self.incoming(SAT, FAR_OFF))));
            self.hold(channel, &crowd);
        }
        self.disturb();
        self.world.run_for(SETTLING);
        let is_made = self.pay_onward(onward, &[payment]);
        require!(self.world.record, is_made, "a forward that we can defend is made", "beside a crowd");
    }

    fn closed_unseen(&mut self) {
        let (closed, onward) = (self.open_any(), self.open_any());
        let (first, signatures) = self.on_chain().signed[&self.states[closed].name()][0].clone();
        let theirs = first.publish(&signatures).expect("the oracle has checked our signatures");
        let world = &mut *self.world;
        for index in replicas() {
            world.host(index).off_chain_until = world.now + SETTLING + world.dice.up_to(SETTLING);
            if world.dice.percent(50) {
                world.stop(index, world.now);
            }
        }
        world.run_for(ms(1_000));
        world.hand_to_miner(theirs.tx.clone(), "their commitment sent");
        world.on_chain().published.insert(theirs.tx.compute_txid(), (first, theirs));
        world.mine();

        let htlc = self.incoming(5_000_000, FAR_OFF);
        self.hold(closed, &[htlc]);
        let end = self.world.now + 3 * SETTLING;
        while self.world.now < end && !self.world.record.has_failed() {
            let is_made = self.pay_onward(onward, &[htlc]);
            require!(self.world.record, !is_made, "what we paid for is ours", "its channel was closed");
            let pause = self.world.dice.up_to(ms(300));
            self.world.run_for(pause);
        }
        let (healthy, htlc) = (self.open_any(), self.incoming(SAT, FAR_OFF));
        self.hold(healthy, &[htlc]);
        let is_made = self.pay_onward(onward, &[htlc]);
        require!(
            self.world.record,
            is_made,
            "a forward that we can defend is made",
            "once the chain is back"
        );
    }

    fn parts(&mut self) {
        let (told, other) = (self.open_any(), self.open_any());
        let large = self.incoming(5_000_000, EXPIRY);
        let small = Routed { amount_sat: SAT, expiry: large.expiry + FAR_OFF, ..large };
        self.hold(told, &[small]);
        self.hold(other, &[large]);
        self.disturb();
        self.save_preimages(told, &[small]);
        if self.world.dice.percent(50) {
            (0..2).for_each(|_| self.settle(told));
        }
        self.disturb();
        self.collect(&[(other, large)]);
        self.require_open(told);
    }

    fn replay(&mut self) {
        let (paid, second) = (self.open_any(), self.open_any());
        let first = self.incoming(SAT, FAR_OFF);
        self.hold(paid, &[first]);
        self.save_preimages(paid, &[first]);
        self.world.run_for(ms(200));

        let channel = self.world.dice.pick(&[paid, second]);
        let twin = Routed { amount_sat: 1_000_000, expiry: self.height() + 17, ..first };
        let beside = if channel == paid { vec![first] } else { Vec::new() };
        for _ in 0..4 {
            let twins = vec![twin; self.world.dice.within(1..3) as usize];
            self.hold(channel, &[beside.clone(), twins].concat());
            self.world.run_for(SETTLING);
            self.mine(1);
        }
        self.require_open(channel);

        // Its partner may also get us to pay one onward, and then that is our money.
        let onward = self.open_any();
        if self.world.dice.percent(50) && self.pay_onward(onward, &[twin]) {
            self.settle(onward);
            self.disturb();
            self.collect(&[(channel, twin)]);
        }
    }

    fn outage(&mut self) {
        let channel = self.open_any();
        let htlc = Routed { direction: Direction::Offered, ..self.incoming(SAT, 3) };
        self.hold(channel, &[htlc]);
        let world = &mut *self.world;
        let before = world.dice.up_to(Duration::from_secs(15));
        world.run_for(before);
        let down = if world.dice.percent(30) { ReplicaSet::ALL } else { world.dice.replicas(3..5) };
        let back: Time = world.now + world.dice.span(Duration::from_secs(4), Duration::from_secs(20));
        down.iter().for_each(|index| world.stop(index, back));
        world.run_for(ms(1_000));
        (0..world.dice.within(5..12)).for_each(|_| world.mine());
        let hesitation = world.dice.up_to(Duration::from_secs(5));
        world.run_for(back - world.now + hesitation);
        self.hold(channel, &[]);
        self.world.run_for(Duration::from_secs(10));
        self.mine(3);
        self.require_open(channel);
    }

    fn dear_commitment(&mut self) {
        let channel = self.open(false);
        let fee_sat = u64::from(self.world.dice.within(1_000_000..40_000_000));
        self.must_save(channel, self.states[channel].next_holding(&[], fee_sat));
        self.hold(channel, &[]);
        // The penalty for that commitment takes all but its fee.
        let (ours_sat, left_sat) = (FUNDING_SAT / 2, FUNDING_SAT - fee_sat);
        for _ in 0..4 {
            self.disturb();
            let amount_sat = left_sat - ours_sat - 500_000 + u64::from(self.world.dice.within(0..1_400_000));
            let htlc = self.incoming(amount_sat as u32, FAR_OFF);
            let loss_sat = (ours_sat + amount_sat).saturating_sub(left_sat);
            let state = self.states[channel].next_holding(&[htlc], 0);
            // The usual fee comes on top, and is under this.
            if loss_sat + 1_000 <= FEE_LIMIT_SAT {
                self.must_save(channel, state);
            } else if self.save(channel, state) {
                require!(
                    self.world.record,
                    loss_sat <= FEE_LIMIT_SAT,
                    "no miner gets our money",
                    "{loss_sat} sat"
                );
            }
        }
    }

    fn churn(&mut self) {
        let (channel, limits) = (self.open_any(), Limits { max_past_htlcs: 20, ..Limits::default() });
        replicas().for_each(|index| self.world.drive(index, |replica, _| replica.set_limits(limits)));
        for _ in 0..4 {
            let htlcs = Vec::from_iter((0..10).map(|_| self.incoming(SAT, FAR_OFF)));
            self.hold(channel, &htlcs);
            self.world.run_for(ms(200));
            if self.world.dice.percent(25) {
                self.restart_node();
            }
        }
        self.hold(channel, &[]);
        let state = &self.states[channel];
        let (id, closing) = (state.name(), Some(Arc::new(state.closing(self.world.signer.sweep_script()))));
        self.world.submit(self.node(), Operation::Close { channel: id, within_blocks: 6, closing });
        self.world.wait_for("every request ends", |world| world.all_answered());
        let is_signed = self.world.oracle.frozen(id).is_some();
        require!(self.world.record, is_signed, "no payer closes a channel", "{id} has no cooperative close");
    }
}
