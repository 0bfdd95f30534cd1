//! Tests of the codecs.

mod codecs;
mod golden_vectors;
mod packet;
#[path = "../../../quorate-rules/tests/rules/strategies.rs"]
mod strategies;
