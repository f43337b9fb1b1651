//! Rolls a pool's map back, or fills it with lies.

use std::{process::Command, time::Duration};

use anyhow::{Context, Result, ensure};
use rand::seq::IteratorRandom;
use serde_json::Value;
use trace::{MapAction, zone_of};

use super::{Parts, layout::host_name, operator::Order};
use crate::{
    cluster::machine::{copy, empty},
    poll_until,
};

const KEY: &str = "quorumwatch/map";
/// etcd may only just have started.
const PATIENCE: Duration = Duration::from_secs(20);

impl Parts {
    pub fn strike_map(&self, action: MapAction) -> Result<()> {
        let (data, snapshot) = (self.etcd_data(), self.site.home.join("snapshots/etcd"));
        match action {
            MapAction::Snapshot => {
                let etcd = &mut self.control.lock()[0];
                empty(&snapshot)?;
                etcd.pause()?;
                copy(&data, &snapshot).and(etcd.resume())
            }
            MapAction::Restore => {
                let etcd = &mut self.control.lock()[0];
                let was_alive = etcd.is_alive();
                etcd.kill();
                empty(&data).and_then(|()| copy(&snapshot, &data))?;
                // The operator's orders go back with the map, and are given again.
                self.orders.lock().extend(self.drained.lock().iter().copied().map(Order::Drain));
                if was_alive { etcd.start() } else { Ok(()) }
            }
            MapAction::Scramble => {
                let mut outcome = Ok(());
                poll_until(PATIENCE, || {
                    outcome = self.scramble();
                    outcome.is_ok()
                });
                outcome
            }
        }
    }

    fn scramble(&self) -> Result<()> {
        let mut map: Value = serde_json::from_slice(&self.etcdctl(&["get", KEY, "--print-value-only"])?)?;
        let hosts = self.roster.lock().machines.len() as u8;
        for cell in map["cells"].as_object_mut().context("the map has no cells")?.values_mut() {
            for (replica, slot) in (0..).zip(cell["slots"].as_array_mut().context("a cell has no slots")?) {
                let of_zone = (0..hosts).filter(|host| zone_of(*host) == zone_of(replica));
                slot["host"] = of_zone.choose(&mut rand::rng()).map(host_name).into();
                slot["generation"] =
                    (slot["generation"].as_u64().context("a slot has no generation")? + 1).into();
            }
        }
        self.etcdctl(&["put", KEY, &map.to_string()]).map(drop)
    }

    fn etcdctl(&self, arguments: &[&str]) -> Result<Vec<u8>> {
        let output = Command::new("etcdctl")
            .arg(format!("--endpoints=https://{}", self.etcd_address()))
            .args(["--cacert=trusted.pem", "--cert=identity.pem", "--key=identity.pem"])
            .args(arguments)
            .current_dir(self.folder().join("operator"))
            .output()
            .context("running etcdctl")?;
        ensure!(
            output.status.success(),
            "etcdctl failed: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(output.stdout)
    }
}
