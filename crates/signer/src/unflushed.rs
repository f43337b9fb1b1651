//! What a replica may give out only after a flush.

/// A share or a vote, or an answer that holds one. It has no encoding, so it cannot be sent as it is.
#[must_use]
pub struct Unflushed<T>(T);

impl<T> Unflushed<T> {
    pub fn map<U>(self, wrap: fn(T) -> U) -> Unflushed<U> {
        Unflushed(wrap(self.0))
    }

    /// Only for the queue that holds answers until every earlier write is flushed. Funds are lost otherwise.
    pub fn after_flush(self) -> T {
        self.0
    }
}

/// Anything may wait for a flush.
impl<T> From<T> for Unflushed<T> {
    fn from(value: T) -> Self {
        Self(value)
    }
}
