//! The trace's nodes, each a writer of its own.

use anyhow::{Context, Result};
use client::{ClientConfig, StageWaits};
use futures_util::{StreamExt, TryStreamExt, stream};
use trace::Header;

use super::{answers::Answers, session::Session};

/// Enough to hide the round trips of a handshake and a takeover. More would only share this machine's cores.
const CONNECTING_AT_ONCE: usize = 48;

pub struct Nodes {
    header: Header,
    sessions: Vec<Session>,
}

impl Nodes {
    pub async fn connect(header: Header, configs: &[ClientConfig], answers: &Answers) -> Result<Self> {
        let connect = async |(node, config): (usize, &ClientConfig)| {
            let session = Session::connect(config.clone(), header.nodes, answers.reader_of(node)).await;
            session.with_context(|| format!("connecting as {}", config.identity.member))
        };
        let sessions =
            stream::iter(configs).enumerate().map(connect).buffered(CONNECTING_AT_ONCE).try_collect().await?;
        Ok(Self { header, sessions })
    }

    pub fn count(&self) -> u32 {
        self.header.nodes
    }

    pub async fn restart(&self, node: u32) -> Result<()> {
        self.sessions[node as usize].restart().await
    }

    pub fn owner_of(&self, ch: u32) -> &Session {
        &self.sessions[self.header.node_of(ch) as usize]
    }

    pub fn number_of(&self, ch: u32) -> u32 {
        self.header.node_of(ch)
    }

    pub fn cell_of(&self, ch: u32) -> usize {
        self.header.cell_of(ch).into()
    }

    /// Ends every request, now and for good.
    pub fn give_up(&self) {
        self.sessions.iter().for_each(Session::give_up);
    }

    pub fn is_over(&self) -> bool {
        self.sessions[0].is_over()
    }

    /// `None` unless every node is connected.
    pub fn stage_waits(&self) -> Option<Vec<StageWaits>> {
        self.sessions.iter().map(Session::stage_waits).collect()
    }
}
