//! The trace files that every system plays.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use trace::{Event, Load, Op, Reader, Scenario, Size};

/// What happens to one server from a third of the way through a trace until two thirds. The trace
/// names replica 0, and for etcd that means the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Fault {
    Pause,
    Kill,
}

impl Fault {
    pub const ALL: [Self; 2] = [Self::Pause, Self::Kill];

    pub fn name(self) -> &'static str {
        match self {
            Self::Pause => "pause",
            Self::Kill => "kill",
        }
    }

    fn begin_and_end(self) -> [Op; 2] {
        match self {
            Self::Pause => [Op::Pause { replica: 0 }, Op::Resume { replica: 0 }],
            Self::Kill => [Op::Kill { replica: 0 }, Op::Start { replica: 0 }],
        }
    }
}

pub struct Traces {
    pub folder: PathBuf,
    pub channels: u32,
    pub seconds: u32,
    pub seed: u64,
}

impl Traces {
    pub fn write(&self, rate: u32, fault: Option<Fault>) -> Result<PathBuf> {
        let steady = self.folder.join(format!("{rate}.jsonl"));
        let mut scenario = Scenario::steady(Size::Full);
        scenario.seed = self.seed;
        scenario.load = Load::plain(self.channels, rate.into(), self.seconds.into());
        let mut file = create(&steady)?;
        scenario.prepare().map_err(anyhow::Error::msg)?.write(&mut file)?;
        file.flush()?;
        let Some(fault) = fault else { return Ok(steady) };

        let reader = Reader::open(&steady)?;
        let header = reader.header();
        let mut events = reader.collect::<Result<Vec<_>, _>>()?;
        let third = f64::from(self.seconds) * 1000.0 / 3.0;
        events.extend(
            fault.begin_and_end().into_iter().zip([third, 2.0 * third]).map(|(op, t)| Event { t, op }),
        );
        events.sort_by(|a, b| a.t.total_cmp(&b.t));
        let faulty = self.folder.join(format!("{rate}-{}.jsonl", fault.name()));
        let mut file = create(&faulty)?;
        writeln!(file, "{}", serde_json::to_string(&header)?)?;
        for event in events {
            writeln!(file, "{}", serde_json::to_string(&event)?)?;
        }
        file.flush()?;
        Ok(faulty)
    }
}

fn create(path: &Path) -> Result<BufWriter<File>> {
    Ok(BufWriter::new(File::create(path).with_context(|| format!("cannot create {}", path.display()))?))
}
