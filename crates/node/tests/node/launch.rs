use larkspur_node::Launch;

#[test]
fn a_launch_survives_the_command_line() {
    let launch = Launch {
        listen: Some(([127, 0, 0, 1], 1000).into()),
        events: Some("a b".into()),
        clock_offset_ms: -5,
        ..Launch::new("folder".into())
    };
    assert_eq!(Launch::parse(launch.to_arguments()).unwrap(), launch);
    for bad in ["", "a b", "a --listen", "a --listen x", "a --what"] {
        assert!(Launch::parse(bad.split_whitespace().map(Into::into)).is_err(), "{bad}");
    }
}
