//! Where a channel closes to, and the openings that fix it.

use anyhow::{Context, Result, ensure};
use bitcoin::{Address, Network, ScriptBuf};
use channel::{Closing, tx};
use quorumwatch_cln::{
    protocol::{Reader, message, short},
    rules::addresses::Addresses,
};
use serde_json::{Value, json};
use trace::Op;
use wire::{CLUSTER_FILE, ClusterFile, Member};

use crate::{
    channels::{CHANNELD, Openingd, with_psbt},
    database::PEER,
    lightningd::Node,
    wire::until,
};

const LINE: &str = "quorumwatch-close-to=wpkh(tpubD6NzVbkrYhZ4XgiXtGrdW5XDAPFCL9h7we1vwNCpn8tGbBcgfVYjXyhWo4E1xkh56hjod1RhGjxbaTLV3X4FyWuejifB9jusQ46QzG87VKp/0/*)\n";
/// The reserve and the depth.
const REST: [u8; 5] = [0, 0, 0, 0, 3];

fn address(index: u32) -> Result<Address> {
    Addresses::parse(LINE.split_once('=').context("no value")?.1, Network::Regtest)?.at(index)
}

fn script(index: u32) -> Result<Vec<u8>> {
    Ok(address(index)?.script_pubkey().into_bytes())
}

fn elsewhere() -> Address {
    Address::p2wsh(&ScriptBuf::from_bytes(vec![1]), Network::Regtest)
}

fn consent(script: &[u8], wallet_index: &[u8]) -> Vec<u8> {
    message(6105, &[&[0], &short(script), wallet_index, &REST])
}

fn acceptance(script: &[u8]) -> Vec<u8> {
    message(33, &[&[5; 32], &546u64.to_be_bytes(), &[0; 230], &[0, script.len() as u8], script])
}

impl Openingd {
    /// Returns the answer that the daemon hears to a peer's offer.
    fn offer(&mut self, funders_script: &[u8], plugins_answer: Vec<u8>) -> Result<Vec<u8>> {
        self.master.daemon.send(message(6005, &[&[0; 57], &short(funders_script), &short(&[])]));
        self.master.outer.hear()?;
        self.master.tell(plugins_answer)
    }

    /// Returns what the daemon hears of the peer's answer.
    fn fund(&mut self, sat: u64, ours: &[u8], theirs: &[u8]) -> Result<String> {
        self.master.tell(message(6002, &[&sat.to_be_bytes(), &[0; 8], &short(ours)]))?;
        let heard = self.peer.tell(acceptance(theirs))?;
        Ok(if heard == acceptance(theirs) { String::new() } else { String::from_utf8_lossy(&heard).into() })
    }
}

impl Node {
    fn sweep(&self) -> Vec<u8> {
        self.cluster.layout().sweep_script().into_bytes()
    }

    fn edit_replicas(&self, edit: impl Fn(&mut ClusterFile)) -> Result<()> {
        for replica in 0..5 {
            let path = self.cluster.bundle(Member::Replica(replica)).join(CLUSTER_FILE);
            let mut file = ClusterFile::load(&path)?;
            edit(&mut file);
            self.cluster.apply(&Op::Kill { replica })?;
            file.save(&path)?;
            self.cluster.apply(&Op::Start { replica })?;
            until("the replica", || lab::is_ready(self.cluster.observer()))?;
        }
        Ok(())
    }

    fn allow_close_scripts(&self) -> Result<()> {
        self.edit_replicas(|file| file.close_script_nodes = ["router".to_owned()].into())
    }

    fn start_stocked(&mut self) -> Result<()> {
        self.start()?;
        until("the terms", || {
            self.hook("openchannel", json!({ "openchannel": {} }))
                .is_ok_and(|verdict| !verdict.to_string().contains("cluster has answered"))
        })
    }

    /// The hook's verdict on `fundchannel_start`.
    fn begin_funding(&mut self, peer: [u8; 33], close_to: Option<Address>) -> Result<Value> {
        let params = json!({ "id": hex::encode(peer), "close_to": close_to.map(|it| it.to_string()) });
        self.hook(
            "rpc_command",
            json!({ "rpc_command": { "method": "fundchannel_start", "params": params } }),
        )
    }

    fn chosen_for(&mut self, peer: [u8; 33]) -> Result<Address> {
        let verdict = self.begin_funding(peer, None)?;
        let text = verdict["replace"]["params"]["close_to"].as_str().with_context(|| verdict.to_string())?;
        Ok(text.parse::<Address<_>>()?.assume_checked())
    }

    fn open_to(&mut self, script: &[u8]) -> Result<u64> {
        self.open_with(rand::random(), |row| row.params.close_script = script.to_vec())
    }

    fn signs_close_to(&mut self, dbid: u64, script: &[u8]) -> Result<bool> {
        let row = self.row(dbid);
        let closing = Closing {
            to_holder_sat: row.commitment.to_holder_sat,
            to_counterparty_sat: row.commitment.to_counterparty_sat + 1,
            holder_script: script.to_vec(),
            counterparty_script: ScriptBuf::new().to_p2wsh().into_bytes(),
        };
        let request = message(21, &[&with_psbt(&tx::closing_tx(&row.params, &closing))]);
        Ok(self.client(dbid, CHANNELD)?.ask(request).is_ok())
    }
}

pub fn the_tap_names_the_script_and_the_hook_does_not(node: &mut Node) -> Result<()> {
    node.start_stocked()?;
    let offer = json!({ "funding_msat": 5_000_000_000u64, "channel_type": { "bits": [22] } });
    let verdict = node.hook("openchannel", json!({ "openchannel": offer }))?;
    ensure!(verdict == json!({ "result": "continue" }), "a later plugin makes the node crash");

    let (sweep, in_wallet) = (node.sweep(), [1, 0, 0, 0, 9]);
    let rejection = message(6105, &[&[1], b"no\0", &short(&[]), &[0], &REST]);
    for (plugins, heard) in [
        (consent(&[], &[0]), consent(&sweep, &[0])),
        (consent(elsewhere().script_pubkey().as_bytes(), &in_wallet), consent(&sweep, &[0])),
        (consent(&sweep, &in_wallet), consent(&sweep, &in_wallet)),
        (rejection.clone(), rejection),
    ] {
        ensure!(node.openingd()?.offer(&[], plugins)? == heard);
    }
    Ok(())
}

pub fn a_peer_without_upfront_scripts_is_funded(node: &mut Node) -> Result<()> {
    node.start_stocked()?;
    ensure!(node.chosen_for(PEER)? == node.cluster.layout().sweep_address);
    let (mut openingd, sweep) = (node.openingd()?, node.sweep());
    ensure!(openingd.fund(5_000_000, &sweep, &[])?.is_empty());
    let reply = |is_negotiated| message(6102, &[&[34], &[0; 34], &[is_negotiated], &short(&[0x40, 0x10, 0])]);
    openingd.master.daemon.send(reply(0));
    ensure!(openingd.master.outer.hear()? == reply(1), "the node forgets where the channel closes to");
    Ok(())
}

pub fn a_refusal_names_what_would_pass(node: &mut Node) -> Result<()> {
    node.start_stocked()?;
    let mut verdict = |sat: u64| {
        let offer = json!({ "funding_msat": sat * 1000, "channel_type": { "bits": [22] } });
        node.hook("openchannel", json!({ "openchannel": offer }))
    };
    for sat in [100_000, 241_574] {
        ensure!(verdict(sat)?["error_message"] == "a channel must have at least 241575 sat");
    }
    ensure!(verdict(241_575)?["result"] == "continue");

    node.database.lock().anchor_per_kw = 85 * 250;
    ensure!(node.begin_funding(PEER, None)?.to_string().contains("wait for 84 sat/vB or less"));
    node.database.lock().anchor_per_kw = 84 * 250;
    node.chosen_for(PEER)?;

    node.database.lock().later_lines = "max-concurrent-htlcs=50\n";
    node.start_stocked()?;
    let (mut openingd, sweep) = (node.openingd()?, node.sweep());
    ensure!(openingd.fund(100_000, &sweep, &[])?.contains("must have at least 499575 sat"));
    Ok(())
}

pub fn a_channel_whose_ends_close_to_one_address_is_funded_with_a_warning(node: &mut Node) -> Result<()> {
    node.start_stocked()?;
    let sweep = node.sweep();
    for (theirs, warnings) in [(script(0)?, 0), (sweep.clone(), 1)] {
        ensure!(node.openingd()?.fund(5_000_000, &sweep, &theirs)?.is_empty());
        node.hook("quorumwatch-channels", json!({}))?;
        let is_it = |line: &&Value| line["level"] == "warn" && line.to_string().contains("ignorefeelimits");
        ensure!(node.log.iter().filter(is_it).count() == warnings, "{:?}", node.log);
    }
    Ok(())
}

pub fn by_default_no_channel_closes_elsewhere(node: &mut Node) -> Result<()> {
    node.database.lock().later_lines = LINE;
    node.start_stocked()?;
    for close_to in [None, Some(elsewhere())] {
        ensure!(node.begin_funding(PEER, close_to)?.to_string().contains("close_script_nodes"));
    }
    let answer = node.openingd()?.offer(&[], consent(&[], &[0]))?;
    ensure!(answer[2] == 1 && answer.ends_with(&[&[0, 0, 0, 0][..], &REST].concat()), "{answer:?}");
    ensure!(node.open_to(&script(0)?).is_err(), "a channel opens whose close would be forced");
    Ok(())
}

pub fn each_channel_gets_a_fresh_address_and_a_failed_opening_uses_none(node: &mut Node) -> Result<()> {
    node.allow_close_scripts()?;
    node.database.lock().later_lines = LINE;
    node.start_stocked()?;
    for _ in 0..3 {
        ensure!(node.openingd()?.offer(&[], consent(&[], &[0]))? == consent(&script(0)?, &[0]));
    }
    // The funder has the same descriptor.
    let mut openingd = node.openingd()?;
    let heard = openingd.offer(&script(0)?, consent(&[], &[0]))?;
    ensure!(Reader(&heard[5..]).take(22) == Some(&script(1)?[..]));
    ensure!([node.chosen_for([3; 33])?, node.chosen_for([4; 33])?] == [address(0)?, address(2)?]);

    let dbid = node.open_to(&script(1)?)?;
    let is_saved = || node.database.lock().datastore.values().any(|value| value == "00000002");
    until("the index", is_saved)?;
    node.start_stocked()?;
    ensure!(node.chosen_for(PEER)? == address(2)?);

    // As after a crash before the index was saved.
    node.kill();
    node.database
        .lock()
        .datastore
        .values_mut()
        .filter(|it| *it == "00000002")
        .for_each(|it| *it = "00000001".into());
    node.start_stocked()?;
    ensure!(node.chosen_for(PEER)? == address(2)?);

    ensure!(node.begin_funding(PEER, Some(elsewhere()))? == json!({ "result": "continue" }));
    ensure!(!node.signs_close_to(dbid, &script(2)?)? && node.signs_close_to(dbid, &script(1)?)?);
    Ok(())
}

pub fn a_new_sweep_address_forces_no_close_and_a_node_that_is_struck_off_redirects_none(
    node: &mut Node,
) -> Result<()> {
    node.allow_close_scripts()?;
    node.start_stocked()?;
    let (sweep, own) = (node.sweep(), script(0)?);
    let (earlier, later) = (node.open_to(&sweep)?, node.open_to(&own)?);
    node.edit_replicas(|file| file.sweep_address = elsewhere())?;
    ensure!(node.signs_close_to(earlier, &sweep)?, "the close is forced");
    node.edit_replicas(|file| file.close_script_nodes.clear())?;
    ensure!(!node.signs_close_to(later, &own)?);
    Ok(())
}

pub fn a_descriptor_that_cannot_serve_stops_the_start(node: &mut Node) -> Result<()> {
    node.database.lock().later_lines = LINE.replace("/*", "/*h").leak();
    node.refuses_to_start("cannot use quorumwatch-close-to: a public key has no hardened children")
}
