//! What the gateway tells a node is true and complete, across restarts and takeovers.

use std::{fs, process::Command};

use channel::{ChannelId, Point, Preimage, Step};
use counterparty::Peer;
use gateway::{CAUSE_TRAILER, Proto, pb, pb::gateway_client::GatewayClient};
use tokio::runtime::Runtime;
use tonic::{Code, Status, transport::Channel};
use trace::Op;
use wire::{Member, ReplicaConfig};

use crate::{
    gateway::{new_channel, verdict},
    support::{Gateway, Site, open, run_in, wait_until},
};

fn cause(status: &Status) -> Option<pb::Cause> {
    pb::Cause::from_str_name(status.metadata().get(CAUSE_TRAILER)?.to_str().unwrap())
}

#[test]
fn a_request_that_was_overtaken_replaces_no_commitment() {
    let site = Site::start();
    let (gateway, node) = (site.gateway(), site.cluster.bundle(Member::Node));
    Runtime::new().unwrap().block_on(async {
        let connect = async || {
            let channel = gateway.connect(&node).await;
            Gateway::wait_for_health(channel.clone(), true).await;
            channel
        };
        let (standby, dead) = (connect().await, connect().await);
        let keys = new_channel(dead.clone()).await.unwrap();
        let points: Vec<Point> = Proto::from_proto(keys.points).unwrap();
        let mut peer =
            Peer::new(1, ChannelId(keys.channel), Proto::from_proto(keys.basepoints).unwrap(), true);
        let update = async |over: &Channel, step: &Step, follows| {
            let request = pb::UpdateRequest {
                channel: keys.channel,
                step: step.to_proto(),
                follows,
                ..Default::default()
            };
            GatewayClient::new(over.clone()).save(request).await.map(|_| ()).map_err(|status| status.code())
        };
        let read = async |over: &Channel| {
            let request = pb::ReadRequest { channel: keys.channel };
            let shown = GatewayClient::new(over.clone()).read(request).await.unwrap().into_inner();
            pb::Channel { ticket: 0, ..shown }
        };
        update(&dead, &peer.state().step(points[0]), None).await.unwrap();
        let [late, anew] =
            [peer.clone().advance(1, 5_000).step(points[1]), peer.advance(2, 5_000).step(points[1])];

        // The late request lands between the standby's read and its step, and then again after it.
        let before = read(&standby).await.seq;
        update(&dead, &late, None).await.unwrap();
        assert_eq!(update(&standby, &anew, Some(before)).await, Err(Code::InvalidArgument));
        update(&standby, &anew, Some(read(&standby).await.seq)).await.unwrap();
        let saved = read(&standby).await;
        let halves = [Step { holder: None, ..late.clone() }, Step { counterparty: None, ..late.clone() }];
        let restarted = connect().await;
        // A late read may come before it, and a proxy may bring it over any connection.
        read(&dead).await;
        for step in halves.iter().chain([&late]) {
            for over in [&dead, &standby, &restarted] {
                assert_eq!(update(over, step, None).await, Err(Code::InvalidArgument));
            }
        }
        assert_eq!(update(&restarted, &late, Some(0)).await, Err(Code::InvalidArgument));
        assert_eq!(read(&standby).await, saved);

        // A node that has lost its state may still have the commitment signed anew.
        update(&restarted, &late, Some(saved.seq)).await.unwrap();
    });
}

#[test]
fn a_gateway_that_was_replaced_says_so_and_takes_over_again_only_when_allowed() {
    let site = Site::start();
    let node = site.cluster.bundle(Member::Node);
    let runtime = Runtime::new().unwrap();
    let serving = |gateway: Gateway| {
        let channel = runtime.block_on(gateway.connect(&node));
        runtime.block_on(Gateway::wait_for_health(channel.clone(), true));
        (gateway, GatewayClient::new(channel))
    };
    drop(serving(site.gateway()));
    let (gateway, mut client) = serving(site.gateway());
    let mut events = runtime.block_on(client.events(pb::EventsRequest {})).unwrap().into_inner();
    let standby = client::Writer::connect_blocking(&client::ClientConfig::load(&node).unwrap()).unwrap();
    let fenced = (Code::Aborted, Some("fenced"));
    let end = runtime.block_on(async {
        loop {
            if let Err(end) = events.message().await {
                return end;
            }
        }
    });
    assert_eq!(verdict(&end), fenced);
    assert_eq!(verdict(&runtime.block_on(client.get_status(pb::GetStatusRequest {})).unwrap_err()), fenced);
    let without_ticket = pb::UpdateRequest { step: Some(pb::Step::default()), ..Default::default() };
    assert_eq!(verdict(&runtime.block_on(client.update(without_ticket)).unwrap_err()), fenced);
    drop(gateway);

    let restarted = site.gateway();
    runtime.block_on(async {
        let channel = restarted.connect(&node).await;
        while verdict(&new_channel(channel.clone()).await.unwrap_err()) != fenced {}
    });
    standby.confirm().wait().unwrap();

    run_in(&node, ["gateway", "--dir", ".", "--allow-takeover"]).output();
    let _gateway = serving(site.gateway());
    assert_eq!(standby.confirm().wait(), Err(client::Error::Fenced));
}

#[test]
fn a_trimmed_htlcs_preimage_holds_up_no_fact_and_preimages_outlast_a_restart() {
    let site = Site::start();
    let peer = open(&site.writer(), 1, 2);
    let (state, trimmed) = (peer.state(), Preimage([7; 32]));
    let (channel, known) = (peer.id().0, state.preimages().next().unwrap());
    let gateway = site.gateway();
    Runtime::new().unwrap().block_on(async {
        let link = gateway.connect(&site.cluster.bundle(Member::Node)).await;
        Gateway::wait_for_health(link.clone(), true).await;
        let save = async |preimages: Vec<Preimage>, revocations| {
            let facts = pb::SaveFactsRequest { channel, preimages: preimages.to_proto(), revocations };
            GatewayClient::new(link.clone()).save_facts(facts).await
        };
        let refusal = save(vec![trimmed], vec![]).await.unwrap_err();
        assert_eq!(cause(&refusal), Some(pb::Cause::UnknownPaymentHash));
        let saved = save(vec![trimmed, known], vec![state.revocation_of(0).to_proto()]).await.unwrap();
        assert_eq!(saved.get_ref().unknown_payment_hashes, [trimmed.hash().0]);
        assert!(site.cluster.observer().read(peer.id()).await.unwrap().revocation(0).is_some());
    });

    (0..5).for_each(|replica| site.cluster.apply(&Op::Kill { replica }).unwrap());
    (0..5).for_each(|replica| site.cluster.apply(&Op::Start { replica }).unwrap());
    drop(gateway);
    let gateway = site.gateway();
    Runtime::new().unwrap().block_on(async {
        let link = gateway.connect(&site.cluster.bundle(Member::Node)).await;
        Gateway::wait_for_health(link.clone(), true).await;
        let read = GatewayClient::new(link).read(pb::ReadRequest { channel }).await.unwrap();
        assert_eq!(read.get_ref().preimages, [known.0]);
    });
}

#[test]
fn the_gateway_is_not_serving_while_three_disks_hang() {
    let site = Site::start();
    let (gateway, runtime) = (site.gateway(), Runtime::new().unwrap());
    let link = runtime.block_on(gateway.connect(&site.cluster.bundle(Member::Node)));
    runtime.block_on(Gateway::wait_for_health(link.clone(), true));
    // Opening a pipe waits for its other end, which holds the flushing thread as a dead disk would.
    let folders =
        [0, 1, 2].map(|at| ReplicaConfig::load(&site.cluster.bundle(Member::Replica(at))).unwrap().witness);
    for folder in &folders {
        wait_until("a witness", || folder.join("witness").exists());
        assert!(Command::new("mkfifo").arg(folder.join("witness.new")).status().unwrap().success());
        fs::remove_file(folder.join("witness")).unwrap();
    }
    runtime.block_on(Gateway::wait_for_health(link.clone(), false));
    folders.iter().for_each(|folder| drop(fs::read(folder.join("witness.new")).unwrap()));
    runtime.block_on(Gateway::wait_for_health(link, true));
}
