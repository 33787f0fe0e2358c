//! What `cargo package` puts in each crate that can be published.

use serde_json::{Value, json};
use std::path::Path;
use std::process::Command;

fn cargo(words: &[&str]) -> String {
    let output = Command::new(env!("CARGO")).args(words).arg("--offline").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn every_package_carries_the_workspace_s_own_license_and_readme() {
    let workspace: Value =
        serde_json::from_str(&cargo(&["metadata", "--no-deps", "--format-version", "1"])).unwrap();
    let root = Path::new(workspace["workspace_root"].as_str().unwrap());
    let mut lacking = Vec::new();
    for package in
        workspace["packages"].as_array().unwrap().iter().filter(|package| package["publish"] != json!([]))
    {
        let name = package["name"].as_str().unwrap();
        let manifest = Path::new(package["manifest_path"].as_str().unwrap());
        let listed = cargo(&["package", "--list", "--allow-dirty", "--package", name]);
        for (file, source) in
            [("LICENSE", "LICENSE"), ("README.md", package["readme"].as_str().unwrap_or("README.md"))]
        {
            let is_no_copy =
                manifest.with_file_name(source).canonicalize().ok() == root.join(file).canonicalize().ok();
            if !(is_no_copy && listed.lines().any(|line| line == file)) {
                lacking.push(format!("{name}: {file}"));
            }
        }
    }
    assert_eq!(lacking, [""; 0]);
}
