mod congestion;
mod delivery;
mod handshake;
mod simulation;
