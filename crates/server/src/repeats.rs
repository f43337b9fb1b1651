//! Keeps any one kind of message from filling the log.

use std::{
    collections::HashMap,
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tracing::{Event, Level, Subscriber, callsite::Identifier, field::Field};
use tracing_subscriber::{Layer, layer::Context};

const BURST: u32 = 30;
const ONE_MORE_EVERY: Duration = Duration::from_secs(30);

/// A place in the code, and the member that it speaks of, so that one bad peer hides nothing about another.
type Kind = (Identifier, String);

/// A line that names a channel always passes: it tells of an event there, and 10,000 channels may close at once.
#[derive(Clone, Default)]
pub(crate) struct Repeats(Arc<Mutex<Counts>>);

#[derive(Default)]
struct Counts {
    allowances: HashMap<Kind, Allowance>,
    /// The messages that have passed again, and how many like each were left out before.
    untold: Vec<(String, u64)>,
}

struct Allowance {
    whole_at: Instant,
    left_out: u64,
}

impl Allowance {
    /// If the line may pass, how many were left out before it.
    fn spend(&mut self, now: Instant) -> Option<u64> {
        let whole_at = self.whole_at.max(now) + ONE_MORE_EVERY;
        if whole_at > now + BURST * ONE_MORE_EVERY {
            self.left_out += 1;
            return None;
        }
        self.whole_at = whole_at;
        Some(std::mem::take(&mut self.left_out))
    }
}

impl Repeats {
    /// Not from within another event, where `tracing` would drop it.
    pub fn tell(&self) {
        let untold = std::mem::take(&mut self.0.lock().untold);
        for (like, lines) in untold {
            tracing::warn!(lines, like, "lines that repeated were left out");
        }
    }
}

impl<S: Subscriber> Layer<S> for Repeats {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let about = event.metadata();
        if *about.level() > Level::INFO
            || about.fields().field("channel").is_some()
            || about.target() == module_path!()
        {
            return true;
        }
        let (kind, now) = ((about.callsite(), text_of(event, &["replica", "peer"])), Instant::now());
        let Counts { allowances, untold } = &mut *self.0.lock();
        let passed = allowances.entry(kind).or_insert(Allowance { whole_at: now, left_out: 0 }).spend(now);
        if let Some(left_out @ 1..) = passed {
            untold.push((text_of(event, &["message"]), left_out));
        }
        passed.is_some()
    }
}

fn text_of(event: &Event<'_>, fields: &[&str]) -> String {
    let mut text = String::new();
    event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
        if fields.contains(&field.name()) {
            text += &format!("{value:?}");
        }
    });
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twenty_lines_a_second_become_two_a_minute_and_all_are_counted() {
        let start = Instant::now();
        let mut allowance = Allowance { whole_at: start, left_out: 0 };
        let hour = (0..=72_000).map(|tick| start + Duration::from_millis(50 * tick));
        let passed = Vec::from_iter(hour.filter_map(|now| allowance.spend(now)));
        assert_eq!((passed.len(), passed.iter().sum::<u64>()), (150, 72_001 - 150));
    }
}
