use client::{Error, Event, Fact, Operator, Refusal, Step, Writer};

use crate::cluster::{Channel, Cluster, settled, until};

#[tokio::test]
async fn an_update_returns_the_previous_secret_and_valid_signatures() {
    let cluster = Cluster::running().await;
    let writer = cluster.writer().await;
    let mut channel = Channel::open(&writer).await;
    for htlcs in [2, 966, 0, 1] {
        let revocation = Fact::Revocation(channel.peer.state().revocation());
        channel.update(&writer, htlcs).await;
        settled(|| writer.save_facts(channel.id, vec![revocation])).await.unwrap();
    }
    let record = settled(|| writer.read(channel.id)).await.unwrap();
    assert_eq!(record.newest().unwrap().holder_number(), Some(4));
}

#[tokio::test]
async fn steps_are_saved_in_call_order_even_if_nobody_awaits_them() {
    let cluster = Cluster::running().await;
    let writer = cluster.writer().await;
    let mut channel = Channel::open(&writer).await;
    let steps: Vec<_> = (0..10).map(|_| channel.next_step(2)).collect();
    let last = steps.into_iter().map(|step| writer.update(channel.id, step)).reduce(|_dropped, next| next);
    channel.check(10, &last.unwrap().await.unwrap());
}

#[test]
fn the_client_works_with_no_runtime() {
    let cluster = tokio::runtime::Runtime::new().unwrap().block_on(Cluster::running());
    let writer = Writer::connect_blocking(&cluster.client_config("node")).unwrap();
    let keys = writer.new_channel().wait().unwrap();
    let mut points = writer.points(keys.id, 0, 2);
    let taken = std::iter::repeat_with(|| points.try_take()).flatten().next();
    assert_eq!(taken, Some(Ok(keys.points.to_vec())));
    assert_eq!(points.try_take(), None);

    writer.shutdown();
    assert_eq!(writer.events().wait(), None);
    assert_eq!(writer.new_channel().wait(), Err(Error::Stopped));
}

#[tokio::test]
async fn a_new_writer_fences_the_old_and_can_repeat_its_last_step() {
    let cluster = Cluster::running().await;
    let old = cluster.writer().await;
    let mut channel = Channel::open(&old).await;
    let step = channel.next_step(2);
    let first = settled(|| old.update(channel.id, step.clone())).await.unwrap();

    let new = cluster.writer().await;
    let again = settled(|| new.update(channel.id, step.clone())).await.unwrap();
    assert_eq!((again.seq, again.secret, again.signatures), (first.seq, first.secret, first.signatures));
    let rival = channel.clone().next_step(3);
    assert_eq!(settled(|| old.update(channel.id, rival.clone())).await, Err(Error::Fenced));
    channel.update(&new, 1).await;
}

#[tokio::test]
async fn a_new_writer_with_a_backlog_still_checks_each_secret_against_its_point() {
    let cluster = Cluster::running().await;
    let mut channel = Channel::open(&cluster.writer().await).await;
    channel.update(&cluster.writer().await, 1).await;

    let (new, step) = (cluster.writer().await, channel.clone().next_step(0));
    let _unopened: Vec<_> = (0..3000).map(|id| new.update(client::ChannelId(id), step.clone())).collect();
    for _ in 0..3 {
        let saved = channel.update(&new, 1).await;
        assert_eq!(saved.secret_point, Some(channel.points[channel.peer.number() as usize - 1]));
    }
}

#[tokio::test]
async fn a_node_restored_from_an_old_backup_gets_no_secret_and_no_signature() {
    let cluster = Cluster::running().await;
    let writer = cluster.writer().await;
    let mut channel = Channel::open(&writer).await;
    let mut backup = channel.clone();
    for _ in 0..3 {
        channel.update(&writer, 2).await;
    }

    let restored = cluster.writer().await;
    let old = backup.next_step(0);
    for step in [Step { holder: None, ..old.clone() }, Step { counterparty: None, ..old.clone() }, old] {
        let result = settled(|| restored.update(channel.id, step.clone())).await;
        assert!(matches!(result, Err(Error::Refused(Refusal::Invalid(_)))), "{result:?}");
    }
    let closing = backup.peer.state().closing(&cluster.config(0).cluster.sweep_script());
    let result = settled(|| restored.close_cooperatively(channel.id, closing.clone(), 6)).await;
    assert!(
        matches!(&result, Err(Error::Refused(Refusal::BadClosing(client::SignError::PendingHtlcs)))),
        "{result:?}"
    );
    channel.update(&restored, 1).await;
}

#[tokio::test]
async fn two_replicas_may_stop_and_a_third_stops_the_secrets_until_it_is_back() {
    let mut cluster = Cluster::running().await;
    let writer = cluster.writer().await;
    let mut channel = Channel::open(&writer).await;
    cluster.stop(0);
    cluster.stop(1);
    channel.update(&writer, 2).await;

    cluster.stop(2);
    let step = channel.next_step(3);
    let failure = writer.update(channel.id, step.clone()).await.unwrap_err();
    assert!(matches!(failure, Error::Unknown | Error::Refused(Refusal::NoMajority)), "{failure}");
    let operator = Operator::connect(&cluster.client_config("operator")).await.unwrap();
    assert_eq!(operator.status().await.map(|status| status.is_some()), [false, false, false, true, true]);
    assert!(operator.link_errors()[2].as_ref().unwrap().contains("refused"));

    cluster.start(2);
    channel.check(2, &settled(|| writer.update(channel.id, step.clone())).await.unwrap());

    // Every majority now needs the two that missed those updates.
    cluster.start(0);
    cluster.start(1);
    cluster.stop(3);
    cluster.stop(4);
    channel.update(&writer, 0).await;
}

#[tokio::test]
async fn a_close_freezes_the_newest_state_and_tells_the_node() {
    let cluster = Cluster::running().await;
    let writer = cluster.writer().await;
    let mut events = writer.events();
    let mut channel = Channel::open(&writer).await;
    channel.update(&writer, 2).await;

    let operator = Operator::connect(&cluster.client_config("operator")).await.unwrap();
    assert_eq!(settled(|| operator.close(channel.id, 6)).await.unwrap().holder_number, Some(1));
    let step = channel.next_step(1);
    assert_eq!(settled(|| writer.update(channel.id, step.clone())).await, Err(Error::Closing));
    let frozen = Event::Frozen { channel: channel.id, holder_number: Some(1) };
    until(async || events.recv().await.filter(|event| *event == frozen)).await;

    // A node whose stream has broken opens another, and must miss nothing.
    drop(events);
    let mut events = writer.events();
    until(async || events.recv().await.filter(|event| *event == frozen)).await;
}
