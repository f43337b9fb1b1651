//! Each call, passed to the writer.

use std::sync::{Arc, OnceLock};

use client::{ChannelId, ChannelKeys, Closing, Fact, Refusal, Step, Writer};
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use tonic::{Request, Response, Status};

use crate::{
    Proto,
    convert::field,
    errors::{refused, status},
    pb, replies,
};

type Answer<T> = Result<Response<T>, Status>;

/// Holds the writer from when it has first reached a majority.
pub(crate) struct Service(pub Arc<OnceLock<Writer>>);

impl Service {
    fn writer(&self) -> Result<&Writer, Status> {
        self.0.get().ok_or_else(|| refused(Refusal::NoMajority))
    }
}

/// Protobuf reads a forgotten field as 0, which must not turn into the most expensive close there is.
fn within(blocks: u32) -> Result<u32, Status> {
    if blocks == 0 {
        return Err(refused(Refusal::BadRequest("within_blocks: must be at least 1".to_owned())));
    }
    Ok(blocks)
}

#[tonic::async_trait]
impl pb::gateway_server::Gateway for Service {
    type ListStream = BoxStream<'static, Result<pb::ChannelBrief, Status>>;
    type EventsStream = BoxStream<'static, Result<pb::Event, Status>>;

    async fn new_channel(&self, _: Request<pb::NewChannelRequest>) -> Answer<pb::Keys> {
        let ChannelKeys { id, basepoints, points } = self.writer()?.new_channel().await.map_err(status)?;
        Ok(replies::keys(id, &basepoints, &points).into())
    }

    async fn get_keys(&self, request: Request<pb::GetKeysRequest>) -> Answer<pb::Keys> {
        let pb::GetKeysRequest { channel, first_point, point_count } = request.into_inner();
        let (writer, id) = (self.writer()?, ChannelId(channel));
        let (keys, points) =
            tokio::try_join!(writer.keys(id), writer.points(id, first_point, point_count)).map_err(status)?;
        Ok(replies::keys(id, &keys.basepoints, &points).into())
    }

    async fn update(&self, request: Request<pb::UpdateRequest>) -> Answer<pb::Saved> {
        let request = request.into_inner();
        let step: Step = field("step", request.step)?;
        let saved = self.writer()?.update(ChannelId(request.channel), step).await.map_err(status)?;
        Ok(replies::saved(&saved).into())
    }

    async fn save_facts(&self, request: Request<pb::SaveFactsRequest>) -> Answer<pb::SaveFactsResponse> {
        let request = request.into_inner();
        let preimages: Vec<_> = field("preimages", request.preimages)?;
        let revocations: Vec<_> = field("revocations", request.revocations)?;
        let facts =
            preimages.into_iter().map(Fact::Preimage).chain(revocations.into_iter().map(Fact::Revocation));
        self.writer()?.save_facts(ChannelId(request.channel), facts.collect()).await.map_err(status)?;
        Ok(pb::SaveFactsResponse {}.into())
    }

    async fn read(&self, request: Request<pb::ReadRequest>) -> Answer<pb::Channel> {
        let record = self.writer()?.read(ChannelId(request.get_ref().channel)).await.map_err(status)?;
        Ok(replies::channel(&record).into())
    }

    async fn list(&self, _: Request<pb::ListRequest>) -> Answer<Self::ListStream> {
        let channels = self.writer()?.list_all().await.map_err(status)?;
        Ok(stream::iter(channels).map(|brief| Ok(replies::brief(&brief))).boxed().into())
    }

    async fn close(&self, request: Request<pb::CloseRequest>) -> Answer<pb::CloseResponse> {
        let pb::CloseRequest { channel, within_blocks } = request.into_inner();
        let frozen =
            self.writer()?.close(ChannelId(channel), within(within_blocks)?).await.map_err(status)?;
        Ok(pb::CloseResponse { holder_number: frozen.holder_number }.into())
    }

    async fn close_cooperatively(
        &self,
        request: Request<pb::CloseCooperativelyRequest>,
    ) -> Answer<pb::CloseCooperativelyResponse> {
        let request = request.into_inner();
        let closing = Closing {
            to_holder_sat: request.to_holder_sat,
            to_counterparty_sat: request.to_counterparty_sat,
            holder_script: request.holder_script,
            counterparty_script: request.counterparty_script,
        };
        let (id, within_blocks) = (ChannelId(request.channel), within(request.within_blocks)?);
        let signature =
            self.writer()?.close_cooperatively(id, closing, within_blocks).await.map_err(status)?;
        Ok(pb::CloseCooperativelyResponse { signature: signature.to_proto() }.into())
    }

    async fn get_status(&self, _: Request<pb::GetStatusRequest>) -> Answer<pb::ClusterStatus> {
        let statuses = self.writer()?.status().await;
        Ok(pb::ClusterStatus { replicas: statuses.iter().flatten().map(replies::replica).collect() }.into())
    }

    async fn events(&self, _: Request<pb::EventsRequest>) -> Answer<Self::EventsStream> {
        let events = self.writer()?.events().map(|event| Ok(replies::event(event)));
        // The stream ends only for a reader too far behind, who must not take that for "no more events".
        let overflow = stream::once(async { Err(refused(Refusal::Overloaded)) });
        Ok(events.chain(overflow).boxed().into())
    }
}
