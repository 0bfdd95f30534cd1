//! A lossy, delayed IP link. A packet for [`REMOTE_ADDRESS`] comes back with its addresses swapped, which leaves its
//! checksums valid, so both ends of a connection live in this process.

use std::fs::File;
use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

pub const LOCAL_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 1);
pub const REMOTE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const DEVICE_NAME: &str = "link0";
const MTU_BYTES: usize = 1500;
const MAX_QUEUED_PACKET_COUNT: usize = 1 << 16;

#[derive(Default)]
pub struct LinkConditions {
    pub one_way_delay: Duration,
    /// The probability of losing a packet, each way.
    pub loss: f64,
    /// While it lasts, every packet is lost.
    pub outage: Option<Range<Instant>>,
}

#[derive(Default)]
pub struct Link {
    conditions: Mutex<LinkConditions>,
    byte_count: AtomicU64,
}

impl Link {
    /// Moves the calling thread, and the threads that it starts later, into a namespace whose only device is the link.
    pub fn create() -> Result<Arc<Self>> {
        // SAFETY: the call takes no pointer.
        ensure!(unsafe { libc::unshare(libc::CLONE_NEWNET) } == 0, "unshare: {}", std::io::Error::last_os_error());
        let mut device = open_device()?;
        std::fs::write(format!("/proc/sys/net/ipv4/conf/{DEVICE_NAME}/route_localnet"), "1")?;
        for command in [
            format!("address add {LOCAL_ADDRESS} peer {REMOTE_ADDRESS} dev {DEVICE_NAME} scope link"),
            format!("link set {DEVICE_NAME} up mtu {MTU_BYTES} txqueuelen 10000"),
        ] {
            ensure!(Command::new("ip").args(command.split(' ')).status()?.success(), "ip {command} failed");
        }
        // Each run starts without the previous connection's congestion history.
        std::fs::write("/proc/sys/net/ipv4/tcp_no_metrics_save", "1")?;

        let (sender, receiver) = mpsc::sync_channel::<(Instant, Vec<u8>)>(MAX_QUEUED_PACKET_COUNT);
        let (link, mut output) = (Arc::new(Self::default()), device.try_clone()?);
        std::thread::spawn(move || {
            for (due_at, packet) in receiver {
                std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
                output.write_all(&packet).expect("cannot write to the TUN device");
            }
        });
        let shared_link = link.clone();
        std::thread::spawn(move || {
            let mut buffer = [0; MTU_BYTES];
            while let Ok(length) = device.read(&mut buffer) {
                if let Some(due_at) = shared_link.schedule_packet(&buffer[..length]) {
                    buffer[12..20].rotate_left(4);
                    let _ = sender.try_send((due_at, buffer[..length].to_vec()));
                }
            }
        });
        Ok(link)
    }

    pub fn set_conditions(&self, conditions: LinkConditions) {
        *self.conditions.lock().unwrap() = conditions;
    }

    /// Returns the bytes sent both ways since the last call, IP headers included.
    pub fn take_byte_count(&self) -> u64 {
        self.byte_count.swap(0, Ordering::Relaxed)
    }

    /// Returns the time of delivery, or `None` if the packet is lost or is not IPv4.
    fn schedule_packet(&self, packet: &[u8]) -> Option<Instant> {
        let (conditions, now) = (self.conditions.lock().unwrap(), Instant::now());
        self.byte_count.fetch_add(packet.len() as u64, Ordering::Relaxed);
        let is_lost =
            rand::random_bool(conditions.loss) || conditions.outage.as_ref().is_some_and(|time| time.contains(&now));
        (packet[0] >> 4 == 4 && !is_lost).then_some(now + conditions.one_way_delay)
    }
}

fn open_device() -> Result<File> {
    let device = File::options().read(true).write(true).open("/dev/net/tun")?;
    // SAFETY: a zeroed `ifreq` is valid, and it outlives the call.
    let result = unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_name.iter_mut().zip(DEVICE_NAME.bytes()).for_each(|(target, byte)| *target = byte as _);
        request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
        libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request)
    };
    ensure!(result == 0, "TUNSETIFF: {}", std::io::Error::last_os_error());
    Ok(device)
}
