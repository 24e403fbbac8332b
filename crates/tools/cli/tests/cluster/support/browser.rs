//! Real Chromium, driven through WebDriver.

use std::path::Path;
use std::process::Command;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use super::tool::Tool;
use super::until;

pub struct Browser {
    driver: Tool,
    session: String,
}

impl Browser {
    pub async fn start() -> Self {
        let driver = Tool::start(|dir, port| {
            let mut command = Command::new("chromedriver");
            command.arg(format!("--port={port}")).env("TMPDIR", dir).env("XDG_CONFIG_HOME", dir);
            command
        });
        let mut flags = vec![
            "--headless",
            "--window-size=1360,1200",
            "--hide-scrollbars",
            "--disable-gpu",
            "--disable-dev-shm-usage",
            "--disable-quic",
            "--no-first-run",
            "--no-proxy-server",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
        ];
        // Chromium will not start as root without it.
        flags.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let wanted = json!({ "capabilities": { "alwaysMatch": {
            // The certificates of a test cluster are its own.
            "acceptInsecureCerts": true,
            "goog:chromeOptions": { "args": flags },
            "goog:loggingPrefs": { "browser": "ALL" },
        } } });
        let driver = driver.await;
        let made = driver.http.send("POST", "/session", Some(&wanted)).await.unwrap().json(200);
        Self { driver, session: made["value"]["sessionId"].as_str().unwrap().into() }
    }

    pub async fn visit(&self, url: &str) {
        self.command("url", json!({ "url": url })).await;
    }

    /// Runs the body of a function in the page.
    pub async fn run(&self, script: &str, arguments: Value) -> Value {
        self.command("execute/sync", json!({ "script": script, "args": arguments })).await
    }

    /// What a person would see of the elements that match.
    pub async fn text(&self, selector: &str) -> String {
        let script = "return [...document.querySelectorAll(arguments[0])]
            .filter((it) => it.checkVisibility()).map((it) => it.innerText).join('\\n')";
        self.run(script, json!([selector])).await.as_str().unwrap().into()
    }

    pub async fn count(&self, selector: &str) -> u64 {
        let script = "return document.querySelectorAll(arguments[0]).length";
        self.run(script, json!([selector])).await.as_u64().unwrap()
    }

    pub async fn wait_for(&self, selector: &str, phrase: &str) {
        let what = format!("{selector} says `{phrase}`");
        until(&what, async || self.text(selector).await.contains(phrase)).await;
    }

    pub async fn click(&self, selector: &str) {
        self.command(&format!("{}/click", self.find(selector).await), json!({})).await;
    }

    pub async fn type_into(&self, selector: &str, text: &str) {
        let element = self.find(selector).await;
        self.command(&format!("{element}/clear"), json!({})).await;
        self.command(&format!("{element}/value"), json!({ "text": text })).await;
    }

    pub async fn prefer(&self, colour_scheme: &str) {
        let features = json!([{ "name": "prefers-color-scheme", "value": colour_scheme }]);
        self.devtools("Emulation.setEmulatedMedia", json!({ "features": features })).await;
    }

    /// What the page has logged since the last call, such as exceptions and breaches of its policy.
    pub async fn errors(&self) -> Vec<String> {
        let log = self.command("se/log", json!({ "type": "browser" })).await;
        let errors = log.as_array().unwrap().iter().filter(|it| it["level"] == "SEVERE");
        errors.map(|it| it["message"].as_str().unwrap().into()).collect()
    }

    /// Of the whole page, if `KORE_SCREENSHOTS` names a directory for it.
    pub async fn screenshot(&self, name: &str) {
        let Some(dir) = std::env::var_os("KORE_SCREENSHOTS") else { return };
        let size = "const { offsetWidth: width, offsetHeight: height } = document.body;
            return { x: 0, y: 0, width, height, scale: 1 }";
        let whole =
            json!({ "captureBeyondViewport": true, "clip": self.run(size, json!([])).await });
        let taken = self.devtools("Page.captureScreenshot", whole).await;
        let png = BASE64_STANDARD.decode(taken["data"].as_str().unwrap()).unwrap();
        std::fs::write(Path::new(&dir).join(name).with_extension("png"), png).unwrap();
    }

    async fn find(&self, selector: &str) -> String {
        let found =
            self.command("element", json!({ "using": "css selector", "value": selector })).await;
        format!("element/{}", found.as_object().unwrap().values().next().unwrap().as_str().unwrap())
    }

    async fn devtools(&self, method: &str, parameters: Value) -> Value {
        self.command("goog/cdp/execute", json!({ "cmd": method, "params": parameters })).await
    }

    async fn command(&self, name: &str, body: Value) -> Value {
        let path = format!("/session/{}/{name}", self.session);
        self.driver.http.send("POST", &path, Some(&body)).await.unwrap().json(200)["value"].take()
    }
}
