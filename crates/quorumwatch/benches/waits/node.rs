//! The rows that all of a node's interfaces have.

use std::time::Duration;

use channel::{ChannelId, Step};
use client::Writer;
use counterparty::Peer;

use crate::{
    Bench, SAMPLES,
    channels::{self, LARGE},
};

pub enum Call {
    Update(ChannelId, Step),
    Read(ChannelId),
    Freeze(ChannelId),
    List,
    Status,
}

/// Channels for one interface's rows. They are opened beforehand, since a gateway fences the writer.
pub struct Rows {
    large: [(ChannelId, std::vec::IntoIter<Step>); LARGE.len()],
    to_freeze: Vec<Peer>,
}

impl Rows {
    pub fn prepare(bench: &Bench, writer: &Writer) -> Self {
        let large = LARGE.map(|htlcs| channels::steps(bench, writer, htlcs));
        Self { large, to_freeze: channels::open(bench, writer, SAMPLES) }
    }

    pub fn time(mut self, bench: &Bench, interface: &str, mut call: impl FnMut(Call) -> Duration) {
        for (htlcs, (id, mut steps)) in LARGE.into_iter().zip(self.large) {
            let mut update = || call(Call::Update(id, steps.next().unwrap()));
            update();
            bench.sample(&format!("{interface}: update with {htlcs} HTLCs"), update);
        }
        bench.sample(&format!("{interface}: read"), || call(Call::Read(self.to_freeze[0].id())));
        bench.sample(&format!("{interface}: status"), || call(Call::Status));
        bench.sample(&format!("{interface}: list"), || call(Call::List));
        bench.sample(&format!("{interface}: freeze"), || call(Call::Freeze(self.to_freeze.remove(0).id())));
    }
}
