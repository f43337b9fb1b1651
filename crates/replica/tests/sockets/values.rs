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
