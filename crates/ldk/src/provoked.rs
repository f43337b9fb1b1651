//! Telling a force close that the node has ordered from one that a peer can bring about. LDK asks its signer alike.
//!
//! The fee wallet pays for an ordered close even if it brings nothing back, so a peer must not get to order one.

use std::{cell::Cell, ops::Deref};

thread_local! {
    static IS_PROVOKED: Cell<bool> = const { Cell::new(false) };
}

/// While it lives, any close that LDK begins on this thread is not the node's order.
pub(crate) struct Provoking<'a, M> {
    manager: &'a M,
    was_provoked: bool,
}

impl<'a, M> Provoking<'a, M> {
    pub fn new(manager: &'a M) -> Self {
        Self { manager, was_provoked: IS_PROVOKED.replace(true) }
    }
}

impl<M> Deref for Provoking<'_, M> {
    type Target = M;

    fn deref(&self) -> &M {
        self.manager
    }
}

impl<M> Drop for Provoking<'_, M> {
    fn drop(&mut self) {
        IS_PROVOKED.set(self.was_provoked);
    }
}

pub(crate) fn is_provoked() -> bool {
    IS_PROVOKED.get()
}
