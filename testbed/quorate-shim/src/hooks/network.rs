//! Confines a program to loopback although it binds to every interface.

use std::ffi::{c_int, c_void};
use std::net::{Ipv4Addr, Ipv6Addr};

use crate::state_directory::LOOPBACK_VARIABLE;

const AF_INET: u16 = 2;
const AF_INET6: u16 = 10;

/// Replaces the unspecified address in the `sockaddr` that `bytes` holds.
fn replace_unspecified_address(bytes: &mut [u8]) {
    let (offset, loopback) = match bytes.first_chunk().copied().map(u16::from_ne_bytes) {
        Some(AF_INET) => (4, Ipv4Addr::LOCALHOST.octets().to_vec()),
        Some(AF_INET6) => (8, Ipv6Addr::LOCALHOST.octets().to_vec()),
        _ => return,
    };
    if let Some(address) =
        bytes.get_mut(offset..offset + loopback.len()).filter(|address| address.iter().all(|&byte| byte == 0))
    {
        address.copy_from_slice(&loopback);
    }
}

define_hook!(bind: fn(socket: c_int, address: *const c_void, length: u32) -> c_int, |call_real| {
    if address.is_null() || std::env::var_os(LOOPBACK_VARIABLE).is_none() {
        return call_real();
    }
    // SAFETY: the caller passes `length` readable bytes.
    let mut bytes = unsafe { std::slice::from_raw_parts(address.cast::<u8>(), length as usize) }.to_vec();
    replace_unspecified_address(&mut bytes);
    static REAL_BIND: super::RealFunction = super::RealFunction::new("bind\0");
    // SAFETY: libc's function has this signature, and `bytes` has `length` bytes.
    unsafe {
        type Signature = unsafe extern "C" fn(c_int, *const c_void, u32) -> c_int;
        std::mem::transmute::<*mut c_void, Signature>(REAL_BIND.get_address())(socket, bytes.as_ptr().cast(), length)
    }
});
