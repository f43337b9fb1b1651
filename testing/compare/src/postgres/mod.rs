//! PostgreSQL: a primary that commits once it and any two of four standbys have flushed.

mod server;
mod store;

pub use server::start;
pub use store::Postgres;
