//! The procedures of `docs/operating/operations.md`, on separate processes that are set up as in
//! `docs/operating/deployment.md`.
//!
//! `QUORATE_TEST_RATE` (100) sets each bot's intents per second, `QUORATE_TEST_WINDOW_MS` (3000) their window, and
//! `QUORATE_PREVIOUS_BINARY` (this build) the release from which the upgrade starts.

mod bot;
mod containers;
mod deployment;
mod directory_checks;
mod guide_functions;
mod procedures;
mod restores;
mod upgrades;
