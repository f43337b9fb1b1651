//! Bounds the HTLCs that the node offers on a channel from before 0.5.0, which a payer could otherwise pad through us.
//!
//! BOLT 2 cannot change a channel's slots, but a node may use fewer. LDK has no setting for that, and goes by the peer's
//! `max_accepted_htlcs`. So that is lowered in the manager's bytes, before LDK reads them.

use std::collections::HashSet;

use channel::ChannelLimits;
use memchr::memmem;

use crate::desk::Desk;

/// The types and lengths between the length of a channel's parameters and our funding key.
const BEFORE_KEY: [u8; 5] = [0, 176, 175, 0, 33];
const KEY_BYTES: usize = 33;
const MOST_OF_BOLT_2: u16 = 483;

impl Desk {
    pub fn lower_old_slots(&self, manager: &mut [u8]) {
        let scripts = self.from_before_start.get().into_iter().flat_map(|all| all.values().flatten());
        let pushes = scripts.flat_map(|script| script.instructions().flatten());
        let keys: HashSet<_> =
            pushes.filter_map(|push| Some(push.push_bytes()?.as_bytes().to_vec())).collect();
        let is_guarded = |at: &usize| {
            manager[at + BEFORE_KEY.len()..].get(..KEY_BYTES).is_some_and(|key| keys.contains(key))
        };
        let parameters = memmem::find_iter(manager, &BEFORE_KEY).filter(is_guarded);
        let places = Vec::from_iter(parameters.filter_map(|at| place_of_too_many_slots(&manager[..at])));
        for place in &places {
            manager[*place..][..2].copy_from_slice(&ChannelLimits::USUAL.htlcs_each_way.to_be_bytes());
        }
    }
}

/// `before` ends with the slots, the depth, the peer's optional fees and the length of the parameters. Only bytes that
/// the peer cannot choose tell whether the fees are there, so it cannot have another field changed.
fn place_of_too_many_slots(before: &[u8]) -> Option<usize> {
    let (rest, slots) = match *before {
        [ref rest @ .., high, low, 0, 0, _, _, 1, _, _, _, _, _, _, _, _, _, _, 0xfd, _, _] => {
            (rest, [high, low])
        }
        [ref rest @ .., high, low, 0, 0, _, _, 0, 0xfd, _, _] => (rest, [high, low]),
        _ => return None,
    };
    (ChannelLimits::USUAL.htlcs_each_way + 1..=MOST_OF_BOLT_2)
        .contains(&u16::from_be_bytes(slots))
        .then_some(rest.len())
}
