//! `SolanaConnection` against scripted nodes and endpoints: what a test validator does not do on request.

mod cold_starts;
mod fallbacks;
mod fixture;
mod front_ends;
mod inputs;
mod reading;
mod records;
mod sending;
mod stopping;
