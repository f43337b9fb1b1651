//! Parses a request and its parameters.

use bitcoin::Transaction;
use bitcoin::consensus::deserialize;
use bitcoind::RpcError;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

pub(super) type Outcome = Result<Value, RpcError>;

/// One JSON-RPC request. Only positional parameters are understood.
#[derive(Deserialize)]
pub(super) struct Call {
    #[serde(default)]
    pub id: Value,
    pub method: String,
    #[serde(default)]
    params: Vec<Value>,
}

impl Call {
    /// The calls in a request body, and whether they came as a batch.
    pub fn parse_body(body: &[u8]) -> Result<(Vec<Self>, bool), RpcError> {
        let body: Value = serde_json::from_slice(body)
            .map_err(|cause| RpcError::new(RpcError::PARSE_ERROR, format!("Parse error: {cause}")))?;
        let is_batch = body.is_array();
        let calls = serde_json::from_value(if is_batch { body } else { Value::Array(vec![body]) })
            .map_err(|cause| RpcError::new(RpcError::INVALID_REQUEST, format!("Invalid Request: {cause}")))?;
        Ok((calls, is_batch))
    }

    pub fn optional<T: DeserializeOwned>(&self, index: usize) -> Result<Option<T>, RpcError> {
        Option::deserialize(self.params.get(index).unwrap_or(&Value::Null))
            .map_err(|cause| RpcError::new(RpcError::TYPE_ERROR, format!("Parameter {}: {cause}", index + 1)))
    }

    pub fn required<T: DeserializeOwned>(&self, index: usize) -> Result<T, RpcError> {
        let missing = || RpcError::new(RpcError::MISC_ERROR, format!("Parameter {} is missing", index + 1));
        self.optional(index)?.ok_or_else(missing)
    }
}

pub(super) fn decode_transaction(hex: &str) -> Result<Transaction, RpcError> {
    let decoded = const_hex::decode(hex).ok().and_then(|bytes| deserialize(&bytes).ok());
    let message = "TX decode failed. Make sure the tx has at least one input.";
    decoded.ok_or_else(|| RpcError::new(RpcError::DESERIALIZATION_ERROR, message))
}

pub(super) fn invalid_parameter(message: impl Into<String>) -> RpcError {
    RpcError::new(RpcError::INVALID_PARAMETER, message)
}

pub(super) fn unknown_method() -> RpcError {
    RpcError::new(RpcError::METHOD_NOT_FOUND, "Method not found")
}

pub(super) fn not_found(message: &str) -> RpcError {
    RpcError::new(RpcError::INVALID_ADDRESS_OR_KEY, message)
}
