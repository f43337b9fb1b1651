use std::{fs, sync::Arc};

use channel::{Basepoints, ChannelId, CommitmentSignatures, Point, Preimage, Revocation, Step};
use counterparty::Peer;
use gateway::{ERROR_TRAILER, Proto, pb, pb::gateway_client::GatewayClient};
use tokio::runtime::Runtime;
use tokio_rustls::rustls::{SignatureScheme, client::ResolvesClientCert, sign::CertifiedKey};
use tonic::{Code, Status, transport::Channel};
use trace::Op;
use wire::{Member, TRUSTED_FILE};

use crate::support::{Gateway, Site, run_in, tls};

#[derive(Debug)]
struct NoCertificate;

impl ResolvesClientCert for NoCertificate {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        None
    }

    fn has_certs(&self) -> bool {
        false
    }
}

pub async fn new_channel(channel: Channel) -> Result<pb::Keys, Status> {
    Ok(GatewayClient::new(channel).new_channel(pb::NewChannelRequest {}).await?.into_inner())
}

pub fn verdict(status: &Status) -> (Code, Option<&str>) {
    (status.code(), status.metadata().get(ERROR_TRAILER).map(|kind| kind.to_str().unwrap()))
}

#[test]
fn only_the_nodes_certificate_is_served() {
    let site = Site::start();
    let (gateway, node) = (site.gateway(), site.cluster.bundle(Member::Node));
    run_in(site.folder.path(), ["init", "other"]).output();
    let stranger = site.folder.path().join("other/node");
    // The stranger trusts this gateway, so that any refusal is the gateway's.
    fs::copy(node.join(TRUSTED_FILE), stranger.join(TRUSTED_FILE)).unwrap();

    Runtime::new().unwrap().block_on(async {
        Gateway::wait_for_health(gateway.connect(&node).await, true).await;
        let mut anonymous = tls(&node).await;
        anonymous.client_auth_cert_resolver = Arc::new(NoCertificate);
        for channel in [gateway.connect_with(anonymous), gateway.connect(&stranger).await] {
            let refusal = new_channel(channel).await.unwrap_err();
            assert!(std::error::Error::source(&refusal).is_some(), "it got past the handshake: {refusal:?}");
        }
        for member in [Member::Operator, Member::Replica(2)] {
            let refusal = new_channel(gateway.connect(&site.cluster.bundle(member)).await).await.unwrap_err();
            assert_eq!(verdict(&refusal), (Code::PermissionDenied, Some("refused")));
        }
        new_channel(gateway.connect(&node).await).await.unwrap();
    });
}

#[test]
fn a_rotation_keeps_the_gateway_serving_and_drops_the_old_certificate() {
    let site = Site::start();
    let (gateway, node) = (site.gateway(), site.cluster.bundle(Member::Node));
    Runtime::new().unwrap().block_on(async {
        let old = gateway.connect(&node).await;
        Gateway::wait_for_health(old.clone(), true).await;
        let mut events =
            GatewayClient::new(old.clone()).events(pb::EventsRequest {}).await.unwrap().into_inner();
        for step in 1..=3 {
            assert!(site.run("certificates rotate").output().starts_with(&format!("Step {step} of 3")));
        }
        while events.message().await.is_ok() {}
        new_channel(old).await.unwrap_err();
        site.run("status --wait 120").output();
        let renewed = gateway.connect(&node).await;
        while new_channel(renewed.clone()).await.is_err() {}
    });
}

#[test]
fn the_largest_update_goes_through_and_an_outage_is_reported() {
    let site = Site::start();
    let gateway = site.gateway_with(&["--cltv-expiry-delta", "80"]);
    Runtime::new().unwrap().block_on(async {
        let channel = gateway.connect(&site.cluster.bundle(Member::Node)).await;
        Gateway::wait_for_health(channel.clone(), true).await;
        let keys = new_channel(channel.clone()).await.unwrap();
        let points: Vec<Point> = Proto::from_proto(keys.points).unwrap();
        let basepoints = Basepoints::from_proto(keys.basepoints).unwrap();
        let mut peer = Peer::new(1, ChannelId(keys.channel), basepoints, true);
        let client = GatewayClient::new(channel.clone());
        let update = async |step: &Step| {
            let request =
                pb::UpdateRequest { channel: keys.channel, step: step.to_proto(), ..Default::default() };
            client.clone().save(request).await
        };

        update(&peer.state().step(points[0])).await.unwrap();
        let full = peer.advance(966, 5_000);
        let saved = update(&full.step(points[1])).await.unwrap();
        full.verify(&CommitmentSignatures::from_proto(saved.signatures).unwrap()).unwrap();
        assert_eq!(Revocation::from_proto(saved.revocation).unwrap().secret.point(), Some(points[0]));
        let record = site.cluster.observer().read(ChannelId(keys.channel)).await.unwrap();
        let htlc = full.commitment().htlcs[0];
        assert_eq!(record.expiry_deltas.of(htlc.payment_hash, htlc.cltv_expiry), 80);

        let save = async |preimage: Preimage| {
            let facts = pb::SaveFactsRequest {
                channel: keys.channel,
                preimages: vec![preimage.to_proto()],
                revocations: vec![],
            };
            client.clone().save_facts(facts).await
        };
        save(full.preimages().next().unwrap()).await.unwrap();
        assert_eq!(
            verdict(&save(Preimage([7; 32])).await.unwrap_err()),
            (Code::InvalidArgument, Some("refused"))
        );

        // Paused replicas may hold the update in their sockets, so the gateway must not call it refused.
        let next = peer.advance(1, 5_000).step(Point::from_proto(saved.next_point).unwrap());
        (0..3).for_each(|replica| site.cluster.apply(&Op::Pause { replica }).unwrap());
        let failure = update(&next).await.unwrap_err();
        let in_flight = verdict(&failure) == (Code::DeadlineExceeded, Some("unknown"));
        assert!(in_flight || verdict(&failure) == (Code::Unavailable, Some("refused")), "{failure:?}");
        Gateway::wait_for_health(channel.clone(), false).await;

        (0..3).for_each(|replica| site.cluster.apply(&Op::Resume { replica }).unwrap());
        Gateway::wait_for_health(channel, true).await;
        let read = client.clone().read(pb::ReadRequest { channel: keys.channel }).await.unwrap();
        assert!(in_flight || read.get_ref().seq == 1, "a refused update was saved");
        assert_eq!(update(&next).await.unwrap().seq, 2);
    });
}

#[test]
fn a_batch_answers_each_item_alone_and_one_past_its_limits_is_refused_whole() {
    use pb::batch_result::Outcome;

    let site = Site::start();
    let gateway = site.gateway();
    Runtime::new().unwrap().block_on(async {
        let channel = gateway.connect(&site.cluster.bundle(Member::Node)).await;
        Gateway::wait_for_health(channel.clone(), true).await;
        let keys = new_channel(channel.clone()).await.unwrap();
        let points: Vec<Point> = Proto::from_proto(keys.points).unwrap();
        let basepoints = Basepoints::from_proto(keys.basepoints).unwrap();
        let mut peer = Peer::new(1, ChannelId(keys.channel), basepoints, true);
        let update = |step: Step, ticket| pb::UpdateRequest {
            channel: keys.channel,
            step: step.to_proto(),
            follows: None,
            ticket,
            ..Default::default()
        };
        let run = async |updates, facts| {
            let batch = pb::BatchRequest { updates, facts, group_results: false };
            let mut results = GatewayClient::new(channel.clone()).batch(batch).await?.into_inner();
            let mut outcomes = std::collections::BTreeMap::new();
            while let Some(result) = results.message().await? {
                outcomes.insert(result.index, result.outcome.unwrap());
            }
            Ok::<Vec<_>, Status>(outcomes.into_values().collect())
        };

        let opening = update(peer.state().step(points[0]), 0);
        for copies in [256, 40_000] {
            let updates = [vec![opening.clone()], vec![pb::UpdateRequest::default(); copies]].concat();
            let refusal = run(updates, vec![]).await.unwrap_err();
            assert_eq!(verdict(&refusal), (Code::InvalidArgument, Some("refused")));
        }
        let outcomes = run(vec![opening.clone()], vec![]).await.unwrap();
        let [Outcome::Failure(stale)] = &outcomes[..] else { panic!() };
        assert_eq!((&*stale.kind, stale.cause()), ("refused", pb::Cause::StaleTicket));
        let outcomes =
            run(vec![pb::UpdateRequest { ticket: stale.ticket, ..opening }], vec![]).await.unwrap();
        let [Outcome::Saved(opened)] = &outcomes[..] else { panic!() };
        let (revocation, next) = (peer.state().revocation(), peer.advance(2, 5_000));
        let outcomes =
            run(vec![pb::UpdateRequest::default(), update(next.step(points[1]), opened.ticket)], vec![])
                .await;
        let [Outcome::Failure(failure), Outcome::Saved(saved)] = &outcomes.unwrap()[..] else { panic!() };
        assert_eq!((&*failure.kind, Code::from(failure.code)), ("refused", Code::InvalidArgument));
        next.verify(&CommitmentSignatures::from_proto(saved.signatures.clone()).unwrap()).unwrap();

        let revocations = vec![revocation.to_proto()];
        let facts = pb::SaveFactsRequest { channel: keys.channel, preimages: vec![], revocations };
        let outcomes = run(vec![update(next.step(points[1]), saved.ticket)], vec![facts]).await.unwrap();
        assert_eq!(
            outcomes,
            [
                Outcome::Saved(pb::Saved { ticket: saved.ticket + 1, ..saved.clone() }),
                Outcome::FactsSaved(pb::SaveFactsResponse::default())
            ]
        );
    });
}
