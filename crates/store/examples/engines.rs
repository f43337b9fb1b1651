//! Compares embedded stores on checkpoints: `engines redb|fjall|lsm-tree CHANNELS CHECKPOINTS`.
//! A checkpoint stands for 80,000 updates, half of them on the busiest 1% of channels, one new HTLC each.

use std::{collections::BTreeMap, path::Path, time::Instant};

use lsm_tree::AbstractTree;
use rand::prelude::*;

type Batch = BTreeMap<Vec<u8>, Vec<u8>>;
type Commit = Box<dyn FnMut(usize, &Batch)>;

fn redb(folder: &Path) -> Commit {
    let open = |name| {
        std::fs::create_dir(folder.join(name)).unwrap();
        redb::Builder::new().set_cache_size(16 << 20).create(folder.join(name).join("db")).unwrap()
    };
    let stores = ["0", "1"].map(open);
    Box::new(move |which, batch| {
        let transaction = stores[which].begin_write().unwrap();
        let mut table = transaction.open_table(redb::TableDefinition::<&[u8], &[u8]>::new("t")).unwrap();
        for (key, value) in batch {
            table.insert(&key[..], &value[..]).unwrap();
        }
        drop(table);
        transaction.commit().unwrap();
    })
}

fn fjall(folder: &Path) -> Commit {
    let stores = ["0", "1"].map(|name| {
        let db = fjall::Database::builder(folder.join(name)).cache_size(16 << 20).open().unwrap();
        (db.keyspace("t", Default::default).unwrap(), db)
    });
    Box::new(move |which, batch| {
        let mut ingestion = stores[which].0.start_ingestion().unwrap();
        batch.iter().for_each(|(key, value)| ingestion.write(&key[..], &value[..]).unwrap());
        ingestion.finish().unwrap();
        while stores[which].0.l0_table_count() > 8 {
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
    })
}

fn lsm(folder: &Path) -> Commit {
    let open = |name| lsm_tree::Config::new(folder.join(name), Default::default(), Default::default()).open();
    let trees = ["0", "1"].map(|name| open(name).unwrap());
    let mut merged = 0;
    Box::new(move |which, batch| {
        let tree = &trees[which];
        let mut ingestion = tree.ingestion().unwrap();
        batch.iter().for_each(|(key, value)| ingestion.write(&key[..], &value[..]).unwrap());
        ingestion.finish().unwrap();
        if which == 1 {
            let strategy = lsm_tree::compaction::Leveled::default().with_l0_threshold(8);
            tree.compact(std::sync::Arc::new(strategy), u64::MAX).unwrap();
        } else if tree.disk_space() > 2 * merged {
            tree.major_compact(64 << 20, u64::MAX).unwrap();
            merged = tree.disk_space();
        }
    })
}

/// Bytes written, and CPU seconds.
fn used() -> (f64, f64) {
    let io = std::fs::read_to_string("/proc/self/io").unwrap();
    let written = io.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap();
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let ticks: f64 = stat.split(' ').skip(13).take(2).map(|n| n.parse::<f64>().unwrap()).sum();
    (written.parse().unwrap(), ticks / 100.0)
}

fn size(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| size(&entry.unwrap().path())).sum(),
        Err(_) => path.metadata().map_or(0, |m| std::os::unix::fs::MetadataExt::blocks(&m) * 512),
    }
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (channels, checkpoints): (u64, u64) = (args[2].parse().unwrap(), args[3].parse().unwrap());
    let folder = tempfile::tempdir().unwrap();
    let mut commit = match &args[1][..] {
        "redb" => redb(folder.path()),
        "fjall" => fjall(folder.path()),
        _ => lsm(folder.path()),
    };
    let mut rng = SmallRng::seed_from_u64(1);
    let noise = |rng: &mut SmallRng, len| {
        let mut bytes = vec![0; len];
        rng.fill_bytes(&mut bytes);
        bytes
    };
    commit(0, &(0..channels).map(|id| (id.to_be_bytes().to_vec(), noise(&mut rng, 1200))).collect());
    let mut numbers = vec![0u16; channels as usize];
    let (start, before) = (Instant::now(), used());
    for _ in 0..checkpoints {
        let mut batches = [Batch::new(), Batch::new()];
        for n in 0..80_000 {
            let id = if n % 2 == 0 {
                rng.random_range(0..channels / 100) * 100
            } else {
                rng.random_range(0..channels)
            };
            numbers[id as usize] += 1;
            let (id, number) = (id.to_be_bytes(), numbers[id as usize].to_be_bytes());
            batches[0].insert(id.to_vec(), noise(&mut rng, 1200));
            batches[1].insert([&id[..], &number, &number].concat(), noise(&mut rng, 37));
        }
        commit(1, &batches[1]);
        commit(0, &batches[0]);
    }
    let (after, updates) = (used(), checkpoints as f64 * 80_000.0);
    println!(
        "{}: per update {:.1} us wall, {:.1} us CPU, {:.0} B written; {:.0} B on disk per HTLC",
        args[1],
        start.elapsed().as_secs_f64() * 1e6 / updates,
        (after.1 - before.1) * 1e6 / updates,
        (after.0 - before.0) / updates,
        size(&folder.path().join("1")) as f64 / updates,
    );
}
