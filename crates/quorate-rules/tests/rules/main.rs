//! Tests of the rules.

mod epochs;
mod fee_payers;
mod strategies;
mod tally;
