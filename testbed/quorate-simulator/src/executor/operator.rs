//! What an operator changes in a running process: the emergency stop and the fee payers.

use quorate_wire::{Clock, StopFlag, StopId};

use super::Process;
use super::driver::Output;
use crate::environment::Environment;
use crate::history::StopEvent;
use crate::transaction::FEE_PAYERS;

const FINAL_STOP_POLL_INTERVAL_US: u64 = 10_000;
const FINAL_STOP_POLL_COUNT: usize = 3_000;
const RESUME_COPY_COUNT: usize = 4;
const RESUME_COPY_INTERVAL_US: u64 = 700_000;

impl Process {
    pub fn is_stopped(&self) -> bool {
        self.node.get_driver().is_stopped()
    }

    pub(super) fn set_stopped(&self, environment: &mut Environment, is_stopped: bool) {
        // A recovering executor rejects a resume, and the operator repeats it in `await_quiescence`.
        if !is_stopped && self.is_active() {
            environment.history.stop_events.push((environment.now_us, self.index, StopEvent::Resumed));
        }
        // The calls of one moment are one command.
        let (command_us, event_count) = (environment.now_us, environment.history.stop_events.len());
        self.spawn(async move |node| {
            let driver = node.get_driver();
            if !is_stopped {
                let (nonce, _) = node.read_resume_nonce().await;
                // The network delivers copies of the call later.
                let has_resumed = node.resume(Some(nonce)).await.is_ok();
                for _ in (0..RESUME_COPY_COUNT).filter(|_| has_resumed) {
                    driver.sleep(RESUME_COPY_INTERVAL_US).await;
                    _ = node.resume(Some(nonce)).await;
                }
                return;
            }
            if node.stop(Some(command_us)).await.is_ok() && driver.is_stopped() {
                driver.push_output(Output::StopConfirmation(event_count));
            }
            for _ in (0..FINAL_STOP_POLL_COUNT).take_while(|_| driver.is_stopped()) {
                if node.get_view().final_stop == Some(command_us) {
                    return driver.push_output(Output::Stop(StopEvent::Final { command_us }));
                }
                driver.sleep(FINAL_STOP_POLL_INTERVAL_US).await;
            }
        });
    }

    /// A resume that was issued after the stop call ends the stop, also if it takes effect only after the confirmation.
    pub(super) fn record_confirmation(&self, environment: &mut Environment, event_count: usize) {
        let events = &mut environment.history.stop_events;
        if events[event_count..].iter().all(|&(_, index, event)| (index, event) != (self.index, StopEvent::Resumed)) {
            events.push((environment.now_us, self.index, StopEvent::Confirmed));
        }
    }

    /// Makes one call of the command `id`. The simulated commands' ids are the times at which they began.
    pub(super) fn repeat_stop(&self, id: StopId) {
        self.spawn(async move |node| {
            if node.stop(Some(id)).await.is_ok_and(|is_final| is_final) {
                node.get_driver().push_output(Output::Stop(StopEvent::Final { command_us: id }));
            }
        });
    }

    pub(super) fn force_recovery(&self, id: StopId, accepts_older_document: bool) {
        self.spawn(async move |node| {
            node.force_recovery(Some(id), accepts_older_document).await.expect("the simulated stop cannot fail")
        });
    }

    /// Loads the fee payers that the conditions configure, as a reload of the configuration does.
    pub(super) fn reload_fee_payers(&mut self) {
        let count = 1 + usize::from(self.node.get_driver().get_machine().conditions.has_second_fee_payer);
        if std::mem::replace(&mut self.node.get_driver().get_machine().build_inputs.fee_payer_count, count) != count {
            self.control.set_fee_payers(&FEE_PAYERS[..count]);
        }
    }
}
