//! The placer against a model of hosts and cells, in simulated time, and the offline folder.

mod folder;
mod progress;
mod properties;
mod rules;
mod wire_versions;
mod world;
