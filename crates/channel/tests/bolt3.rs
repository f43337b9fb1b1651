//! The test vectors of BOLT 3's appendices D, E and F, as JSON in `shared/vectors/bolt3` beside the
//! repository, or in `$BOLT3_VECTORS`. Without that folder they show as ignored, and
//! `ldk_oracle.rs` covers the same code.

use std::{env, fs, path::PathBuf, process::ExitCode, sync::Arc};

use bitcoin::{
    Amount, EcdsaSighashType, Txid, consensus::encode::serialize_hex, hashes::Hash, secp256k1::SecretKey,
    sighash::SighashCache,
};
use libtest_mimic::{Arguments, Trial};
use quorumwatch_channel::{
    ANCHOR_SAT, ChannelParams, Commitment, Direction, Funding, Htlc, Party, Point, Preimage, Revocation,
    Revocations, Secret, Side, SideSecrets, curve,
    tx::{self, CommitmentTx, Scripts},
};
use serde_json::Value;

const FIRST_INDEX: u64 = (1 << 48) - 1;

fn main() -> ExitCode {
    let beside = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../shared/vectors/bolt3");
    let folder = PathBuf::from(env::var_os("BOLT3_VECTORS").unwrap_or(beside.into()));
    let trial = |name: &str, test: fn(Value)| {
        let file = folder.join(name).with_extension("json");
        let run = move || {
            test(serde_json::from_slice(&fs::read(file)?)?);
            Ok(())
        };
        Trial::test(name, run).with_ignored_flag(!folder.is_dir())
    };
    let trials = vec![
        trial("secret_generation", secret_generation),
        trial("secret_storage", secret_storage),
        trial("key_derivation", key_derivation),
        trial("commitment_anchors", anchor_commitments_of_either_side),
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}

fn bytes<const N: usize>(value: &Value) -> [u8; N] {
    hex::decode(value.as_str().unwrap()).unwrap().try_into().unwrap()
}

fn key(value: &Value) -> SecretKey {
    SecretKey::from_slice(&bytes::<32>(value)).unwrap()
}

fn int(value: &Value) -> u64 {
    value.as_u64().unwrap()
}

fn list(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}

/// Secrets that all equal `key`, for a test to override.
fn secrets(side: Side, key: SecretKey) -> SideSecrets {
    let commitment_seed = [0; 32];
    SideSecrets {
        side,
        funding: key,
        revocation: key,
        payment: key,
        delayed_payment: key,
        htlc: key,
        commitment_seed,
    }
}

fn params(local: &SideSecrets, remote: &SideSecrets, funding: Funding) -> ChannelParams {
    let party = |secrets: &SideSecrets| Party { keys: secrets.basepoints(), to_self_delay: 144 };
    let holder_is_funder = local.side == Side::Holder;
    let (holder, counterparty) = if holder_is_funder { (local, remote) } else { (remote, local) };
    ChannelParams {
        funding,
        holder_is_funder,
        holder: party(holder),
        counterparty: party(counterparty),
        limits: None,
        close_script: Vec::new(),
    }
}

fn secret_generation(vectors: Value) {
    assert_eq!(list(&vectors["cases"]).len(), 5);
    for case in list(&vectors["cases"]) {
        let others = secrets(Side::Holder, SecretKey::from_slice(&[1; 32]).unwrap());
        let secrets = SideSecrets { commitment_seed: bytes(&case["seed"]), ..others };
        assert_eq!(secrets.commitment_secret(FIRST_INDEX - int(&case["index"])).0, bytes(&case["secret"]));
    }
}

fn secret_storage(vectors: Value) {
    assert_eq!(list(&vectors["cases"]).len(), 9);
    for case in list(&vectors["cases"]) {
        let mut store = Revocations::default();
        for step in list(&case["steps"]) {
            let (number, secret) = (FIRST_INDEX - int(&step["index"]), Secret(bytes(&step["secret"])));
            let accepted = store.insert(Revocation { number, secret }).is_ok();
            assert_eq!(step["accepted"], accepted, "{}", case["name"]);
            assert_eq!(store.get(number), accepted.then_some(secret));
        }
    }
}

fn key_derivation(vectors: Value) {
    let (inputs, expected) = (&vectors["inputs"], &vectors["expected"]);
    let [local, remote] =
        [Side::Holder, Side::Counterparty].map(|side| secrets(side, key(&inputs["base_secret"])));
    let params = params(&local, &remote, Funding { txid: [0; 32], vout: 0, value_sat: 0 });
    let secret = Secret(bytes(&inputs["per_commitment_secret"]));
    let point = secret.point().unwrap();
    assert_eq!(point.0, bytes(&inputs["per_commitment_point"]));
    assert_eq!(local.basepoints().htlc.0, bytes(&inputs["base_point"]));

    let scripts = Scripts::derive(&params, Side::Holder, point).unwrap();
    assert_eq!(scripts.htlc_key(Side::Holder).serialize(), bytes(&expected["localpubkey"]));
    assert_eq!(scripts.revocation_key().serialize(), bytes(&expected["revocationpubkey"]));
    assert_eq!(local.htlc_key(&params, &point), key(&expected["localprivkey"]));
    assert_eq!(local.delayed_key(&params, &point), key(&expected["localprivkey"]));
    assert_eq!(remote.revocation_key(&params, &secret), Some(key(&expected["revocationprivkey"])));
}

fn anchor_commitments_of_either_side(vectors: Value) {
    for owner in [Side::Holder, Side::Counterparty] {
        let channel = Channel::new(&vectors, owner);
        let htlc_txs: usize = list(&vectors["cases"]).iter().map(|case| channel.check(case)).sum();
        assert_eq!((list(&vectors["cases"]).len(), htlc_txs), (9, 15));
    }
}

/// Appendix F's channel, in which `local` owns every commitment.
struct Channel<'a> {
    vectors: &'a Value,
    local: SideSecrets,
    remote: SideSecrets,
    params: ChannelParams,
    point: Point,
}

impl<'a> Channel<'a> {
    fn new(vectors: &'a Value, owner: Side) -> Self {
        let (channel, secret) = (&vectors["channel"], |name: &str| key(&vectors["secret_keys"][name]));
        let local = SideSecrets {
            funding: secret("local_funding_privkey"),
            delayed_payment: secret("local_delayed_payment_basepoint_secret"),
            ..secrets(owner, secret("local_payment_basepoint_secret"))
        };
        let remote = SideSecrets {
            funding: secret("remote_funding_privkey"),
            revocation: secret("remote_revocation_basepoint_secret"),
            ..secrets(owner.other(), secret("remote_payment_basepoint_secret"))
        };
        let txid = channel["funding_txid"].as_str().unwrap().parse::<Txid>().unwrap().to_byte_array();
        let value_sat = int(&channel["funding_amount_satoshi"]);
        let params = params(&local, &remote, Funding { txid, vout: 0, value_sat });
        assert_eq!(channel["obscuring_factor"], format!("{:012x}", tx::obscuring_factor(&params)));
        assert_eq!(channel["funding_witness_script"], tx::funding_script(&params).to_hex_string());
        let point = Point(bytes(&vectors["public_keys"]["local_per_commitment_point"]));
        Self { vectors, local, remote, params, point }
    }

    fn pooled(&self, id: &Value) -> &Value {
        &self.vectors["htlcs"][int(id) as usize]
    }

    /// Trimming and fees are the node's business, so the test applies BOLT 3's rules itself.
    fn commitment(&self, case: &Value) -> Commitment {
        let (dust, holder_owns) = (int(&case["dust_limit_satoshi"]), self.local.side == Side::Holder);
        let htlcs = list(&case["htlc_ids"]).iter().map(|id| self.pooled(id)).map(|htlc| Htlc {
            direction: if (htlc["direction"] == "offered") == holder_owns {
                Direction::Offered
            } else {
                Direction::Received
            },
            amount_msat: int(&htlc["amount_msat"]),
            payment_hash: Preimage(bytes(&htlc["preimage"])).hash(),
            cltv_expiry: int(&htlc["cltv_expiry"]) as u32,
        });
        let htlcs: Arc<[_]> = htlcs.filter(|htlc| htlc.amount_sat() >= dust).collect();
        let fee_sat = int(&case["feerate_per_kw"]) * (1124 + 172 * htlcs.len() as u64) / 1000;
        let trim = |sat| if sat < dust { 0 } else { sat };
        let local = trim((int(&case["to_local_msat"]) / 1000).saturating_sub(fee_sat + 2 * ANCHOR_SAT));
        let remote = trim(int(&case["to_remote_msat"]) / 1000);
        let (to_holder_sat, to_counterparty_sat) =
            if holder_owns { (local, remote) } else { (remote, local) };
        let number = int(&self.vectors["channel"]["commitment_number"]);
        Commitment { number, to_holder_sat, to_counterparty_sat, fee_sat, htlcs }
    }

    /// Returns how many HTLC transactions it compared.
    fn check(&self, case: &Value) -> usize {
        let Self { local, remote, params, point, .. } = self;
        let commitment = self.commitment(case);
        let remotes = remote.sign_other_commitment(params, *point, &commitment).unwrap();
        let built = CommitmentTx::build(params, local.side, *point, &commitment).unwrap();
        assert_eq!(built.verify(params, &remotes), Ok(()));
        assert_eq!(tx::commitment_number(params, &built.tx), Some(commitment.number));

        let mut signatures = [curve::sign(&built.sighash(params), &local.funding), remotes.commitment];
        signatures.rotate_left(local.side as usize);
        let mut signed = built.tx.clone();
        signed.input[0].witness = tx::funding_witness(params, &signatures[0], &signatures[1]).unwrap();
        assert_eq!(case["commitment_tx"], serialize_hex(&signed), "{}", case["name"]);

        assert_eq!(built.htlcs.len(), list(&case["htlc_txs"]).len());
        for ((output, remotes), expected) in
            built.htlcs.iter().zip(&remotes.htlcs).zip(list(&case["htlc_txs"]))
        {
            let mut signed = built.htlc_tx(output);
            let value = Amount::from_sat(output.htlc.amount_sat());
            let sighash = SighashCache::new(&signed).p2wsh_signature_hash(
                0,
                &output.script,
                value,
                EcdsaSighashType::All,
            );
            let own = curve::sign(&sighash.unwrap().into(), &local.htlc_key(params, point));
            let preimage = Preimage(bytes(&self.pooled(&expected["htlc_id"])["preimage"]));
            let preimage = (expected["kind"] == "success").then_some(preimage);
            signed.input[0].witness = tx::htlc_witness(&output.script, &own, remotes, preimage).unwrap();
            assert_eq!(expected["tx"], serialize_hex(&signed), "{}", case["name"]);
        }
        built.htlcs.len()
    }
}
