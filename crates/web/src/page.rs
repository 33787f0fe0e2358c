//! Puts a page together as one file, from the sources under `pages/`.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Map, json};

macro_rules! modules {
    ($($name:literal),*) => {
        &[$(($name, include_str!(concat!("../pages/js/", $name, ".js")))),*]
    };
}

const MODULES: &[(&str, &str)] = modules![
    "advice",
    "camera",
    "dispatch",
    "dom",
    "events",
    "facts",
    "legend",
    "map",
    "network",
    "paint",
    "panels",
    "plot",
    "report",
    "scene",
    "symbols",
    "timelines"
];
/// Those that only a page with a server needs, which a report does without.
const LIVE_MODULES: &[(&str, &str)] = modules![
    "api",
    "effects",
    "feed",
    "inspector",
    "live",
    "login",
    "offers",
    "orders",
    "reach",
    "receipts",
    "work"
];
const STYLE: &str = include_str!("../pages/style.css");

/// A page loads nothing from anywhere else, and talks only to the server that it came from.
const POLICY: &str =
    "default-src 'none'; style-src 'unsafe-inline'; img-src data:; connect-src 'self'; form-action 'none'";

pub fn live() -> String {
    let nonce = format!("{:032x}", rand::random::<u128>());
    assemble("live", LIVE_MODULES, include_str!("../pages/live.html"), "", &nonce)
}

pub fn report(run_json: &str) -> String {
    // JSON has `<` only inside strings, where this escape means the same and can't end the element.
    let data =
        format!(r#"<script id="run" type="application/json">{}</script>"#, run_json.replace('<', "\\u003c"));
    // The same run makes the same file, and no id in it can hold the hash of them all.
    assemble(
        "report",
        &[],
        include_str!("../pages/report.html"),
        &data,
        &blake3::hash(data.as_bytes()).to_hex(),
    )
}

/// An import map of `data:` addresses lets real modules load from a single file, with no bundler.
/// They inherit the nonce of the script that imports them, and no other script runs.
fn assemble(main: &str, more: &[(&str, &str)], body: &str, data: &str, nonce: &str) -> String {
    let import = |(name, source): &(&str, &str)| {
        let address = format!("data:text/javascript;base64,{}", BASE64_STANDARD.encode(source));
        (format!("larkspur/{name}.js"), address.into())
    };
    let imports = json!({ "imports": MODULES.iter().chain(more).map(import).collect::<Map<_, _>>() });
    format!(
        r#"<!doctype html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="{POLICY}; script-src 'nonce-{nonce}'">
<title>Larkspur</title>
<link rel="icon" href="data:,">
<style>{STYLE}</style>
<script type="importmap" nonce="{nonce}">{imports}</script>
<script type="module" nonce="{nonce}">import "larkspur/{main}.js";</script>
{data}
</head>
{body}</html>
"#
    )
}
