//! Calls that outlast the cluster's passing troubles. These need Tokio's timer.

use std::time::Duration;

use crate::Error;

/// Short beside the 500 ms in which a replica counts as away, and long enough not to spin.
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// Sends a request until it succeeds or fails for good.
pub async fn insist<T, F>(request: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    insist_but_for(|_| false, request).await
}

/// The same, but a transient error ends it too if `is_final` says so.
pub async fn insist_but_for<T, F>(
    is_final: impl Fn(&Error) -> bool,
    request: impl Fn() -> F,
) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    loop {
        match request().await {
            Err(error) if error.is_transient() && !is_final(&error) => tokio::time::sleep(RETRY_AFTER).await,
            outcome => return outcome,
        }
    }
}
