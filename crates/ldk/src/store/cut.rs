//! Encoding the manager, and taking what is staged at the same instant.
//!
//! LDK writes the manager under the lock that every change of a channel takes. So at any of its bytes, exactly the
//! monitor updates and records that it has led to are staged.

use std::{mem, time::Instant};

use lightning::{
    io,
    util::ser::{Writeable, Writer},
};
use parking_lot::Mutex;

use super::{commits::Staged, pacing::Traffic, repeated_claims::Fields};

/// About ten channels.
const LOOK_EVERY_BYTES: usize = 32 << 10;

pub(super) struct Cut {
    pub staged: Staged,
    pub manager: Vec<u8>,
    pub fields: Fields,
    pub started: Instant,
}

impl Cut {
    /// `None` if a peer's message arrives within the first `tentative_bytes`, or the manager has shrunk to fewer.
    /// Everything then stays staged.
    pub fn take(
        manager: &impl Writeable,
        staged: &Mutex<Staged>,
        traffic: &Traffic,
        usual_bytes: usize,
        tentative_bytes: usize,
    ) -> Option<Self> {
        let mut encoder = Encoder {
            staged,
            traffic,
            tentative_bytes,
            next_look: 0,
            started: None,
            taken: None,
            bytes: Vec::with_capacity(usual_bytes * 9 / 8),
            fields: Fields::default(),
        };
        let outcome = manager.write(&mut encoder);
        let (staged, started) = encoder.taken.zip(encoder.started)?;
        outcome.expect("encoding to memory cannot fail");
        Some(Self { staged, manager: encoder.bytes, fields: encoder.fields, started })
    }
}

struct Encoder<'a> {
    staged: &'a Mutex<Staged>,
    traffic: &'a Traffic,
    tentative_bytes: usize,
    next_look: usize,
    started: Option<Instant>,
    taken: Option<Staged>,
    bytes: Vec<u8>,
    fields: Fields,
}

impl Encoder<'_> {
    #[cold]
    fn look(&mut self) -> io::Result<()> {
        self.started.get_or_insert_with(Instant::now);
        if self.bytes.len() >= self.tentative_bytes {
            (self.taken, self.next_look) = (Some(mem::take(&mut *self.staged.lock())), usize::MAX);
        } else if self.traffic.is_arriving() {
            return Err(io::ErrorKind::Interrupted.into());
        } else {
            self.next_look = self.tentative_bytes.min(self.bytes.len() + LOOK_EVERY_BYTES);
        }
        Ok(())
    }
}

impl Writer for Encoder<'_> {
    /// LDK calls this for each field of each channel, mostly with a few bytes whose number the compiler knows.
    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.bytes.len() >= self.next_look {
            self.look()?;
        }
        self.fields.note(self.bytes.len(), bytes.len());
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: usize = 1 << 20;

    struct Manager;

    impl Writeable for Manager {
        fn write<W: Writer>(&self, writer: &mut W) -> io::Result<()> {
            (0..BYTES / 64).try_for_each(|_| writer.write_all(&[7; 64]))
        }
    }

    #[test]
    fn an_encoding_that_gives_way_leaves_everything_staged() {
        let (staged, traffic) = (Mutex::new(Staged::default()), Traffic::default());
        staged.lock().writes.insert("key".into(), None);
        let take = |tentative_bytes| Cut::take(&Manager, &staged, &traffic, BYTES, tentative_bytes);
        assert!(take(2 * BYTES).is_none());
        traffic.arrive(|| {
            assert!(take(BYTES / 2).is_none());
            assert!(take(0).is_some_and(|cut| cut.staged.writes.len() == 1 && cut.manager.len() == BYTES));
        });
        assert!(take(BYTES / 2).is_some_and(|cut| cut.staged.writes.is_empty()));
    }
}
