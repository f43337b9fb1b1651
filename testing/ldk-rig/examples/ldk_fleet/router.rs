//! One router: a guarded node with a loop of its own. It accepts channels and forwards, and takes no orders.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use lightning::events::{Event, EventsProvider};
use quorumwatch_ldk::{Guard, Notice, TIMINGS};

use ldk_rig::tcp::{
    block_sync::Chain,
    node::{self, Node, Stages},
    storage,
};
use tracing::{
    Level, Subscriber,
    field::{Field, Visit},
};
use tracing_subscriber::{Layer, filter::Targets, fmt, layer::Context, prelude::*};

use crate::{
    peer,
    plan::{Plan, ROUTER},
    samples::{self, Metric},
};

const POLL_EVERY: Duration = Duration::from_secs(1);

pub fn run(plan: &Plan, number: usize) -> Result<()> {
    node::exit_on_panic();
    tracing_subscriber::registry()
        .with(fmt::layer().with_filter(Targets::new().with_default(Level::INFO)))
        .with(Timings(number).with_filter(Targets::new().with_target(TIMINGS, Level::TRACE)))
        .init();
    let (basics, mut stages) = (peer::basics(ROUTER), Stages::begin());
    let stored =
        storage::cluster(&plan.bundle(number, plan.node(number)), &basics.0, &basics.1, &mut stages)?;
    // The worker has the sockets, and this thread the loop.
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    runtime.block_on(async {
        let (guard, surroundings) = (stored.signer.clone(), &plan.routers[number]);
        let chain = Chain::at(&surroundings.chain_url(), POLL_EVERY)?;
        let (node, follow) = Node::assemble(stored, basics, chain, |handler| handler, &mut stages).await?;
        attend_to(&guard, &node)?;
        tokio::spawn(follow);
        tokio::spawn(peer::keep_time(node.clone()));
        for (name, &address) in (1..).zip(&surroundings.peers) {
            tokio::spawn(node.clone().stay_connected(node::id_of(name), address));
        }
        let reconnected = async {
            node.await_peers().await;
            stages.end("reconnecting");
            tracing::info!(stages = ?stages.1, "routing");
        };
        let mut reconnected = std::pin::pin!(reconnected);
        loop {
            node.peers.process_events();
            attend_to(&guard, &node)?;
            tokio::select! {
                () = &mut reconnected => break route(&guard, &node).await,
                () = guard.get_update_future() => {}
            }
        }
    })
}

/// The background processor would pause before each forward, and encode the manager once more after each change.
async fn route(guard: &Guard, node: &Node<Guard>) -> Result<()> {
    let handle = |event| {
        if let Event::OpenChannelRequest { temporary_channel_id: id, counterparty_node_id: peer, .. } = event
        {
            // It fails if the peer has gone meanwhile.
            drop(node.manager.accept_inbound_channel_from_trusted_peer_0conf(&id, &peer, 0, None));
        }
        Ok(())
    };
    let mut polled_at = Instant::now();
    loop {
        attend_to(guard, node)?;
        // This sends what the cluster has answered. LDK also takes up what is saved, which frees forwards for the next commit.
        node.peers.process_events();
        if node.manager.needs_pending_htlc_processing() {
            node.manager.process_pending_htlc_forwards();
        }
        attend_to(guard, node)?;
        // This visits every monitor, so it comes once the commit is on its way.
        node.manager.process_pending_events(&handle);
        // So does this, and only blocks bring its events.
        if polled_at.elapsed() >= POLL_EVERY {
            node.monitors.process_pending_events(&handle);
            polled_at = Instant::now();
        }
        // The router funds nothing, and each peer broadcasts its own close.
        node.host.outgoing.lock().clear();
        tokio::select! {
            () = node.next_turn() => {}
            () = guard.get_update_future() => {}
        }
    }
}

fn attend_to(guard: &Guard, node: &Node<Guard>) -> Result<()> {
    for notice in guard.process(&*node.manager) {
        match notice {
            Notice::Alarm { .. } | Notice::Preimage { .. } => tracing::warn!("{notice}"),
            notice => bail!("{notice}"),
        }
    }
    Ok(())
}

/// Takes the guard's timings as this router's samples.
#[derive(Clone, Copy)]
struct Timings(usize);

impl<S: Subscriber> Layer<S> for Timings {
    fn on_event(&self, event: &tracing::Event<'_>, _: Context<'_, S>) {
        event.record(&mut { *self });
    }
}

impl Visit for Timings {
    fn record_u128(&mut self, field: &Field, micros: u128) {
        let metric = match field.name() {
            "step_us" => Metric::Step,
            "commit_us" => Metric::Commit,
            "encoding_us" => Metric::Encoding,
            _ => return,
        };
        samples::note(metric, self.0, micros as u64);
    }

    fn record_debug(&mut self, _: &Field, _: &dyn std::fmt::Debug) {}
}
