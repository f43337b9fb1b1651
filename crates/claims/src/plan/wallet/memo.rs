//! A value with something that is worked out from it once after each change.

use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;

#[derive(Default)]
pub(super) struct Memo<T, D> {
    value: T,
    derived: OnceLock<D>,
}

impl<T, D> Memo<T, D> {
    /// `derive` must depend on nothing but the value.
    pub fn derived(&self, derive: impl FnOnce() -> D) -> &D {
        self.derived.get_or_init(derive)
    }
}

impl<T, D> Deref for Memo<T, D> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T, D> DerefMut for Memo<T, D> {
    fn deref_mut(&mut self) -> &mut T {
        self.derived.take();
        &mut self.value
    }
}
