//! Steps that several tests take.

use std::{
    collections::BTreeMap,
    env,
    fmt::Debug,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::{Transaction, secp256k1::Secp256k1};
use client::{Channel, Error, Pending, Refusal::ClusterBehind, ValueId, Writer};
use lab::Cluster;
use lightning::{
    events::{Event, bump_transaction::BumpTransactionEvent},
    sign::{KeysManager, ecdsa::EcdsaChannelSigner},
};
use quorumwatch_ldk::Notice;
use trace::Op;

use crate::{
    chain, closes,
    disk::Image,
    payments::{self, Hop, Path, Payment},
    signing::Signing,
    world::{PATIENCE, World},
};

pub type Guarded = World<quorumwatch_ldk::Guard>;

pub fn start<S: Signing>(cluster: &Arc<Cluster>) -> Result<World<S>> {
    World::start(cluster, env::var_os("LDK_LOG").is_some())
}

/// LDK's errors are no `Error`s.
pub fn refused(cause: impl Debug) -> anyhow::Error {
    anyhow!("LDK refused: {cause:?}")
}

pub type Values = BTreeMap<ValueId, Arc<[u8]>>;

/// For replicas that may not serve yet. `ClusterBehind` lasts until a scene ends it.
pub fn resent<T>(request: impl Fn() -> Pending<T>) -> Result<T, Error> {
    let started = Instant::now();
    loop {
        match request().wait() {
            Err(error)
                if error.is_transient()
                    && error != Error::Refused(ClusterBehind)
                    && started.elapsed() < PATIENCE =>
            {
                thread::sleep(Duration::from_millis(20))
            }
            answer => return answer,
        }
    }
}

/// Fences B.
pub fn read_values(cluster: &Cluster) -> Result<(Writer, Values)> {
    let writer = Writer::connect_blocking(&cluster.node()?)?;
    let values = resent(|| writer.read_values())?.values.into_iter().collect();
    Ok((writer, values))
}

pub fn commitment_of(event: Event) -> Option<Transaction> {
    match event {
        Event::BumpTransaction(BumpTransactionEvent::ChannelClose { commitment_tx, .. }) => {
            Some(commitment_tx)
        }
        _ => None,
    }
}

pub fn publish_the_close_of_c(world: &mut Guarded, bc: &Hop) -> Result<()> {
    closes::force_close(&world.c, bc)?;
    publish_the_commitment_of_c(world)
}

/// C has no wallet, and so broadcasts nothing that LDK wants to bump.
pub fn publish_the_commitment_of_c(world: &mut Guarded) -> Result<()> {
    world.c.monitors.rebroadcast_pending_claims();
    let commitment = world.c.handle()?.into_iter().find_map(commitment_of);
    // Without HTLCs, LDK asks for no fee bump.
    let commitment = commitment.or(world.c.send()?.pop());
    chain::broadcast(world.cluster.chain(), &commitment.context("C has not closed")?)
}

/// For a preimage that C has claimed with, if it is its own commitment that has confirmed.
pub fn publish_the_htlc_claim_of_c(world: &mut Guarded) -> Result<()> {
    let htlc = world.c.handle()?.into_iter().find_map(|event| match event {
        Event::BumpTransaction(BumpTransactionEvent::HTLCResolution { mut htlc_descriptors, .. }) => {
            htlc_descriptors.pop()
        }
        _ => None,
    });
    let (Some(htlc), secp) = (htlc, Secp256k1::new()) else { return Ok(()) };
    let mut tx = chain::funding(world.cluster.chain(), <_>::default(), 0)?;
    tx.input.insert(0, htlc.unsigned_tx_input());
    tx.output[0] = htlc.tx_output(&secp);
    let keys = KeysManager::new(&world.c.identity.seed, 0, 0, true);
    let signer = keys.derive_channel_keys(&htlc.channel_derivation_parameters.keys_id);
    let signature = signer.sign_holder_htlc_transaction(&tx, 0, &htlc, &secp).map_err(refused)?;
    tx.input[0].witness = htlc.tx_input_witness(&signature, &htlc.witness_script(&secp));
    chain::broadcast(world.cluster.chain(), &tx)
}

impl Guarded {
    /// Unlike a partition, this never delivers what B sends meanwhile, if B is gone by `end_outage`.
    pub fn begin_outage(&self) -> Result<()> {
        self.on(0..5, |replica| Op::Pause { replica })
    }

    pub fn end_outage(&self) -> Result<()> {
        self.on(0..5, |replica| Op::Kill { replica })?;
        self.on(0..5, |replica| Op::Start { replica })
    }

    pub fn has_alarm(&self, about: &str) -> bool {
        self.b().notices.iter().any(|notice| matches!(notice, Notice::Alarm { text } if text.contains(about)))
    }

    pub fn declines_forwards(&self) -> bool {
        self.b().signing.objection_to_forwards(&*self.b().manager).is_some()
    }

    pub fn refusal(&self) -> Option<&Notice> {
        self.b().notices.iter().find(|notice| matches!(notice, Notice::Refused { .. }))
    }

    /// B has the whole of a new channel to C, less what it pushes.
    pub fn offer_c_a_channel(&self, sat: u64, push_sat: u64) -> Result<()> {
        self.b()
            .manager
            .create_channel(self.c.id(), sat, push_sat * 1000, 0, None, None)
            .map(drop)
            .map_err(refused)
    }

    pub fn pay_from_c(&self, bc: &Hop, sat: u64) -> Result<Payment> {
        payments::send_over(&self.c, &[(self.b().id(), bc, sat * 1000)], self.b(), sat)
    }

    pub fn on(&self, replicas: impl IntoIterator<Item = u8>, fault: impl Fn(u8) -> Op) -> Result<()> {
        replicas.into_iter().try_for_each(|replica| self.cluster.apply(&fault(replica)))
    }

    pub fn record(&self, hop: &Hop) -> Result<Arc<Channel>> {
        let id = self.cluster_id(hop)?;
        resent(|| self.cluster.observer().read(id)).context("a read of the channel")
    }

    pub fn is_spent(&self, hop: &Hop) -> Result<bool> {
        chain::is_spent(self.cluster.chain(), hop.funding)
    }

    pub fn has_ended(&self, payment: &Payment) -> bool {
        self.books.sent.contains(&payment.hash) || self.books.failed.contains(&payment.hash)
    }

    pub fn pay_from_b(&self, bc: &Hop, sat: u64) -> Result<Payment> {
        payments::send_over(self.b(), &[(self.c.id(), bc, sat * 1000)], &self.c, sat)
    }

    pub fn pay_c(&mut self, bc: &Hop, sat: u64) -> Result<()> {
        let payment = self.pay_from_b(bc, sat)?;
        // `PaymentSent` comes two commitments before the HTLC is gone, and C holds its next one back until then.
        self.run_until("B's payment", |world| {
            let ours = world.b().channel(bc.id).into_iter().flat_map(|end| end.pending_outbound_htlcs);
            world.books.sent.contains(&payment.hash)
                && ours.map(|htlc| htlc.payment_hash).all(|hash| hash != payment.hash)
        })?;
        self.save_b()
    }

    /// A leaves without reading B's answer, so its payment to C waits in B for its revocation.
    pub fn leave_a_forward_waiting(&mut self, path: &Path, sat: u64) -> Result<Payment> {
        self.save_b()?;
        let hops = [(self.b().id(), &path.ab, 1_000), (self.c.id(), &path.bc, sat * 1000)];
        let payment = payments::send_expiring(&self.a, &hops, &self.c, sat, 500)?;
        self.turn_of_a_and_c()?;
        self.run_b_until("B's answer", |world| world.a.has_mail())?;
        self.run_b_for(Duration::from_secs(1))?;
        self.a.hang_up();
        self.turn_of_b()?;
        Ok(payment)
    }

    /// Stops once an HTLC is committed, and before B has looked at where it goes.
    pub fn run_to_an_unopened_onion(&mut self) -> Result<()> {
        let started = Instant::now();
        while !self.b().manager.needs_pending_htlc_processing() {
            ensure!(started.elapsed() < PATIENCE, "B gets no payment");
            self.turn_of_a_and_c()?;
            let b = self.b.as_mut().context("B is off")?;
            b.read_mail()?;
            b.notices.extend(b.signing.process(&*b.manager));
            b.send()?;
            self.nap_if_idle();
        }
        Ok(())
    }

    pub fn connect_a(&mut self) -> Result<()> {
        self.b.as_mut().context("B is off")?.connect(&mut self.a)
    }

    pub fn connect_c(&mut self) -> Result<()> {
        self.b.as_mut().context("B is off")?.connect(&mut self.c)?;
        self.run_until("C to reconnect", |world| {
            let channels = world.b().manager.list_channels_with_counterparty(&world.c.id());
            let theirs = world.c.manager.list_channels();
            channels.iter().chain(&theirs).all(|channel| channel.is_usable)
        })
    }

    /// Gives turns to B alone, which so gets no answer to what it sends.
    pub fn run_b_until(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        let started = Instant::now();
        while !is_done(self) {
            ensure!(started.elapsed() < PATIENCE, "waited {} s for {what}", PATIENCE.as_secs());
            self.run_b_for(Duration::from_millis(1))?;
        }
        Ok(())
    }

    /// B's LDK takes up no finished write meanwhile, and sends nothing.
    pub fn run_guard_until(&self, what: &str, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        let started = Instant::now();
        while !is_done(self) {
            ensure!(started.elapsed() < PATIENCE, "waited {} s for {what}", PATIENCE.as_secs());
            self.let_the_guard_work(Duration::from_micros(100));
        }
        Ok(())
    }

    /// Stops before B has read what its peers sent as they got there.
    pub fn run_peers_to(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        self.turn_of_a_and_c()?;
        while !is_done(self) {
            self.run_b_until(what, |world| world.a.has_mail() || world.c.has_mail())?;
            self.turn_of_a_and_c()?;
        }
        Ok(())
    }

    /// B may hang up on a close that has to wait.
    pub fn keep_c_connected_until(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        while !is_done(self) {
            if !self.c.is_connected() {
                self.turn()?;
                self.b.as_mut().context("B is off")?.connect(&mut self.c)?;
                self.run_until("C to reconnect", |world| world.c.is_connected())?;
            }
            self.run_until(what, |world| {
                // In a plain turn C takes no payment while one of its channels is closing.
                world.c.manager.process_pending_htlc_forwards();
                is_done(world) || !world.c.is_connected()
            })?;
        }
        Ok(())
    }

    /// Returns once the store has all that B has done.
    pub fn save_b(&mut self) -> Result<()> {
        self.run_until("the nodes to fall idle", |world| {
            world.b().monitors.list_pending_monitor_updates().values().all(Vec::is_empty)
                && world.a.is_idle()
                && !world.b().has_mail()
                && world.c.is_idle()
        })?;
        // The manager alone is committed a tenth of a second later.
        self.run_for(Duration::from_millis(300))
    }

    /// Restarts B, and connects nobody.
    pub fn replace_b(&mut self) -> Result<()> {
        let image: Image = self.crash_b();
        self.start_b(image)
    }
}
