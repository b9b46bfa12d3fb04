//! The asynchronous Flushline client.
