//! The first start on an earlier release's store, killed at each of its writes.

use std::{collections::BTreeMap, fs, os::unix::process::ExitStatusExt, path::Path};

use quorumwatch_store::{FORMAT_VERSION, open};

use crate::{
    ageing::Aged,
    files::{copy_folder, files_in},
    read_errors::{child_of, preloadable},
    values::{assert_holds, put_in_records, value},
};

/// Where the identity has it.
const VERSION: std::ops::Range<usize> = 8..12;

pub fn give_version(data: &Path, version: u32) {
    let mut body = fs::read(data.join("identity")).unwrap();
    body.truncate(body.len() - blake3::OUT_LEN);
    body[VERSION].copy_from_slice(&version.to_le_bytes());
    fs::write(data.join("identity"), [&body[..], blake3::hash(&body).as_bytes()].concat()).unwrap();
    fs::remove_file(data.join("log/identity")).unwrap();
}

/// The earlier releases look at neither the identity's copy nor its drafts.
fn as_seen_by_earlier_releases(data: &Path) -> BTreeMap<std::path::PathBuf, Vec<u8>> {
    let is_seen = |file: &Path| !file.ends_with("log/identity") && !file.ends_with("identity.new");
    files_in(data)
        .into_iter()
        .filter(|file| is_seen(file))
        .map(|file| (file.clone(), fs::read(file).unwrap()))
        .collect()
}

#[test]
fn an_upgrade_that_is_killed_leaves_a_store_that_is_untouched_or_that_earlier_releases_refuse() {
    let (mut aged, library) = (Aged::of_an_earlier_release(1), preloadable("killed_writes"));
    let values = [value(1, 1, b"first"), value(2, 2, b""), value(3, 3, &[7; 50_000])];
    put_in_records(&aged.folders, &values);
    values.iter().for_each(|value| _ = aged.model.apply(quorum::Change::PutValue(value.clone())));
    let config = &aged.folders.config;
    let (data, before) = (&config.data, config.data.with_extension("before"));
    give_version(data, 2);
    fs::remove_dir_all(&config.witness).unwrap();
    copy_folder(data, &before);
    let untouched = as_seen_by_earlier_releases(data);
    for writes in 0.. {
        let ended = child_of(config, &library).env("KILL_AT", writes.to_string()).output().unwrap().status;
        let is_refused = fs::read(data.join("identity")).unwrap()[VERSION] == FORMAT_VERSION.to_le_bytes();
        assert!(is_refused || as_seen_by_earlier_releases(data) == untouched, "after {writes} writes");

        let opened = open(config).unwrap();
        assert!(opened.image == aged.model.image && opened.damage.is_none(), "after {writes} writes");
        assert_eq!(opened.store.upkeep().status().0.damaged, [""; 0], "after {writes} writes");
        assert!(!data.join("damaged-1").exists(), "after {writes} writes");
        aged.model.assert_history(&opened.store.history());
        assert_holds(&opened.store, &values);
        drop(opened);
        if ended.signal().is_none() {
            return assert!(ended.success() && writes > 20 && files_in(&data.join("values")).len() == 1);
        }
        copy_folder(&before, data);
        fs::remove_dir_all(&config.witness).unwrap();
    }
}
