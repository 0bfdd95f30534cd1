//! Tests of a running ledger through its three ports, and of its files.

mod chain;
mod disk_faults;
mod fixture;
mod receivers;
mod restart;
mod rpc;
mod store;
mod submission;
