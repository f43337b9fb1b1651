//! Reading a node's values from stopped stores.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use client::ValueId;
use trace::Op;
use walkdir::WalkDir;
use wire::Member;

use crate::support::*;

/// Any write, rename or change of mode moves an inode's ctime.
fn stamps(folder: &Path) -> BTreeMap<PathBuf, (i64, i64)> {
    let stamp = |entry: walkdir::DirEntry| {
        let found = entry.metadata().unwrap();
        (entry.into_path(), (found.ctime(), found.ctime_nsec()))
    };
    WalkDir::new(folder).into_iter().map(|entry| stamp(entry.unwrap())).collect()
}

#[test]
fn the_newest_values_are_exported_and_no_store_changes() {
    let site = Site::start();
    let writer = site.writer();
    let put = |id, bytes: &[u8]| decided(|| writer.put_value(ValueId(id), bytes.into()).wait()).unwrap();
    let stop = |replica| site.cluster.apply(&Op::Kill { replica }).unwrap();
    (1..=3).for_each(|id| put(id, b"old"));
    wait_until("replica 0 to have them", || writer.status_of(0).wait().is_ok_and(|it| it.value_bytes >= 9));
    site.run("export-values out --store cluster/replica0/data").fails_with("in use");
    [0, 4].into_iter().for_each(stop);
    put(2, b"new");
    put(3, b"");
    (1..=3).for_each(stop);

    let stores = || [0, 1].map(|replica| stamps(&site.cluster.bundle(Member::Replica(replica)).join("data")));
    let before = stores();
    let exported = |name: &str, replicas: &[u8]| {
        let stores = replicas.iter().map(|replica| format!(" --store cluster/replica{replica}/data"));
        site.run(&format!("export-values {name}{}", String::from_iter(stores))).output();
        let files = fs::read_dir(site.folder.path().join(name)).unwrap().map(Result::unwrap);
        let show = |file: fs::DirEntry| {
            format!("{}={}", file.file_name().display(), fs::read_to_string(file.path()).unwrap())
        };
        let mut all = Vec::from_iter(files.map(show));
        all.sort();
        all
    };
    assert_eq!(exported("alone", &[0]), ["1=old", "2=old", "3=old"]);
    assert_eq!(exported("up", &[0, 1, 2, 3]), ["1=old", "2=new"]);
    assert_eq!(exported("down", &[3, 2, 1, 0]), ["1=old", "2=new"]);
    site.run("export-values up --store cluster/replica1/data").fails_with("exists");
    site.run("export-values out --store cluster/replica1/data --node paris")
        .fails_with("no value of that node");
    site.run("export-values out --store cluster/replica1").fails_with("find a store");
    assert_eq!(stores(), before);
    let mut left = fs::read_dir(site.folder.path()).unwrap().map(|entry| entry.unwrap().file_name());
    assert!(!left.any(|name| name.to_string_lossy().starts_with("out")));
}

#[test]
fn so_are_those_that_a_checkpoint_has_moved_to_files() {
    let site = Site::start();
    let (writer, data) = (site.writer(), site.cluster.bundle(Member::Replica(0)).join("data"));
    let put = |id, bytes: &[u8]| decided(|| writer.put_value(ValueId(id), bytes.into()).wait()).unwrap();
    put(1, b"early");
    wait_until("a checkpoint", || {
        (0..16).for_each(|_| put(2, &[7; client::MAX_VALUE_BYTES]));
        let mut files = fs::read_dir(data.join("values")).into_iter().flatten().flatten();
        // The second is written only once the first is recorded.
        files.any(|file| file.file_name().to_string_lossy().as_ref() > "values-000000001")
    });
    (0..5).for_each(|replica| site.cluster.apply(&Op::Kill { replica }).unwrap());
    let before = stamps(&data);
    site.run("export-values out --store cluster/replica0/data").output();
    assert_eq!(fs::read(site.folder.path().join("out/1")).unwrap(), b"early");
    assert_eq!(stamps(&data), before);
}
