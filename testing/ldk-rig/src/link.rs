//! Connections between nodes, in memory. They carry the real, encrypted Lightning protocol.

use std::{
    hash::{Hash, Hasher},
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use lightning::ln::peer_handler::SocketDescriptor;
use parking_lot::Mutex;

#[derive(Clone)]
pub struct Socket {
    incoming: Arc<Mutex<Vec<u8>>>,
    outgoing: Arc<Mutex<Vec<u8>>>,
    is_closed: Arc<AtomicBool>,
}

impl Socket {
    pub fn pair() -> (Self, Self) {
        let (there, back) = (Arc::new(Mutex::default()), Arc::new(Mutex::default()));
        let one = Self { incoming: back.clone(), outgoing: there.clone(), is_closed: Arc::default() };
        (one.clone(), Self { incoming: there, outgoing: back, ..one })
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }

    pub fn has_data(&self) -> bool {
        !self.incoming.lock().is_empty()
    }

    pub fn receive(&self) -> Vec<u8> {
        mem::take(&mut self.incoming.lock())
    }
}

impl SocketDescriptor for Socket {
    fn send_data(&mut self, data: &[u8], _: bool) -> usize {
        self.outgoing.lock().extend(data);
        data.len()
    }

    fn disconnect_socket(&mut self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }
}

impl PartialEq for Socket {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.incoming, &other.incoming)
    }
}

impl Eq for Socket {}

impl Hash for Socket {
    fn hash<H: Hasher>(&self, state: &mut H) {
        Arc::as_ptr(&self.incoming).hash(state);
    }
}
