//! The calls that submit transactions, every one of which is recorded.

use std::sync::{Arc, Weak};

use bitcoin::Wtxid;
use bitcoind::{Rejection, RejectionKind, RpcError};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde_json::json;

use super::call::{Call, Outcome, decode_transaction, invalid_parameter};
use super::{Server, place_of, record_failed};
use crate::admission::{BAD_TOPOLOGY, MAX_PACKAGE_COUNT, is_child_with_parents, spent_by};
use crate::candidate::Candidate;
use crate::ledger::Route;
use crate::{Chain, Place};

/// Several blocks' worth. Forgetting them costs only a second check.
const MAX_KNOWN: usize = 1 << 16;

/// The transactions that some node has or is judging. Five nodes share one machine, and so one check of each.
#[derive(Default)]
pub(super) struct Known(Mutex<FxHashMap<Wtxid, Weak<Candidate>>>);

impl Known {
    fn share(&self, candidate: Candidate) -> Arc<Candidate> {
        let mut known = self.0.lock();
        if known.len() >= MAX_KNOWN {
            known.clear();
        }
        known.get(&candidate.wtxid).and_then(Weak::upgrade).unwrap_or_else(|| {
            let candidate = Arc::new(candidate);
            known.insert(candidate.wtxid, Arc::downgrade(&candidate));
            candidate
        })
    }
}

#[derive(Clone, Copy)]
enum Kind {
    Single(Route),
    Package,
}

impl Kind {
    fn of(call: &Call) -> Option<Self> {
        match call.method.as_str() {
            "sendrawtransaction" => Some(Self::Single(Route::Relay)),
            "sim_submit" => Some(Self::Single(Route::Miner)),
            "submitpackage" => Some(Self::Package),
            _ => None,
        }
    }
}

pub(super) struct Submission {
    kind: Kind,
    hexes: Vec<String>,
    members: Vec<Arc<Candidate>>,
}

impl Submission {
    pub fn is_named_by(call: &Call) -> bool {
        Kind::of(call).is_some()
    }

    /// Decodes a submitting call and runs its scripts ahead of time. `None` for any other call.
    pub fn prepare(server: &Server, place: Place, call: &Call) -> Option<Result<Self, RpcError>> {
        let submission = Self::decode(&server.known, Kind::of(call)?, call);
        if let Ok(Self { members, .. }) = &submission {
            for member in members {
                let chain = server.chain.read();
                let mempool = chain.node(place).mempool;
                let is_new = mempool.get(member.txid).is_none();
                let spent = is_new.then(|| spent_by(&chain.ledger, mempool, member, members)).flatten();
                drop(chain);
                if let Some(spent) = spent {
                    // The verdict is kept in the candidate, and reported when its turn comes.
                    drop(member.check_scripts(&spent, true));
                }
            }
        }
        Some(submission)
    }

    fn decode(known: &Known, kind: Kind, call: &Call) -> Result<Self, RpcError> {
        let hexes: Vec<String> = match kind {
            Kind::Single(_) => vec![call.required(0)?],
            Kind::Package => call.required(0)?,
        };
        let members = hexes.iter().map(|hex| Ok(known.share(Candidate::new(decode_transaction(hex)?))));
        Ok(Self { kind, members: members.collect::<Result<_, RpcError>>()?, hexes })
    }

    pub fn submit(self, server: &Server, sender: &str) -> Outcome {
        let mut chain = server.write();
        let is_private = matches!(self.kind, Kind::Single(Route::Miner));
        let place = if is_private { Place::Miner } else { place_of(sender) };
        let (outcome, reason) = match self.judge(&mut chain, place) {
            Ok((result, rejection)) => (Ok(result), rejection.map(|rejection| rejection.reason)),
            Err(error) => (Err(error.clone()), Some(error.message)),
        };
        let mut record = server.record.lock();
        for (member, hex) in self.members.iter().zip(self.hexes) {
            let is_in = chain.node(place).mempool.get(member.txid).is_some();
            record.submit(sender, hex, reason.clone().filter(|_| !is_in)).map_err(record_failed)?;
        }
        if !is_private {
            chain.announce(place, &self.members);
        }
        outcome
    }

    /// The call's result, and the rejection that the result of a package may hold.
    fn judge(
        &self,
        chain: &mut Chain,
        place: Place,
    ) -> Result<(serde_json::Value, Option<Rejection>), RpcError> {
        let members = self.members.as_slice();
        match self.kind {
            Kind::Single(route) => {
                chain.gate(place).send(&members[0], route).map_err(error_of)?;
                Ok((json!(members[0].txid), None))
            }
            Kind::Package if !(1..=MAX_PACKAGE_COUNT).contains(&members.len()) => Err(invalid_parameter(
                format!("Array must contain between 1 and {MAX_PACKAGE_COUNT} transactions."),
            )),
            Kind::Package if !is_child_with_parents(members) => {
                Err(RpcError::new(RpcError::VERIFY_ERROR, BAD_TOPOLOGY))
            }
            Kind::Package => {
                let result = chain.gate(place).admit_package(members);
                let txids: Vec<_> = members.iter().map(|member| member.txid).collect();
                Ok((json!(result), result.verdict(&txids).err()))
            }
        }
    }
}

fn error_of(rejection: Rejection) -> RpcError {
    let code = match rejection.kind() {
        RejectionKind::AlreadyConfirmed => RpcError::VERIFY_ALREADY_IN_UTXO_SET,
        RejectionKind::MissingInputs => RpcError::VERIFY_ERROR,
        _ => RpcError::VERIFY_REJECTED,
    };
    RpcError::new(code, rejection.reason)
}
