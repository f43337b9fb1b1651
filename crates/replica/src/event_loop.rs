//! A thread that serves sockets.

use std::{
    io,
    thread::{self, JoinHandle},
};

use tokio::{runtime, sync::oneshot};

/// Dropping it ends its tasks, and joins the thread.
pub(crate) struct EventLoop {
    pub runtime: runtime::Handle,
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl EventLoop {
    /// `main` runs on the thread, and is to end when its receiver does.
    pub fn start<F: Future<Output = ()>>(
        name: &str,
        main: impl FnOnce(oneshot::Receiver<()>) -> F + Send + 'static,
    ) -> io::Result<Self> {
        // By default a new connection, which another thread hands over, would get one turn in 31.
        let owned = runtime::Builder::new_current_thread().global_queue_interval(2).enable_all().build()?;
        let (runtime, (stop, stopped)) = (owned.handle().clone(), oneshot::channel());
        let thread =
            thread::Builder::new().name(name.to_owned()).spawn(move || owned.block_on(main(stopped)))?;
        Ok(Self { runtime, thread: Some((stop, thread)) })
    }
}

impl Drop for EventLoop {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.thread.take() {
            drop(stop);
            thread.join().expect("a thread that serves sockets panicked");
        }
    }
}
