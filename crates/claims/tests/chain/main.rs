//! Five real replicas and their engines against the simulated chain, which checks every script.
//! Time is simulated, so a test's outcome does not depend on the machine.

mod alarms;
mod cheats;
mod closes;
mod fees;
mod htlcs;
mod races;
mod restarts;
mod studies;
mod withdrawals;
mod world;
