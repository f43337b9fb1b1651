//! Copying from peers what this replica has missed or cannot read.

pub(crate) mod catch_up;
pub(crate) mod change_log;
pub(crate) mod fetcher;
pub(crate) mod mender;
pub(crate) mod merge;
pub(crate) mod missed;
pub(crate) mod pages;
pub(crate) mod shipping;
pub(crate) mod source;
pub(crate) mod turn;
pub(crate) mod value_mender;
