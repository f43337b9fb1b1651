//! Lists channels, and shows one.

mod on_chain;

use anyhow::{Context, ensure};
use bitcoin::{Address, Network, Script};
use channel::{Commitment, Direction};
use client::View;
use quorum::{ChannelBrief, HistoryReport, Label, OnChain, Origin, Spender};
use serde::Serialize;

use self::on_chain::{Chain, Transaction};
use crate::{
    channel_names::{AnyNodesChannel, ChannelRef},
    commands::status::history,
    operator::{Directory, OfNode, all_channels, outpoint},
    output,
    text::{count, grouped, table},
    words::Order,
};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    bundle: OfNode,
    /// Print JSON, one line for each channel
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the channels, as a majority holds them
    List {
        /// Only those in this phase
        #[arg(long)]
        phase: Option<Phase>,
        /// Only their ids, in the form that `close --file` reads
        #[arg(long, conflicts_with = "json")]
        ids: bool,
    },
    /// Show a channel as a majority holds it
    Show {
        /// Its id, its short id, its funding txid:vout, or NODE.ID as alarms give it
        channel: AnyNodesChannel,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Phase {
    /// Takes updates
    Open,
    /// A close has begun
    Sealed,
    /// The state to publish is agreed
    Frozen,
    /// Everything is claimed and buried
    Closed,
}

impl Phase {
    fn of(brief: &ChannelBrief<impl ToString>) -> Self {
        match brief {
            ChannelBrief { pruned: true, .. } => Self::Closed,
            ChannelBrief { frozen: true, .. } => Self::Frozen,
            ChannelBrief { sealed: true, .. } => Self::Sealed,
            _ => Self::Open,
        }
    }

    fn name(self) -> &'static str {
        ["open", "sealed", "frozen", "closed"][self as usize]
    }
}

#[derive(Serialize)]
struct Line {
    id: String,
    /// These two are as the node has told them, until the channel is pruned.
    short_id: Option<String>,
    peer: Option<String>,
    phase: Phase,
    funding: Option<String>,
    capacity_sat: u64,
    holder_number: Option<u64>,
    to_holder_sat: u64,
    htlc_count: u32,
    /// The figures are from an update that is not known to be saved.
    undecided: bool,
    /// `None` for an open channel.
    chain: Option<Chain>,
}

/// A record holds secrets, so only these fields of it are ever printed.
#[derive(Serialize)]
struct Details {
    #[serde(flatten)]
    line: Line,
    holder_is_funder: Option<bool>,
    /// The address that it was opened to close to.
    close_to: Option<String>,
    past_htlcs: u64,
    max_past_htlcs: Option<u64>,
    /// Restored stores changed it before their loss was proven, so only its peer can close it.
    forked: bool,
    /// Its node fears that the machines were rolled back, so it is not closed from our side.
    in_doubt: bool,
    /// It is proven to be newer than the stores.
    lost: bool,
    /// What the cluster is working for. `None` once a close has confirmed.
    close: Option<Close>,
    /// `None` while nobody has ordered a close.
    #[serde(serialize_with = "as_order")]
    order: Option<Origin>,
    transactions: Vec<Transaction>,
    commitments: Vec<CommitmentView>,
}

#[derive(Serialize)]
struct Close {
    cooperative: bool,
    /// `None` until a replica knows the height.
    deadline_height: Option<u32>,
}

#[derive(Serialize)]
struct CommitmentView {
    owner: &'static str,
    number: u64,
    revoked: bool,
    to_holder_sat: u64,
    to_counterparty_sat: u64,
    fee_sat: u64,
    htlcs: Vec<HtlcView>,
}

#[derive(Serialize)]
struct HtlcView {
    direction: &'static str,
    amount_msat: u64,
    cltv_expiry: u32,
    payment_hash: String,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (config, operator) = args.bundle.connect().await?;
    let output = match args.action {
        Action::List { phase, ids } => {
            let channels = all_channels(&operator).await?;
            let lines =
                channels.iter().map(Line::new).filter(|line| phase.is_none_or(|only| line.phase == only));
            match (ids, args.json) {
                (true, _) => lines.map(|line| line.id).collect(),
                (_, true) => lines.map(|line| serde_json::to_string(&line)).collect::<Result<_, _>>()?,
                _ => vec![list_table(lines)],
            }
        }
        Action::Show { channel: AnyNodesChannel(node, name) } => {
            let is_chosen = args.bundle.node.is_some() || config.identity.member.node().is_some();
            let node = node.unwrap_or(operator.node());
            ensure!(
                !is_chosen || node == operator.node(),
                "that channel is another node's than the bundle or --node names"
            );
            let operator = operator.of_node(node);
            let id = match name {
                ChannelRef::Id(id) => id,
                ChannelRef::Funding(_) | ChannelRef::Short(_) => {
                    Directory::of(&all_channels(&operator).await?).find(&operator, name).await?
                }
            };
            // In this order, a channel that is pruned in between still has its story.
            let on_chain =
                operator.on_chain(id).await.with_context(|| format!("cannot read channel {id}"))?;
            let record = operator.view(id).await.with_context(|| format!("cannot read channel {id}"))?;
            let statuses = operator.status().await;
            let limit = history::in_force(statuses.iter().flatten()).map(|report| report.max_past_htlcs);
            // Replicas do not compare labels, so only a list, which merges three, is sure to have it.
            let listed = operator.list(id, 1).await.with_context(|| format!("cannot read channel {id}"))?;
            let label = listed.first().filter(|brief| brief.id == id).and_then(|brief| brief.label);
            let details = Details::new(&record, on_chain, limit, label, config.cluster.network);
            vec![if args.json { serde_json::to_string(&details)? } else { details.render() }]
        }
    };
    if !output.is_empty() {
        output::print(output.join("\n"))?;
    }
    Ok(())
}

fn as_order<S: serde::Serializer>(origin: &Option<Origin>, serializer: S) -> Result<S::Ok, S::Error> {
    origin.map(Order::from).serialize(serializer)
}

fn list_table(lines: impl Iterator<Item = Line>) -> String {
    let rows = lines.map(|line| {
        let [closed_by, swept, txid] = Chain::cells(line.chain.as_ref());
        [
            line.id,
            line.phase.name().to_owned(),
            line.holder_number.map_or("-".to_owned(), |number| number.to_string())
                + if line.undecided { " (undecided)" } else { "" },
            grouped(line.capacity_sat),
            grouped(line.to_holder_sat),
            line.htlc_count.to_string(),
            closed_by,
            swept,
            txid,
            line.short_id.unwrap_or("-".to_owned()),
            line.peer.unwrap_or("-".to_owned()),
        ]
    });
    table(
        [
            "CHANNEL",
            "PHASE",
            "COMMITMENT",
            "CAPACITY_SAT",
            "OURS_SAT",
            "HTLCS",
            "CLOSE",
            "SWEPT_SAT",
            "CLOSE_TXID",
            "SHORT_ID",
            "PEER",
        ],
        &[2, 3, 4, 5, 7],
        rows,
    )
}

impl Line {
    fn new(brief: &ChannelBrief<impl ToString>) -> Self {
        let spent = brief.close.confirmed().map(|close| close.funding);
        let (phase, funding) = (Phase::of(brief), brief.funding.or(spent));
        Self {
            id: brief.id.to_string(),
            short_id: brief.label.and_then(|label| label.short_id).map(|id| id.to_string()),
            peer: brief.label.map(|label| hex::encode(label.peer.0)),
            phase,
            funding: funding.as_ref().map(|funding| outpoint(funding).to_string()),
            capacity_sat: funding.map_or(0, |funding| funding.value_sat),
            holder_number: brief.holder_number,
            to_holder_sat: brief.to_holder_sat,
            htlc_count: brief.htlcs,
            undecided: brief.is_undecided,
            chain: (phase != Phase::Open || spent.is_some()).then(|| Chain::new(brief.close)),
        }
    }
}

impl CommitmentView {
    fn new(owner: &'static str, commitment: &Commitment, revoked: bool) -> Self {
        let htlcs = commitment.htlcs.iter().map(|htlc| HtlcView {
            direction: if htlc.direction == Direction::Offered { "offered" } else { "received" },
            amount_msat: htlc.amount_msat,
            cltv_expiry: htlc.cltv_expiry,
            payment_hash: hex::encode(htlc.payment_hash.0),
        });
        let Commitment { number, to_holder_sat, to_counterparty_sat, fee_sat, .. } = *commitment;
        Self { owner, number, revoked, to_holder_sat, to_counterparty_sat, fee_sat, htlcs: htlcs.collect() }
    }
}

impl Details {
    fn new(
        record: &View,
        on_chain: OnChain,
        max_past_htlcs: Option<u64>,
        label: Option<Label>,
        network: Network,
    ) -> Self {
        let state = record.current();
        let ours = state.and_then(|state| state.holder.as_ref());
        let ours = ours.map(|holder| CommitmentView::new("holder", &holder.commitment, record.is_outdated()));
        let theirs = state.iter().flat_map(|state| &state.counterparty).map(|theirs| {
            let revoked = record.revocation(theirs.commitment.number).is_some();
            CommitmentView::new("counterparty", &theirs.commitment, revoked)
        });
        let status = on_chain.close.unless_pruned(record);
        let brief = ChannelBrief {
            close: status.in_brief(),
            is_undecided: record.is_undecided,
            label,
            ..ChannelBrief::of(record)
        };
        // Any spend freezes a channel as if for a forced close, in case a reorg undoes it.
        let intent = record.seal.as_ref().map(|seal| seal.intent).filter(|_| status.confirmed().is_none());
        let transactions = status.confirmed().into_iter().flat_map(|story| &story.transactions);
        Self {
            line: Line::new(&brief),
            holder_is_funder: state.map(|state| state.params.holder_is_funder),
            close_to: state.and_then(|state| {
                Some(
                    Address::from_script(Script::from_bytes(&state.params.close_script), network)
                        .ok()?
                        .to_string(),
                )
            }),
            past_htlcs: record.past_htlcs,
            max_past_htlcs,
            forked: record.is_forked(),
            in_doubt: record.is_in_doubt(),
            lost: record.is_wholly_lost(),
            order: record.is_closing().then(|| record.origin()),
            close: intent.map(|intent| Close {
                cooperative: intent.is_cooperative(),
                deadline_height: intent.is_dated().then_some(intent.height()),
            }),
            transactions: transactions.map(Transaction::new).collect(),
            commitments: ours.into_iter().chain(theirs).collect(),
        }
    }

    fn render(&self) -> String {
        let line = &self.line;
        let mut lines = vec![format!("Channel   {}", line.id), format!("Phase     {}", line.phase.name())];
        lines.extend(line.short_id.iter().map(|id| format!("Short id  {id}")));
        lines.extend(line.peer.iter().map(|peer| format!("Peer      {peer}")));
        lines.extend(self.close_to.iter().map(|address| format!("Close to  {address}")));
        if line.undecided {
            lines
                .push("Undecided The update below is not known to be saved, and may yet be lost.".to_owned());
        }
        if self.in_doubt {
            lines.push("In doubt  Its node has signs that the machines were rolled back. Ask its peer to force-close.".to_owned());
        }
        if self.forked {
            lines.push(
                "Forked    Restored stores gave it a second history. Ask its peer to force-close.".to_owned(),
            );
        }
        if self.lost {
            lines.push("Lost      It is newer than the stores. Ask its peer to force-close.".to_owned());
        }
        lines.extend(self.order.map(|origin| format!("Order     {origin}")));
        if let Some(Close { cooperative, deadline_height }) = self.close {
            let how = if cooperative { "cooperative" } else { "forced" };
            lines.push(match deadline_height {
                _ if matches!(line.chain, Some(Chain::Unknown)) => {
                    format!("Close     {how}, unless some close has confirmed already")
                }
                Some(height) => format!("Close     {how}, to confirm by height {height}"),
                None => format!("Close     {how}, with a deadline once a replica knows the height"),
            });
        }
        lines.extend(line.chain.as_ref().map(Chain::describe));
        if let Some(funding) = &line.funding {
            let funder = self
                .holder_is_funder
                .map_or("", |ours| if ours { ", funded by us" } else { ", funded by them" });
            lines.push(format!("Funding   {funding}"));
            lines.push(format!("Capacity  {} sat{funder}", grouped(line.capacity_sat)));
        }
        if let Some(most) = self.max_past_htlcs.filter(|_| line.phase == Phase::Open) {
            lines.push(format!(
                "History   {} HTLCs so far, of at most {}",
                grouped(self.past_htlcs),
                grouped(most)
            ));
            if HistoryReport::is_near(self.past_htlcs, most) {
                lines.push(
                    "          Half of limits.max_past_htlcs is used up. Plan a cooperative close."
                        .to_owned(),
                );
            }
        }
        if !self.transactions.is_empty() {
            lines.push(format!("\n{}", Transaction::table(&self.transactions)));
        }
        let spend = line.chain.as_ref().and_then(Chain::spend);
        let can_count = |view: &&CommitmentView| {
            spend.is_none_or(|spend| {
                spend.by == Spender::Unknown
                    || spend.commitment == Some(view.number)
                        && (spend.by == Spender::Holder) == (view.owner == "holder")
            })
        };
        for view in self.commitments.iter().filter(can_count) {
            let [ours, theirs, fee] =
                [view.to_holder_sat, view.to_counterparty_sat, view.fee_sat].map(grouped);
            let whose = if view.owner == "holder" { "Our" } else { "Their" };
            let revoked = if view.revoked { " (revoked)" } else { "" };
            let htlcs = count(view.htlcs.len() as u64, "HTLC");
            lines.push(format!("\n{whose} commitment {}{revoked}", view.number));
            lines.push(format!("  {ours} sat to us, {theirs} to them, {fee} fee, {htlcs}"));
            lines.extend(view.htlcs.iter().map(
                |HtlcView { direction, amount_msat, cltv_expiry, payment_hash }| {
                    let (amount, hash) = (grouped(*amount_msat), &payment_hash[..16]);
                    format!("  {direction:<8} {amount:>14} msat  expires at {cltv_expiry}  hash {hash}…")
                },
            ));
        }
        lines.join("\n")
    }
}
