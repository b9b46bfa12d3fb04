//! Takes the sockets of clients, or those of other shards, off the core thread while that is the bottleneck.
//!
//! The threads are parked unless [`OffloadPolicy`] wants them. A connection moves to one after its
//! next request, and all move back when the threads stop. Its messages keep their order in both
//! directions. The core thread still records every input and output, and a thread sends only what
//! the core thread has given it, so the history and a replay do not depend on the threads.

mod policy;
#[cfg(test)]
mod tests;
mod worker;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::time::Duration;

use flushline_protocol::ConnectionId;
use flushline_transport::{ClientBudget, DatagramListener, Endpoint, Waker, read_clock};
use rustc_hash::FxHashMap;

pub(crate) use self::policy::OffloadPolicy;
pub(crate) use self::worker::ClientOutput;
use self::worker::{Command, InputBatch, Worker, WorkerThread};
use crate::client_input::{ClientInput, InputQueue};

/// The core thread blocks while one thread has this many commands to run.
const MAX_QUEUED_COMMANDS: usize = 1024;

struct IoThread {
    commands: SyncSender<Command>,
    waker: Waker,
    thread: WorkerThread,
    unsent_messages: Vec<(ConnectionId, ClientOutput)>,
}

impl IoThread {
    fn send_command(&self, command: Command) {
        self.commands.send(command).expect("an I/O thread runs until its commands end");
        self.waker.wake();
    }
}

pub(crate) struct IoThreads {
    /// They exist from the start, so that no load changes the server's thread count.
    parked_threads: Vec<WorkerThread>,
    threads: Vec<IoThread>,
    /// The connections on the threads, until their [`ClientInput::Closed`] is delivered.
    thread_indexes: FxHashMap<ConnectionId, usize>,
    next_thread_index: usize,
    /// Connections that move to the threads at the next flush.
    migrating_connections: Vec<ConnectionId>,
    batch_sender: Sender<InputBatch>,
    batches: Receiver<InputBatch>,
    queued_count: Arc<AtomicUsize>,
    /// The rest of the batch that is being delivered, and how long that batch was queued.
    inputs: InputQueue,
    queue_delay: Duration,
}

impl IoThreads {
    pub fn new(thread_count: usize) -> Self {
        let (batch_sender, batches) = mpsc::channel();
        let threads = (0..thread_count).map_while(|_| {
            let result = WorkerThread::spawn();
            result.inspect_err(|error| tracing::warn!(%error, "cannot start an I/O thread")).ok()
        });
        Self {
            parked_threads: threads.collect(),
            threads: Vec::new(),
            thread_indexes: FxHashMap::default(),
            next_thread_index: 0,
            migrating_connections: Vec::new(),
            batch_sender,
            batches,
            queued_count: Arc::default(),
            inputs: InputQueue::default(),
            queue_delay: Duration::ZERO,
        }
    }

    /// The inputs that the core thread has yet to take.
    pub fn count_queued_inputs(&self) -> usize {
        self.inputs.frame_count() + self.queued_count.load(Ordering::Acquire)
    }

    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.thread_indexes.contains_key(&connection)
    }

    pub fn connection_count(&self) -> usize {
        self.thread_indexes.len()
    }

    /// Moves a connection off the core thread's endpoint, if the threads run.
    /// Returns whether they do.
    pub fn offer_connection(&mut self, connection: ConnectionId) -> bool {
        if !self.threads.is_empty() && self.migrating_connections.last() != Some(&connection) {
            self.migrating_connections.push(connection);
        }
        !self.threads.is_empty()
    }

    /// Starts or stops the threads.
    pub fn set_running(&mut self, endpoint: &mut Endpoint, is_running: bool) -> io::Result<()> {
        if !is_running {
            return self.stop_threads(endpoint);
        }
        if let Err(error) = self.start_threads(endpoint) {
            tracing::warn!(%error, "cannot start another I/O thread");
            self.parked_threads.clear();
        }
        Ok(())
    }

    pub fn has_input(&self) -> bool {
        !self.inputs.is_empty() || self.queued_count.load(Ordering::Acquire) > 0
    }

    /// Call it before the endpoint is read: what stopped threads have left is delivered whatever the
    /// `budget`, because the later input of those connections comes from the endpoint.
    pub fn poll_input(&mut self, budget: &mut ClientBudget) -> Option<ClientInput> {
        if !self.has_input() || !self.threads.is_empty() && budget.is_exhausted() {
            return None;
        }
        if self.inputs.is_empty() {
            let InputBatch { read_time, inputs } = self.batches.try_recv().ok()?;
            self.queued_count.fetch_sub(inputs.frame_count(), Ordering::AcqRel);
            (self.inputs, self.queue_delay) = (inputs, read_clock() - read_time);
        }
        let mut input = self.inputs.pop_input()?;
        budget.count_frames(input.count_frames());
        match &mut input {
            ClientInput::Requests(_, _, delay)
            | ClientInput::Message(_, _, delay)
            | ClientInput::Peer(_, _, delay) => delay.duration += self.queue_delay,
            ClientInput::Closed(connection, _) => _ = self.thread_indexes.remove(connection),
        }
        Some(input)
    }

    /// Queues `output` on the thread that has `connection`, or else on `endpoint`.
    pub fn send_output(
        &mut self,
        endpoint: &mut Endpoint,
        connection: ConnectionId,
        output: ClientOutput,
    ) {
        match self.thread_indexes.get(&connection).and_then(|&index| self.threads.get_mut(index)) {
            Some(thread) => thread.unsent_messages.push((connection, output)),
            None => output.send(endpoint, connection),
        }
    }

    /// Like [`Endpoint::close`], wherever `connection` is. Inputs that a thread has read may still follow.
    pub fn close_connection(&mut self, endpoint: &mut Endpoint, connection: ConnectionId) {
        self.send_output(endpoint, connection, ClientOutput::Close);
        self.thread_indexes.remove(&connection);
    }

    /// Passes the queued messages and the offered connections to the threads.
    pub fn flush(&mut self, endpoint: &mut Endpoint) {
        for thread in self.threads.iter_mut().filter(|thread| !thread.unsent_messages.is_empty()) {
            let next_messages = Vec::with_capacity(thread.unsent_messages.len());
            let messages = std::mem::replace(&mut thread.unsent_messages, next_messages);
            thread.send_command(Command::Send(messages));
        }
        if !self.migrating_connections.is_empty() {
            self.migrate_connections(endpoint);
        }
    }

    /// Passes the queued datagrams to the threads, or sends them if none runs.
    pub fn send_datagrams(&self, listener: &mut DatagramListener) {
        for (index, batch) in listener.take_batches() {
            match self.threads.get(index) {
                Some(thread) => thread.send_command(Command::SendDatagrams(batch)),
                None => batch.send_datagrams(),
            }
        }
        listener.set_batch_count(self.threads.len());
    }

    /// Returns once the threads have written all that they were passed.
    pub fn wait_for_writes(&self) {
        let (sender, receiver) = mpsc::sync_channel(self.threads.len());
        self.threads.iter().for_each(|thread| thread.send_command(Command::Flush(sender.clone())));
        drop(sender);
        assert_eq!(receiver.iter().count(), self.threads.len(), "an I/O thread has failed");
    }

    fn migrate_connections(&mut self, endpoint: &mut Endpoint) {
        let mut shares = Vec::from_iter(self.threads.iter().map(|_| Vec::new()));
        for id in self.migrating_connections.drain(..) {
            let Some(connection) = endpoint.detach_connection(id) else { continue };
            self.next_thread_index = (self.next_thread_index + 1) % shares.len();
            self.thread_indexes.insert(id, self.next_thread_index);
            shares[self.next_thread_index].push((id, connection));
        }
        for (thread, share) in self.threads.iter().zip(shares) {
            thread.send_command(Command::Attach(share));
        }
    }

    fn start_threads(&mut self, core_endpoint: &Endpoint) -> io::Result<()> {
        while let Some(thread) = self.parked_threads.pop() {
            let (commands, receiver) = mpsc::sync_channel(MAX_QUEUED_COMMANDS);
            let mut endpoint = Endpoint::new()?;
            endpoint.copy_pacing(core_endpoint);
            let worker = Worker {
                endpoint,
                commands: receiver,
                batches: self.batch_sender.clone(),
                queued_count: Arc::clone(&self.queued_count),
                core_waker: core_endpoint.waker(),
            };
            let waker = worker.endpoint.waker();
            thread.start_worker(worker);
            self.threads.push(IoThread { commands, waker, thread, unsent_messages: Vec::new() });
            if self.parked_threads.is_empty() {
                tracing::info!(thread_count = self.threads.len(), "I/O threads started");
            }
        }
        Ok(())
    }

    fn stop_threads(&mut self, core_endpoint: &mut Endpoint) -> io::Result<()> {
        if self.threads.is_empty() {
            return Ok(());
        }
        self.flush(core_endpoint);
        for IoThread { commands, waker, thread, .. } in self.threads.drain(..) {
            drop(commands);
            waker.wake();
            let mut endpoint = thread.join_worker()?;
            self.parked_threads.push(thread);
            for id in endpoint.list_connections() {
                let connection = endpoint.detach_connection(id).expect("it is open");
                core_endpoint.attach_connection(id, connection);
                self.thread_indexes.remove(&id);
            }
        }
        tracing::info!("I/O threads stopped");
        Ok(())
    }
}
