use channel::{ChannelName, NodeId};
use client::{ConnectError, Refusal, Writer};
use quorum::{Answer, Body, CloseKind, Cursor, Decision, Epoch, Request, Trust, Vector};

use crate::cluster::Cluster;

#[tokio::test]
async fn a_request_outside_the_certificates_role_is_refused() {
    let mut cluster = Cluster::running().await;
    // The real replica 4 would take its route back.
    cluster.stop(4);
    let keys = || Body::Request(Request::Keys { channel: ChannelName::of_first_node(1), first: 0, count: 1 });
    let promise = || Body::Request(Request::Promise(Epoch::default()));
    let changes = || Body::Request(Request::Changes(Cursor::default()));
    for (member, forbidden) in [
        ("operator", keys()),
        ("operator", promise()),
        ("operator", changes()),
        ("node", changes()),
        ("node", Body::Request(Request::Claims(ChannelName::MIN))),
        ("node", Body::Answer(Answer::FactsSaved(None, None))),
        ("replica4", promise()),
    ] {
        let mut caller = cluster.raw(member).await;
        caller.queue(1, forbidden);
        caller.queue(2, Body::Request(Request::Status));
        let answers = caller.answers().await;
        assert!(
            matches!(answers, [Answer::Refused(Refusal::Forbidden), Answer::Status(_)]),
            "{member}: {answers:?}"
        );
    }
    let refusal = Writer::connect(&cluster.client_config("operator")).await.err().unwrap();
    assert!(matches!(refusal, ConnectError::NotNode(_)));
}

#[tokio::test]
async fn another_clusters_node_is_told_why_it_cannot_connect() {
    let (cluster, other) = (Cluster::running().await, Cluster::provision());
    let mut stranger = other.client_config("node");
    stranger.cluster = cluster.client_config("node").cluster;
    let refusal = Writer::connect(&stranger).await.err().unwrap().to_string();
    assert_eq!(refusal.matches("invalid peer certificate").count(), 5, "{refusal}");
}

#[tokio::test]
async fn an_operator_cannot_make_a_replica_doubt_itself() {
    let cluster = Cluster::running().await;
    let mut operator = cluster.raw("operator").await;
    let highest = vec![0xff; borsh::object_length(&Vector::default()).unwrap()];
    let highest: Vector = borsh::from_slice(&highest).unwrap();
    let head = quorum::Head { vector: highest, ..Default::default() };
    operator.link.queue(1, &(head, Body::Request(Request::Status))).unwrap();
    let [Answer::Status(status)] = operator.answers().await else { panic!("no status") };
    assert_eq!(status.trust, Trust::Trusted);
}

#[tokio::test]
async fn a_reader_changes_nothing() {
    let cluster = Cluster::running().await;
    wire::add_operator(&cluster.bundle(""), "reader".parse().unwrap(), true).unwrap();
    let mut reader = cluster.raw("reader").await;
    let (channel, kind) = (ChannelName::of_first_node(1), CloseKind::Ordered);
    reader.queue(1, Body::Request(Request::Close { channel, within_blocks: 6, kind }));
    reader.queue(2, Body::Request(Request::Decide(Decision::Exclude(4))));
    reader.queue(3, Body::Request(Request::Status));
    let answers = reader.answers().await;
    let is_forbidden = |answer: &Answer| matches!(answer, Answer::Refused(Refusal::Forbidden));
    assert_eq!(answers.each_ref().map(is_forbidden), [true, true, false]);
}

/// It may have missed a revocation, and would pass the removal on once its links are back.
#[tokio::test]
async fn a_replica_with_one_peer_takes_no_order_for_the_cluster() {
    let mut cluster = Cluster::running().await;
    (0..5).for_each(|index| cluster.stop(index));
    [0, 1].into_iter().for_each(|index| cluster.start(index));
    let mut operator = cluster.raw("operator").await;
    operator.queue(1, Body::Request(Request::Decide(Decision::RemoveNode(NodeId::named("second")))));
    let answers = operator.answers().await;
    assert!(matches!(answers, [Answer::Refused(Refusal::NoMajority)]), "{answers:?}");
}
