//! What derives from the seed must never change: open channels depend on the keys, and replicas of two
//! versions must agree on the rest. The expected digests were recorded from the first version.

use channel::{ChannelId, Digest};
use quorumwatch_signer::{Attempt, Motion};

use crate::fixture::signers;

#[test]
fn keys_shares_receipts_and_votes_are_those_of_the_first_version() {
    let (signers, channel, digest) = (signers(1), ChannelId(7), Digest([2; 32]));
    let attempt = Attempt { channel, update: digest, context: Digest([3; 32]) };
    let motion = Motion { state: digest, context: Digest([3; 32]) };
    let derived = [
        Digest::of(&(signers[0].basepoints(channel), signers[0].commitment_point(channel, 42))),
        Digest::of(&signers.each_ref().map(|signer| signer.share(&attempt))),
        Digest::of(&(signers[0].receipt(&digest), signers.each_ref().map(|signer| signer.vote(&motion)))),
    ];
    assert_eq!(
        derived.map(|digest| format!("{digest:?}")),
        [
            "ce92c17730300c95b95ce4ef57e6ee3017d1c0faaa42b90aba045c91cec54b16",
            "71c39f4ab84e444061a6f63d22f22a4e1dc5526affa305ff000a1601e776c074",
            "65973bbfee372c38aa18d7d1756db2d537cc29a045e7679ffc7e6a6db86092a3"
        ]
    );
}
