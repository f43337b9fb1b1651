//! Getting claims mined.
//!
//! A claim that is due is *surveyed* in the mempool, *cleared* by a majority round and *sent*. It then rests
//! under *patrol*, until a block, a higher bid or a rival makes it due again. See [`state`].

mod alarms;
pub(crate) mod attempts;
pub(crate) mod coins;
pub(crate) mod docket;
pub(crate) mod orders;
pub(crate) mod patrol;
pub(crate) mod preimages;
pub(crate) mod roster;
pub(crate) mod send;
pub(crate) mod shared;
mod spends;
mod state;
pub(crate) mod survey;
mod tender;
pub(crate) mod turns;
mod verdicts;
