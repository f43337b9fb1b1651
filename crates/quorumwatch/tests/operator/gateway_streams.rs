//! The gateway's stream of batches.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use gateway::{
    Proto,
    pb::{self, batch_result::Outcome, gateway_client::GatewayClient},
};
use tokio::{runtime::Runtime, sync::mpsc, time::timeout};
use tonic::{Code, Status, Streaming, transport::Channel};
use wire::Member;

use crate::{
    gateway::{new_channel, verdict},
    support::{Gateway, Site},
};

fn with_gateway(test: impl AsyncFnOnce(Channel)) {
    let site = Site::start();
    let gateway = site.gateway();
    Runtime::new().unwrap().block_on(async {
        let channel = gateway.connect(&site.cluster.bundle(Member::Node)).await;
        Gateway::wait_for_health(channel.clone(), true).await;
        test(channel).await;
    });
}

fn batch(updates: Vec<pb::UpdateRequest>) -> pb::BatchRequest {
    pb::BatchRequest { updates, ..Default::default() }
}

/// Each is refused at once, for want of a step.
fn empty_updates(count: usize) -> pb::BatchRequest {
    batch(vec![pb::UpdateRequest::default(); count])
}

async fn open(channel: &Channel) -> (mpsc::Sender<pb::BatchRequest>, Streaming<pb::BatchResult>) {
    let (sender, mut batches) = mpsc::channel(1);
    let batches = stream::poll_fn(move |context| batches.poll_recv(context));
    (sender, GatewayClient::new(channel.clone()).batches(batches).await.unwrap().into_inner())
}

/// Reads until it has that many results.
async fn read(
    results: &mut Streaming<pb::BatchResult>,
    count: usize,
) -> Result<Vec<pb::BatchResult>, Status> {
    let mut read = Vec::new();
    while read.len() < count {
        let mut first = results.message().await?.unwrap();
        read.append(&mut first.others);
        read.push(first);
    }
    read.sort_by_key(|result| result.index);
    Ok(read)
}

#[test]
fn results_count_on_from_batch_to_batch_and_outlast_the_requests() {
    with_gateway(async |channel| {
        let keys = new_channel(channel.clone()).await.unwrap();
        let points: Vec<_> = Proto::from_proto(keys.points).unwrap();
        let (id, basepoints) =
            (channel::ChannelId(keys.channel), Proto::from_proto(keys.basepoints).unwrap());
        let state = counterparty::Peer::new(1, id, basepoints, true).state();
        let opening =
            pb::UpdateRequest { channel: id.0, step: state.step(points[0]).to_proto(), follows: None };

        let (batches, mut results) = open(&channel).await;
        for each in [empty_updates(2), empty_updates(0), batch(vec![opening])] {
            batches.send(each).await.unwrap();
        }
        drop(batches);
        let all = read(&mut results, 3).await.unwrap();
        assert!(all.iter().map(|result| result.index).eq(0..3));
        assert!(matches!(&all[1].outcome, Some(Outcome::Failure(failure)) if failure.kind == "refused"));
        let Some(Outcome::Saved(saved)) = all[2].outcome.clone() else { panic!("{all:?}") };
        state.verify(&Proto::from_proto(saved.signatures).unwrap()).unwrap();
        assert_eq!(results.message().await.unwrap(), None);
    });
}

#[test]
fn a_batch_past_a_limit_is_called_refused_only_if_none_came_before_it() {
    with_gateway(async |channel| {
        for (earlier, kind) in [(0, "refused"), (1, "unknown")] {
            for count in [257, 40_000] {
                let (batches, mut results) = open(&channel).await;
                batches.send(empty_updates(earlier)).await.unwrap();
                batches.send(empty_updates(count)).await.unwrap();
                let end = read(&mut results, earlier + 1).await.unwrap_err();
                assert_eq!(verdict(&end), (Code::InvalidArgument, Some(kind)));
            }
        }
    });
}

#[test]
fn a_stream_holds_memory_only_for_results_that_are_unread() {
    // Twice what the gateway has room for.
    const BATCHES: usize = 320;
    with_gateway(async |channel| {
        let (batches, mut results) = open(&channel).await;
        for _ in 0..BATCHES {
            batches.send(empty_updates(256)).await.unwrap();
            read(&mut results, 256).await.unwrap();
        }
        // Until the gateway stops reading.
        while let Ok(Ok(())) = timeout(Duration::from_secs(3), batches.send(empty_updates(256))).await {}
        drop(batches);
        let end = results.filter_map(async |result| result.err()).boxed().next().await.unwrap();
        assert_eq!(verdict(&end), (Code::ResourceExhausted, Some("unknown")));
    });
}

#[test]
fn a_caller_that_is_behind_gets_messages_less_often_but_gets_them() {
    with_gateway(async |channel| {
        let (batches, mut results) = open(&channel).await;
        let behind = pb::BatchRequest { group_results: true, messages_read: Some(0), ..empty_updates(1) };
        let started = Instant::now();
        for _ in 0..40 {
            batches.send(behind.clone()).await.unwrap();
            read(&mut results, 1).await.unwrap();
        }
        assert!(started.elapsed() > 20 * Duration::from_millis(20));
    });
}
