//! The commands that talk to a running pool, with the operator's bundle.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use pool::{CELLS, CellView, Etcd, LAYOUT_FILE, Layout, Name, Overview, Pin};
use tokio::time::{Instant, sleep};

use super::screen;
use crate::{
    commands::{bootstrap, decisions::replica_number},
    output::{self, say},
    text::{count, named},
};

const ASK_EVERY: Duration = Duration::from_millis(250);
const CLEAR_WITHIN_S: u32 = 2;
/// For etcd to get over a stall or an election, and then a placer.
const CONTROL_WITHIN_S: u32 = 20;
/// For every agent to report a program that has just been installed.
const NOTICE_WITHIN: Duration = Duration::from_secs(3);

#[derive(clap::Subcommand)]
pub enum Action {
    /// Found every new cell, once all replicas know of it
    Bootstrap {
        /// How long to wait for that
        #[arg(long, value_name = "SECONDS", default_value_t = 600)]
        wait: u32,
        #[command(flatten)]
        at: At,
    },
    /// Show the hosts, the cells and the moves under way
    Status {
        /// Print one line of JSON
        #[arg(long)]
        json: bool,
        /// First wait until every replica is ready and none has to move, and fail if that takes longer than this
        #[arg(long, value_name = "SECONDS")]
        wait: Option<u32>,
        #[command(flatten)]
        at: At,
    },
    /// Have every replica leave a host, and none come
    Drain {
        host: Name,
        /// Let the host take replicas again
        #[arg(long)]
        cancel: bool,
        #[command(flatten)]
        at: At,
    },
    /// Move one replica to a standby, and keep it there
    Move {
        cell: Name,
        #[arg(value_parser = replica_number())]
        slot: u8,
        #[arg(required_unless_present = "cancel")]
        host: Option<Name>,
        /// Leave its place to the placer again
        #[arg(long, conflicts_with = "host")]
        cancel: bool,
        #[command(flatten)]
        at: At,
    },
    /// Begin no move, repair or restart, as during maintenance
    Pause {
        /// Go on again
        #[arg(long)]
        cancel: bool,
        #[command(flatten)]
        at: At,
    },
    /// Restart the replicas whose program or settings have changed, one of each cell at a time. For a new wire
    /// version all five restart together, one cell at a time
    Upgrade {
        /// Only this cell, so that its nodes can be upgraded with it
        #[arg(long)]
        cell: Option<Name>,
        /// Give up once no replica has been restarted for this long
        #[arg(long, value_name = "SECONDS", default_value_t = 600)]
        wait: u32,
        #[command(flatten)]
        at: At,
    },
}

#[derive(clap::Args)]
pub struct At {
    /// The operator's bundle
    #[arg(long, env = "QUORUMWATCH_DIR", default_value = super::DEFAULT_OPERATOR)]
    dir: PathBuf,
}

pub async fn run(action: Action) -> Result<()> {
    match action {
        Action::Bootstrap { wait, at } => Pool::at(&at.dir)?.bootstrap(wait).await,
        Action::Status { json, wait, at } => Pool::at(&at.dir)?.status(json, wait).await,
        Action::Drain { host, cancel, at } => Pool::at(&at.dir)?.drain(host, cancel).await,
        Action::Move { cell, slot, host, at, .. } => Pool::at(&at.dir)?.pin(cell, slot.into(), host).await,
        Action::Pause { cancel, at } => {
            Pool::at(&at.dir)?.order(|orders| orders.paused = !cancel).await?;
            say!(
                "{}",
                if cancel { "The pool goes on." } else { "Nothing moves until `pool pause --cancel`." }
            )?;
            Ok(())
        }
        Action::Upgrade { cell, wait, at } => Pool::at(&at.dir)?.upgrade(cell, wait).await,
    }
}

/// A cell whose transactions the others took for the market's would make them all overpay.
pub async fn await_siblings(operator: &Path, wait: u32) -> Result<()> {
    let mut pool = Pool::at(operator)?;
    let cells = pool.layout.cells.len();
    let unaware = |overview: &Overview| {
        let slots = overview.cells.iter().flat_map(|cell| &cell.slots).filter(|slot| slot.siblings < cells);
        Vec::from_iter(std::collections::BTreeSet::from_iter(slots.map(|slot| slot.host.clone())))
    };
    let hosts = unaware(&pool.watch(wait, |overview| unaware(overview).is_empty()).await?);
    ensure!(
        hosts.is_empty(),
        "nothing was changed: the replicas on {} do not know of every cell. Each host needs its newest bundle and a \
         running agent, and `quorumwatch pool status` shows what holds up a restart",
        named("host", &hosts)
    );
    Ok(())
}

pub(super) struct Pool {
    bundle: PathBuf,
    layout: Layout,
    etcd: Etcd,
}

impl Pool {
    /// Takes the operator's bundle, or the folder of `pool init` around it.
    pub fn at(dir: &Path) -> Result<Self> {
        let bundle = &crate::operator::bundle_at(dir);
        let layout = Layout::load(&bundle.join(LAYOUT_FILE)).context("cannot read the operator's bundle")?;
        Ok(Self { bundle: bundle.to_owned(), etcd: Etcd::new(bundle, &layout), layout })
    }

    pub async fn overview(&mut self) -> Result<Overview> {
        Ok(Overview::of(&self.layout, &self.etcd.live_snapshot().await?))
    }

    /// For a pool that is known to run.
    pub async fn heard_overview(&mut self) -> Result<Overview> {
        self.watch(CONTROL_WITHIN_S, Overview::hears_hosts).await
    }

    async fn order(&mut self, change: impl Fn(&mut pool::Orders)) -> Result<()> {
        self.insist(CONTROL_WITHIN_S, async |pool| pool.etcd.change_orders(&change).await, |()| true).await
    }

    async fn watch(&mut self, seconds: u32, will_do: impl Fn(&Overview) -> bool) -> Result<Overview> {
        self.insist(seconds, async |pool| pool.overview().await, will_do).await
    }

    /// The first answer that will do, or else the last.
    async fn insist<T>(
        &mut self,
        seconds: u32,
        ask: impl AsyncFn(&mut Self) -> Result<T>,
        will_do: impl Fn(&T) -> bool,
    ) -> Result<T> {
        let deadline = Instant::now() + Duration::from_secs(seconds.into());
        loop {
            let answer = ask(self).await;
            if answer.as_ref().is_ok_and(&will_do) || Instant::now() >= deadline {
                return answer;
            }
            sleep(ASK_EVERY).await;
        }
    }

    pub async fn bootstrap(&mut self, wait: u32) -> Result<()> {
        let cells =
            self.layout.cells.iter().map(|cell| (&cell.name, self.bundle.join(CELLS).join(&cell.name)));
        let unborn = Vec::from_iter(cells.filter(|(_, bundle)| !pool::is_born(bundle)));
        if unborn.is_empty() {
            return Ok(say!("Every cell has been bootstrapped.").map(drop)?);
        }
        await_siblings(&self.bundle, wait).await?;
        let births = unborn.iter().map(async |(cell, bundle)| {
            let birth = bootstrap::with(&wire::ClientConfig::load(bundle)?, wait, |_| Ok(())).await;
            anyhow::Ok(say!(
                "{cell} is bootstrapped. Its birth is {}.",
                birth.with_context(|| cell.to_string())?
            )?)
        });
        join_all(births).await.into_iter().collect::<Result<Vec<_>>>()?;
        say!("Keep the births with the seeds' backup: every channel's keys derive from both.")?;
        Ok(())
    }

    pub async fn status(&mut self, json: bool, wait: Option<u32>) -> Result<()> {
        // Just after a cell has accepted a successor, its replicas vouch for nobody.
        let is_clear = |cell: &CellView| cell.moving.is_none() || cell.ready >= quorum::MAJORITY;
        let overview = match wait {
            Some(seconds) => self.watch(seconds, |overview| overview.settled).await,
            None => match self.overview().await {
                Ok(unclear) if !unclear.cells.iter().all(is_clear) => {
                    self.watch(CLEAR_WITHIN_S, |overview| overview.cells.iter().all(is_clear)).await
                }
                overview => overview,
            },
        };
        let overview =
            overview.context("the cells need no map to serve, so ask each with `status --cell`")?;
        output::print(if json { serde_json::to_string(&overview)? } else { screen::render(&overview) })?;
        let short = screen::short_cells(&overview);
        ensure!(short.is_empty(), "no majority is known to be ready in {}", named("cell", &short));
        ensure!(overview.settled || wait.is_none(), "the pool has not settled in {} s", wait.unwrap_or(0));
        Ok(())
    }

    async fn drain(&mut self, host: Name, cancel: bool) -> Result<()> {
        self.layout.host(&host)?;
        if cancel {
            self.order(|orders| _ = orders.draining.remove(&host)).await?;
            say!("{host} takes replicas again.")?;
        } else {
            self.order(|orders| _ = orders.draining.insert(host.clone())).await?;
            say!("{host} is draining. Keep it up until `quorumwatch pool status --wait 3600` succeeds.")?;
        }
        Ok(())
    }

    async fn pin(&mut self, cell: Name, slot: usize, host: Option<Name>) -> Result<()> {
        self.layout.cell(&cell)?;
        if let Some(host) = &host {
            let zone = self.layout.slots[slot].zone.clone();
            ensure!(
                self.layout.host(host)?.zone == zone,
                "slot {slot} stays in zone {zone}, and {host} is not in it"
            );
            let is_fit = |seen: &CellView| seen.slots[slot].host == *host || seen.standbys.contains(host);
            ensure!(
                self.watch(CONTROL_WITHIN_S, |_| true)
                    .await?
                    .cells
                    .iter()
                    .any(|seen| seen.name == cell && is_fit(seen)),
                "{host} is no standby for {cell}. It must be up, have room, hold no other slot of the cell, and have \
                 its bundles: add it to the cell's `hosts` in pool.toml, and run `pool renew`"
            );
        }
        let pin = host.map(|host| Pin { cell: cell.clone(), slot, host });
        let change = |orders: &mut pool::Orders| {
            orders.pins.retain(|pin| (&pin.cell, pin.slot) != (&cell, slot));
            orders.pins.extend(pin.clone());
        };
        self.order(change).await?;
        match &pin {
            Some(Pin { host, .. }) => {
                say!("Slot {slot} of {cell} goes to {host}, and stays until `--cancel`.")?
            }
            None => say!("The placer may move slot {slot} of {cell} again.")?,
        };
        Ok(())
    }

    /// It goes on only while this command runs, but for a change of wire version that has been decided.
    async fn upgrade(&mut self, only: Option<Name>, wait: u32) -> Result<()> {
        only.as_ref().map(|cell| self.layout.cell(cell)).transpose()?;
        let (before, ()) = tokio::join!(self.watch(CONTROL_WITHIN_S, |_| true), sleep(NOTICE_WITHIN));
        let old =
            Vec::from_iter(before?.cells.into_iter().filter(CellView::awaits_new_wire).map(|at| at.name));
        let Err(cause) = self.grant_restarts(only, wait).await else { return Ok(()) };
        // In this order, no decision can follow the last look.
        let withdraw = async |pool: &mut Self| {
            pool.etcd.withdraw_upgrades().await?;
            pool.overview().await
        };
        let changed = match self.insist(CONTROL_WITHIN_S, withdraw, |_| true).await {
            Ok(after) => {
                after.cells.into_iter().filter(|cell| cell.is_on_this_wire && old.contains(&cell.name))
            }
            Err(_) if old.is_empty() => return Err(cause),
            Err(_) => {
                bail!("{cause:#}. A cell's wire version may have changed, which `pool status` will show")
            }
        };
        match &Vec::from_iter(changed.map(|cell| cell.name))[..] {
            [] => Err(cause),
            cells => bail!(
                "{cause:#}. The wire version has changed for good in {}, so upgrade the nodes there",
                named("cell", cells)
            ),
        }
    }

    async fn grant_restarts(&mut self, only: Option<Name>, wait: u32) -> Result<()> {
        let (mut left, mut progress_at) = (0, Instant::now());
        loop {
            let grant = async |pool: &mut Self| {
                let mut overview = pool.overview().await?;
                overview.cells.retain(|cell| only.as_ref().is_none_or(|only| *only == cell.name));
                // An agent of another release would roll its replica out of its cell.
                let is_safe = overview.hosts.iter().all(|host| !host.other_wire);
                let upgrades = if is_safe { overview.next_upgrades() } else { Default::default() };
                pool.etcd.grant_upgrades(&upgrades).await.map(|()| overview)
            };
            let overview = self.insist(CONTROL_WITHIN_S, grant, |_| true).await?;
            ensure!(!overview.paused, "the pool is paused");
            let foreign =
                Vec::from_iter(overview.hosts.iter().filter(|host| host.other_wire).map(|host| &host.name));
            ensure!(
                foreign.is_empty(),
                "the agent is of another release on {}. Install this one there, and restart the agent",
                named("host", &foreign)
            );
            let slots = || overview.cells.iter().flat_map(|cell| &cell.slots);
            let cells = self.layout.cells.len();
            let outdated =
                slots().filter(|slot| slot.outdated || slot.pid.is_some() && slot.siblings < cells).count();
            let all_report =
                overview.hosts.iter().all(|host| overview.hears(&host.name) || host.replicas == 0);
            let has_leftover = overview.cells.iter().any(|cell| cell.has_leftover(&overview.hosts));
            if outdated == 0
                && all_report
                && !has_leftover
                && slots().all(|slot| slot.ready && slot.fault.is_none())
            {
                let whose = only.map(|cell| format!(" of {cell}")).unwrap_or_default();
                return Ok(say!("Every replica{whose} runs what is installed on its host.").map(drop)?);
            }
            if std::mem::replace(&mut left, outdated) != outdated {
                progress_at = Instant::now();
                say!("{} to restart.", count(left as u64, "replica"))?;
            }
            if progress_at.elapsed().as_secs() >= wait.into() {
                for line in overview.cells.iter().filter_map(screen::old_wire) {
                    say!("{line}")?;
                }
                bail!(
                    "the upgrade has stalled, and is stopped. `quorumwatch pool status` and the agents' logs say why"
                );
            }
            sleep(ASK_EVERY).await;
        }
    }
}
