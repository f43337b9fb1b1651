//! What a placer tells Prometheus: `/metrics`, and the replicas to scrape at `/targets`. deploy/pool-alerts.yml
//! depends on these names.

use prometheus_client::{
    encoding::text::encode,
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use serde_json::json;
use wire::monitoring::Page;

use crate::{HostState, Name, Overview, Wait};

#[derive(Default)]
pub(super) struct Published {
    pub cells: Vec<Name>,
    pub is_elected: bool,
    /// `None` while etcd does not answer.
    pub overview: Option<Overview>,
}

impl Published {
    pub fn page_at(&self, path: &str) -> Page {
        match (path, &self.overview) {
            ("/metrics", _) => Page::Metrics(self.metrics()),
            ("/targets", Some(overview)) => Page::Json(targets(overview)),
            // Prometheus keeps the targets that it has.
            ("/targets", None) => Page::Unavailable("etcd does not answer\n".to_owned()),
            _ => Page::NotFound("try /metrics or /targets\n".to_owned()),
        }
    }

    fn metrics(&self) -> String {
        let mut registry = Registry::with_prefix("quorumwatch_pool");
        let mut gauge = |name, help| {
            let family = Family::<Vec<(&'static str, String)>, Gauge>::default();
            registry.register(name, help, family.clone());
            move |labels: &[(&'static str, &dyn ToString)], value: usize| {
                let labels = labels.iter().map(|(label, value)| (*label, value.to_string())).collect();
                family.get_or_create(&labels).set(value as i64);
            }
        };
        gauge("placer_elected", "1 if this placer keeps the map")(&[], self.is_elected.into());
        let exists = gauge("cell", "1 for each cell in the pool file");
        self.cells.iter().for_each(|cell| exists(&[("cluster", cell)], 1));

        if let Some(overview) = &self.overview {
            gauge("paused", "1 while the operator has stopped moves")(&[], overview.paused.into());
            let (up, load) =
                (gauge("host_up", "1 if its agent reports"), gauge("host_replicas", "Slots that it holds"));
            let draining = gauge("host_draining", "1 if the operator has drained it");
            for host in &overview.hosts {
                draining(&[("host", &host.name), ("zone", &host.zone)], host.draining.into());
                up(&[("host", &host.name), ("zone", &host.zone)], (host.state == HostState::Up).into());
                load(&[("host", &host.name), ("zone", &host.zone)], host.replicas);
            }
            let ready = gauge("ready_replicas", "A cell's replicas that are ready");
            let waits = gauge("move_waits", "1 if a replica should move and cannot");
            let moving = gauge("moving", "1 for each move under way");
            let lacks = gauge("lacks_standby", "1 where `pool renew` would give the cell a standby");
            for cell in &overview.cells {
                let cluster: (_, &dyn ToString) = ("cluster", &cell.name);
                ready(&[cluster], cell.ready);
                waits(&[cluster], cell.waits.is_some_and(|wait| wait != Wait::Turn).into());
                cell.lacks_standby.iter().for_each(|zone| lacks(&[cluster, ("zone", zone)], 1));
                if let Some(under_way) = &cell.moving {
                    moving(&[cluster, ("slot", &under_way.slot), ("generation", &under_way.generation)], 1);
                }
            }
        }
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }
}

/// In the form of Prometheus's HTTP service discovery.
fn targets(overview: &Overview) -> String {
    let slots = overview.cells.iter().flat_map(|cell| cell.slots.iter().map(move |slot| (cell, slot)));
    let groups = slots
        .map(|(cell, slot)| json!({"targets": [slot.metrics], "labels": {"cluster": cell.name, "host": slot.host}}));
    serde_json::Value::from_iter(groups).to_string()
}
