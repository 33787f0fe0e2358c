//! What `provision` refuses and keeps, and what it asks of the disk, as the kernel sees it.

use crate::keys::says;
use crate::pushes::with_load_on_s1;
use crate::rack::{Rack, two_feeders};
use larkspur_files::PastGrid;
use std::fs;
use std::process::Command;

/// Provisions the rack's grid into another fleet. Returns whether that succeeded, and its calls.
fn provision_under_strace(rack: &Rack, options: &[&str]) -> (bool, Vec<String>) {
    let mut strace = Command::new("strace");
    strace.args(["-f", "-y", "-o", "calls", "-e", "trace=fsync,/rename"]).args(options);
    strace.arg(env!("CARGO_BIN_EXE_larkspur")).args(
        "provision grid.json addresses.csv --out other --accept unstated-flag-ms,unstated-reclose-ms"
            .split(' '),
    );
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

#[test]
fn a_breaker_or_recloser_is_provisioned_only_with_its_dead_times_stated() {
    let rack = Rack::install(two_feeders());
    rack.write_inputs(&two_feeders(), |id| id);
    let command = "provision grid.json addresses.csv --out fleet --accept unstated-flag-ms";
    says(&rack, command, 2, r#"No `reclose_ms` is given for "BN", "T", "BS"."#);
    let path = rack.directory.path().join("grid.json");
    let stated = fs::read_to_string(&path).unwrap().replace(r#""kind""#, r#""reclose_ms": [], "kind""#);
    fs::write(path, stated).unwrap();
    says(&rack, command, 0, "Wrote 4 folders");
}

#[test]
fn the_fleet_and_each_key_keep_every_grid_with_its_date() {
    let rack = Rack::provisioned();
    // Release 0.7.0 kept none.
    fs::remove_dir_all(rack.fleet().join("grids")).unwrap();
    says(&rack, "keys fleet issue Ada --role viewer", 0, "Ada");
    for load_kw in [800.0, 800.0, 700.0] {
        rack.provision(&with_load_on_s1(load_kw));
    }
    for directory in [rack.fleet(), rack.fleet().join("operators/Ada")] {
        let grids = PastGrid::all(&directory).unwrap();
        let loads = grids.iter().map(|past| (past.revision, past.load().unwrap().sections()[2].load_kw));
        assert_eq!(Vec::from_iter(loads), [(1, 700.0), (2, 800.0), (3, 700.0)]);
        assert!(grids.is_sorted_by_key(|past| past.since_ms));
    }
}
