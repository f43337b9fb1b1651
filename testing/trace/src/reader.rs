//! Reads a trace one event at a time, refusing what could not be played.

use std::collections::BTreeSet;
use std::path::Path;

use crate::header::MAX_HOSTS;
use crate::lines::LineReader;
use crate::{Error, Event, Header, HostOp, MAX_HTLCS, MapAction, Op, Party, REPLICAS};

/// Ten times the largest size that the cluster is built for.
pub(crate) const MAX_CHANNELS: u32 = 10_000_000;
/// Twenty years of blocks, and far from where a lock time turns into a date.
const MAX_BLOCKS: u32 = 1_000_000;
/// A year. Any later time is a mistake in the unit.
pub(crate) const MAX_T: f64 = 365.0 * 86_400_000.0;

/// The events of a trace, in order. Stop at the first error.
pub struct Reader {
    lines: LineReader,
    header: Header,
    rules: Rules,
}

impl Reader {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let mut lines = LineReader::open(path)?;
        let example = r#"a trace starts with a header such as {"trace": 1, "channels": 100, "seed": 7}"#;
        let header: Header = match lines.next() {
            Ok(Some(header)) => header,
            Ok(None) => return Err(Error::file(path, format!("the file is empty; {example}"))),
            Err(_) if lines.parse::<serde_json::Value>().is_ok_and(|line| line.get("scenario").is_some()) => {
                return Err(
                    lines.error("this is a scenario: `quorumwatch trace generate` makes a trace of it")
                );
            }
            Err(Error::Line { cause, .. }) => return Err(lines.error(format!("{cause}; {example}"))),
            Err(error) => return Err(error),
        };
        let rules = Rules::new(&header).map_err(|cause| lines.error(cause))?;
        Ok(Self { lines, header, rules })
    }

    pub fn header(&self) -> Header {
        self.header
    }

    fn read(&mut self) -> Result<Option<Event>, Error> {
        let Some(event) = self.lines.next()? else { return Ok(None) };
        self.rules.admit(&event).map_err(|cause| self.lines.error(cause))?;
        Ok(Some(event))
    }
}

impl Iterator for Reader {
    type Item = Result<Event, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().transpose()
    }
}

/// What a whole trace holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Summary {
    pub header: Header,
    /// Including those that `open` events add.
    pub channels: u32,
    pub events: u64,
    pub updates: u64,
    pub faults: u64,
    /// The time of the last event.
    pub duration_ms: f64,
}

/// Reads a whole trace, so that a bad line is found before anything is started.
pub fn validate(path: &Path) -> Result<Summary, Error> {
    let mut reader = Reader::open(path)?;
    let (mut events, mut updates, mut faults) = (0, 0, 0);
    while let Some(event) = reader.read()? {
        events += 1;
        updates += u64::from(matches!(event.op, Op::Update { .. }));
        faults += u64::from(event.op.is_fault());
    }
    let Rules { channels, t, .. } = reader.rules;
    Ok(Summary { header: reader.header, channels, events, updates, faults, duration_ms: t })
}

/// What earlier events allow the next one to be.
pub(crate) struct Rules {
    channels: u32,
    header: Header,
    t: f64,
    /// By cell and replica.
    stopped: BTreeSet<(u8, u8)>,
    has_snapshot: BTreeSet<(u8, u8)>,
    hosts: Vec<HostState>,
    control: HostState,
    has_map_snapshot: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum HostState {
    Up,
    Stopped,
    Destroyed,
}

impl Rules {
    pub fn new(header: &Header) -> Result<Self, String> {
        header.validate()?;
        Ok(Self {
            channels: header.channels,
            header: *header,
            t: 0.0,
            stopped: BTreeSet::new(),
            has_snapshot: BTreeSet::new(),
            control: HostState::Up,
            has_map_snapshot: false,
            hosts: vec![HostState::Up; header.host_count().into()],
        })
    }

    pub fn admit(&mut self, event: &Event) -> Result<(), String> {
        within("t", event.t, 0.0, MAX_T)?;
        if event.t < self.t {
            return Err(format!("events must be sorted by time, but t is {} after {}", event.t, self.t));
        }
        self.t = event.t;
        if let Op::Open { ch } = event.op {
            if ch != self.channels {
                return Err(format!("the next unused channel number is {}, not {ch}", self.channels));
            }
            self.channels += 1;
        }
        if let Some(ch) = event.op.channels().iter().find(|ch| **ch >= self.channels) {
            return Err(format!("there is no channel {ch}: {} are open, numbered from 0", self.channels));
        }
        if event.op.needs_pool() && !self.header.is_pool() {
            return Err(format!("`{}` needs a pool: give `cells` or `hosts` in the header", event.op));
        }
        match event.op {
            Op::RestartClient { node: Some(node) } => within("node", node, 0, self.header.nodes - 1)?,
            Op::ControlOff => self.control = HostState::Stopped,
            Op::ControlOn => self.control = HostState::Up,
            Op::Map { action: MapAction::Snapshot } => self.has_map_snapshot = true,
            Op::Map { action: MapAction::Restore } if !self.has_map_snapshot => {
                return Err("the map has no snapshot to restore".into());
            }
            Op::Map { action: MapAction::Scramble } if self.control != HostState::Up => {
                return Err("the map cannot be written while control is off".into());
            }
            Op::OnHost { host, op } => self.admit_on_host(op, host)?,
            Op::Partition { ref sides, .. } => {
                for party in sides.concat() {
                    if let Party::Replica(number) = party {
                        within("a number in sides", number.into(), 0, self.hosts.len() - 1)?;
                    }
                }
            }
            _ => {}
        }
        match event.op.replica() {
            Some(replica) => self.admit_fault(&event.op, replica),
            None => fields_in_range(&event.op),
        }
    }

    fn admit_fault(&mut self, op: &Op, replica: u8) -> Result<(), String> {
        let (cell, op) = op.in_cell();
        within("replica", replica.into(), 0, REPLICAS - 1)?;
        within("cell", cell, 0, self.header.cell_count() - 1)?;
        let slot = (cell, replica);
        match op {
            Op::Kill { .. } | Op::PowerOff { .. } => _ = self.stopped.insert(slot),
            Op::Start { .. } => _ = self.stopped.remove(&slot),
            Op::Snapshot { .. } => _ = self.has_snapshot.insert(slot),
            Op::Restore { .. } | Op::Wipe { .. } if !self.stopped.contains(&slot) => {
                return Err(format!("replica {replica} is running: kill it before changing its disk"));
            }
            Op::Restore { .. } if !self.has_snapshot.contains(&slot) => {
                return Err(format!("replica {replica} has no snapshot to restore"));
            }
            _ => {}
        }
        Ok(())
    }

    fn admit_on_host(&mut self, op: HostOp, host: u8) -> Result<(), String> {
        if op == HostOp::AddHost {
            if usize::from(host) != self.hosts.len() {
                return Err(format!("the next unused host is {}, not {host}", self.hosts.len()));
            }
            within("host", host, 0, MAX_HOSTS - 1)?;
            self.hosts.push(HostState::Up);
        }
        within("host", host.into(), 0, self.hosts.len() - 1)?;
        let state = &mut self.hosts[usize::from(host)];
        *state = match (*state, op) {
            (HostState::Destroyed, HostOp::Start) => return Err(format!("host {host} is gone for good")),
            (HostState::Destroyed, _) | (_, HostOp::Destroy) => HostState::Destroyed,
            (HostState::Up, HostOp::Wipe) => {
                return Err(format!("host {host} is running: kill it before changing its disk"));
            }
            (_, HostOp::Kill | HostOp::PowerOff) => HostState::Stopped,
            (_, HostOp::Start) => HostState::Up,
            (unchanged, _) => unchanged,
        };
        Ok(())
    }
}

fn fields_in_range(op: &Op) -> Result<(), String> {
    match *op {
        Op::Update { htlcs, expiry, .. } => {
            within("htlcs", htlcs, 0, MAX_HTLCS).and(within("expiry", expiry, 0, MAX_BLOCKS))
        }
        Op::Close { within: blocks, .. } => within("within", blocks, 1, MAX_BLOCKS),
        Op::Cheat { back: 0, .. } => Err("back is 0, but the newest revoked state is 1".into()),
        Op::Mine { blocks } => within("blocks", blocks, 0, MAX_BLOCKS),
        Op::Reorg { depth } => within("depth", depth, 0, MAX_BLOCKS),
        Op::BitcoinNode(change) => change.validate(),
        Op::Feerate { sat_vb, floor } => {
            within("sat_vb", sat_vb, 0.0, 1e6).and(within("floor", floor, 0.0, 1e6))
        }
        Op::Partition { ref sides, .. } => {
            let parties = sides.concat();
            match parties.iter().enumerate().find(|(at, party)| parties[..*at].contains(party)) {
                Some((_, party)) => Err(format!("{party} is listed twice in sides")),
                None => Ok(()),
            }
        }
        _ => Ok(()),
    }
}

pub(crate) fn within<T: PartialOrd + std::fmt::Display>(
    name: &str,
    value: T,
    low: T,
    high: T,
) -> Result<(), String> {
    match low <= value && value <= high {
        true => Ok(()),
        false => Err(format!("{name} is {value}, but must be from {low} to {high}")),
    }
}
