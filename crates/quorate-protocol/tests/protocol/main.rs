//! Tests of the rules and the codecs. `quorate-simulator` tests the shard and the coordinator.

mod coordinators;
mod fee_payers;
mod golden_vectors;
mod health;
mod packet;
mod pin;
mod recovery;
mod spending;
mod strategies;
mod suspicion;
mod tally;
mod wire;
