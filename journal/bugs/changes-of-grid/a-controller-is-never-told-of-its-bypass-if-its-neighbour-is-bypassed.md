# A controller is never told of its bypass if its neighbour is bypassed

**Found by** a tester of the operator's tools. It woke, took an order and opened, while the fleet took the line for live.

**Cause.** It calls only its old neighbours, and only they had a secret for it.

**Fix.** Provisioning seals the notice that each departed neighbour would have sent. The nearest controllers in service send it every second, and learn no secret. It counts only against a folder from before the bypass.

**What can't be fixed.** It is told within a second, and not within a round trip. Until then two worlds look the same to it: it is bypassed, or it is in service beside a dead neighbour.
In the second it must obey an `open`, which is the safer action. The same holds if no radio reaches it, or if a fleet that was provisioned afresh has none of its secrets.

**Test.** `a_controller_is_told_of_its_bypass_though_its_only_neighbour_is_bypassed_too`, in `crates/larkspur/tests/field/bypasses.rs`. The simulator has no such notices.

**Cost.** One optional field in `links.json`, and one small datagram a second for each notice, while two neighbours are both bypassed.
