//! Sorts the words of a mempool's refusal into kinds that a sender can act on.

use bitcoin::Txid;

/// Why the mempool did not take a transaction or package.
///
/// A rejection describes one node at one moment, so none is final: only blocks settle a claim.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("transaction {txid} was rejected: {}", .reason.escape_debug())]
pub struct Rejection {
    /// The transaction at fault, or the child if the package failed as a whole.
    pub txid: Txid,
    /// The node's own words.
    pub reason: String,
}

/// What a sender can do about a [`Rejection`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RejectionKind {
    /// It is in a block and has an unspent output.
    AlreadyConfirmed,
    /// An input is unknown or was spent in a block, possibly by this very transaction.
    MissingInputs,
    /// A locktime or relative lock has not passed.
    NotFinal,
    /// It pays less than the mempool's floor.
    FeeTooLow,
    /// It conflicts with mempool transactions and does not pay enough to replace them.
    ReplacementUnderpaid,
    /// It conflicts with mempool transactions, and no fee would let it replace them.
    ReplacementForbidden,
    /// It would join too many, or too large, unconfirmed relatives.
    ClusterTooLarge,
    /// It is invalid or not standard, or the reason is one that this client does not know.
    Invalid,
}

/// Core gives no code for the cause, so it is told by how the reason begins. The first match wins.
const KINDS: &[(&str, RejectionKind)] = &[
    ("txn-already-known", RejectionKind::AlreadyConfirmed),
    ("Transaction outputs already in utxo set", RejectionKind::AlreadyConfirmed),
    ("bad-txns-inputs-missingorspent", RejectionKind::MissingInputs),
    ("non-final", RejectionKind::NotFinal),
    ("non-BIP68-final", RejectionKind::NotFinal),
    ("mempool min fee not met", RejectionKind::FeeTooLow),
    ("min relay fee not met", RejectionKind::FeeTooLow),
    ("mempool full", RejectionKind::FeeTooLow),
    ("insufficient fee", RejectionKind::ReplacementUnderpaid),
    ("replacement-failed", RejectionKind::ReplacementUnderpaid),
    ("package RBF failed: insufficient", RejectionKind::ReplacementUnderpaid),
    ("package RBF failed: package feerate", RejectionKind::ReplacementUnderpaid),
    ("package RBF failed", RejectionKind::ReplacementForbidden),
    ("too many potential replacements", RejectionKind::ReplacementForbidden),
    ("bad-txns-spends-conflicting-tx", RejectionKind::ReplacementForbidden),
    ("too-large-cluster", RejectionKind::ClusterTooLarge),
];

impl Rejection {
    pub fn new(txid: Txid, reason: impl Into<String>) -> Self {
        Self { txid, reason: reason.into() }
    }

    pub fn kind(&self) -> RejectionKind {
        let known = KINDS.iter().find(|(start, _)| self.reason.starts_with(start));
        known.map_or(RejectionKind::Invalid, |(_, kind)| *kind)
    }

    /// Whether other transactions are in its way: they spend its inputs, or fill its cluster or the mempool.
    pub fn is_for_a_rival(&self) -> bool {
        match self.kind() {
            RejectionKind::FeeTooLow => self.reason.starts_with("mempool"),
            kind => !matches!(kind, RejectionKind::NotFinal | RejectionKind::Invalid),
        }
    }

    /// Whether a higher fee, its own or a child's, would help.
    pub fn is_about_fees(&self) -> bool {
        matches!(self.kind(), RejectionKind::FeeTooLow | RejectionKind::ReplacementUnderpaid)
    }
}
