//! Headless Chromium, driven over WebDriver.

use std::process::{Child, Command, Stdio};

use rebundle_client::http_client;
use rebundle_node::ports::Port;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::{Signal, eventually, processes};

pub struct Browser {
    driver: Child,
    url: String,
    runtime: Runtime,
    _port: Port,
    _profile: TempDir,
}

impl Browser {
    pub fn start() -> Self {
        let (port, profile) = (Port::reserve(None).unwrap(), TempDir::new().unwrap());
        let mut command = Command::new("chromedriver");
        command.arg(format!("--port={}", port.address.port())).stdout(Stdio::null());
        rebundle_node::die_with_parent(&mut command);
        let mut arguments = vec![format!("--user-data-dir={}", profile.path().display())];
        let quiet = "--headless --disable-gpu --disable-quic --no-first-run --disable-sync \
                     --disable-background-networking --disable-component-update \
                     --window-size=1280,900";
        arguments.extend(quiet.split_whitespace().map(String::from));
        if rustix::process::geteuid().is_root() {
            arguments.push("--no-sandbox".into());
        }
        let mut browser = Self {
            driver: command.spawn().expect("chromedriver is on the PATH"),
            url: port.url(),
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap(),
            _port: port,
            _profile: profile,
        };
        let wanted = json!({ "alwaysMatch": { "goog:chromeOptions": { "args": arguments } } });
        let session = browser.insist("session", json!({ "capabilities": wanted }));
        browser.url += &format!("/session/{}", session["sessionId"].as_str().unwrap());
        browser
    }

    pub fn open(&self, url: &str) {
        self.insist("url", json!({ "url": url }));
    }

    /// The value of a JavaScript expression in the page.
    pub fn evaluate(&self, expression: &str) -> Value {
        self.insist("execute/sync", json!({ "script": format!("return {expression}"), "args": [] }))
    }

    /// Waits until a JavaScript expression is true in the page.
    #[track_caller]
    pub fn until(&self, condition: &str) {
        eventually(condition, || {
            let holds = self.evaluate(condition) == true;
            if holds { Ok(()) } else { Err(self.evaluate("document.body.innerText")) }
        });
    }

    #[track_caller]
    pub fn until_it_shows(&self, text: &str) {
        eventually(&format!("the page shows {text:?}"), || {
            let shown = self.evaluate("document.body.innerText");
            if shown.as_str().unwrap().contains(text) { Ok(()) } else { Err(shown) }
        });
    }

    pub fn click(&self, selector: &str) {
        self.on_element(selector, "click", json!({}));
    }

    /// Clicks this many pixels from an element's top left corner.
    pub fn click_at(&self, selector: &str, x: i64, y: i64) {
        self.drag("mouse", selector, (x, y), 0);
    }

    /// Puts a finger down this many pixels from an element's top left corner, and slides it `up`.
    pub fn touch(&self, selector: &str, at: (i64, i64), up: i64) {
        self.drag("touch", selector, at, up);
    }

    fn drag(&self, pointer: &str, selector: &str, (x, y): (i64, i64), up: i64) {
        let element = format!("document.querySelector({selector:?})");
        self.evaluate(&format!("{element}.scrollIntoView({{ block: 'center' }})"));
        let area = self.evaluate(&format!("{element}.getBoundingClientRect()"));
        let at = |side: &str, offset| area[side].as_f64().unwrap() as i64 + offset;
        let to = |y| json!({ "type": "pointerMove", "x": at("left", x), "y": at("top", y) });
        let button = |action| json!({ "type": action, "button": 0 });
        let steps = [to(y), button("pointerDown"), to(y - up), button("pointerUp")];
        let kind = json!({ "pointerType": pointer });
        let input =
            json!({ "type": "pointer", "id": pointer, "parameters": kind, "actions": steps });
        self.insist("actions", json!({ "actions": [input] }));
    }

    /// Presses each of these keys, wherever the focus is.
    pub fn press(&self, keys: &str) {
        let stroke = |key| ["keyDown", "keyUp"].map(|step| json!({ "type": step, "value": key }));
        let steps: Vec<_> = keys.chars().flat_map(stroke).collect();
        let input = json!({ "type": "key", "id": "keyboard", "actions": steps });
        self.insist("actions", json!({ "actions": [input] }));
    }

    /// Gives the page a touch screen of 390 by 844 pixels.
    pub fn act_as_a_phone(&self) {
        let screen = json!({ "width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": true });
        let command = json!({ "cmd": "Emulation.setDeviceMetricsOverride", "params": screen });
        self.insist("goog/cdp/execute", command);
    }

    /// For a test's own HTTPS server, whose certificate no authority has signed.
    pub fn accept_any_certificate(&self) {
        let ignore = json!({ "ignore": true });
        let command = json!({ "cmd": "Security.setIgnoreCertificateErrors", "params": ignore });
        self.insist("goog/cdp/execute", command);
    }

    pub fn reload(&self) {
        self.insist("refresh", json!({}));
    }

    pub fn type_into(&self, selector: &str, text: &str) {
        self.on_element(selector, "value", json!({ "text": text }));
    }

    pub fn accept_dialog(&self) {
        self.insist("alert/accept", json!({}));
    }

    /// Finds the element anew for each try, since the page may have just replaced it.
    fn on_element(&self, selector: &str, action: &str, body: Value) {
        eventually(&format!("{selector} takes a {action}"), || {
            let found =
                self.post("element", &json!({ "using": "css selector", "value": selector }))?;
            let id = found.as_object().and_then(|found| found.values().next()?.as_str()).unwrap();
            self.post(&format!("element/{id}/{action}"), &body)
        });
    }

    fn insist(&self, path: &str, body: Value) -> Value {
        eventually(&format!("the browser answers `{path}`"), || self.post(path, &body))
    }

    fn post(&self, path: &str, body: &Value) -> Result<Value, String> {
        let request = http_client(&self.url, None).unwrap().post(format!("{}/{path}", self.url));
        let answer = async { request.json(body).send().await?.json::<Value>().await };
        let value =
            self.runtime.block_on(answer).map_err(|error| error.to_string())?["value"].take();
        if value.get("error").is_some() { Err(value["message"].to_string()) } else { Ok(value) }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        for pid in processes::family(self.driver.id()) {
            processes::signal(pid, Signal::KILL);
        }
        let _ = self.driver.wait();
    }
}
