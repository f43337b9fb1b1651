//! The comparison itself. Only one system's servers run at a time.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use lab::Ports;
use serde_json::json;
use trace::Op;

use crate::certificates::Certificates;
use crate::etcd::{self, Etcd};
use crate::floor::Floor;
use crate::options::{Run, System};
use crate::player::play;
use crate::plot;
use crate::postgres::{self, Postgres};
use crate::replay::Replay;
use crate::results::{Measurement, Results, Series, Trial};
use crate::servers::{Address, SERVERS, Server, Site, five, while_running};
use crate::signing::ValidatingSigner;
use crate::store::{Memory, Store};
use crate::traces::{Fault, Traces};
use crate::workload::Workload;

struct Comparison<'a> {
    options: &'a Run,
    rates: Vec<u32>,
    traces: Traces,
    signer: Arc<ValidatingSigner>,
}

pub async fn run(options: &Run) -> Result<()> {
    let Run { out, channels, seconds, seed, .. } = options;
    let traces = Traces { folder: out.join("traces"), channels: *channels, seconds: *seconds, seed: *seed };
    fs::create_dir_all(&traces.folder).with_context(|| format!("cannot create {}", out.display()))?;
    let rates = Vec::from_iter(std::collections::BTreeSet::from_iter(options.rates.iter().copied()));
    let comparison = Comparison { options, rates, traces, signer: Arc::new(ValidatingSigner::new()) };

    let floor = Floor::measure(out, &comparison.lightest_workload()?, &comparison.signer)?;
    let mut results =
        Results { cores: std::thread::available_parallelism()?.get(), floor, systems: Vec::new() };
    for &system in &options.systems {
        let mut series = Series::new(system);
        let outcome = match system {
            System::Quorumwatch => comparison.quorumwatch(&mut series).await,
            System::Postgres => comparison.postgres(&mut series).await,
            System::Etcd => comparison.etcd(&mut series).await,
            System::Memory => comparison.without_faults(&mut series, Memory::default()).await,
        };
        if let Err(error) = outcome {
            eprintln!("{} failed: {error:#}", system.name());
            series.error = Some(format!("{error:#}"));
        }
        results.systems.push(series);
    }

    fs::write(out.join("results.json"), format!("{:#}\n", json!({"options": options, "results": results})))?;
    fs::write(out.join("wait-against-load.svg"), plot::draw(&results)?)?;
    println!("{results}");
    ensure!(results.systems.iter().all(|series| series.error.is_none()), "a system failed; see above");
    Ok(())
}

impl Comparison<'_> {
    async fn quorumwatch(&self, series: &mut Series) -> Result<()> {
        let replay = Replay::new(self.options)?;
        series.version = replay.version()?;
        self.trials(series, self.options.cluster.is_none(), async |trace| replay.play(trace)).await
    }

    async fn postgres(&self, series: &mut Series) -> Result<()> {
        let is_local = self.options.postgres.is_empty();
        let (site, mut ports, mut servers) = (self.site(is_local)?, Ports::default(), Vec::new());
        let members =
            if is_local { &Address::on_loopback(&mut ports)? } else { five(&self.options.postgres)? };
        for index in (0..SERVERS).filter(|_| is_local) {
            let server = while_running(&mut servers, postgres::start(&site, members, index)).await?;
            servers.push(server);
        }
        let connecting =
            Postgres::connect(members, &site.certificates, self.options.postgres_connections.into());
        let store = while_running(&mut servers, connecting).await?;
        series.version = store.version().await?;
        // It has no failover of its own, so there is none to time.
        self.without_faults(series, store).await
    }

    async fn without_faults(&self, series: &mut Series, store: impl Store) -> Result<()> {
        let store = Arc::new(store);
        let run = async |workload: &Workload| play(workload, &self.signer, &store, |_| Ok(())).await;
        run(&self.lightest_workload()?).await.context("warming up")?;
        self.trials(series, false, async |trace| run(&Workload::prepare(trace, &self.signer)?).await).await
    }

    async fn etcd(&self, series: &mut Series) -> Result<()> {
        let is_local = self.options.etcd.is_empty();
        let (site, mut ports, mut servers) = (self.site(is_local)?, Ports::default(), Vec::new());
        let members = if is_local { &Address::on_loopback(&mut ports)? } else { five(&self.options.etcd)? };
        if is_local {
            let peers = Address::on_loopback(&mut ports)?;
            servers = (0..SERVERS)
                .map(|index| etcd::start(&site, members, &peers, index))
                .collect::<Result<_>>()?;
        }
        let connecting = Etcd::connect(members, &site.certificates, self.options.etcd_connections.into());
        let store = Arc::new(while_running(&mut servers, connecting).await?);
        series.version = store.version().await?;

        let mut run = async |workload: &Workload| {
            let (before, mut victim) = (store.leader().term, None);
            let inject = |op: &Op| strike(&mut servers[*victim.get_or_insert(store.leader().member)], op);
            let measured = play(workload, &self.signer, &store, inject).await;
            let after = store.leader();
            if after.term > before {
                eprintln!("etcd held {} elections; {} leads", after.term - before, members[after.member]);
            }
            measured
        };
        run(&self.lightest_workload()?).await.context("warming up")?;
        eprintln!("{} leads etcd", members[store.leader().member]);
        self.trials(series, is_local, async |trace| run(&Workload::prepare(trace, &self.signer)?).await).await
    }

    /// The faults, while the servers are fresh, and then the rates from the lowest up.
    async fn trials(
        &self,
        series: &mut Series,
        with_faults: bool,
        mut play: impl AsyncFnMut(&Path) -> Result<Measurement>,
    ) -> Result<()> {
        let fault_rate = self.options.fault_rate;
        let faults = Fault::ALL.into_iter().filter(|_| with_faults && fault_rate > 0);
        let steady = self.rates.iter().map(|rate| (*rate, None));
        for (rate, fault) in faults.map(|fault| (fault_rate, Some(fault))).chain(steady) {
            if series.is_past_capacity() {
                break;
            }
            let measured = play(&self.traces.write(rate, fault)?).await?;
            eprintln!(
                "{} {rate}/s {}: {measured}",
                series.system.name(),
                fault.map_or("steady", Fault::name)
            );
            series.add(Trial { rate, fault, measured });
        }
        Ok(())
    }

    fn lightest_workload(&self) -> Result<Workload> {
        Workload::prepare(&self.traces.write(self.rates[0], None)?, &self.signer)
    }

    fn site(&self, is_local: bool) -> Result<Site> {
        let certificates = match &self.options.certificates {
            Some(folder) if !is_local => Certificates::read(folder)?,
            _ => Certificates::generate(&["127.0.0.1".into()])?,
        };
        Site::create(&self.options.out, certificates, &self.options.tuning)
    }
}

fn strike(Server { process, .. }: &mut Server, op: &Op) -> Result<()> {
    match op {
        Op::Pause { .. } => process.pause()?,
        Op::Resume { .. } => process.resume()?,
        Op::Kill { .. } => process.kill(),
        Op::Start { .. } => process.start()?,
        other => bail!("cannot do {other:?} to a server"),
    }
    Ok(())
}
