//! Tests of the rules.

mod epochs;
mod fee_payers;
mod refusal;
mod strategies;
mod tally;
