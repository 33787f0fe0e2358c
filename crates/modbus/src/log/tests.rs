use super::*;

const EXAMPLE: &str = include_str!("../../../../examples/recloser.modbus.json");

fn map(edit: impl FnOnce(&mut serde_json::Value)) -> Result<LogMap, InputError> {
    let mut json: serde_json::Value = serde_json::from_str(EXAMPLE).unwrap();
    edit(&mut json["log"]);
    let mut map: LogMap = serde_json::from_value(json["log"].take()).unwrap();
    map.resolve(&serde_json::from_value(json["points"].take()).unwrap()).map(|()| map)
}

/// A log of 500 trips, each a millisecond after the last.
#[derive(Default)]
struct Trips {
    count: u32,
    /// It is added to each stamp's minute.
    life: u16,
    kind: u16,
    selected: u32,
    /// How many more come, one before each selection.
    coming: u32,
    /// How many more selections the connection lasts for.
    lasts_for: Option<u32>,
}

impl Registers for Trips {
    fn read<const N: usize>(&mut self, _first: u16) -> Result<[u16; N], Failure> {
        let n = self.selected;
        let number = if n == 0 { 0 } else { (n - 1) % 9999 + 1 } as u16;
        let (second, ms) = ((self.life << 8) | (n / 1000) as u16, (n % 1000) as u16);
        let trip = map(|_| {}).unwrap().events["trip"] as u16;
        let record = [number, 0, 27 << 8 | 1, 1 << 8, second, ms, self.kind, 0, trip, 1, 0];
        Ok(if N == 7 { &[2027, 1, 1, 1, 0, 0, 0][..] } else { &record }.try_into().unwrap())
    }

    fn write(&mut self, _address: u16, word: u16) -> Result<(), Failure> {
        if let Some(left) = &mut self.lasts_for {
            *left = left.checked_sub(1).ok_or_else(|| Failure::Lost("it stalls".into()))?;
        }
        if self.coming > 0 {
            (self.count, self.coming) = (self.count + 1, self.coming - 1);
        }
        let oldest = self.count.saturating_sub(499).max(1);
        self.selected = match word.cast_signed() {
            OLDEST_UNREAD => self.selected + 1,
            back => (self.count + 1).saturating_sub(back.unsigned_abs().into()).max(oldest),
        }
        .min(self.count);
        Ok(())
    }
}

/// How many entries are read after `change`, or None for a gap.
fn entries_after(count: u32, change: impl FnOnce(&mut Trips)) -> Option<usize> {
    let (map, mut relay) =
        (map(|log| log["last_number"] = 9999.into()).unwrap(), Trips { count, ..Trips::default() });
    let mark = Reader::default().read(&map, &mut relay, None).unwrap().mark;
    change(&mut relay);
    match Reader::default().read(&map, &mut relay, Some(mark)) {
        Ok(excerpt) => {
            assert!(excerpt.entries.is_sorted_by(|a, b| a.stamp < b.stamp));
            Some(excerpt.entries.len())
        }
        Err(Failure::Gap(_)) => None,
        Err(other) => panic!("{other:?}"),
    }
}

#[test]
fn each_entry_is_read_once_from_an_empty_log_and_across_the_last_number() {
    for count in [0, 1, 700, 9997, 9998, 9999] {
        for more in [0, 1, 5, 400] {
            assert_eq!(
                entries_after(count, |relay| relay.count += more),
                Some(more as usize),
                "{count} {more}"
            );
        }
    }
}

#[test]
fn entries_that_come_during_the_reading_lose_none() {
    assert_eq!(entries_after(40, |relay| (relay.count, relay.coming) = (43, 3)), Some(4));
}

#[test]
fn an_overflow_a_cleared_log_and_a_bad_stamp_are_gaps() {
    assert_eq!(entries_after(40, |relay| relay.count += 500), None);
    assert_eq!(entries_after(0, |relay| relay.count += 500), None);
    for count in [0, 3, 40, 45] {
        assert_eq!(entries_after(40, |relay| (relay.count, relay.life) = (count, 1)), None, "{count}");
    }
    for bit in [12, 14] {
        assert_eq!(entries_after(40, |relay| (relay.count, relay.kind) = (41, 1 << bit)), None);
    }
}

#[test]
fn all_that_a_gap_leaves_is_salvaged() {
    // An overflow, a cleared log, a bad stamp, and nothing new.
    for (count, life, kind, left) in [(700, 0, 0, 499), (3, 1, 0, 3), (42, 0, 1 << 12, 2), (40, 0, 0, 0)] {
        let (map, mut relay) = (map(|_| {}).unwrap(), Trips { count: 40, ..Trips::default() });
        let mark = Reader::default().read(&map, &mut relay, None).unwrap().mark;
        (relay.count, relay.life, relay.kind) = (count, life, kind);
        let salvaged = Reader::default().salvage(&map, &mut relay, mark).unwrap();
        let loss = (count == 700 || life == 1).then_some(Change::Start);
        let changes = Vec::from_iter(loss.into_iter().chain(vec![Change::Trip; left]));
        assert_eq!((salvaged.changes, salvaged.mark.number), (changes, count));
    }
}

/// Tries on one connection after another, each lost after some selections. `meanwhile` follows the first.
fn over_a_bad_line<T>(
    relay: &mut Trips,
    meanwhile: fn(&mut Trips),
    mut work: impl FnMut(&mut Trips) -> Result<T, Failure>,
) -> Result<T, Failure> {
    for (connection, selections) in [50, 0, 1, 2, 3].into_iter().cycle().take(100).enumerate() {
        relay.lasts_for = Some(selections);
        match work(relay) {
            Err(Failure::Lost(_)) if connection == 0 => meanwhile(relay),
            Err(Failure::Lost(_)) => {}
            outcome => return outcome,
        }
    }
    panic!("the backlog was never read");
}

/// How many entries a reading and a salvage find after a backlog of 400 has come.
fn backlog(count: u32, meanwhile: fn(&mut Trips)) -> (Option<usize>, usize) {
    let (map, mut reader) = (map(|log| log["last_number"] = 9999.into()).unwrap(), Reader::default());
    let mark = reader.read(&map, &mut Trips { count, ..Trips::default() }, None).unwrap().mark;
    let relay = || Trips { count: count + 400, ..Trips::default() };
    let read = over_a_bad_line(&mut relay(), meanwhile, |relay| reader.read(&map, relay, Some(mark)));
    let entries = read.ok().map(|excerpt| excerpt.entries);
    assert!(entries.iter().all(|entries| entries.is_sorted_by(|a, b| a.stamp < b.stamp)));
    let salvaged = over_a_bad_line(&mut relay(), meanwhile, |relay| reader.salvage(&map, relay, mark));
    let (losses, changes): (Vec<Change>, Vec<Change>) =
        salvaged.unwrap().changes.into_iter().partition(|&change| change == Change::Start);
    assert_eq!(losses.len(), usize::from(entries.is_none()), "a salvage marks each loss, and nothing else");
    (entries.map(|entries| entries.len()), changes.len())
}

#[test]
fn a_backlog_that_outlasts_every_connection_is_read_once() {
    for count in [0, 40, 9900] {
        assert_eq!(backlog(count, |_| {}), (Some(400), 400), "{count}");
        assert_eq!(backlog(count, |relay| relay.count += 120), (Some(520), 520), "{count}");
    }
}

#[test]
fn an_overflow_or_a_cleared_log_between_two_connections_is_a_gap() {
    assert_eq!(backlog(40, |relay| relay.count += 300), (None, 48 + 499));
    assert_eq!(backlog(40, |relay| relay.life = 1), (None, 48 + 440));
    assert_eq!(backlog(0, |relay| relay.count = 0), (None, 49));
}

#[test]
fn a_bad_map_of_a_log_is_named() {
    let refusal = |edit: fn(&mut serde_json::Value)| map(edit).unwrap_err().to_string();
    assert!(
        refusal(|log| drop(log["events"].as_object_mut().unwrap().remove("start")))
            .contains("log.events.start")
    );
    assert!(refusal(|log| log["events"]["tripp"] = 99.into()).contains("`trip`"));
    assert!(refusal(|log| log["events"]["trip"] = log["events"]["open"].clone()).contains("another event"));
    assert!(refusal(|log| log["selection"] = 65_530.into()).contains("log.selection"));
    assert!(refusal(|log| log["stamp_ms"] = 0.into()).contains("log.stamp_ms"));
}
