//! Orders the actions that must not overtake each other on their threads.
//!
//! [`Action::SetNetworkRules`] replaces the rules of all faults. An older set that arrived last would
//! cancel a fault that has begun, or restore one that has ended. [`Action::AddShards`] continues from
//! the shards of its predecessor.

use std::collections::HashMap;
use std::mem::{Discriminant, discriminant};
use std::sync::mpsc::{self, Receiver, Sender};

use flushline_campaign::Action;

#[derive(Default)]
pub struct ActionOrder {
    /// By the variant of an ordered action. It disconnects when the latest such action has ended.
    latest_ends: HashMap<Discriminant<Action>, Receiver<()>>,
}

pub struct Ticket {
    predecessor_end: Option<Receiver<()>>,
    _end: Sender<()>,
}

impl ActionOrder {
    pub fn issue_ticket(&mut self, action: &Action) -> Ticket {
        let (sender, receiver) = mpsc::channel();
        let is_ordered = matches!(action, Action::SetNetworkRules(_) | Action::AddShards { .. });
        let predecessor_end =
            if is_ordered { self.latest_ends.insert(discriminant(action), receiver) } else { None };
        Ticket { predecessor_end, _end: sender }
    }
}

impl Ticket {
    pub fn run_in_order<T>(self, apply_action: impl FnOnce() -> T) -> T {
        _ = self.predecessor_end.as_ref().map(Receiver::recv);
        apply_action()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_network_rules_wait_for_their_predecessors() {
        let mut order = ActionOrder::default();
        let tickets = [(); 8].map(|()| order.issue_ticket(&Action::SetNetworkRules(Vec::new())));
        order.issue_ticket(&Action::Kill(Default::default())).run_in_order(|| ());
        let (sender, indexes) = &mpsc::channel();
        std::thread::scope(|scope| {
            for (index, ticket) in tickets.into_iter().enumerate().rev() {
                scope.spawn(move || ticket.run_in_order(|| sender.send(index)));
            }
        });
        assert!(indexes.try_iter().eq(0..8));
    }
}
