//! A gateway on a loopback port, and clients that check every HTTP exchange against the OpenAPI file.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use quorate_api::proto::executor_client::ExecutorClient;
use quorate_api::{Intent, format_intent_json};
use quorate_client::{ClientOptions, Endpoint};
use quorate_cluster::emulator::PortAllocator;
use quorate_config::{Scope, TlsIdentity, Token, TokenGrant, TokenHash, TokenSet};
use quorate_gateway::{Gateway, GatewayError, GatewaySettings, serve};
use quorate_transaction::{Action, Address};
use reqwest::Method;
use serde_json::{Value, json};
use tempfile::TempDir;
use tonic::transport::Channel;

use crate::scripted_engine::ScriptedEngine;

pub const APPLY_TOKEN: &str = "apply";

pub static OPENAPI: LazyLock<Value> =
    LazyLock::new(|| serde_norway::from_str(include_str!("../../../../proto/openapi.yaml")).unwrap());

pub struct Fixture {
    /// Keeps other connections off the port while the gateway restarts.
    _port_reservation: PortAllocator,
    pub engine: Arc<ScriptedEngine>,
    pub gateway: Option<Gateway>,
    pub address: SocketAddr,
    /// It has every scope.
    pub token: Token,
    pub tokens: TokenSet,
    pub http_client: reqwest::Client,
    pub slot_duration: Duration,
    pub body_timeout: Duration,
    pub idle_timeout: Duration,
    directory: TempDir,
}

pub fn create_intent(intent_id: &str) -> Intent {
    Intent::new(intent_id, Action::Liquidation { version: 1, position: Address::from([7; 32]) })
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(20);
    while !condition().await {
        assert!(Instant::now() < deadline, "the condition did not hold within 20 s");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

impl Fixture {
    pub fn start() -> Self {
        let mut ports = PortAllocator::new(Instant::now());
        let mut fixture = Self {
            engine: Arc::default(),
            gateway: None,
            address: ports.allocate_address().unwrap(),
            _port_reservation: ports,
            token: Token::generate(),
            tokens: TokenSet::default(),
            http_client: reqwest::Client::builder().no_proxy().build().unwrap(),
            // The scripted engine's slots do not advance.
            slot_duration: Duration::MAX,
            body_timeout: GatewaySettings::DEFAULT_BODY_TIMEOUT,
            idle_timeout: GatewaySettings::DEFAULT_IDLE_TIMEOUT,
            directory: tempfile::tempdir().unwrap(),
        };
        fixture.token = fixture.issue_token("operator", &Scope::ALL, 10_000_000);
        fixture
    }

    /// Also restarts the gateway, which then knows the token.
    pub fn issue_token(&mut self, name: &str, scopes: &[Scope], max_requests_per_s: u32) -> Token {
        let grant = TokenGrant::new(name, scopes, max_requests_per_s);
        let token = self.tokens.issue_token(&grant).unwrap();
        self.restart(None).unwrap();
        token
    }

    pub fn apply_tokens(&self) {
        self.gateway.as_ref().unwrap().get_token_table().set_tokens(&self.tokens);
    }

    pub fn get_retired_fee_payers_path(&self) -> PathBuf {
        self.directory.path().join("retired-fee-payers.txt")
    }

    pub fn restart(&mut self, tls_identity: Option<TlsIdentity>) -> Result<(), GatewayError> {
        self.gateway = None;
        // The old client's pool holds closed connections.
        self.http_client = reqwest::Client::builder().no_proxy().build().unwrap();
        let settings = GatewaySettings {
            forwarder: None,
            listen_address: self.address,
            tls_identity,
            tokens: self.tokens.clone(),
            apply_token_sha256: TokenHash::from_token(APPLY_TOKEN),
            retired_fee_payers_path: self.get_retired_fee_payers_path(),
            executor_names: ["us-east-1", "us-east-2", "eu-central-1"].map(String::from).into(),
            executor_index: 0,
            region: "us-east".into(),
            slot_duration: self.slot_duration,
            body_timeout: self.body_timeout,
            idle_timeout: self.idle_timeout,
            thread_count: 1,
        };
        let gateway = serve(settings, self.engine.clone())?;
        self.address = gateway.get_local_address();
        self.gateway = Some(gateway);
        Ok(())
    }

    pub fn get_endpoint(&self) -> Endpoint {
        Endpoint { name: "us-east-1".into(), region: "us-east".into(), url: format!("http://{}", self.address) }
    }

    pub fn get_client_options(&self) -> ClientOptions {
        ClientOptions::new(vec![self.get_endpoint()], self.token.clone())
    }

    pub async fn connect_grpc(&self) -> ExecutorClient<Channel> {
        ExecutorClient::connect(self.get_endpoint().url).await.unwrap()
    }

    pub async fn get(&self, target: &str) -> (u16, Value) {
        self.send_request(Method::GET, target, Some(&self.token), Vec::new()).await
    }

    pub async fn post(&self, target: &str, body: impl Into<Vec<u8>>) -> (u16, Value) {
        self.send_request(Method::POST, target, Some(&self.token), body.into()).await
    }

    pub async fn submit(&self, intent: &Intent) -> (u16, Value) {
        self.post("/v1/intents", format_intent_json(intent).to_string()).await
    }

    /// Returns the status and the body. A body that is not JSON becomes a JSON string.
    pub async fn send_request(
        &self,
        method: Method,
        target: &str,
        token: Option<&Token>,
        body: Vec<u8>,
    ) -> (u16, Value) {
        let mut request = self.http_client.request(method.clone(), format!("http://{}{target}", self.address));
        if let Some(token) = token {
            request = request.bearer_auth(token.expose_secret());
        }
        let response = request.body(body.clone()).send().await.unwrap();
        let status = response.status().as_u16();
        let content_type = response.headers()["content-type"].to_str().unwrap().split(';').next().unwrap().to_owned();
        let text = response.text().await.unwrap();
        let json = if content_type == "application/json" { serde_json::from_str(&text).unwrap() } else { text.into() };
        let Some(operation) = find_operation(&method, target) else {
            assert!(matches!(status, 404 | 405), "the OpenAPI file lacks {method} {target}");
            return (status, json);
        };
        let mut documented = &operation["responses"][status.to_string()];
        if let Some(reference) = documented["$ref"].as_str() {
            documented = OPENAPI.pointer(&reference[1..]).unwrap();
        }
        assert!(documented.is_object(), "the OpenAPI file lacks status {status} of {method} {target}");
        assert_matches_schema(&documented["content"][content_type]["schema"], &json);
        if status < 300 && !body.is_empty() {
            let schema = &operation["requestBody"]["content"]["application/json"]["schema"];
            assert_matches_schema(schema, &serde_json::from_slice(&body).unwrap());
        }
        (status, json)
    }
}

fn find_operation(method: &Method, target: &str) -> Option<&'static Value> {
    let path = target.split('?').next().unwrap();
    let is_match =
        |template: &str| template.split_once('{').map_or(template == path, |(start, _)| path.starts_with(start));
    let (_, item) = OPENAPI["paths"].as_object().unwrap().iter().find(|(template, _)| is_match(template))?;
    item.get(method.as_str().to_lowercase())
}

fn assert_matches_schema(schema: &Value, instance: &Value) {
    let root = json!({"allOf": [schema], "components": OPENAPI["components"]});
    if let Err(error) = jsonschema::validator_for(&root).unwrap().validate(instance) {
        panic!("{instance} violates the OpenAPI file: {error}");
    }
}

pub fn add_token<T>(token: &Token, message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.metadata_mut().insert("authorization", format!("Bearer {}", token.expose_secret()).parse().unwrap());
    request
}

/// Returns the status and the error code of a response.
pub fn get_error((status, body): &(u16, Value)) -> (u16, &str) {
    (*status, body["error"]["code"].as_str().unwrap_or_default())
}
