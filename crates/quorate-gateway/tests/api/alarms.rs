//! `POST /v1/alarms/clear`.

use std::sync::atomic::Ordering::Relaxed;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::Fixture;

/// The operator issues the request after the first theft. With `is_delayed`, its last bytes arrive after the second.
#[tokio::test]
#[should_panic(expected = "the later alarm is cleared: is_delayed=true")]
async fn known_issue_delayed_request_clears_a_later_alarm() {
    for is_delayed in [false, true] {
        let fixture = Fixture::start();
        let raise_alarm = || _ = fixture.engine.alarm_count.fetch_add(1, Relaxed);
        raise_alarm();
        let (mut stream, token) = (TcpStream::connect(fixture.address).await.unwrap(), fixture.token.expose_secret());
        let head = format!(
            "POST /v1/alarms/clear HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\nConnection: close\r\n"
        );
        stream.write_all(head.as_bytes()).await.unwrap();
        if is_delayed {
            raise_alarm();
        }
        stream.write_all(b"\r\n").await.unwrap();
        stream.read_to_end(&mut Vec::new()).await.unwrap();
        if !is_delayed {
            raise_alarm();
        }
        assert!(fixture.engine.alarm_count.load(Relaxed) > 0, "the later alarm is cleared: is_delayed={is_delayed}");
    }
}
