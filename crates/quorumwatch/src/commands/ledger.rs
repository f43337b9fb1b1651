//! Exports what reached the sweep address and what the fee wallet did.
//!
//! Every sum comes from the blocks, so it adds up against them whatever the cluster has kept. The stories only say
//! which channel a transaction belongs to.

mod entries;
mod export;
mod period;
mod stories;

use std::{collections::BTreeSet, ops::RangeInclusive, path::PathBuf, time::Duration};

use anyhow::{Context, bail, ensure};
use bitcoin::{Address, Block, ScriptBuf, address::NetworkUnchecked};
use bitcoind::{Client, Login};
use client::{ClientConfig, Operator};
use futures_util::{StreamExt, TryStreamExt, stream};
use quorum::MAJORITY;
use time::UtcOffset;
use tokio::time::{Instant, sleep};

use self::{
    entries::{Accounts, Entry},
    period::Bound,
    stories::{Doubt, Stories},
};
use crate::{operator::Bundle, output};

const BLOCKS_AT_ONCE: usize = 4;
/// A full block with its spent outputs is over 10 MB of JSON.
const NODE_TIMEOUT: Duration = Duration::from_secs(120);
/// For the replicas to read a block that has just come.
const PATIENCE: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// The first day, such as 2027-01-01, or the first block's height
    #[arg(long, value_name = "DATE|HEIGHT")]
    from: Bound,
    /// The last day or block, which is included [default: the newest block]
    #[arg(long, value_name = "DATE|HEIGHT")]
    to: Option<Bound>,
    /// The time zone of the dates, given and printed
    #[arg(long, value_name = "±HH:MM", default_value = "+00:00", allow_hyphen_values = true, value_parser = period::offset)]
    utc_offset: UtcOffset,
    /// Print JSON, one line for each row, instead of CSV
    #[arg(long)]
    json: bool,
    /// An earlier sweep address, to list also what it got from no known channel. May be repeated
    #[arg(long, value_name = "ADDRESS")]
    sweep_address: Vec<Address<NetworkUnchecked>>,
    #[command(flatten)]
    node: Node,
    #[command(flatten)]
    bundle: Bundle,
}

#[derive(clap::Args)]
struct Node {
    /// An unpruned Bitcoin Core [default: the bundle's, with its login]
    #[arg(long, value_name = "URL")]
    chain_url: Option<String>,
    /// The user for --chain-password-file
    #[arg(long, value_name = "NAME")]
    chain_user: Option<String>,
    /// A file with that user's password
    #[arg(long, value_name = "FILE")]
    chain_password_file: Option<PathBuf>,
    /// Core's cookie file, in place of those two
    #[arg(long, value_name = "FILE", conflicts_with_all = ["chain_user", "chain_password_file"])]
    chain_cookie_file: Option<PathBuf>,
}

impl Node {
    fn connect(self, config: &ClientConfig) -> anyhow::Result<Client> {
        let own = &config.cluster.chain;
        // The bundle's password is only for the bundle's node.
        let files = match (&self.chain_url, [self.chain_cookie_file, self.chain_password_file]) {
            (None, [None, None]) => {
                [&own.cookie_file, &own.password_file].map(|file| Some(config.bundle.join(file.as_ref()?)))
            }
            (_, given) => given,
        };
        let user = self.chain_user.or(own.user.clone()).unwrap_or(config.identity.member.to_string());
        let [cookie_file, password_file] = files;
        Ok(Client::with_login(
            self.chain_url.as_ref().unwrap_or(&own.url),
            Login::from_files(user, password_file, cookie_file),
        )?)
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (config, operator) = args.bundle.connect().await?;
    ensure!(
        config.identity.member.node().is_none(),
        "this shows every node's money, so it needs an operator's bundle"
    );
    let (network, node) = (config.cluster.network, args.node.connect(&config)?.with_timeout(NODE_TIMEOUT));
    let tip =
        node.current_tip(network).await.context("cannot ask the Bitcoin node (--chain-url names another)")?;
    let (mut accounts, read_up_to) = ask_replicas(&operator, &config).await?;
    for address in args.sweep_address {
        accounts.sweep.insert(address.require_network(network).context("--sweep-address")?.script_pubkey());
    }
    let heights =
        period::heights(&node, args.from, args.to, args.utc_offset, tip.height.min(read_up_to)).await?;
    let entries = read_blocks(&node, &operator, &accounts, heights.clone()).await?;
    let paid = BTreeSet::from_iter(entries.iter().filter_map(|entry| entry.paid_to.clone()));
    for address in
        paid.difference(&accounts.sweep).filter_map(|script| Address::from_script(script, network).ok())
    {
        output::note(format!(
            "note: {address} was paid too. Only with --sweep-address is all that it got listed."
        ));
    }
    export::write(&entries, network, args.utc_offset, args.json)?;
    output::note(export::totals(&entries, heights));
    Ok(())
}

/// Our addresses, and the height that a majority has read.
async fn ask_replicas(operator: &Operator, config: &ClientConfig) -> anyhow::Result<(Accounts, u32)> {
    let mut statuses = Vec::from_iter(operator.status().await.into_iter().flatten());
    statuses.sort_by_key(|status| std::cmp::Reverse(status.chain.height));
    let median = statuses.get(MAJORITY - 1).and_then(|status| Some((&status.chain, status.chain.height?)));
    let (chain, height) =
        median.context("fewer than three replicas follow the chain (`quorumwatch status` may say why)")?;
    let mut sweep = BTreeSet::from([config.cluster.sweep_script()]);
    for address in statuses.iter().filter_map(|status| status.settings.sweep_address.as_ref()) {
        sweep.insert(address.parse::<Address<_>>()?.require_network(config.cluster.network)?.script_pubkey());
    }
    Ok((Accounts { wallet: ScriptBuf::from(chain.fee_script.clone()), sweep }, height))
}

async fn read_blocks(
    node: &Client,
    operator: &Operator,
    accounts: &Accounts,
    heights: RangeInclusive<u32>,
) -> anyhow::Result<Vec<Entry>> {
    const REORG: &str = "a reorg replaced blocks while they were read, so run this again";
    let fetch = async |height| -> anyhow::Result<(u32, Block)> {
        let block = node.block(node.block_hash(height).await?.context(REORG)?).await;
        Ok((height, block.with_context(|| format!("cannot read block {height}"))?))
    };
    let mut stories = Stories::read(operator, &heights).await?;
    let mut blocks = stream::iter(heights.clone()).map(fetch).buffered(BLOCKS_AT_ONCE);
    let (mut entries, mut previous, mut give_up, mut unread) = (Vec::new(), None, None, None);
    while let Some((height, block)) = blocks.try_next().await? {
        let follows =
            previous.replace(block.block_hash()).is_none_or(|hash| hash == block.header.prev_blockhash);
        ensure!(follows, REORG);
        let txids = Vec::from_iter(block.txdata.iter().map(|one| one.compute_txid()));
        while let Some(doubt) = stories.doubt(height, &txids) {
            match doubt {
                _ if Instant::now() < *give_up.get_or_insert(Instant::now() + PATIENCE) => sleep(PAUSE).await,
                Doubt::OtherChain(txid) => {
                    bail!("the replicas have {txid} in block {height}, and this Bitcoin node does not")
                }
                Doubt::Unread => {
                    unread.get_or_insert(height);
                    break;
                }
            }
            stories = Stories::read(operator, &heights).await?;
        }
        entries.extend(entries::of_block(node, (height, &block, &txids), &stories, accounts).await?);
    }
    if let Some(height) = unread {
        output::note(format!(
            "warning: the replicas have not read every close from block {height} on, so rows may lack their channel."
        ));
    }
    Ok(entries)
}
