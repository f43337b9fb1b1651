//! A scenario is a small file that stands for a large trace: a load, and events to merge into it.
//!
//! It is JSON Lines. Any value may be given as `{"ci": A, "full": B}`. Times are those of the full
//! size, and shrink or stretch with the trace's length. An event may have `count` (that many channels
//! from `ch` on, or hosts from `host`, `stride` apart), `spread` (milliseconds between them), and `repeat` with `every` (milliseconds).

use std::io::Write;
use std::num::NonZero;
use std::path::Path;

use serde::Deserialize;
use serde_json::{Map, Value};

use crate::event::DEFAULT_EXPIRY;
use crate::lines::{LineReader, write_line};
use crate::reader::{Rules, within};
use crate::traffic::{MAX_RATE, Traffic};
use crate::{Error, Event, Header, Load, MAX_HTLCS, Op};

/// A scenario's own events are held in memory, unlike the traffic.
const MAX_EVENTS: usize = 5_000_000;
/// A hot channel's updates a second, and the HTLCs in each.
const HOT_RATE: f64 = 300.0;
const HOT_HTLCS: u16 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    /// For two cores and a few seconds.
    Ci,
    Full,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub load: Load,
    pub seed: u64,
    exclude_after_s: Option<f64>,
    /// The length that the steps' times were written for.
    written_seconds: f64,
    steps: Vec<Step>,
}

#[derive(Clone, Debug)]
struct Step {
    t: f64,
    line: u64,
    action: Action,
}

#[derive(Clone, Debug)]
enum Action {
    Play(Op),
    SetRate(f64),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Heading {
    /// What it shows, for the reader.
    #[serde(rename = "scenario")]
    _about: String,
    seed: u64,
    exclude_after_s: Option<f64>,
    ci: Load,
    full: Load,
}

#[derive(Deserialize)]
struct Line {
    t: f64,
    count: Option<u32>,
    stride: Option<NonZero<usize>>,
    spread: Option<f64>,
    repeat: Option<u32>,
    every: Option<f64>,
    #[serde(flatten)]
    fields: Map<String, Value>,
}

impl Scenario {
    /// Traffic alone.
    pub fn steady(size: Size) -> Self {
        let load = match size {
            Size::Ci => Load::plain(1000, 200.0, 5.0),
            Size::Full => Load::plain(40_000, 3000.0, 60.0),
        };
        Self { load, seed: 1, exclude_after_s: None, written_seconds: load.seconds, steps: Vec::new() }
    }

    pub fn read(path: &Path, size: Size) -> Result<Self, Error> {
        let mut lines = LineReader::open(path)?;
        let Heading { seed, exclude_after_s, ci, full, .. } =
            lines.next()?.ok_or_else(|| Error::file(path, "the file is empty"))?;
        ci.validate().and(full.validate()).map_err(|cause| lines.error(cause))?;
        let load = if size == Size::Ci { ci } else { full };
        let mut scenario =
            Self { load, seed, exclude_after_s, written_seconds: full.seconds, steps: Vec::new() };
        while let Some(mut line) = lines.next::<Value>()? {
            pick_size(&mut line, size);
            scenario.expand(line, lines.number()).map_err(|cause| lines.error(cause))?;
        }
        Ok(scenario)
    }

    fn expand(&mut self, line: Value, number: u64) -> Result<(), Box<dyn std::error::Error>> {
        let Line { t, count, stride, spread, repeat, every, mut fields } = serde_json::from_value(line)?;
        let (count, repeat) = (count.unwrap_or(1), repeat.unwrap_or(1));
        within("count times repeat", count as usize * repeat as usize, 0, MAX_EVENTS - self.steps.len())?;
        let counted = if fields.contains_key("host") { "host" } else { "ch" };
        let first = fields.remove(counted).map(u64::deserialize).transpose()?;
        let channels = first
            .map(|first| (first..=u64::MAX).step_by(stride.map_or(1, NonZero::get)).take(count as usize));
        let op = fields.get("op").and_then(Value::as_str).unwrap_or_default().to_owned();

        let mut actions = Vec::new();
        match channels {
            Some(channels) if op == "close" && spread.is_none() => {
                fields.insert("chs".into(), channels.collect());
                actions.push(Action::Play(Op::from_fields(fields)?));
            }
            Some(channels) => {
                for ch in channels {
                    let (name, value) =
                        if op == "close" { ("chs", vec![ch].into()) } else { (counted, ch.into()) };
                    fields.insert(name.into(), value);
                    actions.push(Action::Play(Op::from_fields(fields.clone())?));
                }
            }
            None if count != 1 => return Err("count needs ch or host, the first of them".into()),
            None if op == "rate" => {
                let rate = fields.get("rate").and_then(Value::as_f64).ok_or("missing field `rate`")?;
                within("rate", rate, 0.0, MAX_RATE)?;
                actions.push(Action::SetRate(rate));
            }
            None => actions.push(Action::Play(Op::from_fields(fields)?)),
        }
        for round in 0..repeat {
            for (index, action) in (0u32..).zip(&actions) {
                let t =
                    t + f64::from(round) * every.unwrap_or(0.0) + f64::from(index) * spread.unwrap_or(0.0);
                self.steps.push(Step { t, line: number, action: action.clone() });
            }
        }
        Ok(())
    }

    /// Makes the trace ready to write, or says which of the scenario's lines does not fit the load.
    pub fn prepare(&self) -> Result<Prepared, String> {
        let Load {
            channels,
            seconds,
            huge,
            hot,
            nodes,
            first_node_channels,
            cells,
            hosts,
            repair_after_s,
            ..
        } = self.load;
        self.load.validate()?;
        within("huge times seconds", f64::from(huge) * seconds, 0.0, MAX_EVENTS as f64)?;
        within("the hot channels' updates", f64::from(hot) * HOT_RATE * seconds, 0.0, MAX_EVENTS as f64)?;
        let Self { seed, exclude_after_s, .. } = *self;
        let header = Header {
            channels: channels + huge + hot,
            seed,
            nodes,
            first_node_channels,
            exclude_after_s,
            cells,
            hosts,
            repair_after_s,
            ..Header::default()
        };
        let stretch = seconds / self.written_seconds;
        let mut steps: Vec<Step> =
            self.steps.iter().map(|step| Step { t: step.t * stretch, ..step.clone() }).collect();
        let shapes = [(channels, huge, 1.0, MAX_HTLCS), (channels + huge, hot, HOT_RATE, HOT_HTLCS)];
        let mut regular = Vec::new();
        for (first, count, rate, htlcs) in shapes {
            for ch in first..first + count {
                let closes =
                    |step: &&Step| matches!(&step.action, Action::Play(op) if closed_by(op).contains(&ch));
                let end = steps.iter().filter(closes).map(|step| step.t).fold(seconds * 1000.0, f64::min);
                let period = 1000.0 / rate;
                let offset = period * f64::from(ch - first) / f64::from(count);
                let times = (0u32..).map(|turn| f64::from(turn) * period + offset).take_while(|t| *t < end);
                let action = Action::Play(Op::Update { ch, htlcs, expiry: DEFAULT_EXPIRY });
                regular.extend(times.map(|t| Step { t, line: 1, action: action.clone() }));
            }
        }
        steps.append(&mut regular);
        steps.sort_by(|a, b| a.t.total_cmp(&b.t));

        let mut rules = Rules::new(&header)?;
        for Step { t, line, action } in &steps {
            if let Action::Play(op) = action {
                rules
                    .admit(&Event { t: *t, op: op.clone() })
                    .map_err(|cause| format!("line {line}: {cause}"))?;
            }
        }
        Ok(Prepared { header, load: self.load, steps })
    }
}

/// A scenario that is known to make a valid trace.
pub struct Prepared {
    header: Header,
    load: Load,
    steps: Vec<Step>,
}

impl Prepared {
    /// Writes the trace. Returns remarks on where the traffic could not have the usual shape.
    pub fn write(self, output: impl Write) -> std::io::Result<Vec<String>> {
        let mut output = std::io::BufWriter::new(output);
        write_line(&mut output, &self.header)?;
        // Whole microseconds keep lines short. Rounding down keeps an event in its second.
        let mut play = |t: f64, op| write_line(&mut output, &Event { t: (t * 1000.0).floor() / 1000.0, op });
        let (Load { channels, rate, first_node_channels, first_node_rate, .. }, seed) =
            (self.load, self.header.seed);
        let mut shared = Traffic::new(first_node_channels..channels, rate, seed);
        let mut first_nodes = Traffic::new(0..first_node_channels, first_node_rate, !seed);
        for step in self.steps.into_iter().map(Some).chain([None]) {
            let until = step.as_ref().map_or(f64::INFINITY, |step| step.t).min(self.load.seconds * 1000.0);
            while shared.next_t.min(first_nodes.next_t) < until {
                let traffic =
                    if shared.next_t <= first_nodes.next_t { &mut shared } else { &mut first_nodes };
                let t = traffic.next_t;
                traffic.take().map_or(Ok(()), |update| play(t, update))?;
            }
            match step.map(|step| (step.t, step.action)) {
                Some((t, Action::Play(op))) => {
                    for &ch in closed_by(&op) {
                        shared.retire(ch, t);
                        first_nodes.retire(ch, t);
                    }
                    play(t, op)?;
                }
                Some((t, Action::SetRate(rate))) => shared.set_rate(t, rate),
                None => {}
            }
        }
        output.flush()?;
        Ok([shared.notes(), first_nodes.notes()].concat())
    }
}

fn closed_by(op: &Op) -> &[u32] {
    match op {
        Op::Update { .. } | Op::Open { .. } => &[],
        _ => op.channels(),
    }
}

fn pick_size(line: &mut Value, size: Size) {
    let name = if size == Size::Ci { "ci" } else { "full" };
    for field in line.as_object_mut().into_iter().flat_map(Map::values_mut) {
        if let Some(picked) = field.get_mut(name).map(Value::take) {
            *field = picked;
        }
    }
}
