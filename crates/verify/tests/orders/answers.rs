//! An answer says no more than is known.

use super::{line, run};

#[test]
fn a_close_that_may_have_landed_before_the_handle_came_is_an_unknown_outcome() {
    let freeze =
        r#"3000 pause A3 {"for_ms":30,"after_ms":395,"on":{"ev":"command","switch":"A3","to":"closed"}}"#;
    let handle = r#"3000 hand_open A3 {"after_ms":8,"on":{"ev":"position","switch":"A3","to":"closed"}}"#;
    let story = run(&line(3), &format!("500 open A3; 1500 open A2; 3000 close A3; {freeze}; {handle}"));
    assert_eq!(story.answers[2], "A3 close: unreachable");
}
