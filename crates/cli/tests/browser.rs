//! The console in a real browser, on the cluster of `seamline demo --keep`. Run it with `scripts/test-browser`.
//!
//! Chromium is driven over its DevTools pipe: JSON messages on descriptors 3 and 4, each ended by a NUL.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);

/// A process that is asked to stop when this is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        kill(Pid::from_raw(self.0.id().cast_signed()), Signal::SIGTERM).ok();
        self.0.wait().ok();
    }
}

struct Browser {
    commands: ChildStdin,
    messages: BufReader<ChildStdout>,
    session: Option<Value>,
    _process: Running,
    _profile: TempDir,
}

impl Browser {
    fn open() -> Self {
        let profile = TempDir::new().unwrap();
        let script = "exec chromium --headless --no-sandbox --hide-scrollbars --remote-debugging-pipe \
                      --user-data-dir=\"$0\" 3<&0 4>&1 >/dev/null 2>&1";
        let mut command = Command::new("sh");
        command.args(["-c", script]).arg(profile.path()).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = Running(command.spawn().unwrap());
        let (commands, messages) = (process.0.stdin.take().unwrap(), process.0.stdout.take().unwrap());
        let messages = BufReader::new(messages);
        let mut browser = Self { commands, messages, session: None, _process: process, _profile: profile };
        let target = browser.call("Target.createTarget", json!({ "url": "about:blank" }))["targetId"].take();
        let mut tab = browser.call("Target.attachToTarget", json!({ "targetId": target, "flatten": true }));
        browser.session = Some(tab["sessionId"].take());
        browser.call("Runtime.enable", json!({}));
        let screen = json!({ "width": 1400, "height": 900, "deviceScaleFactor": 1.5, "mobile": false });
        browser.call("Emulation.setDeviceMetricsOverride", screen);
        browser
    }

    /// Fails the test if any script has thrown meanwhile.
    fn call(&mut self, method: &str, parameters: Value) -> Value {
        let mut command = json!({ "id": 1, "method": method, "params": parameters });
        if let Some(session) = &self.session {
            command["sessionId"] = session.clone();
        }
        write!(self.commands, "{command}\0").unwrap();
        loop {
            let mut bytes = Vec::new();
            self.messages.read_until(0, &mut bytes).unwrap();
            let mut message: Value =
                serde_json::from_slice(bytes.strip_suffix(&[0]).expect("Chromium runs")).unwrap();
            assert_ne!(message["method"], "Runtime.exceptionThrown", "{message}");
            if message["id"] == 1 {
                return message["result"].take();
            }
        }
    }

    fn run(&mut self, script: &str) -> Value {
        self.call("Runtime.evaluate", json!({ "expression": script }))["result"]["value"].take()
    }

    fn until(&mut self, condition: &str) {
        let started = Instant::now();
        while self.run(&format!("!!({condition})")) != true {
            assert!(
                started.elapsed() < PATIENCE,
                "never {condition}:\n{}",
                self.run("document.body.innerText")
            );
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn until_text(&mut self, pattern: &str) {
        self.until(&format!("/{pattern}/.test(document.body.innerText)"));
    }

    fn click(&mut self, selector: &str) {
        self.until(&format!("(it => (it?.click(), it))(document.querySelector(`{selector}`))"));
    }

    fn type_into(&mut self, selector: &str, text: &str) {
        self.until(&format!("(it => (it?.focus(), it))(document.querySelector(`{selector}`))"));
        for letter in text.chars() {
            self.call("Input.insertText", json!({ "text": letter }));
        }
    }

    /// Saves a picture, if `SCREENSHOTS` names a directory.
    fn photograph(&mut self, name: &str) {
        let Ok(directory) = std::env::var("SCREENSHOTS") else { return };
        let picture = self.call("Page.captureScreenshot", json!({}));
        let bytes = BASE64_STANDARD.decode(picture["data"].as_str().unwrap()).unwrap();
        std::fs::write(format!("{directory}/{name}.png"), bytes).unwrap();
    }
}

/// Returns the demo, its console's address and the password.
fn start_demo() -> (Running, String, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_seamline"));
    let mut demo =
        Running(command.args(["demo", "--fast", "--keep"]).stdout(Stdio::piped()).spawn().unwrap());
    let lines = BufReader::new(demo.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    let said: String = lines.take_while(|line| !line.starts_with("Ctrl-C")).map(|line| line + "\n").collect();
    let word_after = |text| said.split_once(text).unwrap().1.split_whitespace().next().unwrap().to_owned();
    (demo, word_after("console at "), word_after("password is "))
}

#[test]
fn an_operator_logs_in_and_watches_the_demo_trade() {
    let ((_demo, address, password), mut browser) = (start_demo(), Browser::open());
    browser.call("Page.navigate", json!({ "url": address }));
    browser.type_into("#password", "guess");
    browser.click("button");
    browser.until_text("not this cluster’s password");
    browser.photograph("login");
    browser.type_into("#password", &password);
    browser.click("button");

    browser.until_text(r"Servers serving\s+3\s*of 3[^]*led by \d");
    browser.until_text(r"Second scan\s+leeds.friday.main.dev~\w+\s+2 scans, 1 admission");
    browser.until("document.querySelector('canvas.seats')");
    // With no reload, seats are sold, and the failing Wi-Fi strands some.
    browser.until_text(r"stranded\s*[1-9]\d*\s*sold\s*[1-9]\d\d");
    browser.until_text(r"camping\s+\d+\s+\d+\s+[1-9]");
    browser.photograph("overview");

    browser.click("nav [href='#stock']");
    browser.click("[href$='item=big-top']");
    browser.until_text(r"960 seats[^]*Holder");
    browser.photograph("stock");
    browser.type_into("[name=search]", "t-sh");
    browser.until(
        "document.querySelectorAll('tbody tr').length == 1 && /t-shirt/.test(document.body.innerText)",
    );

    browser.click("nav [href='#devices']");
    browser.until_text("1 to 8 of 8");
    browser.photograph("devices");
    browser.type_into("[name=search]", "office");
    browser.until_text(r"office\s+\w+\s+leeds\s+operator[^]*1 to 1 of 1");
    browser.click("nav [href='#pending']");
    browser.until_text("None has been found");
    browser.click("nav [href='#alarms']");
    browser.until_text(r"Second scan[^]*Searched");

    browser.click("header button");
    browser.until("document.querySelector('#password')");
}
