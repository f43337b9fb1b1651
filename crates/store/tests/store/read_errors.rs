//! Reads of real files that fail, for a moment or for good.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
    sync::LazyLock,
};

use quorum::{Condition, History};
use quorumwatch_store::{Chore, Config, open};
use rustix::io::Errno;

use crate::{
    ageing::Aged,
    bad_blocks::assert_whole_elsewhere,
    files::{Folders, config, files_in},
    model::{Model, mend},
    scrub::{largest_in, len, long_history},
    traffic,
};

const ANYWHERE: i64 = -1;
const BEFORE_A_PARTIAL_WRITE: i64 = -2;
const FOR_EVER: u32 = u32::MAX;

static LIBRARY: LazyLock<PathBuf> = LazyLock::new(|| preloadable("failing_reads"));

/// Builds one of the C files here.
pub fn preloadable(name: &str) -> PathBuf {
    let library = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{name}.so"));
    let source = format!("{}/tests/store/{name}.c", env!("CARGO_MANIFEST_DIR"));
    // Other tests' processes may be loading the library just now.
    let draft = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap().into_temp_path();
    let mut compiler = Command::new("cc");
    assert!(
        compiler.args(["-shared", "-fPIC", &source, "-ldl", "-o"]).arg(&draft).status().unwrap().success()
    );
    draft.persist(&library).unwrap();
    library
}

/// Starts a store as a server does, scrubs it, and does its chores.
#[test]
#[ignore = "the child process of the other tests here"]
fn child() {
    let (Some(data), Some(witness)) = (env::var_os("STORE_DATA"), env::var_os("STORE_WITNESS")) else {
        return;
    };
    let config = config(data.into(), witness.into());
    let mut tries =
        (0..env::var("STORE_TRIES").map_or(100, |tries| tries.parse().unwrap())).map(|_| open(&config));
    let Some(opened) = tries.find(|opened| !opened.as_ref().is_err_and(|error| error.is_passing())) else {
        return println!("\nthe start still waits");
    };
    let opened = opened.unwrap();
    if let Some(file) = env::var_os("STORE_SHIPMENTS") {
        let shipments: Vec<_> = borsh::from_slice(&std::fs::read(file).unwrap()).unwrap();
        return assert!(shipments.chunks(4).all(|batch| opened.store.history().adopt(batch)));
    }
    let upkeep = opened.store.upkeep();
    assert!(upkeep.scrub(&mut |_| Ok(())).err().is_none_or(|error| error.is_passing()));
    println!("\n{:?} with damage in {:?}", opened.condition, upkeep.status().0.damaged);
    Chore::ALL.into_iter().for_each(|chore| upkeep.run(chore).unwrap());
    let (history, ids) = (opened.store.history(), opened.image.channels.values().map(|record| record.id));
    let pages = Vec::from_iter(ids.map(|id| history.page_for_mending(id, (0, 0), usize::MAX)));
    let rows: usize = pages.iter().map(|((rows, _), _)| rows.len()).sum();
    let is_lost = pages.iter().any(|((_, gap), is_unread)| gap.is_some() && !is_unread);
    println!("\nsome rows pass for lost: {is_lost}; rows read: {rows}");
}

pub fn child_of(config: &Config, library: &Path) -> Command {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["read_errors::child", "--exact", "--ignored", "--nocapture"]).env("LD_PRELOAD", library);
    command.env("STORE_DATA", &config.data).env("STORE_WITNESS", &config.witness);
    command
}

fn run_child(config: &Config, part: &str, errno: Errno, offset: i64, (skipped, count): (u32, u32)) -> String {
    let mut command = child_of(config, &LIBRARY);
    command.env("FAILING_READS", format!("{part} {} {offset} {skipped} {count}", errno.raw_os_error()));
    if count == FOR_EVER {
        command.env("STORE_TRIES", "1");
    }
    let output = command.output().unwrap();
    assert!(output.status.success(), "{part}, {skipped}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Returns how many rows of history were missing.
fn assert_keeps_its_records(folders: &Folders, model: &Model) -> usize {
    let mut opened = open(&folders.config).unwrap();
    assert_eq!((opened.condition, &opened.image), (Condition::Witnessed, &model.image));
    assert!(!folders.config.data.join("damaged-1").exists());
    mend(&mut opened.store, model)
}

fn within_data(folders: &Folders, file: &Path) -> String {
    format!("/data/{}", file.strip_prefix(&folders.config.data).unwrap().display())
}

#[test]
fn errors_that_pass_cost_nothing_whichever_read_they_hit() {
    let (folders, store, model) = Folders::filled(12);
    drop(store);
    for part in ["/data/identity", "/data/log/0", "/data/records/", "/data/history/"] {
        // Six in a row outlast the brief patience.
        for (errno, count, step) in [(Errno::IO, 1, 3), (Errno::NOMEM, 4, 11), (Errno::IO, 6, 13)] {
            let is_met = |skipped: &u32| {
                let said = run_child(&folders.config, part, errno, ANYWHERE, (*skipped, count));
                assert_eq!(assert_keeps_its_records(&folders, &model), 0, "{part}, {skipped}");
                said.contains("a read failed")
            };
            assert!((0..60).step_by(step).take_while(is_met).count() > 0, "{part}");
        }
    }
}

#[test]
fn a_bad_sector_hides_its_own_block_of_history_for_as_long_as_it_fails() {
    let (folders, store, model) = long_history();
    drop(store);
    let file = largest_in(&folders.config.data.join("history"));
    let middle = len(&file) as i64 / 2;
    let said =
        run_child(&folders.config, &within_data(&folders, &file), Errno::NODATA, middle, (0, FOR_EVER));
    assert!(said.contains(r#"Witnessed with damage in ["history"]"#), "{said}");
    let (_, rows_read) = said.split_once("lost: false; rows read: ").expect(&said);
    let rows_read: usize = rows_read.lines().next().unwrap().parse().unwrap();
    // A sector can lie across two of the engine's blocks.
    assert!((1..250).contains(&(model.rows.values().map(Vec::len).sum::<usize>() - rows_read)));
    assert_comes_back(&folders, &model);
}

/// With no peer's help.
fn assert_comes_back(folders: &Folders, model: &Model) {
    let store = open(&folders.config).unwrap().store;
    store.upkeep().run(Chore::Salvage).unwrap();
    model.assert_history(&store.history());
    drop(store);
    let store = open(&folders.config).unwrap().store;
    assert_eq!(store.upkeep().status().0.damaged, [""; 0]);
    model.assert_history(&store.history());
    let mut kept = fs::read_dir(folders.config.data.join("history/unread")).into_iter().flatten();
    assert!(kept.next().is_none() && !folders.config.data.join("damaged-1").exists());
}

#[test]
fn archived_rows_come_back_after_read_errors_that_outlast_any_patience() {
    for (channel, offset) in [(0, ANYWHERE), (1, ANYWHERE), (0, 9000), (1, 9000)] {
        let (mut aged, mut store) = Aged::new(1);
        aged.grow(&mut store, 8);
        drop(store);
        let part = within_data(&aged.folders, &aged.file_of(channel));
        let said = run_child(&aged.folders.config, &part, Errno::IO, offset, (0, FOR_EVER));
        assert!(said.contains(r#"damage in ["history"]"#) && said.contains("lost: false"), "{said}");
        assert_comes_back(&aged.folders, &aged.model);
    }
}

#[test]
fn the_rows_of_a_file_whose_index_cannot_be_read_come_back() {
    let (folders, store, model) = long_history();
    drop(store);
    let file = largest_in(&folders.config.data.join("history"));
    run_child(
        &folders.config,
        &within_data(&folders, &file),
        Errno::IO,
        len(&file) as i64 - 1,
        (0, FOR_EVER),
    );
    assert!(!file.exists());
    assert_eq!(assert_keeps_its_records(&folders, &model), 0);
}

#[test]
fn a_start_waits_for_a_file_of_which_nothing_can_be_read() {
    let parts =
        ["history/current", "history/tables/", "history/channels/catalog", "records/v", "records/tables/"];
    std::thread::scope(|scope| {
        for part in parts {
            scope.spawn(move || {
                let (mut aged, mut store) = Aged::new(1);
                aged.grow(&mut store, 8);
                drop(store);
                let said = run_child(
                    &aged.folders.config,
                    &format!("/data/{part}"),
                    Errno::IO,
                    ANYWHERE,
                    (0, FOR_EVER),
                );
                assert!(said.contains("the start still waits"), "{part}: {said}");
                assert_comes_back(&aged.folders, &aged.model);
            });
        }
    });
}

#[test]
fn the_scrub_knows_each_error_that_a_bad_sector_gives() {
    for errno in
        [Errno::IO, Errno::NODATA, Errno::REMOTEIO, Errno::ILSEQ, Errno::BADMSG, Errno::UCLEAN, Errno::BADE]
    {
        let (folders, store, _) = Folders::filled(1);
        drop(store);
        // Only the start reads it, to verify it, before the sector goes bad.
        let said = run_child(&folders.config, "/data/history/tables/", errno, 0, (2, FOR_EVER / 2));
        assert!(said.contains(r#"damage in ["history"]"#), "{errno}: {said}");
    }
}

/// A stopped store, and the largest file of its records.
fn many_records() -> (Folders, Model, PathBuf) {
    let (mut folders, mut model) = (Folders::new(), Model::default());
    folders.config.sizes.segment_bytes = 1 << 20;
    let mut store = open(&folders.config).unwrap().store;
    store.append([model.apply(traffic::meta(1, true))]).unwrap();
    for channels in [0..1000, 1..4, 990..993] {
        store.append(channels.flat_map(|id| model.update(id)).collect::<Vec<_>>()).unwrap();
        store.flush().unwrap();
        store.upkeep().run(Chore::Checkpoint).unwrap();
    }
    drop(store);
    let file = largest_in(&folders.config.data.join("records"));
    (folders, model, file)
}

/// The rest of the file can be read meanwhile, as around a bad sector.
#[test]
fn a_block_of_the_records_that_fails_for_a_moment_costs_nothing() {
    let (folders, model, file) = many_records();
    let (part, middle) = (within_data(&folders, &file), len(&file) as i64 / 2);
    for count in 4..8 {
        let said = run_child(&folders.config, &part, Errno::IO, middle, (0, count));
        assert!(said.contains("a read failed") && said.contains("Witnessed with damage in []"), "{said}");
        assert_eq!(assert_keeps_its_records(&folders, &model), 0);
    }
}

#[test]
fn a_bad_sector_costs_the_records_their_own_block_and_the_store_its_trust() {
    let (folders, model, file) = many_records();
    let middle = len(&file) as i64 / 2;
    let said = run_child(&folders.config, &within_data(&folders, &file), Errno::IO, middle, (0, FOR_EVER));
    assert!(said.contains("Unproven with damage in []"), "{said}");

    let opened = open(&folders.config).unwrap();
    assert_whole_elsewhere(&opened.image, &model.image);
    assert!(opened.image.meta.blank && !folders.config.data.join("damaged-1").exists());
    assert!(opened.image.channels.values().all(|kept| *kept == model.image.channels[&kept.id]));
    assert!((800..1000).contains(&opened.image.channels.len()), "{}", opened.image.channels.len());
    model.assert_history(&opened.store.history());
}

#[test]
fn a_start_waits_for_records_whose_index_cannot_be_read_until_they_read_or_are_deleted() {
    let (folders, model, file) = many_records();
    // The engine never reads the last eight bytes.
    let (part, trailer) = (within_data(&folders, &file), len(&file) as i64 - 9);
    let said = run_child(&folders.config, &part, Errno::IO, trailer, (0, FOR_EVER));
    assert!(said.contains("the start still waits"), "{said}");
    assert_eq!(assert_keeps_its_records(&folders, &model), 0);

    let (folders, _, file) = many_records();
    fs::remove_file(file).unwrap();
    assert_eq!(open(&folders.config).unwrap().condition, Condition::Blank);
}

#[test]
fn a_bad_sector_in_the_identity_or_a_spare_segment_costs_nothing() {
    let (folders, store, model) = Folders::filled(1);
    drop(store);
    assert!(files_in(&folders.config.data).iter().any(|file| file.ends_with("log/000002")));
    for (part, offset) in [("/data/identity", 0), ("/data/log/000002", 0), ("/data/log/000002", 5000)] {
        assert!(run_child(&folders.config, part, Errno::IO, offset, (0, FOR_EVER)).contains("a read failed"));
        assert_eq!(assert_keeps_its_records(&folders, &model), 0);
    }
}

#[test]
fn the_log_writes_whole_blocks_over_bad_sectors() {
    let (folders, store, model) = Folders::filled(3);
    drop(store);
    let said = run_child(&folders.config, "/data/log/0", Errno::IO, BEFORE_A_PARTIAL_WRITE, (0, FOR_EVER));
    assert!(said.contains("a read failed") && said.contains("Witnessed with damage in []"), "{said}");
    assert_eq!(assert_keeps_its_records(&folders, &model), 0);
}
