//! What earlier releases have left in a store.
//!
//! A recovery of 0.4.0 went on with the old manager, and kept records of the HTLCs that it must not refund or forward.
//! Nothing here enforces those, so a store that still has one is refused.

use std::collections::{BTreeMap, HashSet};

use bitcoin::hex::FromHex;

use crate::{
    StartError,
    cluster::Cluster,
    convert::{self, KeysId},
    desk::unknown_payments,
    node_store::Store,
    outbox::{Fate, Outbox},
    store::{Commits, PROOFS},
};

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

/// The channels that such a recovery has left to their peers for good.
pub(crate) fn given_up(store: &Store, commits: Option<&Commits>) -> Result<HashSet<KeysId>, StartError> {
    read(store, commits).map_err(StartError::Store)?.ok_or(StartError::EarlierRecoveryUnfinished)
}

fn read(store: &Store, commits: Option<&Commits>) -> Result<Option<HashSet<KeysId>>, String> {
    let losses = store.read_all(LOSSES, |key, bytes| {
        let keys_id = KeysId::from_hex(key).map_err(|_| "its name is not 32 bytes")?;
        Ok(SETTLED_LOSS.contains(&bytes).then_some(keys_id))
    })?;
    let Some(settled) = losses.into_iter().collect::<Option<HashSet<_>>>() else { return Ok(None) };
    let mut proofs: BTreeMap<KeysId, u64> =
        match commits.and_then(|it| it.old_proofs.as_deref()).map(borsh::from_slice) {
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
pub(crate) fn forget(cluster: &Cluster, store: &Store, commits: Option<&Commits>) -> Result<(), StartError> {
    for namespace in [LOSSES, RECOVERIES, UNSPENT] {
        let keys = store.read_all(namespace, |key, _| Ok(key.to_owned())).map_err(StartError::Store)?;
        keys.iter().for_each(|key| store.remove(namespace, key));
    }
    store.remove(unknown_payments::NAMESPACE, UNLISTED);
    if let Some(commits) = commits.filter(|commits| commits.old_proofs.is_some()) {
        // The mark of the recovery then stops a start in their place.
        commits.save_staged()?;
        cluster
            .block_on(async |cluster| cluster.insist(|writer| writer.put_value(PROOFS, [].into())).await)?;
    }
    Ok(())
}
