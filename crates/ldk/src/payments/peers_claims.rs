//! Peers' claims of our offered HTLCs, of which the cluster may tell long before a block has them.
//!
//! LDK's manager takes a preimage only from a peer, or in a monitor's event, which nobody else can make. So a copy of the
//! monitor is shown such a claim as confirmed, and the manager gets the copy's event. The real monitor sees only blocks.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use bitcoin::{
    Network, OutPoint, Transaction, TxIn, Witness, absolute::LockTime, constants::genesis_block,
    transaction::Version,
};
use channel::{ChannelId, Direction, Preimage, Side, tx::CommitmentTx};
use lightning::{
    chain::channelmonitor::{Balance, MonitorEvent},
    util::ser::Writeable,
};
use memchr::memmem;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    AChainMonitor,
    convert::{self, LdkChannelId},
    desk::Desk,
    payments::watch::{Monitor, MonitorEvents},
    startup::silent::Silent,
};

/// For a monitor that has yet to see the commitment.
const TRY_EVERY: Duration = Duration::from_millis(400);

struct PeersClaim {
    channel: LdkChannelId,
    preimage: Preimage,
    /// For its outputs in each commitment that may have confirmed. They have the right shape, and no signature.
    inputs: Vec<TxIn>,
    tried_at: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Monitor,
    Copy,
}

#[derive(Default)]
pub(crate) struct PeersClaims {
    waiting: Mutex<Vec<PeersClaim>>,
    /// Where the manager first had each HTLC's event from, by its hash. It would report a forward again for the other's.
    given: Mutex<HashMap<u128, Source>>,
}

impl PeersClaims {
    /// Also takes out the monitors' own events that it has given beforehand.
    pub fn add_events(&self, all: &mut Vec<MonitorEvents>, monitors: &impl AChainMonitor) {
        for (_, _, events, _) in all.iter_mut() {
            events.retain(|event| {
                name_of(event).is_none_or(|name| {
                    *self.given.lock().entry(name).or_insert(Source::Monitor) != Source::Copy
                })
            });
        }
        let is_due = |claim: &mut PeersClaim| claim.tried_at.is_none_or(|then| then.elapsed() >= TRY_EVERY);
        let due = Vec::from_iter(self.waiting.lock().extract_if(.., is_due));
        for claim in due {
            match monitors.look_at(claim.channel, |monitor| claim.show_to_copy_of(monitor)) {
                Some(Some(mut new)) => {
                    let mut given = self.given.lock();
                    new.2.retain(|event| {
                        name_of(event).is_some_and(|name| {
                            !given.contains_key(&name) && given.insert(name, Source::Copy).is_none()
                        })
                    });
                    all.extend((!new.2.is_empty()).then_some(new));
                }
                Some(None) => {
                    self.waiting.lock().push(PeersClaim { tried_at: Some(Instant::now()), ..claim })
                }
                None => {}
            }
        }
    }
}

/// `None` unless it is about an HTLC.
fn name_of(event: &MonitorEvent) -> Option<u128> {
    matches!(event, MonitorEvent::HTLCEvent(_)).then(|| xxh3_128(&event.encode()))
}

impl PeersClaim {
    /// `None` if the monitor has the HTLC, and has seen none of those commitments.
    fn show_to_copy_of(&self, monitor: &Monitor) -> Option<MonitorEvents> {
        let hash = self.preimage.hash();
        let is_it = |balance: &Balance| matches!(balance, Balance::MaybeTimeoutClaimableHTLC { payment_hash, .. } if payment_hash.0 == hash.0);
        let mut events = Vec::new();
        if monitor.get_claimable_balances().iter().any(is_it) {
            let watched = monitor.get_outputs_to_watch();
            let is_watched =
                |input: &&TxIn| watched.iter().any(|(txid, _)| *txid == input.previous_output.txid);
            let input = Vec::from_iter(self.inputs.iter().filter(is_watched).cloned());
            if input.is_empty() {
                return None;
            }
            let tx =
                Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output: Vec::new() };
            let (copy, any_header) = (monitor.clone(), genesis_block(Network::Bitcoin).header);
            drop(copy.get_and_clear_pending_monitor_events());
            let height = copy.current_best_block().height;
            copy.transactions_confirmed(&any_header, &[(0, &tx)], height, &Silent, &Silent, &&Silent);
            events = copy.get_and_clear_pending_monitor_events();
            events.retain(|event| memmem::find(&event.encode(), &self.preimage.0).is_some());
        }
        Some((monitor.get_funding_txo(), self.channel, events, monitor.get_counterparty_node_id()))
    }
}

/// How the peer spends our offered HTLCs with that preimage.
fn inputs(commitment: &CommitmentTx, preimage: Preimage) -> impl Iterator<Item = TxIn> {
    let offered = (Direction::Offered, preimage.hash());
    let outputs =
        commitment.htlcs.iter().filter(move |it| (it.htlc.direction, it.htlc.payment_hash) == offered);
    // On its own commitment it needs both signatures, after an empty item.
    let signatures = if commitment.owner == Side::Holder { 1 } else { 3 };
    outputs.map(move |output| {
        let items = [vec![&[][..]; signatures], vec![&preimage.0, output.script.as_bytes()]].concat();
        let previous_output = OutPoint { txid: commitment.txid, vout: output.vout };
        TxIn { previous_output, witness: Witness::from_slice(&items), ..TxIn::default() }
    })
}

impl Desk {
    /// For a preimage that the cluster has seen on that channel's close. Without this, LDK still learns it from a block.
    pub async fn follow_peers_claim(self: Arc<Self>, id: ChannelId, preimage: Preimage) -> Option<()> {
        let record = self.cluster.insist(|writer| writer.read(id)).await.ok()?;
        let state = record.current()?;
        let ours = &state.holder.as_ref()?.commitment;
        let point = self.cluster.insist(|writer| writer.points(id, ours.number, 1)).await.ok()?.pop()?;
        let theirs = state.counterparty.iter().map(|it| (Side::Counterparty, it.point, &it.commitment));
        let commitments = theirs.chain([(Side::Holder, point, ours)]);
        let built =
            commitments.flat_map(|(owner, point, it)| CommitmentTx::build(&state.params, owner, point, it));
        let inputs = Vec::from_iter(built.flat_map(|it| Vec::from_iter(inputs(&it, preimage))));
        let (channel, mut waiting) = (convert::ldk_name(&state.params).0, self.peers_claims.waiting.lock());
        if !inputs.is_empty() && !waiting.iter().any(|it| (it.channel, it.preimage) == (channel, preimage)) {
            waiting.push(PeersClaim { channel, preimage, inputs, tried_at: None });
            self.news.notifier.notify();
        }
        Some(())
    }
}
