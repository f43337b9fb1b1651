//! The signer's channels in etcd.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use channel::ChannelId;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};

use super::api::{AskStatus, Call, Compact, DeleteRange, Operation, Put, Range, Txn, VersionIs, call};
use crate::certificates::Certificates;
use crate::servers::{Address, SERVERS, wait_until};
use crate::store::{Revocations, Store};

/// How often each member is asked whether it leads.
const POLL: Duration = Duration::from_millis(20);
/// How soon a failed request goes to the same leader again. A new one is tried at once.
const RETRY: Duration = Duration::from_millis(200);
const CONNECT_PATIENCE: Duration = Duration::from_secs(1);
const RETRY_PATIENCE: Duration = Duration::from_secs(60);
const CHANNELS: u8 = b'c';
const REVOCATIONS: u8 = b'r';

#[derive(Clone, Copy, Default)]
pub struct Leader {
    pub term: u64,
    pub member: usize,
}

/// Sends everything straight to the leader, and again the moment that another takes over.
pub struct Etcd {
    /// Several to each member.
    connections: Vec<Vec<Channel>>,
    next_connection: AtomicUsize,
    leader: watch::Receiver<Leader>,
    _watchers: JoinSet<()>,
}

impl Etcd {
    pub async fn connect(
        members: &[Address; SERVERS],
        certificates: &Certificates,
        count: usize,
    ) -> Result<Self> {
        let tls = ClientTlsConfig::new()
            .ca_certificate(Certificate::from_pem(&certificates.authority))
            .identity(Identity::from_pem(&certificates.certificate, &certificates.key));
        let (announce, leader) = watch::channel(Leader::default());
        let (mut connections, mut watchers) = (Vec::new(), JoinSet::new());
        for (member, address) in members.iter().enumerate() {
            let endpoint = Endpoint::from_shared(format!("https://{address}"))?.tls_config(tls.clone())?;
            let own = Vec::from_iter((0..count).map(|_| endpoint.connect_lazy()));
            for channel in &own {
                let answers =
                    async || Ok(tokio::time::timeout(CONNECT_PATIENCE, call(channel, AskStatus {})).await??);
                wait_until(&format!("etcd at {address}"), answers).await?;
            }
            watchers.spawn(watch_member(member, endpoint.connect_lazy(), announce.clone()));
            connections.push(own);
        }
        let has_leader = async || (leader.borrow().term > 0).then_some(()).context("no member leads");
        wait_until("etcd to elect a leader", has_leader).await?;
        Ok(Self { connections, next_connection: AtomicUsize::new(0), leader, _watchers: watchers })
    }

    pub fn leader(&self) -> Leader {
        *self.leader.borrow()
    }

    pub async fn version(&self) -> Result<String> {
        Ok(self.call(&AskStatus {}).await?.version)
    }

    /// The request may be carried out more than once.
    async fn call<C: Call + Clone>(&self, request: &C) -> Result<C::Reply> {
        let (mut leader, start) = (self.leader.clone(), Instant::now());
        loop {
            let connections = &self.connections[leader.borrow_and_update().member];
            let channel =
                &connections[self.next_connection.fetch_add(1, Ordering::Relaxed) % connections.len()];
            tokio::select! {
                reply = call(channel, request.clone()) => match reply {
                    Err(_) if start.elapsed() < RETRY_PATIENCE => drop(tokio::time::timeout(RETRY, leader.changed()).await),
                    reply => return reply.context("etcd keeps failing"),
                },
                changed = leader.changed() => changed?,
            }
        }
    }
}

async fn watch_member(member: usize, channel: Channel, announce: watch::Sender<Leader>) {
    loop {
        if let Ok(status) = call(&channel, AskStatus {}).await
            && status.leader == status.header.member_id
        {
            announce.send_if_modified(|known| {
                let is_new = status.term > known.term;
                if is_new {
                    *known = Leader { term: status.term, member };
                }
                is_new
            });
        }
        tokio::time::sleep(POLL).await;
    }
}

fn key(kind: u8, channel: ChannelId) -> Vec<u8> {
    [&[kind][..], &channel.0.to_be_bytes()].concat()
}

impl Store for Etcd {
    /// Also compacts, so that later runs reuse the database's pages.
    async fn clear(&self) -> Result<()> {
        for kind in [CHANNELS, REVOCATIONS] {
            // The put makes a new revision to compact to, also in an empty store.
            self.call(&Put { key: vec![kind], value: Vec::new() }).await?;
            let deleted = self.call(&DeleteRange { key: vec![kind], end: vec![kind + 1] }).await?;
            let compact = Compact { revision: deleted.header.revision, physical: true };
            match call(&self.connections[self.leader().member][0], compact).await {
                // A slow compaction can cost the leader its place, and goes on all the same.
                Err(status) if status.code() != tonic::Code::Unavailable => return Err(status.into()),
                _ => {}
            }
        }
        Ok(())
    }

    async fn save(&self, channel: ChannelId, seq: u64, update: Vec<u8>) -> Result<()> {
        let key = key(CHANNELS, channel);
        let condition = VersionIs { key: key.clone(), version: Some(seq.cast_signed()) };
        let put = Put { key: key.clone(), value: update };
        let txn = Txn { condition: Some(condition), then: vec![Operation { put }] };
        if !self.call(&txn).await?.succeeded {
            // An earlier attempt may have been committed without our hearing of it.
            let held = self.call(&Range { key, ..Range::default() }).await?.entries.pop();
            let is_ours = held.is_some_and(|entry| entry.value == txn.then[0].put.value);
            ensure!(is_ours, "etcd does not hold the update before {seq} of channel {}", channel.0);
        }
        Ok(())
    }

    async fn save_revocations(&self, revocations: Revocations) -> Result<()> {
        let mut txn = Txn::default();
        for (channel, revocation) in revocations {
            let put = Put { key: key(REVOCATIONS, channel), value: borsh::to_vec(&revocation)? };
            txn.then.push(Operation { put });
        }
        self.call(&txn).await.map(drop)
    }

    async fn read_back(&self) -> Result<Vec<u64>> {
        let all = self.call(&Range { key: vec![CHANNELS], end: vec![CHANNELS + 1], keys_only: true }).await?;
        Ok(all.entries.iter().map(|entry| entry.version.cast_unsigned() - 1).collect())
    }
}
