use std::sync::Arc;

use channel::{ChannelId, Invalid};
use client::{Error, Refusal, Step};
use quorum::{Answer, Body, Request};

use crate::cluster::{Channel, Cluster, settled};

fn with_htlcs(mut step: Step, count: usize) -> Step {
    let htlcs = &mut Arc::make_mut(step.counterparty.as_mut().unwrap()).commitment.htlcs;
    *htlcs = vec![htlcs[0]; count].into();
    step
}

#[tokio::test]
async fn each_bad_update_fails_alone_and_changes_nothing() {
    type Spoil = fn(Channel) -> (ChannelId, Step);
    let cases: [(Spoil, Refusal); 5] = [
        (
            |mut channel| {
                channel.next_step(2);
                (channel.id, Step { counterparty: None, revocation: None, ..channel.next_step(2) })
            },
            Invalid::HolderNumber { got: 3, next: 2 }.into(),
        ),
        (
            |mut channel| {
                let mut step = channel.next_step(2);
                Arc::make_mut(step.holder.as_mut().unwrap()).counterparty_signatures.commitment.0[9] ^= 1;
                (channel.id, step)
            },
            Invalid::BadCommitmentSignature.into(),
        ),
        (
            |mut channel| {
                let mut step = channel.next_step(2);
                step.revocation.as_mut().unwrap().secret.0[9] ^= 1;
                (channel.id, step)
            },
            Invalid::SecretOffPoint.into(),
        ),
        (|mut channel| (ChannelId(7), channel.next_step(2)), Invalid::UnknownChannel.into()),
        (|mut channel| (channel.id, with_htlcs(channel.next_step(2), 967)), Invalid::TooManyHtlcs.into()),
    ];

    let cluster = Cluster::running().await;
    let writer = cluster.writer().await;
    let mut batch = Vec::new();
    for (spoil, expected) in cases {
        let (mut victim, mut neighbour) = (Channel::open(&writer).await, Channel::open(&writer).await);
        victim.update(&writer, 2).await;
        batch.push((spoil(victim.clone()), neighbour.next_step(2), victim, neighbour, expected));
    }
    let sent: Vec<_> = (batch.iter())
        .map(|((id, bad), good, _, neighbour, _)| {
            (writer.update(*id, bad.clone()), writer.update(neighbour.id, good.clone()))
        })
        .collect();

    for ((bad, good), (_, _, mut victim, neighbour, expected)) in sent.into_iter().zip(batch) {
        assert_eq!(bad.await, Err(Error::Refused(expected)));
        neighbour.check(1, &good.await.unwrap());
        let record = settled(|| writer.read(victim.id)).await.unwrap();
        assert_eq!(record.newest().unwrap().holder_number(), Some(1));
        victim.update(&writer, 3).await;
    }
}

#[tokio::test]
async fn a_step_too_large_to_send_is_refused() {
    let cluster = Cluster::running().await;
    let writer = cluster.writer().await;
    let mut channel = Channel::open(&writer).await;
    let refusal = writer.update(channel.id, with_htlcs(channel.clone().next_step(2), 30_000)).await;
    assert!(matches!(refusal, Err(Error::Refused(Refusal::BadRequest(cause))) if cause.contains("limit")));
    channel.update(&writer, 2).await;
}

#[tokio::test]
async fn an_oversized_or_malformed_frame_fails_alone() {
    let cluster = Cluster::running().await;
    let mut node = cluster.raw("node").await;
    node.link.queue(1, &vec![0_u8; wire::MAX_REQUEST_BYTES]).unwrap();
    node.link.flush();
    node.queue(2, Body::Request(Request::Ping));
    node.link.queue(3, &[0xff_u8; 200]).unwrap();
    node.link.queue(4, &()).unwrap();
    node.queue(5, Body::Request(Request::Ping));

    let [oversized, before, garbage, empty, after] = node.answers().await;
    for (answer, expected) in
        [(oversized, "the limit is 1048576"), (garbage, "malformed"), (empty, "malformed")]
    {
        assert!(
            matches!(&answer, Answer::Refused(Refusal::BadRequest(cause)) if cause.contains(expected)),
            "{answer:?}"
        );
    }
    assert!(matches!((before, after), (Answer::Pong { .. }, Answer::Pong { .. })));
}
