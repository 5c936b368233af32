//! Framed connections over TCP and TLS.
