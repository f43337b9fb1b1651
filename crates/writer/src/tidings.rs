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
    /// After an outage that holds for all, until the cluster has a height again.
    pub fn is_stale_offer(&self, cltv_expiry: u32) -> bool {
        cltv_expiry <= self.stale_expiry
    }

    pub(super) fn of(link: &mut Link, admission: &Admission) -> Self {
        Self {
            awaits_proof: awaits_proof(&mut link.peers, link.now),
            height: height(&mut link.peers, link.now),
            are_disks_full: link.has_majority() && !link.has_majority_with_room(),
            value_quota: admission.value_quota(),
            stale_expiry: admission.forwards.stale_expiry(link),
            is_behind: !link.has_majority() && link.peers.is_any_behind(link.now),
            lives: Lives::from(&link.vector),
        }
    }
}

fn awaits_proof(peers: &mut Peers, now: Time) -> bool {
    !replicas().any(|replica| peers.is_serving(replica, now) && peers.of(replica).is_past_proof_wait)
}

/// One replica with a fit node is enough to admit forwards, so one is enough here.
pub(super) fn height(peers: &mut Peers, now: Time) -> u32 {
    let live = Vec::from_iter(replicas().filter(|replica| peers.is_live(*replica, now)));
    let mut heights = Vec::from_iter(live.into_iter().map(|replica| peers.of(replica).height));
    heights.retain(|height| *height > 0);
    heights.sort_unstable();
    heights.get(heights.len() / 2).copied().unwrap_or(0)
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

    #[test]
    fn a_replica_that_returns_brings_no_height_from_before() {
        let (mut peers, later) = (Peers::new(Time::ZERO), Time::from_secs(60));
        peers.of(0).height = 100;
        peers.hear_anything(0, later);
        assert_eq!(height(&mut peers, later), 0);
        peers.of(0).height = 500;
        peers.hear_anything(0, later);
        assert_eq!(height(&mut peers, later), 500);
    }

    #[test]
    fn dead_replicas_and_unfit_nodes_have_no_say_in_the_height() {
        let with = |dead: u8, heights: [u32; 5]| {
            let (mut peers, now) = (Peers::new(Time::ZERO), Time::from_secs(60));
            replicas().zip(heights).for_each(|(replica, height)| peers.of(replica).height = height);
            (dead..5).for_each(|replica| peers.heard(replica, now));
            height(&mut peers, now)
        };
        assert_eq!(with(2, [100, 100, 300, 300, 0]), 300);
        assert_eq!(with(2, [100, 100, 300, 0, 0]), 300);
        assert_eq!(with(0, [0, 0, 0, 0, 300]), 300);
        assert_eq!(with(0, [320, 320, 300, 300, 300]), 300);
        assert_eq!(with(0, [0; 5]), 0);
    }
}
