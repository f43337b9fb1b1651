//! The node's values, over real links and disks.

use std::{sync::Arc, time::Instant};

use client::{Error, MAX_VALUE_BYTES, ValueId, Writer};
use quorum::Trust;

use crate::cluster::{Cluster, settled, until};

type Held = Vec<(ValueId, Arc<[u8]>)>;

async fn fill(writer: &Writer, count: u32, len: usize) -> Held {
    let values: Held = (0..count).map(|id| (ValueId(id), vec![id as u8; len].into())).collect();
    for batch in values.chunks((2 << 20) / len) {
        let sent: Vec<_> = batch.iter().map(|(id, bytes)| writer.put_value(*id, bytes.clone())).collect();
        for ((id, bytes), sent) in batch.iter().zip(sent) {
            if sent.await.is_err() {
                settled(|| writer.put_value(*id, bytes.clone())).await.unwrap();
            }
        }
    }
    values
}

#[tokio::test]
async fn values_outlast_a_checkpoint_a_restart_of_all_and_a_lost_disk() {
    let mut cluster = Cluster::running().await;
    let first = cluster.writer().await;
    // More than the log holds between two checkpoints.
    let mut values = fill(&first, 300, MAX_VALUE_BYTES).await;
    let (freed, _) = values.remove(0);
    settled(|| first.put_value(freed, Arc::default())).await.unwrap();

    (0..5).for_each(|index| cluster.stop(index));
    std::fs::remove_dir_all(cluster.config(2).data).unwrap();
    (0..5).for_each(|index| cluster.start(index));
    until(async || (cluster.status(2).trust == Trust::Trusted).then_some(())).await;
    assert_eq!((cluster.status(2).values, cluster.status(2).open), (299, 0));
    [0, 1].into_iter().for_each(|index| cluster.stop(index));

    let second = cluster.writer().await;
    assert!(settled(|| second.read_values()).await.unwrap().values == values);
    assert_eq!(settled(|| first.put_value(freed, [1].into())).await, Err(Error::Fenced));
}

#[tokio::test]
async fn values_that_are_gone_from_every_disk_hold_up_no_rejoin_and_return_with_one_copy() {
    let mut cluster = Cluster::running().await;
    let values = fill(&cluster.writer().await, 40, 50_000).await;
    until(async || (0..5).all(|index| cluster.status(index).values == 40).then_some(())).await;
    (0..5).for_each(|index| cluster.stop(index));
    let folders = [0, 1, 2, 3, 4].map(|index| cluster.config(index).data.join("values"));
    for (index, folder) in folders.iter().enumerate() {
        let mut config = quorumwatch_replica::store_config(&cluster.config(index));
        config.sizes.checkpoint_bytes = 1 << 16;
        let mut store = store::open(&config).unwrap().store;
        store.flush().unwrap();
        store.upkeep().run(store::Chore::Checkpoint).unwrap();
        std::fs::rename(folder, cluster.bundle(&format!("values{index}"))).unwrap();
    }
    std::fs::remove_dir_all(cluster.config(2).data).unwrap();
    (0..5).for_each(|index| cluster.start(index));
    let is_trusted = |status: quorum::Status, damaged: &[&str]| {
        (status.trust == Trust::Trusted && status.values == 40 && status.disk.damaged == damaged)
            .then_some(())
    };
    until(async || is_trusted(cluster.status(2), &["values"])).await;
    cluster.stop(2);
    cluster.start(2);
    until(async || is_trusted(cluster.status(2), &["values"])).await;

    cluster.stop(0);
    std::fs::rename(cluster.bundle("values0"), &folders[0]).unwrap();
    cluster.start(0);
    until(async || (1..5).try_for_each(|index| is_trusted(cluster.status(index), &[]))).await;
    [0, 1].into_iter().for_each(|index| cluster.stop(index));
    let writer = cluster.writer().await;
    assert!(settled(|| writer.read_values()).await.unwrap().values == values);
}

#[tokio::test]
#[ignore = "a benchmark, which needs 12 GB of memory"]
async fn time_puts_and_a_new_writers_read() {
    for (count, len) in [(10_000, 3_000), (24_000, 64_000)] {
        let mut cluster = Cluster::running().await;
        let (writer, began) = (cluster.writer().await, Instant::now());
        let values = fill(&writer, count, len).await;
        println!("{count} values of {len} bytes: put in {:.0?}", began.elapsed());
        for (replicas, stopped) in [(5, &[][..]), (3, &[0, 1])] {
            stopped.iter().for_each(|index| cluster.stop(*index));
            let (writer, began) = (cluster.writer().await, Instant::now());
            let read = writer.read_values().await.unwrap();
            println!("  read from {replicas} replicas in {:.0?}", began.elapsed());
            assert!(read.values == values);
        }
    }
}
