//! Runs this machine's node of the checker. Each request of the controller delivers the batches of
//! one exchange, and returns those of the next.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Receiver, Sender};

use anyhow::Context;
use bytes::Bytes;
use flushline_agent::Machine;
use flushline_checker::{Link, LinkError, Node, NodeError, NodeId};
use flushline_protocol::codec;
use parking_lot::Mutex;

use super::TestExtension;
use crate::message::{Fragment, StartCheck};

type Output = Result<Vec<(NodeId, Bytes)>, NodeError>;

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

/// Dropping it ends the node at its next exchange.
pub(super) struct RunningNode {
    inputs: Sender<Vec<Bytes>>,
    outputs: Receiver<Output>,
    received: Vec<u8>,
    unsent: Bytes,
}

impl RunningNode {
    fn take_fragment(&mut self) -> anyhow::Result<Fragment> {
        if self.unsent.is_empty() {
            let batches =
                self.outputs.recv().context("the checker panicked; see the agent's log")??;
            self.unsent = codec::encode(&batches).into();
        }
        Ok(Fragment::split_from(&mut self.unsent))
    }
}

impl TestExtension {
    pub(super) fn start_check(
        &self,
        machine: &Machine,
        request: StartCheck,
    ) -> anyhow::Result<Fragment> {
        let StartCheck { attempt, config, node, layout, sources, has_stopped } = request;
        self.has_stopped.fetch_or(has_stopped, Ordering::SeqCst);
        let ((input_sender, inputs), (outputs, output_receiver)) =
            (mpsc::channel(), mpsc::channel());
        let (link, has_stopped) =
            (ChannelLink { outputs: outputs.clone(), inputs }, Arc::downgrade(&self.has_stopped));
        let mut node = Node::new(
            config,
            Arc::new(self.build_dataset(machine)),
            (node, layout, link),
            self.directory.clone(),
            move || has_stopped.upgrade().is_none_or(|flag| flag.load(Ordering::SeqCst)),
        );
        node.require_streams(sources);
        // The send fails if the controller has given up this attempt.
        let run_node = move || _ = outputs.send(node.serve_coordinator().map(|()| Vec::new()));
        std::thread::Builder::new().name("checker".into()).spawn(run_node)?;
        let (received, unsent) = Default::default();
        let mut node =
            RunningNode { inputs: input_sender, outputs: output_receiver, received, unsent };
        let fragment = node.take_fragment();
        let mut slot = self.checker_node.lock();
        if slot.as_ref().is_none_or(|(latest, _)| *latest < attempt) {
            *slot = Some((attempt, Arc::new(Mutex::new(node))));
        }
        fragment
    }

    pub(super) fn exchange_batches(
        &self,
        attempt: u32,
        input: Option<Fragment>,
    ) -> anyhow::Result<Fragment> {
        let node = self.checker_node.lock().clone().filter(|node| node.0 == attempt);
        let (_, node) =
            node.with_context(|| format!("attempt {attempt} of the check is not running"))?;
        let mut node = node.lock();
        if let Some(Fragment { bytes, is_last }) = input {
            node.received.extend_from_slice(&bytes);
            if !is_last {
                return Ok(Fragment::default());
            }
            let batches = codec::decode(&std::mem::take(&mut node.received))?;
            // If the node has ended, its output says why.
            _ = node.inputs.send(batches);
        }
        node.take_fragment()
    }
}
