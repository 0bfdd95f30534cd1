//! What an operator changes in a running process: the emergency stop and the fee payers.

use quorate_wire::StopFlag;

use super::Process;
use super::driver::Output;
use crate::environment::Environment;
use crate::history::StopEvent;
use crate::transaction::FEE_PAYERS;

impl Process {
    pub fn is_stopped(&self) -> bool {
        self.node.get_driver().is_stopped()
    }

    pub(super) fn set_stopped(&self, environment: &mut Environment, is_stopped: bool) {
        // A recovering executor rejects a resume, and the operator repeats it in `await_quiescence`.
        if !is_stopped && self.is_active() {
            environment.history.stop_events.push((environment.now_us, self.index, StopEvent::Resumed));
        }
        self.spawn(async move |node| {
            if node.set_stopped(is_stopped).await.is_ok() && is_stopped && node.get_driver().is_stopped() {
                node.get_driver().push_output(Output::StopConfirmed);
            }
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
