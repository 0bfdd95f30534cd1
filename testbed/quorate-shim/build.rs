//! Compiles this crate's own source as a shared library with `--cfg preload`, for the crate to embed.
//!
//! Stable Cargo cannot make one crate depend on another's `cdylib`, and `cargo install` installs only binaries.

use std::env::var_os;
use std::path::PathBuf;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=src");
    println!("cargo::rustc-check-cfg=cfg(preload)");
    let get_variable = |name| var_os(name).unwrap_or_else(|| panic!("Cargo did not set {name}"));
    let mut command = Command::new(get_variable("RUSTC"));
    command
        .args(["src/lib.rs", "--crate-name=quorate_shim", "--crate-type=cdylib", "--edition=2024", "--cfg=preload"])
        .args(["-Copt-level=3", "-Cpanic=abort", "-Clto", "-Cstrip=symbols", "--target"])
        .arg(get_variable("TARGET"))
        .arg("-o")
        .arg(PathBuf::from(get_variable("OUT_DIR")).join("libquorate_shim.so"));
    if let Some(linker) = var_os("RUSTC_LINKER") {
        command.arg(format!("-Clinker={}", linker.display()));
    }
    let status = command.status().expect("cannot run rustc");
    assert!(status.success(), "cannot compile the shim: rustc ended with {status}");
}
