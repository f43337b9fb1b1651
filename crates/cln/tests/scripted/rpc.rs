//! The node's socket for commands, during one run.

use std::{
    io::{BufReader, Read, Write},
    os::unix::net::{UnixListener, UnixStream},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use anyhow::Result;
use parking_lot::Mutex;
use serde_json::{Deserializer, Value, json};

use crate::database::Database;

#[derive(Clone)]
struct Server {
    database: Arc<Mutex<Database>>,
    config: String,
    /// A call that a killed signer has left behind must not reach a database that is restored meanwhile.
    has_ended: Arc<AtomicBool>,
}

pub struct Rpc(Server, PathBuf);

impl Rpc {
    pub fn listen(path: PathBuf, database: &Arc<Mutex<Database>>, config: &str) -> Result<Self> {
        _ = std::fs::remove_file(&path);
        let listener = UnixListener::bind(&path)?;
        let server = Server { database: database.clone(), config: config.into(), has_ended: Arc::default() };
        let rpc = Self(server.clone(), path);
        std::thread::spawn(move || {
            for socket in
                listener.incoming().flatten().take_while(|_| !server.has_ended.load(Ordering::SeqCst))
            {
                let server = server.clone();
                std::thread::spawn(move || server.serve(&socket));
            }
        });
        Ok(rpc)
    }
}

impl Drop for Rpc {
    fn drop(&mut self) {
        self.0.has_ended.store(true, Ordering::SeqCst);
        _ = UnixStream::connect(&self.1);
    }
}

impl Server {
    fn serve(&self, mut socket: &UnixStream) -> Option<()> {
        let mut calls = BufReader::new(socket);
        loop {
            let call = read(&mut calls)?;
            let mut database =
                Some(self.database.lock()).filter(|_| !self.has_ended.load(Ordering::SeqCst))?;
            let result = database.answer(call["method"].as_str()?, &call["params"], &self.config);
            drop(database);
            let reply = match result {
                Value::Null => json!({ "error": { "code": -1, "message": "the node has died" } }),
                result => json!({ "result": result }),
            };
            socket.write_all(format!("{reply}\n\n").as_bytes()).ok()?;
        }
    }
}

pub fn read(from: impl Read) -> Option<Value> {
    Deserializer::from_reader(from).into_iter().next()?.ok()
}
