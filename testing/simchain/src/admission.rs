//! Letting transactions and packages into the mempool, as Core 31 does.

use std::collections::BTreeSet;
use std::slice;
use std::sync::Arc;

use bitcoin::{FeeRate, OutPoint, TxOut};
use bitcoind::reply::{MemberResult, PackageResult};
use bitcoind::{Rejection, RejectionKind};
use rustc_hash::FxHashSet;

use crate::candidate::Candidate;
use crate::ledger::{Ledger, Mined, Route};
use crate::mempool::{Entry, Mempool};
use crate::replacement::{Change, RELAY_RATE, fee_at, total_bid};
use crate::standard::{check_standard, check_standard_spends, check_well_formed, require, total_value};

pub(crate) const MAX_PACKAGE_COUNT: usize = 25;
const MAX_PACKAGE_WEIGHT: u64 = 404_000;
/// A hundred blocks' worth, about what Core's default 300 MB of memory holds.
const MAX_MEMPOOL_WEIGHT: u64 = 400_000_000;
pub(crate) const BAD_TOPOLOGY: &str =
    "package topology disallowed. not child-with-parents or parents depend on each other.";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Occasion {
    Submission,
    /// Coming back after a reorg, which needs no fee and no second look at the scripts.
    Return,
}

/// Why transactions that were judged together did not get in.
enum Failure {
    Member(Rejection),
    Whole(String),
}

/// The way into one node's mempool.
pub(crate) struct Gate<'a> {
    pub ledger: &'a Ledger,
    pub mempool: &'a mut Mempool,
    pub floor: FeeRate,
    pub checks_scripts: bool,
}

impl Gate<'_> {
    /// One transaction, or parents followed by their child.
    pub fn admit_any(&mut self, package: &[Arc<Candidate>]) -> Result<(), Rejection> {
        match package {
            [] => panic!("a package needs a transaction"),
            [only] => self.send(only, Route::Relay),
            [.., child] if !is_child_with_parents(package) => Err(child.reject(BAD_TOPOLOGY)),
            _ => self.admit_package(package).verdict(&Vec::from_iter(package.iter().map(|tx| tx.txid))),
        }
    }

    pub fn send(&mut self, candidate: &Arc<Candidate>, route: Route) -> Result<(), Rejection> {
        if self.has_unspent_output(candidate) {
            return Err(candidate.reject("Transaction outputs already in utxo set"));
        }
        if route == Route::Miner {
            self.mempool.prioritise(candidate.txid);
        }
        self.admit(&Mined { candidate: candidate.clone(), route }, Occasion::Submission)
    }

    pub fn admit(&mut self, mined: &Mined, occasion: Occasion) -> Result<(), Rejection> {
        if self.mempool.get(mined.candidate.txid).is_some() {
            return Ok(());
        }
        let together = slice::from_ref(&mined.candidate);
        self.admit_together(together, mined.route, occasion).map_err(|failure| match failure {
            Failure::Member(rejection) => rejection,
            Failure::Whole(reason) => mined.candidate.reject(reason),
        })
    }

    /// Core's `submitpackage`: each transaction is tried alone, and those that only lack a fee or a
    /// parent are then tried together. `package` must have passed [`is_child_with_parents`].
    pub fn admit_package(&mut self, package: &[Arc<Candidate>]) -> PackageResult {
        let result = |message: &str, errors: Vec<Option<String>>| PackageResult {
            message: message.into(),
            members: (package.iter().zip(errors))
                .map(|(member, error)| (member.wtxid, MemberResult { txid: member.txid, error }))
                .collect(),
        };
        if let Err(reason) = check_package(package) {
            return result(reason, vec![Some("package-not-validated".into()); package.len()]);
        }
        let alone = |member: &Arc<Candidate>| Mined { candidate: member.clone(), route: Route::Relay };
        let mut rejections: Vec<_> =
            package.iter().map(|member| self.admit(&alone(member), Occasion::Submission).err()).collect();
        let may_retry = |rejection: &Rejection| {
            rejection.is_about_fees() || rejection.kind() == RejectionKind::MissingInputs
        };
        let mut message = PackageResult::MEMBER_FAILED.to_owned();
        let left = package.iter().zip(&rejections).filter(|(_, rejection)| rejection.is_some());
        let left: Vec<_> = left.map(|(member, _)| member.clone()).collect();
        if left.len() > 1 && rejections.iter().flatten().all(may_retry) {
            match self.admit_together(&left, Route::Relay, Occasion::Submission) {
                Ok(()) => rejections.fill(None),
                Err(Failure::Whole(reason)) => message = reason,
                Err(Failure::Member(cause)) => {
                    let stale = rejections.iter_mut().flatten().find(|old| old.txid == cause.txid);
                    *stale.expect("only rejected members are tried again") = cause;
                }
            }
        }
        if rejections.iter().all(Option::is_none) {
            message = PackageResult::SUCCESS.into();
        }
        result(&message, rejections.into_iter().map(|rejection| rejection.map(|r| r.reason)).collect())
    }

    /// Admits all of `package` or none, judging its fees as one.
    fn admit_together(
        &mut self,
        package: &[Arc<Candidate>],
        route: Route,
        occasion: Occasion,
    ) -> Result<(), Failure> {
        let (mut entries, mut spends) = (Vec::new(), Vec::new());
        for (index, member) in package.iter().enumerate() {
            let examined = self.examine(member, &package[..index], route);
            let (entry, spent) = examined.map_err(|reason| Failure::Member(member.reject(reason)))?;
            entries.push(entry);
            spends.push(spent);
        }
        let change = Change::new(self.mempool, &entries);
        if route == Route::Relay && occasion == Occasion::Submission {
            let last = &package[package.len() - 1];
            self.check_floor(&entries).map_err(|reason| Failure::Member(last.reject(reason)))?;
            change.check_relay().map_err(Failure::Whole)?;
        } else {
            change.check_shape().map_err(|reason| Failure::Whole(reason.into()))?;
        }
        if self.checks_scripts && occasion == Occasion::Submission {
            for (member, spent) in package.iter().zip(&spends) {
                member.check_scripts(spent, false).map_err(Failure::Member)?;
            }
        }
        for txid in change.evicted {
            self.mempool.remove(txid);
        }
        for entry in entries {
            self.mempool.insert(entry);
        }
        if occasion == Occasion::Submission {
            self.mempool.trim();
        }
        let last = &package[package.len() - 1];
        self.mempool.get(last.txid).map(drop).ok_or_else(|| Failure::Member(last.reject("mempool full")))
    }

    /// The rules for one transaction that look at neither fees, rivals nor scripts.
    fn examine(
        &self,
        candidate: &Arc<Candidate>,
        earlier: &[Arc<Candidate>],
        route: Route,
    ) -> Result<(Entry, Vec<TxOut>), &'static str> {
        let (tx, coins) = (&candidate.tx, &self.ledger.coins);
        check_well_formed(tx, candidate.weight)?;
        if route == Route::Relay {
            check_standard(tx, candidate.weight)?;
        }
        require(self.ledger.is_final(tx), "non-final")?;
        let Some(spent) = spent_by(self.ledger, self.mempool, candidate, earlier) else {
            let confirmed = self.has_unspent_output(candidate);
            return Err(if confirmed { "txn-already-known" } else { "bad-txns-inputs-missingorspent" });
        };
        let next = self.ledger.tip().height + 1;
        let heights: Vec<_> = candidate.inputs().map(|i| coins.get(&i).map_or(next, |c| c.height)).collect();
        require(self.ledger.relative_locks_passed(tx, &heights), "non-BIP68-final")?;
        let paid_in = total_value(&spent).ok_or("bad-txns-inputvalues-outofrange")?;
        let fee =
            total_value(&tx.output).and_then(|out| paid_in.checked_sub(out)).ok_or("bad-txns-in-belowout")?;
        if route == Route::Relay {
            check_standard_spends(tx, &spent)?;
        }
        require(self.mempool.weight + candidate.weight <= MAX_MEMPOOL_WEIGHT, "mempool full")?;
        let unconfirmed = candidate.inputs().filter(|input| !coins.contains_key(input));
        let entry = Entry {
            candidate: candidate.clone(),
            route,
            fee,
            arrival: self.mempool.next_arrival + earlier.len() as u64,
            height: next - 1,
            parents: unconfirmed.map(|input| input.txid).collect(),
            children: BTreeSet::new(),
        };
        Ok((entry, spent))
    }

    fn has_unspent_output(&self, candidate: &Candidate) -> bool {
        candidate.outputs().any(|(outpoint, _)| self.ledger.coins.contains_key(&outpoint))
    }

    fn check_floor(&self, entries: &[Entry]) -> Result<(), String> {
        let fee = total_bid(entries).fee;
        let floor = self.floor.max(self.mempool.risen_floor);
        for (rate, reason) in [(floor, "mempool min fee not met"), (RELAY_RATE, "min relay fee not met")] {
            let least = fee_at(rate, entries);
            if fee < least {
                return Err(format!("{reason}, {fee} < {least}"));
            }
        }
        Ok(())
    }
}

/// The outputs that `candidate` spends, if all are confirmed, in the mempool or in `package`.
pub(crate) fn spent_by(
    ledger: &Ledger,
    mempool: &Mempool,
    candidate: &Candidate,
    package: &[Arc<Candidate>],
) -> Option<Vec<TxOut>> {
    let find = |input: OutPoint| {
        let confirmed = ledger.coins.get(&input).map(|coin| &coin.output);
        let packaged = || package.iter().find_map(|member| member.output(input));
        confirmed.or_else(|| mempool.output(input)).or_else(packaged).cloned()
    };
    candidate.inputs().map(find).collect()
}

/// Whether the last transaction spends from each of the others, and they not from each other.
pub(crate) fn is_child_with_parents(package: &[Arc<Candidate>]) -> bool {
    let spends =
        |child: &Candidate, parent: &Candidate| child.inputs().any(|input| input.txid == parent.txid);
    package.split_last().is_some_and(|(child, parents)| {
        parents
            .iter()
            .all(|parent| spends(child, parent) && !parents.iter().any(|other| spends(other, parent)))
    })
}

fn check_package(package: &[Arc<Candidate>]) -> Result<(), &'static str> {
    let weight: u64 = package.iter().map(|member| member.weight).sum();
    require(package.len() <= MAX_PACKAGE_COUNT, "package-too-many-transactions")?;
    require(package.len() == 1 || weight <= MAX_PACKAGE_WEIGHT, "package-too-large")?;
    let mut txids = FxHashSet::default();
    require(package.iter().all(|member| txids.insert(member.txid)), "package-contains-duplicates")?;
    let mut spent = FxHashSet::default();
    for member in package {
        require(member.inputs().all(|input| !spent.contains(&input)), "conflict-in-package")?;
        spent.extend(member.inputs());
    }
    Ok(())
}
