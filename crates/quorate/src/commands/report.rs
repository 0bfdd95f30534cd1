//! `quorate report`: sums the outcomes of a period.

use std::process::ExitCode;

use super::client_arguments::ClientArguments;
use super::outcomes::{PeriodArguments, report_gaps};
use crate::reports::{GroupKey, OutcomeSummary};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    period: PeriodArguments,
    /// The field whose values are the report's groups.
    #[arg(long, value_enum, value_name = "KEY", default_value = "token")]
    by: GroupKey,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { client, period, by }: Arguments) -> anyhow::Result<ExitCode> {
    let (mut source, mut summary) = (period.select_source(&client, None).await?, OutcomeSummary::new(by));
    source
        .read_period(&mut |row| {
            summary.add_row(&row);
            Ok(())
        })
        .await?;
    summary.is_complete = source.list_gaps().is_empty();
    client.print_result(&summary, &summary)?;
    Ok(report_gaps(&source, &[]))
}
