//! A `seamline device --json` process, driven as any program would drive it.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

pub struct Handheld {
    /// Every event so far, in order.
    pub events: Vec<Value>,
    requests: ChildStdin,
    lines: Lines<BufReader<ChildStdout>>,
    last_id: u64,
    pub process: Child,
}

impl Handheld {
    /// Runs a `seamline device` command, and waits until the device is ready.
    pub async fn start(command: &mut Command) -> Result<Self> {
        let mut process =
            command.arg("--json").stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let (requests, output) =
            process.stdin.take().zip(process.stdout.take()).context("it has no pipes")?;
        let mut handheld =
            Self { events: Vec::new(), requests, lines: BufReader::new(output).lines(), last_id: 0, process };
        handheld.event(|event| event["event"] == "ready").await?;
        Ok(handheld)
    }

    /// Makes a request that must not fail, and returns what is under `ok`.
    pub async fn ask(&mut self, request: Value) -> Result<Value> {
        let mut answer = self.answer(request.clone()).await?;
        ensure!(answer["error"].is_null(), "{request} failed: {}", answer["error"]);
        Ok(answer["ok"].take())
    }

    /// Makes a request, without waiting for its answer.
    pub async fn send(&mut self, mut request: Value) -> Result<()> {
        self.last_id += 1;
        if request["id"].is_null() {
            request["id"] = json!(self.last_id);
        }
        Ok(self.requests.write_all(format!("{request}\n").as_bytes()).await?)
    }

    /// Makes a request, and returns its whole answer.
    pub async fn answer(&mut self, request: Value) -> Result<Value> {
        Ok(self.answers(&[request]).await?.remove(0))
    }

    /// The same for several, which are all sent before any answer is read.
    pub async fn answers(&mut self, requests: &[Value]) -> Result<Vec<Value>> {
        let (earlier_id, mut answers) = (Some(self.last_id), Vec::new());
        for request in requests {
            self.send(request.clone()).await?;
        }
        while answers.len() < requests.len() {
            answers.extend(self.next().await?.filter(|answer| answer["id"].as_u64() > earlier_id));
        }
        answers.sort_by_key(|answer| answer["id"].as_u64());
        Ok(answers)
    }

    /// The first event that is wanted, whether it has come already or is yet to.
    pub async fn event(&mut self, is_wanted: impl Fn(&Value) -> bool) -> Result<Value> {
        loop {
            if let Some(event) = self.events.iter().find(|event| is_wanted(event)) {
                return Ok(event.clone());
            }
            self.next().await?;
        }
    }

    /// Ends the process with no warning.
    pub async fn kill(mut self) -> Result<()> {
        Ok(self.process.kill().await?)
    }

    /// Reads one line, and returns it if it is an answer.
    async fn next(&mut self) -> Result<Option<Value>> {
        let line: Value =
            serde_json::from_str(&self.lines.next_line().await?.context("the device has exited")?)?;
        if line.get("event").is_none() {
            return Ok(Some(line));
        }
        self.events.push(line);
        Ok(None)
    }
}
