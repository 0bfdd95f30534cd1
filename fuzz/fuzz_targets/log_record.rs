//! A record of an executor's log.
#![no_main]

use quorate_wire::LogRecord;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Ok(record) = LogRecord::decode(data) {
        let mut bytes = Vec::new();
        record.encode(quorate_wire::ClusterVersion::NEWEST, &mut bytes);
        assert_eq!(LogRecord::decode(&bytes), Ok(record));
    }
});
