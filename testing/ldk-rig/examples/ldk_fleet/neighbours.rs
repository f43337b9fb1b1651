//! The peers and the chain around each router. They open its channels, pay through it, close, and count the coins.

use std::{
    collections::HashMap,
    ops::RangeInclusive,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bitcoin::{OutPoint, ScriptBuf};
use clap::{Args, value_parser};
use ldk_rig::{chain, tcp::node};
use lightning::{ln::channel_state::ChannelDetails, sign::SignerProvider};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use simchain::Control;
use tokio::{
    net::TcpListener,
    sync::Barrier,
    task::block_in_place,
    time::{sleep, sleep_until},
};

use crate::{
    account::Account,
    peer::{self, CHANNEL_SAT, PUSHED_SAT, Peer},
    plan::{self, Plan},
    report::WARM_UP_S,
    samples::{self, Metric},
};

/// Above the dust limit, so that each has an output and a signature.
const PAYMENT_SAT: RangeInclusive<u64> = 400..=1000;
/// As in the traces, half of the payments come in on the busiest hundredth of the channels.
const BUSY_FRACTION: usize = 100;
/// Only a stuck run waits this long for one stage.
const PATIENCE: Duration = Duration::from_secs(300);
const LOOK_EVERY: Duration = Duration::from_millis(250);
const LOOK_FOR_SLOT_EVERY: Duration = Duration::from_millis(2);
/// For the router and its cluster to take in the block with all the fundings.
const SETTLING_PER_CHANNEL: Duration = Duration::from_millis(5);
const BLOCK_EVERY: Duration = Duration::from_secs(600);

#[derive(Args, Clone, Copy)]
pub struct Load {
    /// Payments a second, in the whole fleet
    #[arg(long, default_value_t = 40, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(1..))]
    seconds: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Neighbours {
    router: usize,
    /// Of those that share a chain, one serves it and mines its regular blocks.
    keeps_chain: bool,
    peers: Vec<Arc<Peer>>,
    chain: Arc<Control>,
    account: Arc<Mutex<Account>>,
    /// Each with the place of its peer.
    channels: Vec<(usize, ChannelDetails)>,
}

/// Calls `half_way` in the middle of the payments.
pub fn run(plan: Plan, machine: usize, load: Load, half_way: impl FnOnce() + Send + 'static) -> Result<()> {
    node::exit_on_panic();
    let routers: Vec<_> = plan.share(machine, plan.peer_machines)?.collect();
    let (runtime, together) = (tokio::runtime::Runtime::new()?, Arc::new(Barrier::new(routers.len() + 1)));
    let (plan, (finished, outcomes)) = (Arc::new(plan), mpsc::channel());
    for &router in &routers {
        let (plan, together, finished) = (plan.clone(), together.clone(), finished.clone());
        let runtime = runtime.handle().clone();
        std::thread::spawn(move || {
            let outcome = runtime.block_on(attend(&plan, router, load, &together));
            finished.send(outcome.with_context(|| format!("router {router}"))).is_ok()
        });
    }
    runtime.spawn(async move {
        // Once for the opening, and once for the blocks.
        together.wait().await;
        together.wait().await;
        println!("Every channel is open, and the payments begin.");
        sleep(Duration::from_secs(WARM_UP_S) + Duration::from_secs(load.seconds.into()) / 2).await;
        half_way();
        together.wait().await;
    });
    let outcome: Result<()> = outcomes.iter().take(routers.len()).collect();
    match outcome {
        Ok(()) => runtime.shutdown_background(),
        // The other routers' threads would panic without it, and end the program before it has given the cause.
        Err(_) => std::mem::forget(runtime),
    }
    samples::flush().and(outcome)
}

async fn attend(plan: &Plan, router: usize, load: Load, together: &Barrier) -> Result<()> {
    let mut neighbours = Neighbours::start(plan, router).await?;
    neighbours.open(plan.channels).await?;
    together.wait().await;
    neighbours.confirm(plan.channels).await?;
    together.wait().await;
    samples::note(Metric::Began, router, plan.routers.len() as u64);
    neighbours.pay(load, f64::from(load.rate) / plan.routers.len() as f64).await?;
    samples::note(Metric::Ended, router, 0);
    // The closes' blocks must not bring another router's HTLCs near their expiry.
    neighbours.until("the last payments", || Ok(neighbours.account.lock().under_way() == 0)).await?;
    together.wait().await;
    neighbours.close().await?;
    block_in_place(|| neighbours.count_coins())?;
    samples::note(Metric::Counted, router, plan.channels.into());
    Ok(())
}

impl Neighbours {
    async fn start(plan: &Plan, router: usize) -> Result<Self> {
        let (surroundings, account) = (&plan.routers[router], Arc::new(Mutex::new(Account::of(router))));
        let (url, keeps_chain) = (surroundings.chain_url(), router < plan.clusters);
        let chain = Arc::new(block_in_place(|| Control::new(&url))?);
        let mut neighbours = Self {
            router,
            keeps_chain,
            peers: Vec::new(),
            chain: chain.clone(),
            account: account.clone(),
            channels: Vec::new(),
        };
        if keeps_chain {
            tokio::spawn(simchain::serve(TcpListener::bind(plan::to_bind(surroundings.chain)).await?, None));
            let channels = u32::from(plan.channels) * (plan.routers.len() / plan.clusters) as u32;
            block_in_place(|| lab::top_up(&chain, &lab::fee_script(&plan.cluster(router))?, channels))?;
        }
        neighbours.until("the chain to answer", || Ok(chain.tip().is_ok())).await?;
        for (name, &address) in (1..).zip(&surroundings.peers) {
            neighbours.peers.push(Peer::start(name, address, (&url, chain.clone()), account.clone()).await?);
        }
        Ok(neighbours)
    }

    fn check(&self) -> Result<()> {
        self.account.lock().miss.take().map_or(Ok(()), Err)
    }

    async fn until(&self, what: &str, is_done: impl Fn() -> Result<bool>) -> Result<()> {
        let started = Instant::now();
        loop {
            let is_done = block_in_place(&is_done)?;
            block_in_place(|| self.peers.iter().try_for_each(|peer| peer.broadcast()))?;
            self.check()?;
            if is_done {
                return Ok(());
            }
            ensure!(started.elapsed() < PATIENCE, "waited {} s for {what}", PATIENCE.as_secs());
            sleep(LOOK_EVERY).await;
        }
    }

    fn list(&self) -> Vec<(usize, ChannelDetails)> {
        let lists = self.peers.iter().map(|peer| peer.node.manager.list_channels()).enumerate();
        lists.flat_map(|(place, list)| list.into_iter().map(move |channel| (place, channel))).collect()
    }

    async fn until_all(&self, what: &str, count: usize, test: fn(&ChannelDetails) -> bool) -> Result<()> {
        self.until(what, || Ok(self.list().iter().filter(|(_, channel)| test(channel)).count() == count))
            .await
    }

    async fn open(&mut self, count: u16) -> Result<()> {
        self.until("the router to connect", || Ok(self.peers.iter().all(|peer| peer.is_connected()))).await?;
        for (place, peer) in (0..).zip(&self.peers) {
            peer.open((count + place) / self.peers.len() as u16)?;
        }
        self.until_all("the channels to open", count.into(), |channel| channel.is_usable).await
    }

    async fn confirm(&mut self, count: u16) -> Result<()> {
        // A fleet's fundings may fill several blocks.
        let mine = || {
            let is_empty = self.chain.node(async |node| node.mempool_info().await)?.transactions == 0;
            self.chain.mine(u32::from(!is_empty))?;
            Ok(is_empty)
        };
        self.until("a block for every funding", mine).await?;
        self.until_all("the fundings to confirm", count.into(), |channel| channel.confirmations > Some(0))
            .await?;
        sleep(SETTLING_PER_CHANNEL * count.into()).await;
        self.channels = self.list();
        Ok(())
    }

    /// Payments set out at random times, whether or not earlier ones have ended, unless a channel has no free slot.
    async fn pay(&self, load: Load, rate: f64) -> Result<()> {
        let rng = &mut StdRng::seed_from_u64(load.seed << 16 | self.router as u64);
        let count = self.channels.len();
        let busy = rand::seq::index::sample(rng, count, count.div_ceil(BUSY_FRACTION)).into_vec();
        let mut next = tokio::time::Instant::now();
        // The report leaves out the first seconds, and the last one, which is not whole.
        let end = next + Duration::from_secs(WARM_UP_S + u64::from(load.seconds) + 1);
        let mut next_block = next + BLOCK_EVERY;
        let mut held_until = next;
        while next < end {
            sleep_until(next).await;
            let first =
                if rng.random() { busy[rng.random_range(0..busy.len())] } else { rng.random_range(0..count) };
            let (payer, incoming) = &self.channels[first];
            let (payee, outgoing) = std::iter::repeat_with(|| &self.channels[rng.random_range(0..count)])
                .find(|(place, _)| place != payer)
                .context("there is only one peer")?;
            let from = (&*self.peers[*payer], incoming.get_outbound_payment_scid().context("no short id")?);
            let to = (&*self.peers[*payee], outgoing.inbound_scid_alias.context("no alias")?);
            let began = Instant::now();
            while from.0.is_full(incoming.channel_id) {
                self.check()?;
                ensure!(began.elapsed() < PATIENCE, "waited {} s for a slot", PATIENCE.as_secs());
                sleep(LOOK_FOR_SLOT_EVERY).await;
                held_until = tokio::time::Instant::now();
            }
            // A wait counts in the time of every payment that it has held up.
            let started = if next < held_until { next.into_std() } else { began };
            peer::pay(from, to, rng.random_range(PAYMENT_SAT), started)?;
            self.check()?;
            if self.keeps_chain && next > next_block {
                next_block += BLOCK_EVERY;
                block_in_place(|| self.chain.mine(1))?;
            }
            next += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / rate);
        }
        sleep_until(end).await;
        Ok(())
    }

    async fn close(&self) -> Result<()> {
        let is_quiet = |channel: &ChannelDetails| {
            channel.is_usable
                && channel.pending_inbound_htlcs.len() + channel.pending_outbound_htlcs.len() == 0
        };
        self.until_all("the channels to be quiet", self.channels.len(), is_quiet).await?;
        self.account.lock().expects_closes = true;
        self.peers.iter().try_for_each(|peer| peer.close_all())?;
        let fundings: Vec<_> = self.fundings().into_keys().collect();
        let are_spent = || Ok(self.chain.spenders(&fundings)?.iter().all(Option::is_some));
        self.until("the channels to close", || Ok(self.list().is_empty())).await?;
        self.until("the closes to confirm", || {
            self.chain.mine(1).map_err(Into::into).and_then(|_| are_spent())
        })
        .await?;
        Ok(block_in_place(|| self.chain.mine(1)).map(drop)?)
    }

    /// Each with the place of its peer.
    fn fundings(&self) -> HashMap<OutPoint, usize> {
        let funding = |(place, channel): &(_, ChannelDetails)| {
            Some((channel.funding_txo?.into_bitcoin_outpoint(), *place))
        };
        self.channels.iter().filter_map(funding).collect()
    }

    /// Each peer, and the router on its channels with that peer, must have on chain just what the account says.
    fn count_coins(&self) -> Result<()> {
        let (fundings, sweep) = (self.fundings(), plan::sweep_script());
        // What the peer has got or paid in fees, what the router has got, and the number of closes.
        let mut found = vec![(0, 0, 0); self.peers.len()];
        let scripts: Vec<_> = self.peers.iter().map(|peer| shutdown_script(peer)).collect::<Result<_>>()?;
        for height in 1..=self.chain.tip()?.height {
            for tx in chain::block(&self.chain, height)?.txdata {
                let Some(&place) = fundings.get(&tx.input[0].previous_output) else { continue };
                let paid = |test: &dyn Fn(&ScriptBuf) -> bool| -> i64 {
                    let outputs = tx.output.iter().filter(|output| test(&output.script_pubkey));
                    outputs.map(|output| output.value.to_sat() as i64).sum()
                };
                let (peer, router, closes) = &mut found[place];
                *peer += CHANNEL_SAT as i64 - paid(&|script| *script != scripts[place]);
                *router += paid(&|script| *script == sweep);
                *closes += 1;
            }
        }
        for (place, (peer, found)) in self.peers.iter().zip(found).enumerate() {
            let channels = fundings.values().filter(|other| **other == place).count() as i64;
            let gain = self.account.lock().gains_sat.get(&peer.name).copied().unwrap_or(0);
            let owed = (
                channels * (CHANNEL_SAT - PUSHED_SAT) as i64 + gain,
                channels * PUSHED_SAT as i64 - gain,
                channels,
            );
            ensure!(
                found == owed,
                "peer {}, the router and their closes come to {found:?}, not {owed:?}",
                peer.name
            );
        }
        Ok(())
    }
}

fn shutdown_script(peer: &Peer) -> Result<ScriptBuf> {
    Ok(node::keys_of(peer.name).get_shutdown_scriptpubkey().ok().context("no script")?.into_inner())
}
