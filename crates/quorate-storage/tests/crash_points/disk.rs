//! A model of what a disk holds after a power loss. It replaces this binary's `fsync`, `fdatasync` and `pwrite64`.
//!
//! A file's bytes become durable at its sync, and a directory's names at its sync. Before each sync the model records
//! two crash images: one with only the durable state, and one that also has a random part of everything else.

use std::collections::{BTreeMap, HashMap};
use std::ffi::{OsString, c_int, c_void};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SECTOR_BYTES: usize = 512;

static DISKS: Mutex<Vec<(PathBuf, Weak<Mutex<Disk>>)>> = Mutex::new(Vec::new());

pub struct CrashImage {
    files: BTreeMap<OsString, Arc<Vec<u8>>>,
    /// [`Disk::acknowledged_count`] at the time of the crash.
    pub acknowledged_count: u64,
}

impl CrashImage {
    pub fn restore(&self, directory: &Path) {
        fs::remove_dir_all(directory).unwrap();
        fs::create_dir(directory).unwrap();
        self.files.iter().for_each(|(name, bytes)| fs::write(directory.join(name), &bytes[..]).unwrap());
    }
}

struct Inode {
    /// Keeps the inode number from being reused.
    file: File,
    durable_bytes: Arc<Vec<u8>>,
}

pub struct Disk {
    directory: PathBuf,
    inodes: HashMap<u64, Inode>,
    durable_names: BTreeMap<OsString, u64>,
    random: ChaCha8Rng,
    /// Crash images are recorded while this is `Some`.
    pub images: Option<Vec<CrashImage>>,
    /// The test sets this to the number of items that were reported as durable.
    pub acknowledged_count: u64,
    /// The writes and syncs that succeed before one fails. Later ones succeed again.
    pub calls_until_failure: Option<u64>,
    pub written_bytes: u64,
}

impl Disk {
    /// Starts to model `directory`, whose present contents count as durable.
    pub fn attach(directory: &Path, seed: u64) -> Arc<Mutex<Self>> {
        let mut disk = Self {
            directory: directory.canonicalize().unwrap(),
            inodes: HashMap::new(),
            durable_names: BTreeMap::new(),
            random: ChaCha8Rng::seed_from_u64(seed),
            images: None,
            acknowledged_count: 0,
            calls_until_failure: None,
            written_bytes: 0,
        };
        disk.durable_names = disk.list_names();
        disk.inodes.values_mut().for_each(|inode| inode.durable_bytes = Arc::new(read_file(&inode.file)));
        let disk = Arc::new(Mutex::new(disk));
        DISKS.lock().push((directory.canonicalize().unwrap(), Arc::downgrade(&disk)));
        disk
    }

    fn track_file(&mut self, file: File) -> u64 {
        let number = file.metadata().unwrap().ino();
        self.inodes.entry(number).or_insert(Inode { file, durable_bytes: Arc::default() });
        number
    }

    /// Lists the directory until two passes agree, because other threads rename files meanwhile.
    fn list_names(&mut self) -> BTreeMap<OsString, u64> {
        let mut previous = None;
        loop {
            let entries = fs::read_dir(&self.directory).unwrap().map(Result::unwrap);
            let files = entries.map(|entry| Some((entry.file_name(), self.track_file(File::open(entry.path()).ok()?))));
            match files.collect::<Option<BTreeMap<_, _>>>() {
                Some(names) if previous.as_ref() == Some(&names) => return names,
                names => previous = names,
            }
        }
    }

    pub fn record_images(&mut self) {
        let Some(mut images) = self.images.take() else { return };
        let get_durable = |(name, number): (&OsString, &u64)| (name.clone(), self.inodes[number].durable_bytes.clone());
        let durable_files = self.durable_names.iter().map(get_durable).collect();
        let names = if self.random.random() { self.list_names() } else { self.durable_names.clone() };
        let torn_files = names.into_iter().map(|(name, number)| (name, self.tear_file(number))).collect();
        let acknowledged_count = self.acknowledged_count;
        images.extend([durable_files, torn_files].map(|files| CrashImage { files, acknowledged_count }));
        self.images = Some(images);
    }

    /// Returns the durable bytes of a file, with a random length and random sectors of its unsynced writes.
    fn tear_file(&mut self, number: u64) -> Arc<Vec<u8>> {
        let Inode { file, durable_bytes } = &self.inodes[&number];
        let current_bytes = read_file(file);
        if current_bytes == **durable_bytes {
            return Arc::clone(durable_bytes);
        }
        let (mut bytes, lengths) = (durable_bytes.to_vec(), [durable_bytes.len(), current_bytes.len()]);
        bytes.resize(self.random.random_range(lengths[0].min(lengths[1])..=lengths[0].max(lengths[1])), 0);
        for (sector, current_sector) in bytes.chunks_mut(SECTOR_BYTES).zip(current_bytes.chunks(SECTOR_BYTES)) {
            if self.random.random_bool(0.8) {
                sector.iter_mut().zip(current_sector).for_each(|(byte, current)| *byte = *current);
            }
        }
        Arc::new(bytes)
    }

    fn is_failure_due(&mut self) -> bool {
        let is_due = self.calls_until_failure == Some(0);
        self.calls_until_failure = self.calls_until_failure.and_then(|count| count.checked_sub(1));
        is_due
    }
}

fn read_file(file: &File) -> Vec<u8> {
    let mut bytes = vec![0; file.metadata().unwrap().len() as usize];
    let length = file.read_at(&mut bytes, 0).unwrap();
    bytes.truncate(length);
    bytes
}

fn to_descriptor_path(descriptor: c_int) -> String {
    format!("/proc/self/fd/{descriptor}")
}

fn find_disk(descriptor: c_int) -> Option<Arc<Mutex<Disk>>> {
    let path = fs::read_link(to_descriptor_path(descriptor)).ok()?;
    DISKS.lock().iter().find(|(directory, _)| path.starts_with(directory))?.1.upgrade()
}

fn set_errno(errno: c_int) -> c_int {
    // SAFETY: the pointer is this thread's errno.
    unsafe { *libc::__errno_location() = errno };
    -1
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let Some(disk) = find_disk(descriptor) else { return 0 };
    let mut disk = disk.lock();
    if disk.is_failure_due() {
        return set_errno(libc::EIO);
    }
    disk.record_images();
    let file = File::open(to_descriptor_path(descriptor)).unwrap();
    if file.metadata().unwrap().is_dir() {
        disk.durable_names = disk.list_names();
    } else {
        let (bytes, number) = (read_file(&file), disk.track_file(file));
        disk.inodes.get_mut(&number).unwrap().durable_bytes = Arc::new(bytes);
    }
    0
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(descriptor: c_int, buffer: *const c_void, length: usize, offset: i64) -> isize {
    let disk = find_disk(descriptor);
    // The lock keeps an image from seeing half of a write as durable.
    let mut guard = disk.as_ref().map(|disk| disk.lock());
    if guard.as_mut().is_some_and(|disk| disk.is_failure_due()) {
        return set_errno(libc::ENOSPC) as isize;
    }
    guard.iter_mut().for_each(|disk| disk.written_bytes += length as u64);
    // SAFETY: the caller upholds the contract of pwrite64, which is that of the system call.
    unsafe { libc::syscall(libc::SYS_pwrite64, descriptor, buffer, length, offset) as isize }
}
