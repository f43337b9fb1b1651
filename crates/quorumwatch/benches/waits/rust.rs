//! The Rust client, which is always this build's.

use client::{BackupState, ClientConfig, Writer};

use crate::{
    Bench, channels,
    node::{Call, Rows},
    timed, wait_until,
};

pub fn time(bench: &Bench) {
    let writer = bench.writer();
    Rows::prepare(bench, &writer).time(bench, "rust", |call| match call {
        Call::Update(id, step) => timed(|| writer.update(id, step).wait().unwrap()),
        Call::Read(id) => timed(|| writer.view(id).wait().unwrap()),
        Call::Freeze(id) => timed(|| writer.close(id, 6).wait().unwrap()),
        Call::List => timed(|| bench.assert_whole(bench.runtime.block_on(writer.list_all()).unwrap().len())),
        Call::Status => {
            timed(|| assert!(bench.runtime.block_on(writer.status()).iter().any(Option::is_some)))
        }
    });

    let (id, mut steps) = channels::steps(bench, &writer, 2);
    drop(writer);
    bench.time("rust: takeover until the first update", || {
        let writer = bench.writer();
        writer.update(id, steps.next().unwrap()).wait().unwrap();
        writer
    });
    let await_backup = |config: &ClientConfig| {
        let writer = Writer::connect_blocking(config).unwrap();
        wait_until(|| writer.backup_state() == BackupState::Current);
        writer
    };
    bench.time("rust: backup checked after a start", || await_backup(&bench.node));
    bench.time("rust: backup made on a new host", || {
        let empty = tempfile::tempdir_in(&bench.folder).unwrap();
        (await_backup(&ClientConfig { backup: empty.path().to_owned(), ..bench.node.clone() }), empty)
    });
}
