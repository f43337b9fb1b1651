use quorum::{Answer, Body, Request};

use crate::cluster::{Cluster, Raw};

async fn ping(caller: &mut Raw) {
    caller.queue(1, Body::Request(Request::Ping));
    assert!(matches!(caller.answers().await, [Answer::Pong { .. }]));
}

#[tokio::test]
async fn a_peer_is_answered_where_it_asks_whatever_became_of_its_other_connections() {
    let mut cluster = Cluster::provision();
    cluster.start(0);
    let mut current = cluster.raw("replica4").await;
    ping(&mut current).await;
    // To the replica, a handshake that the peer gave up and that ends late looks like this.
    let mut abandoned = cluster.raw("replica4").await;
    ping(&mut current).await;
    // And this is a request that the network held back.
    ping(&mut abandoned).await;
    abandoned.link.close();
    ping(&mut current).await;
}
