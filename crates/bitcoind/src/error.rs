//! Failures of a call, and Core's error codes.

use bitcoin::Network;
use serde::{Deserialize, Serialize};

use crate::Unfit;

/// Why a call gave no usable answer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("bad Bitcoin node URL: {0}")]
    BadUrl(String),
    /// A broadcast may or may not have arrived. Sending it again is harmless.
    #[error("the Bitcoin node did not answer in time")]
    Timeout,
    #[error("cannot reach the Bitcoin node: {0}")]
    Unreachable(String),
    #[error("the Bitcoin node refused the RPC user or password")]
    Unauthorized,
    /// Core removes its cookie when it stops.
    #[error("cannot read the login for the Bitcoin node from {}: {cause}", path.display())]
    LoginFile { path: std::path::PathBuf, cause: String },
    #[error("the Bitcoin node forbids this address or this call: see its rpcallowip and rpcwhitelist")]
    Forbidden,
    #[error("the Bitcoin node answered with HTTP status {0}")]
    Http(u16),
    #[error("the Bitcoin node is on {found}, but the cluster is on {expected}")]
    WrongNetwork { found: Network, expected: Network },
    #[error("the Bitcoin node is still catching up with the chain, at height {height}")]
    Syncing { height: u32 },
    #[error(transparent)]
    Unfit(#[from] Unfit),
    /// Answers to several calls do not fit together, and nothing is wrong with the node.
    #[error("the best chain or the mempool changed between two calls")]
    Changed,
    #[error("cannot read the Bitcoin node's answer: {}", .0.escape_debug())]
    Malformed(String),
    #[error("the Bitcoin node answered: {0}")]
    Rpc(#[from] RpcError),
}

impl Error {
    /// Whether the node got the call and would not do it, as opposed to being away or busy.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Unauthorized | Self::Forbidden | Self::Rpc(_))
    }

    pub fn is_scan_in_progress(&self) -> bool {
        matches!(self, Self::Rpc(error) if error.message.starts_with("Scan already in progress"))
    }

    pub(crate) fn malformed(cause: impl ToString) -> Self {
        Self::Malformed(cause.to_string())
    }
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        if error.is_timeout() {
            return Self::Timeout;
        }
        // The innermost cause says what happened, and unlike the outermost it holds no URL.
        let error = error.without_url();
        let mut cause: &dyn std::error::Error = &error;
        while let Some(inner) = cause.source() {
            cause = inner;
        }
        Self::Unreachable(cause.to_string())
    }
}

/// The error object of one JSON-RPC call. The codes are those of Core's `rpc/protocol.h`.
/// A node's words are shown escaped, or they could forge a line of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{} (code {code})", .message.escape_debug())]
pub struct RpcError {
    pub code: i32,
    pub message: String,
}

impl RpcError {
    pub const MISC_ERROR: i32 = -1;
    pub const TYPE_ERROR: i32 = -3;
    /// Also stands for an unknown block or transaction.
    pub const INVALID_ADDRESS_OR_KEY: i32 = -5;
    pub const INVALID_PARAMETER: i32 = -8;
    pub const DESERIALIZATION_ERROR: i32 = -22;
    pub const VERIFY_ERROR: i32 = -25;
    pub const VERIFY_REJECTED: i32 = -26;
    pub const VERIFY_ALREADY_IN_UTXO_SET: i32 = -27;
    pub const INVALID_REQUEST: i32 = -32600;
    pub const METHOD_NOT_FOUND: i32 = -32601;
    pub const INTERNAL_ERROR: i32 = -32603;
    pub const PARSE_ERROR: i32 = -32700;

    pub fn new(code: i32, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }
}
