//! Papers are shown only in a handshake. So when they change, a member that is connected makes one more, and hangs up.

use std::{collections::HashMap, net::SocketAddr, time::Duration};

use parking_lot::Mutex;
use tokio::{
    net::TcpStream,
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    Member, SILENCE_LIMIT,
    handshake::{Call, Wish},
};

const RETRY_AFTER: Duration = Duration::from_millis(500);

pub(crate) struct Herald {
    call: Call,
    address: SocketAddr,
    told_of_files: Mutex<Option<blake3::Hash>>,
    told_of_revocations: watch::Receiver<HashMap<Member, u64>>,
}

impl Herald {
    /// To be made before the first handshake, so that no change can fall between.
    pub async fn new(call: &Call, address: SocketAddr) -> Self {
        Self {
            call: call.clone(),
            address,
            told_of_files: Mutex::new(call.credentials.fingerprint().await),
            told_of_revocations: call.directory.revocations().subscribe(),
        }
    }

    /// After a failure, the next call tries again.
    pub async fn tell_of_files(&self, fingerprint: blake3::Hash) {
        if *self.told_of_files.lock() != Some(fingerprint) && self.tell().await {
            *self.told_of_files.lock() = Some(fingerprint);
        }
    }

    pub async fn keep_telling_of_revocations(&self) -> ! {
        let mut told = self.told_of_revocations.clone();
        loop {
            _ = told.changed().await;
            while !self.tell().await {
                sleep(RETRY_AFTER).await;
            }
        }
    }

    async fn tell(&self) -> bool {
        let Ok(Ok(socket)) = timeout(SILENCE_LIMIT, TcpStream::connect(self.address)).await else {
            return false;
        };
        // Or every connection's task would have room for a handshake.
        Box::pin(self.call.shake_hands(socket, Wish::Tell, None)).await.is_ok()
    }
}
