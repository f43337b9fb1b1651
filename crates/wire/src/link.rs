//! The sending half of a connection.
//!
//! Whichever thread has a message encrypts and writes it itself, because waking an I/O thread for it would
//! cost more than the write. Only when the socket is full does the connection's own task take over.

use std::{
    cell::RefCell,
    io::{self, Write},
    net::Shutdown,
    sync::Arc,
};

use borsh::BorshSerialize;
use parking_lot::Mutex;
use tokio::{net::tcp::OwnedWriteHalf, sync::Notify};

use crate::{FrameError, MAX_FRAME_BYTES, Purpose, encode_frame, outbox::Outbox};

/// Encrypted at a time, which bounds how long the reader waits for the TLS state.
const PIECE_BYTES: usize = 64 << 10;
/// Pieces that a sender writes, perhaps for others, before it goes back to its own work.
const PIECES_PER_TURN: usize = 8;

/// Why a message was not queued. Nothing waits for a link: the protocol sends again what matters.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Dropped {
    #[error("the link's queue is full")]
    Full,
    #[error("the link is closed")]
    Closed,
    #[error(transparent)]
    Frame(#[from] FrameError),
}

/// Sends frames to one peer, from any thread, and never blocks.
#[derive(Clone)]
pub struct Link(Arc<Shared>);

struct Shared {
    socket: OwnedWriteHalf,
    tls: Mutex<rustls::Connection>,
    queue: Mutex<Queue>,
    sending: Mutex<Sending>,
    /// Passes the turn to write to the connection's task.
    handed_over: Notify,
}

#[derive(Default)]
struct Queue {
    outbox: Outbox,
    /// Someone has the turn to write, and will look at the outbox again before giving it up.
    writing: bool,
    closed: bool,
}

#[derive(Default)]
struct Sending {
    plain: Vec<u8>,
    encrypted_up_to: usize,
    cipher: Vec<u8>,
    written_up_to: usize,
}

impl Link {
    pub(crate) fn new(socket: OwnedWriteHalf, mut tls: rustls::Connection, purpose: Purpose) -> Self {
        tls.set_buffer_limit(None);
        let queue = Queue { outbox: Outbox::new(purpose), ..Queue::default() };
        let (tls, queue, sending) = (Mutex::new(tls), Mutex::new(queue), Mutex::default());
        Self(Arc::new(Shared { socket, tls, queue, sending, handed_over: Notify::new() }))
    }

    /// Queues a message for the next [`flush`](Self::flush).
    pub fn queue(&self, id: u64, body: &impl BorshSerialize) -> Result<(), Dropped> {
        thread_local!(static FRAME: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        FRAME.with_borrow_mut(|frame| {
            frame.clear();
            frame.shrink_to(PIECE_BYTES);
            encode_frame(frame, id, body, MAX_FRAME_BYTES)?;
            self.queue_frame(frame)
        })
    }

    /// Queues what [`encode_frame`] made, so that a message for several peers is encoded once.
    pub fn queue_frame(&self, frame: &[u8]) -> Result<(), Dropped> {
        self.queue_with(|outbox| outbox.push(frame))
    }

    /// The same, but no later frame overtakes this one, however long it is.
    pub fn queue_frame_in_order(&self, frame: &[u8]) -> Result<(), Dropped> {
        self.queue_with(|outbox| outbox.push_in_order(frame))
    }

    fn queue_with(&self, push: impl FnOnce(&mut Outbox) -> bool) -> Result<(), Dropped> {
        let mut queue = self.0.queue.lock();
        if queue.closed {
            return Err(Dropped::Closed);
        }
        push(&mut queue.outbox).then_some(()).ok_or(Dropped::Full)
    }

    /// Writes whatever is queued, or leaves it to the thread that is already writing.
    pub fn flush(&self) {
        let mut queue = self.0.queue.lock();
        if queue.writing || queue.outbox.is_empty() {
            return;
        }
        queue.writing = true;
        drop(queue);
        self.take_turn();
    }

    /// Drops what is queued and ends the connection.
    pub fn close(&self) {
        *self.0.queue.lock() = Queue { closed: true, ..Queue::default() };
        // This fails only if the peer got there first.
        let _ = socket2::SockRef::from(self.0.socket.as_ref()).shutdown(Shutdown::Both);
    }

    /// Whether both are handles to one connection.
    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub(crate) fn shrink(&self) {
        let Some(mut sending) = self.0.sending.try_lock() else { return };
        let mut queue = self.0.queue.lock();
        if !queue.writing {
            queue.outbox.shrink();
            *sending = Sending::default();
        }
    }

    pub fn is_closed(&self) -> bool {
        self.0.queue.lock().closed
    }

    pub(crate) fn tls(&self) -> &Mutex<rustls::Connection> {
        &self.0.tls
    }

    /// Runs in the connection's task, and returns only on failure.
    pub(crate) async fn write_what_senders_leave(&self) -> io::Error {
        loop {
            self.0.handed_over.notified().await;
            if let Err(error) = self.0.socket.writable().await {
                return error;
            }
            self.take_turn();
            tokio::task::yield_now().await;
        }
    }

    fn take_turn(&self) {
        let written = self.write_pieces(&mut self.0.sending.lock());
        match written {
            Ok(()) => {}
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.0.handed_over.notify_one(),
            Err(_) => self.close(),
        }
    }

    fn write_pieces(&self, sending: &mut Sending) -> io::Result<()> {
        for _ in 0..PIECES_PER_TURN {
            while sending.written_up_to < sending.cipher.len() {
                sending.written_up_to += self.0.socket.try_write(&sending.cipher[sending.written_up_to..])?;
            }
            if sending.encrypted_up_to == sending.plain.len() {
                let mut queue = self.0.queue.lock();
                if queue.outbox.is_empty() {
                    queue.writing = false;
                    return Ok(());
                }
                queue.outbox.take_into(&mut sending.plain);
                sending.encrypted_up_to = 0;
            }
            sending.encrypt_piece(&mut self.0.tls.lock())?;
        }
        Err(io::ErrorKind::WouldBlock.into())
    }
}

impl Sending {
    fn encrypt_piece(&mut self, tls: &mut rustls::Connection) -> io::Result<()> {
        let end = self.plain.len().min(self.encrypted_up_to + PIECE_BYTES);
        tls.writer().write_all(&self.plain[self.encrypted_up_to..end])?;
        self.encrypted_up_to = end;
        self.cipher.clear();
        self.written_up_to = 0;
        while tls.wants_write() {
            tls.write_tls(&mut self.cipher)?;
        }
        Ok(())
    }
}
