//! Runs this machine's node of the checker. Each request of the controller delivers the parcels of
//! one exchange, and returns those of the next.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use anyhow::{Context, bail};
use bytes::Bytes;
use flushline_agent::{Machine, PeerLinks};
use flushline_checker::{Channel, Link, LinkError, Node, NodeId};
use flushline_protocol::codec;
use parking_lot::Mutex;

use super::TestExtension;
use crate::message::{ExchangeBatches, FetchFragment, Fragment, StartCheck};
use crate::parcel::{Parcel, ParcelStore, to_agent, unpack_parcels};

/// A request that waited longer would keep an abandoned node alive.
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(1);

type Output = Result<Vec<(NodeId, Parcel)>, String>;

struct ChannelLink {
    outputs: Sender<Output>,
    inputs: Receiver<Vec<Parcel>>,
    node: NodeId,
    attempt: u32,
    /// Absent if the controller forwards all batches.
    store: Option<Arc<Mutex<ParcelStore>>>,
    peers: Arc<PeerLinks>,
}

impl Link for ChannelLink {
    fn exchange_batches(
        &mut self,
        _: &BTreeSet<NodeId>,
        batches: Vec<(NodeId, Bytes)>,
    ) -> Result<Vec<Bytes>, LinkError> {
        let pack_batch = |(receiver, batch)| match &self.store {
            Some(store) => (receiver, store.lock().pack_batch(self.node, receiver, batch)),
            None => (receiver, Parcel::Forwarded(batch)),
        };
        self.outputs.send(Ok(batches.into_iter().map(pack_batch).collect()))?;
        let start_fetch = |sender, number| {
            let request = FetchFragment { attempt: self.attempt, number };
            let reply = self.peers.start_call(to_agent(sender), request);
            || Ok(reply.context("the machine is unknown")?.wait()?)
        };
        unpack_parcels(self.inputs.recv()?, start_fetch)
            .map_err(|error| format!("{error:#}").into())
    }
}

/// The other end of a [`ChannelLink`].
struct Port {
    inputs: Sender<Vec<Parcel>>,
    outputs: Receiver<Output>,
    received: Vec<u8>,
    unsent: Bytes,
}

impl Port {
    fn exchange_fragment(&mut self, input: Option<Fragment>) -> anyhow::Result<Fragment> {
        if let Some(Fragment { bytes, is_last }) = input {
            self.received.extend_from_slice(&bytes);
            if !is_last {
                return Ok(Fragment::default());
            }
            let batches = codec::decode(&std::mem::take(&mut self.received))?;
            // If the node has ended, its output says why.
            _ = self.inputs.send(batches);
        }
        if self.unsent.is_empty() {
            self.unsent = match self.outputs.recv_timeout(OUTPUT_TIMEOUT) {
                Ok(output) => codec::encode(&output.map_err(anyhow::Error::msg)?).into(),
                Err(RecvTimeoutError::Timeout) => return Ok(Fragment::default()),
                Err(_) => bail!("the checker panicked; see the agent's log"),
            };
        }
        Ok(Fragment::split_from(&mut self.unsent))
    }
}

/// Dropping it ends the node at its next exchange.
pub(super) struct RunningNode {
    attempt: u32,
    /// By channel.
    ports: Vec<Mutex<Port>>,
    store: Arc<Mutex<ParcelStore>>,
}

impl TestExtension {
    pub(super) fn start_check(
        &self,
        machine: &Machine,
        request: StartCheck,
    ) -> anyhow::Result<Fragment> {
        let StartCheck {
            attempt,
            config,
            node,
            layout,
            sources,
            has_stopped,
            forwards_all_batches,
        } = request;
        self.has_stopped.fetch_or(has_stopped, Ordering::SeqCst);
        let (mut ports, store) = (Vec::new(), Arc::<Mutex<ParcelStore>>::default());
        let peers = Arc::new(machine.context.create_peer_links()?);
        let links = Channel::ALL.map(|_| {
            let (inputs, outputs) = (mpsc::channel(), mpsc::channel());
            let (received, unsent) = Default::default();
            ports.push(Mutex::new(Port { inputs: inputs.0, outputs: outputs.1, received, unsent }));
            let (store, peers) = ((!forwards_all_batches).then(|| store.clone()), peers.clone());
            ChannelLink { outputs: outputs.0, inputs: inputs.1, node, attempt, store, peers }
        });
        let outputs = links.each_ref().map(|link| link.outputs.clone());
        let has_stopped = Arc::downgrade(&self.has_stopped);
        let (dataset, directory) = (Arc::new(self.build_dataset(machine)), self.directory.clone());
        let thread_count = std::thread::available_parallelism()?.get();
        let run_node = move || {
            crate::set_idle_policy();
            let mut node = Node::new(
                config,
                dataset,
                (node, layout, links),
                thread_count,
                directory,
                move || has_stopped.upgrade().is_none_or(|flag| flag.load(Ordering::SeqCst)),
            );
            node.require_streams(sources);
            let output =
                node.serve_coordinator().map(|()| Vec::new()).map_err(|error| error.to_string());
            // A send fails if the controller has abandoned this attempt.
            outputs.iter().for_each(|sender| _ = sender.send(output.clone()));
        };
        std::thread::Builder::new().name("checker".into()).spawn(run_node)?;
        let mut slot = self.checker_node.lock();
        if slot.as_ref().is_none_or(|latest| latest.attempt < attempt) {
            *slot = Some(Arc::new(RunningNode { attempt, ports, store }));
        }
        Ok(Fragment::default())
    }

    pub(super) fn exchange_batches(&self, request: ExchangeBatches) -> anyhow::Result<Fragment> {
        let ExchangeBatches { attempt, channel, input } = request;
        self.get_node(attempt)?.ports[channel as usize].lock().exchange_fragment(input)
    }

    pub(super) fn take_fragment(&self, request: FetchFragment) -> anyhow::Result<Bytes> {
        self.get_node(request.attempt)?.store.lock().take_fragment(request.number)
    }

    fn get_node(&self, attempt: u32) -> anyhow::Result<Arc<RunningNode>> {
        let node = self.checker_node.lock().clone().filter(|node| node.attempt == attempt);
        node.with_context(|| format!("attempt {attempt} of the check is not running"))
    }
}
