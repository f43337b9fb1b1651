//! Steps that several tests take.

use std::{env, sync::Arc};

use anyhow::{Context, Result};
use client::Channel;
use lab::Cluster;
use trace::Op;

use crate::{
    chain,
    disk::Image,
    payments::{self, Hop, Payment},
    signing::{Signing, Store},
    world::World,
};

pub type Guarded = World<quorumwatch_ldk::Guard>;

pub fn start<S: Signing>(cluster: &Arc<Cluster>, store: Store) -> Result<World<S>> {
    World::with_store(cluster, store, env::var_os("LDK_LOG").is_some())
}

impl Guarded {
    pub fn on(&self, replicas: impl IntoIterator<Item = u8>, fault: impl Fn(u8) -> Op) -> Result<()> {
        replicas.into_iter().try_for_each(|replica| self.cluster.apply(&fault(replica)))
    }

    pub fn record(&self, hop: &Hop) -> Result<Arc<Channel>> {
        Ok(self.cluster.observer().read(self.cluster_id(hop)?).wait()?)
    }

    pub fn is_spent(&self, hop: &Hop) -> Result<bool> {
        chain::is_spent(self.cluster.chain(), hop.funding)
    }

    pub fn has_ended(&self, payment: &Payment) -> bool {
        self.books.sent.contains(&payment.hash) || self.books.failed.contains(&payment.hash)
    }

    pub fn pay_from_b(&self, bc: &Hop, sat: u64) -> Result<Payment> {
        payments::send_over(self.b(), &[(self.c.id(), bc, sat * 1000)], &self.c, sat)
    }

    pub fn connect_a(&mut self) -> Result<()> {
        self.b.as_mut().context("B is off")?.connect(&mut self.a)
    }

    pub fn connect_c(&mut self) -> Result<()> {
        self.b.as_mut().context("B is off")?.connect(&mut self.c)?;
        self.run_until("C to reconnect", |world| {
            let channels = world.b().manager.list_channels_with_counterparty(&world.c.id());
            let theirs = world.c.manager.list_channels();
            channels.iter().chain(&theirs).all(|channel| channel.is_usable)
        })
    }

    /// Returns once the cluster's store has all that B has done, and B's own store has too.
    pub fn save_b(&mut self) -> Result<()> {
        self.run_until("the nodes to fall idle", |world| {
            world.b().monitors.list_pending_monitor_updates().values().all(Vec::is_empty)
                && world.a.is_idle()
                && !world.b().has_mail()
                && world.c.is_idle()
        })?;
        // The manager alone is committed a tenth of a second later.
        self.run_for(std::time::Duration::from_millis(300))
    }

    /// Restarts B, and connects nobody.
    pub fn replace_b(&mut self) -> Result<()> {
        let image: Image = self.crash_b();
        self.start_b(image)
    }
}
