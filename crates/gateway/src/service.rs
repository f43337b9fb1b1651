//! Each call, passed to the writer.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use channel::{Invalid, MAX_HTLCS};
use client::{
    ChannelId, ChannelKeys, Closing, Connecting, Error, Fact, OnChain, Order, Refusal, Statement, Step,
    Verdict, Writer,
};
use futures_util::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use quorum::MAX_FACTS;
use tokio::sync::watch;
use tonic::{Request, Response, Status};

use crate::{
    Proto, batch,
    calls::Call,
    convert::field,
    errors::{refused, status},
    pb, replies,
    tickets::Tickets,
    turns::Turns,
};

type Answer<T> = Result<Response<T>, Status>;

/// All that an unread list holds.
const LIST_PAGE: u32 = 512;
/// Each subscription makes the replicas send their events again, so a cancelled one keeps its place this long.
const SHORTEST_SUBSCRIPTION: Duration = Duration::from_secs(1);

/// Empty until a majority has answered, and an error if this gateway was not to take over.
pub(crate) type Seat = Arc<OnceLock<Result<Writer, Error>>>;

#[derive(Clone)]
pub(crate) struct Service {
    writer: Seat,
    /// Why the seat is empty.
    obstacle: watch::Receiver<Refusal>,
    connecting: Connecting,
    turns: Arc<Turns>,
    tickets: Arc<Tickets>,
}

impl Service {
    pub fn new(writer: Seat, obstacle: watch::Receiver<Refusal>, connecting: Connecting) -> Self {
        Self {
            writer,
            obstacle,
            turns: Arc::new(Turns::new()),
            tickets: Arc::new(Tickets::new()),
            connecting,
        }
    }

    pub async fn save_update(&self, call: &Call, request: pb::UpdateRequest) -> Result<pb::Saved, Status> {
        let step: Step = field("step", request.step)?;
        let statement = Statement {
            order: request.follows.map_or(Order::Unknown, Order::Follows),
            new_offers: listed_htlcs("new_offers", request.new_offers)?,
            counterparty_dust_limit_sat: request.counterparty_dust_limit_sat,
        };
        let (writer, id) = (self.writer()?, ChannelId(request.channel));
        let save = || writer.update_with(id, step, statement);
        let saved = self.turns.update(id, || Ok(self.tickets.admit(id, request.ticket, save)?)).await?;
        call.note_saved();
        Ok(replies::saved(&saved, self.tickets.newest()))
    }

    pub async fn save_fact_set(
        &self,
        request: pb::SaveFactsRequest,
    ) -> Result<pb::SaveFactsResponse, Status> {
        // The replicas would say the same, after the bytes had held up every update behind them.
        let count = request.preimages.len() + request.revocations.len();
        if count > MAX_FACTS {
            return Err(refused(Refusal::BadRequest(format!("a call may have up to {MAX_FACTS} facts"))));
        }
        let preimages: Vec<_> = field("preimages", request.preimages)?;
        let revocations: Vec<_> = field("revocations", request.revocations)?;
        let facts =
            preimages.into_iter().map(Fact::Preimage).chain(revocations.into_iter().map(Fact::Revocation));
        let id = ChannelId(request.channel);
        if self.writer.get().is_none() {
            // A gateway that may have been replaced says of nothing that it is saved.
            let hand_over = || async {
                self.connecting.save_usable_facts(id, facts.collect()).await.and(Err(Error::Unknown))
            };
            return self.turns.facts(count).pass(hand_over).await;
        }
        let writer = self.writer()?;
        let unused = self.turns.facts(count).pass(|| writer.save_usable_facts(id, facts.collect())).await?;
        let unknown_payment_hashes = unused.iter().map(|preimage| preimage.hash().to_proto()).collect();
        Ok(pb::SaveFactsResponse { unknown_payment_hashes })
    }

    fn writer(&self) -> Result<&Writer, Status> {
        let seated = self.writer.get().ok_or_else(|| refused(self.obstacle.borrow().clone()))?;
        let writer = seated.as_ref().map_err(|error| status(error.clone()))?;
        // Some calls are answered without the writer, and a replaced gateway must answer none.
        match writer.finished().now_or_never() {
            None => Ok(writer),
            Some(_) if writer.is_removed() => Err(crate::errors::removed()),
            Some(error) => Err(status(error)),
        }
    }
}

/// Protobuf reads a forgotten field as 0, which must not turn into the most expensive close there is.
fn within(blocks: u32) -> Result<u32, Status> {
    if blocks == 0 {
        return Err(refused(Refusal::BadRequest("within_blocks: must be at least 1".to_owned())));
    }
    Ok(blocks)
}

/// For an answer that is larger than its request, and that changed nothing.
fn read_out<T: prost::Message>(call: &Call, answer: T) -> Answer<T> {
    call.hold_bytes(answer.encoded_len())?;
    Ok(answer.into())
}

fn listed_htlcs(name: &'static str, htlcs: Vec<pb::Htlc>) -> Result<Vec<channel::Htlc>, tonic::Status> {
    if htlcs.len() > MAX_HTLCS {
        return Err(refused(Refusal::BadRequest(format!("a call may have up to {MAX_HTLCS} HTLCs"))));
    }
    Ok(field(name, htlcs)?)
}

#[tonic::async_trait]
impl pb::gateway_server::Gateway for Service {
    type BatchStream = batch::Results;
    type ListStream = BoxStream<'static, Result<pb::ChannelBrief, Status>>;
    type EventsStream = BoxStream<'static, Result<pb::Event, Status>>;

    async fn get_settings(&self, request: Request<pb::GetSettingsRequest>) -> Answer<pb::Settings> {
        let (writer, funding_sat) = (self.writer()?, request.get_ref().funding_sat);
        let settings =
            || async { Ok(replies::settings(&writer.status().await, writer.limits().await?, funding_sat)) };
        Ok(self.turns.reads.pass(settings).await?.ok_or_else(|| refused(Refusal::NoMajority))?.into())
    }

    async fn new_channel(&self, _: Request<pb::NewChannelRequest>) -> Answer<pb::Keys> {
        let writer = self.writer()?;
        let ChannelKeys { id, basepoints, points } =
            self.turns.points(2).pass(|| writer.new_channel()).await?;
        Ok(replies::keys(id, &basepoints, &points).into())
    }

    async fn get_keys(&self, request: Request<pb::GetKeysRequest>) -> Answer<pb::Keys> {
        let call = Call::of(&request);
        let pb::GetKeysRequest { channel, first_point, point_count } = request.into_inner();
        let (writer, id) = (self.writer()?, ChannelId(channel));
        let both =
            || async { tokio::try_join!(writer.keys(id), writer.points(id, first_point, point_count)) };
        let (keys, points) = self.turns.points(point_count).pass(both).await?;
        read_out(&call, replies::keys(id, &keys.basepoints, &points))
    }

    async fn name_peer(&self, request: Request<pb::NamePeerRequest>) -> Answer<pb::NamePeerResponse> {
        let pb::NamePeerRequest { channel, peer } = request.into_inner();
        self.writer()?.name_peer(ChannelId(channel), &peer).map_err(crate::errors::status)?;
        Ok(pb::NamePeerResponse {}.into())
    }

    async fn sign_announcement(
        &self,
        request: Request<pb::SignAnnouncementRequest>,
    ) -> Answer<pb::SignAnnouncementResponse> {
        let request = request.into_inner();
        let announcement = field("announcement", request.announcement)?;
        let (writer, id) = (self.writer()?, ChannelId(request.channel));
        // Any one replica signs, and it may have missed a takeover.
        let both =
            || async { tokio::try_join!(writer.confirm(), writer.sign_announcement(id, announcement)) };
        let ((), signature) = self.turns.points(1).pass(both).await?;
        Ok(pb::SignAnnouncementResponse { signature: signature.to_proto() }.into())
    }

    async fn update(&self, request: Request<pb::UpdateRequest>) -> Answer<pb::Saved> {
        Ok(self.save_update(&Call::of(&request), request.into_inner()).await?.into())
    }

    async fn may_forward(&self, request: Request<pb::MayForwardRequest>) -> Answer<pb::MayForwardResponse> {
        let (htlcs, writer) = (listed_htlcs("htlcs", request.into_inner().htlcs)?, self.writer()?);
        self.turns.forwards.pass(|| writer.may_forward(htlcs)).await?;
        Ok(pb::MayForwardResponse {}.into())
    }

    async fn may_settle(&self, request: Request<pb::MaySettleRequest>) -> Answer<pb::MaySettleResponse> {
        let (htlcs, writer) = (listed_htlcs("htlcs", request.into_inner().htlcs)?, self.writer()?);
        self.turns.forwards.pass(|| writer.may_settle(htlcs)).await?;
        Ok(pb::MaySettleResponse {}.into())
    }

    async fn set_tip(&self, request: Request<pb::SetTipRequest>) -> Answer<pb::SetTipResponse> {
        let pb::SetTipRequest { height, block_time } = request.into_inner();
        if block_time == 0 {
            return Err(refused(Refusal::BadRequest("block_time: is missing".to_owned())));
        }
        self.turns.forwards.pass(|| self.connecting.set_tip(height, block_time)).await?;
        Ok(pb::SetTipResponse {}.into())
    }

    async fn save_facts(&self, request: Request<pb::SaveFactsRequest>) -> Answer<pb::SaveFactsResponse> {
        Ok(self.save_fact_set(request.into_inner()).await?.into())
    }

    async fn check_secret(
        &self,
        request: Request<pb::CheckSecretRequest>,
    ) -> Answer<pb::CheckSecretResponse> {
        let request = request.into_inner();
        let revocation = field("revocation", request.revocation)?;
        let (writer, id) = (self.writer()?, ChannelId(request.channel));
        let verdict = match self.turns.reads.pass(|| writer.check_secret(id, revocation)).await? {
            Verdict::Current => pb::check_secret_response::Verdict::Current,
            Verdict::NotOurs => pb::check_secret_response::Verdict::NotOurs,
            Verdict::Behind => pb::check_secret_response::Verdict::Behind,
        };
        Ok(pb::CheckSecretResponse { verdict: verdict.into() }.into())
    }

    async fn batch(&self, request: Request<pb::BatchRequest>) -> Answer<Self::BatchStream> {
        Ok(batch::begin(self.clone(), Call::of(&request), request.into_inner())?.into())
    }

    async fn read(&self, request: Request<pb::ReadRequest>) -> Answer<pb::Channel> {
        let (writer, id) = (self.writer()?, ChannelId(request.get_ref().channel));
        let both = || async {
            let record = writer.view(id).await?;
            // Nodes take an open channel to have its parameters.
            if record.is_wholly_lost() {
                return Err(Error::Refused(Invalid::UnknownChannel.into()));
            }
            // During the wait for a proof, a channel that has closed on chain is not frozen yet.
            if record.frozen().is_none() && !writer.tidings().await?.awaits_proof {
                return Ok(replies::channel(&record, &OnChain::default(), self.tickets.newest()));
            }
            let on_chain = writer.on_chain(id).await?;
            // The chain may have shown a preimage meanwhile.
            let record = writer.view(id).await?;
            Ok(replies::channel(&record, &on_chain, self.tickets.newest()))
        };
        self.tickets.void_for_read(id).await;
        read_out(&Call::of(&request), self.turns.reads.pass(both).await?)
    }

    async fn list(&self, _: Request<pb::ListRequest>) -> Answer<Self::ListStream> {
        let (writer, turns) = (self.writer()?.clone(), self.turns.clone());
        let pages = stream::try_unfold(Some(0), move |from| {
            let (writer, turns) = (writer.clone(), turns.clone());
            async move {
                let Some(from) = from else { return Ok::<_, Status>(None) };
                let page = turns.pages.pass(|| writer.list(ChannelId(from), LIST_PAGE)).await?;
                let next = page.last().and_then(|last| last.id.0.checked_add(1));
                // As in a read, an open channel has its parameters. One that is wholly lost has none.
                let shown = page.into_iter().filter(|it| it.funding.is_some() || it.sealed || it.pruned);
                Ok(Some((stream::iter(shown).map(|brief| Ok(replies::brief(&brief))), next)))
            }
        });
        Ok(pages.try_flatten().boxed().into())
    }

    async fn close(&self, request: Request<pb::CloseRequest>) -> Answer<pb::CloseResponse> {
        let pb::CloseRequest { channel, within_blocks, is_unordered } = request.into_inner();
        let (writer, within_blocks) = (self.writer()?, within(within_blocks)?);
        let close = || match is_unordered {
            true => writer.close_unordered(ChannelId(channel), within_blocks.try_into().unwrap_or(u16::MAX)),
            false => writer.close(ChannelId(channel), within_blocks),
        };
        let frozen = self.turns.closes.pass(close).await?;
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
        let writer = self.writer()?;
        let signature =
            self.turns.closes.pass(|| writer.close_cooperatively(id, closing, within_blocks)).await?;
        Ok(pb::CloseCooperativelyResponse { signature: signature.to_proto() }.into())
    }

    async fn get_status(&self, request: Request<pb::GetStatusRequest>) -> Answer<pb::ClusterStatus> {
        let writer = self.writer()?;
        let statuses = self.turns.reads.pass(|| async { Ok(writer.status().await) }).await?;
        // No replica answers a fenced writer, which must not look like an outage.
        if let Some(error) = writer.finished().now_or_never() {
            return Err(status(error));
        }
        read_out(
            &Call::of(&request),
            pb::ClusterStatus { replicas: statuses.iter().flatten().map(replies::replica).collect() },
        )
    }

    async fn events(&self, request: Request<pb::EventsRequest>) -> Answer<Self::EventsStream> {
        let call = Call::of(&request);
        tokio::spawn(async move {
            tokio::time::sleep(SHORTEST_SUBSCRIPTION).await;
            drop(call);
        });
        let (writer, watched) = (self.writer()?.clone(), self.writer()?.clone());
        let events = writer.events().take_until(async move { watched.finished().await });
        // A reader that is fenced or too far behind must not take the end for "no more events".
        let cause =
            async move { writer.finished().now_or_never().unwrap_or(Error::Refused(Refusal::Overloaded)) };
        let end = stream::once(cause).map(|cause| Err(status(cause)));
        Ok(events.map(|event| Ok(replies::event(event))).chain(end).boxed().into())
    }
}
