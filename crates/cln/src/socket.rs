//! The sockets between Core Lightning's daemons. A message follows its length, and a descriptor rides on one byte.

use std::{
    collections::VecDeque,
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::Arc,
};

use rustix::net::{
    self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};
use tokio::{io::Interest, net::UnixStream, sync::Mutex};

const READ_BYTES: usize = 16 << 10;

pub enum Frame {
    Message(Vec<u8>),
    Descriptor(OwnedFd),
}

impl From<Vec<u8>> for Frame {
    fn from(message: Vec<u8>) -> Self {
        Self::Message(message)
    }
}

impl Frame {
    /// A descriptor has none.
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Message(message) => message,
            Self::Descriptor(_) => &[],
        }
    }
}

/// Every way to read from it is cancel-safe, and takes an error for the end.
pub struct Socket {
    pub sender: Sender,
    partial: Vec<u8>,
    frames: VecDeque<Frame>,
}

#[derive(Clone)]
pub struct Sender {
    stream: Arc<UnixStream>,
    turn: Arc<Mutex<()>>,
}

impl Socket {
    pub fn new(descriptor: impl Into<OwnedFd>) -> io::Result<Self> {
        let stream = std::os::unix::net::UnixStream::from(descriptor.into());
        stream.set_nonblocking(true)?;
        let sender = Sender { stream: Arc::new(UnixStream::from_std(stream)?), turn: Arc::default() };
        Ok(Self { sender, partial: Vec::new(), frames: VecDeque::new() })
    }

    /// With the other end, to be passed on.
    pub fn pair() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        Ok((Self::new(ours)?, theirs.into()))
    }

    pub async fn frame(&mut self) -> Option<Frame> {
        while self.frames.is_empty() {
            self.read().await?;
        }
        self.frames.pop_front()
    }

    /// All that have come, and at least one.
    pub async fn frames(&mut self) -> Option<Vec<Frame>> {
        let first = self.frame().await?;
        Some([first].into_iter().chain(self.frames.drain(..)).collect())
    }

    pub async fn message(&mut self) -> Option<Vec<u8>> {
        let Frame::Message(message) = self.frame().await? else { return None };
        Some(message)
    }

    pub async fn descriptor(&mut self) -> Option<OwnedFd> {
        let Frame::Descriptor(descriptor) = self.frame().await? else { return None };
        Some(descriptor)
    }

    pub async fn socket(&mut self) -> Option<Self> {
        Self::new(self.descriptor().await?).ok()
    }

    pub async fn ask(&mut self, request: Vec<u8>) -> Option<Vec<u8>> {
        self.sender.send(request).await;
        self.message().await
    }

    /// Gives `work` up if the other end goes first. What it sends meanwhile is kept.
    pub async fn unless_closed<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            done = work => Some(done),
            () = async { while self.read().await.is_some() {} } => None,
        }
    }

    async fn read(&mut self) -> Option<()> {
        let (stream, partial) = (&*self.sender.stream, &mut self.partial);
        let receive = || {
            let mut bytes = [0; READ_BYTES];
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let slices = &mut [IoSliceMut::new(&mut bytes)];
            let count = net::recvmsg(stream, slices, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
            let descriptor = control.drain().find_map(|message| match message {
                RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
                _ => None,
            });
            // A read ends with the byte that brings a descriptor.
            partial.extend(&bytes[..count.saturating_sub(descriptor.is_some().into())]);
            Ok((count > 0).then_some(descriptor))
        };
        let descriptor = stream.async_io(Interest::READABLE, receive).await.ok()??;
        let mut rest = &self.partial[..];
        while let Some((length, after)) = rest.split_first_chunk()
            && let Some((message, after)) = after.split_at_checked(u32::from_be_bytes(*length) as usize)
        {
            self.frames.push_back(message.to_vec().into());
            rest = after;
        }
        self.partial.drain(..self.partial.len() - rest.len());
        self.frames.extend(descriptor.map(Frame::Descriptor));
        Some(())
    }
}

impl Sender {
    /// If the other end is gone, it is the reader that finds out.
    pub async fn send(&self, frame: impl Into<Frame>) {
        let (frame, stream) = (frame.into(), &*self.stream);
        let _turn = self.turn.lock().await;
        if let Frame::Descriptor(passed) = &frame {
            _ = stream.async_io(Interest::WRITABLE, || send_descriptor(stream, passed.as_fd())).await;
            return;
        }
        let bytes = framed(frame.bytes());
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let write = || Ok(net::send(stream, rest, SendFlags::NOSIGNAL)?);
            let Ok(count) = stream.async_io(Interest::WRITABLE, write).await else { return };
            rest = &rest[count..];
        }
    }

    /// The other end reads what has been sent, and then the end.
    pub fn finish(&self) {
        _ = net::shutdown(&*self.stream, net::Shutdown::Write);
    }
}

pub fn framed(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u32).to_be_bytes(), message].concat()
}

pub fn send_descriptor(socket: impl AsFd, passed: BorrowedFd) -> io::Result<()> {
    let passed = [passed];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&passed));
    net::sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}
