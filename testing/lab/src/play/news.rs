//! What the player says while it runs.

use std::fmt;

use trace::{Event, Op, Party, REPLICAS, report::Waits};

#[derive(Clone, Copy)]
pub enum News<'a> {
    /// A step of the run outside the trace itself.
    Step(&'a str),
    /// A fault, a chain event or a close is being set off. Told on the thread that keeps the time.
    Event(&'a Event),
    /// Comes once a second while the trace plays.
    Pulse(&'a Pulse),
}

pub struct Pulse {
    pub t: f64,
    pub saved: u64,
    /// Of the updates saved since the last pulse.
    pub wait_ms: Waits,
    /// `None` for a replica that does not answer. In a pool, the worst of that number in any cell.
    pub trusted: [Option<bool>; REPLICAS],
}

impl fmt::Display for News<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Step(text) => f.write_str(text),
            Self::Event(event) => write!(f, "{:5.1} s  >> {}", event.t / 1000.0, describe(&event.op)),
            Self::Pulse(Pulse { t, saved, wait_ms: Waits { p50, p99, max, .. }, trusted }) => {
                let replicas = trusted.map(|trusted| match trusted {
                    Some(true) => "up",
                    Some(false) => "??",
                    None => "--",
                });
                write!(f, "{:5.1} s  {saved:>8} saved   ", t / 1000.0)?;
                write!(f, "wait ms: p50 {p50:6.2}  p99 {p99:6.2}  max {max:6.2}   [{}]", replicas.join(" "))
            }
        }
    }
}

fn describe(op: &Op) -> String {
    match op {
        Op::Close { chs, .. } if chs.len() == 1 => format!("the operator closes channel {}", chs[0]),
        Op::Close { chs, .. } => format!("the operator closes {} channels", chs.len()),
        Op::Cheat { ch, .. } => format!("the counterparty of channel {ch} publishes a revoked state"),
        Op::RemoteClose { ch } => format!("the counterparty of channel {ch} closes it"),
        Op::Mine { blocks: 1 } => "a block is mined".to_owned(),
        Op::Mine { blocks } => format!("{blocks} blocks are mined"),
        Op::Feerate { sat_vb, .. } => format!("fees move to {sat_vb} sat/vB"),
        Op::Kill { replica } => format!("replica {replica} is killed"),
        Op::Start { replica } => format!("replica {replica} starts again"),
        Op::Pause { replica } => format!("replica {replica} is paused"),
        Op::Resume { replica } => format!("replica {replica} wakes up"),
        Op::Partition { sides, .. } => {
            let names = |side: &Vec<Party>| side.iter().map(Party::to_string).collect::<Vec<_>>().join(", ");
            format!("the network splits: {}", sides.iter().map(names).collect::<Vec<_>>().join(" | "))
        }
        Op::Heal => "the network heals".to_owned(),
        other => serde_json::to_string(other).unwrap_or_default(),
    }
}
