//! What derives from the seed must never change: open channels depend on the keys, and replicas of two
//! versions must agree on the rest. The expected digests were recorded from the first version.

use channel::{ChannelName, Digest};
use quorumwatch_signer::{Attempt, Motion, Signer};

use crate::fixture::signers;

#[test]
fn keys_shares_and_votes_are_those_of_the_first_version() {
    let (signers, channel, digest) = (signers(1), ChannelName::of_first_node(7), Digest([2; 32]));
    let attempt = Attempt { channel, update: digest, context: Digest([3; 32]) };
    let motion = Motion { state: digest, context: Digest([3; 32]) };
    let derived = [
        Digest::of(&(signers[0].original_basepoints(channel), signers[0].commitment_point(channel, 42))),
        Digest::of(&signers.each_ref().map(|signer| signer.share(&attempt).after_flush())),
        Digest::of(&signers.each_ref().map(|signer| signer.vote(&motion).after_flush())),
    ];
    assert_eq!(
        derived.map(|digest| format!("{digest:?}")),
        [
            "ce92c17730300c95b95ce4ef57e6ee3017d1c0faaa42b90aba045c91cec54b16",
            "71c39f4ab84e444061a6f63d22f22a4e1dc5526affa305ff000a1601e776c074",
            "45f9bb003b95dbbaa8a723dca85a18324a98d8f5e0185f9ed93cbc27af7c2285"
        ]
    );
}

#[test]
fn each_birth_has_its_own_keys_and_a_replacement_signer_shares_them() {
    let keys = |signer: &Signer| Digest::of(&signer.original_basepoints(ChannelName::of_first_node(7)));
    let [first, second, unbound, replacement, _] = signers(1);
    let replacement = replacement.with_birth_of(&first);
    first.bind_to_birth([1; 16]);
    second.bind_to_birth([2; 16]);
    assert!(keys(&first) != keys(&second) && keys(&first) != keys(&unbound));
    assert_eq!(keys(&replacement), keys(&first));
    assert_eq!(
        format!("{:?}", keys(&first)),
        "e5af325e3e2f4bf56cb74f6a0843f49438508079363e81365f1e74c0114b1118"
    );
}

#[test]
fn a_new_channel_pays_one_of_a_thousand_keys_that_no_birth_changes() {
    let [signer, reborn, ..] = signers(1);
    reborn.bind_to_birth([1; 16]);
    let scripts = signer.fixed_payment_scripts();
    assert_eq!(scripts.len(), 1_000);
    for id in [0, 999, 1_000, u64::MAX].map(ChannelName::of_first_node) {
        let keys = reborn.basepoints(id);
        assert!(scripts.contains_key(&channel::tx::payment_script(keys.payment).to_p2wsh()));
        assert!(reborn.owns(id, &keys) && reborn.owns(id, &reborn.original_basepoints(id)));
        assert!(!signer.owns(id, &keys));
    }
    assert!(signers(2)[0].fixed_payment_scripts().keys().all(|script| !scripts.contains_key(script)));
    let bytes = Vec::from_iter(scripts.keys().map(|script| script.to_bytes()));
    assert_eq!(
        format!("{:?}", Digest::of(&bytes)),
        "aca59523ca8c79ad0fc2d87fcd2343ae6126a1074f10d455d3536c231a44d810"
    );
}

#[test]
fn an_added_node_has_sixteen_payment_keys_of_its_own_and_its_keys_never_change() {
    let [signer, reborn, ..] = signers(1);
    reborn.bind_to_birth([1; 16]);
    let [paris, lyon] = ["paris", "lyon"].map(channel::NodeId::named);
    let mut scripts = (*signer.fixed_payment_scripts()).clone();
    scripts.extend([paris, lyon].into_iter().flat_map(|node| signer.node_secrets().payment_scripts(node)));
    assert_eq!(scripts.len(), 1_032);
    let keys = [0, 15, 16, u64::MAX].map(|id| {
        let name = paris.channel(channel::ChannelId(id));
        let keys = reborn.basepoints(name);
        let paid = scripts[&channel::tx::payment_script(keys.payment).to_p2wsh()];
        assert_eq!(paid, quorumwatch_signer::PaymentKey::OfAddedNode(paris, id as u16 % 16));
        assert!(!signer.owns(name, &keys) && !reborn.owns(lyon.channel(name.id), &keys));
        keys
    });
    assert_eq!(
        format!("{:?}", Digest::of(&keys)),
        "19f478413b2729b2175f7581d84130acd7635aa82158cf4c1d2033ea99fa20b5"
    );
}
