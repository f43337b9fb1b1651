//! What a Rust caller of the gRPC service needs for tickets.

use tonic::{Status, transport::Channel};

use crate::{TICKET_TRAILER, pb};

impl pb::gateway_client::GatewayClient<Channel> {
    /// [`update`](Self::update), sent again whenever its ticket is void, for as long as it is awaited.
    pub async fn save(&mut self, mut request: pb::UpdateRequest) -> Result<pb::Saved, Status> {
        loop {
            match self.update(request.clone()).await {
                Ok(saved) => return Ok(saved.into_inner()),
                Err(failure) => request.ticket = ticket_of(&failure).ok_or(failure)?,
            }
        }
    }
}

pub(crate) fn ticket_of(failure: &Status) -> Option<u64> {
    failure.metadata().get(TICKET_TRAILER)?.to_str().ok()?.parse().ok()
}
