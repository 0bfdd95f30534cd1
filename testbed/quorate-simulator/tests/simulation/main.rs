//! Scripted and seeded runs of the simulation. Executors are named A to E, and versions x and y.

mod answers;
mod bookkeeping;
mod builds;
mod chain;
mod checkers;
mod clocks;
mod cold_starts;
mod collisions;
mod copies;
mod damage;
mod emergency_stop;
mod fixture;
mod known_issues;
mod load;
mod long_windows;
mod lost_skip;
mod operator_failures;
mod overlooked_landings;
mod reads;
mod recovery_schedules;
mod regressions;
mod restarts;
mod retention;
mod seeds;
mod submission;
mod sweep;
