//! A Raft-replicated store with a flush-based durable frontier.
