//! Access to servers that no client core has, for the simulations of limits.

use flushline_client_core::Route;
use flushline_protocol::{ClientMessage, ReplicaId, Request};
use flushline_replica::Input;

use super::Cluster;

impl<T> Cluster<T> {
    /// Passes all `requests` to one iteration of `replica`, on a connection of the first client core.
    pub(crate) fn deliver_requests(&mut self, replica: ReplicaId, requests: Vec<Request>) {
        let (now, process_number) = (self.now(), self.get_machine(replica).process_number);
        let route = Route { group: Default::default(), replica };
        let connection = self.network.connect_route(0, route, process_number);
        let inputs = requests.into_iter().map(|request| {
            (now, Input::Client { connection, message: ClientMessage::Request(request) }.into())
        });
        self.get_process_mut(replica).expect("the process runs").inbox.extend(inputs);
        self.run_machine(replica);
    }

    /// Returns a replica whose last `iteration_count` iterations each left a deadline in the past.
    pub(crate) fn find_spinning_replica(&self, iteration_count: u32) -> Option<ReplicaId> {
        self.config.list_replicas().find(|&replica| {
            let process = self.get_machine(replica).process.as_ref();
            process.is_some_and(|process| process.overdue_iteration_count >= iteration_count)
        })
    }
}
