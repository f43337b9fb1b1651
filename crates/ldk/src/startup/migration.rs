//! What earlier releases have left in a store.
//!
//! A recovery of 0.4.0 went on with the old manager, and kept records of the HTLCs that it must not refund or forward.
//! Nothing here enforces those, so a store that still has one is refused.

use std::collections::{BTreeMap, HashSet};

use bitcoin::hex::FromHex;
use borsh::BorshDeserialize;
use channel::Preimage;
use client::{MAX_VALUES, ValueId};
use lightning::{
    ln::{
        channel_state::ChannelDetails,
        channelmanager::{AChannelManager, MIN_CLTV_EXPIRY_DELTA},
    },
    util::{config::ChannelConfigUpdate, persist::KVStoreSync},
};

use crate::{
    StartError,
    cluster::Cluster,
    convert::{self, KeysId},
    losses::unknown_payments,
    node_store::Store,
    payments::claims::{Claim, Records},
    signing::outbox::{Fate, Outbox},
    store::Commits,
};

/// A value beside the store's log, which names the adopted channels that peers have proved lost.
pub(crate) const PROOFS: ValueId = ValueId(MAX_VALUES - 1);
const PROOFS_VERSION: u8 = 128;
/// Stands there in place of a channel, with the number of the last recovery.
const LAST_RECOVERY: KeysId = [u8::MAX; 32];

const LOSSES: &str = "quorumwatch_lost";
/// The two encodings of a loss that is proven, and holds back no HTLC.
const SETTLED_LOSS: [&[u8]; 2] = [&[], &[1, 0, 0, 0, 0]];
const RECOVERIES: &str = "quorumwatch_recovery";
const UNSPENT: &str = "quorumwatch_unspent";
/// Among the unknown payments, until LDK had been asked for its own.
const UNLISTED: &str = "unlisted";

/// Up to 0.6.0 the node put a preimage there just before it called LDK.
const ANNOUNCED_CLAIMS: &str = "quorumwatch_preimages";

/// Up to 0.6.0 forwards were declined by setting the first of these bits of each delta, or both.
const RAISED_DELTA: u16 = 0xc000;
/// LDK forwards no HTLC that expires later than this, so a greater delta is the node's own way to shut a channel.
const LONGEST_DELTA: u16 = 2016;

/// LDK has taken those that a monitor has.
pub(crate) fn announced_claims(store: &Store) -> Result<Records, String> {
    let all = store.read_decoded::<Preimage>(ANNOUNCED_CLAIMS)?;
    let (owed, untaken): (_, Vec<_>) = all.into_iter().partition(|it| store.0.0.is_in_a_monitor(&it.0));
    let claim = |preimage| Claim { preimage, knows_custom_tlvs: false, channels: Vec::new() };
    Ok(Records { claims: untaken.into_iter().map(claim).collect(), owed })
}

pub(crate) fn forget_announced_claims(store: &Store) -> Result<(), String> {
    store.remove_all(ANNOUNCED_CLAIMS)
}

/// The delta that the node gave a channel, if it is still raised.
fn own_delta(delta: u16) -> Option<u16> {
    // LDK starts with one under its minimum, takes that for its minimum, and refuses to set it.
    let own = (delta & !RAISED_DELTA).max(MIN_CLTV_EXPIRY_DELTA);
    (delta.leading_zeros() == 0 && own <= LONGEST_DELTA).then_some(own)
}

pub(crate) fn lower_raised_deltas(manager: &impl AChannelManager, channels: &[ChannelDetails]) {
    for channel in channels {
        if let own @ Some(_) = channel.config.and_then(|config| own_delta(config.cltv_expiry_delta)) {
            let update = ChannelConfigUpdate { cltv_expiry_delta: own, ..ChannelConfigUpdate::default() };
            let (peer, id) = (channel.counterparty.node_id, channel.channel_id);
            // It fails only if LDK has closed the channel.
            drop(manager.get_cm().update_partial_channel_config(&peer, &[id], &update));
        }
    }
}

/// A channel's record in format 1, 2 or 3, each of which adds to the last.
pub(crate) fn outbox(version: u8, mut bytes: &[u8]) -> std::io::Result<Outbox> {
    let (holder, preimages, revocation) = BorshDeserialize::deserialize(&mut bytes)?;
    let (asked, fate, released) = match version {
        1 => borsh::from_slice(bytes).map(|()| Default::default())?,
        2 => borsh::from_slice(bytes).map(|(asked, fate)| (asked, fate, None))?,
        _ => borsh::from_slice(bytes).map(|(asked, fate, released)| (asked, fate, Some(released)))?,
    };
    Ok(Outbox { holder, preimages, revocation, asked, fate, released })
}

/// The channels that such a recovery has left to their peers for good.
pub(crate) fn given_up(store: &Store, commits: &Commits) -> Result<HashSet<KeysId>, StartError> {
    read(store, commits).map_err(StartError::Store)?.ok_or(StartError::EarlierRecoveryUnfinished)
}

fn read(store: &Store, commits: &Commits) -> Result<Option<HashSet<KeysId>>, String> {
    let losses = store.read_all(LOSSES, |key, bytes| {
        let keys_id = KeysId::from_hex(key).map_err(|_| "its name is not 32 bytes")?;
        Ok(SETTLED_LOSS.contains(&bytes).then_some(keys_id))
    })?;
    let Some(settled) = losses.into_iter().collect::<Option<HashSet<_>>>() else { return Ok(None) };
    let mut proofs: BTreeMap<KeysId, u64> = match commits.old_proofs.as_deref().map(borsh::from_slice) {
        None => BTreeMap::new(),
        Some(Ok((PROOFS_VERSION, proofs))) => proofs,
        Some(_) => return Err(format!("value {}: this build cannot read it", PROOFS.0)),
    };
    let number = |_: &str, bytes: &[u8]| borsh::from_slice::<u64>(bytes).map_err(|cause| cause.to_string());
    let is_over =
        |(id, outbox): &(_, Outbox)| outbox.fate != Fate::GivenUp || settled.contains(&convert::keys_id(*id));
    let is_finished = proofs.remove(&LAST_RECOVERY) <= store.read_all(RECOVERIES, number)?.pop()
        && proofs.keys().all(|keys_id| settled.contains(keys_id))
        && store.0.read(unknown_payments::NAMESPACE, "", UNLISTED).is_err()
        && Outbox::read_all(store)?.iter().all(is_over);
    Ok(is_finished.then_some(settled))
}

/// For a recovery, which ends the manager that these records were about.
pub(crate) fn forget(cluster: &Cluster, store: &Store, commits: &Commits) -> Result<(), StartError> {
    for namespace in [LOSSES, RECOVERIES, UNSPENT] {
        store.remove_all(namespace).map_err(StartError::Store)?;
    }
    store.remove(unknown_payments::NAMESPACE, UNLISTED);
    if commits.old_proofs.is_some() {
        // The mark of the recovery then stops a start in their place.
        commits.save_staged()?;
        cluster
            .block_on(async |cluster| cluster.insist(|writer| writer.put_value(PROOFS, [].into())).await)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_raised_delta_comes_back_and_the_nodes_own_block_is_left_alone() {
        assert_eq!(
            [0x8000 + 72, 0xc000 + 72, 0x8000 + 40].map(own_delta),
            [72, 72, MIN_CLTV_EXPIRY_DELTA].map(Some)
        );
        assert_eq!([72, u16::MAX, 0x4000 + 72, 3000].map(own_delta), [None; 4]);
    }
}
