//! Forwards one executor's connections to the validator's Geyser plugin.

use std::net::SocketAddr;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// Closes every connection, old or new, while `is_cut` holds.
pub(super) async fn forward_connections(listener: TcpListener, target: SocketAddr, is_cut: watch::Receiver<bool>) {
    while let Ok((mut inbound, _)) = listener.accept().await {
        let mut is_cut = is_cut.clone();
        let copy_bytes = async move {
            let mut outbound = TcpStream::connect(target).await?;
            inbound.set_nodelay(true).and(outbound.set_nodelay(true))?;
            tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await
        };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = is_cut.wait_for(|&is_cut| is_cut) => {}
                _ = copy_bytes => {}
            }
        });
    }
}
