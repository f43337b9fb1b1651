//! The node's database, and the commands that show it.

use std::{
    collections::BTreeMap,
    time::{Duration, UNIX_EPOCH},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use bitcoin::{Network, Psbt, Transaction, consensus::encode::serialize_hex, constants::genesis_block};
use channel::{ChannelParams, Commitment, Direction, Htlc, Preimage};
use quorumwatch_cln::{
    protocol::{message, peer::BoltId, short},
    signer::journal,
};
use serde_json::{Value, json};

pub const PEER: [u8; 33] = [2; 33];

#[derive(Clone, Default)]
pub struct Database {
    pub rows: BTreeMap<u64, Row>,
    pub forwards: Vec<Value>,
    pub coins: Vec<Value>,
    pub invoices: Vec<Value>,
    /// Each value is in hex.
    pub datastore: BTreeMap<Vec<String>, String>,
    /// The node dies once it has taken so many more changes to the datastore.
    pub changes_left: Option<usize>,
    /// What the wallet was last asked to sign.
    pub to_sign: Option<Psbt>,
    pub closed: Vec<Value>,
    pub height: u32,
    /// The rate at which it would open a channel.
    pub anchor_per_kw: u32,
    /// How long ago that block was mined.
    pub tip_age: Duration,
    /// The transactions of the block at that height, as the node's backend gives it.
    pub tip: Vec<Transaction>,
    /// What the node's configuration has after the connector's lines.
    pub later_lines: &'static str,
    /// The node dies at this command.
    pub fails: &'static str,
    /// The commands that the signer has given, other than those that only read.
    pub orders: Vec<String>,
}

#[derive(Clone)]
pub struct Row {
    pub params: ChannelParams,
    /// Both sides' commitments have these contents when the channel is at rest.
    pub commitment: Commitment,
    pub tx: Transaction,
    pub htlcs: BTreeMap<u64, (Htlc, Fate)>,
    pub feerate_per_kw: u32,
    pub next_id: u64,
    pub offers: u64,
    /// `emergencyrecover` has made it.
    pub is_stub: bool,
    pub is_reestablished: bool,
    /// The cause of its forced close, which is "onchain" once that has confirmed.
    pub closed_by: Option<&'static str>,
    pub close_message: String,
}

#[derive(Clone, Copy)]
pub enum Fate {
    Pending,
    Settled(Preimage),
    Failed,
}

pub fn failure(id: u64) -> Vec<u8> {
    [&id.to_be_bytes()[..], &[0, 0], &short(b"an onion")].concat()
}

impl Row {
    pub fn id(&self) -> BoltId {
        BoltId::of(&self.params.funding)
    }

    /// A `channeld`'s first message, with zeros for all that the signer passes over.
    pub fn init(&self) -> Vec<u8> {
        let existing = |(id, (htlc, fate)): (&u64, &(Htlc, Fate))| {
            let (state, fate) = match (htlc.direction, fate) {
                (Direction::Offered, _) => (4, vec![0, 0]),
                (_, Fate::Pending) => (14, vec![0, 0]),
                (_, Fate::Settled(preimage)) => (15, [&[1][..], &preimage.0, &[0]].concat()),
                (_, Fate::Failed) => (15, [vec![0, 1], failure(*id)].concat()),
            };
            let (amount, expiry) = (htlc.amount_msat.to_be_bytes(), htlc.cltv_expiry.to_be_bytes());
            [
                &[state][..],
                &id.to_be_bytes(),
                &amount,
                &htlc.payment_hash.0,
                &expiry,
                &[0; 1366],
                &fate,
                &[0, 0],
            ]
            .concat()
        };
        let htlcs: Vec<_> = self.htlcs.iter().flat_map(existing).collect();
        let terms = [
            &[0; 158][..],
            &483u16.to_be_bytes(),
            &[0; 8],
            &[1],
            &self.feerate_per_kw.to_be_bytes(),
            &[0; 561],
        ];
        let count = (self.htlcs.len() as u16).to_be_bytes();
        message(1000, &[&[0; 52], &self.id().0, &terms.concat(), &count, &htlcs, &[0; 10]])
    }

    fn backed(&self, dbid: u64) -> Vec<u8> {
        let revoked = self.commitment.number;
        let secrets =
            [&((1 << 48) - revoked).to_be_bytes()[..], &revoked.count_ones().to_be_bytes()].concat();
        [&dbid.to_be_bytes()[..], &self.id().0, &PEER, &[1], &[0; 6 + 44 + 2 + 4], &[1, 12], &secrets]
            .concat()
    }

    fn listed(&self, dbid: u64) -> Value {
        let htlc = |(id, (htlc, fate)): (&u64, &(Htlc, Fate))| {
            let state = match (htlc.direction, fate) {
                (Direction::Offered, _) => "SENT_ADD_ACK_REVOCATION",
                (_, Fate::Pending) => "RCVD_ADD_ACK_REVOCATION",
                _ => "SENT_REMOVE_HTLC",
            };
            json!({
                "state": state,
                "direction": if htlc.direction == Direction::Received { "in" } else { "out" },
                "id": id,
                "amount_msat": htlc.amount_msat,
                "expiry": htlc.cltv_expiry,
                "payment_hash": hex::encode(htlc.payment_hash.0),
            })
        };
        let cause = self.closed_by.unwrap_or("user");
        let state = match self.closed_by {
            None => "CHANNELD_NORMAL",
            Some("onchain") => "ONCHAIN",
            Some(_) => "AWAITING_UNILATERAL",
        };
        json!({
            "channel_id": self.id().to_string(),
            "peer_id": hex::encode(PEER),
            "state": state,
            "reestablished": self.is_reestablished,
            "out_payments_offered": self.offers,
            "state_changes": [{ "new_state": state, "cause": cause, "message": self.close_message }],
            "short_channel_id": if self.is_stub { "1x1x1".to_owned() } else { dbid.to_string() },
            "scratch_txid": self.tx.compute_txid().to_string(),
            "htlcs": self.htlcs.iter().map(htlc).collect::<Vec<_>>(),
        })
    }
}

impl Database {
    pub fn journal(&self) -> Vec<journal::Row> {
        let rows = self.datastore.iter().filter(|(key, _)| key[..2] == journal::PLACE);
        rows.map(|(_, row)| borsh::from_slice(&hex::decode(row).unwrap()).unwrap()).collect()
    }

    /// `config` is what `setup` has printed.
    pub fn answer(&mut self, method: &str, params: &Value, config: &str) -> Value {
        let matching = |rows: Vec<Value>, key: &str| -> Vec<_> {
            rows.into_iter().filter(|row| params[key].is_null() || row[key] == params[key]).collect()
        };
        let key = || serde_json::from_value::<Vec<String>>(params["key"].clone()).expect("a key is a list");
        match method {
            _ if method == self.fails => Value::Null,
            "listconfigs" => json!({ "configs": configs(&[config, self.later_lines].concat()) }),
            "getinfo" => json!({ "id": hex::encode([3; 33]), "blockheight": self.height }),
            "listpeerchannels" => {
                let rows = self.rows.iter().map(|(dbid, row)| row.listed(*dbid));
                json!({ "channels": matching(rows.collect(), "channel_id") })
            }
            "listforwards" => json!({ "forwards": matching(self.forwards.clone(), "in_channel") }),
            "listinvoices" => json!({ "invoices": matching(self.invoices.clone(), "payment_hash") }),
            "listclosedchannels" => json!({ "closedchannels": self.closed }),
            "getrawblockbyheight" => {
                let mut block = genesis_block(Network::Regtest);
                block.header.nonce = params["height"].as_u64().expect("it has a height") as u32;
                block.header.time = (UNIX_EPOCH.elapsed().unwrap() - self.tip_age).as_secs() as u32;
                block.txdata.extend(self.tip.iter().filter(|_| params["height"] == self.height).cloned());
                json!({ "block": serialize_hex(&block) })
            }
            "listdatastore" => {
                let is_under = |name: &[String]| name == key() || name[..name.len() - 1] == key();
                let rows = self.datastore.iter().filter(|(name, _)| is_under(name));
                json!({ "datastore": Vec::from_iter(rows.map(|(key, hex)| json!({ "key": key, "hex": hex }))) })
            }
            "datastore" | "deldatastore" if self.changes_left == Some(0) => Value::Null,
            "datastore" | "deldatastore" => {
                self.changes_left = self.changes_left.map(|left| left - 1);
                match params["hex"].as_str() {
                    Some(hex) => self.datastore.insert(key(), hex.to_owned()),
                    None => self.datastore.remove(&key()),
                };
                json!({})
            }
            "batching" => json!({}),
            "feerates" => json!({
                "perkw": { "estimates": [{ "feerate": 7_500 }], "unilateral_anchor_close": self.anchor_per_kw },
            }),
            // They have option_anchors, and nothing else.
            "listpeers" => json!({ "peers": [{ "features": "800000" }] }),
            "newaddr" => json!({ "bech32": self.coins[0]["address"] }),
            "listfunds" => json!({ "outputs": self.coins }),
            "staticbackup" => {
                json!({ "scb": self.rows.iter().map(|(dbid, row)| hex::encode(row.backed(*dbid))).collect::<Vec<_>>() })
            }
            _ => {
                if let ("signpsbt", Some(psbt)) = (method, params["psbt"].as_str()) {
                    self.to_sign =
                        BASE64_STANDARD.decode(psbt).ok().and_then(|bytes| Psbt::deserialize(&bytes).ok());
                }
                self.orders.push(method.to_owned());
                json!({})
            }
        }
    }
}

fn configs(config: &str) -> Value {
    let mut configs = json!({ "network": { "value_str": "regtest" }, "max-dust-htlc-exposure-msat": { "value_msat": 50_000_000 } });
    let lines = || config.lines().filter_map(|line| line.split_once('='));
    for (name, value) in lines() {
        let values: Vec<_> = lines().filter(|(other, _)| *other == name).map(|(_, value)| value).collect();
        let number = value.parse::<u64>().ok();
        configs[name] = json!({ "value_int": number, "value_msat": number, "values_str": values });
    }
    configs
}
