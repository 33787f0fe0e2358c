//! Which points were last told as unknown. A poll can't date the value that it next finds for one of those.

use super::{Field, Moment, News, Point};

impl Field {
    pub(super) fn tell(&mut self, point: Point, code: Option<u32>, moment: Moment) {
        match code {
            Some(_) => self.unknown.remove(&point),
            None => self.unknown.insert(point),
        };
        self.news.push(News::Value(point, code, moment));
    }

    pub(super) fn tell_as_polled(&mut self, point: Point, code: Option<u32>, polled: Moment) {
        self.tell(point, code, Moment { valid: !self.unknown.contains(&point), ..polled });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::watch::tests::status;
    use crate::watch::{Kind, POLL_PATIENCE, Purpose, Waiting};
    use crate::{Answer, Contact, Status, Update};
    use larkspur_grid::{Key, Position};
    use larkspur_mesh::{Entry, Incarnation, Secret, Time};

    /// Each poll is answered by that life of the controller, or by none. Says which of the last one's times are valid.
    fn valid_times(lives: &[Option<u64>]) -> [bool; 3] {
        let contact = Contact {
            id: "A".into(),
            key: Key::of("A"),
            address: ([127, 0, 0, 1], 1).into(),
            secret: Secret([0; 32]),
            badge: None,
            sections: ["North", "n1"].map(String::from),
            sources: ["North"; 2].map(String::from),
        };
        let mut field = Field::new(vec![contact], POLL_PATIENCE, Time(0));
        let own = Some(Entry { position: Position::Closed, version: 1 });
        for life in lives {
            field.news.clear();
            let status = life.map(|life| Status { own, life: Incarnation(life), ..status(0, true) });
            let answer = status.map(|status| Answer::Update(Box::new(Update { status, changes: vec![] })));
            let waiting = Waiting { watch: 0, until: Time(0) + POLL_PATIENCE, purpose: Purpose::Status };
            field.conclude(Time(0), waiting, answer);
        }
        [("A", Kind::Position), ("A", Kind::Held), ("n1", Kind::Live)].map(|(of, kind)| {
            let is_valid = |news: &News| match *news {
                News::Value(point, Some(_), at) if point == Point { of: Key::of(of), kind } => Some(at.valid),
                _ => None,
            };
            field.news.iter().find_map(is_valid).unwrap()
        })
    }

    #[test]
    fn the_first_values_of_a_controller_that_was_down_have_invalid_times() {
        assert_eq!(valid_times(&[None, Some(1)]), [false; 3]);
        assert_eq!(valid_times(&[None, Some(1), Some(1)]), [true; 3]);
    }

    #[test]
    fn what_a_poll_finds_after_a_silence_or_a_restart_has_an_invalid_time() {
        assert_eq!(valid_times(&[Some(1), None, Some(1)]), [false; 3]);
        assert!(!valid_times(&[Some(1), Some(2)])[0]);
    }
}
