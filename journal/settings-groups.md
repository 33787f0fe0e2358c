# Settings groups follow the key

**The problem.** Trying the product as a new utility would showed that a transfer fed reclosers backwards on their normal settings. The point map refused `settings_group`, and the manual never raised the subject.
The data maps of SEL's and Eaton's recloser controls both offer groups. [The manual](../docs/relays.md#settings-groups) says what happens now.

## Where the rule lives

A closed switch changes direction in one place: when a key walks past it in the dark. Only the last of these options was built, so the others' costs are argued and not measured.

| option | verdict |
| --- | --- |
| A step in the plan | An operator's close has no plan, so it would not be bound. |
| The switch keeps the key until its group has changed | The changes come one after another, so three relays that take 1.5 s miss the deadline. A census after a restart gives a switch a key with no turn, and a change at the panel comes with none either. |
| The switch turns at once, and its draw has a block until the relay shows the group | Chosen. The block is in the ledger before the key leaves, and the relays change together. It is worked out from the reading and the trapped key, so restarts, the panel and the closing switch itself need no case of their own. |

Nothing is stored, since the relay remembers its group. The one thing that a restart loses is a write on its way, so a new connection shows the group as changing for 2 s.

While a change is under way the block is `REGROUPING`, which the planner doesn't see, so asks go ahead. Once it has failed the block is `MISFIT`, as for a switch that is too small, and the switch's record says which side it can't feed.

## What it costs

`three_relays_add_the_time_of_one_change`, in crates/verify/tests/groups.rs, turns two reclosers and closes a tie backwards. Each figure is the median of 51 seeds in virtual time, behind drivers with a log and 20 ms of skew.
With no groups the tie closes 419 ms after the fault.

| a relay's change takes | the restoration takes longer by |
| --- | --- |
| 0 ms | 5 ms |
| 100 ms | 86 ms |
| 500 ms | 495 ms |
| 1,500 ms | 1,489 ms |

## The return to normal

Local mode, a read-only driver, a third group and a recent failure are known ahead, and refuse the order before the tie opens. A relay that answers a write and ignores it looks like a sound one until it is tried.
Trying it before the tie opens would leave it under load in the wrong group, and for good if its controller then died. So it is tried in the dark, where a failure leaves it in the group that the tie needs to take its load back.

The first version left this refusal to the planner. With a recloser in local mode nothing opened, but the order had no answer after 22 s, because a plan sees nothing beyond a switch that it can't direct. The island's groups are now looked at before the plan is made.

## A person's choice

Putting a live relay back would fight a technician, and a relay may not protect while it changes. So a wrong group under load is only an alarm. A third group may be a setting for fire weather, which the driver could not restore, so it is never overwritten.
The price is that the switch's load stays dark after an outage. A list of further groups that suit each direction would mend that, and was not built.

## The search

`no_recloser_is_ever_energized_in_the_wrong_group` gives the swarm's reclosers groups that take up to 1.9 s to change, and makes one in six ignore writes from some time on. It replays the positions against the relays' own histories.
People change groups only in the seeds with no failed controllers. The checker knows nothing of groups, so this search holds runs to the "always" promises, and not to deadlines or reasons.
