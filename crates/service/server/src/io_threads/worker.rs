//! One I/O thread: it reads, decrypts and decodes the requests of its connections, and encrypts and writes
//! their replies. It never blocks on the core thread.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, SyncSender, TryRecvError, channel};
use std::time::Duration;

use flushline_protocol::{ConnectionId, PeerMessage, ServerMessage, Timestamp};
use flushline_replica::ReplyBuffer;
use flushline_transport::{
    DatagramBatch, DetachedConnection, Endpoint, Event, Identity, Waker, read_clock,
};

use crate::client_input::{InputQueue, reject_message};

/// The threads read nothing while this many inputs wait for the core thread. TCP then passes the
/// backpressure to the clients.
const MAX_QUEUED_INPUTS: usize = 4096;
const FULL_QUEUE_POLL_INTERVAL: Duration = Duration::from_micros(500);

pub(super) enum Command {
    Attach(Vec<(ConnectionId, DetachedConnection)>),
    Send(Vec<(ConnectionId, ClientOutput)>),
    SendDatagrams(DatagramBatch),
    /// Answered once all earlier messages have been passed to their sockets.
    Flush(SyncSender<()>),
}

pub(crate) enum ClientOutput {
    Replies(ReplyBuffer),
    Message(Box<ServerMessage>),
    Peer(Box<PeerMessage>),
    /// Closes the connection without a [`ClientInput::Closed`](crate::client_input::ClientInput).
    Close,
    /// Closes the connection of an invalid request, and tells the reason.
    Rejection(String),
}

impl ClientOutput {
    pub(super) fn send(self, endpoint: &mut Endpoint, connection: ConnectionId) {
        match self {
            Self::Replies(replies) => {
                endpoint.send_encoded(connection, replies.reply_count(), |index, buffer| {
                    replies.encode_message(index, buffer)
                })
            }
            Self::Message(message) => endpoint.send(connection, &message),
            Self::Peer(message) => endpoint.send(connection, &message),
            Self::Close => endpoint.close(connection),
            Self::Rejection(reason) => reject_message(endpoint, connection, reason),
        }
    }
}

pub(super) struct InputBatch {
    pub read_time: Timestamp,
    pub inputs: InputQueue,
}

pub(super) struct Worker {
    pub endpoint: Endpoint,
    pub commands: Receiver<Command>,
    pub batches: Sender<InputBatch>,
    /// The inputs in `batches`, from all threads.
    pub queued_count: Arc<AtomicUsize>,
    pub core_waker: Waker,
}

impl Worker {
    /// Runs until `commands` closes, and returns the endpoint with the connections that are open.
    pub fn run(mut self) -> io::Result<Endpoint> {
        loop {
            loop {
                match self.commands.try_recv() {
                    Ok(command) => self.handle_command(command),
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => {
                        // This reports the connections that the last commands have closed.
                        self.read_inputs();
                        return Ok(self.endpoint);
                    }
                }
            }
            self.endpoint.flush();
            let mut timeout = None;
            if self.queued_count.load(Ordering::Acquire) < MAX_QUEUED_INPUTS {
                self.read_inputs();
            } else {
                timeout = Some(Duration::ZERO);
                if let Ok(command) = self.commands.recv_timeout(FULL_QUEUE_POLL_INTERVAL) {
                    self.handle_command(command);
                }
            }
            self.endpoint.wait(timeout)?;
        }
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Attach(connections) => {
                connections.into_iter().for_each(|(id, it)| self.endpoint.attach_connection(id, it))
            }
            Command::Send(messages) => {
                messages.into_iter().for_each(|(id, output)| output.send(&mut self.endpoint, id))
            }
            Command::SendDatagrams(batch) => batch.send_datagrams(),
            Command::Flush(sender) => {
                self.endpoint.flush();
                sender.send(()).expect("the core thread waits for the answer");
            }
        }
    }

    fn read_inputs(&mut self) {
        let mut inputs = InputQueue::default();
        while let Some(event) = self.endpoint.next_event() {
            match event {
                Event::Frame { connection, identity, payload } => {
                    let result = match identity {
                        Some(Identity::Client | Identity::Node(_)) => {
                            inputs.push_frame(connection, payload)
                        }
                        _ => inputs.push_peer_frame(connection, payload),
                    };
                    match result {
                        Ok(()) => inputs.annotate_last_frame(&self.endpoint),
                        Err(error) => reject_message(&mut self.endpoint, connection, error),
                    }
                }
                Event::Closed { connection, reason, .. } => inputs.push_close(connection, reason),
                Event::Accepted { .. } => unreachable!("an I/O thread has no listener"),
            }
        }
        if inputs.is_empty() {
            return;
        }
        inputs.decode_requests();
        // The core thread does not block while the count is positive.
        let needs_wakeup = self.queued_count.fetch_add(inputs.frame_count(), Ordering::AcqRel) == 0;
        if self.batches.send(InputBatch { read_time: read_clock(), inputs }).is_ok() && needs_wakeup
        {
            self.core_waker.wake();
        }
    }
}

/// Runs one [`Worker`] at a time, and ends when it is dropped.
pub(super) struct WorkerThread {
    workers: Sender<Worker>,
    results: Receiver<io::Result<Endpoint>>,
}

impl WorkerThread {
    pub fn spawn() -> io::Result<Self> {
        let ((workers, receiver), (sender, results)) = (channel::<Worker>(), channel());
        let run_workers = move || receiver.iter().for_each(|worker| _ = sender.send(worker.run()));
        std::thread::Builder::new().name("io".into()).spawn(run_workers)?;
        Ok(Self { workers, results })
    }

    pub fn start_worker(&self, worker: Worker) {
        self.workers.send(worker).expect("an I/O thread has panicked");
    }

    pub fn join_worker(&self) -> io::Result<Endpoint> {
        self.results.recv().expect("an I/O thread has panicked")
    }
}
