//! Who gets the token after a replacement, against scripted servers with the files of a real cluster directory.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use http::{Request, Response};
use http_body_util::Full;
use hyper_util::rt::{TokioExecutor, TokioIo};
use quorate_client::{Client, ClientOptions};
use quorate_config::{ClusterDirectory, ClusterPlan, ExecutorConfig, Machine, TlsIdentity, initialize_cluster};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

const OLD_HOST: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const NEW_HOST: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2));

/// It serves its document, and fails every stream.
#[derive(Default)]
struct ScriptedMachine {
    reply: Vec<u8>,
    /// It replies only after this machine has.
    predecessor: Option<Arc<Self>>,
    has_token: AtomicBool,
    query_count: AtomicUsize,
}

async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

fn create_acceptor(config: &ExecutorConfig) -> TlsAcceptor {
    let [certificate, key] = ["api-certificate.pem", "api-key.pem"].map(|name| config.base_directory.join(name));
    let TlsIdentity { certificate_chain, private_key } = TlsIdentity::load(&certificate, &key).unwrap();
    let builder = rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let mut server_config = builder.with_single_cert(certificate_chain, private_key).unwrap();
    server_config.alpn_protocols = vec![b"h2".to_vec()];
    Arc::new(server_config).into()
}

impl ScriptedMachine {
    /// It claims to be the machine of `config`.
    fn start(
        listener: TcpListener,
        acceptor: TlsAcceptor,
        config: &ExecutorConfig,
        predecessor: Option<Arc<Self>>,
    ) -> Arc<Self> {
        let reply = serde_json::to_vec(&config.document.get_public_part(config.get_own_member())).unwrap();
        let machine = Arc::new(Self { reply, predecessor, ..Self::default() });
        let server = machine.clone();
        tokio::spawn(async move {
            loop {
                let (handshake, server) = (acceptor.accept(listener.accept().await.unwrap().0), server.clone());
                tokio::spawn(async move {
                    let Ok(stream) = handshake.await else { return };
                    let service = hyper::service::service_fn(|request| server.clone().serve_request(request));
                    let builder = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
                    _ = builder.serve_connection(TokioIo::new(stream), service).await;
                });
            }
        });
        machine
    }

    async fn serve_request<B>(self: Arc<Self>, request: Request<B>) -> http::Result<Response<Full<bytes::Bytes>>> {
        self.has_token.fetch_or(request.headers().contains_key("authorization"), SeqCst);
        if request.uri().path() != "/v1/cluster" {
            return Response::builder().status(503).body(Full::default());
        }
        wait_until(|| self.predecessor.as_ref().is_none_or(|machine| machine.query_count.load(SeqCst) > 0)).await;
        self.query_count.fetch_add(1, SeqCst);
        Response::builder().body(self.reply.clone().into())
    }
}

/// The old machine replies first. At the old address, only its certificate tells it from the new one.
async fn check_replacement(new_host: IpAddr, claims_new_name: bool) {
    let mut text = "ledger = { submission_address = '127.0.0.1:1', feed_address = '127.0.0.1:2' }\n".to_owned();
    text += "regions.us.ledger_rtt_ms = 1\n";
    let mut listeners = Vec::new();
    for index in 0..3 {
        listeners.push(TcpListener::bind((OLD_HOST, 0)).await.unwrap());
        let port = listeners[index].local_addr().unwrap().port();
        text += &format!("[[regions.us.machines]]\naddress = '{OLD_HOST}'\nloopback_tls = true\napi_port = {port}\n");
        text += &format!("peer_port = {}\ncatch_up_port = {}\n", 10 + index, 20 + index);
    }
    let directory = tempfile::tempdir().unwrap();
    let initial = initialize_cluster(&ClusterPlan::parse(&text).unwrap(), directory.path()).unwrap();
    let options = ClientOptions::load(&initial.layout.get_client_config_path("bot")).unwrap();
    let old_acceptor = create_acceptor(&initial.configs[0]);
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    cluster.replace_machine("us-1", &Machine::from_address(new_host.to_string().parse().unwrap())).unwrap();

    let (configs, new_address) =
        (cluster.get_configs(), SocketAddr::new(new_host, initial.configs[0].listen.api.port()));
    let claimed = if claims_new_name { &configs[0] } else { &initial.configs[0] };
    let old = ScriptedMachine::start(listeners.remove(0), old_acceptor, claimed, None);
    let start_machine =
        |(listener, config)| ScriptedMachine::start(listener, create_acceptor(config), config, Some(old.clone()));
    let mut present = Vec::from_iter(listeners.into_iter().zip(&configs[1..]).map(start_machine));
    if new_host != OLD_HOST {
        present.push(start_machine((TcpListener::bind(new_address).await.unwrap(), &configs[0])));
    }
    // A client asks again after each failed stream.
    let has_tried_all =
        || present.iter().all(|machine| machine.has_token.load(SeqCst)) && old.query_count.load(SeqCst) > 2;
    tokio::select! {
        result = Client::connect(ClientOptions { timeout: Duration::from_secs(60), ..options }) => {
            panic!("connect has ended: error={:?}", result.err())
        }
        () = wait_until(has_tried_all) => {}
    }
    assert!(!old.has_token.load(SeqCst), "new_host={new_host}, claims_new_name={claims_new_name}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaced_machine_gets_no_token() {
    for (new_host, claims_new_name) in [(NEW_HOST, false), (NEW_HOST, true), (OLD_HOST, false), (OLD_HOST, true)] {
        check_replacement(new_host, claims_new_name).await;
    }
}
