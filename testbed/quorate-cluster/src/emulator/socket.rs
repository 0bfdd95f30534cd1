//! System calls that the standard library lacks: receive timestamps, `recvmmsg`, and UDP segmentation offload.

use std::io::{self, IoSlice};
use std::mem::{size_of, zeroed};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use socket2::{MsgHdr, SockAddr, SockRef};

use crate::emulator::clock::{ClockReading, convert_to_ns};

/// The kernel caps this at `net.core.rmem_max` and `net.core.wmem_max`.
const DATAGRAM_BUFFER_BYTES: usize = 64 << 20;
const MAX_MESSAGE_BYTES: usize = 1 << 16;
pub const RECEIVE_BATCH_SIZE: usize = 16;

/// Room for a timestamp, a segment size and a drop count, aligned for `cmsghdr`.
type ControlBuffer = [u64; 12];

fn enable_option(socket: &impl AsRawFd, level: libc::c_int, name: libc::c_int) -> io::Result<()> {
    let value: libc::c_int = 1;
    // SAFETY: the pointer and the length describe `value`.
    let result = unsafe {
        libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), size_of_val(&value) as _)
    };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

pub fn enable_timestamps(socket: &impl AsRawFd) -> io::Result<()> {
    enable_option(socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS)
}

/// Binds a non-blocking socket that reports timestamps, coalesced segments and buffer overflows.
pub fn bind_datagram_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    SockRef::from(&socket).set_recv_buffer_size(DATAGRAM_BUFFER_BYTES)?;
    SockRef::from(&socket).set_send_buffer_size(DATAGRAM_BUFFER_BYTES)?;
    enable_timestamps(&socket)?;
    enable_option(&socket, libc::SOL_SOCKET, libc::SO_RXQ_OVFL)?;
    enable_option(&socket, libc::SOL_UDP, libc::UDP_GRO)?;
    Ok(socket)
}

/// A call on a connected socket reports that an earlier datagram found a closed port, instead of doing its work.
fn retry_after_refusal(mut call: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
    loop {
        match call() {
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {}
            result => return result,
        }
    }
}

#[derive(Default)]
struct ControlMessages {
    wall_timestamp_ns: Option<u64>,
    segment_bytes: Option<usize>,
    total_overflow_count: u32,
}

/// # Safety
/// The kernel must have filled `header`, and its control buffer must still be alive.
unsafe fn parse_control_messages(header: &libc::msghdr) -> ControlMessages {
    let mut parsed = ControlMessages::default();
    // SAFETY: the macros stay inside the control buffer, and each type is read as the kernel defines it.
    unsafe {
        let mut message = libc::CMSG_FIRSTHDR(header);
        while !message.is_null() {
            let data = libc::CMSG_DATA(message);
            match ((*message).cmsg_level, (*message).cmsg_type) {
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                    parsed.wall_timestamp_ns = Some(convert_to_ns(data.cast::<libc::timespec>().read_unaligned()));
                }
                (libc::SOL_SOCKET, libc::SO_RXQ_OVFL) => {
                    parsed.total_overflow_count = data.cast::<u32>().read_unaligned();
                }
                (libc::SOL_UDP, libc::UDP_GRO) => {
                    parsed.segment_bytes = Some(data.cast::<libc::c_int>().read_unaligned() as usize);
                }
                _ => {}
            }
            message = libc::CMSG_NXTHDR(header, message);
        }
    }
    parsed
}

fn create_header(vector: &mut libc::iovec, control: &mut ControlBuffer) -> libc::msghdr {
    // SAFETY: an all-zero `msghdr` is valid.
    let mut header: libc::msghdr = unsafe { zeroed() };
    header.msg_iov = vector;
    header.msg_iovlen = 1;
    header.msg_control = control.as_mut_ptr().cast();
    header.msg_controllen = size_of::<ControlBuffer>() as _;
    header
}

/// Reads from a stream. Returns the byte count and the time at which the last of those bytes arrived.
pub fn read_stream(stream: &impl AsRawFd, buffer: &mut [u8]) -> io::Result<(usize, u64)> {
    let mut vector = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
    let mut control = ControlBuffer::default();
    let mut header = create_header(&mut vector, &mut control);
    // SAFETY: `header` points to `buffer` and `control`, which outlive the call.
    let byte_count = unsafe { libc::recvmsg(stream.as_raw_fd(), &mut header, 0) };
    if byte_count < 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the call succeeded, and `control` is alive.
    let timestamp_ns = unsafe { parse_control_messages(&header) }.wall_timestamp_ns;
    Ok((byte_count as usize, ClockReading::read_clocks().get_arrival_ns(timestamp_ns)))
}

/// One or more datagrams from one source. All but the last are `segment_bytes` long.
pub struct ReceivedMessage<'a> {
    pub bytes: &'a [u8],
    pub segment_bytes: usize,
    pub source: SocketAddr,
    pub arrival_ns: u64,
    /// How many messages the kernel has dropped on this socket since it was created.
    pub total_overflow_count: u32,
}

/// Buffers for one `recvmmsg` call.
pub struct ReceiveBuffers(Vec<u8>);

impl ReceiveBuffers {
    pub fn new() -> Self {
        Self(vec![0; RECEIVE_BATCH_SIZE * MAX_MESSAGE_BYTES])
    }

    /// Returns at most [`RECEIVE_BATCH_SIZE`] messages of an IPv4 socket. Fewer mean that the socket is drained.
    pub fn receive(&mut self, socket: &UdpSocket) -> io::Result<impl ExactSizeIterator<Item = ReceivedMessage<'_>>> {
        let mut controls = [ControlBuffer::default(); RECEIVE_BATCH_SIZE];
        // SAFETY: an all-zero `sockaddr_in` is valid.
        let mut sources: [libc::sockaddr_in; RECEIVE_BATCH_SIZE] = unsafe { zeroed() };
        let base = self.0.as_mut_ptr();
        let mut vectors: [libc::iovec; RECEIVE_BATCH_SIZE] = std::array::from_fn(|index| libc::iovec {
            iov_base: base.wrapping_add(index * MAX_MESSAGE_BYTES).cast(),
            iov_len: MAX_MESSAGE_BYTES,
        });
        let mut headers: [libc::mmsghdr; RECEIVE_BATCH_SIZE] = std::array::from_fn(|index| {
            let mut msg_hdr = create_header(&mut vectors[index], &mut controls[index]);
            msg_hdr.msg_name = (&raw mut sources[index]).cast();
            msg_hdr.msg_namelen = size_of::<libc::sockaddr_in>() as _;
            libc::mmsghdr { msg_hdr, msg_len: 0 }
        });
        let result = retry_after_refusal(|| {
            // SAFETY: each header points to its own buffers, which outlive the call.
            let result = unsafe {
                libc::recvmmsg(
                    socket.as_raw_fd(),
                    headers.as_mut_ptr(),
                    RECEIVE_BATCH_SIZE as _,
                    0,
                    std::ptr::null_mut(),
                )
            };
            usize::try_from(result).map_err(|_| io::Error::last_os_error())
        });
        let message_count = match result {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            result => result?,
        };
        let clocks = ClockReading::read_clocks();
        let messages: [Option<ReceivedMessage>; RECEIVE_BATCH_SIZE] = std::array::from_fn(|index| {
            let header = headers[..message_count].get(index)?;
            // SAFETY: the kernel filled the first `message_count` headers, and `controls` is alive.
            let control = unsafe { parse_control_messages(&header.msg_hdr) };
            let source = sources[index];
            Some(ReceivedMessage {
                bytes: &self.0[index * MAX_MESSAGE_BYTES..][..header.msg_len as usize],
                segment_bytes: control.segment_bytes.unwrap_or(header.msg_len as usize),
                source: SocketAddr::from((source.sin_addr.s_addr.to_ne_bytes(), u16::from_be(source.sin_port))),
                arrival_ns: clocks.get_arrival_ns(control.wall_timestamp_ns),
                total_overflow_count: control.total_overflow_count,
            })
        });
        Ok(messages.into_iter().take(message_count).map(|message| message.expect("index is below message_count")))
    }
}

/// Sends the concatenation of `parts` as datagrams of `segment_bytes`; the last may be shorter.
pub fn send_segments(
    socket: &UdpSocket,
    destination: Option<&SockAddr>,
    parts: &[IoSlice],
    segment_bytes: usize,
) -> io::Result<usize> {
    let header = destination.into_iter().fold(MsgHdr::new().with_buffers(parts), MsgHdr::with_addr);
    if parts.iter().map(|part| part.len()).sum::<usize>() <= segment_bytes {
        return retry_after_refusal(|| SockRef::from(socket).sendmsg(&header, 0));
    }
    let mut control = ControlBuffer::default();
    // SAFETY: `control` is aligned for a `cmsghdr`, and larger than one with a `u16` of data.
    let control_bytes = unsafe {
        let message = control.as_mut_ptr().cast::<libc::cmsghdr>();
        (*message).cmsg_level = libc::SOL_UDP;
        (*message).cmsg_type = libc::UDP_SEGMENT;
        (*message).cmsg_len = libc::CMSG_LEN(size_of::<u16>() as _) as _;
        libc::CMSG_DATA(message).cast::<u16>().write(segment_bytes as u16);
        std::slice::from_raw_parts(message.cast::<u8>(), libc::CMSG_SPACE(size_of::<u16>() as _) as usize)
    };
    let header = header.with_control(control_bytes);
    retry_after_refusal(|| SockRef::from(socket).sendmsg(&header, 0))
}
