//! The five data folders in `golden/disk-1` were written by the first release, and every later one must run on them.
//!
//! Channels 1 to 3 have had 20 updates of two HTLCs each, and channel 4 has had ten. Channels 3 and 4 are frozen,
//! one in the log and one in a checkpoint. The oldest HTLC of channel 1 has its preimage.

use std::{collections::BTreeSet, path::Path, process::Command};

use channel::ChannelId;
use client::{Error, Writer};
use counterparty::Peer;
use quorum::{History, Meta};
use signer::{Seed, Signer};
use wire::SeedBytes;

use crate::cluster::{Channel, Cluster, settled};

const SEED: [u8; 32] = [7; 32];
const UPDATES: [(u64, u64); 4] = [(1, 20), (2, 20), (3, 20), (4, 10)];

fn upgraded_cluster() -> Cluster {
    let cluster = Cluster::provision_with(SeedBytes(SEED));
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/disk-1");
    for index in 0..5 {
        let (from, to) = (golden.join(format!("replica{index}")), cluster.config(index).data);
        assert!(Command::new("cp").arg("-r").arg(from).arg(to).status().unwrap().success());
    }
    cluster
}

async fn channel_after(writer: &Writer, id: u64, updates: u64) -> Channel {
    let keys = settled(|| writer.keys(ChannelId(id))).await.unwrap();
    let points = settled(|| writer.points(keys.id, 0, 32)).await.unwrap();
    let mut channel = Channel { id: keys.id, peer: Peer::new(id, keys.id, keys.basepoints, true), points };
    (0..updates).for_each(|_| drop(channel.next_step(2)));
    channel
}

#[test]
fn each_store_opens_whole_with_its_history_and_its_certificates() {
    let cluster = upgraded_cluster();
    let signer = Signer::new(&Seed(SEED), 0, cluster.config(0).cluster.sweep_script());
    // The second time, the store has this release's format.
    for index in (0..5).chain(0..5) {
        let opened = cluster.open_store(index);
        assert!(opened.damage.is_none());
        assert!(matches!(opened.image.meta, Meta { trusted: true, birth: Some(_), .. }));

        for (id, updates) in UPDATES.map(|(id, updates)| (channel::ChannelName::of_first_node(id), updates)) {
            let record = &opened.image.channels[&id];
            assert_eq!(record.saved.as_ref().unwrap().holder_number(), Some(updates));
            assert_eq!(record.preimages().count(), usize::from(id.id.0 == 1));
            assert_eq!(record.frozen().is_some(), id.id.0 >= 3);
            if let Some((state, certificate)) = record.frozen() {
                signer.verify_certificate(certificate, state).unwrap();
            }

            let mut peer = Peer::named(id.id.0, id, signer.original_basepoints(id), true);
            let mut hashes = BTreeSet::new();
            for number in 0..updates {
                assert_eq!(record.revocation(number), Some(peer.state().revocation().secret));
                hashes.extend(peer.advance(2, 1000).preimages().map(|preimage| preimage.hash()));
            }
            let rows = opened.store.history().rows_from(id, (0, 0), usize::MAX);
            let stored = rows.iter().flat_map(|row| &row.htlcs).map(|htlc| htlc.payment_hash);
            assert_eq!(stored.collect::<BTreeSet<_>>(), hashes);
        }
    }
}

#[tokio::test]
async fn the_cluster_serves_once_its_stores_are_attested_and_its_frozen_channels_stay_frozen() {
    let mut cluster = upgraded_cluster();
    (0..5).for_each(|index| cluster.start(index));
    (0..5).for_each(|index| cluster.attest(index));
    let writer = cluster.writer().await;
    for (id, updates) in UPDATES {
        let mut channel = channel_after(&writer, id, updates).await;
        if id < 3 {
            assert_eq!(channel.update(&writer, 3).await.seq, updates + 1);
        } else {
            let step = channel.next_step(2);
            assert_eq!(settled(|| writer.update(channel.id, step.clone())).await, Err(Error::Closing));
            let frozen = settled(|| writer.close(channel.id, 6)).await.unwrap();
            assert_eq!(frozen.holder_number, Some(updates));
        }
    }
}
