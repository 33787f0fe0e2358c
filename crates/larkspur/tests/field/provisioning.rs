//! What `provision` asks of the disk, as the kernel sees it.

use crate::rack::Rack;
use std::fs;
use std::process::Command;

/// Provisions the rack's grid into another fleet. Returns whether that succeeded, and its calls.
fn provision_under_strace(rack: &Rack, options: &[&str]) -> (bool, Vec<String>) {
    let mut strace = Command::new("strace");
    strace.args(["-f", "-y", "-o", "calls", "-e", "trace=fsync,/rename"]).args(options);
    strace
        .arg(env!("CARGO_BIN_EXE_larkspur"))
        .args("provision grid.json addresses.csv --out other --accept unstated-flag-ms".split(' '));
    let output = strace.env("RAYON_NUM_THREADS", "1").current_dir(rack.directory.path()).output().unwrap();
    let calls = fs::read_to_string(rack.directory.path().join("calls")).unwrap();
    (output.status.success(), calls.lines().map(String::from).collect())
}

#[test]
#[ignore = "needs strace: .ci/checks/field.sh"]
fn each_file_is_synced_before_it_is_renamed_and_its_folder_after() {
    let (is_done, calls) = provision_under_strace(&Rack::provisioned(), &[]);
    let renames = Vec::from_iter((0..calls.len()).filter(|&place| calls[place].contains("rename")));
    assert!(is_done && renames.len() >= 9, "{calls:?}");
    let syncs = |call: &String, path: &str| call.contains("fsync(") && call.contains(&format!("/{path}>"));
    for place in renames {
        let draft = calls[place].split('"').nth(1).unwrap();
        assert!(calls[..place].iter().any(|call| syncs(call, draft)), "{draft}");
        assert!(calls[place..].iter().any(|call| syncs(call, draft.rsplit_once('/').unwrap().0)), "{draft}");
    }
}

#[test]
#[ignore = "needs strace: .ci/checks/field.sh"]
fn a_secret_that_the_disk_fails_to_take_is_an_error_and_is_not_put_in_place() {
    let rack = Rack::provisioned();
    let links = rack.directory.path().join("other/controllers/N1/links.json");
    let draft = links.with_added_extension("new");
    let (is_done, _) =
        provision_under_strace(&rack, &["-e", "inject=fsync:error=EIO", "-P", draft.to_str().unwrap()]);
    assert!(!is_done && links.with_file_name("slice.bin").exists() && !links.exists() && !draft.exists());
}
