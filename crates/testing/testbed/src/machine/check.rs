//! Runs this machine's node of the checker. Each request of the controller delivers the batches of
//! one exchange, and returns those of the next.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use anyhow::{Context, bail};
use bytes::Bytes;
use flushline_agent::Machine;
use flushline_checker::{Channel, Link, LinkError, Node, NodeId};
use flushline_protocol::codec;
use parking_lot::Mutex;

use super::TestExtension;
use crate::message::{ExchangeBatches, Fragment, StartCheck};

/// A request that waited longer would keep an abandoned node alive.
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(1);

type Output = Result<Vec<(NodeId, Bytes)>, String>;

struct ChannelLink {
    outputs: Sender<Output>,
    inputs: Receiver<Vec<Bytes>>,
}

impl Link for ChannelLink {
    fn exchange_batches(
        &mut self,
        _: &BTreeSet<NodeId>,
        batches: Vec<(NodeId, Bytes)>,
    ) -> Result<Vec<Bytes>, LinkError> {
        self.outputs.send(Ok(batches))?;
        Ok(self.inputs.recv()?)
    }
}

/// The other end of a [`ChannelLink`].
struct Port {
    inputs: Sender<Vec<Bytes>>,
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
}

impl TestExtension {
    pub(super) fn start_check(
        &self,
        machine: &Machine,
        request: StartCheck,
    ) -> anyhow::Result<Fragment> {
        let StartCheck { attempt, config, node, layout, sources, has_stopped } = request;
        self.has_stopped.fetch_or(has_stopped, Ordering::SeqCst);
        let mut ports = Vec::new();
        let links = Channel::ALL.map(|_| {
            let (inputs, outputs) = (mpsc::channel(), mpsc::channel());
            let (received, unsent) = Default::default();
            ports.push(Mutex::new(Port { inputs: inputs.0, outputs: outputs.1, received, unsent }));
            ChannelLink { outputs: outputs.0, inputs: inputs.1 }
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
            // A send fails if the controller has given up this attempt.
            outputs.iter().for_each(|sender| _ = sender.send(output.clone()));
        };
        std::thread::Builder::new().name("checker".into()).spawn(run_node)?;
        let mut slot = self.checker_node.lock();
        if slot.as_ref().is_none_or(|latest| latest.attempt < attempt) {
            *slot = Some(Arc::new(RunningNode { attempt, ports }));
        }
        Ok(Fragment::default())
    }

    pub(super) fn exchange_batches(&self, request: ExchangeBatches) -> anyhow::Result<Fragment> {
        let ExchangeBatches { attempt, channel, input } = request;
        let node = self.checker_node.lock().clone().filter(|node| node.attempt == attempt);
        let node =
            node.with_context(|| format!("attempt {attempt} of the check is not running"))?;
        node.ports[channel as usize].lock().exchange_fragment(input)
    }
}
