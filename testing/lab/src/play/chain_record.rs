//! Copies the chain's record of this run to `chain.jsonl`, on the trace's clock.

use std::path::Path;

use anyhow::Result;
use serde_json::json;
use simchain::{Control, Event};
use trace::{LineWriter, record::CHAIN};

use crate::pool::Pool;

pub struct ChainRecord {
    cursor: u64,
    /// The tip when the run began. What else came before belongs to other runs.
    last_block: Option<Event>,
}

impl ChainRecord {
    pub fn from_now_on(chain: &Control) -> Result<Self> {
        let mut last_block = None;
        let cursor = read(chain, 0, |event| {
            if matches!(event, Event::Block { .. }) {
                last_block = Some(event);
            }
            Ok(())
        })?;
        Ok(Self { cursor, last_block })
    }

    pub fn write(self, chain: &Control, out: &Path, start_unix_ms: f64, pool: Option<&Pool>) -> Result<()> {
        let mut file = LineWriter::create(&out.join(CHAIN))?;
        let mut write = |mut event: Event| {
            let (Event::Submit { t, .. } | Event::Block { t, .. } | Event::Disconnect { t, .. }) = &mut event;
            *t = ((*t - start_unix_ms) * 1000.0).round() / 1000.0;
            let mut line = json!(event);
            if let Some(who) = pool.and_then(|pool| pool.sender(line["from"].as_str()?)) {
                line["from"] = json!(format!("replica{}", who.replica));
                (line["cell"], line["host"], line["process"]) =
                    (json!(who.cell), json!(who.host), json!(who.process));
            }
            Ok(file.write(&line)?)
        };
        self.last_block.into_iter().try_for_each(&mut write)?;
        read(chain, self.cursor, write)?;
        Ok(file.flush()?)
    }
}

/// Returns the cursor of the record's end.
fn read(chain: &Control, mut cursor: u64, mut each: impl FnMut(Event) -> Result<()>) -> Result<u64> {
    loop {
        let page = chain.record(cursor)?;
        if page.events.is_empty() {
            return Ok(cursor);
        }
        page.events.into_iter().try_for_each(&mut each)?;
        cursor = page.next;
    }
}
