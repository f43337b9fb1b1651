//! Loopback ports that stay ours, even while the process that listens on one is dead.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
};

use tokio::net::TcpSocket;

/// Sockets that are bound and never listen. The kernel gives their ports to nobody who asks for "any port",
/// yet lets a server that names one (with `SO_REUSEADDR`) listen on it.
#[derive(Default)]
pub struct Ports(Vec<TcpSocket>);

impl Ports {
    pub fn reserve(&mut self) -> io::Result<SocketAddr> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = socket.local_addr()?;
        self.0.push(socket);
        Ok(address)
    }
}
