//! Every failed gRPC call has an error code, also one that never reaches a method.

use quorate_api::CODE_TRAILER;
use tokio::net::TcpStream;

use crate::fixture::Fixture;

/// Sends `message` as the whole request, and returns the gRPC status and the error code.
async fn call_method(fixture: &Fixture, path: &str, message: &[u8]) -> (String, Option<String>) {
    let (client, connection) = h2::client::handshake(TcpStream::connect(fixture.address).await.unwrap()).await.unwrap();
    tokio::spawn(connection);
    let request = hyper::Request::post(format!("http://{}{path}", fixture.address))
        .header("content-type", "application/grpc")
        .header("authorization", format!("Bearer {}", fixture.token.expose_secret()));
    let (response, mut stream) = client.ready().await.unwrap().send_request(request.body(()).unwrap(), false).unwrap();
    stream.send_data([&[0], &(message.len() as u32).to_be_bytes()[..], message].concat().into(), true).unwrap();
    let (parts, mut body) = response.await.unwrap().into_parts();
    let mut headers = parts.headers;
    if !headers.contains_key("grpc-status") {
        while let Some(Ok(_)) = body.data().await {}
        headers = body.trailers().await.unwrap().unwrap();
    }
    let get_text = |name| headers.get(name).map(|value| value.to_str().unwrap().to_owned());
    (get_text("grpc-status").unwrap(), get_text(CODE_TRAILER))
}

#[tokio::test]
async fn errors_of_the_decoder_and_the_router_have_a_code() {
    let fixture = Fixture::start();
    let cases = [
        ("/quorate.v1.Executor/SubmitIntent", vec![0xff; 3], "3", "malformed_request"),
        ("/quorate.v1.Executor/StreamIntents", vec![0xff; 3], "3", "malformed_request"),
        ("/quorate.v1.Executor/StreamIntents", vec![0; 300_000], "11", "request_too_large"),
        ("/quorate.v1.Executor/Unknown", vec![], "12", "unknown_path"),
        ("/quorate.v2.Executor/GetStatus", vec![], "12", "unknown_path"),
    ];
    for (path, message, status, code) in cases {
        assert_eq!(call_method(&fixture, path, &message).await, (status.into(), Some(code.into())), "path={path}");
    }
}
