//! What each claim pays, as pure functions of the market, the height and the claims.

pub(crate) mod bidding;
pub(crate) mod bids;
pub(crate) mod block_rates;
pub(crate) mod market;
pub(crate) mod price;
