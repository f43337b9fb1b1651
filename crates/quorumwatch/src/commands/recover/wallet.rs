//! Emptying the fee wallet, once no cluster can need it.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bitcoin::{Amount, FeeRate};
use claims::{Node, Withdrawal};
use client::Status;
use futures_util::future::join_all;
use quorum::MAJORITY;
use signer::Signer;
use tokio::{net::TcpStream, runtime::Runtime, time::timeout};

use super::Args;
use crate::{
    commands::fee_wallet::{describe, is_confirmed, scan, send},
    operator::Bundle,
    output,
    text::named,
};

/// There is no hurry, one node's estimate may be wild, and `--yes` may have been given days ago.
const MAX_UNASKED_FEE_PERCENT: u64 = 1;
const DIAL_PATIENCE: Duration = Duration::from_secs(5);

pub fn empty(args: &Args, signer: &Signer, node: &dyn Node, runtime: &Runtime) -> anyhow::Result<()> {
    runtime.block_on(ensure_unneeded(&args.bundle))?;
    let (coins, asked) = (scan(node, signer)?, args.feerate.map(FeeRate::from_sat_per_vb_u32));
    let withdrawal = Withdrawal::plan(node, signer, &coins, Amount::ZERO, FeeRate::MAX, asked)?;
    output::print(describe(&withdrawal, &args.bundle.load()?.cluster.sweep_address))?;
    if withdrawal.payments.is_empty() {
        return Ok(());
    }
    let fee: Amount = withdrawal.payments.iter().map(|payment| payment.fee).sum();
    let taken: Amount =
        withdrawal.payments.iter().flat_map(|payment| &payment.coins).map(|coin| coin.value).sum();
    ensure!(
        asked.is_some() || fee * 100 <= taken * MAX_UNASKED_FEE_PERCENT,
        "that fee is over {MAX_UNASKED_FEE_PERCENT}% of it. Run this again when fees are lower, or name a --feerate"
    );
    ensure!(args.yes || is_confirmed("Type yes to send this.")?, "it was not confirmed");
    // The answer may have taken hours.
    runtime.block_on(ensure_unneeded(&args.bundle))?;
    send(&withdrawal, signer, node)
}

async fn ensure_unneeded(bundle: &Bundle) -> anyhow::Result<()> {
    let is_claiming = ensure_no_cluster(bundle).await?.iter().any(|status| status.chain.claims_pending > 0);
    ensure!(!is_claiming, "the replicas still have claims pending");
    Ok(())
}

/// Returns the statuses of the replicas that still salvage. Every birth of a seed has the same wallet, so a cluster of
/// any birth counts.
pub async fn ensure_no_cluster(bundle: &Bundle) -> anyhow::Result<Vec<Status>> {
    let (config, operator) = bundle.connect().await.context("cannot ask whether a cluster serves")?;
    let statuses = operator.status().await;
    // One that is paused, or that refuses an old bundle's certificate, tells nothing but still listens.
    let dial =
        |entry: &wire::ReplicaEntry| timeout(DIAL_PATIENCE, TcpStream::connect(entry.address.to_string()));
    let cluster = config.cluster.following(&operator.directory().roster());
    let dialled = join_all(cluster.replicas.iter().map(dial)).await;
    let may_serve = |replica: &usize| match &statuses[*replica] {
        Some(status) => !is_lost(status),
        None => matches!(dialled[*replica], Ok(Ok(_))),
    };
    let running = Vec::from_iter((0..statuses.len()).filter(may_serve));
    if !running.is_empty() && statuses.iter().flatten().filter(|status| is_lost(status)).count() < MAJORITY {
        bail!(
            "a cluster serves or may serve again, on {}. Stop the replicas only if `quorumwatch status` shows that it \
             is lost",
            named("replica", &running)
        );
    }
    Ok(statuses.into_iter().flatten().collect())
}

fn is_lost(status: &Status) -> bool {
    status.birth.is_none() || status.only_salvages()
}
