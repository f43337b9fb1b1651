use std::{fs, path::PathBuf};

use client::{ConnectError, Error, Refusal, Writer};
use trace::Op;
use wire::{Member, ReplicaConfig};

use crate::support::{Site, open};

fn data(site: &Site, replica: u8) -> PathBuf {
    ReplicaConfig::load(&site.cluster.bundle(Member::Replica(replica))).unwrap().data
}

/// Moves the stopped replica's store aside as `out`, and starts it on the one that was moved aside as `back`.
fn start_on(site: &Site, replica: u8, out: &str, back: Option<&str>) {
    let data = data(site, replica);
    fs::rename(&data, data.with_file_name(out)).unwrap();
    back.into_iter().for_each(|back| fs::rename(data.with_file_name(back), &data).unwrap());
    site.cluster.apply(&Op::Start { replica }).unwrap();
}

#[test]
fn a_repeat_is_harmless_and_a_cluster_in_use_refuses_it() {
    let site = Site::start();
    let writer = site.writer();
    let birth = fs::read_to_string(site.cluster.bundle(Member::Node).join("birth")).unwrap();
    assert!(site.run("bootstrap").output().contains(birth.trim()));
    open(&writer, 1, 0);
    site.run("bootstrap").fails_with("holds channels");
    site.run("bootstrap --dir cluster/node").fails_with("only the operator's bundle");
    site.cluster.apply(&Op::Kill { replica: 3 }).unwrap();
    site.run("bootstrap --wait 0").fails_with("does not answer");
}

#[test]
fn a_start_on_unmounted_disks_and_a_second_bootstrap_lose_nothing() {
    let site = Site::start();
    let mut peer = open(&site.writer(), 1, 0);
    (0..5).for_each(|replica| site.cluster.apply(&Op::PowerOff { replica }).unwrap());
    (0..5).for_each(|replica| start_on(&site, replica, "real", None));
    let status = site.run("status --wait 2");
    assert!(!status.succeeded && status.stdout.contains("not bootstrapped"), "{status:?}");

    site.run("bootstrap").fails_with("Check that their disks are mounted");
    // Before 0.4.0, an operator's bundle named no birth.
    fs::remove_file(site.cluster.bundle(Member::Operator).join("birth")).unwrap();
    site.run("bootstrap").output();
    let refusal = Writer::connect_blocking(&site.cluster.node().unwrap()).err().unwrap();
    assert!(matches!(refusal, ConnectError::Cluster { cause: Error::Refused(Refusal::OtherBirth), .. }));

    // The second birth's witnesses are still there.
    (0..5).for_each(|replica| {
        site.cluster.apply(&Op::Kill { replica }).unwrap();
        start_on(&site, replica, "mistake", Some("real"));
        if replica == 0 {
            let shows = || site.run("status").stdout.contains("Replica 4 is of another birth");
            assert!((0..1000).any(|_| shows()));
        }
    });
    site.run("status --wait 90").output();
    let writer = site.writer();
    let point = writer.points(peer.id(), 2, 1).wait().unwrap()[0];
    let saved = writer.update(peer.id(), peer.advance(0, 5_000).step(point)).wait().unwrap();
    assert_eq!(saved.secret.unwrap().0, 1);
}
