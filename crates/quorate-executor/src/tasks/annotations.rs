//! Copies what a data directory holds beside the protocol's state: the names that outcomes refer to, and the alarms.
//! A replaced disk would otherwise lose them.

use std::io;
use std::time::Duration;

use futures::executor::block_on;
use quorate_recovery::CatchUpStream;
use quorate_storage::AlarmRecord;
use quorate_types::ExecutorIndex;
use quorate_wire::CatchUpFrame;

use super::Tasks;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Tasks {
    /// Returns once each peer has been copied while it was active.
    pub(super) fn copy_annotations(&self) {
        let mut remaining = self.node.get_cluster().peers;
        while !remaining.is_empty() {
            std::thread::sleep(RETRY_INTERVAL);
            for peer in (remaining - self.node.get_view().inactive).iter() {
                if self.node.is_ready() && self.fetch_annotations(peer).is_ok() {
                    remaining.remove(peer);
                }
            }
        }
    }

    fn fetch_annotations(&self, peer: ExecutorIndex) -> io::Result<()> {
        let (driver, mut stream) = (self.node.get_driver(), self.connect(peer)?);
        block_on(stream.send_frame(CatchUpFrame::AnnotationRequest))?;
        let CatchUpFrame::Annotations { names, alarm_values, alarm_subject } = block_on(stream.receive_frame())? else {
            return Err(io::Error::other("expected a frame with annotations"));
        };
        let [count, highest_slot, cause] = alarm_values;
        let subject =
            alarm_subject.try_into().map_err(|_| io::Error::other("expected an alarm_subject of 64 bytes"))?;
        let is_restored = self.node.has_lost_history();
        driver.alarms.adopt_record(AlarmRecord { count, highest_slot, cause, subject }, is_restored);
        Ok(driver.disk.store.merge_names(names).map(drop)?)
    }

    pub(super) fn serve_annotations(&self, stream: &mut impl CatchUpStream) -> io::Result<()> {
        let driver = self.node.get_driver();
        let AlarmRecord { count, highest_slot, cause, subject } = driver.alarms.get_record();
        block_on(stream.send_frame(CatchUpFrame::Annotations {
            names: driver.disk.store.merge_names([])?.into_iter().collect(),
            alarm_values: [count, highest_slot, cause],
            alarm_subject: subject.to_vec(),
        }))
    }
}
