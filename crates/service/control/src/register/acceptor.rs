//! One machine's part of the register.

use serde::{Deserialize, Serialize};

use super::{
    Ballot, Operation, Outcome, ParticipantId, RegisterReply, RegisterRequest, RegisterValue,
};

/// The driver makes all of it durable before it sends a reply.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Acceptor<Value> {
    /// The latest value that is known to be chosen. `promised` and `accepted` concern its successor.
    chosen: Option<Value>,
    promised: Option<Ballot>,
    accepted: Option<(Ballot, Value)>,
    /// Present while the machine may have lost an earlier acceptor. A value that names this id was
    /// proposed after that loss, so the earlier acceptor took no part in its successors.
    blank_id: Option<ParticipantId>,
}

impl<Value: RegisterValue> Acceptor<Value> {
    /// `blank_id` is `None` only if the machine has certainly had no acceptor before.
    pub fn new(blank_id: Option<ParticipantId>) -> Self {
        Self { chosen: None, promised: None, accepted: None, blank_id }
    }

    pub fn chosen(&self) -> Option<&Value> {
        self.chosen.as_ref()
    }

    pub fn blank_id(&self) -> Option<ParticipantId> {
        self.blank_id
    }

    /// For a stored acceptor that may be an older copy, and so may lack promises and accepted values.
    pub fn mark_blank(&mut self, blank_id: ParticipantId) {
        self.blank_id = Some(blank_id);
    }

    /// `value` must be chosen, and may be outdated.
    pub fn learn_value(&mut self, value: &Value) {
        let chosen = self.chosen.get_or_insert_with(|| value.clone());
        if value.revision() > chosen.revision() {
            // The accepted copy is complete, whereas `value` may come from a part of a cache.
            let accepted = self.accepted.take().map(|(_, accepted)| accepted);
            if let Some(accepted) = accepted.filter(|other| other.revision() == value.revision()) {
                chosen.merge_chosen(&accepted);
            }
            self.promised = None;
        }
        chosen.merge_chosen(value);
        self.blank_id.take_if(|id| chosen.revision().contains(*id));
    }

    pub fn handle_request(&mut self, request: RegisterRequest<Value>) -> RegisterReply<Value> {
        let RegisterRequest { ballot, operation } = request;
        let (base, value) = match operation {
            Operation::Prepare { base } => {
                self.learn_value(&base);
                (base.revision().clone(), None)
            }
            Operation::Accept { base, value } => (base, Some(value)),
            Operation::Learn { chosen } => {
                self.learn_value(&chosen);
                return RegisterReply { ballot, is_blank: false, outcome: Outcome::Learned };
            }
        };
        let outcome = match (&self.chosen, self.promised, value) {
            (Some(chosen), ..) if *chosen.revision() > base => Outcome::Outdated(chosen.clone()),
            (chosen, ..) if chosen.as_ref().is_none_or(|chosen| *chosen.revision() < base) => {
                Outcome::Unprepared
            }
            (_, Some(promised), _) if promised > ballot => Outcome::Preempted(promised),
            (_, _, Some(value)) => {
                (self.promised, self.accepted) = (Some(ballot), Some((ballot, value)));
                Outcome::Accepted
            }
            (chosen, _, None) => {
                self.promised = Some(ballot);
                let chosen = chosen.clone().expect("the acceptor has learned the base");
                Outcome::Promised { chosen, accepted: self.accepted.clone() }
            }
        };
        RegisterReply { ballot, is_blank: self.blank_id.is_some(), outcome }
    }
}
