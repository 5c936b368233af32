//! Sans-I/O composition of one node.
