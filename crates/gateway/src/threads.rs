//! Keeps each connection on one thread.
//!
//! A call passes through several tasks. On a pool that steals work, each hand-over wakes another thread, which
//! costs more than the call. journal/gateway.md has the figures.

use std::{io, os::fd::AsFd, sync::Arc};

use tokio::{
    net::TcpStream,
    runtime::{Builder, Runtime},
    task::JoinSet,
};
use tokio_rustls::server::TlsStream;

/// The allocator keeps freed memory for each thread, so their number follows neither connections nor cores.
const THREADS: usize = 4;

/// A thread's connections each hold a clone of its counter.
pub(crate) struct Threads(Vec<(Runtime, Arc<()>)>);

impl Threads {
    pub fn start() -> io::Result<Self> {
        let mut threads = Self(Vec::new());
        for _ in 0..THREADS {
            let runtime = Builder::new_multi_thread()
                .worker_threads(1)
                .thread_name("gateway-calls")
                .enable_all()
                .build()?;
            threads.0.push((runtime, Arc::default()));
        }
        Ok(threads)
    }

    /// Serves a connection on the thread that has the fewest, until it ends or this is dropped.
    pub async fn serve<F: Future<Output: Send> + Send + 'static>(
        &self,
        mut stream: TlsStream<TcpStream>,
        serve: impl FnOnce(TlsStream<TcpStream>) -> F,
    ) -> io::Result<F::Output> {
        let idlest = self.0.iter().min_by_key(|(_, connections)| Arc::strong_count(connections));
        let (runtime, connections) = idlest.expect("there are threads");
        let _counted = connections.clone();
        // A socket wakes the runtime in which it was made.
        let socket = stream.get_ref().0.as_fd().try_clone_to_owned()?;
        *stream.get_mut().0 = {
            let _inside = runtime.enter();
            TcpStream::from_std(socket.into())?
        };
        let mut task = JoinSet::new();
        task.spawn_on(serve(stream), runtime.handle());
        Ok(task.join_next().await.expect("it was just spawned")?)
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|(runtime, _)| runtime.shutdown_background());
    }
}
