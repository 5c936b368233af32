//! Threads, sockets, HTTP and metrics of one node.
