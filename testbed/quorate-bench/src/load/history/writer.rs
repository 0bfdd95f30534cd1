//! Appends records to a history file from a thread of its own.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Context;
use crossbeam_channel::{Receiver, Sender};

use super::{FORMAT_VERSION, Header, MAGIC, Record};

const MAX_WRITE_RECORD_COUNT: usize = 1 << 16;
/// The writer polls, so that a sender never pays for a wake-up.
const WRITE_INTERVAL: Duration = Duration::from_millis(20);

enum Message {
    Append(Record),
    Flush(Sender<()>),
}

/// A handle that appends records. It never blocks: the writer has a low priority, and an overloaded machine starves it
/// for seconds, during which the bots must keep their schedule.
#[derive(Clone)]
pub struct HistorySender(Sender<Message>);

impl HistorySender {
    pub fn append(&self, record: Record) {
        // The channel closes only after the end record or a write error, which `HistoryWriter::finish` reports.
        let _ = self.0.send(Message::Append(record));
    }

    /// Blocks until a reader of the file sees every record appended so far.
    pub fn flush(&self) {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        if self.0.send(Message::Flush(sender)).is_ok() {
            let _ = receiver.recv();
        }
    }
}

pub struct HistoryWriter {
    sender: HistorySender,
    thread: JoinHandle<io::Result<()>>,
}

impl HistoryWriter {
    /// Creates the file. An existing file is an error, because it may be the only record of another run.
    pub fn create(path: &Path, header: &Header) -> anyhow::Result<Self> {
        let mut file = File::create_new(path).with_context(|| format!("cannot create history {}", path.display()))?;
        let header = serde_json::to_vec(header)?;
        file.write_all(
            &[MAGIC, &FORMAT_VERSION.to_le_bytes()[..], &(header.len() as u32).to_le_bytes(), &header].concat(),
        )?;
        let (sender, receiver) = crossbeam_channel::unbounded();
        let thread = thread::Builder::new().name("history".into()).spawn(move || write_records(file, &receiver))?;
        Ok(Self { sender: HistorySender(sender), thread })
    }

    pub fn get_sender(&self) -> HistorySender {
        self.sender.clone()
    }

    /// Appends the end record and syncs the file.
    pub fn finish(self) -> anyhow::Result<()> {
        self.sender.append(Record::End);
        self.thread.join().expect("the history writer does not panic").context("cannot write the history")
    }
}

fn write_records(mut file: File, receiver: &Receiver<Message>) -> io::Result<()> {
    quorate_scheduling::place_thread(quorate_scheduling::Placement::Idle);
    let mut buffer = Vec::new();
    loop {
        if receiver.len() < MAX_WRITE_RECORD_COUNT {
            thread::sleep(WRITE_INTERVAL);
        }
        for _ in 0..MAX_WRITE_RECORD_COUNT {
            match receiver.try_recv() {
                Ok(Message::Append(record)) => {
                    buffer.extend_from_slice(&record.to_bytes());
                    if record == Record::End {
                        file.write_all(&buffer)?;
                        return file.sync_all();
                    }
                }
                Ok(Message::Flush(acknowledgement)) => {
                    write_buffer(&mut file, &mut buffer)?;
                    let _ = acknowledgement.send(());
                }
                Err(error) if error.is_empty() => break,
                Err(_) => return file.write_all(&buffer),
            }
        }
        write_buffer(&mut file, &mut buffer)?;
    }
}

/// Starts writeback at once. Otherwise the kernel writes 30 s of records in one burst, which delays the executors'
/// log syncs on the same disk.
fn write_buffer(file: &mut File, buffer: &mut Vec<u8>) -> io::Result<()> {
    file.write_all(buffer)?;
    buffer.clear();
    // SAFETY: the descriptor is open for the duration of the call, which takes no pointers.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
    Ok(())
}
