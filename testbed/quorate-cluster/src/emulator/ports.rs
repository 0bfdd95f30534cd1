//! Loopback ports that stay free while their process is down.
//!
//! Binding port 0 and closing the socket is a race: the kernel may give that port to any other socket before the
//! executor binds it, and again whenever the executor is killed. These ports lie below the kernel's ephemeral range
//! instead, and an abstract Unix socket per port keeps other testbeds away until the supervisor exits.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr as UnixAddress, UnixDatagram};

use anyhow::{Result, bail};

/// Linux's default ephemeral range starts at 32,768, and some machines lower that to 16,384.
const PORT_RANGE: Range<u16> = 12_000..16_384;

pub struct PortAllocator {
    next_offset: usize,
    locks: Vec<UnixDatagram>,
}

impl PortAllocator {
    /// The search starts at a port that depends on `seed`, so a resumed cluster usually keeps its addresses.
    pub fn new(seed: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        seed.hash(&mut hasher);
        Self { next_offset: hasher.finish() as usize % PORT_RANGE.len(), locks: Vec::new() }
    }

    /// Returns an address that is free for both TCP and UDP, and reserves it until the allocator is dropped.
    pub fn allocate_address(&mut self) -> Result<SocketAddr> {
        for _ in PORT_RANGE {
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, PORT_RANGE.start + self.next_offset as u16));
            self.next_offset = (self.next_offset + 1) % PORT_RANGE.len();
            let lock_name = UnixAddress::from_abstract_name(format!("quorate-testbed-port-{}", address.port()))?;
            if let Ok(lock) = UnixDatagram::bind_addr(&lock_name)
                && TcpListener::bind(address).is_ok()
                && UdpSocket::bind(address).is_ok()
            {
                self.locks.push(lock);
                return Ok(address);
            }
        }
        bail!("no free loopback port: range={PORT_RANGE:?}")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn allocators_with_one_starting_point_share_no_port_and_skip_bound_ones() {
        let seed = std::process::id();
        let occupied = UdpSocket::bind(PortAllocator::new(seed).allocate_address().unwrap()).unwrap();
        let mut allocators = [(); 2].map(|()| PortAllocator::new(seed));
        let addresses: HashSet<_> = (0..20).map(|index| allocators[index % 2].allocate_address().unwrap()).collect();
        assert_eq!(addresses.len(), 20);
        assert!(!addresses.contains(&occupied.local_addr().unwrap()));
    }
}
