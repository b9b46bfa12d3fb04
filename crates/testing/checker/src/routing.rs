//! The middle stage: joins the coordinator's router with the lanes of all nodes, and delivers the
//! inputs of each shard to its node.

use flushline_protocol::{ClientId, ShardId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::clients::{LaneReport, LaneSummary, Lanes, PendingOperation};
use crate::cluster::{Horizon, ShardBatches, Window};
use crate::exchange::{Exchange, NodeId, Scope};
use crate::faults::FaultEvent;
use crate::merge::Batch;
use crate::partition::END_OF_TIME;
use crate::router::{Router, RouterInput};
use crate::shard::ShardInput;
use crate::workers::Workers;

#[derive(Serialize, Deserialize)]
enum Message {
    /// For the node of the shard.
    Shard(ShardId, Batch<ShardInput>),
    // For the coordinator.
    Router(Batch<RouterInput>),
    NewClients(NodeId, Vec<ClientId>),
    HasMoreRecords,
    Report(Box<LaneReport>),
    Summary(Box<LaneSummary>),
    // From the coordinator.
    Operation(Box<PendingOperation>),
    Faults(Batch<FaultEvent>),
    Horizon(Horizon),
}

type Outbox = Vec<(NodeId, Message)>;

pub(crate) struct Routing {
    exchange: Exchange,
    /// Idle except on the coordinator.
    pub router: Router,
    pub lanes: Lanes,
    /// The window to route next, by partition.
    pub router_batches: Vec<Batch<RouterInput>>,
    pub shard_batches: ShardBatches,
    /// Whether records follow the window: before it is routed on this node, and then on any node.
    pub has_more_records: bool,
    client_nodes: FxHashMap<ClientId, NodeId>,
    fault_events: Batch<FaultEvent>,
    output: Window,
}

impl Routing {
    pub fn new(config: &Config, exchange: Exchange) -> Self {
        Self {
            exchange,
            router: Router::new(config),
            lanes: Lanes::new(config.shard_count),
            router_batches: Vec::new(),
            shard_batches: Vec::new(),
            has_more_records: true,
            client_nodes: FxHashMap::default(),
            fault_events: Vec::new(),
            output: Window::default(),
        }
    }

    pub fn route_window(&mut self, workers: &Workers) {
        let clients = Message::NewClients(self.exchange.node, self.lanes.take_new_clients());
        let inputs = self.router_batches.drain(..).map(Message::Router).chain([clients]);
        let inputs = inputs.chain(self.has_more_records.then_some(Message::HasMoreRecords));
        let outbox = inputs.map(|message| (NodeId::COORDINATOR, message)).collect();
        self.send_messages(Scope::All, outbox);
        if self.exchange.is_member(Scope::LanesAndShards) {
            let has_lanes = self.exchange.is_member(Scope::Lanes);
            let mut outbox = if has_lanes { self.advance_lanes(workers) } else { Outbox::new() };
            outbox.extend(self.address_horizon(Scope::Shards));
            self.send_messages(Scope::LanesAndShards, outbox);
            self.router.finish_window();
        }
    }

    /// Lends the router the operations that the servers' events name. Returns the lanes' reports.
    fn advance_lanes(&mut self, workers: &Workers) -> Outbox {
        let Self { exchange, router, lanes, client_nodes, .. } = self;
        let ids = router.list_named_requests().into_iter();
        let ids = ids.filter_map(|id| Some((*client_nodes.get(&id.client)?, id)));
        let ids = exchange.send_to_nodes(Scope::Lanes, ids);
        let states = lanes.start_window(&ids, workers).into_iter();
        let states = states.map(|state| (NodeId::COORDINATOR, state));
        router.clients.add_operations(exchange.send_to_nodes(Scope::Lanes, states));
        router.route_window();
        let operations = router.clients.take_operations().map(|operation| {
            (client_nodes[&operation.invocation.id.client], Message::Operation(operation))
        });
        let mut outbox = Outbox::from_iter(operations);
        let nodes = exchange.list_nodes(Scope::Lanes).filter(|_| exchange.is_coordinator());
        outbox.extend(nodes.map(|node| (node, Message::Faults(router.fault_events.clone()))));
        router.fault_events.clear();
        outbox.extend(self.address_horizon(Scope::Lanes));
        self.send_messages(Scope::Lanes, outbox);

        let reports = self.lanes.finish_window(std::mem::take(&mut self.fault_events), workers);
        self.shard_batches.extend(self.router.take_inboxes().chain(self.lanes.take_outboxes()));
        reports
            .into_iter()
            .map(|report| (NodeId::COORDINATOR, Message::Report(report.into())))
            .collect()
    }

    fn address_horizon(&self, scope: Scope) -> impl Iterator<Item = (NodeId, Message)> {
        let has_load_ended = self.router.final_statuses.get_load_end().is_some();
        let horizon = Horizon { now: self.router.now, has_load_ended };
        let nodes = self.exchange.list_nodes(scope).filter(|_| self.exchange.is_coordinator());
        nodes.map(move |node| (node, Message::Horizon(horizon)))
    }

    /// Ends the operations that are pending after the last window.
    pub fn finish_lanes(&mut self) {
        let summaries = self.lanes.abandon_operations(self.output.horizon.now).into_iter();
        let outbox =
            summaries.map(|summary| (NodeId::COORDINATOR, Message::Summary(summary.into())));
        self.shard_batches.extend(self.lanes.take_outboxes());
        self.send_messages(Scope::LanesAndShards, outbox.collect());
        self.output.horizon.now = END_OF_TIME;
    }

    pub fn take_window(&mut self) -> Window {
        Window { batches: std::mem::take(&mut self.output.batches), ..self.output }
    }

    /// Sends `outbox` and `shard_batches`, and handles what arrives.
    fn send_messages(&mut self, scope: Scope, mut outbox: Outbox) {
        for (shard, batch) in self.shard_batches.drain(..).filter(|(_, batch)| !batch.is_empty()) {
            outbox.push((self.exchange.find_node(shard), Message::Shard(shard, batch)));
        }
        for message in self.exchange.send_to_nodes(scope, outbox) {
            match message {
                Message::Shard(shard, batch) => self.output.batches.push((shard, batch)),
                Message::Router(batch) => self.router.batches.push(batch),
                Message::NewClients(node, clients) => {
                    self.client_nodes.extend(clients.into_iter().map(|client| (client, node)))
                }
                Message::HasMoreRecords => self.has_more_records = true,
                Message::Report(report) => self.router.clients.add_report(*report),
                Message::Summary(summary) => {
                    // Scans take time during which the clients are no longer running.
                    let load_end = self.router.final_statuses.get_load_end().unwrap_or_default();
                    self.router.clients.add_summary(*summary, load_end)
                }
                Message::Operation(operation) => self.lanes.update_operation(operation),
                Message::Faults(events) => self.fault_events = events,
                Message::Horizon(horizon) => self.output.horizon = horizon,
            }
        }
    }
}
