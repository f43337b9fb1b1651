//! What the node has signed for an adopted channel's peer, of which the cluster has no record.

use channel::{Htlc, Preimage};
use lightning::ln::channel_state::{ChannelDetails, InboundHTLCStateDetails, OutboundHTLCStateDetails};

use crate::{
    behind,
    connections::Moment,
    contested::Objection,
    convert::{self, LdkName},
    desk::Desk,
    durability,
};

pub(crate) struct Updates {
    name: LdkName,
    /// The HTLCs of the last commitment of theirs that is sure to be signed.
    signed: Vec<Htlc>,
    /// Those of the next, if LDK may have built that. It goes on from there as soon as the peer revokes.
    unsigned: Option<Vec<Htlc>>,
    /// When LDK last asked, other than in a retry, for a signature that has to wait.
    held_at: Option<Moment>,
}

impl Updates {
    /// LDK does not tell whether a change that awaits the peer's revocation has been signed.
    pub fn at_start(ldk: &ChannelDetails) -> Option<Self> {
        use InboundHTLCStateDetails::*;
        let (mut signed, mut unsigned) = (Vec::new(), Vec::new());
        for htlc in ldk.pending_inbound_htlcs.iter().filter(|htlc| !htlc.is_dust) {
            let is_in = |other| matches!(&htlc.state, Some(state) if *state == Committed || *state == other);
            signed.extend(is_in(AwaitingRemoteRevokeToRemoveFail).then(|| behind::received(htlc)));
            unsigned.extend(is_in(AwaitingRemoteRevokeToAdd).then(|| behind::received(htlc)));
        }
        for htlc in ldk.pending_outbound_htlcs.iter().filter(|htlc| htlc.htlc_id.is_some()) {
            let is_new = htlc.state == Some(OutboundHTLCStateDetails::AwaitingRemoteRevokeToAdd);
            signed.extend((!is_new).then(|| behind::offered(htlc)));
            unsigned.push(behind::offered(htlc));
        }
        Some(Self { name: convert::name_of(ldk)?, signed, unsigned: Some(unsigned), held_at: None })
    }

    /// For the commitment of theirs with the HTLCs `next`.
    pub fn may_sign(&mut self, desk: &Desk, next: Vec<Htlc>, collected: &[Preimage]) -> Result<(), ()> {
        let retrying = durability::retrying_for().zip(self.held_at);
        if retrying.is_some_and(|(peer, then)| desk.connections.has_connected_since(peer, then)) {
            return Err(());
        }
        let now = desk.connections.now();
        let Some(objection) = desk.objection(|| Some(self.name.clone()), &self.signed, &next, collected)
        else {
            (self.signed, self.unsigned, self.held_at) = (next, None, None);
            return Ok(());
        };
        self.unsigned = Some(next);
        match objection {
            Objection::Proven(cause) => desk.refuse_adopted(&self.name, cause),
            Objection::InDoubt => self.held_at = Some(now),
        }
        Err(())
    }

    /// After a restart LDK forgets that a signature was withheld, and would let the peer revoke without it.
    pub fn may_be_revoked(&mut self, desk: &Desk) -> Result<(), ()> {
        let Some(next) = self.unsigned.take() else { return Ok(()) };
        let peer = desk.directory.lock().peer_of(&self.name);
        if desk.contested.lock().objection(peer, &self.signed, &next, &[]).is_some() {
            desk.refuse_adopted(&self.name, "the peer would settle a payment that may have gone another way");
            return Err(());
        }
        self.signed = next;
        Ok(())
    }
}
