//! `quorumwatch fee-wallet withdraw`: pays what the reserve does not need to the sweep address.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use bitcoin::{Address, Amount, FeeRate};
use claims::{Node, Withdrawal};
use client::{Birth, Status};
use replica::RpcNode;
use signer::{Seed, Signer, onchain::FeeCoin};
use tokio::{runtime::Runtime, sync::watch};
use wire::{BIRTH_FILE, ClientConfig, ReplicaConfig};

use crate::{
    operator::Bundle,
    output::{self, say},
    text::{count, grouped},
};

const READING_WAIT: Duration = Duration::from_secs(10);
const NOTHING_SENT: &str = "nothing was sent";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Pay all that the recommended reserve does not need to the sweep address. Run it on a replica's host
    Withdraw(Withdraw),
}

#[derive(clap::Args)]
struct Withdraw {
    /// This host's replica bundle, for its seed and its Bitcoin node
    #[arg(long, value_name = "BUNDLE")]
    replica: PathBuf,
    /// A higher rate replaces a withdrawal that is waiting [default: the estimate for 6 blocks]
    #[arg(long, value_name = "SAT/VB")]
    feerate: Option<u32>,
    /// Do not ask first
    #[arg(long)]
    yes: bool,
    // A second caller with the replica's certificate would take over its links, so the operator asks.
    #[command(flatten)]
    bundle: Bundle,
}

pub fn run(Args { action: Action::Withdraw(args) }: Args) -> anyhow::Result<()> {
    let config = ReplicaConfig::load(&args.replica).context("cannot read the bundle that --replica names")?;
    let (network, sweep) = (config.cluster.network, config.cluster.sweep_script());
    let runtime = Runtime::new()?;
    let (client, operator) = runtime.block_on(args.bundle.connect())?;
    ensure_alike(&client, &config)?;
    // A node is told only of its own channels, and the reserve is for all.
    ensure!(
        client.identity.member.role() == quorum::Role::Operator,
        "only the operator's bundle may withdraw"
    );
    let address = Address::from_script(&sweep, network)?;
    let signer = Signer::new(&Seed(config.seed.0), config.index, sweep);
    let (_keep_running, running) = watch::channel(());
    let node = RpcNode::new(&config.chain, network, runtime.handle().clone(), running)?.with_full_patience();

    let reserve_and_rate = || {
        let tip = || node.tip().context("cannot ask the Bitcoin node").map(|tip| tip.height);
        // A block that comes meanwhile must not make the node seem behind.
        let began = Instant::now();
        let (height, statuses) = loop {
            let height = tip()?;
            let statuses: Vec<_> = runtime.block_on(operator.status()).into_iter().flatten().collect();
            // Each opening has the replicas read the chain for a moment.
            let is_reading = |status: &Status| {
                status.chain.reachable && status.chain.prospect == quorum::Prospect::Reading
            };
            if statuses.iter().any(is_reading)
                && Withdrawal::reserve(&statuses, height).is_err()
                && began.elapsed() < READING_WAIT
            {
                std::thread::sleep(READING_WAIT / 100);
            } else if tip()? == height {
                break (height, statuses);
            }
        };
        ensure_real_cluster(&statuses, operator.known_birth()?, &client.bundle.join(BIRTH_FILE))?;
        let reserve = Withdrawal::reserve(&statuses, height)?;
        let ours = address.to_string();
        let agreeing = statuses.iter().filter(|status| status.settings.sweep_address.as_ref() == Some(&ours));
        ensure!(
            agreeing.count() >= quorum::MAJORITY,
            "these bundles' sweep_address, {address}, is not the one that a majority of the replicas name"
        );
        anyhow::Ok((reserve, Withdrawal::agreed_rate(&statuses, height)?))
    };
    // A refusal should not have to wait for the scan.
    reserve_and_rate().context(NOTHING_SENT)?;
    let coins = scan(&node, &signer)?;
    let plan = |least_reserve: Amount, rate| {
        let (reserve, agreed) = reserve_and_rate()?;
        let reserve = reserve.max(least_reserve);
        anyhow::Ok((Withdrawal::plan(&node, &signer, &coins, reserve, agreed, rate)?, reserve))
    };

    let asked = args.feerate.map(FeeRate::from_sat_per_vb_u32);
    let (shown, shown_reserve) = plan(Amount::ZERO, asked).context(NOTHING_SENT)?;
    let is_read = output::print(describe(&shown, &address))?;
    if shown.payments.is_empty() {
        return Ok(());
    }
    if !args.yes {
        ensure!(is_read && is_confirmed("Type yes to send this.")?, "{NOTHING_SENT}: it was not confirmed");
    }
    // The answer may have taken hours.
    let (now, reserve) = plan(shown_reserve, Some(shown.rate)).context(NOTHING_SENT)?;
    // On a node that is routing, the reserve moves a little with every payment.
    let is_as_confirmed = now.is_within(&shown) && reserve <= shown_reserve + shown_reserve / 10;
    ensure!(is_as_confirmed, "{NOTHING_SENT}: the wallet or its reserve has changed. Run this again");
    if now != shown {
        say!("A little more has to stay now.\n{}", describe(&now, &address))?;
    }
    send(&now, &signer, &node)
}

pub(super) fn ensure_alike(client: &ClientConfig, config: &ReplicaConfig) -> anyhow::Result<()> {
    ensure!(client.identity.cluster == config.identity.cluster, "the two bundles are of different clusters");
    ensure!(
        client.cluster.sweep_address == config.cluster.sweep_address,
        "the two bundles name different sweep addresses"
    );
    Ok(())
}

pub(super) fn scan(node: &dyn Node, signer: &Signer) -> anyhow::Result<Vec<bitcoind::Coin>> {
    output::note("Scanning for the wallet's coins, which takes minutes on the real chain.");
    node.scan(&[signer.fee_script().into()]).context("cannot scan for the wallet's coins")
}

pub(super) fn send(withdrawal: &Withdrawal, signer: &Signer, node: &dyn Node) -> anyhow::Result<()> {
    for (sent, payment) in withdrawal.payments.iter().enumerate() {
        let transaction = signer.sign_withdrawal(payment)?;
        let txid = transaction.compute_txid();
        let send = || anyhow::Ok(node.broadcast(&[vec![transaction]])?.remove(0)?);
        send().with_context(|| {
            format!("sent {sent} of {} for certain. Running this again is safe", withdrawal.payments.len())
        })?;
        say!("Sent {txid}")?;
    }
    Ok(())
}

/// Old stores, and those of a mistaken bootstrap, have the real cluster's wallet and not all of its channels.
fn ensure_real_cluster(statuses: &[Status], known: Option<Birth>, memory: &Path) -> anyhow::Result<()> {
    ensure!(
        !statuses.iter().any(Status::only_salvages),
        "the cluster has lost updates, so it may lack channels that need this wallet"
    );
    let births = BTreeSet::from_iter(statuses.iter().filter_map(|status| status.birth));
    ensure!(births.len() <= 1, "the replicas are of different births, which `quorumwatch status` lists");
    let was_used =
        statuses.iter().any(|status| status.open + status.sealed + status.frozen + status.pruned > 0);
    let doubt = match known {
        Some(known) if !births.contains(&known) => format!("the replicas are not of the birth {known}"),
        None if !was_used => "the cluster has never had a channel".to_owned(),
        _ => return Ok(()),
    };
    let running = births.first().context("no replica that answered has a birth")?;
    bail!(
        "{doubt}, so a bootstrap may have hidden the stores whose channels need this wallet. \
         If those are lost, `quorumwatch recover` sweeps their channels and the wallet. \
         Only if no such channel is left, write the running cluster's birth, {running}, into {memory:?}"
    )
}

pub(super) fn is_confirmed(question: &str) -> std::io::Result<bool> {
    output::note(question);
    Ok(std::io::stdin().lines().next().transpose()?.is_some_and(|answer| answer.trim() == "yes"))
}

pub(super) fn describe(withdrawal: &Withdrawal, address: &Address) -> String {
    let Withdrawal { rate, payments, replacements, waiting, kept, in_use } = withdrawal;
    let total = |coins: &[FeeCoin]| coins.iter().map(|coin| coin.value).sum::<Amount>();
    let sat = |amount: Amount| format!("{} sat", grouped(amount.to_sat()));
    let transactions = |number: usize| count(number as u64, "transaction");
    let fee: Amount = payments.iter().map(|payment| payment.fee).sum();
    let taken: Amount = payments.iter().map(|payment| total(&payment.coins)).sum();

    let mut lines = Vec::new();
    if payments.is_empty() {
        lines.push("Nothing to withdraw.".to_owned());
    } else {
        lines.push(format!("Withdraw  {} to {address}", sat(taken - fee)));
        let rate = rate.to_sat_per_vb_ceil();
        lines.push(format!("Fee       {} at {rate} sat/vB, in {}", sat(fee), transactions(payments.len())));
    }
    if *replacements > 0 {
        lines.push(format!("Replace   {} in the mempool", transactions(*replacements)));
    }
    if *waiting > 0 {
        lines.push(format!(
            "Leave     {} in the mempool, which only a higher --feerate replaces",
            transactions(*waiting)
        ));
    }
    if !in_use.is_empty() {
        lines.push(format!("In use    {}, by splits or claims that had not confirmed", sat(total(in_use))));
    }
    lines.push(format!("Keep      {} in {}", sat(total(kept)), count(kept.len() as u64, "coin")));
    lines.join("\n")
}
