//! The few messages that the connector has to understand. It passes the rest on as they are.

pub mod backup;
pub mod daemon;
pub mod hsm;
pub mod listing;
pub mod opening;
pub mod peer;

/// Reads big-endian fields. `None` means that the message is too short.
#[derive(Clone, Copy)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn take(&mut self, count: usize) -> Option<&'a [u8]> {
        self.0.split_off(..count)
    }

    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.take(N)?.try_into().ok()
    }

    pub fn u8(&mut self) -> Option<u8> {
        self.array().map(u8::from_be_bytes)
    }

    pub fn u16(&mut self) -> Option<u16> {
        self.array().map(u16::from_be_bytes)
    }

    pub fn u32(&mut self) -> Option<u32> {
        self.array().map(u32::from_be_bytes)
    }

    pub fn u64(&mut self) -> Option<u64> {
        self.array().map(u64::from_be_bytes)
    }

    fn flag(&mut self) -> Option<bool> {
        Some(self.u8()? != 0)
    }

    pub fn point(&mut self) -> Option<channel::Point> {
        self.array().map(channel::Point)
    }

    fn skip(&mut self, count: usize) -> Option<&mut Self> {
        self.take(count).map(|_| self)
    }

    /// Skips a flag, and so many bytes if it is set.
    fn skip_optional(&mut self, count: usize) -> Option<&mut Self> {
        if self.flag()? { self.skip(count) } else { Some(self) }
    }

    /// Bytes after a length of two.
    fn short(&mut self) -> Option<&'a [u8]> {
        let length = self.u16()?;
        self.take(length.into())
    }

    /// Bytes after a length of four.
    fn long(&mut self) -> Option<&'a [u8]> {
        let length = self.u32()?;
        self.take(length as usize)
    }

    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        (0..self.u16()?).map(|_| item(self)).collect()
    }
}

pub fn message(kind: u16, fields: &[&[u8]]) -> Vec<u8> {
    [&kind.to_be_bytes(), &fields.concat()[..]].concat()
}

pub fn short(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u16).to_be_bytes(), bytes].concat()
}
