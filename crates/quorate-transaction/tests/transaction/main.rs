//! Tests of the crate's public interface, in one binary.

mod body;
mod compiler;
mod confinement;
mod control;
mod determinism;
mod epoch_record;
mod fee_payer;
mod fixture;
mod golden_vectors;
mod ingress_pins;
mod layout;
mod limits;
mod liquidation;
mod parser;
mod pinning;
mod rebalance;
mod refusals;
mod signing;
mod spending;
mod token_amounts;
mod validation;
mod version_1;
