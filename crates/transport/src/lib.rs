//! Framing, authentication and TLS.
