//! The CPU time of a simulated executor's steps.

/// All in nanoseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// One build with its signature.
    pub build_ns: u64,
    /// One input of a shard.
    pub input_ns: u64,
    /// One backup at a shard, which queues it and looks its key up.
    pub hold_ns: u64,
    /// One log record, or one copy that is sent to the ledger.
    pub output_ns: u64,
    /// One frame that the control encodes for, or decodes from, one peer.
    pub frame_ns: u64,
    /// One datagram that the control sends or receives.
    pub datagram_ns: u64,
    /// One call of a client at the gateway.
    pub call_ns: u64,
    /// One backup at the gateway, with its datagram.
    pub backup_ns: u64,
    /// One copy at the ledger, over all of its cores.
    pub submission_ns: u64,
    /// One outcome that a recovery imports. At zero each import takes a long random time instead, whatever its size.
    pub import_ns: u64,
    /// The least time between the starts of two passes of one thread.
    pub pass_ns: u64,
}

impl Costs {
    /// Only builds take time, which keeps the runs that look for safety violations fast.
    pub const BUILDS_ONLY: Self = Self {
        build_ns: 25_000,
        input_ns: 0,
        hold_ns: 0,
        output_ns: 0,
        frame_ns: 0,
        datagram_ns: 0,
        call_ns: 0,
        backup_ns: 0,
        submission_ns: 0,
        import_ns: 0,
        pass_ns: 0,
    };

    /// From the profile of a saturated executor of version 0.1.0, in which three shards hold about 75,000 intents/s.
    pub const PROFILED: Self = Self {
        build_ns: 21_000,
        input_ns: 1_300,
        hold_ns: 300,
        output_ns: 1_000,
        frame_ns: 400,
        datagram_ns: 1_500,
        call_ns: 8_000,
        backup_ns: 2_000,
        submission_ns: 4_000,
        import_ns: 2_000,
        pass_ns: 200_000,
    };

    /// Returns the costs of a machine that needs `factor` times as long for everything.
    pub fn multiply(self, factor: f64) -> Self {
        let multiply = |cost_ns: u64| (cost_ns as f64 * factor) as u64;
        Self {
            build_ns: multiply(self.build_ns),
            input_ns: multiply(self.input_ns),
            hold_ns: multiply(self.hold_ns),
            output_ns: multiply(self.output_ns),
            frame_ns: multiply(self.frame_ns),
            call_ns: multiply(self.call_ns),
            backup_ns: multiply(self.backup_ns),
            submission_ns: multiply(self.submission_ns),
            datagram_ns: multiply(self.datagram_ns),
            import_ns: multiply(self.import_ns),
            pass_ns: multiply(self.pass_ns),
        }
    }
}
