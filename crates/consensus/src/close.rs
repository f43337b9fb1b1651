//! Closing a channel: the order, the freeze by a majority, and what the chain then shows.

pub(crate) mod books;
pub(crate) mod freezer;
pub(crate) mod height;
pub(crate) mod on_chain;
pub(crate) mod orders;
pub(crate) mod rounds;
pub(crate) mod voter;
