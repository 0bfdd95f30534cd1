//! A queue from many threads to one, which takes everything in it at once.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};

struct Queue<T> {
    items: Vec<T>,
    /// A sender wakes the receiver only while this is set, which saves a system call per batch under load.
    is_receiver_asleep: bool,
}

enum Signal {
    Condition(Condvar),
    /// For a receiver that also waits for a socket.
    Descriptor(OwnedFd),
}

pub struct Mailbox<T> {
    queue: Mutex<Queue<T>>,
    /// Lets other threads read the length without the lock.
    length: AtomicUsize,
    signal: Signal,
}

impl<T> Mailbox<T> {
    pub fn new() -> Self {
        Self::from_signal(Signal::Condition(Condvar::new()))
    }

    /// Creates a mailbox whose receiver can pass a socket to [`Mailbox::receive`].
    pub fn new_pollable() -> io::Result<Self> {
        Ok(Self::from_signal(Signal::Descriptor(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?)))
    }

    fn from_signal(signal: Signal) -> Self {
        let queue = Mutex::new(Queue { items: Vec::new(), is_receiver_asleep: false });
        Self { queue, length: AtomicUsize::new(0), signal }
    }

    pub fn push(&self, item: T) {
        self.update(|items| items.push(item));
    }

    /// Drains `batch` into the queue.
    pub fn extend(&self, batch: &mut Vec<T>) {
        if !batch.is_empty() {
            self.update(|items| items.append(batch));
        }
    }

    pub fn get_length(&self) -> usize {
        self.length.load(Ordering::Relaxed)
    }

    fn update(&self, update: impl FnOnce(&mut Vec<T>)) {
        let mut queue = self.queue.lock();
        update(&mut queue.items);
        let must_wake = std::mem::take(&mut queue.is_receiver_asleep);
        self.length.store(queue.items.len(), Ordering::Relaxed);
        drop(queue);
        match &self.signal {
            _ if !must_wake => {}
            Signal::Condition(condition) => drop(condition.notify_one()),
            // The only failure is a full counter, and then the receiver is being woken.
            Signal::Descriptor(descriptor) => drop(rustix::io::write(descriptor, &1_u64.to_ne_bytes())),
        }
    }

    /// Waits at most `timeout` for an item or for `socket` to be readable, then swaps the queue with the empty `batch`.
    pub fn receive(&self, batch: &mut Vec<T>, timeout: Duration, socket: Option<BorrowedFd>) {
        let mut queue = self.queue.lock();
        if queue.items.is_empty() && !timeout.is_zero() {
            queue.is_receiver_asleep = true;
            match &self.signal {
                Signal::Condition(condition) => drop(condition.wait_for(&mut queue, timeout)),
                Signal::Descriptor(descriptor) => {
                    parking_lot::MutexGuard::unlocked(&mut queue, || poll_readable(descriptor, socket, timeout));
                }
            }
            queue.is_receiver_asleep = false;
        }
        self.length.store(0, Ordering::Relaxed);
        std::mem::swap(&mut queue.items, batch);
    }
}

fn poll_readable(descriptor: &OwnedFd, socket: Option<BorrowedFd>, timeout: Duration) {
    let socket = socket.unwrap_or(descriptor.as_fd());
    let mut descriptors = [PollFd::new(descriptor, PollFlags::IN), PollFd::new(&socket, PollFlags::IN)];
    // An interrupted poll is an early timeout.
    if poll(&mut descriptors, Timespec::try_from(timeout).ok().as_ref()).is_ok() && !descriptors[0].revents().is_empty()
    {
        let _ = rustix::io::read(descriptor, &mut [0; 8]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receiver_gets_every_item_in_order() {
        for mailbox in [Mailbox::new(), Mailbox::new_pollable().unwrap()] {
            let mut received = Vec::new();
            std::thread::scope(|scope| {
                scope.spawn(|| (0..10_000).for_each(|item| mailbox.push(item)));
                let mut batch = Vec::new();
                while received.len() < 10_000 {
                    mailbox.receive(&mut batch, Duration::from_secs(3600), None);
                    received.append(&mut batch);
                }
            });
            assert_eq!(received, (0..10_000).collect::<Vec<_>>());
        }
    }
}
