//! What the guard reads from and writes as the bytes of LDK's monitor updates, whose steps are private.

use channel::{Preimage, Secret, Signature};
use lightning::{chain::channelmonitor::ChannelMonitorUpdate, util::ser::Readable};
use memchr::memmem;

use crate::convert::LdkChannelId;

/// Before version 0.1, LDK gave this id to every update of a closed channel. A monitor takes those in any order, and
/// a manager that is read with such a monitor gives it to all of its own.
pub(crate) const CLOSED_ID: u64 = u64::MAX;
/// After two versions, the update's id and the number of its steps.
const FIRST_STEP: usize = 18;
/// `LatestHolderCommitmentTXInfo` and `LatestHolderCommitment`, which come first in their updates.
const HOLDER_STEPS: [u8; 2] = [0, 8];
/// `CommitmentSecret`, which does too.
const SECRET_STEP: u8 = 3;

/// Whether the update gives the monitor the commitment of ours on which the peer made this signature. The kind of
/// step counts too, since a payer can put any bytes into the update that claims its payment.
pub(crate) fn has_holder(update: &[u8], signature: &Signature) -> bool {
    update.get(FIRST_STEP).is_some_and(|step| HOLDER_STEPS.contains(step))
        && memmem::find(update, &signature.0).is_some()
}

pub(crate) fn has_revocation(update: &[u8]) -> bool {
    update.get(FIRST_STEP) == Some(&SECRET_STEP)
}

/// Whether the update gives the monitor that secret of the peer's, and nothing else.
pub(crate) fn is_only_revocation(update: &[u8], secret: &Secret) -> bool {
    has_revocation(update)
        && update[..FIRST_STEP].ends_with(&1u64.to_be_bytes())
        && memmem::find(update, &secret.0).is_some()
}

/// Every preimage in the update. Whatever else looks like one fits no HTLC.
pub(crate) fn possible_preimages(update: &[u8]) -> impl Iterator<Item = Preimage> {
    const TYPE_AND_LENGTH: [u8; 2] = [0, 32];
    let fields =
        update.windows(TYPE_AND_LENGTH.len() + 32).filter_map(|bytes| bytes.strip_prefix(&TYPE_AND_LENGTH));
    fields.filter_map(|value| value.try_into().ok().map(Preimage))
}

/// `ChannelForceClosed`, as a manager makes it for a monitor whose channel it lacks.
pub(crate) fn force_close(channel: LdkChannelId) -> ChannelMonitorUpdate {
    after_close(channel, 4, &[true.into()])
}

/// `PaymentPreimage`, for a monitor that has had [`force_close`] before the manager was read.
pub(crate) fn preimage(channel: LdkChannelId, preimage: Preimage) -> ChannelMonitorUpdate {
    after_close(channel, 2, &preimage.0)
}

/// An update of one step, which has only its field of type 0.
fn after_close(channel: LdkChannelId, step: u8, field: &[u8]) -> ChannelMonitorUpdate {
    let (versions, steps, length, no_more_fields) = ([1, 1], 1u64.to_be_bytes(), field.len() as u8, [0]);
    let step = [step, 2 + length, 0, length];
    let bytes = [&versions[..], &CLOSED_ID.to_be_bytes(), &steps, &step, field, &no_more_fields].concat();
    let mut update = ChannelMonitorUpdate::read(&mut &bytes[..]).expect("this is the pinned LDK's format");
    update.channel_id = Some(channel);
    update
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_inside_another_kind_of_step_is_no_commitment() {
        let signature = Signature([7; 64]);
        let update = |step: u8| [&[1; FIRST_STEP][..], &[step], &signature.0].concat();
        assert!(has_holder(&update(0), &signature));
        assert!(!has_holder(&update(0), &Signature([8; 64])));
        assert!(!has_holder(&update(2), &signature));
    }

    #[test]
    fn a_revocation_is_alone_only_in_an_update_of_one_step() {
        let secret = Secret([7; 32]);
        let update =
            |steps: u64, first: u8| [&[1; 10][..], &steps.to_be_bytes(), &[first], &secret.0].concat();
        assert!(is_only_revocation(&update(1, SECRET_STEP), &secret));
        assert!(!is_only_revocation(&update(1, SECRET_STEP), &Secret([8; 32])));
        assert!(!is_only_revocation(&update(2, SECRET_STEP), &secret));
        assert!(!is_only_revocation(&update(1, 2), &secret));
    }
}
