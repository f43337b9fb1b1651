//! Any bytes, read as each message that the Core Lightning connector has to understand.

#![no_main]

use cln::protocol::{daemon, hsm, listing::Listed, peer};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    _ = (peer::FromPeer::parse(data), hsm::Request::parse(data), daemon::Finding::parse(data));
    if let Some(hsm::NodeRequest::SignWithCoins { kind, psbt, .. }) = hsm::NodeRequest::parse(data) {
        hsm::reply::false_witnesses(kind, &psbt);
    }
    if let Some(daemon::Order::Feerate(_)) = daemon::Order::parse(data) {
        let changed = daemon::Order::parse(&daemon::with_feerate(data, 253));
        assert!(matches!(changed, Some(daemon::Order::Feerate(253))));
    }
    if let Some(mut init) = daemon::Init::parse(data) {
        assert_eq!(init.encode().len(), data.len());
        for refund in init.htlcs.iter_mut().filter_map(daemon::Existing::take_refund) {
            assert!(matches!(daemon::Order::parse(&refund), Some(daemon::Order::Refund { .. })));
        }
        assert_eq!(daemon::Init::parse(&init.encode()).unwrap().htlcs.len(), init.htlcs.len());
    }
    if let Ok(listed) = serde_json::from_slice::<Listed>(data) {
        _ = (listed.phase(), listed.commitment_txid(), listed.is_close_ordered());
    }
});
