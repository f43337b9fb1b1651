//! What the replicas' last pongs say of the whole cluster.

use quorum::{Lives, Time, replicas};

use super::{admission::Admission, link::Link, peers::Peers};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tidings {
    /// The greatest that half of the live replicas with a fit Bitcoin node have reached, or 0 if there is none.
    pub height: u32,
    /// All five machines have rebooted within a minute, and may have been rolled back. Or no replica serves.
    pub awaits_proof: bool,
    /// No majority serves, and a store is proven to have lost updates.
    pub is_behind: bool,
    /// Nothing that the cluster has confirmed can be lost before three of these have changed.
    pub lives: Lives,
    /// A majority serves, but too few disks have room for an update or a value.
    pub are_disks_full: bool,
    /// What three replicas allow this node's values, in bytes.
    pub value_quota: Option<u64>,
    stale_expiry: u32,
}

impl Tidings {
    /// Whether it may be too late to send a peer a forward with this expiry, since the payer could take its own back.
    /// With no current height it goes by the age of the last, and with none at all it holds for every offer.
    pub fn is_stale_offer(&self, cltv_expiry: u32) -> bool {
        cltv_expiry <= self.stale_expiry
    }

    /// Whether an offer that was stale by `earlier` may be fresh by these.
    pub fn frees_offers_since(&self, earlier: &Self) -> bool {
        self.stale_expiry < earlier.stale_expiry
    }

    pub(super) fn of(link: &mut Link, admission: &Admission) -> Self {
        Self {
            awaits_proof: awaits_proof(&mut link.peers, link.now),
            height: link.heights.current(link.now).unwrap_or(0),
            are_disks_full: link.has_majority() && !link.has_majority_with_room(),
            value_quota: admission.value_quota(),
            stale_expiry: link.stale_expiry(),
            is_behind: !link.has_majority() && link.peers.is_any_behind(link.now),
            lives: Lives::from(&link.vector),
        }
    }
}

fn awaits_proof(peers: &mut Peers, now: Time) -> bool {
    !replicas().any(|replica| peers.is_serving(replica, now) && peers.of(replica).is_past_proof_wait)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_serves_before_its_first_pong_ends_no_wait() {
        let (mut peers, now) = (Peers::new(Time::ZERO), Time::from_secs(60));
        peers.heard(0, now);
        peers.set_serving(0, true);
        assert!(awaits_proof(&mut peers, now));
        peers.of(0).is_past_proof_wait = true;
        assert!(!awaits_proof(&mut peers, now));
    }
}
