//! Claims whose preimages reached the cluster, while the node's store did not get them. A start makes them again.
//!
//! LDK fails a payment near its expiry, and reads the blocks that it has missed before the guard can call it. So the
//! expiry of such a payment is put off in the manager's bytes, before LDK reads them.

use std::collections::HashSet;

use channel::{Direction, Preimage};
use lightning::{
    chain::channelmonitor::HTLC_FAIL_BACK_BUFFER,
    util::{
        persist::CHANNEL_MANAGER_PERSISTENCE_KEY as MANAGER,
        ser::{BigSize, Readable},
    },
};
use memchr::memmem;

use crate::{node_store::Store, stored_monitors, survey::Survey};

/// The node's Bitcoin node may be so far ahead of the cluster's.
const SPARE_BLOCKS: u32 = 6;
/// The last lock time that is a height.
const NEVER: u32 = 499_999_999;
/// The types of a part's amount, of the whole payment's once all parts are there, and of the part's expiry.
const AMOUNT: u64 = 2;
const TOTAL: u64 = 5;
const EXPIRY: u64 = 6;

pub(crate) struct UnsavedClaim {
    pub preimage: Preimage,
    /// Each part's expiry, and where the saved manager has it. Empty if a part is on an adopted channel.
    expiries: Vec<(u32, usize)>,
}

/// A monitor that has the preimage has had its claim. What the manager holds then is a second payment with that hash.
pub(crate) fn find(store: &Store, survey: &Survey) -> Vec<UnsavedClaim> {
    let kept = survey.channels.iter().filter(|(_, ledger)| !ledger.outbox.is_written_off());
    let (mut unsaved, mut incoming) = (HashSet::new(), HashSet::new());
    for (record, ledger) in kept {
        let Some(state) = record.current() else { continue };
        let htlcs = Vec::from_iter(ledger.outbox.htlcs().filter(|it| it.direction == Direction::Received));
        incoming.extend(htlcs.iter().map(|it| (it.payment_hash, it.cltv_expiry)));
        unsaved.extend(record.preimages().filter(|preimage| {
            let hash = preimage.hash();
            htlcs.iter().any(|it| it.payment_hash == hash)
                && stored_monitors::has_preimage(store, &state.params.funding, *preimage) != Some(true)
        }));
    }
    let manager = (!unsaved.is_empty()).then(|| store.0.read("", "", MANAGER).ok()).flatten();
    let claim = |preimage: Preimage| {
        let (manager, hash) = (manager.as_deref()?, preimage.hash());
        let mut expiries =
            memmem::find_iter(manager, &hash.0).find_map(|at| claimable_parts(manager, at + hash.0.len()))?;
        // A payer can imitate those bytes, and must have no other field changed.
        if !expiries.iter().all(|(expiry, _)| incoming.contains(&(hash, *expiry))) {
            expiries.clear();
        }
        Some(UnsavedClaim { preimage, expiries })
    };
    unsaved.into_iter().filter_map(claim).collect()
}

/// Returns whether that has changed anything. `height` is the cluster's, or 0 if that is unknown.
pub(crate) fn put_off_expiries(claims: &[UnsavedClaim], manager: &mut [u8], height: u32) -> bool {
    let mut has_changed = false;
    for (expiry, at) in claims.iter().flat_map(|claim| &claim.expiries) {
        let is_near = height == 0 || *expiry <= height + HTLC_FAIL_BACK_BUFFER + SPARE_BLOCKS;
        if let Some(field) = manager.get_mut(*at..at + 4).filter(|it| is_near && **it == expiry.to_be_bytes())
        {
            field.copy_from_slice(&NEVER.to_be_bytes());
            has_changed = true;
        }
    }
    has_changed
}

/// The expiries and their places, if a whole payment that waits for its claim follows its hash at `start`.
fn claimable_parts(manager: &[u8], start: usize) -> Option<Vec<(u32, usize)>> {
    let mut rest = &manager[start..];
    let (mut sum, mut totals, mut expiries) = (0u64, Vec::new(), Vec::new());
    for _ in 0..u64::read(&mut rest).ok()? {
        let mut fields = take_sized(&mut rest)?;
        let (mut amount, mut total, mut expiry) = (None, None, None);
        while !fields.is_empty() {
            let BigSize(kind) = Readable::read(&mut fields).ok()?;
            let value = take_sized(&mut fields)?;
            let place = manager.len() - rest.len() - fields.len() - value.len();
            match kind {
                AMOUNT => amount = Some(u64::from_be_bytes(value.try_into().ok()?)),
                TOTAL => total = Some(u64::from_be_bytes(value.try_into().ok()?)),
                EXPIRY => expiry = Some((u32::from_be_bytes(value.try_into().ok()?), place)),
                _ => {}
            }
        }
        sum = sum.checked_add(amount?)?;
        totals.push(total?);
        expiries.push(expiry?);
    }
    (!totals.is_empty() && totals.iter().all(|total| *total == sum)).then_some(expiries)
}

fn take_sized<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let BigSize(length) = Readable::read(bytes).ok()?;
    bytes.split_off(..usize::try_from(length).ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn payment(amounts: &[u64], total: u64) -> Vec<u8> {
        let part = |amount: &u64| {
            [&[26, 2, 8][..], &amount.to_be_bytes(), &[5, 8], &total.to_be_bytes(), &[6, 4, 0, 0, 1, 0]]
                .concat()
        };
        (amounts.len() as u64).to_be_bytes().into_iter().chain(amounts.iter().flat_map(part)).collect()
    }

    #[test]
    fn only_a_payment_with_all_its_parts_counts() {
        let whole = payment(&[3, 4], 7);
        assert_eq!(claimable_parts(&whole, 0), Some(vec![(256, 31), (256, 58)]));
        assert!((0..whole.len()).all(|length| claimable_parts(&whole[..length], 0).is_none()));
        assert_eq!(claimable_parts(&payment(&[3], 7), 0), None);
        assert_eq!(claimable_parts(&payment(&[], 0), 0), None);
    }

    #[test]
    fn an_expiry_is_put_off_only_if_ldk_may_fail_the_payment() {
        let claims = [UnsavedClaim { preimage: Preimage([1; 32]), expiries: vec![(256, 31)] }];
        let is_put_off = |height| put_off_expiries(&claims, &mut payment(&[7], 7), height);
        assert_eq!([0, 210, 211, 900].map(is_put_off), [true, false, true, true]);
    }
}
