//! `SolanaConnection` against scripted nodes and endpoints: what a test validator does not do on request.

mod cold_starts;
mod fallbacks;
mod fixture;
mod front_ends;
#[path = "../../../../tests/solana/geyser-plugin/src/server.rs"]
mod geyser_server;
mod inputs;
mod reading;
mod records;
mod sending;
mod stopping;
mod streams;
