//! The store on a real file system that copies on write. Mounting one takes root, so `.ci/run btrfs` runs these.

use std::{
    fs::{self, File},
    io::Write,
    path::PathBuf,
    process::Command,
};

use channel::ChannelName;
use quorum::Condition;
use quorumwatch_store::{Config, Sizes, Store, open};
use tempfile::TempDir;

use crate::{
    files::{config, files_in, work},
    model::Model,
    scrub::{flip, scrub},
    traffic,
};

/// A little over the least that btrfs takes.
const DISK_BYTES: u64 = 256 << 20;

struct Btrfs {
    folder: TempDir,
    witness: TempDir,
}

fn succeeds(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
}

impl Btrfs {
    fn mount() -> Self {
        let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let disk = Self { folder, witness: TempDir::new_in("/dev/shm").unwrap() };
        File::create(disk.image()).unwrap().set_len(DISK_BYTES).unwrap();
        fs::create_dir(disk.root()).unwrap();
        succeeds(Command::new("mkfs.btrfs").arg(disk.image()));
        succeeds(Command::new("mount").args(["-o", "loop"]).args([disk.image(), disk.root()]));
        disk
    }

    fn image(&self) -> PathBuf {
        self.folder.path().join("image")
    }

    fn root(&self) -> PathBuf {
        self.folder.path().join("root")
    }

    fn config(&self) -> Config {
        let sizes = Sizes { segment_bytes: 1 << 20, checkpoint_bytes: 4 << 20 };
        Config { sizes, ..config(self.root().join("data"), self.witness.path().join("witness")) }
    }

    fn store(&self, flushes: usize) -> (Store, Model) {
        let (mut store, mut model) = (open(&self.config()).unwrap().store, Model::default());
        store.append([model.apply(traffic::meta(1, true))]).unwrap();
        work(&mut store, &mut model, flushes);
        (store, model)
    }

    /// Room that a failed write had set aside comes back, so it takes several.
    fn fill(&self) {
        for (number, piece) in [1 << 20, 4096].repeat(3).into_iter().enumerate() {
            let Ok(mut file) = File::create(self.root().join(number.to_string())) else { return };
            while file.write_all(&vec![1; piece]).is_ok() {}
            _ = file.sync_all();
        }
    }
}

impl Drop for Btrfs {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(self.root()).status();
    }
}

#[test]
#[ignore = "mounts a file system"]
fn a_store_starts_on_a_full_disk_and_its_log_goes_on_in_the_reserve() {
    let disk = Btrfs::mount();
    let (store, mut model) = disk.store(50);
    drop(store);
    disk.fill();
    let mut store = open(&disk.config()).unwrap().store;
    for _ in 0..100 {
        store.append([model.apply(traffic::fact(&model.image, ChannelName::of_first_node(100)))]).unwrap();
        store.flush().unwrap();
    }
    drop(store);
    let opened = open(&disk.config()).unwrap();
    assert_eq!((opened.condition, &opened.image), (Condition::Witnessed, &model.image));
}

#[test]
#[ignore = "mounts a file system"]
fn the_scrub_finds_damage_that_the_cache_hides() {
    let disk = Btrfs::mount();
    let (store, _) = disk.store(200);
    // Reading it leaves a sound copy in the cache.
    let log = files_in(&disk.config().data.join("log")).into_iter().min().unwrap();
    let block = fs::read(log).unwrap()[8192..12288].to_vec();
    let place = fs::read(disk.image()).unwrap().chunks(block.len()).position(|found| found == block).unwrap();
    flip(&disk.image(), (place * block.len() + 100) as u64);
    assert_ne!(scrub(&store), [""; 0]);
}
