//! What the guard reads from and writes as the bytes of LDK's monitor updates, whose steps are private.

use channel::{Preimage, Signature};
use lightning::{
    chain::channelmonitor::ChannelMonitorUpdate,
    util::ser::{BigSize, Readable, Writeable},
};
use memchr::memmem;

use crate::convert::LdkChannelId;

/// Before version 0.1, LDK gave this id to every update of a closed channel. A monitor takes those in any order, and
/// a manager that is read with such a monitor gives it to all of its own.
pub(super) const CLOSED_ID: u64 = u64::MAX;
/// After two versions, the update's id and the number of its steps.
const FIRST_STEP: usize = 18;
/// `LatestHolderCommitmentTXInfo` and `LatestHolderCommitment`, which come first in their updates.
const HOLDER_STEPS: [u8; 2] = [0, 8];
const PREIMAGE_STEP: u8 = 2;
const REVOCATION_STEP: u8 = 3;
const CLOSE_STEP: u8 = 4;
const SHUTDOWN_SCRIPT_STEP: u8 = 5;
/// Of that step's first field.
const TYPE_AND_LENGTH: [u8; 2] = [0, 32];

/// What an update is for, by its first step.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    /// Our next commitment.
    Holder,
    /// A preimage, or the peer's revocation. Neither depends on our commitment, but a second step may.
    Secret,
    Close,
    Other,
}

pub(super) fn kind(update: &[u8]) -> Kind {
    match update.get(FIRST_STEP) {
        Some(step) if HOLDER_STEPS.contains(step) => Kind::Holder,
        Some(&(PREIMAGE_STEP | REVOCATION_STEP)) => Kind::Secret,
        Some(&CLOSE_STEP) => Kind::Close,
        _ => Kind::Other,
    }
}

pub(super) fn is_shutdown_script(update: &[u8]) -> bool {
    update.get(FIRST_STEP) == Some(&SHUTDOWN_SCRIPT_STEP) && steps(update).len() == 1
}

/// Whether the update gives the monitor the commitment of ours on which the peer made this signature. The kind of
/// step counts too, since a payer can put any bytes into the update that claims its payment.
pub(super) fn has_holder(update: &[u8], signature: &Signature) -> bool {
    kind(update) == Kind::Holder && memmem::find(update, &signature.0).is_some()
}

/// Every preimage in the update. Whatever else looks like one fits no HTLC.
pub(super) fn possible_preimages(update: &[u8]) -> impl Iterator<Item = Preimage> {
    let fields =
        update.windows(TYPE_AND_LENGTH.len() + 32).filter_map(|bytes| bytes.strip_prefix(&TYPE_AND_LENGTH));
    fields.filter_map(|value| value.try_into().ok().map(Preimage))
}

/// The preimage, if the update is for a call of `claim_funds`. That step comes first, and only it has a second field.
pub(crate) fn claimed_preimage(update: &[u8]) -> Option<Preimage> {
    let mut fields = update.get(FIRST_STEP..)?.strip_prefix(&[PREIMAGE_STEP])?;
    let BigSize(length) = Readable::read(&mut fields).ok()?;
    let preimage = fields.strip_prefix(&TYPE_AND_LENGTH)?.first_chunk()?;
    (length > (TYPE_AND_LENGTH.len() + preimage.len()) as u64).then_some(Preimage(*preimage))
}

/// `ChannelForceClosed`, as a manager makes it for a monitor whose channel it lacks.
pub(super) fn force_close(channel: LdkChannelId) -> ChannelMonitorUpdate {
    after_close(channel, CLOSE_STEP, &[true.into()])
}

/// `PaymentPreimage`, for a monitor that has had [`force_close`] before the manager was read.
pub(crate) fn preimage(channel: LdkChannelId, preimage: Preimage) -> ChannelMonitorUpdate {
    after_close(channel, PREIMAGE_STEP, &preimage.0)
}

/// An update of one step, which has only its field of type 0.
fn after_close(channel: LdkChannelId, step: u8, field: &[u8]) -> ChannelMonitorUpdate {
    let length = field.len() as u8;
    with_steps(channel, &[&[&[step, 2 + length, 0, length], field].concat()])
}

/// It only uses up an id.
pub(super) fn empty(channel: LdkChannelId) -> ChannelMonitorUpdate {
    with_steps(channel, &[])
}

/// Returns the first step of `update` alone, and adds the others to `earlier`. Both need their ids again.
pub(super) fn leave_later_steps(
    channel: LdkChannelId,
    update: &ChannelMonitorUpdate,
    earlier: &mut ChannelMonitorUpdate,
) -> ChannelMonitorUpdate {
    let (bytes, earlier_bytes) = (update.encode(), earlier.encode());
    let all = steps(&bytes);
    let (first, later) = all.split_at(1);
    *earlier = with_steps(channel, &[&steps(&earlier_bytes), later].concat());
    with_steps(channel, first)
}

/// Each is its type, the length of its fields, and those.
fn steps(update: &[u8]) -> Vec<&[u8]> {
    let (head, mut rest) = update.split_at(FIRST_STEP);
    let count = u64::from_be_bytes(*head.last_chunk().expect("it is longer"));
    let next = |_| {
        let mut fields = &rest[1..];
        let BigSize(length) = Readable::read(&mut fields).expect("this is the pinned LDK's format");
        let step;
        (step, rest) = rest.split_at(rest.len() - fields.len() + length as usize);
        step
    };
    (0..count).map(next).collect()
}

fn with_steps(channel: LdkChannelId, steps: &[&[u8]]) -> ChannelMonitorUpdate {
    let (versions, count, no_more_fields) = ([1, 1], (steps.len() as u64).to_be_bytes(), [0]);
    let bytes = [&versions[..], &CLOSED_ID.to_be_bytes(), &count, &steps.concat(), &no_more_fields].concat();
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
}
