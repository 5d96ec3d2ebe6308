//! The console in a real browser, on the cluster of `seamline demo --keep`. Run it with `scripts/test-browser`.
//!
//! Chromium is driven over its DevTools pipe: JSON messages on descriptors 3 and 4, each ended by a NUL.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod figures;

use std::fs::{self, DirEntry};
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);
const DESKTOP: (u32, u32) = (1400, 1000);
const PHONE: (u32, u32) = (360, 780);
/// If this ever became markup, it would throw.
const HOSTILE: &str = "<img src=x onerror=boom()>";

/// A process that is asked to stop when this is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        kill(Pid::from_raw(self.0.id().cast_signed()), Signal::SIGTERM).ok();
        self.0.wait().ok();
    }
}

/// A process that hangs until this is dropped.
struct Hung(Pid);

impl Hung {
    fn new(process: Pid) -> Self {
        kill(process, Signal::SIGSTOP).unwrap();
        Self(process)
    }
}

impl Drop for Hung {
    fn drop(&mut self) {
        kill(self.0, Signal::SIGCONT).ok();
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
        let script = "exec chromium --headless --hide-scrollbars --remote-debugging-pipe \
                      $([ $(id -u) != 0 ] || echo --no-sandbox) \
                      --disable-gpu --disable-quic --no-first-run --disable-background-networking \
                      --disable-component-update --disable-sync \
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
        browser.resize(DESKTOP);
        browser
    }

    fn resize(&mut self, (width, height): (u32, u32)) {
        let screen = json!({ "width": width, "height": height, "deviceScaleFactor": 1.5, "mobile": false });
        self.call("Emulation.setDeviceMetricsOverride", screen);
    }

    /// Fails if the page, or any card on it, would have to be scrolled sideways on a phone.
    fn check_on_a_phone(&mut self, name: &str) {
        self.until("!/Asking…/.test(document.body.innerText)");
        self.photograph(name);
        self.resize(PHONE);
        let too_wide = "[...document.querySelectorAll('html, nav, .card')].filter(it => it.scrollWidth > it.clientWidth)";
        assert_eq!(self.run(&format!("{too_wide}.map(it => it.innerText).join()")), "", "on {name}");
        self.photograph(&format!("{name}-phone"));
        self.resize(DESKTOP);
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

    fn log_in(&mut self, demo: &Demo) {
        self.call("Page.navigate", json!({ "url": demo.address }));
        self.type_into("#password", &demo.password);
        self.click("button");
        self.until_text(r"Servers serving\s+3\s*of 3");
        self.until("!/Asking…/.test(document.body.innerText)");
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
        fs::write(format!("{directory}/{name}.png"), bytes).unwrap();
    }
}

struct Demo {
    _process: Running,
    console_server: u16,
    address: String,
    password: String,
    directory: String,
}

fn start_demo() -> Demo {
    let mut command = Command::new(env!("CARGO_BIN_EXE_seamline"));
    let mut demo =
        Running(command.args(["demo", "--fast", "--keep"]).stdout(Stdio::piped()).spawn().unwrap());
    let lines = BufReader::new(demo.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    let said: String = lines.take_while(|line| !line.starts_with("Ctrl-C")).map(|line| line + "\n").collect();
    let word_after = |text| said.split_once(text).unwrap().1.split_whitespace().next().unwrap().to_owned();
    let [address, password, directory] = ["console at ", "password is ", "--cluster "].map(word_after);
    let console_server = word_after("\n\n  server ").parse().unwrap();
    Demo { _process: demo, console_server, address, password, directory }
}

impl Demo {
    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_seamline"));
        command.args(arguments).current_dir(&self.directory);
        command
    }

    fn output(&self, arguments: &[&str]) -> String {
        let output = self.command(arguments).args(["--cluster", "."]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    /// Enrols a device, and returns it with a way to ask it things.
    fn device(&self, name: &str, directory: &str) -> (Running, impl FnMut(Value) -> Value + use<>) {
        self.device_as("member", name, directory)
    }

    fn device_as(
        &self,
        role: &str,
        name: &str,
        directory: &str,
    ) -> (Running, impl FnMut(Value) -> Value + use<>) {
        self.device_at("leeds", role, name, directory)
    }

    fn device_at(
        &self,
        home: &str,
        role: &str,
        name: &str,
        directory: &str,
    ) -> (Running, impl FnMut(Value) -> Value + use<>) {
        let token = self.output(&["token", "--home", home, "--role", role, "--name", name]);
        let mut command = self.command(&["device", "--json", "--data", directory, "--token", &token]);
        let mut device = Running(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        let mut requests = device.0.stdin.take().unwrap();
        let mut lines = BufReader::new(device.0.stdout.take().unwrap()).lines().map(Result::unwrap);
        let enrolled_at = Instant::now();
        let ask = move |mut request: Value| loop {
            request["id"] = 1.into();
            writeln!(requests, "{request}").unwrap();
            let mut said = lines.by_ref().map(|line| serde_json::from_str::<Value>(&line).unwrap());
            let mut answer = said.find(|line| line["id"] == 1).unwrap();
            if answer["error"]["code"] != "unavailable" || enrolled_at.elapsed() > PATIENCE {
                assert!(answer["error"].is_null(), "{answer}");
                return answer["ok"].take();
            }
        };
        (device, ask)
    }

    /// A till that is revoked while it is offline, sells, and comes back. It runs until the result is dropped.
    fn steal_a_till(&self) -> impl Sized + use<> {
        let (till, mut ask) = self.device(HOSTILE, "stolen");
        ask(json!({ "op": "set_offline", "offline": true }));
        self.output(&["cluster", "revoke", HOSTILE]);
        let beer = json!({ "item": HOSTILE, "count": 3, "price": 650, "unlimited": true });
        ask(
            json!({ "op": "sell", "sale": "leeds/saturday/bar/1", "lines": [beer], "cashier": HOSTILE, "tender": "cash" }),
        );
        ask(json!({ "op": "set_offline", "offline": false }));
        (till, ask)
    }

    /// Kills a server other than the one that serves the console.
    fn kill_a_server(&self) {
        kill(self.server(self.console_server % 3 + 1), Signal::SIGKILL).unwrap();
    }

    fn server(&self, id: u16) -> Pid {
        let identity = format!("{}/server-{id}.pem", self.directory);
        let is_it = |process: &DirEntry| {
            fs::read_to_string(process.path().join("cmdline")).is_ok_and(|line| line.contains(&identity))
        };
        let server = fs::read_dir("/proc").unwrap().flatten().find(is_it).unwrap().file_name();
        Pid::from_raw(server.to_str().unwrap().parse().unwrap())
    }
}

#[test]
fn an_operator_logs_in_and_watches_the_demo_trade() {
    let (demo, mut browser) = (start_demo(), Browser::open());
    browser.call("Page.navigate", json!({ "url": demo.address }));
    browser.type_into("#password", "guess");
    browser.click("button");
    browser.until_text("not this cluster’s password");
    browser.photograph("login");
    browser.type_into("#password", &demo.password);
    browser.click("button");

    browser.until_text(r"Servers serving\s+3\s*of 3[^]*led by \d");
    browser.until_text(r"Second scan\s+leeds.friday.main.dev~\w+\s+2 scans, 1 admission. \S+ \w+: admitted by \S+ at [\d:]+ UTC");
    browser.until("document.querySelector('canvas.seats')");
    // With no reload, seats are sold, and the failing Wi-Fi strands some.
    browser.until_text(r"stranded\s*[1-9]\d*\s*sold\s*[1-9]\d\d");
    browser.until_text(r"camping\s+\d+\s+\d+\s+[1-9]");
    browser.until_text(r"Sales\s*last 15 minutes\s+[1-9][^]*Takings\s*last 15 minutes\s+[1-9][\d,]*\.\d\d");
    browser.until_text(r"Tap to gate\s*last 15 minutes\s+[\d.]+ m?s\s+p99 at the worst site, leeds");
    browser.check_on_a_phone("overview");

    browser.click("nav [href='#trade']");
    browser.click(".switch [href$='span=day']");
    browser.until_text(r"last 24 hours[^]*Till\s[^]*ada[^]*card[^]*saturday[^]*How these are measured");
    browser.until("['.bars.sales', '.bars.takings', '.line.p99'].every(it => document.querySelector(it)?.getAttribute('d'))");
    browser.check_on_a_phone("sales");
    browser.click("td [href^='#device?']");
    browser.until_text(r"Last contact[^]*Latest payments[^]*leeds.saturday[^]*Stock that it holds");
    browser.check_on_a_phone("device");

    browser.click("nav [href='#stock']");
    browser.click("[href$='item=big-top']");
    browser.until_text(r"960 seats[^]*Holder");
    browser.check_on_a_phone("stock");
    browser.type_into("[name=search]", "t-sh");
    browser.until(
        "document.querySelectorAll('tbody tr').length == 1 && /t-shirt/.test(document.body.innerText)",
    );

    browser.click("nav [href='#devices']");
    browser.until_text("1 to 8 of 8");
    browser.check_on_a_phone("devices");
    browser.type_into("[name=search]", "office");
    browser.until_text(r"office\s+\w+\s+leeds\s+operator[^]*1 to 1 of 1");
    browser.click("nav [href='#pending']");
    browser.until_text("None has been found");
    browser.click("nav [href='#alarms']");
    browser.until_text(r"Second scan[^]*Searched");

    let _till = demo.steal_a_till();
    demo.kill_a_server();
    browser.until_text(r"Dead server\s+server \d[^]*Quarantined upload\s+<img");
    browser.check_on_a_phone("alarms");
    browser.click(".alarms [href^='#device?']");
    browser.until_text(
        r"revoked[^]*In quarantine[^]*Sale\s+3 × <img[^]*by <img src=x onerror=boom\(\)>, cash[^]*19\.50",
    );
    assert_eq!(browser.run("document.images.length"), 0);
    browser.check_on_a_phone("quarantine");

    browser.click("header button");
    browser.until("document.querySelector('#password')");
}

#[test]
fn the_console_says_that_its_figures_are_old_while_its_server_hangs() {
    let (demo, mut browser) = (start_demo(), Browser::open());
    browser.log_in(&demo);
    let hung = Hung::new(demo.server(demo.console_server));
    browser.until_text(r"Servers serving\s+Not updated for \d+ s");
    browser.check_on_a_phone("hung");

    // The overview stays on show while the next page is awaited, and must go on ageing.
    browser.click("nav [href='#devices']");
    browser.until_text(r"Servers serving\s+Not updated for 2\d s");
    drop(hung);
    browser.until_text("1 to 8 of 8");
    browser.until("!document.querySelector('.failure')");
}

#[test]
fn an_alarm_stops_asking_for_a_sale_once_that_is_in_quarantine() {
    let (demo, mut browser) = (start_demo(), Browser::open());
    let (_till, mut till) = demo.device("stray", "stray");
    let (_gate, mut gate) = demo.device("door", "door");
    gate(json!({ "op": "watch_gate", "day": "monday", "events": false }));
    till(json!({ "op": "set_offline", "offline": true }));
    let pass = json!({ "item": "guest-pass", "price": 0, "unlimited": true, "admits": true });
    let sale = till(json!({ "op": "sell", "sale": "leeds/monday/door/1", "lines": [pass], "codes": true }));
    let scan = gate(json!({ "op": "scan", "code": sale["codes"][0]["code"], "day": "monday" }));
    assert_eq!(scan["verdict"], "admitted");

    browser.log_in(&demo);
    browser.click("nav [href='#alarms']");
    browser.until_text(r"Ticket without sale\s+stray[^]*Get it to sync");
    demo.output(&["cluster", "revoke", "stray"]);
    till(json!({ "op": "set_offline", "offline": false }));
    browser.until_text(r"Ticket without sale\s+stray[^]*uploaded into quarantine");
    assert_eq!(browser.run("/no server has|Get it to sync/.test(document.body.innerText)"), false);
    browser.check_on_a_phone("quarantined-sale");
}

#[test]
fn a_login_leads_to_the_page_asked_for_and_a_search_finds_another_scopes_item_with_its_listing() {
    let (demo, mut browser) = (start_demo(), Browser::open());
    let (_office, mut office) = demo.device_as("operator", "buyer", "buyer");
    office(
        json!({ "op": "create_items", "scope": "tour", "items": [{ "item": "tour-hoodie", "count": 9 }] }),
    );
    office(json!({
        "op": "set_item", "scope": "tour", "item": "tour-hoodie", "title": HOSTILE, "price": 3800, "closed": true,
    }));
    browser.call("Page.navigate", json!({ "url": format!("{}#stock?scope=leeds", demo.address) }));
    browser.type_into("#password", "guess");
    browser.click("button");
    browser.until_text("not this cluster’s password");
    browser.type_into("#password", &demo.password);
    browser.click("button");
    browser.until_text("Choose an item");

    browser.type_into("[name=search]", "Hoodie ");
    browser.until_text(r"No item matches[^]*tour\s+tour-hoodie");
    browser.check_on_a_phone("elsewhere");
    browser.click(".elsewhere [href$='item=tour-hoodie']");
    browser.until_text(r"9 units\s+<img src=x onerror=boom\(\)> · 38\.00\s+closed");
    browser.check_on_a_phone("listing");
}

#[test]
fn withdrawn_seats_and_archived_money_are_told_apart_and_no_users_text_moves_a_figure() {
    let (demo, mut browser) = (start_demo(), Browser::open());
    let (_office, mut office) = demo.device_as("operator", "buyer", "buyer");
    let (arabic, reversing) = ("حفلة المساء", "\u{2069}\u{202e}cash");
    let seats = [["1A", "1B", "1C", "1D", "1E", "1F"]];
    office(json!({ "op": "create_items", "scope": "leeds", "items": [{ "item": "box", "seats": seats }] }));
    office(json!({ "op": "withdraw", "scope": "leeds", "item": "box", "seats": ["1E", "1F"] }));
    office(json!({ "op": "set_item", "scope": "leeds", "item": "box", "title": arabic, "price": 1950 }));
    let line = json!({ "item": "box", "seats": ["1A"] });
    office(json!({ "op": "sell", "sale": "leeds/eve/door/1", "lines": [line], "wait_ms": 60_000 }));
    office(json!({ "op": "sync", "every_host": true }));
    demo.output(&["archive", "eve.archive", "--site", "leeds", "--day", "eve", "--past", "eve"]);
    browser.log_in(&demo);

    // Whether a figure's first digit is left of its last, and right of all that comes before it on its line.
    browser.run(
        "var isInOrder = (selector, figure) => {
           const walker = document.createTreeWalker(document.querySelector(selector), NodeFilter.SHOW_TEXT), lefts = [];
           let text = '';
           while (walker.nextNode()) for (let at = 0; at < walker.currentNode.length; at++) {
             const range = new Range();
             range.setStart(walker.currentNode, at), range.setEnd(walker.currentNode, at + 1);
             lefts.push(range.getBoundingClientRect().left), text += walker.currentNode.data[at];
           }
           const at = text.indexOf(figure);
           return at > 0 && lefts[at] < lefts[at + figure.length - 1] && lefts.slice(0, at).every(it => it < lefts[at]);
         }",
    );
    browser.run("location.hash = 'stock?scope=leeds&item=box'");
    browser.until_text(r"sold\s*1\s*withdrawn\s*2");
    browser.check_on_a_phone("withdrawn");
    assert_eq!(browser.run("isInOrder('.foremost .faint', '19.50')"), true);
    office(json!({ "op": "set_item", "scope": "leeds", "item": "box", "title": reversing }));
    browser.until("/cash/.test(document.querySelector('.foremost').innerText)");
    assert_eq!(browser.run("isInOrder('.foremost .faint', '19.50')"), true);

    browser.run("location.hash = 'trade?span=day'");
    browser.until_text(r"Takings\s*last 24 hours\s+[\d,.]+\s+without what is archived");
    browser.until_text(r"1 sale and 19\.50 of the day eve");
    browser.check_on_a_phone("archived");
}

/// The next letter is typed just as the answer for the last has come, so before the page hears that its address has changed.
#[test]
fn a_search_box_loses_no_keystroke() {
    let (demo, mut browser) = (start_demo(), Browser::open());
    browser.log_in(&demo);
    browser.click("nav [href='#devices']");
    browser.until_text("1 to 8 of 8");
    browser.run(
        "var read = Response.prototype.json, undone = false;
         var box = () => document.querySelector('[name=search]');
         Response.prototype.json = async function () {
           const answer = await read.call(this);
           if (this.url.includes('api/cluster') && box().value == 'o') {
             new MutationObserver(() => undone ||= box().value == 'o').observe(document.querySelector('main'), { childList: true });
             document.execCommand('insertText', false, 'ff');
           }
           return answer;
         }",
    );
    browser.type_into("[name=search]", "o");
    browser.until_text("1 to 1 of 1");
    assert_eq!(browser.run("undone"), false);
}

#[test]
fn a_composed_letter_reaches_a_search_whole_and_a_discarded_device_is_not_advised_to_be_reinstated() {
    let (demo, mut browser) = (start_demo(), Browser::open());
    let (till, mut ask) = demo.device("café", "cafe");
    ask(json!({ "op": "sync" }));
    drop((till, ask));
    browser.log_in(&demo);
    browser.click("nav [href='#devices']");
    browser.type_into("[name=search]", "leeds/caf");
    browser.until_text("1 to 1 of 1");
    browser.call("Input.imeSetComposition", json!({ "text": "´", "selectionStart": 1, "selectionEnd": 1 }));
    std::thread::sleep(Duration::from_secs(1));
    browser.call("Input.insertText", json!({ "text": "é " }));
    browser.until("decodeURIComponent(location.hash).endsWith('leeds/café+')");
    browser.until_text("1 to 1 of 1");

    demo.output(&["cluster", "revoke", "café"]);
    demo.output(&["cluster", "discard", "café"]);
    browser.click("td [href^='#device?']");
    browser.until_text("It was discarded");
    assert_eq!(browser.run("/reinstate/.test(document.body.innerText)"), false);
}
