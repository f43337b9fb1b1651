//! An update is flushed and signed for before it is checked, so no contents may cause a panic.

use channel::Update;

use crate::fixture::Channel;

/// Damages the newest step at every offset, in three ways. Returns how many results got as far as a check.
fn try_every_damage(channel: &Channel) -> usize {
    let good = channel.update(channel.step());
    let encoded = borsh::to_vec(&good).unwrap();
    let damages: [fn(&mut [u8]); 3] =
        [|bytes| bytes[0] ^= 1, |bytes| bytes.fill(0xff), |bytes| bytes.fill(0)];
    let mut checked = 0;
    for (offset, damage) in (0..encoded.len()).flat_map(|offset| damages.map(|damage| (offset, damage))) {
        let mut bytes = encoded.clone();
        damage(&mut bytes[offset..encoded.len().min(offset + 8)]);
        let Ok(update) = borsh::from_slice::<Update>(&bytes) else { continue };
        let Ok(state) = channel.apply(&update) else { continue };
        state.history_row(channel.saved.as_ref());
        let signed = channel.signers[1].lock_signatures(&state);
        if channel.signers[0].check(channel.saved.as_ref(), &update, &state).is_ok() {
            assert!(signed.is_ok(), "offset {offset}: passed the check, but cannot be signed");
            assert_eq!(update.step.revocation, good.step.revocation, "offset {offset}");
            let signatures =
                |update: &Update| update.step.holder.as_ref().unwrap().counterparty_signatures.clone();
            assert_eq!(signatures(&update), signatures(&good), "offset {offset}");
        }
        checked += 1;
    }
    checked
}

#[test]
fn a_damaged_opening() {
    assert!(try_every_damage(&Channel::unopened(0)) > 1000);
}

#[test]
fn a_damaged_update() {
    let mut channel = Channel::after(1, &[1, 2, 2]);
    channel.next_step(2);
    assert!(try_every_damage(&channel) > 1000);
}
