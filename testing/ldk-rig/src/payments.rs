//! Payments from A through B to C, and an account of them that is kept apart from LDK's.

use std::{fmt, time::Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::{OutPoint, secp256k1::PublicKey};
use lightning::{
    ln::{
        channel_state::ChannelDetails,
        channelmanager::{PaymentId, RecipientOnionFields},
        types::ChannelId,
    },
    routing::router::{self, Route, RouteHop},
    types::payment::{PaymentHash, PaymentPreimage, PaymentSecret},
};

use crate::{
    node::Node,
    services::ROUTING_FEE_MSAT,
    signing::Signing,
    world::{CHANNEL_SAT, PATIENCE, World},
};

/// Payments under way at once.
pub const WINDOW: usize = 16;
/// LDK's default for what B asks, and what C gets as well.
pub const EXPIRY_BLOCKS: u32 = 72;

#[derive(Clone, Copy)]
pub struct Hop {
    pub id: ChannelId,
    pub funding: OutPoint,
    pub short_id: u64,
    /// What has been paid over it to the end that did not fund it.
    pub paid_sat: u64,
}

#[derive(Clone, Copy)]
pub struct Path {
    pub ab: Hop,
    pub bc: Hop,
}

impl Hop {
    pub fn of(channel: &ChannelDetails) -> Result<Self> {
        let names = channel.funding_txo.zip(channel.get_outbound_payment_scid());
        let (funding, short_id) = names.context("a channel is not funded")?;
        Ok(Self { id: channel.channel_id, funding: funding.into_bitcoin_outpoint(), short_id, paid_sat: 0 })
    }
}

impl Path {
    pub fn new(ab: &ChannelDetails, bc: &ChannelDetails) -> Result<Self> {
        Ok(Self { ab: Hop::of(ab)?, bc: Hop::of(bc)? })
    }

    pub fn count(&mut self, payment: &Payment) {
        self.ab.paid_sat += payment.sat + ROUTING_FEE_MSAT / 1000;
        self.bc.paid_sat += payment.sat;
    }
}

pub struct Payment {
    pub hash: PaymentHash,
    pub preimage: PaymentPreimage,
    secret: PaymentSecret,
    pub sat: u64,
}

pub fn send(world: &World<impl Signing>, path: &Path, sat: u64) -> Result<Payment> {
    let hops = [(world.b().id(), &path.ab, ROUTING_FEE_MSAT), (world.c.id(), &path.bc, sat * 1000)];
    send_over(&world.a, &hops, &world.c, sat)
}

pub fn send_to_b(world: &World<impl Signing>, ab: &Hop, sat: u64) -> Result<Payment> {
    send_over(&world.a, &[(world.b().id(), ab, sat * 1000)], world.b(), sat)
}

/// Each hop comes with the node that it leads to, and what that node keeps in millisatoshis.
pub fn send_over(
    payer: &Node<impl Signing>,
    hops: &[(PublicKey, &Hop, u64)],
    payee: &Node<impl Signing>,
    sat: u64,
) -> Result<Payment> {
    send_expiring(payer, hops, payee, sat, EXPIRY_BLOCKS)
}

pub fn send_expiring(
    payer: &Node<impl Signing>,
    hops: &[(PublicKey, &Hop, u64)],
    payee: &Node<impl Signing>,
    sat: u64,
    cltv_expiry_delta: u32,
) -> Result<Payment> {
    let payment = invoice(payee, sat)?;
    send_again(payer, hops, payee, &payment, cltv_expiry_delta)?;
    Ok(payment)
}

pub fn invoice(payee: &Node<impl Signing>, sat: u64) -> Result<Payment> {
    let (hash, secret) =
        payee.manager.create_inbound_payment(Some(sat * 1000), 86_400, None).ok().context("no invoice")?;
    let preimage = payee.manager.get_payment_preimage(hash, secret).map_err(|cause| anyhow!("{cause:?}"))?;
    Ok(Payment { hash, preimage, secret, sat })
}

/// Pays that payment's invoice.
pub fn send_again(
    payer: &Node<impl Signing>,
    hops: &[(PublicKey, &Hop, u64)],
    payee: &Node<impl Signing>,
    &Payment { hash, secret, .. }: &Payment,
    cltv_expiry_delta: u32,
) -> Result<()> {
    let (payer, payee) = (&payer.manager, &payee.manager);
    let hops = hops.iter().map(|&(pubkey, over, fee_msat)| RouteHop {
        pubkey,
        node_features: payee.node_features(),
        short_channel_id: over.short_id,
        channel_features: payee.channel_features(),
        fee_msat,
        cltv_expiry_delta,
        maybe_announced_channel: true,
    });
    let paths = vec![router::Path { hops: hops.collect(), blinded_tail: None }];
    let (route, onion) = (Route { paths, route_params: None }, RecipientOnionFields::secret_only(secret));
    let sent = payer.send_payment_with_route(route, hash, onion, PaymentId(rand::random()));
    sent.map_err(|cause| anyhow!("A cannot send: {cause:?}"))
}

/// Routes `count` payments, none of which may fail. `between_turns` is told how many are complete.
pub fn route<S: Signing>(
    world: &mut World<S>,
    path: &mut Path,
    (count, window): (u32, usize),
    mut between_turns: impl FnMut(&mut World<S>, u32) -> Result<()>,
) -> Result<()> {
    let (mut under_way, mut done, mut last_progress) = (Vec::new(), 0, Instant::now());
    while done < count {
        let most = window.min(free_slots(world, path, &under_way));
        while under_way.len() < most && done + (under_way.len() as u32) < count {
            // One in ten is dust, which has no output.
            let serial = u64::from(done) + under_way.len() as u64;
            under_way.push(send(world, path, if serial % 10 == 9 { 100 } else { 400 + serial % 200 })?);
        }
        world.turn()?;
        for payment in under_way.extract_if(.., |payment| world.books.sent.contains(&payment.hash)) {
            path.count(&payment);
            (done, last_progress) = (done + 1, Instant::now());
        }
        ensure!(
            !under_way.iter().any(|payment| world.books.failed.contains(&payment.hash)),
            "a payment failed"
        );
        ensure!(last_progress.elapsed() < PATIENCE, "payments are stuck after {done} of {count}");
        between_turns(world, done)?;
    }
    check_balances(world, path)
}

/// Of the onward channel, for those `under_way` and new ones. An HTLC keeps its slot a little longer than its payment lasts.
fn free_slots(world: &World<impl Signing>, path: &Path, under_way: &[Payment]) -> usize {
    const ONWARD_SLOTS: usize = 15;
    let onward =
        world.b.iter().flat_map(|b| b.channel(path.bc.id)).flat_map(|end| end.pending_outbound_htlcs);
    let ended = onward.filter(|htlc| under_way.iter().all(|payment| payment.hash != htlc.payment_hash));
    ONWARD_SLOTS.saturating_sub(ended.count())
}

/// Waits for the channels to fall quiet, and compares both ends of each with our own account.
pub fn check_balances(world: &mut World<impl Signing>, path: &Path) -> Result<()> {
    world.run_until("the last HTLCs to settle", |world| {
        let is_quiet = !world.has_htlcs(path.ab.id) && !world.has_htlcs(path.bc.id);
        is_quiet && world.a.is_idle() && world.b().is_idle() && world.c.is_idle()
    })?;
    let ends = [
        (path.ab, world.a.channel(path.ab.id)?, world.b().channel(path.ab.id)?),
        (path.bc, world.b().channel(path.bc.id)?, world.c.channel(path.bc.id)?),
    ];
    for (hop, funder, other) in ends {
        let kept_sat = CHANNEL_SAT - 2 * channel::ANCHOR_SAT - hop.paid_sat;
        let by_funder =
            funder.outbound_capacity_msat / 1000 + funder.unspendable_punishment_reserve.unwrap_or(0);
        let by_other = other.inbound_capacity_msat / 1000 + other.counterparty.unspendable_punishment_reserve;
        ensure!(
            [by_funder, by_other] == [kept_sat; 2],
            "the funder of {} should have {kept_sat} sat, and its ends say {by_funder} and {by_other}",
            hop.id
        );
    }
    Ok(())
}

/// Payments per second.
pub struct Speed {
    together: f64,
    singly: f64,
}

impl fmt::Display for Speed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:5.0} ({:.0})", self.together, self.singly)
    }
}

pub fn time(world: &mut World<impl Signing>, path: &mut Path, count: u32) -> Result<Speed> {
    let mut rate = |count, window| {
        let started = Instant::now();
        route(world, path, (count, window), |_, _| Ok(()))?;
        anyhow::Ok(f64::from(count) / started.elapsed().as_secs_f64())
    };
    Ok(Speed { singly: rate(count / 10, 1)?, together: rate(count, WINDOW)? })
}
