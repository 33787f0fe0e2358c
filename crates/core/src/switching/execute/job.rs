//! This switch's part in one switching order.

use crate::messages::signal::{Heading, Progress, Purpose, Role, Task, Tasks};
use crate::situation::Situation;
use crate::situation::liveness::Peer;
use larkspur_grid::Side;
use larkspur_interlock::Need;
use larkspur_mesh::{Motive, Time};
use std::sync::Arc;

#[derive(Clone, Debug, Hash)]
pub struct Job {
    pub heading: Heading,
    pub role: Role,
    /// The side whose free key it routes: the one that faces the planner, or for a cut the one that it frees.
    pub side: Side,
    /// The member that sent the task, and on which side. None for the planner itself.
    pub from: Option<(Side, usize)>,
    pub tasks: [Tasks; 2],
    pub yield_tenths: u8,
    pub since: Time,
    /// The count of voltage changes of the outage that it is to end. For live load, that outage is still to come.
    pub outage: u32,
    pub keeps_allowance: bool,
    /// A cut is made once, though its job may outlast a later close.
    pub has_opened: bool,
}

impl Job {
    pub fn new(at: &Situation, heading: Heading, role: Role, side: Side) -> Job {
        let outage = at.section(side).changes().wrapping_add(at.is_live(side).into());
        let (from, tasks, since) = (None, Default::default(), at.clock.now);
        Job {
            heading,
            role,
            side,
            from,
            tasks,
            yield_tenths: 0,
            since,
            outage,
            keeps_allowance: false,
            has_opened: false,
        }
    }

    pub fn motive(&self) -> Motive {
        match self.heading.purpose {
            Purpose::Restoration | Purpose::Reclose => Motive::Restoration,
            Purpose::ReturnToNormal => Motive::ReturnToNormal,
            Purpose::Cession | Purpose::Transfer => Motive::Transfer,
        }
    }

    pub fn has_seen_its_outage_end(&self, at: &Situation) -> bool {
        (at.section(self.side).changes().wrapping_sub(self.outage) as i32) > 0
    }

    pub fn task_for(&self, side: Side, member: usize) -> Option<&Arc<Task>> {
        self.tasks[side].iter().find(|(to, _)| usize::from(*to) == member).map(|(_, task)| task)
    }

    /// The member that the key of the section on this side goes to.
    pub fn heir(&self, side: Side) -> Option<usize> {
        self.tasks[side].iter().find(|(_, task)| task.role.takes_key()).map(|(to, _)| usize::from(*to))
    }

    /// What the closes among its tasks are to pick up, with a twentieth more for the losses of another route.
    pub fn booked_beyond(&self) -> Need {
        fn watts(tasks: &Tasks) -> u32 {
            let own =
                |task: &Task| if let Role::Close { estimate, .. } = task.role { estimate.watts } else { 0 };
            tasks
                .iter()
                .map(|(_, task)| own(task).saturating_add(watts(&task.onward)))
                .fold(0, u32::saturating_add)
        }
        let watts = watts(&self.tasks[self.side]);
        Need::of_watts(watts.saturating_add(watts / 20))
    }

    /// None until the member has replied to this order.
    pub fn progress_of(&self, peer: &Peer) -> Option<Progress> {
        peer.brief.reply.filter(|&(plan, _)| plan == self.heading.plan).map(|(_, progress)| progress)
    }

    /// A cut that it has handed out on this side has yet to lighten the section.
    pub fn awaits_cuts(&self, at: &Situation, side: Side) -> bool {
        let mut cuts = self.tasks[side].iter().filter(|(_, task)| !task.role.takes_key());
        !self.heading.preparing
            && cuts.any(|(to, _)| {
                let peer = &at.peers[side].all[usize::from(*to)];
                let has_begun = self.progress_of(peer).is_some_and(|progress| progress != Progress::Ready);
                peer.is_unloading() || !(peer.gone || has_begun)
            })
    }

    /// A planner with another revision of the grid may name members that a section doesn't have.
    pub fn fits_sections(&self, at: &Situation) -> bool {
        Side::BOTH.into_iter().all(|side| {
            let members = &at.section(side).members;
            self.tasks[side]
                .iter()
                .all(|&(to, _)| usize::from(to) < members.len() && usize::from(to) != members.me())
        })
    }
}
