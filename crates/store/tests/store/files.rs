//! The store on real files.

use std::{
    fs,
    path::{Path, PathBuf},
};

use quorum::Condition;
use quorumwatch_store::{Chore, Config, Error, Owner, Sizes, Store, open};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::{
    model::{Model, mend},
    traffic,
};

/// With sizes that a few updates turn over.
pub fn config(data: PathBuf, witness: PathBuf) -> Config {
    let sizes = Sizes { segment_bytes: 8 << 10, checkpoint_bytes: 16 << 10 };
    let durable_witness = data.with_file_name("durable-witness");
    Config {
        data,
        witness,
        durable_witness,
        needs_second_device: false,
        after_reboot: Default::default(),
        owner: Owner { cluster: [9; 32], replica: 2 },
        sizes,
    }
}

pub struct Folders {
    pub config: Config,
    _keep: [TempDir; 2],
}

impl Folders {
    pub fn new() -> Self {
        let data = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let witness = TempDir::new_in("/dev/shm").unwrap();
        let config = config(data.path().join("data"), witness.path().join("witness"));
        Self { config, _keep: [data, witness] }
    }

    /// A trusted store that has been through checkpoints.
    pub fn filled(flushes: usize) -> (Self, Store, Model) {
        let (folders, mut model) = (Self::new(), Model::default());
        let mut store = open(&folders.config).unwrap().store;
        store.append([model.apply(traffic::counting())]).unwrap();
        work(&mut store, &mut model, flushes);
        (folders, store, model)
    }
}

pub fn work(store: &mut Store, model: &mut Model, flushes: usize) {
    let mut rng = ChaCha8Rng::seed_from_u64(flushes as u64);
    for _ in 0..flushes {
        store.append(model.random_writes(&mut rng)).unwrap();
        store.append(model.update(rng.random_range(100..110))).unwrap();
        store.flush().unwrap();
        Chore::ALL.into_iter().for_each(|chore| store.upkeep().run(chore).unwrap());
    }
}

pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

pub fn copy_folder(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    for file in files_in(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
}

fn refusal(config: &Config) -> Error {
    open(config).err().expect("it should refuse")
}

#[test]
fn everything_survives_checkpoints_merges_and_restarts() {
    let (folders, mut store, mut model) = Folders::filled(10);
    for flushes in [300, 1, 400, 50] {
        work(&mut store, &mut model, flushes);
        model.assert_history(&store.history());
        drop(store);
        let opened = open(&folders.config).unwrap();
        assert_eq!((opened.condition, &opened.image), (Condition::Witnessed, &model.image));
        model.assert_history(&opened.store.history());
        store = opened.store;
    }
    let is_reserve = |file: &PathBuf| file.to_str().unwrap().contains("reserve-");
    let (reserve, files): (Vec<_>, Vec<_>) = files_in(&folders.config.data).into_iter().partition(is_reserve);
    let files = files.len();
    assert!(reserve.len() <= 8);
    assert!(files < 60, "{files} files: old ones are not being removed");
}

#[test]
fn history_takes_under_64_bytes_an_htlc_and_goes_with_its_channel() {
    const CHANNELS: u64 = 500;
    const UPDATES: u64 = 30;
    let (mut folders, mut model) = (Folders::new(), Model::default());
    folders.config.sizes = Sizes { segment_bytes: 1 << 20, checkpoint_bytes: 4096 };
    let mut store = open(&folders.config).unwrap().store;
    let mut history_bytes_after = |writes: Vec<_>| {
        store.append(writes).unwrap();
        store.flush().unwrap();
        Chore::ALL.into_iter().for_each(|chore| store.upkeep().run(chore).unwrap());
        let files = files_in(&folders.config.data.join("history"));
        let bytes: u64 = files.iter().map(|file| file.metadata().unwrap().len()).sum();
        let told = store.upkeep().status().0.history_bytes;
        assert!(told.abs_diff(bytes) < bytes / 10 + 50_000, "{told} of {bytes} bytes");
        bytes
    };
    let spread = |n: u64| n.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mut full = 0;
    for _ in 0..UPDATES {
        full = history_bytes_after((0..CHANNELS).flat_map(|n| model.update(spread(n))).collect());
    }
    assert!(full <= 64 * CHANNELS * (UPDATES + 1), "{full} bytes");

    // Space comes back at the next merge, which later checkpoints bring about.
    let mut left = history_bytes_after((0..CHANNELS).map(|n| model.prune(spread(n))).collect());
    for _ in 0..10 {
        left = history_bytes_after((0..10).flat_map(|_| model.update(1)).collect());
    }
    assert!(left < full / 10, "{left} of {full} bytes are left");
    model.assert_history(&store.history());
}

#[test]
fn an_old_copy_under_its_witness_opens_as_lost() {
    let (folders, mut store, mut model) = Folders::filled(60);
    let (backup, old) = (folders.config.data.with_extension("old"), model.clone());
    copy_folder(&folders.config.data, &backup);
    work(&mut store, &mut model, 1);
    drop(store);
    copy_folder(&backup, &folders.config.data);
    let opened = open(&folders.config).unwrap();
    assert_eq!((opened.condition, opened.image), (Condition::Blank, old.image));
    drop(opened.store);
    assert!(open(&folders.config).unwrap().image.meta.blank);
}

#[test]
fn damage_to_any_file_is_noticed_or_harmless() {
    let (folders, store, model) = Folders::filled(40);
    drop(store);
    let Config { data, witness, .. } = &folders.config;
    let (good_data, good_witness) = (data.with_extension("good"), witness.with_extension("good"));
    copy_folder(data, &good_data);
    copy_folder(witness, &good_witness);
    let (mut files, mut rng) = (files_in(data), ChaCha8Rng::seed_from_u64(1));
    files.sort();
    for (file, kind) in files.iter().flat_map(|file| (0..5).map(move |kind| (file, kind))) {
        copy_folder(&good_data, data);
        copy_folder(&good_witness, witness);
        files_in(&folders.config.durable_witness).into_iter().for_each(|file| fs::remove_file(file).unwrap());
        let mut bytes = fs::read(file).unwrap();
        let len = bytes.len();
        match kind {
            0 => bytes.truncate(rng.random_range(0..len)),
            1 => bytes[len - 1 - rng.random_range(0..len.min(40))] ^= 1 << rng.random_range(0..8),
            _ => bytes[rng.random_range(0..len)] ^= 1 << rng.random_range(0..8),
        }
        if kind == 4 { fs::remove_file(file) } else { fs::write(file, bytes) }.unwrap();

        let mut opened = open(&folders.config).unwrap();
        if file.starts_with(data.join("records/tables")) {
            assert_eq!(opened.condition, Condition::Blank, "{}", file.display());
        }
        if file.starts_with(data.join("history")) {
            assert_eq!(opened.condition, Condition::Witnessed, "{}", file.display());
            let is_noticed = opened.store.upkeep().status().0.damaged == ["history"];
            assert!(is_noticed || !file.starts_with(data.join("history/tables")), "{}", file.display());
            mend(&mut opened.store, &model);
        }
        match opened.condition {
            Condition::Witnessed => {
                assert_eq!(opened.image, model.image);
                model.assert_history(&opened.store.history());
            }
            Condition::Unproven | Condition::Unwitnessed => assert!(file.starts_with(data.join("log"))),
            Condition::Blank if opened.image != Default::default() => {
                assert!(file.starts_with(data.join("log")) || file.starts_with(data.join("records/tables")))
            }
            Condition::Blank => assert!(data.join("damaged-1/log").exists()),
            Condition::Exact => panic!("it is not trusted after a reboot"),
        }
    }
}

#[test]
fn damaged_history_after_a_reboot_is_noticed_before_any_vote_and_costs_no_record() {
    let (folders, store, model) = Folders::filled(40);
    drop(store);
    let Config { data, witness, .. } = &folders.config;
    let good = data.with_extension("good");
    copy_folder(data, &good);
    fs::remove_dir_all(witness).unwrap();
    for file in files_in(&data.join("history/tables")) {
        copy_folder(&good, data);
        let mut bytes = fs::read(&file).unwrap();
        bytes[40] ^= 1;
        fs::write(&file, bytes).unwrap();

        let (mut opened, mut model) = (open(&folders.config).unwrap(), model.clone());
        assert_eq!((opened.condition, &opened.image), (Condition::Unproven, &model.image));
        opened.store.append(model.update(100)).unwrap();
        assert_eq!(opened.store.upkeep().status().0.damaged, ["history"]);
        mend(&mut opened.store, &model);
        model.assert_history(&opened.store.history());
    }
}

/// The engine itself reads parts of this file, such as which of two runs is newer, unchecked.
#[test]
fn a_wrong_byte_in_a_table_s_manifest_is_damage() {
    let (folders, store, _) = Folders::filled(20);
    drop(store);
    let (data, good) = (&folders.config.data, folders.config.data.with_extension("good"));
    copy_folder(data, &good);
    let manifests = files_in(&data.join("records")).into_iter();
    let number = |path: &Path| path.file_name()?.to_str()?.strip_prefix('v')?.parse::<u64>().ok();
    let manifest = manifests.max_by_key(|path| number(path)).unwrap();
    let whole = fs::read(&manifest).unwrap();
    for at in (0..whole.len()).step_by(8) {
        copy_folder(&good, data);
        let mut bytes = whole.clone();
        bytes[at] ^= 1;
        fs::write(&manifest, bytes).unwrap();
        let opened = open(&folders.config).unwrap();
        assert_eq!(opened.condition, Condition::Blank, "byte {at}");
        assert_eq!(opened.store.upkeep().status().0.damage_found, 1, "the operator must hear of it");
    }
}

/// Every other replica may have lost its manifest too.
#[test]
fn a_history_that_loses_its_manifest_keeps_its_rows_without_the_folder_that_is_set_aside() {
    let (folders, store, mut model) = Folders::filled(40);
    drop(store);
    let data = &folders.config.data;
    fs::write(data.join("history/current"), b"wrong").unwrap();
    drop(open(&folders.config).unwrap());
    fs::remove_dir_all(data.join("damaged-1")).unwrap();

    let mut store = open(&folders.config).unwrap().store;
    store.upkeep().run(Chore::Salvage).unwrap();
    assert_eq!(store.upkeep().status().0.damaged, ["history"], "nothing shows that no file is missing");
    assert_eq!(mend(&mut store, &model), 0);
    work(&mut store, &mut model, 20);
    model.assert_history(&store.history());
    assert_eq!(files_in(&data.join("history/unread")), [""; 0].map(PathBuf::from));
}

#[test]
fn a_start_that_is_cut_short_after_a_lost_manifest_loses_no_row() {
    let (folders, store, model) = Folders::filled(40);
    drop(store);
    let data = &folders.config.data;
    let (manifest, obstacle) = (data.join("history/current"), data.join("history/unread"));
    fs::write(&manifest, b"wrong").unwrap();
    // It ends the start at the first file that is to be kept.
    fs::write(&obstacle, b"").unwrap();
    assert!(open(&folders.config).is_err());
    fs::remove_file(&obstacle).unwrap();
    drop(open(&folders.config).unwrap());
    // As a crash leaves it, just before the new table is made.
    fs::remove_file(&manifest).unwrap();

    let mut store = open(&folders.config).unwrap().store;
    store.upkeep().run(Chore::Salvage).unwrap();
    assert_eq!(mend(&mut store, &model), 0);
    model.assert_history(&store.history());
}

#[test]
fn either_copy_of_the_identity_may_be_missing() {
    for name in ["identity", "log/identity"] {
        let (folders, store, model) = Folders::filled(10);
        drop(store);
        let file = folders.config.data.join(name);
        fs::remove_file(&file).unwrap();
        let opened = open(&folders.config).unwrap();
        assert_eq!((opened.condition, &opened.image), (Condition::Witnessed, &model.image), "{name}");
        opened.store.upkeep().scrub(&mut |_| Ok(())).unwrap();
        assert!(file.exists());
    }
}

#[test]
fn refuses_a_folder_in_use() {
    let (folders, _store, _) = Folders::filled(1);
    assert!(matches!(refusal(&folders.config), Error::InUse(path) if path == folders.config.data));
    let other = Folders::new();
    let shared_witness = Config { witness: folders.config.witness.clone(), ..other.config.clone() };
    assert!(matches!(refusal(&shared_witness), Error::InUse(path) if path == folders.config.witness));
}

#[test]
fn refuses_the_data_of_another_and_leaves_it_alone() {
    let (folders, store, _) = Folders::filled(1);
    drop(store);
    let opened_by =
        |cluster, replica| refusal(&Config { owner: Owner { cluster, replica }, ..folders.config.clone() });
    assert!(matches!(opened_by([9; 32], 3), Error::OtherReplica { found: 2, expected: 3 }));
    assert!(matches!(opened_by([8; 32], 2), Error::OtherCluster));
    assert_eq!(open(&folders.config).unwrap().condition, Condition::Witnessed);
}

#[test]
fn refuses_a_newer_format() {
    let newer = quorumwatch_store::FORMAT_VERSION + 1;
    let folders = Folders::new();
    let body = [&b"qw-store"[..], &newer.to_le_bytes(), b"whatever that version keeps here"].concat();
    fs::create_dir(&folders.config.data).unwrap();
    fs::write(folders.config.data.join("identity"), [&body[..], blake3::hash(&body).as_bytes()].concat())
        .unwrap();
    assert!(matches!(refusal(&folders.config), Error::NewerFormat(version) if version == newer));
}

#[test]
fn refuses_a_witness_on_a_disk() {
    let mut folders = Folders::new();
    folders.config.witness = env!("CARGO_MANIFEST_DIR").into();
    assert!(matches!(refusal(&folders.config), Error::WitnessOnDisk(_)));
}

/// A count there is read before its checksum, and must not be believed so far as to ask for hundreds of gigabytes.
#[test]
fn no_flipped_bit_in_a_file_s_footer_aborts_a_start() {
    let (folders, store, model) = Folders::filled(1);
    drop(store);
    let (history, good) = (folders.config.data.join("history"), folders.config.data.with_extension("good"));
    copy_folder(&history, &good);
    let file = files_in(&history.join("tables")).remove(0);
    let whole = fs::read(&file).unwrap();
    let footer = whole.windows(4).rposition(|magic| magic == b"TOC!").unwrap();
    for at in footer..footer + 32 {
        copy_folder(&good, &history);
        let mut bytes = whole.clone();
        bytes[at] ^= 0x80;
        fs::write(&file, bytes).unwrap();
        let opened = open(&folders.config).unwrap();
        assert_eq!((opened.condition, &opened.image), (Condition::Witnessed, &model.image));
        assert_eq!(opened.store.upkeep().status().0.damaged, ["history"]);
    }
}

#[test]
fn a_start_on_several_threads_reads_every_nodes_channels_whether_or_not_it_has_a_promise() {
    let (folders, mut store, mut model) = Folders::filled(10);
    for node in [1, 7, 1 << 63, u64::MAX].map(channel::NodeId) {
        if node.0 != 7 {
            store.append([model.apply(quorum::Change::Promises(node, quorum::Promises::REMOVED))]).unwrap();
        }
        for id in [0, 1 << 62, 1 << 63, u64::MAX].map(channel::ChannelId) {
            store.append([model.apply(traffic::accept(&model.image, node.channel(id)))]).unwrap();
        }
    }
    work(&mut store, &mut model, 50);
    drop(store);
    assert_eq!(open(&folders.config).unwrap().image, model.image);
}
