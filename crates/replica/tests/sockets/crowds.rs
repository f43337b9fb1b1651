//! Callers that take as much of a replica as they can.

use channel::Closing;
use client::{Error, Refusal};
use quorum::{Answer, Body, Request};

use crate::cluster::{Channel, Cluster};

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
