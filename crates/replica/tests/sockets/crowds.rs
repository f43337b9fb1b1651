//! Callers that take as much of a replica as they can.

use channel::Closing;
use client::{Backup, BackupState, Error, Refusal, Writer};
use quorum::{Answer, Body, Request};

use crate::cluster::{Channel, Cluster, until};

#[tokio::test]
async fn a_burst_of_lists_gets_one_page_and_refusals() {
    let cluster = Cluster::running().await;
    let mut operator = cluster.raw("operator").await;
    for id in 1..=64 {
        operator.queue(id, Body::Request(Request::List { from: channel::ChannelName::MIN, limit: u32::MAX }));
    }
    let answers = operator.answers::<64>().await;
    let count = |is: fn(&Answer) -> bool| answers.iter().filter(|answer| is(answer)).count();
    assert_eq!(count(|answer| matches!(answer, Answer::List(_))), 1);
    assert_eq!(count(|answer| matches!(answer, Answer::Refused(Refusal::Overloaded))), 63);
}

#[tokio::test]
async fn a_close_with_a_huge_script_is_refused() {
    let cluster = Cluster::running().await;
    let writer = cluster.writer().await;
    let mut channel = Channel::open(&writer).await;
    let usual = channel.peer.state().closing(&cluster.config(0).cluster.sweep_script());
    let closing = Closing { counterparty_script: vec![0; 500_000], ..usual };
    let refusal = writer.close_cooperatively(channel.id, closing, 6).await;
    assert!(
        matches!(refusal, Err(Error::Refused(Refusal::BadRequest(cause))) if cause.contains("128 bytes"))
    );
    channel.update(&writer, 1).await;
}

#[tokio::test]
async fn many_writers_of_one_process_share_their_threads_and_each_keeps_its_backup() {
    let (cluster, cores) = (Cluster::running().await, std::thread::available_parallelism().unwrap().get());
    let mut nodes = Vec::new();
    for name in (0..cores + 16).map(|number| format!("router{number}")) {
        wire::add_node(&cluster.bundle(""), name.parse().unwrap()).unwrap();
        let config = cluster.client_config(&name);
        let writer = Writer::connect(&config).await.unwrap();
        nodes.push((Channel::open(&writer).await, writer, config));
    }
    let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
    let names = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("comm")).ok());
    assert!(names.filter(|name| name.starts_with("quorum-")).count() <= 3 * cores + 32);
    for (mut channel, writer, config) in nodes {
        channel.update(&writer, 0).await;
        until(async || (writer.backup_state() == BackupState::Current).then_some(())).await;
        let file = std::fs::read_dir(config.backup).unwrap().next().unwrap().unwrap();
        assert!(Backup::load(&file.path()).unwrap().channels.into_keys().eq([channel.id]));
    }
}
