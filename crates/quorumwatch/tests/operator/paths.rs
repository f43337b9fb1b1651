//! A command that cannot write says where.

use std::fs;

use crate::support::*;

#[test]
fn a_backup_names_the_folder_that_is_missing() {
    let site = Site::start();
    site.run("backup save unmounted/backup").fails_with("the folder unmounted does not exist");
    assert!(!site.folder.path().join("unmounted").exists());
}

#[test]
fn a_command_that_cannot_write_names_the_path() {
    let folder = tempfile::tempdir().unwrap();
    let run = |line: &str| run_in(folder.path(), line.split(' '));
    let layout = run("pool init --sample-layout").output().replace("YOUR ADDRESS", crate::init::ADDRESS);
    fs::write(folder.path().join("layout.toml"), layout).unwrap();
    fs::write(folder.path().join("file"), "").unwrap();
    for taken in ["one/demo.scenario", "two/demo.jsonl"] {
        fs::create_dir_all(folder.path().join(taken)).unwrap();
    }
    let unnamed = [
        ("chain --listen 127.0.0.1:0 --record missing/record", "missing/record"),
        ("pool init --layout layout.toml file/below/pool", "file/below"),
        ("demo --out one", "one/demo.scenario"),
        ("demo --out two", "two/demo.jsonl"),
    ]
    .into_iter()
    .map(|(line, path)| (run(line), path))
    .filter(|(ran, path)| ran.succeeded || !ran.stderr.contains(path));
    let unnamed = Vec::from_iter(unnamed);
    assert!(unnamed.is_empty(), "{unnamed:#?}");
}
