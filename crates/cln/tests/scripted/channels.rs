//! Plays a channel's daemons and its peer, in the order in which Core Lightning asks and stores.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bitcoin::{
    Amount, Transaction, TxOut, consensus,
    hashes::{Hash, hash160},
};
use channel::{
    Basepoints, ChannelParams, Commitment, Direction, Funding, Htlc, Party, Point, Preimage, Side,
    SideSecrets, Signature, tx,
};
use quorumwatch_cln::protocol::{Reader, hsm, message, short};
use serde_json::{Value, json};

use crate::{
    database::{Fate, PEER, Row, failure},
    lightningd::Node,
    wire::{A_WHILE, Wire, until},
};

pub const PAYMENT_SAT: u64 = 500_000;
/// The chain starts at 200.
pub const ONWARD_EXPIRY: u32 = 206;
pub const EXPIRY: u32 = ONWARD_EXPIRY + 36;
const BALANCE_SAT: u64 = 5_000_000;
const FEE_SAT: u64 = 2_000;
pub const CHANNELD: u64 = 511;
pub const ONCHAIND: u64 = 12;

/// The two ends of a socket that goes through the signer.
pub struct Tapped {
    pub outer: Wire,
    pub daemon: Wire,
}

impl Tapped {
    pub fn new(signer: &Wire) -> Result<Self> {
        Ok(Self { outer: signer.pass_socket()?, daemon: signer.pass_socket()? })
    }

    /// Returns what the daemon hears.
    pub fn tell(&mut self, message: Vec<u8>) -> Result<Vec<u8>> {
        self.outer.send(message);
        self.daemon.hear()
    }
}

pub struct Openingd {
    _signer: Wire,
    pub master: Tapped,
    pub peer: Tapped,
}

pub struct Channeld {
    pub signer: Wire,
    pub master: Tapped,
    pub peer: Tapped,
    /// Its first message, as it has heard it.
    pub init: Vec<u8>,
}

pub fn htlc(direction: Direction, preimage: Preimage) -> Htlc {
    let cltv_expiry = if direction == Direction::Received { EXPIRY } else { ONWARD_EXPIRY };
    Htlc { direction, amount_msat: PAYMENT_SAT * 1000, payment_hash: preimage.hash(), cltv_expiry }
}

/// Our offer, and the commitment that follows it.
pub fn signed_offer(preimage: Preimage, expiry: u32) -> [Vec<u8>; 2] {
    [message(128, &[&[0; 48], &preimage.hash().0, &expiry.to_be_bytes()]), message(132, &[&[0; 32]])]
}

/// The peer's offer of its next HTLC.
pub fn add(row: &Row, preimage: Preimage) -> Vec<u8> {
    let Htlc { amount_msat, payment_hash, .. } = htlc(Direction::Received, preimage);
    let (id, amount) = (row.next_id.to_be_bytes(), amount_msat.to_be_bytes());
    message(128, &[&row.id().0, &id, &amount, &payment_hash.0, &EXPIRY.to_be_bytes()])
}

pub fn offer(preimage: Preimage) -> Vec<u8> {
    let Htlc { amount_msat, cltv_expiry, payment_hash, .. } = htlc(Direction::Offered, preimage);
    message(1004, &[&amount_msat.to_be_bytes(), &cltv_expiry.to_be_bytes(), &payment_hash.0])
}

/// What `onchaind` says of a forward for which it finds no output.
pub fn missing(Preimage(bytes): Preimage) -> Vec<u8> {
    message(5009, &[&[0], &ONWARD_EXPIRY.to_be_bytes(), &[0; 8], hash160::Hash::hash(&bytes).as_byte_array()])
}

pub fn peers_secrets() -> SideSecrets {
    SideSecrets::from_hash(Side::Counterparty, blake3::Hasher::new().finalize_xof())
}

pub fn long(bytes: &[u8]) -> Vec<u8> {
    quorumwatch_cln::socket::framed(bytes)
}

pub fn with_psbt(tx: &Transaction) -> Vec<u8> {
    [long(&consensus::serialize(tx)), long(&[])].concat()
}

fn htlc_list(built: &tx::CommitmentTx) -> Vec<u8> {
    let encode = |tx::HtlcOutput { htlc, .. }: &tx::HtlcOutput| {
        let side = u8::from(htlc.direction == Direction::Received);
        [&[side][..], &htlc.amount_msat.to_be_bytes(), &htlc.payment_hash.0, &htlc.cltv_expiry.to_be_bytes()]
            .concat()
    };
    (built.htlcs.len() as u16).to_be_bytes().into_iter().chain(built.htlcs.iter().flat_map(encode)).collect()
}

fn new_row(keys: Basepoints, txid: [u8; 32]) -> Result<Row> {
    let params = ChannelParams {
        funding: Funding { txid, vout: 1, value_sat: 2 * BALANCE_SAT + FEE_SAT + 660 },
        holder_is_funder: false,
        holder: Party { keys, to_self_delay: 72 },
        counterparty: Party { keys: peers_secrets().basepoints(), to_self_delay: 144 },
        limits: None,
        close_script: Vec::new(),
    };
    let (to_holder_sat, to_counterparty_sat) = (BALANCE_SAT, BALANCE_SAT);
    let commitment =
        Commitment { number: 0, to_holder_sat, to_counterparty_sat, fee_sat: FEE_SAT, htlcs: Arc::new([]) };
    let tx = peers_secrets().own_commitment(&params, &commitment)?.tx;
    Ok(Row {
        params,
        commitment,
        tx,
        htlcs: [].into(),
        feerate_per_kw: 0,
        next_id: 0,
        offers: 0,
        is_reestablished: false,
        is_stub: false,
        closed_by: None,
        close_message: String::new(),
    })
}

impl Row {
    pub fn add(&mut self, htlc: Htlc) -> u64 {
        *self.balance(htlc.direction.payer()) -= htlc.amount_sat();
        self.htlcs.insert(self.next_id, (htlc, Fate::Pending));
        self.offers += u64::from(htlc.direction == Direction::Offered);
        self.next_id += 1;
        self.next_id - 1
    }

    pub fn remove(&mut self, id: u64, to: Side) {
        let (htlc, _) = self.htlcs.remove(&id).expect("there is such an HTLC");
        *self.balance(to) += htlc.amount_sat();
    }

    fn balance(&mut self, side: Side) -> &mut u64 {
        if side == Side::Holder {
            &mut self.commitment.to_holder_sat
        } else {
            &mut self.commitment.to_counterparty_sat
        }
    }

    pub fn advance(&mut self) {
        self.commitment.number += 1;
        self.commitment.htlcs = self.htlcs.values().map(|(htlc, _)| *htlc).collect();
    }

    /// The node pays the commitment's fee at the channel's rate.
    pub fn pay_fee(&mut self) {
        let Commitment { to_holder_sat, fee_sat, htlcs, .. } = &mut self.commitment;
        let due_sat = channel::commitment_weight(htlcs.len()).to_wu() * u64::from(self.feerate_per_kw) / 1000;
        (*to_holder_sat, *fee_sat) = (*to_holder_sat + *fee_sat - due_sat, due_sat);
    }

    /// Has the signer validate our commitment, and returns it.
    pub fn validate(&self, signer: &mut Wire) -> Result<Transaction> {
        let number = self.commitment.number.to_be_bytes();
        let point: Point = Reader(&signer.ask(message(18, &[&number]))?[2..]).point().context("no point")?;
        let built = peers_secrets().other_commitment(&self.params, point, &self.commitment)?;
        let signed = peers_secrets().sign_other_commitment(&self.params, point, &self.commitment)?;
        let htlcs: Vec<_> =
            signed.htlcs.iter().flat_map(|signature| [&signature.0[..], &[0x83]].concat()).collect();
        let (tx, count) = (with_psbt(&built.tx), (signed.htlcs.len() as u16).to_be_bytes());
        let rate = self.feerate_per_kw.to_be_bytes();
        signer.ask(message(
            35,
            &[&tx, &htlc_list(&built), &number, &rate, &signed.commitment.0, &[1], &count, &htlcs],
        ))?;
        Ok(built.tx)
    }

    pub fn sign(&self, signer: &mut Wire) -> Result<Signature> {
        let built = peers_secrets().own_commitment(&self.params, &self.commitment)?;
        let (tx, number) = (with_psbt(&built.tx), self.commitment.number.to_be_bytes());
        let rate = self.feerate_per_kw.to_be_bytes();
        let reply = signer
            .ask(message(19, &[&tx, &[0; 33], &built.point.0, &[1], &number, &htlc_list(&built), &rate]))?;
        Ok(Signature(reply[2..66].try_into()?))
    }
}

impl Node {
    pub fn client(&mut self, dbid: u64, permissions: u64) -> Result<Wire> {
        self.signer().ask(message(9, &[&PEER, &dbid.to_be_bytes(), &permissions.to_be_bytes()]))?;
        self.signer().take_socket()
    }

    fn next_dbid(&self) -> u64 {
        self.database.lock().rows.len() as u64 + 1
    }

    pub fn start_with<const N: usize>(&mut self) -> Result<[u64; N]> {
        self.start()?;
        let opened: Vec<_> = (0..N).map(|_| self.open(rand::random())).collect::<Result<_>>()?;
        Ok(opened[..].try_into()?)
    }

    /// Before the first start.
    pub fn add_unguarded(&self) -> Result<u64> {
        let dbid = self.next_dbid();
        self.database.lock().rows.insert(dbid, new_row(peers_secrets().basepoints(), rand::random())?);
        Ok(dbid)
    }

    /// The peer funds it with that transaction, and gives the node half.
    pub fn open(&mut self, txid: [u8; 32]) -> Result<u64> {
        self.open_with(txid, |_| {})
    }

    /// The signer declines openings until the cluster has given it terms and keys, which may be just after its start.
    fn keys_if_stocked(&mut self, dbid: u64) -> Result<Option<Basepoints>> {
        let verdict = self.hook("openchannel", json!({ "openchannel": {} }))?;
        if verdict["error_message"].as_str().is_some_and(|cause| cause.contains("cluster has answered")) {
            return Ok(None);
        }
        self.signer().ask(message(30, &[&PEER, &dbid.to_be_bytes()]))?;
        let reply = self.signer().ask(message(10, &[&PEER, &dbid.to_be_bytes()]))?;
        let keys = hsm::basepoints(&mut Reader(&reply[2..])).context("no keys")?;
        Ok((keys.funding != keys.htlc).then_some(keys))
    }

    /// As far as the first commitment.
    pub fn begin_opening(
        &mut self,
        txid: [u8; 32],
        adjust: impl FnOnce(&mut Row),
    ) -> Result<(u64, Row, Wire)> {
        let dbid = self.next_dbid();
        let mut keys = Ok(None);
        until("the signer's stock", || {
            keys = self.keys_if_stocked(dbid);
            !matches!(keys, Ok(None))
        })?;
        let mut row = new_row(keys?.context("no keys")?, txid)?;
        row.params.close_script = self.cluster.layout().sweep_script().into_bytes();
        adjust(&mut row);
        let is_funder = row.params.holder_is_funder;
        let (value_sat, mut signer) = (row.params.funding.value_sat, self.client(dbid, CHANNELD)?);
        let funding = [&value_sat.to_be_bytes()[..], &[0; 8], &txid, &[0, 1]].concat();
        let close_to = short(&row.params.close_script);
        let theirs = &hsm::reply::basepoints(&row.params.counterparty.keys)[2..];
        signer.ask(message(
            31,
            &[
                &[is_funder.into()],
                &funding,
                &[0, 144],
                &close_to,
                &[0],
                theirs,
                &[0, 72, 0, 0],
                &short(&[0x40, 0x10, 0]),
            ],
        ))?;
        Ok((dbid, row, signer))
    }

    pub fn open_with(&mut self, txid: [u8; 32], adjust: impl FnOnce(&mut Row)) -> Result<u64> {
        let (dbid, mut row, mut signer) = self.begin_opening(txid, adjust)?;
        let (is_funder, value_sat) = (row.params.holder_is_funder, row.params.funding.value_sat);
        is_funder.then(|| row.sign(&mut signer)).transpose()?;
        row.tx = row.validate(&mut signer)?;
        (!is_funder).then(|| row.sign(&mut signer)).transpose()?;
        let output = TxOut {
            value: Amount::from_sat(value_sat),
            script_pubkey: tx::funding_script(&row.params).to_p2wsh(),
        };
        self.cluster.chain().fund(&[(tx::funding_outpoint(&row.params), output)])?;
        self.database.lock().rows.insert(dbid, row);
        self.connect(dbid)?;
        Ok(dbid)
    }

    /// Starts a `channeld`, and returns whether its first message has reached it unchanged.
    pub fn connect(&mut self, dbid: u64) -> Result<bool> {
        let signer = self.client(dbid, CHANNELD)?;
        signer.send(message(hsm::TAP_CHANNELD, &[]));
        let (mut master, peer, init) = (Tapped::new(&signer)?, Tapped::new(&signer)?, self.row(dbid).init());
        master.daemon.send(b"its version".to_vec());
        master.outer.hear()?;
        let heard = master.tell(init.clone())?;
        self.daemons.insert(dbid, Channeld { signer, master, peer, init: heard.clone() });
        Ok(heard == init)
    }

    pub fn openingd(&mut self) -> Result<Openingd> {
        let dbid = self.next_dbid();
        let signer = self.client(dbid, CHANNELD)?;
        signer.send(message(hsm::TAP_OPENINGD, &[]));
        Ok(Openingd { master: Tapped::new(&signer)?, peer: Tapped::new(&signer)?, _signer: signer })
    }

    pub fn channeld(&mut self, dbid: u64) -> &mut Channeld {
        self.daemons.get_mut(&dbid).expect("the peer is connected")
    }

    pub fn onchaind(&mut self, dbid: u64) -> Result<Tapped> {
        let signer = self.client(dbid, ONCHAIND)?;
        signer.send(message(hsm::TAP_ONCHAIND, &[]));
        let mut master = Tapped::new(&signer)?;
        master.tell(b"its first message".to_vec())?;
        Ok(master)
    }

    /// Takes a change into both commitments, as far as storing ours.
    pub fn commit_unrevoked<T>(&mut self, dbid: u64, change: impl FnOnce(&mut Row) -> T) -> Result<T> {
        let (old, changed) = (self.row(dbid).commitment.number, self.edit(dbid, change));
        self.edit(dbid, Row::advance);
        let (row, signer) = (self.row(dbid), &mut self.channeld(dbid).signer);
        row.sign(signer)?;
        signer.ask(message(36, &[&old.to_be_bytes(), &peers_secrets().commitment_secret(old).0]))?;
        let tx = row.validate(signer)?;
        self.edit(dbid, |row| row.tx = tx);
        Ok(changed)
    }

    /// Returns the secret of our last commitment but one.
    pub fn revoke(&mut self, dbid: u64) -> Result<Vec<u8>> {
        let old = self.row(dbid).commitment.number - 1;
        Ok(self.channeld(dbid).signer.ask(message(40, &[&old.to_be_bytes()]))?[2..34].to_vec())
    }

    pub fn commit<T>(&mut self, dbid: u64, change: impl FnOnce(&mut Row) -> T) -> Result<T> {
        if self.row(dbid).params.holder.keys == peers_secrets().basepoints() {
            let (old, changed) = (self.row(dbid).commitment.number, self.edit(dbid, change));
            self.edit(dbid, Row::advance);
            return self.channeld(dbid).signer.ask(message(40, &[&old.to_be_bytes()])).map(|_| changed);
        }
        let changed = self.commit_unrevoked(dbid, change)?;
        self.revoke(dbid).map(|_| changed)
    }

    /// Returns the HTLC's id.
    pub fn receive(&mut self, dbid: u64, preimage: Preimage) -> Result<u64> {
        let add = add(&self.row(dbid), preimage);
        self.channeld(dbid).peer.tell(add)?;
        self.commit(dbid, |row| row.add(htlc(Direction::Received, preimage)))
    }

    /// Returns the ids of the incoming HTLC and of the onward one.
    pub fn forward(&mut self, up: u64, down: u64, preimage: Preimage) -> Result<(u64, u64)> {
        let incoming = self.receive(up, preimage)?;
        Ok((incoming, self.pass_on(up, incoming, down, preimage)?))
    }

    pub fn pass_on(&mut self, up: u64, incoming: u64, down: u64, preimage: Preimage) -> Result<u64> {
        self.channeld(down).master.tell(offer(preimage)).context("the forward is declined")?;
        let onward = self.commit(down, |row| row.add(htlc(Direction::Offered, preimage)))?;
        self.send_offer(down, preimage)?;
        self.database.lock().forwards.push(json!({
            "in_channel": up.to_string(), "in_htlc_id": incoming, "out_channel": down.to_string(), "out_htlc_id": onward,
        }));
        Ok(onward)
    }

    /// Returns once the peer has heard it, and the commitment that follows.
    pub fn send_offer(&mut self, down: u64, preimage: Preimage) -> Result<()> {
        let peer = &mut self.channeld(down).peer;
        for sent in signed_offer(preimage, ONWARD_EXPIRY) {
            peer.daemon.send(sent);
            peer.outer.hear()?;
        }
        Ok(())
    }

    /// A start puts each HTLC that is undecided to the plugins again.
    pub fn replay(&mut self, dbid: u64, id: u64, onion: Value) -> Result<Value> {
        let hash = hex::encode(self.row(dbid).htlcs[&id].0.payment_hash.0);
        self.hook_if_taken(
            "htlc_accepted",
            json!({ "onion": onion, "htlc": { "id": id, "payment_hash": hash } }),
        )
    }

    pub fn forget(&mut self, dbid: u64) -> Result<()> {
        self.daemons.remove(&dbid);
        self.signer().ask(message(34, &[&PEER, &dbid.to_be_bytes()])).map(drop)
    }

    pub fn publish_peers_commitment(&mut self, dbid: u64) -> Result<()> {
        let row = self.row(dbid);
        let ours = row.sign(&mut self.channeld(dbid).signer)?;
        let mut signed = peers_secrets().own_commitment(&row.params, &row.commitment)?.tx;
        let theirs =
            channel::curve::sign(&tx::funding_sighash(&row.params, &signed), &peers_secrets().funding);
        signed.input[0].witness = tx::funding_witness(&row.params, &ours, &theirs).context("no witness")?;
        ensure!(self.cluster.chain().submit(&[signed])?.iter().all(Result::is_ok));
        Ok(())
    }

    pub fn pay_onward(&mut self, dbid: u64, id: u64, preimage: Preimage) -> Result<()> {
        let fulfil = message(130, &[&self.row(dbid).id().0, &id.to_be_bytes(), &preimage.0]);
        self.channeld(dbid).peer.tell(fulfil)?;
        self.commit(dbid, |row| row.remove(id, Side::Counterparty))
    }

    pub fn decide(&self, dbid: u64, id: u64, fate: Fate) {
        self.edit(dbid, |row| row.htlcs.get_mut(&id).expect("there is such an HTLC").1 = fate);
    }

    pub fn order_refund(&mut self, dbid: u64, id: u64) -> &mut Wire {
        self.decide(dbid, id, Fate::Failed);
        let master = &mut self.channeld(dbid).master;
        master.outer.send(message(1006, &[&failure(id)]));
        &mut master.daemon
    }

    /// It must reach the payer neither now nor after a reconnect.
    pub fn try_refund(&mut self, dbid: u64, id: u64) -> Result<()> {
        let is_sent = self.order_refund(dbid, id).hear_within(A_WHILE).is_some()
            || self.connect(dbid)?
            || self.channeld(dbid).master.daemon.hear_within(A_WHILE).is_some();
        ensure!(
            !is_sent,
            "{PAYMENT_SAT} sat are lost: the payer is refunded, and the payee can have them too"
        );
        Ok(())
    }

    pub fn force_close(&mut self, dbid: u64, cause: &'static str) -> Result<()> {
        self.edit(dbid, |row| row.closed_by = Some(cause));
        self.daemons.remove(&dbid);
        ensure!(self.sign_our_commitment(dbid)? == hsm::reply::close_signature(hsm::FALSE_SIGNATURE));
        Ok(())
    }

    pub fn sign_our_commitment(&mut self, dbid: u64) -> Result<Vec<u8>> {
        let row = self.row(dbid);
        let (tx, number) = (with_psbt(&row.tx), row.commitment.number.to_be_bytes());
        self.signer().ask(message(5, &[&PEER, &dbid.to_be_bytes(), &tx, &PEER, &number]))
    }
}
