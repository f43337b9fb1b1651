//! Lists what has yet to confirm, for every node.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use bitcoin::{Txid, hashes::Hash};
use client::{ChannelName, NodeId, Operator};
use futures_util::future::join_all;
use quorum::{ClaimState, ClaimsPage, MAJORITY, PendingClaim, TransactionKind};
use serde::Serialize;

use crate::{
    operator::{Bundle, with_retries},
    output,
    text::{count, grouped, table},
    words::node_names,
};

#[derive(clap::Args)]
pub struct Args {
    /// Print JSON, one line for each claim
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    bundle: Bundle,
}

#[derive(Serialize)]
struct Line {
    node: Option<String>,
    channel: Option<String>,
    kind: Option<&'static str>,
    state: &'static str,
    amount_sat: Option<u64>,
    deadline_height: Option<u32>,
    locked_until_height: Option<u32>,
    txid: Option<Txid>,
    anchor_txid: Option<Txid>,
    fee_sat: Option<u64>,
    as_of_height: u32,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (config, operator) = args.bundle.connect().await?;
    ensure!(
        config.identity.member.node().is_none(),
        "this shows every node's claims, so it needs an operator's bundle"
    );
    let statuses = operator.status().await;
    let lists = join_all(statuses.iter().flatten().map(|status| list_of(&operator, status.replica)));
    let (lists, names) = tokio::join!(lists, node_names(&operator));
    let mut lists = Vec::from_iter(lists.into_iter().flatten());
    let height = lists.iter().filter_map(|list| list.height).max();
    let height =
        height.context("no replica that answers follows the chain (`quorumwatch status` may say why)")?;
    lists.retain(|list| list.height == Some(height));
    match lists.iter().filter(|list| list.is_whole).count() {
        MAJORITY.. => lists.retain(|list| list.is_whole),
        few => output::note(format!(
            "warning: the list may lack claims, since {} had read every channel at height {height}.",
            count(few as u64, "replica")
        )),
    }

    let mut claims = best_informed(&lists);
    claims.sort_by_key(|claim| claim.deadline);
    let lines = claims.iter().map(|claim| Line::new(claim, &names, height));
    if args.json {
        let lines = lines.map(|line| Ok(serde_json::to_string(&line)? + "\n"));
        let text: String = lines.collect::<serde_json::Result<_>>()?;
        output::write(|mut stdout| std::io::Write::write_all(&mut stdout, text.as_bytes()))?;
    } else if claims.is_empty() {
        output::print(format!("No claim is pending, as of height {height}."))?;
    } else {
        let header = ["NODE", "CHANNEL", "KIND", "STATE", "AMOUNT_SAT", "DEADLINE", "FEE_SAT", "TXID"];
        output::print(table(header, &[4, 5, 6], lines.map(Line::cells)))?;
        output::note(format!("{} as of height {height}.", count(claims.len() as u64, "claim")));
    }
    Ok(())
}

/// All of one replica's pages. It is as old as the oldest of them.
async fn list_of(operator: &Operator, replica: u8) -> Option<ClaimsPage> {
    let page = |from| with_retries(move || operator.claims_of(replica, from));
    let mut list = page(ChannelName::MIN).await?;
    while let Some(from) = list.next {
        let ClaimsPage { claims, next, height, is_whole } = page(from).await?;
        list.claims.extend(claims);
        (list.next, list.height, list.is_whole) = (next, list.height.min(height), list.is_whole && is_whole);
    }
    Some(list)
}

/// Replicas may group a channel's outputs differently, so all of its claims come from one: the last to have sent or
/// seen a bid, which is the highest.
fn best_informed(lists: &[ClaimsPage]) -> Vec<PendingClaim> {
    let knowledge = |claims: &&[PendingClaim]| {
        let fees_sat: u64 = claims.iter().filter_map(|claim| claim.sent).map(|sent| sent.fee_sat).sum();
        (claims.iter().all(|claim| claim.state != ClaimState::Unread), fees_sat)
    };
    let mut best = BTreeMap::new();
    for claims in lists.iter().flat_map(|list| list.claims.chunk_by(|a, b| a.channel == b.channel)) {
        let known = best.entry(claims[0].channel).or_insert(claims);
        *known = std::cmp::max_by_key(claims, *known, knowledge);
    }
    best.into_values().flatten().copied().collect()
}

impl Line {
    fn new(claim: &PendingClaim, names: &BTreeMap<NodeId, String>, as_of_height: u32) -> Self {
        let (state, locked_until_height) = match claim.state {
            ClaimState::Unread => ("unread", None),
            ClaimState::Locked { until } => ("locked", Some(until)),
            ClaimState::Unsent => ("unsent", None),
            ClaimState::AwaitsCoins => ("awaits_coins", None),
            ClaimState::PricedOut => ("priced_out", None),
            ClaimState::Contested => ("contested", None),
            ClaimState::InMempool => ("in_mempool", None),
        };
        let channel = claim.channel.filter(|_| claim.kind != Some(TransactionKind::StraySweep));
        let sent = claim.sent;
        Self {
            node: channel.map(|it| names.get(&it.node).cloned().unwrap_or_else(|| it.node.to_string())),
            channel: channel.map(|channel| channel.id.to_string()),
            kind: claim.kind.map(TransactionKind::name),
            state,
            amount_sat: claim.amount_sat,
            deadline_height: claim.deadline,
            locked_until_height,
            txid: sent.map(|sent| Txid::from_byte_array(sent.txid)),
            anchor_txid: sent.and_then(|sent| sent.child).map(Txid::from_byte_array),
            fee_sat: sent.map(|sent| sent.fee_sat),
            as_of_height,
        }
    }

    fn cells(self) -> [String; 8] {
        let or = |cell: Option<String>, mark: &str| cell.unwrap_or_else(|| mark.to_owned());
        [
            or(self.node, "-"),
            or(self.channel, "-"),
            self.kind.unwrap_or("?").to_owned(),
            or(self.locked_until_height.map(|height| format!("locked_until_{height}")), self.state),
            or(self.amount_sat.map(grouped), "?"),
            or(self.deadline_height.map(|height| height.to_string()), "?"),
            or(self.fee_sat.map(grouped), "-"),
            or(self.txid.map(|txid| txid.to_string()), "-"),
        ]
    }
}
