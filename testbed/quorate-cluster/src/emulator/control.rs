//! Control of an emulator process: one JSON value per line on its standard input and output.
//!
//! The first line is the [`Plan`]. Both ends are the same binary, so the format has no version.

use std::collections::BTreeMap;
use std::io::{BufRead, Write};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::emulator::{Conditions, Emulator, Lateness, PathCounters, Plan, TrafficClass};

#[derive(Serialize, Deserialize)]
enum Request {
    SetConditions(Vec<Conditions>),
    GetCounters,
    TakeLateness,
    FlushDrops,
}

fn write_line(output: &mut impl Write, value: &impl Serialize) -> Result<()> {
    output.write_all((serde_json::to_string(value)? + "\n").as_bytes())?;
    Ok(output.flush()?)
}

/// Runs an emulator until `input` ends.
pub fn serve_control(input: impl BufRead, mut output: impl Write) -> Result<()> {
    let mut lines = input.lines();
    let plan: Plan = serde_json::from_str(&lines.next().context("the input ended before the plan")??)?;
    let emulator = Emulator::start(&plan)?;
    write_line(&mut output, &())?;
    for line in lines {
        match serde_json::from_str(&line?)? {
            Request::SetConditions(conditions) => write_line(&mut output, &emulator.set_conditions(&conditions)?)?,
            Request::GetCounters => write_line(&mut output, &emulator.get_counters())?,
            Request::TakeLateness => write_line(&mut output, &emulator.take_lateness())?,
            Request::FlushDrops => write_line(&mut output, &emulator.flush_drops()?)?,
        }
    }
    Ok(())
}

/// The other end of [`serve_control`]. Its methods do what those of [`Emulator`] do.
pub struct ControlClient {
    requests: Box<dyn Write + Send>,
    responses: Box<dyn BufRead + Send>,
}

impl ControlClient {
    /// Sends `plan` and waits until the emulator has bound its ports.
    pub fn start(
        requests: impl Write + Send + 'static,
        responses: impl BufRead + Send + 'static,
        plan: &Plan,
    ) -> Result<Self> {
        let mut client = Self { requests: Box::new(requests), responses: Box::new(responses) };
        client.call::<()>(plan)?;
        Ok(client)
    }

    pub fn set_conditions(&mut self, conditions: Vec<Conditions>) -> Result<()> {
        self.call(&Request::SetConditions(conditions))
    }

    pub fn get_counters(&mut self) -> Result<Vec<PathCounters>> {
        self.call(&Request::GetCounters)
    }

    pub fn take_lateness(&mut self) -> Result<BTreeMap<TrafficClass, Lateness>> {
        self.call(&Request::TakeLateness)
    }

    pub fn flush_drops(&mut self) -> Result<()> {
        self.call(&Request::FlushDrops)
    }

    fn call<Response: DeserializeOwned>(&mut self, request: &impl Serialize) -> Result<Response> {
        write_line(&mut self.requests, request).context("the emulator has exited")?;
        let mut line = String::new();
        ensure!(self.responses.read_line(&mut line)? > 0, "the emulator has exited");
        Ok(serde_json::from_str(&line)?)
    }
}
