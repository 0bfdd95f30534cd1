//! Opens the connections of a bot that sends JSON over HTTP, on the same links as the SDK's.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};

use anyhow::Context as _;
use futures::future::BoxFuture;
use http::Uri;
use http::uri::Authority;
use hyper_util::client::legacy::connect::{Connected, Connection};
use hyper_util::rt::TokioIo;
use quorate_client::{ClientOptions, Connector};
use tokio::net::TcpStream;

/// Only a trait of this crate can give a boxed stream the [`Connection`] that the HTTP client requires.
pub(super) trait Stream: quorate_client::Connection {}

impl<T: quorate_client::Connection> Stream for T {}

impl Connection for Box<dyn Stream> {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}

#[derive(Clone)]
pub(super) struct BotConnector {
    connector: Option<Connector>,
    executor_names: Arc<HashMap<Authority, String>>,
}

impl BotConnector {
    pub fn new(options: &ClientOptions) -> anyhow::Result<Self> {
        let mut executor_names = HashMap::new();
        for endpoint in &options.endpoints {
            let authority = endpoint.url.parse::<Uri>()?.into_parts().authority;
            executor_names.insert(authority.context("an endpoint's URL has no host")?, endpoint.name.clone());
        }
        Ok(Self { connector: options.connector.clone(), executor_names: Arc::new(executor_names) })
    }
}

impl tower_service::Service<Uri> for BotConnector {
    type Response = TokioIo<Box<dyn Stream>>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let authority = uri.authority().expect("the URI is an endpoint's").clone();
        let link = self.connector.as_ref().and_then(|connector| connector(&self.executor_names[&authority]));
        let port = authority.port_u16().unwrap_or(if uri.scheme_str() == Some("https") { 443 } else { 80 });
        Box::pin(async move {
            let stream: Box<dyn Stream> = match link {
                Some(link) => Box::new(link.await?),
                None => {
                    let stream = TcpStream::connect(format!("{}:{port}", authority.host())).await?;
                    stream.set_nodelay(true)?;
                    Box::new(stream)
                }
            };
            Ok(TokioIo::new(stream))
        })
    }
}
