//! Tests of single trackers. `quorate-simulator` tests their cooperation.

mod health;
mod pin;
mod recovery;
mod suspicion;
mod trackers;
