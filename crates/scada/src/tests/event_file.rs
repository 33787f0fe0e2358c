use crate::event_file::{Contents, Entry, EventFile};
use crate::events::{EVENTS_KEPT, Event};
use std::path::Path;

fn open(path: &Path) -> EventFile {
    EventFile::open(path, "DNP3", "North").unwrap()
}

fn event(number: u64) -> Entry {
    Entry::Event(number, Event::Restart { at: Default::default() })
}

fn numbers(contents: &Contents) -> Vec<u64> {
    contents.events.iter().map(|&(number, _)| number).collect()
}

/// Events 0 to 2, each in a write of its own, and East's place.
fn written(path: &Path) -> Vec<u8> {
    let mut file = open(path);
    for entry in [event(0), event(1), Entry::Place("East".parse().unwrap(), 1), event(2)] {
        file.write(vec![entry]).unwrap();
    }
    std::fs::read(path).unwrap()
}

#[test]
fn a_file_that_has_lost_its_end_anywhere_keeps_all_before_it_tells_of_the_loss_and_spoils_nothing_after() {
    let sample = tempfile::tempdir().unwrap();
    let whole = written(&sample.path().join("events"));
    let cuts =
        (0..whole.len()).filter(|&end| end % 37 == 0 || whole[end] == b'\n' || whole[end - 1] == b'\n');
    for (end, filler) in cuts.flat_map(|end| [(end, 0), (end, 1024)]) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("events");
        written(&path);
        std::fs::write(&path, [&whole[..end], &vec![0; filler]].concat()).unwrap();
        let lines = whole[..end].iter().filter(|&&byte| byte == b'\n').count();
        let kept = [0, 1].into_iter().take(lines.saturating_sub(1));
        let mut file = open(&path);
        assert_eq!(numbers(file.contents()), Vec::from_iter(kept.clone().chain([3])), "{end} {filler}");
        assert!(matches!(file.contents().events.back().unwrap().1, Event::Loss { .. }));
        assert_eq!(file.contents().places.len(), usize::from(lines > 3));
        file.write(vec![event(4)]).unwrap();
        drop(file);
        assert_eq!(numbers(open(&path).contents()), Vec::from_iter(kept.chain([3, 4])));
    }
}

#[test]
fn a_file_that_is_removed_or_has_a_damaged_first_line_is_told_as_a_loss() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("events");
    let whole = written(&path);
    std::fs::write(&path, [b"?", &whole[1..]].concat()).unwrap();
    assert_eq!(numbers(open(&path).contents()), [0, 1, 2, 3]);
    std::fs::remove_file(&path).unwrap();
    assert!(matches!(open(&path).contents().events.clone().make_contiguous(), [(3, Event::Loss { .. })]));
}

#[test]
fn a_damaged_line_is_told_as_a_loss_and_the_others_are_kept() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("events");
    let text = String::from_utf8(written(&path)).unwrap();
    std::fs::write(&path, text.replace(r#"{"event":[1,"#, r#"{"event":[7,"#)).unwrap();
    let contents = open(&path).contents().clone();
    assert_eq!(numbers(&contents), [0, 2, 3]);
    assert!(matches!(contents.events[2].1, Event::Loss { .. }));
}

#[test]
fn a_whole_line_that_is_missing_is_told_as_a_loss_once() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("events");
    let text = String::from_utf8(written(&path)).unwrap();
    let others = text.split_inclusive('\n').filter(|line| !line.contains(r#"{"event":[1,"#));
    std::fs::write(&path, String::from_iter(others)).unwrap();
    open(&path).write(vec![event(4)]).unwrap();
    let contents = open(&path).contents().clone();
    assert_eq!(numbers(&contents), [0, 2, 3, 4]);
    assert!(matches!(contents.events[2].1, Event::Loss { .. }));
}

#[test]
fn an_old_copy_that_is_put_back_under_a_running_gateway_loses_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("events");
    let old = written(&path);
    let mut file = open(&path);
    file.write(vec![event(3)]).unwrap();
    std::fs::write(&path, old).unwrap();
    file.write(vec![event(4)]).unwrap();
    drop(file);
    assert_eq!(numbers(open(&path).contents()), [0, 1, 2, 3, 4]);
}

#[test]
fn what_could_not_be_written_is_saved_once_the_disk_is_back() {
    let folder = tempfile::tempdir().unwrap();
    let (disk, path) = (folder.path().join("disk"), folder.path().join("disk/events"));
    std::fs::create_dir(&disk).unwrap();
    let mut file = open(&path);
    file.write(vec![event(0)]).unwrap();
    std::fs::remove_dir_all(&disk).unwrap();
    assert!(file.write(vec![event(1)]).is_err());
    std::fs::create_dir(&disk).unwrap();
    file.write(vec![]).unwrap();
    assert_eq!(numbers(open(&path).contents()), [0, 1]);
}

#[test]
fn the_file_stops_growing_and_keeps_the_newest_events() {
    let folder = tempfile::tempdir().unwrap();
    let (path, kept) = (folder.path().join("events"), EVENTS_KEPT as u64);
    let mut file = open(&path);
    for batch in 0..8 {
        file.write((batch * kept..(batch + 1) * kept).map(event).collect()).unwrap();
        assert!(std::fs::read_to_string(&path).unwrap().lines().count() <= 6 * EVENTS_KEPT);
    }
    drop(file);
    assert_eq!(numbers(open(&path).contents()), Vec::from_iter(6 * kept + 1..8 * kept));
}

#[test]
fn a_file_that_is_in_use_or_is_not_this_gateways_is_refused_and_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let (path, notes) = (folder.path().join("events"), folder.path().join("notes"));
    let before = written(&path);
    std::fs::write(&notes, "pole 7").unwrap();
    let error = |path, protocol, source| EventFile::open(path, protocol, source).err().unwrap().to_string();
    assert!(error(&path, "DNP3", "South").contains(r#"has the events of "North" for DNP3"#));
    assert!(error(&path, "IEC 60870-5-104", "North").contains("for DNP3"));
    assert!(error(&notes, "DNP3", "North").contains("doesn't begin as"));
    let _running = open(&path);
    assert!(error(&path, "DNP3", "North").contains("a running gateway's"));
    assert_eq!((std::fs::read(&path).unwrap(), std::fs::read(&notes).unwrap()), (before, b"pole 7".into()));
}
