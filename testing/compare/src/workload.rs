//! A trace, with the counterparty's signatures made ahead of the clock.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use channel::{ChannelId, Point, Step};
use counterparty::{Peer, State};
use rayon::prelude::*;
use trace::{Op, Reader};

use crate::signing::{Answer, ValidatingSigner};

/// No chain is involved, so any height will do.
const HEIGHT: u32 = 200;

pub struct Request {
    pub state: State,
    pub step: Step,
}

impl Request {
    fn new(signer: &ValidatingSigner, state: State) -> Arc<Self> {
        Arc::new(Self { step: state.step(signer.point(state.id(), state.number())), state })
    }

    /// Checks an answer as the counterparty would.
    pub fn verify(&self, signer: &ValidatingSigner, answer: &Answer) -> Result<()> {
        let (id, number) = (self.state.id(), self.state.number());
        self.state.verify(&answer.signatures)?;
        let revealed: Option<(u64, Option<Point>)> = answer.secret.map(|(of, secret)| (of, secret.point()));
        let expected = number.checked_sub(1).map(|revoked| (revoked, Some(signer.point(id, revoked))));
        ensure!(revealed == expected, "channel {} released a wrong secret at state {number}", id.0);
        Ok(())
    }
}

pub enum Action {
    Update(Arc<Request>),
    Fault(Op),
}

pub struct Workload {
    /// Indexed by channel.
    pub openings: Vec<Arc<Request>>,
    pub schedule: Vec<(Duration, Action)>,
}

impl Workload {
    pub fn prepare(trace: &Path, signer: &ValidatingSigner) -> Result<Self> {
        let reader = Reader::open(trace)?;
        let header = reader.header();
        let peer = |number: u32| {
            let (id, seed) = (ChannelId(number.into()), header.seed.rotate_left(32) ^ u64::from(number));
            Peer::new(seed, id, signer.basepoints(id), number.is_multiple_of(2))
        };
        let mut peers: Vec<_> = (0..header.channels).into_par_iter().map(peer).collect();
        let openings = peers.par_iter().map(|peer| Request::new(signer, peer.state())).collect();

        let mut planned = Vec::new();
        for event in reader {
            let event = event?;
            let state = match event.op {
                Op::Update { ch, htlcs, expiry } => {
                    Some(peers[ch as usize].advance(htlcs.into(), HEIGHT + expiry))
                }
                ref op if op.is_fault() => None,
                op => bail!("the peers play only updates and faults, not {op:?}"),
            };
            planned.push((event, state));
        }
        let sign = |(event, state): (trace::Event, Option<State>)| {
            let action =
                state.map_or(Action::Fault(event.op), |state| Action::Update(Request::new(signer, state)));
            (Duration::from_secs_f64(event.t / 1000.0), action)
        };
        Ok(Self { openings, schedule: planned.into_par_iter().map(sign).collect() })
    }

    pub fn updates(&self) -> impl Iterator<Item = &Arc<Request>> {
        self.schedule.iter().filter_map(|(_, action)| match action {
            Action::Update(request) => Some(request),
            Action::Fault(_) => None,
        })
    }
}
