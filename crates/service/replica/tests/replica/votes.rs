//! The deciding shard of a parallel route merges the votes of the middle participants.

use std::collections::BTreeSet;
use std::time::Duration;

use flushline_protocol::*;

use crate::fixture::{Cluster, Envelope, build_request};
use crate::{assert_succeeded, build_name};

fn get_transaction_message(envelope: &mut Envelope) -> &mut TransactionMessage {
    let PeerMessage::Transaction(message) = &mut envelope.message else {
        panic!("expected a transaction message")
    };
    message
}

fn get_vote(envelope: &mut Envelope) -> &mut Proposal {
    let TransactionMessage::Vote(proposal) = get_transaction_message(envelope) else {
        panic!("expected a vote")
    };
    proposal
}

/// Returns `vote` as a shard sends it that was down during an accepted rollback of the first
/// participant. It has the same transaction id and an earlier term.
fn build_abandoned_vote(mut vote: Envelope) -> Envelope {
    let proposal = get_vote(&mut vote);
    proposal.prepares[0].position.term.0 -= 1;
    proposal.prepares[1].position.lsn.0 -= 1;
    vote
}

/// LOSS-47: a decision that names an abandoned prepare aborts the new one on only that shard.
#[test]
fn vote_of_an_abandoned_transaction_with_the_same_id_is_not_merged() {
    for abandoned_index in 0..2 {
        let mut cluster = Cluster::start(4);
        cluster.restart_shard(0);
        cluster.is_dropped =
            |message| matches!(message, TransactionMessage::Vote(it) if it.prepares.len() == 2);
        let id = InodeId(4096).to_striped(4).unwrap();
        let mkdir =
            Operation::Mkdir { parent: InodeId::ROOT, name: build_name("s"), id, mode: 0o755 };
        assert_eq!(cluster.call(build_request(1, 1, mkdir)), []);
        let mut votes = std::mem::take(&mut cluster.transaction_messages);
        votes.retain_mut(|envelope| (cluster.is_dropped)(get_transaction_message(envelope)));
        assert_eq!(votes.len(), 2);
        let expected = BTreeSet::from_iter(votes.iter_mut().flat_map(|vote| {
            get_vote(vote).prepares.iter().map(|prepare| (prepare.shard, prepare.position))
        }));
        votes.insert(abandoned_index, build_abandoned_vote(votes[1].clone()));
        votes.into_iter().for_each(|vote| cluster.deliver(vote));
        assert_succeeded(&cluster.run_for(Duration::from_millis(50)));
        let mut messages = cluster.transaction_messages.iter_mut().map(get_transaction_message);
        let Some(TransactionMessage::Decision(decision)) =
            messages.find(|message| matches!(message, TransactionMessage::Decision(_)))
        else {
            panic!("expected a decision")
        };
        let prepares = decision.prepares.iter().map(|prepare| (prepare.shard, prepare.position));
        assert_eq!(BTreeSet::from_iter(prepares), expected);
    }
}
