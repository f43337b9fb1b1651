//! What the player has to know about a trace before it starts.

use std::path::Path;

use anyhow::Result;
use rustc_hash::FxHashMap;
use trace::{Event, Header, Op, Reader};

pub struct Script {
    pub header: Header,
    /// For each channel, those opened on the way included: at most how many states follow state 0.
    pub states: Vec<u32>,
    /// For each channel whose commitment the counterparty publishes: how many revoked states back it reaches.
    pub reach: FxHashMap<u32, u64>,
    /// The events that need no preparation, with their places in the trace. They are held in memory so
    /// that a fault ends on time even when waiting updates have filled the window.
    pub cues: Vec<(u64, Event)>,
    pub updates: u64,
    pub duration_ms: f64,
}

/// Whether the counterparty signs something for this event ahead of the clock.
pub fn is_prepared(op: &Op) -> bool {
    matches!(op, Op::Update { .. } | Op::Open { .. } | Op::MutualClose { .. })
}

impl Script {
    /// Reads the whole trace, so a bad line is found before anything is started.
    pub fn read(path: &Path) -> Result<Self> {
        let reader = Reader::open(path)?;
        let header = reader.header();
        let states = vec![0; header.channels as usize];
        let mut script = Self {
            header,
            states,
            reach: FxHashMap::default(),
            cues: Vec::new(),
            updates: 0,
            duration_ms: 0.0,
        };
        for (place, event) in (0..).zip(reader) {
            script.add(place, event?);
        }
        Ok(script)
    }

    fn add(&mut self, place: u64, event: Event) {
        self.duration_ms = event.t;
        self.updates += u64::from(matches!(event.op, Op::Update { .. }));
        match event.op {
            Op::Open { .. } => self.states.push(0),
            Op::Update { ch, .. } | Op::MutualClose { ch } => self.states[ch as usize] += 1,
            Op::Cheat { ch, back, .. } => self.reaches(ch, back),
            Op::RemoteClose { ch } => self.reaches(ch, 0),
            _ => {}
        }
        if !is_prepared(&event.op) {
            self.cues.push((place, event));
        }
    }

    fn reaches(&mut self, ch: u32, back: u64) {
        let reach = self.reach.entry(ch).or_default();
        *reach = back.max(*reach);
    }

    /// The channels that the trace updates.
    pub fn touched(&self) -> Vec<u32> {
        (0..).zip(&self.states).filter(|(_, states)| **states > 0).map(|(ch, _)| ch).collect()
    }

    pub fn has(&self, wanted: impl Fn(&Op) -> bool) -> bool {
        self.cues.iter().any(|(_, event)| wanted(&event.op))
    }
}
