//! The signer's lines go into the node's own log, by way of the plugin.

use std::{io, time::Duration};

use serde_json::{Value, json};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tracing::{Level, Metadata};
use tracing_subscriber::fmt::MakeWriter;

/// For `lightningd` to read the last line.
pub const LAST_WORDS: Duration = Duration::from_millis(300);

/// The queue of all that the plugin has to tell `lightningd`.
pub type Outbox = (UnboundedSender<Value>, UnboundedReceiver<Value>);

#[derive(Clone)]
struct Lines(UnboundedSender<Value>, Level);

pub fn start() -> Outbox {
    let (sender, receiver) = unbounded_channel();
    let format =
        tracing_subscriber::fmt().without_time().with_level(false).with_target(false).with_ansi(false);
    format.with_writer(Lines(sender.clone(), Level::INFO)).init();
    // A task that has died would leave its channel waiting for ever.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(1)
    }));
    (sender, receiver)
}

/// Ends the signer, and with it the node.
pub async fn stop(cause: anyhow::Error) -> ! {
    crate::say(format_args!("{cause:#}"));
    tracing::error!("{cause:#}");
    tokio::time::sleep(LAST_WORDS).await;
    std::process::exit(1)
}

impl MakeWriter<'_> for Lines {
    type Writer = Self;

    fn make_writer(&self) -> Self {
        self.clone()
    }

    fn make_writer_for(&self, event: &Metadata) -> Self {
        Self(self.0.clone(), *event.level())
    }
}

impl io::Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (level, text) = (self.1.as_str().to_lowercase(), String::from_utf8_lossy(line));
        let params = json!({ "level": level, "message": text.trim() });
        _ = self.0.send(json!({ "jsonrpc": "2.0", "method": "log", "params": params }));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
