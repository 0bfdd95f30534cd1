//! Blocking HTTP/1.0 requests to the cluster's own processes.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

const GET_TIMEOUT: Duration = Duration::from_millis(500);
const RPC_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the body of the response. It is an error unless the status is 200.
fn send_request(address: SocketAddr, request: &str, timeout: Duration) -> Result<String> {
    let mut stream = TcpStream::connect_timeout(&address, timeout)?;
    stream.set_read_timeout(Some(timeout))?;
    stream.write_all(request.as_bytes())?;
    let mut response = String::new();
    stream.read_to_string(&mut response)?;
    let (head, body) = response.split_once("\r\n\r\n").context("the response has no body")?;
    let status = head.split(' ').nth(1).unwrap_or_default();
    ensure!(status == "200", "address={address} answered with status={status}");
    Ok(body.to_owned())
}

pub fn get_page(address: SocketAddr, path: &str) -> Result<String> {
    send_request(address, &format!("GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n"), GET_TIMEOUT)
}

/// Calls a JSON-RPC method that has no parameters, and returns its result.
pub fn call_method(address: SocketAddr, method: &str) -> Result<Value> {
    call_method_with_parameters(address, method, json!([]))
}

pub fn call_method_with_parameters(address: SocketAddr, method: &str, parameters: Value) -> Result<Value> {
    let body = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}).to_string();
    let headers = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
    let response = send_request(address, &format!("POST / HTTP/1.0\r\n{headers}\r\n\r\n{body}"), RPC_TIMEOUT)?;
    Ok(serde_json::from_str::<Value>(&response)?["result"].take())
}
