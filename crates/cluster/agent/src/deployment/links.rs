//! One thread that holds the connections to all agents and matches replies to calls.
//!
//! A connection is reopened only to an agent that is expected to restart. Any other agent that is
//! lost has ended its processes, or soon will.

use std::collections::HashMap;
use std::io;
use std::marker::PhantomData;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;

use bytes::Bytes;
use flushline_protocol::{ConnectionId, Timestamp, codec};
use flushline_transport::{Connector, Endpoint, Event, Waker, read_clock, read_running_clock};
use serde::de::DeserializeOwned;

use crate::message::{
    AgentCall, AgentMessage, AgentRequest, DeploymentId, HEARTBEAT_INTERVAL, SILENCE_TIMEOUT,
    Subscribe,
};
use crate::{AgentError, Request, ServerObservation};

/// The result of a call and the time at which it arrived.
type ReplySender = Sender<Result<(Bytes, Timestamp), AgentError>>;

type Subscriber = Box<dyn Fn(ServerObservation) + Send>;

enum Command {
    Connect { agent: usize, address: SocketAddr, connector: Option<Connector> },
    Call { agent: usize, request: AgentRequest, sender: ReplySender },
    Subscribe(Subscriber),
    EnableReconnection { agent: usize },
    Exit,
}

#[must_use]
pub struct PendingReply<T>(Receiver<Result<(Bytes, Timestamp), AgentError>>, PhantomData<T>);

impl<T: DeserializeOwned> PendingReply<T> {
    pub fn wait(self) -> Result<T, AgentError> {
        self.wait_with_arrival_time().map(|(reply, _)| reply)
    }

    /// Returns `None` if there is no result when the running clock reaches `deadline`.
    pub fn wait_until(&self, deadline: Timestamp) -> Option<Result<T, AgentError>> {
        let result = loop {
            match self.0.recv_timeout(deadline - read_running_clock()) {
                Err(mpsc::RecvTimeoutError::Timeout) if read_running_clock() < deadline => {}
                Err(mpsc::RecvTimeoutError::Timeout) => return None,
                result => break result.unwrap_or_else(|_| Err(build_closed_error())),
            }
        };
        Some(result.and_then(|(bytes, _)| codec::decode(&bytes).map_err(AgentError::from_failure)))
    }

    pub fn wait_with_arrival_time(self) -> Result<(T, Timestamp), AgentError> {
        let (bytes, time) = self.0.recv().map_err(|_| build_closed_error())??;
        Ok((codec::decode(&bytes).map_err(AgentError::from_failure)?, time))
    }
}

fn build_closed_error() -> AgentError {
    AgentError::Failed("the connections to the agents are closed".into())
}

pub struct AgentLinks {
    commands: Sender<Command>,
    waker: Waker,
    has_progressed: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl AgentLinks {
    pub fn start(deployment: DeploymentId) -> io::Result<Self> {
        let mut endpoint = Endpoint::new()?;
        endpoint.set_unacknowledged_timeout(SILENCE_TIMEOUT);
        let (commands, receiver) = mpsc::channel();
        let waker = endpoint.waker();
        let has_progressed = Arc::default();
        let worker = Worker {
            deployment,
            endpoint,
            links: Vec::new(),
            link_indexes: HashMap::new(),
            last_call_id: 0,
            subscriber: None,
            has_progressed: Arc::clone(&has_progressed),
        };
        let builder = std::thread::Builder::new().name("agent-links".into());
        let thread = Some(builder.spawn(move || worker.run(&receiver))?);
        Ok(Self { commands, waker, has_progressed, thread })
    }

    /// Replaces the link of `agent`, or adds it as the next one. Without `connector`, its calls fail.
    pub fn connect_agent(&self, agent: usize, address: SocketAddr, connector: Option<Connector>) {
        self.send_command(Command::Connect { agent, address, connector });
    }

    pub fn take_progress(&self) -> bool {
        self.has_progressed.swap(false, Ordering::Relaxed)
    }

    pub fn start_call<R: Request>(&self, agent: usize, request: R) -> PendingReply<R::Reply> {
        let (sender, receiver) = mpsc::channel();
        self.send_command(Command::Call { agent, request: request.into(), sender });
        PendingReply(receiver, PhantomData)
    }

    /// `subscriber` is dropped when an agent becomes permanently unreachable.
    pub fn subscribe(&self, subscriber: Subscriber) {
        self.send_command(Command::Subscribe(subscriber));
    }

    pub fn enable_reconnection(&self, agent: usize) {
        self.send_command(Command::EnableReconnection { agent });
    }

    /// Fails every pending and later call. Does not block.
    pub fn start_closing(&self) {
        self.send_command(Command::Exit);
    }

    pub fn close_connections(&mut self) {
        self.start_closing();
        // A panic of the thread has been printed, and has failed every call.
        let _ = self.thread.take().map(JoinHandle::join);
    }

    fn send_command(&self, command: Command) {
        if self.commands.send(command).is_ok() {
            self.waker.wake();
        }
    }
}

struct Link {
    address: SocketAddr,
    /// `None` for an agent that is not to be contacted.
    connector: Option<Connector>,
    reconnects: bool,
    connection: Result<ConnectionId, AgentError>,
    last_input_time: Timestamp,
    pending_calls: HashMap<u64, ReplySender>,
}

struct Worker {
    deployment: DeploymentId,
    endpoint: Endpoint,
    links: Vec<Link>,
    link_indexes: HashMap<ConnectionId, usize>,
    last_call_id: u64,
    subscriber: Option<Subscriber>,
    has_progressed: Arc<AtomicBool>,
}

impl Worker {
    fn run(mut self, commands: &Receiver<Command>) {
        let mut check_time = read_running_clock();
        loop {
            let start_time = read_running_clock();
            self.endpoint.wait(Some(HEARTBEAT_INTERVAL)).expect("the epoll descriptor is valid");
            self.handle_events();
            for command in commands.try_iter() {
                match command {
                    Command::Connect { agent, address, connector } => {
                        self.replace_link(agent, address, connector)
                    }
                    Command::Call { agent, request, sender } => {
                        self.send_call(agent, request, sender)
                    }
                    Command::Subscribe(subscriber) => self.subscriber = Some(subscriber),
                    Command::EnableReconnection { agent } => self.links[agent].reconnects = true,
                    Command::Exit => return,
                }
            }
            if start_time >= check_time {
                check_time = start_time + HEARTBEAT_INTERVAL;
                for agent in 0..self.links.len() {
                    if start_time - self.links[agent].last_input_time > SILENCE_TIMEOUT {
                        self.fail_link(agent, format!("no heartbeat for {SILENCE_TIMEOUT:?}"));
                    }
                    if self.links[agent].reconnects && self.links[agent].connection.is_err() {
                        self.open_link(agent);
                        self.send_call(agent, Subscribe {}.into(), mpsc::channel().0);
                    }
                }
            }
        }
    }

    fn handle_events(&mut self) {
        while let Some(event) = self.endpoint.next_event() {
            let (connection, result) = match event {
                Event::Accepted { .. } => unreachable!("the endpoint has no listener"),
                Event::Frame { connection, payload, .. } => {
                    (connection, codec::decode(payload).map_err(|error| error.to_string()))
                }
                Event::Closed { connection, reason, .. } => (connection, Err(reason.to_string())),
            };
            match result {
                Ok(message) => self.handle_message(self.link_indexes[&connection], message),
                Err(reason) => self.fail_link(self.link_indexes[&connection], reason),
            }
        }
    }

    /// Here and below, a send fails only if the caller has stopped waiting.
    fn handle_message(&mut self, agent: usize, message: AgentMessage) {
        let link = &mut self.links[agent];
        link.last_input_time = read_running_clock();
        match message {
            AgentMessage::Reply { call_id, result } => {
                if let Some(sender) = link.pending_calls.remove(&call_id) {
                    let _ = sender.send(result.map(|bytes| (bytes, read_clock())));
                }
            }
            AgentMessage::Observation(observation) => {
                if let Some(subscriber) = &self.subscriber {
                    subscriber(observation);
                }
            }
            AgentMessage::Heartbeat { has_progressed } => {
                self.has_progressed.fetch_or(has_progressed, Ordering::Relaxed);
            }
        }
    }

    fn send_call(&mut self, agent: usize, request: AgentRequest, sender: ReplySender) {
        let link = &mut self.links[agent];
        match &link.connection {
            Err(error) => drop(sender.send(Err(error.clone()))),
            Ok(connection) => {
                self.last_call_id += 1;
                let call = AgentCall {
                    call_id: self.last_call_id,
                    deployment: self.deployment,
                    machine_index: Some(agent),
                    request,
                };
                self.endpoint.send(*connection, &call);
                link.pending_calls.insert(call.call_id, sender);
            }
        }
    }

    fn replace_link(&mut self, agent: usize, address: SocketAddr, connector: Option<Connector>) {
        let link = Link {
            address,
            connector,
            reconnects: false,
            connection: Err(AgentError::NotRunning),
            last_input_time: read_running_clock(),
            pending_calls: HashMap::new(),
        };
        if agent == self.links.len() {
            self.links.push(link);
        } else {
            self.fail_link(agent, "the connection was replaced".into());
            self.links[agent] = link;
        }
        self.open_link(agent);
    }

    fn open_link(&mut self, agent: usize) {
        let link = &mut self.links[agent];
        let Some(connector) = &link.connector else { return };
        let connection = self.endpoint.connect(link.address, connector);
        (link.connection, link.last_input_time) = (Ok(connection), read_running_clock());
        self.link_indexes.insert(connection, agent);
    }

    fn fail_link(&mut self, agent: usize, reason: String) {
        let link = &mut self.links[agent];
        let Ok(connection) = link.connection else { return };
        self.endpoint.close(connection);
        self.link_indexes.remove(&connection);
        let error = AgentError::Unreachable { address: link.address, reason };
        for (_, sender) in link.pending_calls.drain() {
            let _ = sender.send(Err(error.clone()));
        }
        link.connection = Err(error);
        self.subscriber.take_if(|_| !link.reconnects);
    }
}
