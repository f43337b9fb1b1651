//! Where a local pool's parts listen and keep their files, written as an operator would.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
};

use anyhow::Result;
use serde_json::{Value, json};
use trace::{REPLICAS, zone_of};

use super::{Parts, launcher};
use crate::cluster::{
    bundles::{sweep_address, url},
    network::Host,
};

const FIRST_PORT: u16 = 19_800;
const PORTS_PER_CELL: u16 = 10;
const ETCD_PORT: u16 = 19_790;
/// The last number of the placement service's address. The hosts' are lower.
const CONTROL: u8 = 254;

/// Two blocks of loopback addresses, drawn at random so that pools can run side by side.
#[derive(Clone, Copy)]
pub struct Addresses([u8; 2]);

impl Addresses {
    pub fn draw() -> Self {
        Self([rand::random_range(16..255), rand::random::<u8>() & !1])
    }

    fn real(self, last: u8) -> Ipv4Addr {
        Ipv4Addr::new(127, self.0[0], self.0[1], last)
    }

    fn proxied(self, last: u8) -> Ipv4Addr {
        Ipv4Addr::new(127, self.0[0], self.0[1] + 1, last)
    }
}

pub fn host_name(host: u8) -> String {
    format!("host{host}")
}

impl Parts {
    /// What `pool init` writes.
    pub fn folder(&self) -> PathBuf {
        self.site.home.join("pool")
    }

    pub fn cell_folder(&self, cell: u8) -> PathBuf {
        self.folder().join(format!("cells/cell{cell}"))
    }

    pub fn disks_of(&self, host: u8) -> PathBuf {
        self.site.home.join(host_name(host))
    }

    pub fn memory_of(&self, host: u8) -> PathBuf {
        self.site.memory.join(host_name(host))
    }

    pub fn etcd_data(&self) -> PathBuf {
        self.site.home.join("etcd")
    }

    pub fn etcd_address(&self) -> SocketAddr {
        SocketAddr::from((self.addresses.real(CONTROL), ETCD_PORT))
    }

    pub fn layout(&self) -> Result<String> {
        let slot =
            |replica| json!({"zone": zone_of(replica), "chain": {"url": url(self.site.chain_address)}});
        let mut layout = json!({
            "version": 1,
            "repair_after_s": self.header.repair_delay_s(),
            "settings": {"network": "regtest", "sweep_address": sweep_address()?.to_string()},
            "slot": Vec::from_iter((0..REPLICAS as u8).map(slot)),
            "control": [{
                "address": self.addresses.real(CONTROL),
                "port": ETCD_PORT,
                "peer_port": ETCD_PORT + 1,
                "metrics_port": ETCD_PORT + 2,
                "data": self.etcd_data(),
            }],
            "host": (0..self.header.host_count()).map(|host| self.wire_up(host)).collect::<Result<Vec<_>>>()?,
        });
        if let Some(seconds) = self.header.exclude_after_s {
            layout["settings"]["exclude_after_s"] = seconds.into();
        }
        Ok(toml::to_string(&layout)?)
    }

    /// Puts up a host's proxies, if the trace has partitions, and returns its table.
    pub fn wire_up(&self, host: u8) -> Result<Value> {
        let (real, cells) = (self.addresses.real(host + 1), self.header.cell_count());
        let mut table = json!({
            "name": host_name(host),
            "zone": zone_of(host),
            "address": real,
            "listen": real,
            "first_port": FIRST_PORT,
            "max_replicas": cells,
            "data": self.disks_of(host).join("data"),
            "witness": self.memory_of(host),
            "durable_witness": self.disks_of(host).join("witness"),
            "command": launcher::command(&self.site, &self.options.binary, host),
        });
        if cells > 1 {
            table["workers"] = 2.into();
        }
        if self.options.partitions {
            let (proxied, own) = (self.addresses.proxied(host + 1), Host::Replica(host));
            let slots = || (0..REPLICAS as u8).filter(|slot| zone_of(*slot) == zone_of(host)).map(u16::from);
            for port in (0..cells.into())
                .flat_map(|cell: u16| slots().map(move |slot| FIRST_PORT + PORTS_PER_CELL * cell + slot))
            {
                let (callers, front) = (self.callers.clone(), SocketAddr::from((proxied, port)));
                self.network
                    .front(front, own, (real, port).into(), move |source| callers.identify(source, front))?;
            }
            table["address"] = json!(proxied);
            table["etcd"] = json!([self.network.link(own, Host::Control, self.etcd_address())?]);
        }
        Ok(table)
    }
}
