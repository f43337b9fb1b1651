//! Many cells on a pool of hosts. A cell is an ordinary cluster, whose five replicas are called its slots.
//!
//! A [`Folder`] holds the seeds offline, and makes a bundle for each machine. An [`agent`] on each host runs that
//! host's replicas, and reports on them through [`Etcd`]. One elected [`placer`] turns the reports and the operator's
//! [`Orders`] into the [`Map`], which tells agents where to start a successor.
//!
//! Nothing here is trusted with safety. A cell's replicas decide who holds a slot, and the map only follows them.

pub mod agent;
mod beats;
mod etcd;
mod folder;
mod layout;
mod map;
mod name;
mod overview;
pub mod placer;
mod seating;
mod view;

pub use etcd::{Etcd, Snapshot};
pub use folder::{CELLS, Folder, OPERATOR, is_born, make_siblings, put, standbys};
pub use layout::{Cell, Control, Host, LAYOUT_FILE, Layout, Slot};
pub use map::{
    CellMap, Freshness, HostState, Map, Move, Orders, Pin, Place, Reason, Report, Running, Upgrade, Wait,
    Wire, Work,
};
pub use name::Name;
pub use overview::{CellView, HostView, MoveView, Overview, SlotView};
