//! Starts a program so that the kernel kills it when the supervisor dies.
//!
//! The child must request that signal itself. Doing so between `fork` and `exec` would copy the supervisor's page
//! tables and stall a load generator in the same process, so the supervisor instead spawns `quorate launch`, which
//! makes the request and replaces itself with the program.

use std::convert::Infallible;
use std::ffi::OsString;
use std::io;
use std::os::unix::process::{CommandExt, parent_id};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use crossbeam_channel::Sender;

type SpawnRequest = (Command, Sender<io::Result<Child>>);

/// The kernel signals a child when the *thread* that spawned it ends, so one thread spawns all of them. It ends when
/// the launcher is dropped.
pub struct Launcher {
    quorate_program: PathBuf,
    requests: Sender<SpawnRequest>,
}

impl Launcher {
    pub fn start(quorate_program: &Path) -> Result<Self> {
        let (requests, receiver) = crossbeam_channel::bounded::<SpawnRequest>(0);
        std::thread::Builder::new().name("launcher".into()).spawn(move || {
            for (mut command, reply) in receiver {
                reply.send(command.spawn()).expect("the requester waits for the reply");
            }
        })?;
        Ok(Self { quorate_program: quorate_program.to_owned(), requests })
    }

    /// Returns a command that runs `program`. It has its own process group, so that Ctrl-C reaches only the supervisor.
    pub fn create_command(&self, program: &Path) -> Command {
        let mut command = Command::new(&self.quorate_program);
        command.args(["launch", "--parent-pid", &std::process::id().to_string(), "--"]).arg(program);
        command.process_group(0).stdin(Stdio::null());
        command
    }

    pub fn spawn_child(&self, command: Command) -> Result<Child> {
        let (reply, receiver) = crossbeam_channel::bounded(1);
        self.requests.send((command, reply)).ok().context("the launcher thread has ended")?;
        receiver.recv()?.with_context(|| format!("cannot run program={}", self.quorate_program.display()))
    }
}

/// Raises the soft limit on open files to the hard limit. The usual 1,024 is too low for hundreds of bots.
pub fn raise_open_file_limit() -> io::Result<()> {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: `limit` is valid for both calls.
    let has_failed = unsafe {
        libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) < 0
            || libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: limit.rlim_max, ..limit }) < 0
    };
    if has_failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// The body of `quorate launch`: replaces this process with `program`, which dies with the process `parent_pid`.
pub fn launch_program(parent_pid: u32, program: &Path, arguments: &[OsString]) -> Result<Infallible> {
    // SAFETY: the call takes no pointers.
    if unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL as libc::c_ulong) } < 0 {
        return Err(io::Error::last_os_error()).context("cannot set the parent-death signal");
    }
    ensure!(parent_id() == parent_pid, "the supervisor has exited: parent_pid={parent_pid}");
    raise_open_file_limit()?;
    Err(Command::new(program).args(arguments).exec())
        .with_context(|| format!("cannot run program={}", program.display()))
}
