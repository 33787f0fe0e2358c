//! `verify`, as a user runs it.

use std::process::Command;

/// The exit status, all that it printed, and how many failures it wrote. The rival takes no tag, so all 30 seeds fail.
fn keeping(keep: &str) -> (Option<i32>, String, usize) {
    let out = tempfile::tempdir().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_larkspur"))
        .args("verify cases hot-line-tag --protocol textbook --seeds 30 --threads 2 --keep".split(' '))
        .args([keep, "--out"])
        .arg(out.path())
        .output()
        .unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.code(), text, out.path().read_dir().unwrap().count())
}

#[test]
fn as_many_failures_are_written_as_the_user_asks_for() {
    for (keep, wanted) in [("0", 0), ("12", 12), ("1000000", 30)] {
        let (status, text, written) = keeping(keep);
        assert_eq!((status, written), (Some(1), wanted), "{text}");
        assert_eq!(text.contains(&format!("Wrote {wanted} of the 30 failures")), wanted < 30, "{text}");
    }
    let (status, text, _) = keeping("1000001");
    assert!(status == Some(2) && text.contains("0..=1000000"), "{text}");
}
