//! Emptying the fee wallet, once no cluster can need it.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bitcoin::{Amount, FeeRate};
use claims::{Node, Withdrawal};
use client::Status;
use futures_util::future::join_all;
use quorum::{MAJORITY, Prospect};
use signer::Signer;
use tokio::{
    net::TcpStream,
    runtime::Runtime,
    time::{sleep, timeout},
};
use wire::ClusterId;

use super::Args;
use crate::{
    commands::fee_wallet::{describe, is_confirmed, scan, send},
    operator::Bundle,
    output::{self, say},
    text::{grouped, named},
};

/// There is no hurry, one node's estimate may be wild, and `--yes` may have been given days ago.
const MAX_UNASKED_FEE_PERCENT: u64 = 1;
const DIAL_PATIENCE: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_millis(250);
const SILENCE: &str = "No replica answers, and one that starts again may need it to claim HTLCs. \
    If none ever will, run this again with --replicas-gone.";

/// What the replicas say of the wallet, unless one needs it.
enum Need {
    None,
    /// Silence cannot tell replicas that are gone from ones that are down.
    Unknown,
}

impl Need {
    fn keeps_wallet(&self, args: &Args) -> bool {
        matches!(self, Self::Unknown) && !args.replicas_gone
    }
}

pub fn empty(args: &Args, signer: &Signer, node: &dyn Node, runtime: &Runtime) -> anyhow::Result<()> {
    if runtime.block_on(need(&args.bundle))?.keeps_wallet(args) {
        return Ok(say!("The fee wallet is kept. {SILENCE}").map(drop)?);
    }
    let (coins, asked) = (scan(node, signer)?, args.feerate.map(FeeRate::from_sat_per_vb_u32));
    let withdrawal = Withdrawal::plan(node, signer, &coins, Amount::ZERO, FeeRate::MAX, asked)?;
    output::print(describe(&withdrawal, &args.bundle.load()?.cluster.sweep_address))?;
    if !withdrawal.payments.is_empty() {
        send_if_confirmed(args, &withdrawal, signer, node, runtime)?;
    }
    let in_use: Amount = withdrawal.in_use.iter().map(|coin| coin.value).sum();
    ensure!(
        in_use == Amount::ZERO,
        "{} sat of it were in transactions in the mempool, whose change returns to it. Run this again once they \
         have confirmed or left the mempool",
        grouped(in_use.to_sat())
    );
    Ok(())
}

fn send_if_confirmed(
    args: &Args,
    withdrawal: &Withdrawal,
    signer: &Signer,
    node: &dyn Node,
    runtime: &Runtime,
) -> anyhow::Result<()> {
    let fee: Amount = withdrawal.payments.iter().map(|payment| payment.fee).sum();
    let taken: Amount =
        withdrawal.payments.iter().flat_map(|payment| &payment.coins).map(|coin| coin.value).sum();
    ensure!(
        args.feerate.is_some() || fee * 100 <= taken * MAX_UNASKED_FEE_PERCENT,
        "that fee is over {MAX_UNASKED_FEE_PERCENT}% of it. Run this again when fees are lower, or name a --feerate"
    );
    ensure!(args.yes || is_confirmed("Type yes to send this.")?, "it was not confirmed");
    // The answer may have taken hours.
    ensure!(!runtime.block_on(need(&args.bundle))?.keeps_wallet(args), "{SILENCE}");
    send(withdrawal, signer, node)
}

/// Only a channel's claims take fee coins. A replica may be a moment behind this command in reading a block.
async fn need(bundle: &Bundle) -> anyhow::Result<Need> {
    let needs_coins = |status: &Status| {
        status.open + status.sealed + status.frozen > 0 && status.chain.prospect != Prospect::Finished
    };
    let give_up = Instant::now() + DIAL_PATIENCE;
    loop {
        let statuses = ensure_no_cluster(bundle).await?;
        let silent = Vec::from_iter((0..statuses.len()).filter(|replica| statuses[*replica].is_none()));
        if silent.len() == statuses.len() {
            return Ok(Need::Unknown);
        }
        let needy =
            Vec::from_iter(statuses.into_iter().flatten().filter(needs_coins).map(|status| status.replica));
        // While some salvage, one that is paused or down may have the only record of a channel.
        if needy.is_empty() && silent.is_empty() {
            return Ok(Need::None);
        }
        let has_time = Instant::now() < give_up;
        ensure!(
            has_time || !needy.is_empty(),
            "{} gave no status, and may still need it. Run this again once every replica answers, or all are stopped for good",
            named("replica", &silent)
        );
        ensure!(
            has_time,
            "{} may still need it for claims or HTLCs. Run this again once those are resolved or have expired",
            named("replica", &needy)
        );
        sleep(ASK_EVERY).await;
    }
}

/// One that is paused, or that refuses an old bundle's certificate, tells nothing but still listens. A cluster of
/// another seed has another wallet.
async fn may_be_listening(address: String, ours: ClusterId) -> bool {
    let Ok(Ok(socket)) = timeout(DIAL_PATIENCE, TcpStream::connect(address)).await else { return false };
    timeout(DIAL_PATIENCE, wire::claimed_cluster(socket)).await.ok().flatten().is_none_or(|its| its == ours)
}

/// Returns the statuses of the replicas that still salvage. Every birth of a seed has the same wallet, so a cluster of
/// any birth counts.
pub async fn ensure_no_cluster(bundle: &Bundle) -> anyhow::Result<Vec<Option<Status>>> {
    let (config, operator) = bundle.connect().await.context("cannot ask whether a cluster serves")?;
    let statuses = operator.status().await;
    let dial =
        |entry: &wire::ReplicaEntry| may_be_listening(entry.address.to_string(), config.identity.cluster);
    let cluster = config.cluster.following(&operator.directory().roster());
    let dialled = join_all(cluster.replicas.iter().map(dial)).await;
    let may_serve = |replica: &usize| match &statuses[*replica] {
        Some(status) => !is_lost(status),
        None => dialled[*replica],
    };
    let running = Vec::from_iter((0..statuses.len()).filter(may_serve));
    if !running.is_empty() && statuses.iter().flatten().filter(|status| is_lost(status)).count() < MAJORITY {
        bail!(
            "a cluster serves or may serve again, on {}. Stop the replicas only if `quorumwatch status` shows that it \
             is lost",
            named("replica", &running)
        );
    }
    Ok(Vec::from_iter(statuses))
}

fn is_lost(status: &Status) -> bool {
    status.birth.is_none() || status.only_salvages()
}
