//! Faults of the disk under running replicas.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    process::Command,
};

use quorum::Trust;
use quorumwatch_replica::metrics::{Unready, unready};

use crate::cluster::{Channel, Cluster, until};

fn spoil(file: &Path, at: u64) {
    File::options().write(true).open(file).unwrap().write_all_at(&[0x55; 4], at).unwrap();
}

fn spoil_largest(folder: &Path, tenths: u64) {
    let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let (len, file) = files.map(|file| (file.metadata().unwrap().len(), file)).max().unwrap();
    spoil(&file, len * tenths / 10);
}

async fn all_have_mended(cluster: &Cluster, times: u64) {
    let has_mended = |index| {
        let disk = cluster.status(index).disk;
        disk.damage_found >= times && disk.damaged.is_empty()
    };
    until(async || (0..5).all(has_mended).then_some(())).await;
}

#[tokio::test]
async fn damage_to_every_replica_s_log_records_and_history_is_found_and_mended_unasked() {
    let mut cluster = Cluster::running().await;
    let writer = cluster.writer().await;
    let mut channel = Channel::open(&writer).await;
    for round in 0..20 {
        channel.update(&writer, if round % 2 == 0 { 120 } else { 0 }).await;
    }
    // The checkpoint that mends the log also puts the rest into tables.
    (0..5).for_each(|index| spoil(&cluster.config(index).data.join("log/000000"), 2000));
    all_have_mended(&cluster, 1).await;
    for index in 0..5 {
        let data = cluster.config(index).data;
        spoil_largest(&data.join("history/tables"), 2 + index as u64);
        spoil_largest(&data.join("records/tables"), 1);
    }
    all_have_mended(&cluster, 3).await;

    (0..5).for_each(|index| cluster.stop(index));
    (0..5).for_each(|index| cluster.start(index));
    assert!((0..5).all(|index| cluster.status(index).trust == Trust::Trusted));
    channel.update(&writer, 1).await;
    assert!((0..5).all(|index| cluster.status(index).disk.damage_found == 0));
}

#[tokio::test]
async fn an_idle_replica_whose_writes_hang_is_not_ready_until_they_return() {
    let cluster = Cluster::running().await;
    let is_hung = || unready(&cluster.status(0)).contains(&Unready::DiskHung);
    // Opening a pipe waits for its other end, which holds the flushing thread as a dead disk would.
    let folder = cluster.config(0).witness;
    until(async || folder.join("witness").exists().then_some(())).await;
    assert!(Command::new("mkfifo").arg(folder.join("witness.new")).status().unwrap().success());
    assert!(!is_hung());
    fs::remove_file(folder.join("witness")).unwrap();
    until(async || is_hung().then_some(())).await;
    fs::read(folder.join("witness.new")).unwrap();
    until(async || (!is_hung() && folder.join("witness").exists()).then_some(())).await;
}

#[tokio::test]
async fn a_store_that_has_used_its_budget_counts_as_full_and_the_others_go_on() {
    let mut cluster = Cluster::running().await;
    for (index, mib) in [(0, 1), (1, 900)] {
        cluster.stop(index);
        let mut config = cluster.config(index);
        config.cluster.replicas[index].disk_budget_mib = std::num::NonZeroU32::new(mib);
        config.cluster.save(&config.cluster_file).unwrap();
        cluster.start(index);
        let size = || cluster.status(index).disk.total_bytes;
        until(async || (size() == u64::from(mib) << 20).then_some(())).await;
    }
    let [spent, roomy] = [0, 1].map(|index| cluster.status(index).disk);
    assert!(spent.is_full && !roomy.is_full && roomy.available_bytes < 899 << 20);
    let writer = cluster.writer().await;
    Channel::open(&writer).await.update(&writer, 1).await;
}
