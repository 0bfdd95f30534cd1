//! Feeds the checker histories and arrivals with known faults, through its public interface and real transactions.

mod excuses;
mod figures;
mod promises;
mod scenario;
