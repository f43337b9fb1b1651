//! A store in a process of its own, which is paused, killed or robbed of its files.

use std::{
    env, fs,
    io::{BufRead, BufReader, Lines},
    process::{Child, ChildStdout, Command, Stdio},
    sync::mpsc,
};

use channel::ChannelName;
use quorum::{Condition, History, Image};
use quorumwatch_store::{Config, Flusher, open};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

use crate::{
    files::{Folders, config, copy_folder},
    model::Model,
    traffic,
};

const CHANNELS: u64 = 20;

fn updates_in(image: &Image) -> u64 {
    image.channels.values().map(|record| record.saved_count()).sum()
}

/// Saves updates until it is stopped, and prints how many are flushed. It reads history as it goes.
#[test]
#[ignore = "the child process of the other tests here"]
fn child() {
    let (Some(data), Some(witness)) = (env::var_os("STORE_DATA"), env::var_os("STORE_WITNESS")) else {
        return;
    };
    let opened = open(&config(data.into(), witness.into())).unwrap();
    let (history, (sender, flushed)) = (opened.store.history(), mpsc::channel());
    let flusher =
        Flusher::start(opened.store, move |freed| freed.for_each(|()| sender.send(()).unwrap()), |_| {});
    let mut model = Model { image: opened.image, ..Model::default() };
    flusher.submit(vec![model.apply(traffic::meta(1, true))], [()]);
    flushed.recv().unwrap();
    for n in updates_in(&model.image).. {
        flusher.submit(model.update(n % CHANNELS), [()]);
        flushed.recv().unwrap();
        let rows = history.rows_from(ChannelName::of_first_node(n % CHANNELS), (0, 0), usize::MAX);
        assert_eq!(rows.len() as u64, n / CHANNELS + 1);
        println!("\nflushed {}", n + 1);
    }
}

struct Running {
    process: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Running {
    fn start(config: &Config) -> Self {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["processes::child", "--exact", "--ignored", "--nocapture"]).stdout(Stdio::piped());
        let mut process =
            command.env("STORE_DATA", &config.data).env("STORE_WITNESS", &config.witness).spawn().unwrap();
        Self { lines: BufReader::new(process.stdout.take().unwrap()).lines(), process }
    }

    /// The counts that it prints, until it ends.
    fn counts(&mut self) -> impl Iterator<Item = u64> {
        self.lines.by_ref().filter_map(|line| line.unwrap().strip_prefix("flushed ")?.parse().ok())
    }

    fn exit_code(mut self) -> Option<i32> {
        assert!(self.counts().nth(20_000).is_none(), "it went on as if nothing had happened");
        self.process.wait().unwrap().code()
    }

    fn while_paused(&self, work: impl FnOnce()) {
        let pid = Pid::from_child(&self.process);
        kill_process(pid, Signal::STOP).unwrap();
        waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
        work();
        kill_process(pid, Signal::CONT).unwrap();
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

fn assert_holds(config: &Config, condition: Condition, flushed: u64) {
    let opened = open(config).unwrap();
    assert_eq!((opened.condition, opened.damage), (condition, None));
    assert!(updates_in(&opened.image) >= flushed);
    let mut model = Model::default();
    (0..updates_in(&opened.image)).for_each(|n| drop(model.update(n % CHANNELS)));
    assert_eq!(opened.image.channels, model.image.channels);
    model.assert_history(&opened.store.history());
}

#[test]
fn a_killed_process_comes_back_witnessed_with_all_that_it_flushed() {
    let folders = Folders::new();
    for round in 0..25 {
        let mut running = Running::start(&folders.config);
        let seen = running.counts().nth(round * 3).unwrap();
        running.process.kill().unwrap();
        let flushed = running.counts().last().unwrap_or(seen);
        drop(running);
        assert_holds(&folders.config, Condition::Witnessed, flushed);
    }
}

#[test]
fn a_copy_of_a_paused_process_s_files_opens() {
    let (folders, copy) = (Folders::new(), Folders::new());
    let mut running = Running::start(&folders.config);
    for round in 0..25 {
        let flushed = running.counts().nth(round * 3).unwrap();
        running.while_paused(|| copy_folder(&folders.config.data, &copy.config.data));
        assert_holds(&copy.config, Condition::Unwitnessed, flushed);
    }
}

#[test]
fn a_log_that_cannot_be_written_ends_the_process() {
    let folders = Folders::new();
    let mut running = Running::start(&folders.config);
    running.counts().nth(10).unwrap();
    running.while_paused(|| fs::remove_dir_all(folders.config.data.join("log")).unwrap());
    assert_eq!(running.exit_code(), Some(1));
}
