//! The output and the exit code that `submit` and `settle` share.

use std::process::ExitCode;

use quorate_api::list_names;
use quorate_client::{Client, ClientError, FinalAnswer, IntentStatus, format_signature};

use super::client_arguments::ClientArguments;

const REFUSED_EXIT_CODE: u8 = 3;
const PENDING_EXIT_CODE: u8 = 4;
const CONFLICT_EXIT_CODE: u8 = 5;
const FAILED_EXIT_CODE: u8 = 6;

pub fn print_answer(
    arguments: &ClientArguments,
    client: &Client,
    intent_id: &str,
    result: Result<FinalAnswer, ClientError>,
) -> anyhow::Result<ExitCode> {
    let status = match result {
        Ok(answer) => answer.status,
        Err(ClientError::InDoubt { reason }) => IntentStatus::Pending { reason: reason.into() },
        Err(error) => return Err(error.into()),
    };
    let names = &client.list_owner_names(intent_id);
    arguments.print_effect(&describe_status(&status, names), &status.to_json(intent_id, names));
    Ok(choose_exit_code(&status).into())
}

fn choose_exit_code(status: &IntentStatus) -> u8 {
    match status {
        IntentStatus::Submitted { is_conflict: Some(true), .. } => CONFLICT_EXIT_CODE,
        IntentStatus::Submitted { execution_error: Some(_), .. } => FAILED_EXIT_CODE,
        IntentStatus::Certified { simulation: Some(simulation), .. } if simulation.execution_error.is_some() => {
            FAILED_EXIT_CODE
        }
        IntentStatus::Submitted { .. } | IntentStatus::Certified { .. } => 0,
        IntentStatus::Refused { .. } => REFUSED_EXIT_CODE,
        IntentStatus::Pending { .. } => PENDING_EXIT_CODE,
    }
}

fn describe_status(status: &IntentStatus, executor_names: &[String]) -> String {
    match status {
        IntentStatus::Submitted { signature, slot, voters, is_conflict, execution_error, .. } => {
            let summary = match execution_error {
                Some(error) => format!("landed in slot {slot} and FAILED: {error}"),
                None => format!("submitted in slot {slot}"),
            };
            let conflict = match is_conflict {
                Some(true) => "\nconflict: another action ran under this id",
                Some(false) => "",
                None => "\nconflict: unknown; read the transaction to know which action ran",
            };
            let (signature, voters) = (format_signature(signature), list_names(*voters, executor_names).join(", "));
            format!("{summary}\nsignature: {signature}\nvoters: {voters}{conflict}")
        }
        IntentStatus::Certified { pinned_slot, voters, simulation } => {
            let simulation = simulation.as_ref().map_or_else(String::new, |simulation| {
                let result = simulation.execution_error.as_deref().unwrap_or("success");
                let logs: String = simulation.logs.iter().map(|line| format!("\n  {}", line.escape_debug())).collect();
                format!("\nsimulation: {result}, {} compute units{logs}", simulation.compute_units)
            });
            let voters = list_names(*voters, executor_names).join(", ");
            format!("certified at pinned slot {pinned_slot}, and not sent\nvoters: {voters}{simulation}")
        }
        IntentStatus::Refused { reason, detail: Some(detail) } => format!("refused: {reason}: {detail}"),
        IntentStatus::Refused { reason, detail: None } => format!("refused: {reason}"),
        IntentStatus::Pending { reason } => {
            format!("pending: {reason}\nThe intent may have landed. Run `quorate settle` with the same id.")
        }
    }
}
