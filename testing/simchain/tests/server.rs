//! The replicas' client against the server, over loopback.

mod common;

use std::net::SocketAddr;
use std::time::{SystemTime, UNIX_EPOCH};

use bitcoin::consensus::encode::serialize_hex;
use bitcoin::hashes::Hash;
use bitcoin::{Amount, BlockHash, Network};
use bitcoind::{Client, Error, RejectionKind, RpcError, Spender};
use common::*;
use lightning_block_sync::poll::{ChainPoller, ChainTip, Poll};
use lightning_block_sync::{BlockData, http::HttpEndpoint, init::validate_best_block_header, rpc::RpcClient};
use quorumwatch_simchain::{Control, Event, NodeChange, NodeSettings, Page, START_HEIGHT, serve};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

/// A server with coins 0 to 1999, which stops when this is dropped.
struct Served {
    runtime: Runtime,
    control: Control,
    replica: Client,
    address: SocketAddr,
    folder: tempfile::TempDir,
}

fn served() -> Served {
    let (runtime, folder) = (Runtime::new().unwrap(), tempfile::tempdir().unwrap());
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    let (url, record) = (format!("http://{address}"), folder.path().join("record"));
    runtime.spawn(async move { serve(listener, Some(&record)).await });
    let control = Control::new(&url).unwrap();
    control.fund(&Vec::from_iter((0..2000).map(coin))).unwrap();
    Served { runtime, control, replica: Client::new(&url, "replica3", "").unwrap(), address, folder }
}

#[test]
fn a_replica_follows_blocks_through_a_reorg() {
    let Served { runtime, control, replica, .. } = &served();
    let start = runtime.block_on(replica.tip()).unwrap();
    assert_eq!(start.height, START_HEIGHT);
    let lost = control.mine(1).unwrap();
    assert_eq!(runtime.block_on(replica.tip()).unwrap(), lost);

    let tip = control.reorg(1).unwrap();
    runtime.block_on(async {
        assert_eq!(replica.current_tip(Network::Regtest).await.unwrap(), tip);
        assert_eq!(replica.block_hash(tip.height).await.unwrap(), Some(tip.hash));
        assert_eq!(replica.block_hash(tip.height + 1).await.unwrap(), None);
        assert_eq!(replica.header(BlockHash::all_zeros()).await.unwrap(), None);
        let header = replica.header(lost.hash).await.unwrap().unwrap();
        assert_eq!((header.is_on_best_chain(), header.previous), (false, Some(start.hash)));
        assert_eq!(replica.block(lost.hash).await.unwrap().block_hash(), lost.hash);
    });
}

#[test]
fn each_package_of_a_long_batch_gets_its_own_verdict() {
    let Served { runtime, control, replica, .. } = &served();
    let package = |number| {
        let parent = spend(coin(number), 0);
        let bump = child(&parent, if number % 7 == 0 { 1 } else { 1000 });
        vec![parent, bump]
    };
    let verdicts = runtime.block_on(replica.broadcast(&Vec::from_iter((0..1200).map(package)))).unwrap();
    let kinds = verdicts.iter().map(|verdict| verdict.as_ref().err().map(|rejection| rejection.kind()));
    assert!(kinds.eq((0..1200).map(|number| (number % 7 == 0).then_some(RejectionKind::FeeTooLow))));

    control.mine(1).unwrap();
    let late = [package(1), vec![package(1).remove(1)], vec![spend(coin(1), 500)]];
    let verdicts = runtime.block_on(replica.broadcast(&late)).unwrap();
    let kinds = Vec::from_iter(verdicts.into_iter().map(|verdict| verdict.unwrap_err().kind()));
    assert_eq!(
        kinds,
        [RejectionKind::MissingInputs, RejectionKind::AlreadyConfirmed, RejectionKind::MissingInputs]
    );
}

#[test]
fn look_ups_tell_the_mempool_from_the_chain() {
    let Served { runtime, control, replica, .. } = &served();
    let (confirmed, waiting) = (spend(coin(0), 0), spend(coin(1), 1234));
    assert_eq!(control.submit(std::slice::from_ref(&confirmed)).unwrap(), [Ok(())]);
    let tip = control.mine(1).unwrap();
    control.set_feerate(sat_vb(50), sat_vb(5)).unwrap();
    let (outpoints, ids) = ([0, 1, 2].map(|number| coin(number).0), txids([&confirmed, &waiting]));
    assert_eq!(control.spenders(&outpoints).unwrap(), [Some(ids[0]), None, None]);
    runtime.block_on(async {
        assert_eq!(replica.broadcast(&[[waiting.clone()]]).await.unwrap(), [Ok(())]);
        assert!(replica.estimate_fees(&[0]).await.unwrap()[0] > Some(sat_vb(50)));
        assert_eq!(replica.mempool_info().await.unwrap().floor, sat_vb(5));

        let spender =
            |tx: &bitcoin::Transaction, block| Some(Spender { transaction: tx.clone().into(), block });
        let expected = [spender(&confirmed, Some(tip.hash)), spender(&waiting, None), None];
        assert_eq!(replica.spenders(&outpoints).await.unwrap(), expected);
        assert_eq!(replica.mempool_spenders(&outpoints).await.unwrap(), [None, Some(ids[1]), None]);
        let fees = replica.mempool_entries(&ids).await.unwrap().into_iter().map(|e| Some(e?.fees.base));
        assert_eq!(Vec::from_iter(fees), [None, Some(Amount::from_sat(1234))]);
        let scan = replica.scan(&[open_output(0).script_pubkey]).await.unwrap();
        assert_eq!((scan.hash, scan.coins.len()), (tip.hash, 2000));
    });
}

#[test]
fn the_record_names_every_sender_and_outcome_in_order() {
    let Served { runtime, control, replica, folder, .. } = &served();
    let (parent, theirs) = (spend(coin(0), 1000), spend(coin(0), 0));
    let poor = child(&parent, 1);
    runtime.block_on(replica.broadcast(&[[parent.clone(), poor.clone()]])).unwrap();
    control.submit(std::slice::from_ref(&theirs)).unwrap();
    control.mine(1).unwrap();
    control.reorg(1).unwrap();

    let Page { events, next } = control.record(0).unwrap();
    let summary = events.iter().map(|event| match event {
        Event::Submit { from, hex, accepted, .. } => format!("{from} {accepted} {hex}"),
        Event::Block { height, txids, .. } => format!("+{height} {txids:?}"),
        Event::Disconnect { height, txids, .. } => format!("-{height} {txids:?}"),
    });
    let expected = [
        "+200 []".into(),
        format!("replica3 true {}", serialize_hex(&parent)),
        format!("replica3 false {}", serialize_hex(&poor)),
        format!("counterparty true {}", serialize_hex(&theirs)),
        format!("+201 {:?}", txids([&theirs])),
        format!("-201 {:?}", txids([&theirs])),
        "+201 []".into(),
        "+202 []".into(),
    ];
    assert_eq!(Vec::from_iter(summary), expected);
    assert_eq!(control.record(next).unwrap().events, []);
    assert_eq!(
        std::fs::read_to_string(folder.path().join("record")).unwrap().lines().count(),
        expected.len()
    );
}

#[test]
fn bad_calls_get_cores_codes_and_spare_the_rest_of_their_batch() {
    let Served { runtime, control, replica, .. } = &served();
    let cases = [
        ("nonsense", json!([]), RpcError::METHOD_NOT_FOUND),
        ("getblockhash", json!([]), RpcError::MISC_ERROR),
        ("getblockhash", json!(["one"]), RpcError::TYPE_ERROR),
        ("getblockhash", json!([-1]), RpcError::INVALID_PARAMETER),
        ("getblock", json!([BlockHash::all_zeros(), 0]), RpcError::INVALID_ADDRESS_OR_KEY),
        ("estimatesmartfee", json!([0]), RpcError::INVALID_PARAMETER),
        ("gettxspendingprevout", json!([[]]), RpcError::INVALID_PARAMETER),
        ("sendrawtransaction", json!(["00ff"]), RpcError::DESERIALIZATION_ERROR),
        ("sendrawtransaction", json!([serialize_hex(&spend(coin(9999), 500))]), RpcError::VERIFY_ERROR),
        ("sendrawtransaction", json!([serialize_hex(&spend(coin(0), 0))]), RpcError::VERIFY_REJECTED),
        ("submitpackage", json!([[]]), RpcError::INVALID_PARAMETER),
        ("sim_record", json!([3]), RpcError::INVALID_PARAMETER),
    ];
    let calls = cases.iter().map(|(method, params, _)| (*method, params.clone()));
    let mut outcomes =
        runtime.block_on(replica.rpc().batch(calls.chain([("getblockcount", json!([]))]))).unwrap();
    assert_eq!(outcomes.pop(), Some(Ok(Value::from(START_HEIGHT))));
    let codes = Vec::from_iter(outcomes.into_iter().map(|outcome| outcome.unwrap_err().code));
    assert_eq!(codes, cases.map(|(_, _, code)| code));
    assert!(matches!(control.reorg(START_HEIGHT + 1), Err(Error::Rpc(_))));
}

#[test]
fn ldks_own_client_validates_headers_and_blocks() {
    let Served { runtime, control, address, .. } = &served();
    let source = RpcClient::new("bWU6", HttpEndpoint::for_host("127.0.0.1".into()).with_port(address.port()));
    let start = runtime.block_on(validate_best_block_header(&source)).unwrap();
    control.submit(&[spend(coin(0), 1000)]).unwrap();
    let tip = control.mine(1).unwrap();
    runtime.block_on(async {
        let poller = ChainPoller::new(&source, Network::Regtest);
        let ChainTip::Better(header) = poller.poll_chain_tip(start).await.unwrap() else {
            panic!("no new tip")
        };
        assert_eq!(header.header.block_hash(), tip.hash);
        assert_eq!(poller.look_up_previous_header(&header).await.unwrap(), start);
        let block = poller.fetch_block(&header).await.unwrap();
        assert!(matches!(&*block, BlockData::FullBlock(block) if block.txdata.len() == 2));
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs();
        assert!(now.abs_diff(header.header.time.into()) < 600);
    });
}

#[test]
fn each_user_reaches_its_own_node() {
    let Served { runtime, control, replica, .. } = &served();
    let settings = NodeSettings { relay_ms: 3_600_000, estimate_percent: 0, ..NodeSettings::default() };
    control.set_node(NodeChange { replica: Some(3), settings }).unwrap();
    let tx = spend(coin(0), 1000);
    let call = |method, params| runtime.block_on(replica.rpc().call::<Value>(method, params)).unwrap();
    call("sendrawtransaction", json!([serialize_hex(&tx)]));
    assert_eq!(call("getrawmempool", json!([])), json!([tx.compute_txid()]));
    assert_eq!(call("getrawtransaction", json!([tx.compute_txid()])), serialize_hex(&tx));
    assert_eq!(call("gettxout", json!([coin(0).0.txid, 0])), Value::Null);
    assert_eq!(call("gettxout", json!([coin(0).0.txid, 0, false]))["value"], 1.0);
    assert_eq!(call("getblockstats", json!([START_HEIGHT]))["minfeerate"], 2);
    assert_eq!(runtime.block_on(replica.estimate_fees(&[1])).unwrap(), [None]);
    assert_eq!(control.node(async |miner| miner.mempool_info().await).unwrap().transactions, 0);
}
