//! Runs real processes under the shim. Each test executes itself again to play the process.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use quorate_shim::{PendingSnapshot, Shim, ShimFaults, list_tree};

const STEP_VARIABLE: &str = "SHIM_TEST_STEP";
const BLOCK_BYTES: usize = 4096;

#[repr(align(4096))]
struct Block([u8; BLOCK_BYTES]);

struct Fixture {
    test_name: &'static str,
    shim: Shim,
    data: PathBuf,
    root: tempfile::TempDir,
}

impl Fixture {
    /// In the child it runs `program` with the data directory and the step, and then dies by SIGKILL.
    fn new(test_name: &'static str, program: impl FnOnce(&Path, &str)) -> Self {
        if let Ok(step) = std::env::var(STEP_VARIABLE) {
            program(Path::new(&std::env::var_os("QUORATE_SHIM_DATA_DIRECTORY").unwrap()), &step);
            // SAFETY: the call takes no pointers.
            unsafe { libc::raise(libc::SIGKILL) };
        }
        // The directory is on a real disk, for O_DIRECT, and its name has characters that LD_PRELOAD splits at.
        let root = tempfile::Builder::new().prefix("shim test:").tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let data = root.path().join("data");
        Self { test_name, shim: Shim::create(&data, &root.path().join("state")).unwrap(), data, root }
    }

    fn spawn_step(&self, step: &str) -> Child {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", self.test_name, "--nocapture"]).env(STEP_VARIABLE, step).stdout(Stdio::piped());
        self.shim.configure_command(&mut command);
        command.spawn().unwrap()
    }

    fn run_step(&self, step: &str) {
        let output = self.spawn_step(step).wait_with_output().unwrap();
        assert_eq!(output.status.signal(), Some(libc::SIGKILL), "step={step}, output={output:?}");
    }

    fn read_text(&self, name: &str) -> String {
        fs::read_to_string(self.data.join(name)).unwrap()
    }
}

/// Returns each path below `root` with its content, sorted. A directory has no content.
fn read_tree(root: &Path) -> Vec<(String, Vec<u8>)> {
    let read =
        |path: PathBuf| (path.strip_prefix(root).unwrap().display().to_string(), fs::read(&path).unwrap_or_default());
    let mut entries: Vec<_> = list_tree(root).unwrap().into_iter().map(|(path, _)| read(path)).collect();
    entries.sort();
    entries
}

fn open_with_flags(path: PathBuf, flags: i32) -> File {
    File::options().write(true).custom_flags(flags).open(path).unwrap()
}

fn sync_directory(path: &Path) {
    File::open(path).unwrap().sync_all().unwrap();
}

#[test]
fn power_loss_keeps_an_append_only_if_it_was_synced() {
    let fixture = Fixture::new("power_loss_keeps_an_append_only_if_it_was_synced", |data, step| {
        let mut log = open_with_flags(data.join("log"), libc::O_APPEND);
        log.write_all(b" vote").unwrap();
        if step == "sync" {
            log.sync_data().unwrap();
        }
    });
    for (step, expected) in [("skip sync", "header"), ("sync", "header vote")] {
        fs::write(fixture.data.join("log"), "header").unwrap();
        fixture.run_step(step);
        assert_eq!(fixture.read_text("log"), "header vote", "SIGKILL alone must lose nothing");
        fixture.shim.drop_unsynced_changes().unwrap();
        assert_eq!(fixture.read_text("log"), expected, "step={step}");
    }
}

#[test]
fn power_loss_drops_direct_writes_that_no_sync_covered() {
    let fixture = Fixture::new("power_loss_drops_direct_writes_that_no_sync_covered", |data, _| {
        let direct = open_with_flags(data.join("log"), libc::O_DIRECT);
        let synchronous = open_with_flags(data.join("log"), libc::O_DIRECT | libc::O_DSYNC);
        let write_block = |file: &File, index: usize, value| {
            let block = Block([value; BLOCK_BYTES]);
            file.write_all_at(&block.0, (index * BLOCK_BYTES) as u64).unwrap();
        };
        write_block(&direct, 0, 1);
        direct.sync_data().unwrap();
        write_block(&direct, 0, 2);
        write_block(&direct, 0, 3);
        write_block(&direct, 1, 4);
        write_block(&direct, 2, 5);
        write_block(&synchronous, 2, 6);
        write_block(&synchronous, 3, 7);
        write_block(&direct, 4, 8);
    });
    fs::write(fixture.data.join("log"), [9; 3 * BLOCK_BYTES]).unwrap();
    fixture.run_step("write");
    fixture.shim.drop_unsynced_changes().unwrap();
    assert!(fs::read(fixture.data.join("log")).unwrap() == [1, 9, 6, 7].map(|value| [value; BLOCK_BYTES]).concat());
}

#[test]
fn sync_does_not_cover_a_write_that_starts_during_it() {
    let fixture = Fixture::new("sync_does_not_cover_a_write_that_starts_during_it", |data, _| {
        let file = open_with_flags(data.join("log"), 0);
        file.write_all_at(b"AA", 0).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| file.sync_data().unwrap());
            std::thread::sleep(Duration::from_millis(500));
            file.write_all_at(b"BBBB", 1).unwrap();
        });
    });
    fs::write(fixture.data.join("log"), "...").unwrap();
    fixture.shim.set_faults(ShimFaults { sync_delay: Duration::from_millis(1500), ..ShimFaults::default() });
    fixture.run_step("write");
    fixture.shim.drop_unsynced_changes().unwrap();
    assert_eq!(fixture.read_text("log"), "AA.");
}

#[test]
fn writes_stay_unsynced_across_a_restart() {
    let fixture = Fixture::new("writes_stay_unsynced_across_a_restart", |data, step| match step {
        "write" => ["first", "second"].into_iter().for_each(|name| fs::write(data.join(name), "new").unwrap()),
        _ => File::open(data.join("second")).unwrap().sync_all().unwrap(),
    });
    ["first", "second"].into_iter().for_each(|name| fs::write(fixture.data.join(name), "old text").unwrap());
    fixture.run_step("write");
    fixture.run_step("sync the second");
    fixture.shim.drop_unsynced_changes().unwrap();
    assert_eq!([fixture.read_text("first"), fixture.read_text("second")], ["old text", "new"]);
}

#[test]
fn power_loss_keeps_name_changes_only_if_their_directory_was_synced() {
    let fixture = Fixture::new("power_loss_keeps_name_changes_only_if_their_directory_was_synced", |data, step| {
        let mut file = File::create(data.join("state.tmp")).unwrap();
        file.write_all(b"new").unwrap();
        if step != "sync the directory only" {
            file.sync_all().unwrap();
        }
        fs::rename(data.join("state.tmp"), data.join("state")).unwrap();
        fs::remove_dir_all(data.join("old")).unwrap();
        fs::create_dir(data.join("created")).unwrap();
        if step != "sync the file only" {
            sync_directory(data);
        }
    });
    let cases: [(&str, &[(&str, &str)]); 3] = [
        ("sync the file only", &[("old", ""), ("old/segment", "kept"), ("state", "old")]),
        ("sync the directory only", &[("created", ""), ("state", "")]),
        ("sync both", &[("created", ""), ("state", "new")]),
    ];
    for (step, expected) in cases {
        fs::remove_dir_all(&fixture.data).unwrap();
        fs::create_dir_all(fixture.data.join("old")).unwrap();
        fs::write(fixture.data.join("old/segment"), "kept").unwrap();
        fs::write(fixture.data.join("state"), "old").unwrap();
        fixture.run_step(step);
        fixture.shim.drop_unsynced_changes().unwrap();
        let expected: Vec<_> =
            expected.iter().map(|(path, text)| (path.to_string(), text.as_bytes().to_vec())).collect();
        assert_eq!(read_tree(&fixture.data), expected, "step={step}");
    }
}

#[test]
fn full_disk_fails_only_writes_below_the_data_directory() {
    let fixture = Fixture::new("full_disk_fails_only_writes_below_the_data_directory", |data, _| {
        assert_eq!(open_with_flags(data.join("log"), 0).write(b"x").unwrap_err().kind(), ErrorKind::StorageFull);
        assert_eq!(File::create(data.join("new")).unwrap_err().kind(), ErrorKind::StorageFull);
        assert_eq!(File::create(data.join("missing/new")).unwrap_err().kind(), ErrorKind::NotFound);
        fs::write(data.with_file_name("outside"), "x").unwrap();
    });
    fs::write(fixture.data.join("log"), "old").unwrap();
    fixture.shim.set_faults(ShimFaults { is_disk_full: true, ..ShimFaults::default() });
    fixture.run_step("write");
    assert_eq!(read_tree(&fixture.data), [("log".to_owned(), b"old".to_vec())]);
    assert_eq!(fixture.shim.take_failed_write_count(), 2);
}

#[test]
fn slow_disk_delays_syncs_and_synchronous_writes() {
    const DELAY: Duration = Duration::from_millis(100);
    let fixture = Fixture::new("slow_disk_delays_syncs_and_synchronous_writes", |data, _| {
        let (mut file, start) = (open_with_flags(data.join("log"), libc::O_DSYNC), Instant::now());
        file.write_all(b"x").unwrap();
        file.sync_data().unwrap();
        sync_directory(data);
        assert!(start.elapsed() >= 3 * DELAY);
    });
    fs::write(fixture.data.join("log"), "").unwrap();
    fixture.shim.set_faults(ShimFaults { sync_delay: DELAY, ..ShimFaults::default() });
    fixture.run_step("write");
}

#[test]
fn clock_skew_offsets_the_wall_clock() {
    let get_time_ns = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_nanos() as i64;
    let fixture = Fixture::new("clock_skew_offsets_the_wall_clock", |data, _| {
        fs::write(data.join("time"), get_time_ns().to_string()).unwrap();
    });
    for clock_offset_ns in [-14_400_500_000_000, 3_600_999_999_999] {
        fixture.shim.set_faults(ShimFaults { clock_offset_ns, ..ShimFaults::default() });
        let before_ns = get_time_ns();
        fixture.run_step("read the clock");
        let true_time_ns = fixture.read_text("time").parse::<i64>().unwrap() - clock_offset_ns;
        assert!((before_ns..get_time_ns()).contains(&true_time_ns), "clock_offset_ns={clock_offset_ns}");
    }
}

#[test]
fn snapshot_of_a_running_writer_equals_the_directory_at_the_stop() {
    let fixture = Fixture::new("snapshot_of_a_running_writer_equals_the_directory_at_the_stop", |data, _| {
        let (table, mut log) =
            (open_with_flags(data.join("table"), 0), open_with_flags(data.join("log"), libc::O_APPEND));
        println!("\nwriting");
        // The writer stops only between iterations, where no write is in progress.
        for index in (0_u64..).take_while(|_| !data.with_file_name("stop").exists()) {
            table.write_all_at(&index.to_le_bytes(), index * 7919 % (1 << 20) * 8).unwrap();
            log.write_all(&index.to_le_bytes()).unwrap();
            if index % 50 == 0 {
                table.sync_data().unwrap();
                log.set_len(16).unwrap();
                fs::write(data.join("state.tmp"), index.to_string()).unwrap();
                fs::rename(data.join("state.tmp"), data.join("state")).unwrap();
            }
        }
    });
    fs::write(fixture.data.join("table"), vec![0; 8 << 20]).unwrap();
    File::open(fixture.data.join("table")).unwrap().sync_all().unwrap();
    fs::write(fixture.data.join("log"), "").unwrap();
    fs::write(fixture.data.join("shared"), "immutable").unwrap();
    fs::hard_link(fixture.data.join("shared"), fixture.root.path().join("shared")).unwrap();
    let mut writer = fixture.spawn_step("write");
    assert!(BufReader::new(writer.stdout.as_mut().unwrap()).lines().any(|line| line.unwrap() == "writing"));

    let mut snapshot = PendingSnapshot::start(&fixture.shim).unwrap();
    std::thread::sleep(Duration::from_millis(200));
    fs::write(fixture.root.path().join("stop"), "").unwrap();
    assert_eq!(writer.wait().unwrap().signal(), Some(libc::SIGKILL));
    let last_pass_bytes = snapshot.copy_changes().unwrap();
    let destination = fixture.root.path().join("snapshot");
    snapshot.finish(&destination).unwrap();

    assert!(read_tree(&destination) == read_tree(&fixture.data));
    assert!(last_pass_bytes < 1 << 20, "last_pass_bytes={last_pass_bytes}");
    assert_eq!(["shared", "table"].map(|name| destination.join(name).metadata().unwrap().nlink()), [3, 1]);
}
