//! Getting claims mined.
//!
//! A claim that is due is *surveyed* in the mempool, *cleared* by a majority round and *sent*. It then rests
//! under *watch*, until a block, a higher bid or a rival makes it due again. See [`state`].

mod alarms;
pub(crate) mod attempts;
mod change;
pub(crate) mod coins;
mod draft;
mod draws;
mod dues;
mod echoes;
mod fairness;
mod health;
mod last_blocks;
pub(crate) mod listing;
pub(crate) mod mempool_watch;
pub(crate) mod misses;
mod orders;
mod pace;
pub(crate) mod peers;
pub(crate) mod pending;
pub(crate) mod plan;
pub(crate) mod preimages;
mod room;
pub(crate) mod send;
pub(crate) mod shared;
mod shares;
mod spends;
mod splits;
mod state;
pub(crate) mod survey;
mod turns;
mod verdicts;
pub(crate) mod waiting_closes;
