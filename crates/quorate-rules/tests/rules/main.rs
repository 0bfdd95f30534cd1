//! Tests of the rules.

mod fee_payers;
mod strategies;
mod tally;
