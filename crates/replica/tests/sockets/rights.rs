use channel::ChannelName;
use client::{ConnectError, Refusal, Writer};
use quorum::{Answer, Body, Cursor, Epoch, NodeRequest, PeerRequest, Request, Trust, Vector};

use crate::cluster::Cluster;

#[tokio::test]
async fn a_request_outside_the_certificates_role_is_refused() {
    let mut cluster = Cluster::running().await;
    // The real replica 4 would take its route back.
    cluster.stop(4);
    let keys = || {
        Body::Request(Request::Node(NodeRequest::Keys {
            channel: ChannelName::of_first_node(1),
            first: 0,
            count: 1,
        }))
    };
    let promise = || Body::Request(Request::Node(NodeRequest::Promise(Epoch::default())));
    let changes = || Body::Request(Request::Peer(PeerRequest::Changes(Cursor::default())));
    for (member, forbidden) in [
        ("operator", keys()),
        ("operator", promise()),
        ("operator", changes()),
        ("node", changes()),
        ("node", Body::Request(Request::Claims(ChannelName::MIN))),
        ("node", Body::Answer(Answer::FactsSaved(None))),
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
