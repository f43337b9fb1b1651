//! A replica's disk.
