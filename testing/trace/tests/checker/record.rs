//! Builds the record of a run by hand. Scripts are not checked by the checker, so they are only shaped right.

use bitcoin::absolute::LockTime;
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Txid, Witness};
use quorumwatch_trace::record::*;
use quorumwatch_trace::report::{Promise, Status};
use quorumwatch_trace::{LineWriter, Report};

const OBSCURE: u64 = 0x2bb0_3852_1914;
pub const OURS: u64 = 49_960_000;
pub const THEIRS: u64 = 50_000_000;
pub const HTLC: u64 = 30_000;
pub const ANCHOR: u64 = 330;
pub const COIN: u64 = 250_000;
pub const SWEEP: u8 = 1;
pub const WALLET: u8 = 2;
pub const DELAYED: u8 = 3;

pub struct Record {
    channels: u32,
    pub client: Vec<ClientLine>,
    pub chain: Vec<ChainLine>,
    pub faults: Vec<FaultLine>,
    pub placement: Vec<PlacementLine>,
    pub lag: Vec<LagLine>,
    pub run: Run,
    height: u32,
    mempool: Vec<Txid>,
}

impl Record {
    pub fn new(channels: u32) -> Self {
        let chain = vec![ChainLine::Block { t: -1.0, height: 200, txids: Vec::new() }];
        let run = Run { sweep_script: Some(script(SWEEP)), ..Run::default() };
        Self {
            channels,
            client: vec![],
            chain,
            faults: vec![],
            placement: vec![],
            lag: vec![],
            run,
            height: 200,
            mempool: vec![],
        }
    }

    pub fn save(&mut self, ch: u32, state: u64, t: f64) -> &mut ClientLine {
        let stake = Stake {
            number: state,
            htlcs: 1,
            ours_sat: 50_000_000,
            offered_expiry: Some(1200),
            received_expiry: None,
        };
        let line = self.request(Request::Update, ch, t, Outcome::Saved);
        (line.state, line.secret, line.stake) = (Some(state), Some(secret(ch, state - 1)), Some(stake));
        line
    }

    pub fn request(&mut self, op: Request, ch: u32, t: f64, result: Outcome) -> &mut ClientLine {
        self.client.push(ClientLine::new(op, ch, t, t + 2.0, result));
        self.client.last_mut().unwrap()
    }

    pub fn fault(&mut self, t: f64, fields: &str) {
        self.faults.push(serde_json::from_str(&format!(r#"{{"t": {t}, {fields}}}"#)).unwrap());
    }

    pub fn each(&mut self, t: f64, op: &str, replicas: &[u8]) {
        replicas.iter().for_each(|replica| self.fault(t, &format!(r#""op": "{op}", "replica": {replica}"#)));
    }

    /// Submits a transaction that the chain refuses.
    pub fn offer(&mut self, t: f64, from: &str, tx: &Transaction) {
        self.chain.push(ChainLine::Submit {
            t,
            from: from.into(),
            hex: serialize_hex(tx),
            accepted: false,
            reason: None,
            process: None,
        });
    }

    /// Submits a transaction that the next block takes.
    pub fn send(&mut self, t: f64, from: &str, tx: &Transaction) -> Txid {
        self.chain.push(ChainLine::Submit {
            t,
            from: from.into(),
            hex: serialize_hex(tx),
            accepted: true,
            reason: None,
            process: None,
        });
        self.mempool.push(tx.compute_txid());
        tx.compute_txid()
    }

    pub fn mine(&mut self, t: f64, blocks: u32) {
        for _ in 0..blocks {
            self.height += 1;
            self.chain.push(ChainLine::Block {
                t,
                height: self.height,
                txids: std::mem::take(&mut self.mempool),
            });
        }
    }

    /// What the removed blocks held is dropped, and must be sent again.
    pub fn reorg(&mut self, t: f64, depth: u32) {
        for _ in 0..depth {
            self.chain.push(ChainLine::Disconnect { t, height: self.height, txids: Vec::new() });
            self.height -= 1;
        }
        self.mine(t, depth + 1);
    }

    pub fn write(&self, dir: &std::path::Path) {
        let mut files = Recorder::create(dir).unwrap();
        for ch in 0..self.channels {
            let cell = self.run.header.cell_of(ch);
            files
                .channels
                .write(&ChannelLine {
                    ch,
                    funding: funding(ch),
                    obscure: OBSCURE,
                    node: self.run.header.node_of(ch),
                    cell,
                })
                .unwrap();
            files
                .coins
                .write(&CoinLine { outpoint: coin(ch), sat: COIN, script: script(WALLET), cell })
                .unwrap();
        }
        self.client.iter().for_each(|line| files.client.write(line).unwrap());
        self.faults.iter().for_each(|line| files.faults.write(line).unwrap());
        self.lag.iter().for_each(|line| files.lag.write(line).unwrap());
        files.flush().unwrap();
        let mut chain = LineWriter::create(&dir.join(CHAIN)).unwrap();
        self.chain.iter().for_each(|line| chain.write(line).unwrap());
        chain.flush().unwrap();
        let mut placement = LineWriter::create(&dir.join(PLACEMENT)).unwrap();
        self.placement.iter().for_each(|line| placement.write(line).unwrap());
        placement.flush().unwrap();
        self.run.write(dir).unwrap();
    }

    /// Judges the record, and asserts that exactly these promises were broken.
    #[track_caller]
    pub fn breaks(&self, promises: &[Promise]) -> Report {
        let dir = tempfile::tempdir().unwrap();
        self.write(dir.path());
        let report = quorumwatch_trace::check(dir.path()).unwrap();
        let broken = report.verdicts.iter().filter(|verdict| verdict.status == Status::Broken);
        assert_eq!(broken.map(|verdict| verdict.id).collect::<Vec<_>>(), promises, "{report}");
        assert_eq!(report.passed(), promises.is_empty());
        report
    }
}

pub fn status_of(report: &Report, promise: Promise) -> Status {
    report.verdicts.iter().find(|verdict| verdict.id == promise).unwrap().status
}

/// BOLT 3's `generate_from_seed`.
fn secret(ch: u32, number: u64) -> Secret {
    let index = (1 << 48) - 1 - number;
    let mut secret = sha256::Hash::hash(&ch.to_le_bytes()).to_byte_array();
    for bit in (0..48).rev().filter(|bit| index >> bit & 1 == 1) {
        secret[bit / 8] ^= 1 << (bit % 8);
        secret = sha256::Hash::hash(&secret).to_byte_array();
    }
    Secret(secret)
}

fn script(tag: u8) -> ScriptBuf {
    ScriptBuf::from_bytes(vec![tag; 22])
}

fn funding(ch: u32) -> OutPoint {
    OutPoint::new(Txid::from_byte_array([1; 32]), ch)
}

pub fn coin(number: u32) -> OutPoint {
    OutPoint::new(Txid::from_byte_array([2; 32]), number)
}

/// Spends `inputs` to outputs given as an amount and a script's tag.
pub fn spend(inputs: &[OutPoint], outputs: &[(u64, u8)]) -> Transaction {
    let input = |outpoint: &OutPoint| TxIn { previous_output: *outpoint, ..TxIn::default() };
    let output =
        |(sat, tag): &(u64, u8)| TxOut { value: Amount::from_sat(*sat), script_pubkey: script(*tag) };
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: inputs.iter().map(input).collect(),
        output: outputs.iter().map(output).collect(),
    }
}

/// Sweeps one output, paying 1,000 sat.
pub fn sweep(txid: Txid, vout: u32, sat: u64) -> Transaction {
    spend(&[OutPoint::new(txid, vout)], &[(sat - 1000, SWEEP)])
}

/// Has an anchor, an HTLC, our balance and theirs, in that order.
pub fn commitment(ch: u32, number: u64) -> Transaction {
    let mut tx = spend(&[funding(ch)], &[ANCHOR, HTLC, OURS, THEIRS].map(|sat| (sat, DELAYED)));
    let hidden = number ^ OBSCURE;
    tx.input[0].sequence = Sequence(0x8000_0000 | (hidden >> 24) as u32);
    tx.lock_time = LockTime::from_consensus(0x2000_0000 | hidden as u32 & 0xff_ffff);
    tx
}

pub fn with_witness(mut tx: Transaction, item: &[u8]) -> Transaction {
    tx.input[0].witness = Witness::from_slice(&[item]);
    tx
}
