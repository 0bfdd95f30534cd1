//! Divides the process's limit on open files, so that no number of API connections takes one that the store needs.

use crate::GatewayError;

/// For the store, the log, the catch-up streams and the ledger connection. A small limit keeps half for them.
const RESERVED_COUNT: u64 = 1_024;
const MIN_FILE_LIMIT: u64 = 1_024;
const MAX_CONNECTION_COUNT: u64 = 12_288;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ConnectionLimits {
    /// The capacity that the tokens share.
    pub token_count: usize,
    /// The connections that no token's quota covers.
    pub unadmitted_count: usize,
}

impl ConnectionLimits {
    /// `file_limit` is `None` if the process has no limit.
    pub fn from_file_limit(file_limit: Option<u64>) -> Result<Self, GatewayError> {
        let file_limit = file_limit.unwrap_or(u64::MAX);
        if file_limit < MIN_FILE_LIMIT {
            return Err(GatewayError::FileLimit { actual: file_limit, minimum: MIN_FILE_LIMIT });
        }
        let count = (file_limit - RESERVED_COUNT.min(file_limit / 2)).min(MAX_CONNECTION_COUNT) as usize;
        Ok(Self { token_count: count - count / 3, unadmitted_count: count / 3 })
    }

    /// Returns the most open sockets. It includes the new one that evicts the oldest unadmitted connection.
    pub fn get_socket_count(self) -> usize {
        self.token_count + self.unadmitted_count + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_follow_the_file_limit() {
        let cases =
            [(Some(1_024), 342, 170), (Some(4_096), 2_048, 1_024), (Some(524_288), 8_192, 4_096), (None, 8_192, 4_096)];
        for (file_limit, token_count, unadmitted_count) in cases {
            let expected = ConnectionLimits { token_count, unadmitted_count };
            assert_eq!(ConnectionLimits::from_file_limit(file_limit).unwrap(), expected);
        }
        let error = ConnectionLimits::from_file_limit(Some(256)).unwrap_err().to_string();
        assert!(error.contains("is 256") && error.contains("at least 1024"), "error={error}");
    }
}
