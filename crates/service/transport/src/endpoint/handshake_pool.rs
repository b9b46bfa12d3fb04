//! A fixed number of threads that accept and authenticate the connections of a TLS listener.
//!
//! After a failover every client connects at once. On the event loop, their public-key operations
//! would delay the requests of all connected clients.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::JoinHandle;

use mio::net::TcpListener;

use super::listener::{Listener, MAX_PENDING_HANDSHAKES};
use super::{DetachedConnection, Endpoint, Event, Waker};
use crate::Acceptor;

const THREAD_COUNT: usize = 2;
/// The threads block while this many authenticated connections wait for the event loop.
const MAX_QUEUED_CONNECTIONS: usize = 256;

/// Dropping it ends the threads, which closes their copies of the listening socket.
pub(super) struct HandshakePool {
    /// Dropped before `threads`, which unblocks a thread that waits for space in the queue.
    connections: Receiver<DetachedConnection>,
    _threads: Vec<HandshakeThread>,
}

struct HandshakeThread {
    waker: Waker,
    is_stopping: Arc<AtomicBool>,
    handle: Option<JoinHandle<()>>,
}

impl HandshakePool {
    /// Each authenticated connection triggers `waker`.
    pub fn start(socket: &TcpListener, acceptor: &Acceptor, waker: &Waker) -> io::Result<Self> {
        let (sender, connections) = mpsc::sync_channel(MAX_QUEUED_CONNECTIONS);
        let start_thread = |_| {
            let mut endpoint = Endpoint::new()?;
            let socket = socket.as_fd().try_clone_to_owned()?.into();
            let max_pending_count = MAX_PENDING_HANDSHAKES / THREAD_COUNT;
            endpoint.start_accepting(Listener::new(socket, acceptor.clone(), max_pending_count))?;
            HandshakeThread::start(endpoint, sender.clone(), waker.clone())
        };
        let threads = (0..THREAD_COUNT).map(start_thread).collect::<io::Result<_>>()?;
        Ok(Self { connections, _threads: threads })
    }

    pub fn take_connection(&self) -> Option<DetachedConnection> {
        self.connections.try_recv().ok()
    }
}

impl HandshakeThread {
    fn start(
        mut endpoint: Endpoint,
        sender: SyncSender<DetachedConnection>,
        receiver_waker: Waker,
    ) -> io::Result<Self> {
        let (waker, is_stopping) = (endpoint.waker(), Arc::new(AtomicBool::new(false)));
        let stop_flag = Arc::clone(&is_stopping);
        let handle = std::thread::Builder::new().name("handshake".into()).spawn(move || {
            while !stop_flag.load(Ordering::Acquire) {
                let Some(Event::Accepted { connection, .. }) = endpoint.next_event() else {
                    endpoint.wait(None).expect("the epoll descriptor is valid");
                    continue;
                };
                if endpoint
                    .detach_connection(connection)
                    .is_some_and(|detached| sender.send(detached).is_ok())
                {
                    receiver_waker.wake();
                }
            }
        })?;
        Ok(Self { waker, is_stopping, handle: Some(handle) })
    }
}

impl Drop for HandshakeThread {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Release);
        self.waker.wake();
        // A panic of the thread has already been printed.
        let _ = self.handle.take().map(JoinHandle::join);
    }
}
