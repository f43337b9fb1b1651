mod crashes;
mod files;
mod log;
mod model;
mod threads;
mod traffic;
mod witness;
