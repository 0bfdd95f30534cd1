//! A node behind a provider's firewall or load balancer, and an image without root certificates.

use std::collections::BTreeMap;
use std::process::Command;

use axum::Router;
use axum::http::{HeaderMap, StatusCode};
use quorate_ledger::EndpointSettings;

use crate::fixture::*;

#[test]
fn node_gets_a_user_agent_and_its_headers_and_its_reason_is_shown_without_them() {
    // One error for the whole batch can come with any status.
    for status in [StatusCode::FORBIDDEN, StatusCode::OK] {
        let runtime = create_runtime();
        let answer_batch = async move |headers: HeaderMap| {
            let [agent, key] = ["user-agent", "x-api-key"].map(|name| headers[name].to_str().unwrap().to_owned());
            (status, format!("{{\"error\": \"{key} of {agent} has no credit\"}}"))
        };
        let url = start_server(&runtime, Router::new().fallback(answer_batch));
        let fixture = Fixture::start_with(|own| {
            own.rpc_headers = [(url.clone(), BTreeMap::from([("x-api-key".into(), "header-key".into())]))].into();
            own.rpc_urls = vec![url];
        });
        wait_until(|| fixture.connection.find_problem().is_some());
        let problem = fixture.connection.find_problem().unwrap();
        assert!(problem.contains("of quorate/") && problem.contains("has no credit"), "{problem}");
        assert!(!problem.contains("header-key"), "{problem}");
    }
}

#[test]
fn connection_starts_without_the_systems_root_certificates() {
    if std::env::var_os("SSL_CERT_DIR").is_some_and(|path| path == "/nonexistent") {
        let runtime = create_runtime();
        let endpoint = EndpointSettings { url: start_server(&runtime, Router::new()), ..EndpointSettings::default() };
        let fixture = Fixture::start_with(|own| own.send_endpoints = vec![endpoint]);
        return assert_eq!(fixture.read_heights(100, 1).0, [100]);
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    command
        .arg("connection_starts_without_the_systems")
        .envs([("SSL_CERT_DIR", "/nonexistent"), ("SSL_CERT_FILE", "/dev/null")]);
    let output = String::from_utf8(command.output().unwrap().stdout).unwrap();
    assert!(output.contains("1 passed"), "{output}");
}
